"""`code-note-1.parquet` is what `write_parquet` made of `coded()` when codes were first noted in footers."""

from pathlib import Path

import polars as pl

import drumline as dl
from drumline.data.codes import codes_of


def coded():
    rows = dl.from_polars(pl.DataFrame({"city": ["Oslo", "Oslo", "Bergen"]}))
    return dl.Vocabulary({"city": ["Oslo", "Bergen"]}).transform(rows)


def test_a_kept_file_still_says_which_codes_it_has():
    kept = dl.read_parquet(Path(__file__).with_name("code-note-1.parquet"))
    assert codes_of(kept.plan) == codes_of(coded().plan) != {}
