"""Each shows a bug of files or queries that is still open."""

import polars as pl
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("only_loopback")


def is_open(error, reason):
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


@is_open(AssertionError, "a frequent semicolon is taken for the separator")
def test_one_column_with_semicolons_comes_back_as_polars_wrote_it(connected, tmp_path):
    (rows := pl.DataFrame({"a;b": ["1;2", "3;4"]})).write_csv(tmp_path / "a.csv")
    assert dl.read_csv(tmp_path / "a.csv").collect().equals(rows)
