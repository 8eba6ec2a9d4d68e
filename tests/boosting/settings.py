"""The settings that are compared with each library alone, each with its kind of labels."""

import numpy as np
import pytest

xgboost_settings = pytest.importorskip("drumline.boosting.xgboost_settings")


def squared_error(predictions, rows):
    return predictions - rows.get_label(), np.ones(len(predictions))


LIGHTGBM_EQUAL = {
    "defaults": ("real", {}),
    "ordinary": ("real", {"min_data_in_leaf": 20, "min_sum_hessian_in_leaf": 1e-3}),
    "regression": (
        "real",
        {"objective": "mse", "metric": "l1,l2,rmse,quantile,mape,huber,fair", "alpha": 0.8},
    ),
    "square root": ("positive", {"objective": "regression", "reg_sqrt": True}),
    "huber": ("real", {"objective": "huber", "alpha": 2}),
    "fair": ("real", {"objective": "fair", "fair_c": 5}),
    "poisson": (
        "count",
        {"objective": "poisson", "poisson_max_delta_step": 0.5, "num_leaves": 8, "metric": "poisson"},
    ),
    "gamma": ("positive", {"objective": "gamma", "metric": ["gamma", "gamma_deviance"]}),
    "tweedie": ("count", {"objective": "tweedie", "tweedie_variance_power": 1.3, "metric": "tweedie"}),
    "binary": (
        "binary",
        {"objective": "binary", "is_unbalance": True, "sigmoid": 0.8}
        | {"metric": ["auc", "average_precision", "binary_logloss", "binary_error"]},
    ),
    "weighted binary": (
        "binary",
        {"objective": "binary", "scale_pos_weight": 3, "boost_from_average": False},
    ),
    "multiclass": (
        "class",
        {
            "objective": "multiclass",
            "num_class": 3,
            "metric": "multi_logloss,multi_error",
            "multi_error_top_k": 2,
        },
    ),
    "one against all": ("class", {"objective": "ova", "num_class": 3}),
    "cross entropy": ("fraction", {"objective": "xentropy", "metric": ["cross_entropy", "kullback_leibler"]}),
    "intensity": ("fraction", {"objective": "cross_entropy_lambda", "metric": "cross_entropy_lambda"}),
    "own objective": ("real", {"objective": squared_error, "metric": "None"}),
    "shape": (
        "real",
        {"learning_rate": 0.3, "num_leaves": 20, "max_depth": 5, "min_gain_to_split": 30, "max_delta_step": 3}
        | {"lambda_l1": 2, "lambda_l2": 5, "feature_contri": [1, 0.5, 1, 0.2, 1, 1, 2]},
    ),
    "constraints": (
        "real",
        {"monotone_constraints": [1, -1, 0, 0, 0, 0, 1], "monotone_penalty": 1.5}
        | {"monotone_constraints_method": "basic"},
    ),
    "by rows": (
        "real",
        {"min_data_in_leaf": 30, "path_smooth": 10, "cegb_tradeoff": 0.5, "cegb_penalty_split": 0.2},
    ),
    "categories": (
        "real",
        {"categorical_feature": "4,5", "min_data_per_group": 20, "max_cat_threshold": 4, "cat_l2": 1}
        | {"min_data_in_leaf": 20}
        | {"cat_smooth": 2, "max_cat_to_onehot": 3},
    ),
    "bins": (
        "real",
        {"max_bin": 15, "min_data_in_bin": 5, "bin_construct_sample_cnt": 700, "data_random_seed": 5}
        | {"zero_as_missing": True, "is_enable_sparse": False, "enable_bundle": False},
    ),
    "bins by feature": (
        "real",
        {"max_bin_by_feature": [9, 20, 5, 5, 30, 3, 9], "use_missing": False, "feature_pre_filter": False},
    ),
    "dart": (
        "real",
        {"boosting": "dart", "drop_rate": 0.5, "max_drop": 2, "skip_drop": 0.1, "drop_seed": 2}
        | {"xgboost_dart_mode": True, "uniform_drop": True},
    ),
    "aliases": (
        "real",
        {"learning_rate": 0.3, "eta": 0.01, "max_leaf": 5, "max_leaves": 9, "reg_alpha": None},
    ),
    "no effect on trees": (
        "real",
        {"boosting": "gbdt", "data_sample_strategy": "bagging", "tree_learner": "data", "device_type": "cpu"}
        | {"task": "train", "linear_tree": False, "bagging_by_query": False, "num_threads": 2}
        | {"verbosity": -1, "deterministic": False, "force_col_wise": True, "force_row_wise": False}
        | {"histogram_pool_size": 64, "pre_partition": False, "objective_seed": 1, "metric_freq": 2}
        | {"is_provide_training_metric": True, "saved_feature_importance_type": 1}
        | {"first_metric_only": True, "early_stopping_min_delta": 0.1},
    ),
}
LIGHTGBM_AS_GOOD = {
    "weighted rows": ("real", {}),
    "weighted categories": ("binary", {"objective": "binary", "categorical_feature": "4"}),
    "rows": ("real", {"bagging_fraction": 0.6, "bagging_freq": 2, "bagging_seed": 3, "seed": 1}),
    "classes": (
        "mixed binary",
        {"objective": "binary", "pos_bagging_fraction": 0.9, "neg_bagging_fraction": 0.5, "bagging_freq": 1},
    ),
    "columns": (
        "real",
        {"feature_fraction": 0.8, "feature_fraction_bynode": 0.8, "feature_fraction_seed": 3},
    ),
    "goss": ("real", {"data_sample_strategy": "goss", "top_rate": 0.3, "other_rate": 0.3}),
    "goss by its old name": ("real", {"boosting": "goss"}),
    "forest": ("real", {"boosting": "rf", "bagging_fraction": 0.7, "bagging_freq": 1}),
    "extra trees": ("real", {"extra_trees": True, "extra_seed": 3}),
    "quantized": ("real", {"use_quantized_grad": True}),
    "quantized and renewed": (
        "real",
        {"use_quantized_grad": True, "num_grad_quant_bins": 16, "quant_train_renew_leaf": True}
        | {"stochastic_rounding": False},
    ),
}

XGBOOST_EQUAL = {
    "defaults": ("real", {}),
    "regression": (
        "real",
        {"objective": "reg:squarederror", "eval_metric": ["rmse", "mae", "mape", "mphe", "quantile"]}
        | {"quantile_alpha": 0.9},
    ),
    "regression by its old name": (
        "real",
        {"objective": "reg:linear", "base_score": 2, "boost_from_average": 0, "verbosity": 0},
    ),
    "logarithms": ("positive", {"objective": "reg:squaredlogerror", "eval_metric": "rmsle"}),
    "huber": ("real", {"objective": "reg:pseudohubererror", "huber_slope": 5}),
    "gamma": ("positive", {"objective": "reg:gamma", "eval_metric": ["gamma-nloglik", "gamma-deviance"]}),
    "tweedie": (
        "count",
        {"objective": "reg:tweedie", "tweedie_variance_power": 1.3, "eval_metric": "tweedie-nloglik@1.3"},
    ),
    "poisson": ("count", {"objective": "count:poisson", "eval_metric": "poisson-nloglik"}),
    "fraction": ("fraction", {"objective": "reg:logistic"}),
    "binary": (
        "binary",
        {"objective": "binary:logistic", "eval_metric": ["logloss", "error", "error@0.7", "auc", "aucpr"]},
    ),
    "weighted binary": (
        "binary",
        {"objective": "binary:logitraw", "scale_pos_weight": 3, "eval_metric": "auc"},
    ),
    "hinge": ("binary", {"objective": "binary:hinge"}),
    "softmax": ("class", {"objective": "multi:softmax", "num_class": 3, "eval_metric": "merror"}),
    "softprob": (
        "class",
        {"objective": "multi:softprob", "num_class": 3, "eval_metric": ["mlogloss", "auc"]},
    ),
    "survival": (
        "positive",
        {"objective": "survival:aft", "aft_loss_distribution": "logistic", "aft_loss_distribution_scale": 0.8}
        | {"eval_metric": ["aft-nloglik", "interval-regression-accuracy"]},
    ),
    "two targets": ("pair", {"num_target": 2}),
    "two targets in a tree": ("pair", {"multi_strategy": "multi_output_tree"}),
    "shape": (
        "real",
        {"eta": 0.5, "gamma": 3, "max_depth": 4, "min_child_weight": 9, "max_delta_step": 3, "lambda": 5}
        | {"alpha": 2, "max_cat_to_onehot": 20, "num_parallel_tree": 2},
    ),
    "leaves": (
        "real",
        {"learning_rate": 0.5, "min_split_loss": 3, "reg_lambda": 5, "reg_alpha": 2, "max_leaves": 12}
        | {"grow_policy": "lossguide", "max_cat_threshold": 3, "tree_method": "hist"},
    ),
    "constraints": (
        "real",
        {"monotone_constraints": (1, -1, 0, 0, 0, 0, 1), "interaction_constraints": "[[0, 4, 5], [1, 2, 6]]"},
    ),
    "approx": ("real", {"tree_method": "approx"}),
    "no effect on trees": (
        "real",
        {"booster": "gbtree", "tree_method": "auto", "process_type": "default", "device": "cpu", "nthread": 2}
        | {"n_jobs": 2, "validate_parameters": True, "max_cached_hist_node": 4, "seed_per_iteration": False}
        | {"disable_default_eval_metric": True, "eval_metric": "mae", "max_bin": None},
    ),
}
if xgboost_settings.HAS_SMOOTH_QUANTILES:
    XGBOOST_EQUAL["median"] = "real", {"objective": "reg:absoluteerror"}
    XGBOOST_EQUAL["quantiles"] = (
        "real",
        {"objective": "reg:quantileerror", "quantile_alpha": [0.5, 0.99], "base_score": [1, 9]},
    )
XGBOOST_AS_GOOD = {
    "few bins": ("real", {"max_bin": 32}),
    "rows": ("real", {"subsample": 0.6, "sampling_method": "uniform", "seed": 1}),
    "rows by gradient": ("real", {"subsample": 0.6, "sampling_method": "gradient_based", "random_state": 1}),
    "columns": ("real", {"colsample_bytree": 0.9, "colsample_bylevel": 0.9, "colsample_bynode": 0.9}),
    "dart": (
        "real",
        {"booster": "dart", "rate_drop": 0.1, "one_drop": 1, "skip_drop": 0.5, "sample_type": "weighted"}
        | {"normalize_type": "forest"},
    ),
}
