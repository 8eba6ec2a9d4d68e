"""LightGBM's parameters by their main names, and those that several workers accept."""

from collections.abc import Iterator, Mapping
from typing import Any

from lightgbm.basic import _ConfigAliases

from drumline.boosting.accepted import Accepted

# These are arguments of `train`, or the gang's to settle.
NOT_PARAMETERS = (
    "num_iterations",
    "early_stopping_round",
    "machines",
    "machine_list_filename",
    "num_machines",
)


def _by_alias(*groups: str) -> dict[str, str]:
    return {alias: group.split()[0] for group in groups for alias in group.split()}


# LightGBM lists the aliases of parameters, but not those of their values.
_BOTH = (
    "cross_entropy xentropy",
    "cross_entropy_lambda xentlambda",
    "mape mean_absolute_percentage_error",
    "custom none null na",
)
OBJECTIVES = _by_alias(
    "regression regression_l2 l2 mean_squared_error mse l2_root root_mean_squared_error rmse",
    "regression_l1 l1 mean_absolute_error mae",
    "multiclass softmax",
    "multiclassova multiclass_ova ova ovr",
    "rank_xendcg xendcg xe_ndcg xe_ndcg_mart xendcg_mart",
    *_BOTH,
)
METRICS = _by_alias(
    "l2 regression regression_l2 mean_squared_error mse",
    "rmse l2_root root_mean_squared_error",
    "l1 regression_l1 mean_absolute_error mae",
    "binary_logloss binary",
    "multi_logloss multiclass softmax multiclassova multiclass_ova ova ovr",
    "kullback_leibler kldiv",
    *_BOTH,
)
BOOSTING = _by_alias("gbdt gbrt", "rf random_forest")

_AVERAGED = "each leaf would be the mean of the ranks' own quantiles, which is biased"
_RANKING = "the rows of one query may be on several ranks, so ranking needs workers=1. Use another objective"
ACCEPTED = Accepted(
    "LightGBM",
    free="""
        learning_rate num_leaves max_depth min_data_in_leaf min_sum_hessian_in_leaf min_gain_to_split
        max_delta_step lambda_l1 lambda_l2 path_smooth monotone_constraints monotone_penalty
        feature_contri cegb_tradeoff cegb_penalty_split
        categorical_feature min_data_per_group max_cat_threshold cat_l2 cat_smooth max_cat_to_onehot
        max_bin max_bin_by_feature min_data_in_bin bin_construct_sample_cnt data_random_seed
        use_missing zero_as_missing feature_pre_filter is_enable_sparse enable_bundle
        seed bagging_fraction pos_bagging_fraction neg_bagging_fraction bagging_freq bagging_seed
        feature_fraction feature_fraction_bynode feature_fraction_seed extra_trees extra_seed
        top_rate other_rate drop_rate max_drop skip_drop xgboost_dart_mode uniform_drop drop_seed
        use_quantized_grad num_grad_quant_bins quant_train_renew_leaf stochastic_rounding
        num_class is_unbalance scale_pos_weight sigmoid boost_from_average reg_sqrt alpha fair_c
        poisson_max_delta_step tweedie_variance_power multi_error_top_k
        first_metric_only early_stopping_min_delta metric_freq is_provide_training_metric
        num_threads verbosity deterministic force_col_wise force_row_wise histogram_pool_size pre_partition
        objective_seed saved_feature_importance_type
    """,
    choices={
        "objective": """
            regression huber fair poisson gamma tweedie binary multiclass multiclassova cross_entropy
            cross_entropy_lambda custom
        """,
        "metric": """
            l1 l2 rmse quantile mape huber fair poisson gamma gamma_deviance tweedie auc average_precision
            binary_logloss binary_error multi_logloss multi_error cross_entropy cross_entropy_lambda
            kullback_leibler custom
        """,
        "boosting": "gbdt dart rf goss",
        "data_sample_strategy": "bagging goss",
        "tree_learner": "data",
        "monotone_constraints_method": "basic",
        "device_type": "cpu",
        "task": "train",
        "linear_tree": "false",
        "bagging_by_query": "false",
    },
    reasons={
        "objective=regression_l1": f"{_AVERAGED}. Use the objective 'huber' or 'fair'",
        "objective=mape": f"{_AVERAGED}. Use the objective 'gamma', or 'huber' with weights",
        "objective=quantile": f"{_AVERAGED}. Write a smooth quantile loss as your own objective",
        "objective=lambdarank": _RANKING,
        "objective=rank_xendcg": _RANKING,
        "interaction_constraints": "LightGBM reads past an array with it, and may crash. Leave it out",
        "forcedbins_filename": "LightGBM would force them on other features. Round the column instead",
        "linear_tree": "each rank would grow trees on its own rows only. Leave it out",
    },
)


def by_main_name(params: Mapping[str, Any]) -> dict[str, Any]:
    """As in LightGBM, None is no value, and the main name wins over aliases, and else the shortest alias."""
    main = {alias: name for name, all in _ConfigAliases._get_all_param_aliases().items() for alias in all}
    names = sorted(params, key=lambda name: (main.get(name) != name, len(name), name), reverse=True)
    return {main.get(name, name): params[name] for name in names if params[name] is not None}


def is_on(params: Mapping[str, Any], name: str, default: bool = False) -> bool:
    return str(params.get(name, default)).lower() in ("true", "+")  # As LightGBM reads it.


def objective_of(params: Mapping[str, Any]) -> str:
    name = str(params.get("objective", "regression")).lower()
    return OBJECTIVES.get(name, name)


def boosting_of(params: Mapping[str, Any]) -> str:
    name = str(params.get("boosting", "gbdt")).lower()
    return BOOSTING.get(name, name)


def settle(params: Mapping[str, Any], ranks: int) -> dict[str, Any]:
    """Check parameters that have their main names, and add those that the gang needs."""
    if refused := [name for name in params if name in NOT_PARAMETERS]:
        raise ValueError(
            f"leave {refused[0]!r} and its aliases out of the parameters: the gang sets up the machines, and "
            "num_boost_round and early_stopping_rounds are arguments of train"
        )
    # LightGBM would otherwise choose between rows and columns by timing them, and their sums differ.
    settled = {"verbosity": -1, **params, "deterministic": True}
    settled["force_row_wise"] = not is_on(params, "force_col_wise")
    if ranks > 1:
        ACCEPTED.check(each_setting(params))
        settled |= {"tree_learner": "data", "num_machines": ranks, "pre_partition": True}
    return settled


def each_setting(params: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """With values by their main names too, and the metrics one by one."""
    named = {**params, "objective": objective_of(params), "boosting": boosting_of(params)}
    if named.get("tree_learner") == "data_parallel":
        named["tree_learner"] = "data"
    metrics = named.pop("metric", "")
    yield from named.items()
    for name in (metrics if isinstance(metrics, str) else ",".join(metrics)).lower().split(","):
        if name:
            yield "metric", METRICS.get(name, name)
