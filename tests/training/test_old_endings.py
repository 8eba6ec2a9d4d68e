"""A run that 0.5.0 finished holds what the code below its loop left, so it goes on only by consent."""

import numpy as np
import pytest
from msgspec.structs import replace

import drumline as dl
from tests.training import test_lightning_going_on as lightning


def save_as_released(gang, is_lightning=False):
    """That release saved no record of set-up, and the loop's end only for Lightning."""
    snapshots = gang._steps._snapshots
    complete = snapshots.complete_final

    def complete_final(final, blobs):
        whole, blobs = complete(final, blobs)
        return replace(final, carried=whole.left_epoch.state.carried if is_lightning else None), blobs

    snapshots.complete_final = complete_final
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


def test_an_object_that_is_tracked_beside_a_trainer_goes_on_only_by_consent(connected):
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def boost(rounds, resume, **options):
        def fit(gang):
            if not resume:
                save_as_released(gang)
            gang.track(scale=(scale := np.ones(1)))
            ids = gang.share()["id"]
            ours.train(gang, {}, xgb.DMatrix(ids[:, None], ids), rounds)
            scale *= 100
            return scale.item()

        return dl.train(fit, dl.range(40), workers=1, name="old booster", resume=resume, **options).values

    boost(2, resume=False)
    assert boost(2, resume=True) == [100]
    with pytest.raises(dl.ResumeError, match=r"changed=\['exit'\]"):
        boost(4, resume=True, checkpoint_every=1)
    assert dl.load_checkpoint("old booster").step == 2
    assert boost(4, resume=True, changed=["exit"]) == [10000]


@pytest.mark.parametrize("tracks_more", [False, True])
def test_so_does_one_beside_lightning_and_its_model_needs_none(connected, tracks_more):
    pytest.importorskip("lightning")

    def run(epochs, **options):
        def fit(gang):
            if epochs == 1:
                save_as_released(gang, is_lightning=True)
            model = lightning.line()
            gang.track(other=np.ones(1) if tracks_more else model)
            lightning.trainer(gang, epochs).fit(model)

        return lightning.train(fit, name=f"old lightning {tracks_more}", **options).steps

    steps = run(1)
    if tracks_more:
        assert run(1, resume=True) == steps
        with pytest.raises(dl.ResumeError, match=r"changed=\['exit'\]"):
            run(2, resume=True)
    assert run(2, resume=True, changed=["exit"] * tracks_more) == 2 * steps
