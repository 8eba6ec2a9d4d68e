"""Aggregates that are begun on each block and merged give Polars' answer on the whole."""

import polars as pl
import pytest
from polars.testing import assert_frame_equal

from drumline.data.planner import aggregates

c = pl.col
ROWS = pl.select(id=pl.int_range(5000)).select(
    k=c("id").hash() % 700,
    v=pl.when(c("id") % 3 > 0).then((c("id").hash(1) % 30_000).cast(pl.Int64) - 9000),
    f=c("id").sin(),
)
TYPES = [pl.Date, pl.Duration("ms"), pl.Duration("ns"), pl.Datetime("us", "Asia/Tokyo"), pl.Decimal(15, 2)]


def split(expressions):
    return aggregates.split(["k"], expressions, ROWS.schema, combines_more=True)


def assert_merges_exactly(*expressions):
    halves = split(expressions)
    partials = pl.concat(block.group_by("k").agg(halves.partial) for block in ROWS.iter_slices(900))
    merged, whole = partials.group_by("k").agg(halves.merge), ROWS.group_by("k").agg(expressions)
    assert_frame_equal(merged, whole, check_row_order=False, rel_tol=1e-12)


@pytest.mark.parametrize("dtype", [*TYPES, pl.Decimal(38, 30), pl.Time], ids=str)
def test_means_of_times_and_decimals(dtype):
    assert_merges_exactly((c("v").abs() if dtype == pl.Time else c("v")).cast(dtype).mean(), pl.len())


def test_spreads_of_decimals():
    assert_merges_exactly(c("v").cast(pl.Decimal(15, 2)).std(), c("f").cast(pl.Decimal(9, 5)).var())


@pytest.mark.parametrize("dtype", [*TYPES, pl.Int32], ids=str)
def test_quantiles_among_sums(dtype):
    assert_merges_exactly(
        c("f").sum(),
        c("v").cast(dtype).median(),
        c("v").cast(dtype).filter(c("f") > 0.5).quantile(0.3).alias("filtered"),
        c("v").n_unique().alias("distinct"),
        (c("v").quantile(0.9, "linear") - c("f").mean()).alias("mixed"),
    )


def test_quantiles_alone_leave_the_rows_as_they_are():
    assert split([c("v").median(), c("f").quantile(0.1), pl.len()]) is None


def test_a_hot_keys_lists_are_ranked_in_passes():
    halves = split([c("f").sum(), c("v").median(), c("v").n_unique().alias("distinct")])
    schema = ROWS.group_by("k").agg(halves.partial).schema
    assert len(aggregates.split(["k"], halves.merge, schema, may_reread=True).by_passes) == 2
