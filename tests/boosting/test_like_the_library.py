"""Each setting that several workers accept gives the model and the metrics of the library alone."""

import numpy as np
import pandas as pd
import polars as pl
import pytest

import drumline as dl
from tests.boosting import settings
from tests.boosting.comparing import (
    CATEGORY,
    ENDS,
    ROWS,
    assert_equal,
    both,
    lgb,
    matrix,
    table,
    train_with,
    xgb,
)

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore::UserWarning")]
each_library = pytest.mark.parametrize("library", ["lightgbm", "xgboost"])

# Across ranks LightGBM estimates a leaf's rows from its hessians. That is exact if they are all alike, and
# has no effect if the limit is one of hessians.
BY_HESSIANS = {"min_data_in_leaf": 1, "min_sum_hessian_in_leaf": 8}
SMALL = {"lightgbm": BY_HESSIANS, "xgboost": {}}
AS_GOOD = {"lightgbm": settings.LIGHTGBM_AS_GOOD, "xgboost": settings.XGBOOST_AS_GOOD}


@pytest.mark.parametrize("name", settings.LIGHTGBM_EQUAL)
def test_lightgbm_grows_the_same_trees(name):
    labels, params = settings.LIGHTGBM_EQUAL[name]
    assert_equal(*both("lightgbm", BY_HESSIANS | params, labels, weighted="min_data_in_leaf" not in params))


@pytest.mark.parametrize("name", settings.XGBOOST_EQUAL)
def test_xgboost_grows_the_same_trees(name):
    labels, params = settings.XGBOOST_EQUAL[name]
    assert_equal(*both("xgboost", params, labels))


@pytest.mark.parametrize(("library", "name"), [(each, name) for each in AS_GOOD for name in AS_GOOD[each]])
def test_with_other_draws_or_estimates_the_model_is_as_good(library, name):
    labels, params = AS_GOOD[library][name]
    together, alone = both(library, params, labels, rounds=50 if library == "lightgbm" else 25)
    [(metric, losses)] = alone.metrics.items()
    assert together.metrics[metric][-1] < 1.06 * losses[-1]


@each_library
def test_every_accepted_setting_is_compared(library):
    accepted = pytest.importorskip(f"drumline.boosting.{library}_settings")
    equal = getattr(settings, f"{library.upper()}_EQUAL")
    compared = set()
    for _, params in [*equal.values(), *AS_GOOD[library].values()]:
        if library == "lightgbm":
            own = {"objective": "none"} if callable(params.get("objective")) else {}
            pairs = accepted.each_setting(params | own)
        else:
            pairs = accepted.each_setting(params)
        compared |= {(name, str(value).lower()) for name, value in pairs}
    choices = {(name, each) for name, values in accepted.ACCEPTED.choices.items() for each in values.split()}
    assert choices - compared == set()
    assert set(accepted.ACCEPTED.free.split()) - {name for name, _ in compared} == set()


def as_pandas(x, categories=None):
    """Each rank lists only its own categories, and the rarest ones come first."""
    frame = pd.DataFrame(x, columns=list("abcdefg"))
    names = np.char.add(np.where(x[:, 5] > 0, "closed ", "stop "), x[:, CATEGORY].astype(int).astype(str))
    return frame.assign(e=pd.Categorical(names, categories), f=0.0)


@pytest.mark.parametrize("kind", ["pandas", "polars", "arrow", "csr", "csc", "list"])
def test_lightgbm_takes_bins_and_categories_from_all_ranks(kind):
    def make(x, y, _):
        sparse = pytest.importorskip("scipy.sparse")
        forms = {
            "pandas": as_pandas,
            "polars": pl.DataFrame,
            "arrow": lambda x: pl.DataFrame(x).to_arrow(),
            "csr": sparse.csr_matrix,
            "csc": sparse.csc_matrix,
            "list": lambda x: [x[:50], x[50:]] if len(x) != ROWS else x,
        }
        return lgb.Dataset(forms[kind if len(x) else "pandas"](x), y)

    together, alone = both("lightgbm", {"cat_smooth": 1, "min_data_per_group": 5}, make=make)
    assert_equal(together, alone)
    assert together.booster.feature_name() == alone.booster.feature_name()
    assert together.booster.pandas_categorical == alone.booster.pandas_categorical


def test_xgboost_takes_categories_that_all_ranks_list_alike():
    names = [f"{state} {number}" for state in ("stop", "closed") for number in range(12)]

    def make(x, y, _):
        return xgb.DMatrix(as_pandas(x, names), y, enable_categorical=True, nthread=1)

    assert_equal(*both("xgboost", {}, make=make))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_warm_start_keeps_the_codes_of_the_earlier_categories(workers):
    waits = {"alder": 0.0, "birch": 10.0, "cedar": 20.0}

    def fit_on(*stops):
        def fit(gang):
            rows = lgb.Dataset(
                pd.DataFrame({"stop": pd.Categorical(stops * 99)}), [waits[s] for s in stops * 99]
            )
            return dl.lightgbm.train(gang, {"learning_rate": 0.5}, rows, 15, row_by_row=True)

        return fit

    dl.train(fit_on("birch", "cedar"), workers=workers, name=(name := f"stops-{workers}"))
    booster = dl.train(fit_on("alder", "birch"), workers=workers, init_from=name).values[0]
    asked = pd.DataFrame({"stop": pd.Categorical(["alder", "birch"])})
    assert booster.pandas_categorical == [["birch", "cedar", "alder"]]
    assert booster.predict(asked) == pytest.approx([0, 10], abs=0.01)


@each_library
def test_scores_to_start_from_are_kept(library):
    def make(x, y, weights):
        rows = matrix(library, x, y, weights)
        (rows.set_init_score if library == "lightgbm" else rows.set_base_margin)(x[:, 0])
        return rows

    assert_equal(*both(library, SMALL[library], make=make))


@pytest.mark.parametrize("method", ["hist", "approx"])
def test_xgboost_is_as_good_with_many_distinct_values(method):
    """The merged bins differ a little, which moves one model's error by up to 5% either way."""

    def ratio(seed):
        def make(x, y, weights):
            noise = np.sin(9999 * seed * np.outer(y, np.arange(1, 8))) / 20  # The same for a row on any rank.
            return matrix("xgboost", x + noise * (np.arange(7) < CATEGORY), y, weights)

        together, alone = both("xgboost", {"tree_method": method}, rounds=12, make=make)
        return together.metrics["held-rmse"][-1] / alone.metrics["held-rmse"][-1]

    assert np.mean([ratio(seed) for seed in range(1, 5)]) < 1.03


def test_xgboost_takes_binned_matrices_of_which_one_has_no_rows():
    def fit(gang):
        if gang:
            dl.xgboost.connect(gang)
        training = xgb.QuantileDMatrix(*table("training", rank=gang and gang.rank)[:2], nthread=1)
        held = xgb.QuantileDMatrix(*table("held", rank=gang and gang.rank)[:2], ref=training, nthread=1)
        return train_with("xgboost", gang, {}, 3, training, {"held": held})

    reported = dl.train(fit, workers=3).metrics["held-rmse"].to_list()
    assert reported == pytest.approx(fit(None)[1]["held-rmse"])


def test_xgboost_takes_a_custom_objective():
    assert_equal(*both("xgboost", {}, obj=settings.squared_error))


@each_library
@pytest.mark.parametrize("style", ["a mean", "fails on no rows", "adds up"])
def test_a_custom_metric_passes_over_a_rank_without_rows(library, style):
    def fit(gang):
        def metric(predictions, rows):
            errors = np.abs(predictions - rows.get_label())
            if style == "adds up" and gang:
                value = gang.all_reduce(np.array([errors.sum(dtype=float)]))[0]
            else:
                value = errors.sum() if style == "adds up" else errors.mean()
            if style == "fails on no rows":
                errors.max()
            return ("own", value, False)[: 3 if library == "lightgbm" else 2]

        training, held = (matrix(library, *table(part, rank=gang and gang.rank)[:2], None) for part in ENDS)
        own = {"feval" if library == "lightgbm" else "custom_metric": metric}
        return train_with(library, gang, {}, 3, training, {"held": held}, **own)

    reported = dl.train(fit, workers=3).metrics["held-own"].to_list()
    assert reported == pytest.approx(fit(None)[1]["held-own"], rel=1e-5)


@each_library
def test_trees_without_splits_are_one_model(library):
    params = {"min_gain_to_split": 1e9} if library == "lightgbm" else {"gamma": 1e9}
    together, alone = both(library, params)
    assert together.guesses == pytest.approx(alone.guesses)


@pytest.mark.parametrize("objective", ["reg:squarederror", "binary:logistic", "count:poisson"])
def test_xgboost_trains_although_a_rank_has_no_rows(objective):
    def fit(gang):
        rows = matrix("xgboost", *table("held", "binary", gang and gang.rank))
        return train_with("xgboost", gang, {"objective": objective}, 3, rows, {})

    x = table("training")[0]
    together, (alone, _) = dl.train(fit, workers=3).values[1], fit(None)
    assert together.inplace_predict(x) == pytest.approx(alone.inplace_predict(x), abs=1e-5)


@pytest.mark.parametrize(
    ("library", "params"),
    [("lightgbm", {"objective": "lambdarank"}), ("xgboost", {"objective": "rank:ndcg"})],
)
def test_one_worker_ranks_queries_whose_rows_stay_together(library, params):
    x, y, _ = table("training", "class")
    order = np.random.default_rng(0).permutation(len(y))
    rows = {"x": x[order], "y": y[order]}

    def fit(gang):
        own, make = gang.share() if gang else rows, lgb.Dataset if library == "lightgbm" else xgb.DMatrix
        return train_with(library, gang, params, 4, make(own["x"], own["y"], group=[10] * 300), {})

    data = dl.from_polars(pl.DataFrame(rows))
    boosters = dl.train(fit, data, workers=1, shuffle=False).values[0], fit(None)[0]
    together, alone = (getattr(each, "inplace_predict", each.predict)(x) for each in boosters)
    assert together == pytest.approx(alone, abs=1e-6)
    with pytest.raises(dl.TaskError, match="pass shuffle=False"):
        dl.train(fit, data, workers=1)


@pytest.mark.parametrize(
    ("library", "params"),
    [
        ("lightgbm", {"objective": "quantile", "alpha": 0.9, "metric": ["quantile", "r2"]}),
        ("lightgbm", {"linear_tree": True, "interaction_constraints": [[0, 4, 5], [1, 2, 6]]}),
        ("xgboost", {"objective": "reg:absoluteerror"}),
    ],
)
def test_one_worker_takes_what_several_refuse(library, params):
    assert_equal(*both(library, params, workers=1))


def test_lightgbm_takes_leaves_of_any_size_though_it_estimates_some_as_empty():
    def make(x, y, _):
        return lgb.Dataset(x, y, weight=np.where(x[:, 5] > 0, 0.02, 1))

    params = {"min_data_in_leaf": 0, "num_leaves": 500}
    together, alone = both("lightgbm", params, rounds=20, make=make)
    assert together.metrics["held-l2"][-1] < 1.06 * alone.metrics["held-l2"][-1]


def test_lightgbm_alone_gives_up_a_feature_that_several_workers_try_again():
    """The second feature gains nothing at the root, and much below it."""
    x = np.array([[0, 0], [0, 1], [1, 0], [1, 1]] * 50, float)
    y = 4 * x[:, 0] + (x[:, 0] != x[:, 1])

    def leaves(gang):
        booster = train_with("lightgbm", gang, {"min_gain_to_split": 1}, 1, lgb.Dataset(x, y), {})
        return (booster if gang else booster[0]).dump_model()["tree_info"][0]["num_leaves"]

    assert (leaves(None), dl.train(leaves, workers=2).values) == (2, [4, 4])
