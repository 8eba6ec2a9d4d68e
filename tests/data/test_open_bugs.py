"""Each shows a bug of files or queries that is still open."""

import polars as pl
import pytest

import drumline as dl
from drumline.training.member.map_reduce import libraries

pytestmark = pytest.mark.usefixtures("only_loopback")


def is_open(error, reason):
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


@is_open(AssertionError, "a frequent semicolon is taken for the separator")
def test_one_column_with_semicolons_comes_back_as_polars_wrote_it(connected, tmp_path):
    (rows := pl.DataFrame({"a;b": ["1;2", "3;4"]})).write_csv(tmp_path / "a.csv")
    assert dl.read_csv(tmp_path / "a.csv").collect().equals(rows)


@is_open(AssertionError, "noise that was scaled has the bytes of a signal in small units")
def test_a_scaler_does_not_blow_up_a_share_of_rounding_noise(connected):
    net, tax = pl.col("id") * 0.1, pl.col("id") * 0.25
    scaler = dl.Scaler.fit(dl.range(1000).select(unpaid=((net + tax) - net - tax) / net), "unpaid")
    assert abs(scaler.transform(pl.DataFrame({"unpaid": [0.01]})).item()) < 1000


@is_open(AssertionError, "the settings that `map_reduce` compares are a list")
def test_a_setting_that_a_newer_library_adds_is_noticed(monkeypatch):
    before = libraries.settings()
    monkeypatch.setattr("numpy._core._ufunc_config._sums_in_pairs", False, raising=False)
    assert libraries.settings() != before
