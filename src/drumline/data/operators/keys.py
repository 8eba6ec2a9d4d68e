"""Hashes of keys: equal wherever Polars would join or group two keys, in any process."""

from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators import _lookup
from drumline.data.operators.codec import DataType

Hashes = NDArray[np.uint64]

_GOLDEN = 0x9E3779B97F4A7C15
_NULL = np.uint64(0x6A09E667F3BCC908)  # Unlike the hash of 0, so that two common hot keys can be split.


def _widest(dtype: DataType) -> DataType:
    if dtype.is_integer():
        return pl.Int64
    if dtype.is_float():
        return pl.Float64
    return pl.String if dtype in (pl.Categorical, pl.Enum) else dtype


def _hash_values(column: pl.Series) -> Hashes:
    if isinstance(column.dtype, pl.Decimal):  # As text without trailing zeros, which no scale changes.
        texts = column.cast(pl.String)
        column = texts.str.strip_chars_end("0").str.strip_suffix(".") if column.dtype.scale else texts
    column = column.cast(_widest(column.dtype), strict=False, wrap_numerical=True)
    numbers = column if column.dtype == pl.Int64 else column.hash(1)
    return (numbers.fill_null(0) if numbers.has_nulls() else numbers).to_numpy().view(np.uint64)


def _hash_lists(column: pl.Series) -> Hashes:
    lengths = column.list.len().fill_null(0).to_numpy().astype(np.int64)
    items, ends = column.explode(empty_as_null=False, keep_nulls=False), np.cumsum(lengths)
    places = (np.arange(len(items)) - np.repeat(ends - lengths, lengths)).view(np.uint64)
    sums = np.zeros(len(items) + 1, np.uint64)
    np.cumsum(scramble(_hash_column(items) + scramble(places)), out=sums[1:])
    hashes: Hashes = sums.take(ends) - sums.take(ends - lengths)
    return hashes


def _hash_column(column: pl.Series) -> Hashes:
    """Nested values go part by part, since a part that is all null in one block has another type there."""
    if column.null_count() == len(column):
        return np.full(len(column), _NULL)
    if isinstance(column.dtype, pl.Struct):
        hashes = np.zeros(len(column), np.uint64)
        for field in column.struct.unnest():
            hashes = scramble(hashes + _hash_column(field))
    elif isinstance(column.dtype, pl.List | pl.Array):
        hashes = _hash_lists(column.cast(pl.List(column.dtype.inner)))
    else:
        hashes = _hash_values(column)
    return np.where(column.is_null().to_numpy(), _NULL, hashes) if column.has_nulls() else hashes


def scramble(values: Hashes, salt: int = 0) -> Hashes:
    """SplitMix64: each salt gives hashes that are independent of the others'."""
    mixed = values + np.uint64((salt + 1) * _GOLDEN % 2**64)
    _lookup.mix(mixed)
    return mixed


def hash_keys(frame: pl.DataFrame, keys: Sequence[str] | None) -> Hashes:
    """No keys means all columns."""
    first, *others = sorted(frame.columns) if keys is None else keys
    hashes = scramble(_hash_column(frame[first]))
    for name in others:
        hashes = scramble(hashes + _hash_column(frame[name]))
    return hashes


def key_codes(keys: Sequence[pl.Series]) -> Hashes:
    """Cheaper than `hash_keys`, but not spread evenly: an integer is its own code."""
    codes = _hash_column(keys[0])
    for key in keys[1:]:
        codes = codes * np.uint64(_GOLDEN) + _hash_column(key)
    return np.ascontiguousarray(codes)


def spread(hashes: Hashes, count: int) -> NDArray[np.uint64]:
    """A number below `count` for each hash. It rises with the hash, so finer counts nest in coarser ones."""
    return (hashes >> np.uint64(32)) * np.uint64(count) >> np.uint64(32)
