"""Hashes of keys: equal wherever Polars would join or group two keys, in any process."""

from collections.abc import Callable, Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators import _lookup
from drumline.data.operators.codec import DataType

Hashes = NDArray[np.uint64]
_Hasher = Callable[[pl.Series], Hashes]

_GOLDEN = 0x9E3779B97F4A7C15
_NULL = np.uint64(0x6A09E667F3BCC908)  # Unlike the hash of 0, so that two common hot keys can be split.


def _widest(dtype: DataType) -> DataType:
    if dtype.is_float():
        return pl.Float64
    return pl.String if dtype.base_type() in (pl.Categorical, pl.Enum) else dtype


def _hash_wide_integers(column: pl.Series) -> Hashes:
    """A value that fits in 64 bits is its own hash, so that it matches the narrower types."""
    is_wide = column.cast(pl.Int64, strict=False).is_null() & column.cast(pl.UInt64, strict=False).is_null()
    if is_wide.sum() == column.null_count():
        return low_words(column)
    high = column // pl.Series([2**64], dtype=column.dtype)
    return low_words(column) + np.where(is_wide.to_numpy(), scramble(low_words(high)), np.uint64(0))


def low_words(integers: pl.Series) -> Hashes:
    """The low 64 bits of each, and 0 for a null."""
    if integers.dtype != pl.UInt64:
        integers = integers.cast(pl.Int64, strict=False, wrap_numerical=True)
    return (integers.fill_null(0) if integers.has_nulls() else integers).to_numpy().view(np.uint64)


def decimal_texts(column: pl.Series) -> pl.Series:
    """Without trailing zeros, so that no scale changes them."""
    assert isinstance(column.dtype, pl.Decimal)
    texts = column.cast(pl.String)
    return texts.str.strip_chars_end("0").str.strip_suffix(".") if column.dtype.scale else texts


def _hash_values(column: pl.Series) -> Hashes:
    if column.dtype in (pl.Int128, pl.UInt128):
        return _hash_wide_integers(column)
    if column.dtype.is_integer():
        return low_words(column)
    if isinstance(column.dtype, pl.Decimal):
        column = decimal_texts(column)
    return low_words(column.cast(_widest(column.dtype), strict=False).hash(1))


def _hash_lists(column: pl.Series, of_values: _Hasher) -> Hashes:
    lengths = column.list.len().fill_null(0).to_numpy().astype(np.int64)
    items, ends = column.explode(empty_as_null=False, keep_nulls=False), np.cumsum(lengths)
    places = (np.arange(len(items)) - np.repeat(ends - lengths, lengths)).view(np.uint64)
    sums = np.zeros(len(items) + 1, np.uint64)
    np.cumsum(scramble(hash_column(items, of_values) + scramble(places)), out=sums[1:])
    hashes: Hashes = sums.take(ends) - sums.take(ends - lengths)
    return hashes


def hash_column(column: pl.Series, of_values: _Hasher = _hash_values) -> Hashes:
    """Nested values go part by part, since a part that is all null in one block has another type there."""
    if column.null_count() == len(column):
        return np.full(len(column), _NULL)
    if isinstance(column.dtype, pl.Struct):
        hashes = np.zeros(len(column), np.uint64)
        for field in column.struct.unnest():
            hashes = scramble(hashes + hash_column(field, of_values))
    elif isinstance(column.dtype, pl.List | pl.Array):
        hashes = _hash_lists(column.cast(pl.List(column.dtype.inner)), of_values)
    else:
        hashes = of_values(column)
    return np.where(column.is_null().to_numpy(), _NULL, hashes) if column.has_nulls() else hashes


def scramble(values: Hashes, salt: int = 0) -> Hashes:
    """SplitMix64: each salt gives hashes that are independent of the others'."""
    mixed = values + np.uint64((salt + 1) * _GOLDEN % 2**64)
    _lookup.mix(mixed)
    return mixed


def hash_keys(frame: pl.DataFrame, keys: Sequence[str] | None) -> Hashes:
    """No keys means all columns."""
    first, *others = sorted(frame.columns) if keys is None else keys
    hashes = scramble(hash_column(frame[first]))
    for name in others:
        hashes = scramble(hashes + hash_column(frame[name]))
    return hashes


def key_codes(keys: Sequence[pl.Series]) -> Hashes:
    """Cheaper than `hash_keys`, but not spread evenly: an integer is its own code."""
    codes = hash_column(keys[0])
    for key in keys[1:]:
        codes = codes * np.uint64(_GOLDEN) + hash_column(key)
    return np.ascontiguousarray(codes)


def spread(hashes: Hashes, count: int) -> NDArray[np.uint64]:
    """A number below `count` for each hash. It rises with the hash, so finer counts nest in coarser ones."""
    return (hashes >> np.uint64(32)) * np.uint64(count) >> np.uint64(32)
