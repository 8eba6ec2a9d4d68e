"""Numbers that each rank has made of a column in a way of its own are refused, and sound ones are not."""

import re

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import drumline as dl
from tests.boosting.comparing import lgb, train_with, xgb

pytestmark = pytest.mark.usefixtures("connected")


def train(kind, features, labels=lambda rows: rows["y"], objective=None, **options):
    def fit(gang):
        rows, library = gang.share(), "lightgbm" if kind == "lightgbm" else "xgboost"
        if kind == "quantile":
            dl.xgboost.connect(gang)
        make = {"lightgbm": lgb.Dataset, "xgboost": xgb.DMatrix, "quantile": xgb.QuantileDMatrix}[kind]
        params, more = ({"objective": objective}, {}) if kind == "lightgbm" else ({}, {"obj": objective})
        train_with(library, gang, params, 2, make(features(rows), labels(rows)), {}, **more)

    id = pl.col("id")
    rows = dl.range(3000).with_columns(
        city=pl.when(id % 21 > 0).then(pl.format("city {}", id % 20)),
        km=(id.hash(1) % 10**6 / 10**5).exp(),
        fare=pl.when(id % 4 > 0).then(id.hash(2) % 100 / 10),
        hour=id % 24,
        y=10.0 * (id.hash(3) % 20),
    )
    dl.train(fit, rows, **{"workers": 3} | options)


def codes(rows):
    return np.c_[rows["hour"], pd.factorize(rows["city"])[0]]


@pytest.mark.parametrize("kind", ["lightgbm", "xgboost", "quantile"])
def test_codes_from_one_share_are_refused(kind):
    with pytest.raises(dl.PlanError, match=r"made feature 1 from the column 'city' in different ways"):
        train(kind, codes, shuffle=kind != "quantile")


def test_one_worker_may_make_its_own_codes():
    train("xgboost", codes, workers=1)


FIGURES = {
    "km": lambda rows: (rows["km"] - rows["km"].mean()) / rows["km"].std(),
    "hour": lambda rows: pd.Series(rows["y"]).groupby(rows["hour"]).transform("mean"),
    "fare": lambda rows: np.nan_to_num(rows["fare"], nan=np.nanmean(rows["fare"])),
}


@pytest.mark.parametrize("column", FIGURES)
def test_other_figures_from_one_share_are_refused(column):
    with pytest.raises(dl.PlanError, match=f"made feature 0 from the column '{column}'"):
        train("lightgbm", lambda rows: pd.DataFrame({"x": FIGURES[column](rows)}))


def test_labels_from_one_share_are_refused():
    with pytest.raises(dl.PlanError, match="made the label from the column 'city'"):
        train("xgboost", lambda rows: rows["km"][:, None], lambda rows: codes(rows)[:, 1])


@pytest.mark.parametrize("kind", ["lightgbm", "xgboost"])
def test_an_objective_that_uses_its_shares_mean_is_refused(kind):
    def centred(predictions, rows):
        return predictions - (rows.get_label() - rows.get_label().mean()), np.ones(len(predictions))

    with pytest.raises(dl.PlanError, match="made the objective's gradient from"):
        train(kind, lambda rows: rows["km"][:, None], objective=centred)


@pytest.mark.parametrize("shuffle", [True, False])
@pytest.mark.parametrize("kind", ["lightgbm", "xgboost", "quantile"])
def test_what_each_row_gives_by_itself_is_accepted(kind, shuffle):
    def features(rows):
        id, hour, km = rows["id"], rows["hour"], rows["km"]
        city = pd.Categorical(rows["city"], [f"city {each}" for each in range(20)]).codes
        made = np.log(km), -km, np.sin(hour), km * hour, city, id // 1000, id % 1000, id % 3, id > 2990
        return np.c_[*made, np.eye(24)[hour], rows["fare"], np.isnan(rows["fare"]), np.random.rand(len(id))]

    def squared(predictions, rows):
        return predictions - rows.get_label(), np.ones(len(predictions))

    train(kind, features, lambda rows: np.log1p(rows["y"]), squared, shuffle=shuffle)


@pytest.mark.parametrize("kind", ["lightgbm", "xgboost", "quantile"])
def test_a_resume_must_name_other_features_or_labels(kind):
    def run(rounds, columns=("km", "hour"), unit=1, **options):
        def fit(gang):
            rows, library = gang.share(), "lightgbm" if kind == "lightgbm" else "xgboost"
            if kind == "quantile":
                dl.xgboost.connect(gang)
            make = {"lightgbm": lgb.Dataset, "xgboost": xgb.DMatrix, "quantile": xgb.QuantileDMatrix}[kind]
            matrix = make(np.column_stack([rows[each] for each in columns]), rows["km"] * unit)
            train_with(library, gang, {}, rounds, matrix, {})

        rows = dl.range(900).select(km=pl.col("id") / 7, hour=pl.col("id") % 24)
        return dl.train(
            fit, rows, **{"workers": 2, "name": f"edited-{kind}", "resume": rounds > 2} | options
        ).steps

    unknown = ["features"] * (kind == "quantile")  # Other labels or workers hide an edit of its bins.
    run(2)
    with pytest.raises(dl.ResumeError, match=r"changed=\['features'\]"):
        run(3, ("hour", "km"))
    with pytest.raises(dl.ResumeError, match=re.escape(f"changed={[*unknown, 'labels']}")):
        run(3, unit=60)
    assert run(3, workers=1, changed=["workers", *unknown]) == 3
    assert run(4, unit=60, workers=1, changed=["labels", *unknown]) == 4


def test_a_numpy_matrix_is_compared_like_an_array():
    train("lightgbm", lambda rows: np.matrix(np.c_[rows["km"], rows["hour"]]))


def test_unshuffled_shares_may_differ_in_how_their_columns_relate():
    train("lightgbm", lambda rows: (rows["km"] * (1 + rows["id"].min()))[:, None], shuffle=False)


@pytest.mark.parametrize("kind", [np.asarray, pd.Categorical, pd.array, pd.arrays.SparseArray])
def test_a_frames_flags_and_categories_count_among_its_features(kind):
    from drumline.boosting.lightgbm_rows import sums_of

    sums = [sums_of(lgb.Dataset(pd.DataFrame({"a": kind([each, False, True])}))) for each in (False, True)]
    assert sums[0]["features"] != sums[1]["features"]


@pytest.mark.parametrize("start", [2**31, 2**60])
def test_lightgbm_takes_an_arrow_tables_large_integers(start):
    train("lightgbm", lambda rows: pa.table({"time": pa.array(rows["id"] + start, mask=rows["id"] == 7)}))


@pytest.mark.parametrize(("first", "later"), [(1, 1), (2, 2), (2, 1)])
def test_a_resume_notices_any_edit_of_a_quantile_matrix(first, later):
    def run(rounds, remainder, *changed):
        def fit(gang):
            ids = gang.share()["id"]
            dl.xgboost.connect(gang)
            dl.xgboost.train(
                gang,
                {},
                xgb.QuantileDMatrix(1.0 * (ids[:, None] % 2 == remainder), ids),
                rounds,
                row_by_row=True,
            )

        resume = {"workers": later, "resume": True, "changed": [*changed, *["workers"] * (first != later)]}
        options = resume if rounds > 1 else {"workers": first}
        return dl.train(fit, dl.range(100), name=f"flag-{first}-{later}", **options).steps

    run(1, 0)
    with pytest.raises(dl.ResumeError, match="features"):
        run(2, 1)
    assert first != later or run(2, 0) == 2
    assert (run(3, 1, "features"), run(4, 1)) == (3, 4)


@pytest.mark.parametrize("cause", ["max_bin", "size"])
def test_a_resume_whose_bins_cannot_be_compared_must_name_the_features(cause):
    def run(rounds, bins, **options):
        def fit(gang):
            ids = gang.share()["id"]
            dl.xgboost.connect(gang)
            dl.xgboost.MOST_COPIED_BINS = 10 if cause == "size" else 1000
            matrix = xgb.QuantileDMatrix(1.0 * ids[:, None], ids, max_bin=bins)
            dl.xgboost.train(gang, {"max_bin": bins}, matrix, rounds, row_by_row=True)

        return dl.train(fit, dl.range(100), workers=2, name=f"bins-{cause}", **options).steps

    run(1, 256)
    bins, named = (16, ["max_bin"]) if cause == "max_bin" else (256, [])
    with pytest.raises(dl.ResumeError, match="features"):
        run(2, bins, resume=True, changed=named)
    assert run(2, bins, resume=True, changed=[*named, "features"]) == 2
