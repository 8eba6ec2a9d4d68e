"""Variables that a helper rebinds, that the loop deletes or opens, and that set-up takes from `gang.step`."""

import os
import subprocess
import sys
import time

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


@pytest.mark.parametrize("keeps_own", [False, True])
def test_a_checkpoint_in_mid_epoch_has_the_weights_that_a_helper_will_return(keeps_own):
    name = f"helper {keeps_own}"

    def train_epoch(gang, epoch, w):
        for _ in epoch.batches(5):
            if gang._state.step < 17 and not gang.adapter.is_resumed:
                crash_once_saved(gang, name, 16)
            w = w + 1
        return w

    def replaces(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(2):
            weights = train_epoch(gang, epoch, weights)
        return weights.item()

    def keeps(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(2):
            reached = train_epoch(gang, epoch, weights)
            weights += (reached - weights) / 2
        return weights.item()

    fit = keeps if keeps_own else replaces
    with pytest.raises(dl.GangFailedError):
        train(fit, name, max_restarts=0)
    assert dl.load_checkpoint(name, running=True).state["weights"] == (6 if keeps_own else 16)
    assert (
        train(fit, name, resume=True)[0] == dl.load_checkpoint(name).state["weights"] == 24 / (1 + keeps_own)
    )


def test_a_constant_from_the_step_is_the_same_after_restarts_and_named_in_a_resume():
    def fit(gang, epochs):
        ends, early = {"warm-up": gang.step + 10}, 0
        decay_from = gang.step + 8
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "constant", 4)
                if gang.generation == 1 and gang.step == 8:
                    while dl.load_checkpoint("constant", running=True).step < 8:
                        time.sleep(0.02)
                    os._exit(1)
                early += (gang.step < decay_from) + 100 * (gang.step < ends["warm-up"])
        return early, gang.generation

    assert train(lambda gang: fit(gang, 1), "constant")[0] == (1008, 2)
    resumed = train(lambda gang: fit(gang, 2), "constant", resume=True, changed=["decay_from", "not ends"])
    assert resumed[0] == (1016, 0)


def test_an_iterator_over_a_dicts_values_sees_later_changes():
    def fit(gang):
        table, seen = dict.fromkeys(range(12), 0), []
        for epoch in gang.epochs(2):
            values = iter(table.values())
            for _ in epoch.batches(5):
                crash_once_saved(gang, "values", 12, at=17)
                table[11] = gang.step
                seen.append(next(values))
        return seen[11::12]

    assert train(fit, "values")[0] == [11, 23]


def test_a_log_that_the_first_epoch_opened_is_open_after_a_restart(tmp_path):
    def fit(gang):
        log = None
        for epoch in gang.epochs(2):
            if not epoch.index:
                log = open(tmp_path / str(gang.rank), "w", buffering=1)  # noqa: SIM115
            for _ in epoch.batches(20):
                crash_once_saved(gang, "opened", 4)
                print(gang.step, file=log)

    train(fit, "opened")
    assert (tmp_path / "1").read_text().split() == list("012345")


@pytest.mark.parametrize("module", ["__main__", "model"])
def test_an_import_may_be_lazy_where_python_has_that(tmp_path, module):
    lines = ["lazy " * (sys.version_info >= (3, 15)) + "import statistics", "def fit(gang):"]
    lines += ["    for epoch in gang.epochs(1):", "        for batch in epoch.batches(5):"]
    lines += ["            statistics.fmean(batch['id'])", "            assert gang.step < 9"]
    (tmp_path / "model.py").write_text("\n".join(lines))
    lines = [*(lines if module == "__main__" else ["from model import fit"]), "import drumline as dl"]
    lines += [f"dl.train(fit, dl.range(120), workers=2, name='lazy {module}', checkpoint_every=4)"]
    (tmp_path / "main.py").write_text("\n".join(lines))
    done = subprocess.run([sys.executable, "main.py"], cwd=tmp_path, capture_output=True, text=True)
    assert "AssertionError" in done.stderr and dl.load_checkpoint(f"lazy {module}").step >= 4


def test_a_deleted_variable_stays_deleted():
    def fit(gang):
        warm_up = True
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "deleted", 4)
                if gang.step == 1:
                    del warm_up
        return "warm_up" in locals()

    assert not train(fit, "deleted")[0]


def test_a_timing_in_the_only_sum_does_not_stop_a_restart():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "timed", 4, at=7)
                gang.all_reduce(np.array([1, time.perf_counter()]))

    train(fit, "timed")


def test_an_array_that_is_resized_in_place_survives_a_restart():
    def fit(gang):
        log = np.zeros(0)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if (gang.generation, gang.step) == (0, 9):  # Rank 0 waited at step 8 for the save of step 4.
                    os._exit(1)
                log.resize(len(log) + 1, refcheck=False)
                log[-1] = gang.step
        return log.tolist()

    assert train(fit)[0] == list(range(12))


def test_a_call_that_began_above_the_batch_loop_does_not_write_into_restored_state():
    def fit(gang):
        out = np.zeros(4_000_000)
        for epoch in gang.epochs(1):
            time.sleep(0.5 * gang.rank)
            gang.all_reduce_async(np.ones(len(out)), out=out)
            for _ in epoch.batches(5):
                crash_once_saved(gang, "under way", 4)
                gang.barrier()
                out += 1
        return out[-1]

    assert train(fit, "under way")[0] == 14


def test_a_copy_stays_with_whatever_else_set_up_made_of_the_step():
    def from_the_copy(gang):
        start, seen = gang.step, []
        rest = list(range(12))[start:]
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "from_the_copy", 4)
                seen.append(rest[gang.step - start])
        return seen

    def from_the_step(gang):
        start, left, seen = gang.step, 12 - gang.step, []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "from_the_step", 4)
                seen.append(12 - left + gang.step - start)
        return seen

    for fit in (from_the_copy, from_the_step):
        assert train(fit, fit.__name__)[0] == list(range(12))


def test_a_copy_of_the_generation_comes_back_like_any_number():
    def fit(gang):
        first, boost, generation = gang.step, gang.generation / 2, gang.generation
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                used = boost
                crash_once_saved(gang, "zero", 4)
        return first, used, generation

    assert train(fit, "zero")[0] == (0, 0.0, 0)


def test_an_integer_from_set_ups_step_stays_with_all_that_was_made_of_it():
    def with_a_table(gang):
        first, seen = gang.step + 1, []
        numbers = np.arange(first, 13)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "with_a_table", 4)
                seen.append(int(numbers[gang.step + 1 - first]))
        return seen

    def with_a_copy(gang):
        start, first, seen = gang.step, gang.step + 1, []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "with_a_copy", 4)
                seen.append(gang.step + first - start)
        return seen

    def with_a_tuple(gang):
        first, seen = gang.step + 1, []
        span = first + 1, 12
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "with_a_tuple", 4)
                seen.append(gang.step + span[0] - first)
        return seen

    for fit in (with_a_table, with_a_copy, with_a_tuple):
        assert train(fit, fit.__name__)[0] == list(range(1, 13))
