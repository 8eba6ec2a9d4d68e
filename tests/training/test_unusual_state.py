"""Slices, views, settings and sets that a restart or a collective once changed in silence."""

import copy
import decimal
import os

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def restarted(make, name, saved_at=4):
    """`make` returns a step. The result is that of the last of ten, after a restart."""

    def fit(gang):
        step = make()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if saved_at:
                    crash_once_saved(gang, name, saved_at, at=6)
                elif (gang.generation, gang.step) == (0, 9):  # Any checkpoint of step 4 is saved by now.
                    os._exit(1)
                result = step(gang.step)
        return result

    result = dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=4)
    assert result.generations == 2
    return result.values[0]


def test_a_slice_whose_parent_has_gone_keeps_its_strides():
    def make():
        held = []

        def step(number):
            if not number:
                held.append(np.arange(64.0).reshape(8, 8)[:, ::-1][:, :3])
            return held[0].strides, held[0][1].tolist()

        return step

    assert restarted(make, "strides") == ((64, -8), [15, 14, 13])


def test_an_array_that_is_read_only_between_steps_comes_back():
    def make():
        (frozen := np.zeros(2)).flags.writeable = False

        def step(_):
            was_writeable, frozen.flags.writeable = frozen.flags.writeable, True
            frozen[0] += 1
            frozen.flags.writeable = False
            return frozen[0], was_writeable

        return step

    assert restarted(make, "frozen") == (10, False)


@pytest.mark.parametrize("kind", ["records", "objects"])
def test_a_view_of_records_or_objects_stays_a_view(kind):
    def make():
        whole = np.rec.fromarrays([np.zeros(3)], names="rows") if kind == "records" else np.zeros(3, object)
        view = whole.rows if kind == "records" else whole[:2]

        def step(_):
            view[0] += 1
            return whole[0][0] if kind == "records" else whole[0]

        return step

    assert restarted(make, kind, saved_at=None) == 10


def test_the_working_folder_and_the_traps_of_decimals_come_back(tmp_path):
    def step(number):
        if not number:
            os.chdir(tmp_path)
            decimal.getcontext().traps[decimal.Inexact] = True
        return os.getcwd(), decimal.getcontext().traps[decimal.Inexact]

    assert restarted(lambda: step, "folder") == (str(tmp_path), True)


def test_a_tensor_that_was_saved_can_still_be_resized():
    torch = pytest.importorskip("torch")

    def make():
        growing = torch.zeros(1)
        return lambda number: len(growing.resize_(1000 * number + 1).zero_())

    assert restarted(make, "resized") == 9001


def test_a_broadcast_set_has_the_roots_order():
    def fit(gang):
        words = {str(number) for number in range(500)}
        words -= {str(number) for number in range(480)}
        return list(gang.broadcast({"words": words})["words"])

    first, second = dl.train(fit, workers=2).values
    assert first == second


def test_the_final_checkpoint_never_has_a_copy_that_training_left_behind():
    def fit(gang):
        state = {"w": np.zeros(1)}
        best = {"state": state}
        gang.track(state=state)
        for epoch in gang.epochs(2):
            state["w"] += 1
            if not epoch.index:
                best["state"] = copy.deepcopy(state)

    with pytest.raises(dl.GangFailedError, match="which now hold different objects"):
        dl.train(fit, workers=1)


@pytest.mark.parametrize("dtype", [np.uint32, np.bool_, np.array])
def test_map_reduce_compares_a_single_number_of_any_type(dtype):
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                number = dtype(gang.step > 5 and gang.rank)
                gang.map_reduce(lambda rows: np.array([1.0 + number]), batch)  # noqa: B023

    with pytest.raises(dl.GangFailedError):
        dl.train(fit, dl.range(100), workers=2)


def test_map_reduce_notices_an_array_that_came_to_differ_between_epochs():
    def fit(gang):
        weights = np.ones(1)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(5):
                gang.map_reduce(lambda rows: weights * len(rows["id"]), batch)
            weights[0] += gang.rank

    with pytest.raises(dl.GangFailedError, match=r"differs between ranks 0 and 1, among: fn\.weights"):
        dl.train(fit, dl.range(100), workers=2)
