"""Once Drumline's `train` has returned, the library works on one rank's rows alone."""

import sys

import cloudpickle
import pytest

import drumline as dl
from tests.boosting.comparing import lgb, train_with, xgb

cloudpickle.register_pickle_by_value(sys.modules[__name__])
pytestmark = pytest.mark.usefixtures("connected")


@pytest.mark.parametrize("ranks", [(0,), (0, 1, 2)])
@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_a_ranks_own_model_is_the_same_before_and_after(library, ranks):
    def fit(gang):
        ids = 1.0 * gang.share()["id"]
        own, make = (lgb, lgb.Dataset) if library == "lightgbm" else (xgb, xgb.DMatrix)

        def alone():
            model = own.train({"verbosity": 0}, make(ids[:, None], ids * (gang.rank + 1)), 2)
            return model.model_to_string() if own is lgb else model.get_dump()

        before = alone()
        train_with(library, gang, {}, 2, make(ids[:, None], ids), {})
        return gang.rank not in ranks or alone() == before

    assert all(dl.train(fit, dl.range(600), workers=3, step_timeout=30, max_restarts=0).values)


def test_xgboost_can_connect_again_to_score_all_ranks_rows():
    def fit(gang):
        ids = 1.0 * gang.share()["id"]
        booster = dl.xgboost.train(gang, {}, matrix := xgb.DMatrix(ids[:, None], ids), 2)
        own = booster.eval(matrix)
        dl.xgboost.connect(gang)
        return own, booster.eval(matrix)

    own, joint = zip(*dl.train(fit, dl.range(600), workers=2).values, strict=True)
    assert (len(set(own)), len(set(joint))) == (2, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the booster is loaded from its trees alone")
@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_the_returned_booster_has_its_best_score(library):
    def fit(gang):
        ids = 1.0 * gang.share()["id"]
        rows, held = (
            (lgb.Dataset if library == "lightgbm" else xgb.DMatrix)(ids[:, None], ids) for _ in "ab"
        )
        booster = train_with(library, gang, {}, 3, rows, {"held": held}, patience=2)
        return getattr(booster, "best_score", None)

    assert dl.train(fit, dl.range(100), workers=1).values[0]
