import polars as pl
import pytest

import drumline as dl


def test_a_product_in_sql_is_right_or_refused(connected):
    def largest_square(value):
        rows = dl.range(2).select(key=pl.col("id") // 2, v=(pl.col("id") * value).cast(pl.Int32))
        return rows.group_by("key").agg(square=pl.sql_expr("MAX(v * v)")).collect()["square"].item()

    assert largest_square(300) == 90_000
    with pytest.raises(dl.PlanError, match="Int32"):
        largest_square(50_000)
