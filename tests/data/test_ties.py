"""Values that tie have one order, and a filter never sees rows that an earlier step dropped."""

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")
ROWS = pl.DataFrame({"key": 0, "city": list("dbca") * 50})


def test_modes_that_tie_come_in_the_order_of_their_first_rows():
    modes = dl.from_polars(ROWS).group_by("key").agg(pl.col("city").mode()).collect()
    assert modes["city"].to_list() == [list("dbca")]


def test_a_vocabulary_orders_equally_common_values_by_value():
    cities = dl.Vocabulary.fit(rows := dl.from_polars(ROWS).repartition(3), "city")
    coded = cities.transform(rows.with_columns(name=pl.col("city"))).collect()
    assert dict(coded.select("name", "city").rows()) == {"a": 1, "b": 2, "c": 3, "d": 4}


def test_a_filter_that_can_fail_is_not_moved_above_a_join():
    texts = dl.from_polars(pl.DataFrame({"id": [0, 1, 2], "text": ["1", "2", "no number"]}))
    rows = texts.join(dl.range(2), on="id").filter(pl.col("text").cast(pl.Int64) > 1)
    assert rows.collect()["id"].to_list() == [1]
