"""Each checker catches a defect that is planted in a copy of the real system."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

import drumline
from tests.faults.checkers import PARTIAL_HOLD_S
from tests.faults.record import Began, Loaded, Sampled, Shown
from tests.faults.trial import SMALL, Trial

HOLD = 250


@pytest.fixture
def planted(make_cluster, tmp_path):
    """`planted((file, old, new), ...)` starts a cluster on the source with those replacements."""

    def plant(*edits, **size):
        source = shutil.copytree(Path(drumline.__file__).parent, tmp_path / "drumline")
        for file, old, new in edits:
            text = (source / file).read_text()
            assert text.count(old) == 1, f"{file} has changed: plant the same defect in its new code"
            (source / file).write_text(text.replace(old, new))
        cluster = make_cluster(up=False)
        cluster.env["PYTHONPATH"] = str(tmp_path)
        return cluster.up(**SMALL | size)

    return plant


def seen(trial, kind, condition):
    trial.wait_for(lambda: any(map(condition, trial.record.refresh()[kind])), f"an entry {kind.__name__}")


def with_a_restart(cluster, job, saved_step=200, meanwhile=lambda trial: None):
    """Kill rank 0 at step 250, with a checkpoint every 100 steps, and return the violations."""
    with Trial(cluster, job, holds=[HOLD], every=100) as trial:
        trial.start().reach(HOLD)
        seen(trial, Shown, lambda shown: shown.saved_step == saved_step)
        os.kill(next(began.pid for began in trial.record[Began] if began.rank == 0), signal.SIGKILL)
        seen(trial, Began, lambda began: began.generation[1] > 0)
        meanwhile(trial)
        trial.release(HOLD)
        return trial.finish().violations()


def without_faults(cluster, job):
    with Trial(cluster, job) as trial:
        return trial.start().finish().violations()


def test_with_no_defect_no_checker_objects(planted, short_job):
    assert with_a_restart(planted(), short_job) == {}


def test_1_an_all_reduce_that_counts_a_member_twice(planted, short_job):
    line = "            if link.peer > self.rank:\n"
    twice = "            if self.calls == 99 and link.peer == 3:\n                theirs *= 2\n"
    found = without_faults(planted(("gang/collectives/group.py", line, twice + line)), short_job)
    assert "the tokens" in found["exact_members"][0]


def test_1_a_late_commit_from_an_aborted_generation(planted, short_job):
    line = "        timer = asyncio.get_running_loop().call_later(COMMIT_STALL_S, self._stall)\n"
    late = (
        "        if (bundle.generation, bundle.step) == (0, 200):\n"
        "            self._owner.late = bundle, self._holders\n"
        "            return bundle\n"
        "        if bundle.step == 200:\n"
        "            bundle, self._holders = self._owner.late\n"
    )
    unfenced = "control/runs.py", "if not gang.is_live(bundle.generation):", "if False:"

    def until_loaded(trial):
        seen(trial, Loaded, lambda loaded: loaded.state and loaded.state.step == 200)

    cluster = planted(("gang/checkpoints/saver.py", line, late + line), unfenced)
    found = with_a_restart(cluster, short_job, saved_step=100, meanwhile=until_loaded)
    assert list(found) == ["exact_members"]
    assert "up to step 200, which was aborted" in found["exact_members"][0]


@pytest.mark.parametrize(("shift", "complaint"), [("+ 1", "lacks 2048 rows"), ("- 1", "repeats 2048")])
def test_2_a_restart_that_is_off_by_one_batch(planted, short_job, shift, complaint):
    old = "= start.epoch, start.batch\n"
    cluster = planted(("gang/handle.py", old, f"= start.epoch, start.batch and start.batch {shift}\n"))
    [found] = with_a_restart(cluster, short_job)["each_row_once"]
    assert found.startswith("epoch 0") and complaint in found


def test_3_a_checkpoint_on_one_disk(planted, short_job):
    cluster = planted(
        ("node/bundle_client.py", "COPIES = 2", "COPIES = 1"),
        ("control/membership.py", "COPIES_REQUIRED = 2", "COPIES_REQUIRED = 1"),
        ("control/copies.py", "COPIES_WANTED = 3", "COPIES_WANTED = 1"),
    )
    found = without_faults(cluster, short_job)
    assert list(found) == ["saved_for_good"]
    assert "was called saved while the disks held" in found["saved_for_good"][0]


def test_3_a_restart_that_quietly_begins_afresh(planted, short_job):
    cluster = planted(("gang/run.py", "self._open_start(number, saved)", "self._open_start(number, None)"))
    assert "began at step 0, after 200 was saved" in with_a_restart(cluster, short_job)["saved_for_good"][0]


def test_3_a_rank_that_gets_another_ranks_state(planted, short_job):
    cluster = planted(("gang/generation.py", "start.resumption(rank)", "start.resumption(0)"))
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


def test_6_rows_that_go_to_other_ranks_after_a_restart(planted, short_job):
    # Every epoch is still exact, so only the bits can tell.
    edit = (
        "gang/handle.py",
        "Loader(ticket, self.rank",
        "Loader(ticket, (self.rank + self.generation) % self.size",
    )
    assert list(with_a_restart(planted(edit), short_job)) == ["same_bits"]
