"""Early stopping ends in the round, and returns the model, that the library alone would."""

import numpy as np
import pytest

import drumline as dl
from tests.boosting.comparing import assert_equal, both, matrix, table, train_with

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore::UserWarning")]

FAST = {"learning_rate": 0.6, "max_depth": 4}
TWO = {"metric": ["l2", "mape"]}
ROUNDS = 60


def rounds_of(outcome):
    return len(next(iter(outcome.metrics.values())))


@pytest.mark.parametrize(
    ("library", "params", "sets"),
    [
        ("lightgbm", {}, ["held", "training"]),
        ("lightgbm", TWO, ["training", "held"]),
        ("lightgbm", {"metric": ["mape", "l2"]}, ["held"]),
        ("lightgbm", TWO | {"first_metric_only": True}, ["held"]),
        ("lightgbm", {"early_stopping_min_delta": 0.2}, ["held"]),
        ("xgboost", {"eval_metric": ["rmse", "mape"]}, ["training", "held"]),
        ("xgboost", {"eval_metric": ["mape", "rmse"]}, ["held"]),
    ],
)
def test_it_stops_where_the_library_does(library, params, sets):
    together, alone = both(library, FAST | params, rounds=ROUNDS, sets=sets, weighted=False, patience=3)
    assert_equal(together, alone)
    assert rounds_of(together) < ROUNDS


def test_without_a_stop_lightgbm_returns_the_first_metrics_best_round():
    together, alone = both(
        "lightgbm", FAST | {"metric": ["l2", "quantile"]}, rounds=45, weighted=False, patience=45
    )
    assert_equal(together, alone)
    best = {name: np.argmin(values) + 1 for name, values in together.metrics.items()}
    assert together.booster.current_iteration() == best["held-l2"] != best["held-quantile"]


def test_lightgbm_never_stops_for_its_training_set():
    params = FAST | {"early_stopping_min_delta": 9}
    together, alone = both("lightgbm", params, rounds=9, sets=["training"], weighted=False, patience=2)
    assert_equal(together, alone)
    assert together.booster.current_iteration() == 9


def test_xgboost_maximises_an_area():
    params = FAST | {"objective": "binary:logistic", "eval_metric": "auc"}
    assert_equal(*both("xgboost", params, "binary", rounds=ROUNDS, patience=3))


@pytest.mark.parametrize(
    ("library", "params"),
    [
        ("lightgbm", {"boosting_type": "DART"}),
        ("xgboost", {"booster": "dart", "rate_drop": 0.1}),
        ("xgboost", {"booster": "dart", "one_drop": True}),
    ],
)
def test_dart_has_no_best_model_to_return(library, params):
    with pytest.raises(dl.TaskError, match=r"DART .* leave out early_stopping_rounds"):
        both(library, params, patience=3, workers=1)


def test_xgboost_does_not_guess_which_way_a_custom_metric_improves():
    def fit(gang, **more):
        rows, more["custom_metric"] = matrix("xgboost", *table("held")), lambda *_: ("precision", gang.step)
        return train_with("xgboost", gang, {}, 5, rows, {"held": rows}, 2, **more).num_boosted_rounds()

    with pytest.raises(dl.TaskError, match="'precision' is better, with maximize=True"):
        dl.train(fit, workers=1)
    assert dl.train(lambda gang: fit(gang, maximize=True), workers=1).values == [5]
