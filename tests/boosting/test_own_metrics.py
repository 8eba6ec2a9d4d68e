"""A user's metric has the value that it has with the library alone, or is refused."""

import numpy as np
import pytest

import drumline as dl
from tests.boosting.comparing import ENDS, assert_equal, both, matrix, table, train_with, xgb

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore::UserWarning")]
each_library = pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
SMALL = {"lightgbm": {"min_data_in_leaf": 1, "min_sum_hessian_in_leaf": 8}, "xgboost": {}}


def option(library, values):
    """`values` gives a dict for predictions and rows."""

    def metric(predictions, rows):
        found = values(predictions, rows).items()
        return [(name, value, False)[: 3 if library == "lightgbm" else 2] for name, value in found]

    return {"feval" if library == "lightgbm" else "custom_metric": metric}


def run(library, make_values, workers=3, patience=None):
    """The values of "own" by round. `make_values` gets the gang and the held rows."""

    def fit(gang):
        training, held = (matrix(library, *table(part, rank=gang and gang.rank)[:2], None) for part in ENDS)
        own = option(library, make_values(gang, held))
        return train_with(library, gang, SMALL[library], 3, training, {"held": held}, patience, **own)

    return (
        dl.train(fit, workers=workers).metrics["held-own"].to_list() if workers else fit(None)[1]["held-own"]
    )


@each_library
def test_metrics_that_are_no_means(library):
    def values(predictions, rows):
        errors = np.abs(predictions - rows.get_label())
        return {
            "root": np.sqrt(np.average(errors**2, weights=rows.get_weight())),
            "median": np.median(errors),
            "worst": errors.max(),
            "total": errors.sum(),
            "unexplained": errors.var() / rows.get_label().var(),
            "rows": rows.num_data() if library == "lightgbm" else rows.num_row(),
        }

    assert_equal(*both(library, SMALL[library], sets=("training", "held"), **option(library, values)))


@each_library
def test_a_metric_of_classes_stops_at_the_librarys_round(library):
    def values(predictions, rows):
        guesses, labels = predictions.argmax(axis=1), rows.get_label()
        return {"missed": max(np.mean(guesses[labels == each] != each) for each in np.unique(labels))}

    params = SMALL[library] | {"num_class": 3}
    if library == "lightgbm":
        params |= {"objective": "multiclass", "metric": "None"}
    else:
        params |= {"objective": "multi:softprob"}
    together, alone = both(library, params, "class", 60, patience=2, **option(library, values))
    assert len(alone.metrics["held-missed"]) < 60
    assert_equal(together, alone)


@each_library
def test_a_metric_is_called_once_a_round_with_the_programs_own_object(library):
    def make_values(gang, held):
        calls = []
        return lambda _, rows: {"own": calls.append(None) or len(calls) * (rows is held)}

    assert run(library, make_values) == [1, 2, 3]


def worst_error(gang, combine):
    """With labels that only this rank has."""
    labels = table("held", rank=gang and gang.rank)[1]
    return lambda predictions, _: {"own": combine(np.abs(predictions - labels).max(initial=0))}


@each_library
def test_a_metric_that_holds_a_shares_arrays_must_combine_its_parts(library):
    def combining(gang, _):
        return worst_error(gang, lambda own: gang.all_reduce(np.array([own]), "max")[0] if gang else own)

    assert run(library, combining) == pytest.approx(run(library, combining, workers=0), rel=1e-5)
    with pytest.raises(
        dl.TaskError, match=r"metric metric has no value for all rows of held.*gang.all_reduce"
    ):
        run(library, lambda gang, _: worst_error(gang, float))


@each_library
@pytest.mark.parametrize("calls_a_collective", [False, True])
def test_a_metric_on_which_the_ranks_differ_is_refused(library, calls_a_collective):
    def make_values(gang, _):
        return lambda *_: {"own": gang.rank + (gang.broadcast(1) if calls_a_collective else 0)}

    with pytest.raises(dl.TaskError, match="different values"):
        run(library, make_values)


def test_xgboosts_own_collective_counts_each_row_once():
    def make_values(*_):
        return lambda own, _: {
            "own": xgb.collective.allreduce(np.array([len(own)]), xgb.collective.Op.SUM)[0]
        }

    assert run("xgboost", make_values) == [3000] * 3


def test_too_many_rows_are_not_gathered():
    def fit(gang):
        scope = dl.xgboost.OwnMetrics.results.__globals__
        rows = matrix("xgboost", *table("training", rank=gang.rank))
        own = option("xgboost", lambda predictions, _: {"own": predictions.mean()})
        earlier, scope["MOST_ROWS"] = scope["MOST_ROWS"], 2999
        try:
            train_with("xgboost", gang, {}, 1, rows, {"held": rows}, **own)
        finally:
            scope["MOST_ROWS"] = earlier

    with pytest.raises(dl.TaskError, match="no more than 2,999 rows are gathered"):
        dl.train(fit, workers=3)
