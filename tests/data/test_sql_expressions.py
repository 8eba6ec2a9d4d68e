"""SQL's operators and windows, and whole-dataset expressions that can be written with others."""

import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
id_, k, v = pl.col("id"), pl.col("k"), pl.col("v")
COLUMNS = {"k": id_ % 3 + 1, "v": pl.when(id_ % 17 > 0).then(id_ * id_ % 211 - 50)}
SQL = (
    "v / k",
    "v * k * 2",
    "v % k",
    "v * 0.5",
    "DIV(v, k)",
    "v IN (-1, 14)",
    "v NOT IN (14, NULL)",
    "SUM(v * k) / COUNT(*)",
    "ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC)",
    "ROW_NUMBER() OVER (ORDER BY id DESC)",
    "ROW_NUMBER() OVER ()",
    "NTILE(7) OVER (PARTITION BY k ORDER BY id)",
)
REPEATS = v.is_duplicated(), v.is_unique(), v.is_first_distinct(), v.is_last_distinct()


@pytest.mark.parametrize(
    "expression",
    [
        *(pytest.param(pl.sql_expr(text), id=text) for text in SQL),
        *REPEATS,
        *(each.over("k", order_by=-id_) for each in REPEATS),
        v.is_duplicated().sum().over("k"),
        v.has_nulls(),
        v.has_nulls().over(id_ // 10),
        v.bitwise_xor().over("k"),
        pl.int_range(pl.len()),
        pl.row_index(),
    ],
)
def test_it_gives_what_polars_gives(expression):
    rows = dl.range(200, 3), pl.select(id=pl.int_range(200)).lazy()
    assert_frame_equal(*(each.with_columns(**COLUMNS).select(expression).collect() for each in rows))


def test_a_product_in_sql_does_not_wrap_round():
    rows = dl.range(4).with_columns(v=pl.lit(50_000, pl.Int32))
    with pytest.raises(dl.PlanError, match="does not fit in Int32"):
        rows.group_by("id").agg(pl.sql_expr("MAX(v * v)")).collect()
    with pytest.raises(dl.PlanError, match="does not fit in Int32"):
        rows.select(pl.sql_expr("v * v")).collect()


def test_the_one_quotient_that_sql_would_wrap_round_is_refused():
    rows = dl.from_polars(pl.DataFrame({"v": [-(2**63)], "k": [-1]}))
    with pytest.raises(dl.Error):
        rows.select(pl.sql_expr("DIV(v, k)")).collect()


def test_a_product_with_a_hashing_constant_wraps_round():
    mixed = pl.lit(0, pl.UInt64)
    for key in (id_, id_ // 3):
        mixed = (mixed + key.cast(pl.UInt64)) * pl.lit(0x9E3779B97F4A7C15, pl.UInt64)
        mixed = mixed ^ (mixed // 2**29)
    ids = (mixed % 1000 + 7).cast(pl.Int32)
    assert_frame_equal(dl.range(99).select(ids).collect(), pl.select(id=pl.int_range(99)).select(ids))
    for wraps in (id_.cast(pl.UInt64) * pl.lit(2**62 + 1, pl.UInt64), ids * 2**30):
        with pytest.raises(dl.PlanError, match="does not fit"):
            dl.range(99).select(wraps).collect()


def test_approx_n_unique_of_all_rows():
    assert 800 < dl.range(50_000, 3).select((id_ % 1000).approx_n_unique()).collect().item() < 1200
