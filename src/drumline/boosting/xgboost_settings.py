"""The parameters of XGBoost that several workers accept."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import xgboost as xgb

from drumline.boosting.accepted import Accepted

# Before 3.4, these objectives set each leaf to a quantile of its rows.
HAS_SMOOTH_QUANTILES = tuple(map(int, xgb.__version__.split(".")[:2])) >= (3, 4)
_QUANTILES = "reg:absoluteerror reg:quantileerror" if HAS_SMOOTH_QUANTILES else ""
_AVERAGED = "each leaf would be the mean of the ranks' own quantiles, which is biased. Install XGBoost 3.4"
ACCEPTED = Accepted(
    "XGBoost",
    free="""
        eta learning_rate gamma min_split_loss max_depth max_leaves min_child_weight max_delta_step
        lambda reg_lambda alpha reg_alpha grow_policy monotone_constraints interaction_constraints
        max_bin max_cat_to_onehot max_cat_threshold num_parallel_tree multi_strategy
        seed random_state seed_per_iteration subsample colsample_bytree colsample_bylevel colsample_bynode
        sample_type normalize_type rate_drop one_drop skip_drop
        base_score boost_from_average num_class num_target scale_pos_weight huber_slope
        tweedie_variance_power quantile_alpha aft_loss_distribution aft_loss_distribution_scale
        disable_default_eval_metric nthread n_jobs verbosity validate_parameters max_cached_hist_node
    """,
    choices={
        "objective": f"""
            reg:squarederror reg:linear reg:squaredlogerror reg:logistic reg:pseudohubererror reg:gamma
            reg:tweedie count:poisson binary:logistic binary:logitraw binary:hinge multi:softmax
            multi:softprob survival:aft {_QUANTILES}
        """,
        "eval_metric": """
            rmse rmsle mae mape mphe logloss error merror mlogloss auc aucpr poisson-nloglik gamma-nloglik
            gamma-deviance tweedie-nloglik quantile aft-nloglik interval-regression-accuracy
        """,
        "booster": "gbtree dart",
        "tree_method": "auto hist approx",
        "sampling_method": "uniform gradient_based",
        "process_type": "default",
        "device": "cpu",
    },
    reasons={
        "objective=reg:absoluteerror": f"{_AVERAGED}, use the objective 'reg:pseudohubererror'",
        "objective=reg:quantileerror": _AVERAGED,
        "objective=survival:cox": "each row would be compared only with its rank's. Use 'survival:aft'",
    },
)


def each_setting(params: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """With the metrics one by one, and without their arguments."""
    yield from (each for each in params.items() if each[0] != "eval_metric")
    for each in np.ravel(params.get("eval_metric", ())):
        yield "eval_metric", str(each).partition("@")[0]


def is_on(params: Mapping[str, Any], name: str) -> bool:
    return str(params.get(name, 0)).lower() not in ("0", "false")


def drops_trees(params: Mapping[str, Any]) -> bool:
    return float(params.get("rate_drop", 0)) > 0 or is_on(params, "one_drop")


def check(params: Mapping[str, Any], ranks: int) -> None:
    if "updater" in params or params.get("booster") == "gblinear":
        raise ValueError(
            "leave out `updater` and booster='gblinear': only trees that `tree_method` grows can be "
            "continued after a restart"
        )
    if ranks > 1:
        ACCEPTED.check(each_setting(params))
        if params.get("objective") == "reg:quantileerror" and "base_score" not in params:
            raise ValueError(
                "reg:quantileerror would start from the mean of the ranks' own quantiles, which is biased: "
                "set base_score to that quantile of all labels, or set workers=1"
            )
