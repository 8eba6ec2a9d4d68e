"""Hashes of keys: unequal for unequal keys, and equal for equal ones of any type."""

from types import SimpleNamespace

import polars as pl
import pytest

import drumline as dl
from drumline.data.operators.keys import hash_keys, key_codes, low_words
from drumline.data.operators.skewed_joins import COUNT, CountPairs

c = pl.col
NUMBERS = pl.DataFrame({"id": range(4096)})
HIGH = c("id").cast(pl.Int128) * pl.lit(2**64, pl.Int128)
KEYS = {
    "high half": HIGH,
    "negative": HIGH * -1,
    "equal halves": HIGH + c("id"),
    "halves with one sum": HIGH + 4096 - c("id"),
    "unsigned": c("id").cast(pl.UInt128) * pl.lit(2**116, pl.UInt128),
    "with a null": pl.when(c("id") != 7).then(HIGH),
    "struct": pl.struct(HIGH),
    "list": pl.concat_list(HIGH),
    "array": pl.concat_arr(HIGH, HIGH),
    "wide decimal": HIGH.cast(pl.Decimal(38, 0)),
    "decimal tens": (c("id") * 10).cast(pl.Decimal(38, 2)),
    "tiny float": c("id") * 1e-320,
    "nanoseconds": c("id").cast(pl.Datetime("ns")),
    "zero bytes": pl.lit("\0").repeat_by("id").list.join("").cast(pl.Binary),
    "list of nulls": pl.lit(None, pl.Int64).repeat_by("id"),
    "swapped fields": pl.struct(a=c("id") % 64, b=c("id") // 64),
    "swapped items": pl.concat_list(c("id") % 64, c("id") // 64),
}


def hashes(column):
    return hash_keys(column.to_frame("key"), ["key"]).tolist()


@pytest.mark.parametrize("kind", KEYS)
def test_distinct_keys_have_distinct_hashes(kind):
    keys = NUMBERS.select(KEYS[kind]).to_series()
    assert len(set(hashes(keys))) == len(set(key_codes([keys]))) == len(keys)


@pytest.mark.parametrize(
    ("values", "dtype", "wide"),
    [
        ([-(2**63), -1, 0, None, 2**63 - 1], pl.Int64, pl.Int128),
        ([0, None, 2**63, 2**64 - 1], pl.UInt64, pl.Int128),
        ([0, None, 2**63, 2**64 - 1], pl.UInt64, pl.UInt128),
        ([5, None, 2**64, 2**127 - 1], pl.Int128, pl.UInt128),
    ],
)
def test_a_hash_depends_neither_on_the_width_nor_on_the_other_rows(values, dtype, wide):
    expected = hashes(pl.Series(values, dtype=dtype))
    assert hashes(pl.Series(values, dtype=wide)) == expected
    assert hashes(pl.Series([*values, 2**100], dtype=wide))[:-1] == expected


def test_keys_that_differ_only_in_their_high_half_are_split(connected):
    parts = dl.range(10_000).with_columns(key=HIGH).random_split([0.8, 0.2], by="key")
    assert [part.count() for part in parts] == pytest.approx([8000, 2000], abs=200)


def test_pairs_are_counted_without_pairing_the_keys_of_one_hash(monkeypatch):
    monkeypatch.setattr("drumline.data.operators.keys._hash_wide_integers", low_words)
    counts = NUMBERS[:100].select(HIGH.alias("key"), pl.lit(2, pl.Int64).alias(COUNT))
    share = SimpleNamespace(schema=counts.schema, frames=lambda: [counts])
    side = SimpleNamespace(keys=("key",), share=lambda *_: share)
    notes, heights, join = [], [], pl.DataFrame.join

    def measured(*sides, **options):
        heights.append((joined := join(*sides, **options)).height)
        return joined

    monkeypatch.setattr(pl.DataFrame, "join", measured)
    context = SimpleNamespace(note=lambda layout: notes.append(layout))
    CountPairs((side, side))(context, (None, None))
    assert (notes, heights) == ([b"40000"], [1])
