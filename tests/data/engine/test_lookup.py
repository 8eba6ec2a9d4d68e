"""The index and the filter of a join's keys, against Polars."""

import numpy as np
import polars as pl
import pytest

from drumline.data.operators import keys as key_hashes
from drumline.data.operators import lookup
from drumline.data.operators.lookup import KeyFilter, KeyIndex

c = pl.col
KEYS = {
    "dense": [c("n")],
    "strided": [c("n") * 2**40],
    "negative": [(-c("n")).cast(pl.Int32)],
    "with nulls": [pl.when(c("n") % 5 > 0).then("n")],
    "text": [pl.when(c("n") % 5 > 0).then(c("n").cast(pl.String))],
    "pair": [c("n") % 7, pl.when(c("n") % 5 > 0).then(c("n") // 7).alias("m")],
    "wide": [c("n").cast(pl.Int128) * 2**62 * 4],
    "float": [pl.when(c("n") == 1).then(float("nan")).otherwise(c("n") / 3)],
}


def pairs_of(index, keys):
    rows, firsts = index.find(keys)
    if not index.repeats_keys:
        return list(zip(rows, firsts, strict=True))
    counts = index.counts(firsts)
    return list(zip(np.repeat(rows, counts), index.partners(firsts, counts), strict=True))


@pytest.mark.parametrize("kind", KEYS)
@pytest.mark.parametrize("nulls_equal", [False, True])
@pytest.mark.parametrize(
    "held", [[1], range(1, 900, 3), [n * n % 301 for n in range(700)]], ids=["one", "distinct", "repeated"]
)
def test_every_row_finds_its_partners_in_order(kind, nulls_equal, held):
    held, passing = (pl.DataFrame({"n": each}).select(KEYS[kind]) for each in (held, range(1000)))
    expected = passing.with_row_index().join(
        held.with_row_index(), on=held.columns, nulls_equal=nulls_equal, maintain_order="left_right"
    )
    index = KeyIndex.of(held.get_columns(), nulls_equal)
    assert pairs_of(index, passing.get_columns()) == expected.select("index", "index_right").rows()


@pytest.mark.parametrize("least", [-(2**63), -70, 0, 2**63 - 200])
@pytest.mark.parametrize("span", [1, 63, 64, 65, 128])
def test_a_narrow_range_of_keys_is_filtered_exactly(least, span):
    held = np.array([least, least + span // 2, least + span - 1], np.int64).view(np.uint64)
    passing = held[0] + np.arange(-300, 300).view(np.uint64)  # It wraps around at the type's ends.
    rows = lookup.filter_of(held).passing(passing)
    assert set(passing[rows]) == set(held)


def test_keys_that_share_a_code_are_told_apart(monkeypatch):
    monkeypatch.setattr(lookup, "key_codes", lambda keys: key_hashes.key_codes([keys[0].str.len_chars()]))
    assert pairs_of(KeyIndex.of([pl.Series(["a", "bb"])], False), [pl.Series(["cc", "bb"])]) == [(1, 1)]
    assert KeyIndex.of([pl.Series(["a", "b"])], False) is None


@pytest.mark.parametrize("stride", [1, 7, 2**10, 2**32, 10**9])
def test_a_filter_passes_its_keys_and_few_others(stride):
    codes = np.random.default_rng(0).permutation(2**21).astype(np.uint64) * np.uint64(stride)
    added, others = codes[: 2**17], codes[2**17 :]
    keys = KeyFilter.for_keys(len(added))
    keys.add(added)
    assert np.array_equal(keys.passing(added), np.arange(len(added)))
    assert len(keys.passing(others)) < 0.02 * len(others)
