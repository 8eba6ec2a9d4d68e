"""Each checker catches a defect that is planted in a copy of the real system: promises 3, 4 and 5."""

import time

from tests.faults.checkers import PARTIAL_HOLD_S
from tests.faults.planted import seen, with_a_restart, without_faults
from tests.faults.record import Sampled


def test_3_a_checkpoint_on_one_disk(planted, short_job):
    cluster = planted(
        ("protocol/separation.py", "min(2, len(nodes))", "min(1, len(nodes))"),
        ("control/nodes/membership.py", "COPIES_REQUIRED = 2", "COPIES_REQUIRED = 1"),
        ("control/runs/copies.py", "COPIES_WANTED = 3", "COPIES_WANTED = 1"),
    )
    found = without_faults(cluster, short_job)
    assert list(found) == ["saved_for_good"]
    assert "was called saved while the disks held" in found["saved_for_good"][0]


def test_3_a_restart_that_quietly_begins_afresh(planted, short_job):
    cluster = planted(
        (
            "training/driver/coordinator.py",
            "self._open_start(number, placement.saved)",
            "self._open_start(number, None)",
        )
    )
    assert "began at step 0, after 200 was saved" in with_a_restart(cluster, short_job)["saved_for_good"][0]


def test_3_a_rank_that_gets_another_ranks_state(planted, short_job):
    edit = "training/driver/generation.py", "start.resumption(sender.rank,", "start.resumption(0,"
    unchecked = "training/api.py", "bool(deterministic)", "False"  # Or the run would stop by itself.
    cluster = planted(edit, unchecked)
    assert "a state that it never had" in with_a_restart(cluster, short_job)["saved_for_good"][0]


def test_4_survivors_that_are_never_ended(planted, short_job):
    spared = "elif worker.process and worker.lease.kind != 'gang':"

    def outlast_the_bound(trial):
        began = time.monotonic()
        seen(trial, Sampled, lambda sample: sample.at > began)
        first = trial.record[Sampled][-1].at
        seen(trial, Sampled, lambda sample: sample.at > first + PARTIAL_HOLD_S)

    cluster = planted(("node/workers.py", "elif worker.process:", spared))
    found = with_a_restart(cluster, short_job, meanwhile=outlast_the_bound)
    assert list(found) == ["all_or_nothing"]
    assert "3 members of generation" in found["all_or_nothing"][0]


def test_5_a_store_that_grows_instead_of_spilling(planted, short_job):
    edit = "node/store/space.py", "Budget(capacity)", "Budget(capacity := capacity * 16)"
    found = without_faults(planted(edit, memory="16MB"), short_job)
    assert list(found) == ["bounded_and_whole"]
    assert "the store of" in found["bounded_and_whole"][0]
