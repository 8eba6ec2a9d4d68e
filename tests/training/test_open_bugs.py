"""Wrong results and failures of the training loop that the README lists as known issues."""

import sys

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


def or_refused(call, expected):
    try:
        assert call()[0] == expected
    except dl.ResumeError:
        return


@known("hidden state that first matters after the last lost step, or after a move, leaves nothing to compare")
def test_hidden_state_that_matters_only_later_is_noticed():
    def fit(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "hidden", 4, at=6)
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += sys.hidden * (gang.step == 11)
        return weights.item()

    assert train(fit, "hidden")[0] == 12


@known("codes that each rank made from its own share are valid numbers")
def test_boosting_notices_codes_that_differ_by_rank():
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        labels = gang.share()["id"] % 2
        codes = (labels ^ gang.rank)[:, None]
        booster = ours.train(gang, {}, xgb.DMatrix(codes, labels), 20)
        return np.abs(booster.inplace_predict(codes) - labels).mean()

    assert train(fit)[0] < 0.1


@known("these steps are not compared with the lost ones")
@pytest.mark.parametrize("why", ["not deterministic", "another processor", "an edit"])
def test_hidden_state_is_noticed_where_bits_may_differ(why):
    def fit(gang, stops):
        gang.track(weights=(weights := np.zeros(1)))
        if gang.generation and why == "another processor":
            gang._one_model.arithmetic = why
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if why != "an edit":
                    crash_once_saved(gang, why, 4, at=6)
                elif stops and gang.step == 9:  # The snapshot of step 8 has waited for that of step 4.
                    raise SystemError("interrupted")
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += sys.hidden
        return weights.item()

    if why == "an edit":
        with pytest.raises(dl.TaskError):
            train(lambda gang: fit(gang, True), why, 1)
    options = {"deterministic": why != "not deterministic", "resume": why == "an edit", "changed": ["stops"]}
    assert train(lambda gang: fit(gang, False), why, 1, **options) == [78]


@known("scales or gradients that each rank made from its own share are valid numbers")
@pytest.mark.parametrize("what", ["scale", "objective"])
def test_boosting_notices_other_figures_that_come_from_one_share(what):
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        ids = gang.share()["id"]
        labels = (ids % 2 + 2 * gang.rank).astype(float)

        def centred(predictions, _):
            return predictions - (labels - labels.mean()), np.ones(len(ids))

        if what == "scale":
            features, wanted, objective = labels - labels.min(), labels, None
        else:
            features, wanted, objective = labels, labels - 1.5, centred
        booster = ours.train(gang, {}, xgb.DMatrix(features[:, None], labels), 20, obj=objective)
        return np.abs(booster.inplace_predict(features[:, None]) - wanted).mean()

    assert train(fit)[0] < 0.1
