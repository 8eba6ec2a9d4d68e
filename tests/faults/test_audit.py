"""A short form of `audit/campaign.py`, and defects that its judge must catch."""

import contextlib

import pytest

from tests.faults.audit.campaign import Audit, BackedUpHosts
from tests.faults.audit.client import append
from tests.faults.audit.judge import Record, breaches, done_once, one_writer
from tests.support.network import namespaces_work
from tests.support.seccomp import skip_without_file_guard
from tests.support.source import copy_package


@pytest.fixture
def begin(tmp_path):
    """`begin((file, old, new), ...)` starts the job on the source with those replacements."""
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    skip_without_file_guard()
    with contextlib.closing(BackedUpHosts(tmp_path, nodes=4, slots=2, memory="64MB")) as hosts:

        def begin(*edits, steps):
            if edits:
                copy_package(tmp_path / "drumline")
                hosts.env["PYTHONPATH"] = str(tmp_path)
            for file, old, new in edits:
                text = (path := tmp_path / "drumline" / file).read_text()
                assert text.count(old) == 1, f"{file} has changed: plant the same defect in its new code"
                path.write_text(text.replace(old, new))
            audit = Audit(hosts, teams=2, slots=2, replicas=2, steps=steps, delay=0.1)
            audit.begin()
            stack.callback(audit.stop_watching)
            return audit

        with contextlib.ExitStack() as stack:
            yield begin


def test_lost_copies_an_urgent_job_a_drain_and_a_rebuilt_cluster_break_no_promise(begin):
    audit = begin(steps=1200)
    audit.await_replicas()
    audit.hosts.pause(sleeper := audit.homes(0)[0])
    audit.await_progress()
    audit.hosts.resume(sleeper)
    audit.submit("urgent", 8, options=["--priority=5"]).wait()
    audit.await_progress()
    audit.strike("drain", False)
    audit.hosts.kill(*(homes := audit.homes(0)))
    audit.hosts.restart(*homes)
    assert audit.is_running()
    audit.finish()
    audit.rebuild()
    assert audit.load() == 1200
    assert audit.verdict() == {}


def test_the_judge_catches_copies_that_are_not_compared_and_a_piece_that_is_left_out(begin):
    uncompared = "training/collectives/relay/team_end.py", "bool(one and other and one != other)", "False"
    left_out = (
        "training/member/map_reduce/piece_loop.py",
        "note, result, is",
        "note, result * (number != 1), is",
    )
    # Two hubs may each take another copy's number. If they noticed, there would be no result to judge.
    unnoticed = "training/collectives/relay/hub.py", "if header.sum_digest and ", "if False and "
    audit = begin(uncompared, unnoticed, left_out, steps=600)
    audit.spoil_a_replica(stop_s=0.7, must_count=True)
    audit.finish()
    found = breaches(audit.record, audit.clean)
    assert "map_reduce" in found["exact_members"] and "same_bits" in found


@pytest.mark.parametrize(
    ("later", "breach"),
    [
        ({"kind": "drew", "asked_at": 3}, "called again"),
        ({"kind": "drew"}, "called again"),
        ({"kind": "once"}, "and then"),
        ({"kind": "drew", "asked_at": 1}, None),
    ],
    ids=["a repeat", "a repeat with no beginning", "a second value", "paused inside the call"],
)
def test_the_judge_excuses_only_a_step_that_began_before_the_record(tmp_path, later, breach):
    append(tmp_path, "once", key="key", value="first", at=2)
    append(tmp_path, **later, key="key", value="second", at=4)
    found = breaches(Record(tmp_path), None, [done_once])
    assert breach in found["done_once"] if breach else not found


@pytest.mark.parametrize(
    ("kinds", "breach"),
    [
        (["calling", "called", "calling", "refused"], None),
        (["calling", "called", "calling", "called"], "2 times"),
        (["calling", "refused"], "no other process"),
        (["calling", "called", "called twice"], "two values"),
    ],
)
def test_the_judge_holds_once_to_one_call(tmp_path, kinds, breach):
    for at, kind in enumerate(kinds):
        append(tmp_path, kind, key="key", values=["first", "second"], at=at)
    found = breaches(Record(tmp_path), None, [done_once])
    assert breach in found["done_once"] if breach else not found


@pytest.mark.parametrize(("cut_off", "is_breach"), [(1, False), (2, True)])
def test_the_judge_excuses_a_late_write_only_on_a_node_that_was_cut_off(tmp_path, cut_off, is_breach):
    append(tmp_path, "wrote", generation=1, step=20, group=2, at=2)
    append(tmp_path, "wrote", generation=0, step=10, group=1, at=3)
    append(tmp_path, "cut", groups=[cut_off], since=1, at=4)
    assert bool(breaches(Record(tmp_path), None, [one_writer])) == is_breach
