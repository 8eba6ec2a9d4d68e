"""What several workers cannot train as the library alone would is refused by name."""

import numpy as np
import pandas as pd
import pytest

import drumline as dl
from tests.boosting.comparing import both, lgb, matrix, table, train_with, xgb

lightgbm_settings = pytest.importorskip("drumline.boosting.lightgbm_settings")
xgboost_settings = pytest.importorskip("drumline.boosting.xgboost_settings")
MEDIAN = [] if xgboost_settings.HAS_SMOOTH_QUANTILES else ["reg:absoluteerror"]
each_library = pytest.mark.parametrize("library", ["lightgbm", "xgboost"])


def check(library, params, ranks):
    if library == "lightgbm":
        lightgbm_settings.settle(lightgbm_settings.by_main_name(params), ranks)
    else:
        xgboost_settings.check(params, ranks)


@pytest.mark.parametrize(
    ("library", "params", "message"),
    [
        *[
            ("lightgbm", {"application": name}, "mean of the ranks' own quantiles")
            for name in ("l1", "MAE", "regression_l1", "quantile", "mape", "mean_absolute_percentage_error")
        ],
        *[("lightgbm", {"loss": name}, "ranking needs workers=1") for name in ("lambdarank", "xendcg")],
        *[
            ("lightgbm", {"metrics": f"l2,{name}"}, f"metric='{name}'.* Use one of l1, l2")
            for name in ("r2", "auc_mu", "ndcg", "map")
        ],
        ("lightgbm", {"linear_trees": "true"}, "linear_tree='true'.* its own rows"),
        ("lightgbm", {"interaction_constraints": [[0]]}, "interaction_constraints"),
        ("lightgbm", {"forcedbins_filename": "bins.json"}, "forcedbins_filename"),
        ("lightgbm", {"fs": "splits.json"}, "forcedsplits_filename"),
        ("lightgbm", {"cegb_penalty_feature_lazy": [1]}, "cegb_penalty_feature_lazy"),
        ("lightgbm", {"cegb_penalty_feature_coupled": [1]}, "cegb_penalty_feature_coupled"),
        ("lightgbm", {"mc_method": "advanced"}, "Use one of basic"),
        ("lightgbm", {"tree": "voting"}, "tree_learner='voting'"),
        ("lightgbm", {"of_a_later_release": 1}, "of_a_later_release=1.* Leave it out, or set workers=1"),
        *[
            ("xgboost", {"objective": name}, name)
            for name in [
                "survival:cox",
                "rank:map",
                "reg:quantileerror",
                *MEDIAN,
            ]
        ],
        *[
            ("xgboost", {"eval_metric": ["rmse", f"{name}@3"]}, f"eval_metric='{name}'")
            for name in ("ndcg", "map", "pre", "ams", "cox-nloglik")
        ],
        ("xgboost", {"tree_method": "exact"}, "Use one of auto, hist, approx"),
        ("xgboost", {"of_a_later_release": 1}, "of_a_later_release=1.* Leave it out, or set workers=1"),
    ],
)
def test_a_setting_that_is_not_listed_needs_one_worker(library, params, message):
    check(library, params, ranks=1)
    with pytest.raises(ValueError, match=message):
        check(library, params, ranks=2)


def test_the_accepted_parameters_are_lightgbms_own():
    accepted = lightgbm_settings.ACCEPTED
    assert {
        *accepted.free.split(),
        *accepted.choices,
    } <= lgb.basic._ConfigAliases._get_all_param_aliases().keys()


def test_a_setting_of_the_dataset_is_checked_too(connected):
    with pytest.raises(dl.TaskError, match="linear_tree=True"):
        both("lightgbm", {}, make=lambda x, y, _: lgb.Dataset(x, y, params={"linear_tree": True}))


def refused(library, message, make=None, params=lambda rank: {}, held=None):
    def fit(gang):
        x, y, _ = table("training", rank=gang.rank)
        x, y = make(gang.rank, x, y) if make else (x, y)
        as_rows = (
            lgb.Dataset
            if library == "lightgbm"
            else lambda *rows: xgb.DMatrix(*rows, enable_categorical=True)
        )
        sets = {} if held is None else {"held": as_rows(x[held], y[held])}
        train_with(library, gang, params(gang.rank), 2, as_rows(x, y), sets)

    with pytest.raises(dl.TaskError, match=message):
        dl.train(fit, workers=2)


@each_library
def test_a_parameter_from_a_ranks_own_rows_is_refused(connected, library):
    message = "ranks 0 and 1 differ in scale_pos_weight: compute it before dl.train"
    refused(library, message, params=lambda rank: {"scale_pos_weight": 2 + rank})


@each_library
def test_columns_from_a_ranks_own_rows_are_refused(connected, library):
    refused(library, "differ in the number of columns", lambda rank, x, y: (x[:, rank:], y))
    refused(
        library,
        "differ in the columns' names",
        lambda rank, _, y: (pd.get_dummies([f"stop{rank}"] * len(y)), y),
    )


@pytest.mark.parametrize(("library", "is_ordered"), [("xgboost", False), ("lightgbm", True)])
def test_categories_that_cannot_be_merged_are_refused(connected, library, is_ordered):
    def make(rank, _, y):
        stops = pd.Categorical(np.resize(["birch", ["alder", "cedar"][rank]], len(y)), ordered=is_ordered)
        return pd.DataFrame({"stop": stops}), y

    refused(library, r"differ in the categories of 'stop'.* pd.Categorical\(..., categories=", make)


@each_library
def test_a_set_without_any_rows_is_refused(connected, library):
    refused(library, "no rank has any rows of held", held=slice(0))


def test_lightgbm_needs_rows_on_every_rank(connected):
    refused("lightgbm", "rank 0 has no rows to train on", lambda rank, x, y: (x[: 9 * rank], y[: 9 * rank]))


@pytest.mark.parametrize(
    "params", [{"objective": "poisson"}, {"objective": "binary", "neg_bagging": 0.5, "bagging_freq": 1}]
)
def test_some_settings_need_a_positive_label_on_every_rank(connected, params):
    refused(
        "lightgbm", "rank 0 has no positive label", lambda rank, x, y: (x, 0 * y + rank), lambda _: params
    )


def test_rows_that_xgboost_would_evaluate_in_other_bins_are_refused(connected):
    with pytest.raises(dl.TaskError, match="QuantileDMatrix of held with ref=dtrain"):
        both("xgboost", {}, make=lambda x, y, _: xgb.QuantileDMatrix(x, y), workers=1)


def test_ranks_that_end_with_different_trees_are_found(connected):
    def fit(gang):
        lightgbm_settings.each_setting = lambda _: ()  # As if it were accepted.
        rows = matrix("lightgbm", *table("training", rank=gang.rank))
        dl.lightgbm.train(gang, {"linear_tree": True}, rows, 2, row_by_row=True)

    with pytest.raises(dl.Error, match="ranks 0 and 1 differ in their trees"):
        dl.train(fit, workers=2)
