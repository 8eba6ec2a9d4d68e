"""Wrong results and failures of the training loop that the README lists as known issues."""

import numpy as np
import pytest

import drumline as dl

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


@known("codes that each rank made from its own share are valid numbers")
def test_boosting_notices_codes_that_differ_by_rank():
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        labels = gang.share()["id"] % 2
        codes = (labels ^ gang.rank)[:, None]
        booster = ours.train(gang, {}, xgb.DMatrix(codes, labels), 20)
        return np.abs(booster.inplace_predict(codes) - labels).mean()

    assert train(fit)[0] < 0.1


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
