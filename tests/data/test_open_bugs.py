"""Known issues of queries and readers, each expected to fail until it is mended."""

import datetime as dt

import polars as pl
import pytest

import drumline as dl
from tests.data.reading import read, write

c = pl.col


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("the guess is nanoseconds, which do not reach the year 9999", dl.InputError)
def test_times_with_seven_digits_may_stand_beside_the_last_day(tmp_path):
    path = write(tmp_path / "a.csv", "t,n\n2027-01-04T10:00:00.1234567,1\n9999-12-31T00:00:00.0000000,2\n")
    assert read(dl.read_csv(path, try_parse_dates=True)).height == 2


@known("hive_schema also applies to a column that the files hold", dl.InputError)
def test_hive_schema_leaves_a_stored_column_alone(tmp_path):
    rows = pl.DataFrame({"day": [dt.datetime(2027, 1, 4, 10)]})
    rows.write_parquet(tmp_path / "day=2027-01-04/a.parquet", mkdir=True)
    assert read(dl.read_parquet(tmp_path, hive_schema={"day": pl.Date})).equals(rows)


@known("the slash is stripped, and an object with bytes is taken for the input")
def test_a_trailing_slash_names_the_folder_beside_an_object(s3_store):
    s3_store.objects |= {"days": b"n\n1\n", "days/a.csv": b"n\n2\n"}
    assert read(dl.read_csv("s3://bucket/days/", storage_options=s3_store.options())).rows() == [(2,)]
