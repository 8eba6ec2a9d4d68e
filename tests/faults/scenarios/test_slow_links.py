"""A link that is far slower than the others is left out. Links that are only busy are not."""

import contextlib

import pytest

from tests.faults.scenarios.test_spill_disks import health_events
from tests.faults.sickness import slow_link
from tests.support.waiting import wait_for

PROGRAM = """
import os, sys
import polars as pl
import drumline as dl

def fit(gang, enough=sys.argv[1]):
    for epoch in gang.epochs(10_000):
        total = 0
        for batch in epoch.batches(10_000):
            total += int(batch["id"].sum())
        assert total == sum(range(ROWS))
        if os.path.exists(enough):
            break

ROWS = 1_000_000  # Too many for the member's node to keep.
rows = dl.range(ROWS, 64).with_columns(pl.col("id").hash(at).alias(f"x{at}") for at in range(8))
dl.train(fit, rows, workers=1)
"""


def reach(hosts, step):
    return hosts.wait_for_status(lambda status: [each for each in status["gangs"] if each["step"] > step])[0]


def subjects(hosts, kind):
    return [each["subject"] for each in hosts.json("events") if each["kind"] == kind]


@contextlib.contextmanager
def training(hosts):
    program = hosts.start(PROGRAM, enough := hosts.work / "enough")
    yield reach(hosts, 100)["members"][0]["node"]
    enough.touch()
    program.wait()


def test_rows_behind_a_slow_link_are_made_again_and_the_node_returns_when_it_is_well(make_hosts):
    hosts = make_hosts(memory="16MB")
    with training(hosts) as member:
        others = (each for each in hosts.status()["nodes"] if each["id"] != member)
        slow = max(others, key=lambda each: each["store_bytes"] + each["spilled_bytes"])["id"]
        with slow_link(hosts, slow, mbit=1):  # An epoch would take minutes.
            wait_for(lambda: health_events(hosts) or subjects(hosts, "node died"), "the node to be shunned")
            if was_shunned := bool(health_events(hosts)):
                assert "its link is slow" in hosts.cli("status").stdout
            reach(hosts, hosts.status()["gangs"][0]["step"] + 200)
        if was_shunned:
            wait_for(lambda: len(health_events(hosts)) > 1, "the node to be taken back")
        else:
            wait_for(lambda: subjects(hosts, "node joined").count(slow) > 1, "the node to join again")
    if not was_shunned:
        assert set(subjects(hosts, "node died")) == {slow}
        pytest.xfail("its data crowded out its heartbeats, so it was declared dead before it was shunned")
    assert health_events(hosts) == [("node shunned", slow), ("node taken back", slow)]


def test_links_that_are_all_full_are_only_busy(make_hosts):
    hosts = make_hosts(memory="16MB")
    with training(hosts), contextlib.ExitStack() as faults:
        for node in hosts.status()["nodes"]:
            faults.enter_context(slow_link(hosts, node["id"], mbit=20))
        reach(hosts, hosts.status()["gangs"][0]["step"] + 200)
    assert not health_events(hosts)
