"""Sums and counts that are taken without Polars' `group_by` equal its own."""

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

from drumline.data.operators.sums import LEAST_ROWS, Sums
from drumline.data.planner import aggregates

c, n = pl.col, pl.col("n")
DRAW = n.hash(1)
TABLE = pl.select(n=pl.int_range(2 * LEAST_ROWS)).with_columns(
    few=(DRAW % 7).cast(pl.Int8),
    many=DRAW % LEAST_ROWS,
    text=pl.when(DRAW % 11 > 0).then((DRAW % 50).cast(pl.String)),
    odd=pl.lit(pl.Series([0.0, -0.0, np.nan, None, 1.5])).gather(DRAW % 5),
    huge=DRAW.reinterpret(signed=True),
    x=(n.hash(2) % 1000 - 500.5) * 10.0 ** (n % 17),
    wild=pl.when(n == 5).then(np.inf).when(n == 9).then(np.nan).otherwise(n / 3),
    Len=n,
)


def named(expressions):
    return [each.alias(f"result {at}") for at, each in enumerate(expressions)]


def by_polars(frame, keys, expressions):
    return frame.lazy().group_by(keys, maintain_order=True).agg(expressions).collect(engine="in-memory")


@pytest.mark.parametrize("keys", [["few"], ["many"], ["n"], ["text"], ["odd"], ["text", "few", "odd"]])
def test_sums_equal_polars(keys):
    expressions = named(
        [
            *(c(name).sum() for name in ("huge", "x", "wild", "Len")),
            pl.len(),
            c("x").count().cast(pl.UInt64),
            (c("x") * 0.5 + c("few")).sum() / pl.len(),
        ]
    )
    frame = pl.concat([TABLE[:100], TABLE[100:]], rechunk=False)
    assert_frame_equal(Sums.of(keys, expressions)(frame), by_polars(TABLE, keys, expressions), rel_tol=1e-14)


def test_both_halves_of_a_mean_are_sums():
    halves = aggregates.split(["many"], [c("x").mean(), pl.len()], TABLE.schema)
    partials = Sums.of(["many"], halves.partial)(TABLE)
    merged = Sums.of(["many"], halves.merge)(pl.concat([partials] * 2))
    assert_frame_equal(merged, by_polars(pl.concat([TABLE] * 2), ["many"], [c("x").mean(), pl.len()]))


@pytest.mark.parametrize(
    "expression",
    [n.max(), n, n.sum() + n, pl.lit(1).sum(), pl.lit(1), n.filter(n > 3).sum(), (n - n.sum()).sum()],
)
def test_other_aggregates_are_left_to_polars(expression):
    assert Sums.of(["few"], named([expression])) is None


@pytest.mark.parametrize("expression", [c("odd").sum(), c("text").count(), c("few").sum(), c("absent").sum()])
def test_nulls_other_types_and_errors_are_left_to_polars(expression):
    assert Sums.of(["few"], named([expression]))(TABLE) is None
