"""The number by which `split` puts a key in a part. docs/internals/formats-splits.md specifies it.

Stored models were trained on these parts, so no value's draw may ever change.
"""

import numpy as np
import polars as pl
import xxhash
from numpy.typing import NDArray

from drumline.data.operators.codec import DataType
from drumline.data.operators.keys import Hashes, decimal_texts, hash_column, low_words, scramble
from drumline.errors import PlanError

WHOLE, FLOAT, DECIMAL, BYTES, DATE, INSTANT, DURATION, TIME = range(1, 9)  # The kinds of values.

_NANOSECONDS = {"ns": 1, "us": 10**3, "ms": 10**6}
_NAN = np.uint64(0x7FF8000000000000)
_TEXTS = pl.String, pl.Categorical, pl.Enum


def draws(keys: pl.DataFrame, name: str) -> NDArray[np.float64]:
    """A number in [0, 1) for each row."""
    state = np.full(keys.height, xxhash.xxh3_64_intdigest(name.encode(errors="surrogatepass")), np.uint64)
    for key in keys:
        state = scramble(state + hash_column(key, _hash_values))
    return (scramble(state) >> np.uint64(11)) * 2.0**-53


def check_key_type(dtype: DataType) -> None:
    if isinstance(dtype, pl.Struct):
        for field in dtype.fields:
            check_key_type(field.dtype)
    elif isinstance(dtype, pl.List | pl.Array):
        check_key_type(dtype.inner)
    elif not (
        dtype.is_numeric() or dtype.is_temporal() or dtype in (*_TEXTS, pl.Binary, pl.Boolean, pl.Null)
    ):
        raise PlanError(f"split: a key cannot be of the type {dtype}. Leave that column out of by=.")


def _hash_values(column: pl.Series) -> Hashes:
    """For a column without parts. What it gives for a null does not count."""
    check_key_type(dtype := column.dtype)
    if dtype.is_integer() or dtype == pl.Boolean:
        return _hash_integers(WHOLE, column)
    if isinstance(dtype, pl.Datetime | pl.Duration):
        step = pl.Series([_NANOSECONDS[dtype.time_unit]], dtype=pl.Int128)
        nanoseconds = column.to_physical().cast(pl.Int128) * step
        return _hash_integers(INSTANT if dtype == pl.Datetime else DURATION, nanoseconds)
    if dtype.is_temporal():
        return _hash_integers(DATE if dtype == pl.Date else TIME, column.to_physical())
    if dtype.is_float():
        floats = column.cast(pl.Float64).fill_null(0.0)
        whole, values = floats.cast(pl.Int128, strict=False), floats.to_numpy()
        others = _hash_words(FLOAT, np.where(np.isnan(values), _NAN, values.view(np.uint64)))
        return _whole_or(whole, whole.cast(pl.Float64) == floats, others)
    if dtype.is_decimal():
        whole = (texts := decimal_texts(column)).cast(pl.Int128, strict=False)
        return _whole_or(whole, whole.is_not_null(), _hash_bytes(DECIMAL, texts))
    return _hash_bytes(BYTES, column if dtype == pl.Binary else column.cast(pl.String))


def _whole_or(whole: pl.Series, is_whole: pl.Series, others: Hashes) -> Hashes:
    """A whole number is one key in every type, since a missing value can turn an id into a float."""
    return np.where(is_whole.fill_null(False).to_numpy(), _hash_integers(WHOLE, whole), others)


def _hash_integers(kind: int, column: pl.Series) -> Hashes:
    low = low_words(column)
    if column.dtype in (pl.Int128, pl.UInt128):
        return _hash_words(kind, low, low_words(column // pl.Series([2**64], dtype=column.dtype)))
    is_signed = column.dtype.is_signed_integer()
    return _hash_words(kind, low, (low.view(np.int64) >> 63).view(np.uint64) if is_signed else np.uint64(0))


def _hash_bytes(kind: int, column: pl.Series) -> Hashes:
    values = column.cast(pl.Binary).fill_null(b"").to_list()
    return _hash_words(kind, np.fromiter(map(xxhash.xxh3_64_intdigest, values), np.uint64, len(values)))


def _hash_words(kind: int, low: Hashes, high: Hashes | np.uint64 = np.uint64(0)) -> Hashes:  # noqa: B008
    start = scramble(np.array([kind], np.uint64))
    return scramble(scramble(start + low) + high)
