"""Counts and sums are right or refused, and never wrap round.

Billions of rows cost nothing here: one block's partial aggregates are repeated before they are merged, and
sums are given large values. One test scans 2**32 real rows.
"""

from datetime import timedelta

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.logical import overflow
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import walk
from drumline.data.operators import steps
from drumline.data.planner import aggregates, sizes
from drumline.data.planner.nested_aggregates import with_inner_values

c, n = pl.col, pl.len()
BLOCK_ROWS, BLOCKS = 2**20, 75_000
ROWS = BLOCK_ROWS * BLOCKS  # 79 billion.
BLOCK = pl.select(key=0, x=pl.int_range(BLOCK_ROWS, dtype=pl.Int32) % 4).with_columns(
    flag=c("x") > 0, half=pl.when(c("x") > 1).then("x"), wait=pl.duration(microseconds="x")
)


def of_many_blocks(aggregate):
    whole = aggregates.checked([aggregate], ["key"], BLOCK.schema)
    halves = aggregates.split(["key"], whole, BLOCK.schema, combines_more=True)
    partials, again = aggregates.recombining(halves.partial) or (halves.partial, None)
    rows = steps.aggregate(["key"], partials, BLOCK.lazy()).collect()[[0] * BLOCKS].lazy()
    rows = steps.aggregate(["key"], again, rows) if again else rows
    found = steps.aggregate(["key"], halves.merge, rows).collect()
    assert found.schema == BLOCK.head(1).group_by("key").agg(aggregate).schema
    return found.row(0)[1]


@pytest.mark.parametrize(
    ("aggregate", "expected"),
    [
        (n.cast(pl.Int64), ROWS),
        (n > 2**31, True),
        (n // 1000, ROWS // 1000),
        (n - c("flag").count(), 0),
        (n * (n - 1) / 2, ROWS * (ROWS - 1) / 2),
        (c("half").null_count() / n, 0.5),
        (c("half").count().cast(pl.Float64), ROWS / 2),
        (c("flag").sum().cast(pl.UInt64), ROWS * 3 // 4),
        (c("flag").sum() * 100 / n, 75),
        (c("x").sum() / n, 1.5),
        (c("x").filter(c("x") == 3).sum().cast(pl.Int64), ROWS * 3 // 4),
        ((c("x") * 2 - 3).sum(), 0),
        (c("x").cast(pl.Int8).sum(), ROWS * 3 // 2),
        (c("wait").sum() * 2 / n, timedelta(microseconds=3)),
        (pl.when(n > 0).then(n).otherwise(1).cast(pl.Int64), ROWS),
        (c("flag").mean(), 0.75),
        (c("x").var(ddof=0), 1.25),
    ],
    ids=str,
)
def test_nothing_overflows_before_the_result(aggregate, expected):
    assert of_many_blocks(aggregate) == (pytest.approx(expected) if type(expected) is float else expected)


@pytest.mark.parametrize(
    ("aggregate", "message"),
    [
        (n, f"gives {ROWS}, which does not fit in UInt32"),
        (c("half").null_count(), "does not fit in UInt32"),
        (c("flag").sum(), "does not fit in UInt32"),
        (c("x").sum(), "does not fit in Int32"),
        (n.sqrt(), "does not fit in UInt32"),
        ((c("x").cast(pl.Int64) * 2**28).sum(), "a sum does not fit in its type"),
        ((c("x").cast(pl.UInt64) * 2**28).sum(), "a sum does not fit in its type"),
        ((c("wait") * 2**28).sum(), "a sum does not fit in its type"),
    ],
    ids=str,
)
def test_a_result_that_does_not_fit_is_refused(aggregate, message):
    with pytest.raises(pl.exceptions.PolarsError) as raised:
        of_many_blocks(aggregate)
    assert message in str(overflow.refusal(raised.value))


def test_the_count_inside_a_moment_is_wide():
    def evaluate(inner):
        return pl.DataFrame({each.meta.output_name(): [of_many_blocks(each)] for each in inner})

    def can_split(each):
        return aggregates.split(["key"], [each], BLOCK.schema) is not None

    [covariance] = with_inner_values([pl.cov("x", "half")], BLOCK.schema, can_split, evaluate)
    assert of_many_blocks(covariance) == pytest.approx(0.25)


@pytest.fixture(params=["in one task", "in many", "as a hot key", "after a function"])
def repeated(request, connected, monkeypatch):
    """Makes a dataset of one key, whose column `x` has each of these values so many times, in turn."""
    times = {"in one task": 2, "as a hot key": 3_000_000}.get(request.param, 20_000)
    if request.param != "in one task":
        monkeypatch.setattr(sizes, "BLOCK_BYTES", 2**17 if times < 10**6 else sizes.BLOCK_BYTES)

    def make(dtype, *values):
        parts = [dl.range(times).select(key=c("id") * 0, x=c("id").cast(dtype) * 0 + v) for v in values]
        rows = dl.concat(parts)
        return rows.map_batches(lambda frame: frame) if request.param == "after a function" else rows

    make.times = times
    return make


@pytest.mark.parametrize(("dtype", "large"), [(pl.Int32, 2**31 - 1), (pl.Int64, 2**63 - 1)])
def test_sums_are_exact_or_refused_on_every_path(repeated, dtype, large):
    total, unsplit = c("x").sum(), c("x").arg_max().alias("place")
    ways = [
        lambda rows: rows.select(total),
        lambda rows: rows.group_by("key").sum(),
        lambda rows: rows.group_by("key").agg(total, unsplit),
        lambda rows: rows.select(total.over("key")).limit(1),
    ]
    for way in ways:
        assert way(repeated(dtype, large, 1, -large)).collect()["x"].to_list() == [repeated.times]
        with pytest.raises(dl.PlanError, match=r"does not fit in .*Cast the"):
            way(repeated(dtype, large)).collect()
    for running in c("x").cum_sum(), c("x").cum_sum(reverse=True).over("key"):
        with pytest.raises(dl.PlanError, match=r"does not fit in .*Cast the"):
            repeated(dtype, large).select(running).collect()


@pytest.mark.parametrize("rows", [5, 1_500_000])
def test_a_cast_of_a_window_gets_the_wide_value(connected, rows):
    frame = pl.select(key=pl.int_range(rows) % 2, x=pl.lit(2**32 - 1, pl.UInt32))

    def windows(x):
        return {
            "total": x.sum().cast(pl.Int64),
            "by key": x.sum().over("key").cast(pl.Int64),
            "inside": x.sum().cast(pl.Int64).over("key"),
            "running": x.cum_sum().cast(pl.Int64),
            "share": x.cum_sum(reverse=True).over("key") / x.sum().over("key"),
            "is large": x.sum() > 2**31,
        }

    found = dl.from_polars(frame).with_columns(**windows(c("x"))).collect()
    assert_frame_equal(found, frame.with_columns(**windows(c("x").cast(pl.Int64))))


def test_ranks_are_made_of_wide_counts(connected):
    for rank in c("id").rank(), c("id").rank("dense").cast(pl.Int64), c("id").cum_count() / 2:
        nodes = walk(optimize(dl.range(9).select(rank).plan))
        assert not any(pl.UInt32 in node.schema.dtypes() for node in nodes)


def test_a_sum_beside_a_nan_is_checked_too(connected):
    frame = pl.DataFrame({"key": [0, 1, 1], "x": pl.Series([5, 2**31 - 1, 2**31 - 1], dtype=pl.Int32)})
    mean = pl.when(n > 0).then(c("x").sum() / n).otherwise(float("nan"))
    both = mean.name.suffix("_mean"), (c("x") / c("x").sum()).fill_null(float("inf"))
    small = dl.from_polars(frame.head(2)).group_by("key").agg(both).sort("key").collect()
    assert_frame_equal(small, frame.head(2).group_by("key", maintain_order=True).agg(both))
    with pytest.raises(dl.PlanError, match="does not fit in Int32"):
        dl.from_polars(frame).group_by("key").agg(mean).collect()


def test_a_checksum_still_wraps(connected):
    checksum = c("id").hash().sum()
    assert_frame_equal(dl.range(99).select(checksum).collect(), dl.range(99).collect().select(checksum))


def test_more_than_four_billion_real_rows(connected):
    rows = dl.range(2**32 + 5).select(flag=c("id") >= 3)
    assert rows.select(c("flag").sum().cast(pl.Int64), rows=n / 2).collect().row(0) == (
        2**32 + 2,
        2**31 + 2.5,
    )
