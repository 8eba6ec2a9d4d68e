"""Each checker catches a defect that is planted in a copy of the real system: promises 1, 2 and 6."""

import pytest

from tests.faults.planted import seen, with_a_restart, without_faults
from tests.faults.record import Loaded


def test_with_no_defect_no_checker_objects(planted, short_job):
    assert with_a_restart(planted(), short_job) == {}


def test_1_an_all_reduce_that_counts_a_member_twice(planted, short_job):
    line = "        vectors = (given, result) if given.ndim == 1 else (given.ravel(), result.ravel())\n"
    twice = "        if (self.epoch, self.batch, self.rank) == (0, 98, 3):\n            given = given * 2\n"
    found = without_faults(planted(("training/collectives/group.py", line, twice + line)), short_job)
    assert "the tokens" in found["exact_members"][0]


def test_1_a_late_commit_from_an_aborted_generation(planted, short_job):
    line = "        commit = Commit("
    late = (
        "        if (artifact.generation, artifact.step) == (0, 200):\n"
        "            self._owner.late = artifact, self._holders\n"
        "            return artifact\n"
        "        if artifact.step == 200:\n"
        "            artifact, self._holders = self._owner.late\n"
    )
    unfenced = "control/runs/runs.py", "if not gang.is_live(artifact.generation):", "if False:"

    def until_loaded(trial):
        seen(trial, Loaded, lambda loaded: loaded.state and loaded.state.step == 200)

    cluster = planted(("training/checkpoints/saver.py", line, late + line), unfenced)
    found = with_a_restart(cluster, short_job, saved_step=100, meanwhile=until_loaded)
    assert list(found) == ["exact_members"]
    assert "up to step 200, which was aborted" in found["exact_members"][0]


@pytest.mark.parametrize(("shift", "complaint"), [("+ 1", "lacks 2048 rows"), ("- 1", "repeats 2048")])
def test_2_a_restart_that_is_off_by_one_batch(planted, short_job, shift, complaint):
    old = "start.epoch, start.batch\n"
    cluster = planted(
        ("training/member/loop/state.py", old, f"start.epoch, start.batch and start.batch {shift}\n")
    )
    [found] = with_a_restart(cluster, short_job)["each_row_once"]
    assert found.startswith("epoch 0") and complaint in found


def test_6_rows_that_go_to_other_ranks_after_a_restart(planted, short_job):
    # Every epoch is still exact, so only the bits can tell.
    edit = (
        "training/member/loop/rows.py",
        "Loader(ticket, group.rank",
        "Loader(ticket, (group.rank + group.generation) % group.size",
    )
    unchecked = "training/api.py", "bool(deterministic)", "False"  # Or the run would stop by itself.
    assert list(with_a_restart(planted(edit, unchecked), short_job)) == ["same_bits"]
