"""`split-note-1.parquet` is what `write_parquet` made of `side()` when splits were first noted in footers."""

from pathlib import Path

import polars as pl
import pytest

import drumline as dl


def side():
    return dl.range(20).select(shop=pl.col("id")).random_split([0.8, 0.2], seed=7, by="shop")[0]


def test_a_kept_file_still_says_which_split_chose_its_rows(connected):
    kept = dl.read_parquet(Path(__file__).with_name("split-note-1.parquet"))
    assert kept.collect().equals(side().collect())
    with pytest.raises(dl.PlanError, match="one side of an earlier split"):
        kept.random_split([0.5, 0.5], seed=7, by="shop")
    assert kept.random_split([0.5, 0.5], seed=8, by="shop")[0].count()
