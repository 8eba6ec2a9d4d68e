"""Each shows a bug of files or queries that is still open."""

import pytest

from drumline.training.member.map_reduce import libraries

pytestmark = pytest.mark.usefixtures("only_loopback")


def is_open(error, reason):
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


@is_open(AssertionError, "the settings that `map_reduce` compares are a list")
def test_a_setting_that_a_newer_library_adds_is_noticed(monkeypatch):
    before = libraries.settings()
    monkeypatch.setattr("numpy._core._ufunc_config._sums_in_pairs", False, raising=False)
    assert libraries.settings() != before
