"""The checkers' finer rules, on written records. The `test_planted` files try them on the real system."""

import subprocess
import sys
import time
from collections import defaultdict

import pytest
from msgspec.structs import replace

from tests.faults import checkers, outside
from tests.faults.record import (
    Began,
    Computed,
    Failed,
    Healed,
    Injected,
    Sampled,
    Shown,
    State,
    Stepped,
    Trained,
)

MB = 2**20
FIRST = (1, 0)
FRESH = State(0, "", ())
GANG = [Began(FIRST, rank, 10 + rank, 1 + rank, FRESH, at=0) for rank in range(2)]
SECONDS = range(1, 14)


def found(checker, *entries):
    record = defaultdict(list)
    for entry in sorted(entries, key=lambda entry: entry.at):
        record[type(entry)].append(entry)
    return list(checker(checkers.Evidence(record, 2, 1, 1, 16 * MB, None, None)))


def shown(at, state="running", step=None, on_disk=None, held=2):
    return Shown(at - 0.1, FIRST, state, step, held, [], "c0", on_disk or {}, at=at)


def samples(running, stopped=()):
    return [Sampled(running, list(stopped), {}, {}, {}, at=at) for at in SECONDS]


def stepped(rank, tokens=(1, 2), steps=(0, 0), sums="a"):
    return Stepped(FIRST, rank, 0, 0, b"", list(tokens), list(steps), sums, "", at=0.5)


@pytest.mark.parametrize(
    ("entry", "complaint"),
    [
        (stepped(1, tokens=(1, 0)), "the tokens"),
        (stepped(1, steps=(1, 0)), "contributions from the steps"),
        (stepped(1, sums="b"), "other sums"),
        (Began(FIRST, 1, 12, 7, FRESH, at=1), "two processes were rank 1"),
    ],
)
def test_an_all_reduce_has_each_member_once_and_one_result(entry, complaint):
    assert found(checkers.exact_members, *GANG, stepped(0), stepped(1)) == []
    [only] = found(checkers.exact_members, *GANG, stepped(0), entry)
    assert complaint in only


def test_a_saved_step_never_falls():
    disks = {"n0": 80, "n1": 80}
    [only] = found(
        checkers.saved_for_good, shown(1, step=80, on_disk=disks), shown(2, step=40, on_disk=disks)
    )
    assert "step 80 was called saved, and later step 40" in only


@pytest.mark.parametrize(("wiped_at", "is_excused"), [(0.1, False), (0.7, True)])
def test_a_wiped_disk_counts_only_for_a_step_that_it_could_have_held(wiped_at, is_excused):
    wipe = Injected("wipe", "node", ["n1"], ["n1"], at=wiped_at)
    complaints = found(checkers.saved_for_good, stepped(0), wipe, shown(1, step=1, on_disk={"n0": 1}))
    assert (not complaints) == is_excused


@pytest.mark.parametrize(("born_at", "is_member"), [(-1, True), (0.5, False)])
def test_a_later_process_with_a_members_pid_is_no_member(born_at, is_member):
    seen = [Sampled({"n0": [10]}, [], {}, {}, {}, born_at={10: born_at}, at=at) for at in SECONDS]
    assert bool(found(checkers.all_or_nothing, *GANG, *seen)) == is_member


def test_a_reservation_may_not_last():
    waiting = [shown(at, "reserving", held=1) for at in SECONDS]
    assert found(checkers.all_or_nothing, *waiting[:10]) == []
    assert "held 1 slots" in found(checkers.all_or_nothing, *waiting)[0]


@pytest.mark.parametrize(
    ("stopped", "is_led", "is_excused"),
    [([], True, False), ([], False, False), ([11], True, False), ([11], False, True)],
)
def test_only_silence_without_a_leader_excuses_a_partial_gang(stopped, is_led, is_excused):
    answers = map(shown, SECONDS if is_led else (0.5, 14))
    entries = *GANG, *answers, *samples({"n0": [10]}, stopped)
    complaints = found(checkers.all_or_nothing, *entries, Injected("kill", "", ["c0"], [], at=0.6))
    assert (not complaints) == is_excused
    assert found(checkers.all_or_nothing, *entries, Injected("pause", "", ["n1"], [], at=0.6))


def test_one_late_sample_of_a_starting_gang_shows_no_lasting_hold():
    seen = [({}, 1), ({"n0": [10]}, 12), ({"n0": [10], "n1": [11]}, 24)]
    slow = [Sampled(running, [], {}, {}, {}, at=at) for running, at in seen]
    assert found(checkers.all_or_nothing, *GANG, *slow) == []


@pytest.mark.parametrize(
    ("ranks", "times", "is_whole"), [((0, 1), (2, 9), True), ((0,), (2, 9), False), ((0, 1), (2,), False)]
)
def test_only_steps_of_all_ranks_show_that_a_member_runs_between_samples(ranks, times, is_whole):
    steps = [replace(stepped(0), rank=rank, step=at, at=at) for at in times for rank in ranks]
    entries = *GANG, *steps, *samples({"n0": [10]}, [11])
    assert (not found(checkers.all_or_nothing, *entries)) == is_whole


def test_a_machine_that_is_cut_off_is_excused_until_its_last_cut_heals():
    cut, healed = Injected("cut off", "node", ["n0"], [], at=0), Healed(["n0"], at=0.5)
    alone = *GANG, *samples({"n0": [10]})
    assert found(checkers.all_or_nothing, *GANG, *samples({"n0": [10], "n1": [11]}), cut) == []
    assert found(checkers.all_or_nothing, *alone, cut, cut, healed) == []
    assert found(checkers.all_or_nothing, *alone, cut, healed)


@pytest.mark.parametrize(
    ("entry", "complaint"),
    [
        (Sampled({}, [], {"n0": 16 * MB}, {"n0": 151 * MB}, {}), "bytes in all"),
        (Computed("shuffle", 41, 42), "gave 41, not 42"),
    ],
)
def test_memory_is_bounded_and_batch_answers_are_right(entry, complaint):
    [only] = found(checkers.bounded_and_whole, entry)
    assert complaint in only


def test_a_loud_failure_is_no_pass():
    ended_well = Trained([], 0.03, 1, 1)
    assert found(checkers.ends_well, ended_well) == []
    assert found(checkers.ends_well, Failed("driver", "DataLostError"))[0] == "train never returned"
    assert found(checkers.ends_well, ended_well, Failed("load", "Error")) == ["the load got Error"]


def test_a_recovery_counts_from_the_last_repair_to_the_next_step():
    record = defaultdict(list)
    record[Injected] = [Injected("cut one way", "link", [node, "n2"], [], at=-40) for node in ("n0", "n1")]
    record[Healed] = [Healed(["n0", "n2"], at=-35), Healed(["n1", "n2"], at=-30)]
    record[Stepped] = [stepped(0)]
    assert checkers.recoveries_s(record) == [30.5]


def test_a_process_is_born_between_its_start_and_its_first_entry():
    before, source = time.monotonic(), "import time; print(time.monotonic())"
    with subprocess.Popen([sys.executable, "-c", source], stdout=subprocess.PIPE) as child:
        assert before - 1 < outside.born_at(child.pid) <= float(child.stdout.read())
