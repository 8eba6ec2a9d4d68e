import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl


@pytest.mark.parametrize("keys", ["", "PARTITION BY k"])
@pytest.mark.parametrize(
    "order", ["a, id", "a DESC, id", "a, id DESC", "a DESC, id DESC", "a NULLS LAST, b NULLS FIRST, id"]
)
def test_each_column_of_an_order_has_its_own_direction(connected, keys, order):
    id_ = pl.col("id")
    columns = {"k": id_ % 2, "a": pl.when(id_ % 7 > 0).then(id_ % 3), "b": pl.when(id_ % 5 > 0).then(1)}
    before = pl.sql_expr(f"LAG(id) OVER ({keys} ORDER BY {order})")
    rows = dl.range(60, 3), pl.select(id=pl.int_range(60)).lazy()
    assert_frame_equal(*(each.with_columns(**columns).select(before).collect() for each in rows))
