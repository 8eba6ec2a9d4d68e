"""A run that 0.5.0 finished holds what the code below its loop left, so it goes on only by consent."""

import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

import drumline as dl


def save_as_released(gang):
    """That release saved neither the loop's end nor a record of set-up."""
    snapshots = gang._steps._snapshots
    snapshots.complete_final = lambda final, pieces: (replace(final, carried=None), pieces)
    snapshots.keep_made = lambda *_: None


def train(epochs, **options):
    def fit(gang):
        if not options:
            save_as_released(gang)
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                weights += 1
        weights *= 100
        return weights.item()

    return dl.train(fit, dl.range(40), workers=1, name="old ending", **options).values


def test_it_keeps_its_result_and_goes_on_only_if_its_exit_is_named(connected):
    assert train(1) == train(1, resume=True) == [400]
    with pytest.raises(dl.ResumeError, match=r"below its loop.*changed=\['exit'\]"):
        train(2, resume=True)
    assert train(2, resume=True, changed=["exit"]) == [40400]
    assert train(3, resume=True) == [40800]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trainer's own state is all that it keeps")
def test_an_object_that_is_tracked_beside_a_trainer_goes_on_from_the_loops_end(connected):
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def boost(rounds, resume):
        def fit(gang):
            if not resume:
                save_as_released(gang)
            gang.track(scale=(scale := np.ones(1)))
            ids = gang.share()["id"]
            ours.train(gang, {}, xgb.DMatrix(ids[:, None], ids), rounds)
            scale *= 100
            return scale.item()

        return dl.train(fit, dl.range(40), workers=1, name="old booster", resume=resume).values

    boost(2, resume=False)
    with contextlib.suppress(dl.ResumeError):
        assert boost(4, resume=True) == [100]
