"""Finds a join's partners from the keys alone. Polars would hash the held side anew for every frame."""

import operator
from collections.abc import Sequence
from functools import cached_property, reduce
from typing import Self, cast

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators import _lookup
from drumline.data.operators.keys import Hashes, key_codes

Rows = NDArray[np.uint32]

BITS_PER_KEY = 16  # Then under 2% of absent keys pass a filter.
LEAST_BITS = 2**21  # Few keys get a sparser bitmap, as long as it stays in a core's cache.
DENSE_BITS_PER_KEY, ALWAYS_DENSE_BITS = 48, 2**23  # A range of up to either gets a bit for each code.


class KeyFilter:
    """A Bloom filter of key codes. Every key that was added passes it, and few others."""

    def __init__(self, bitmap: NDArray[np.uint64]) -> None:
        self.bitmap = bitmap

    @classmethod
    def for_keys(cls, count: int) -> Self:
        bits = max(BITS_PER_KEY * count, min(1024 * count, LEAST_BITS), 64)
        return cls(np.zeros(_power_of_two(bits) // 64, np.uint64))

    def add(self, codes: Hashes) -> None:
        _lookup.mark(codes, self.bitmap)

    def as_test(self, names: Sequence[str]) -> pl.Expr:
        """For a Parquet scan, which then decodes the other columns only for the rows that pass."""

        def passes(keys: Sequence[pl.Series]) -> pl.Series:
            return as_mask(len(keys[0]), self.passing(key_codes(keys)))

        return pl.map_batches(list(names), passes, pl.Boolean, is_elementwise=True)

    def passing(self, codes: Hashes) -> Rows:
        rows = np.empty(len(codes), np.uint32)
        return rows[: _lookup.test(codes, self.bitmap, rows)]


class DenseKeyFilter(KeyFilter):
    """A bit for each code of a narrow range. It is exact, and hashes nothing."""

    def __init__(self, least: int, span: int) -> None:
        super().__init__(np.zeros(span // 64 + 1, np.uint64))
        self._least = least

    def add(self, codes: Hashes) -> None:
        _lookup.mark_dense(codes, self.bitmap, self._least)

    def passing(self, codes: Hashes) -> Rows:
        rows = np.empty(len(codes), np.uint32)
        return rows[: _lookup.test_dense(codes, self.bitmap, rows, self._least)]


def filter_of(codes: Hashes) -> KeyFilter:
    numbers = codes.view(np.int64)
    least, greatest = (int(numbers.min()), int(numbers.max())) if len(codes) else (0, 0)
    is_dense = greatest - least < max(DENSE_BITS_PER_KEY * len(codes), ALWAYS_DENSE_BITS)
    made = DenseKeyFilter(least, greatest - least + 1) if is_dense else KeyFilter.for_keys(len(codes))
    made.add(codes)
    return made


class KeyIndex:
    """A hash table of one side's keys. Its answers are exact, since keys with equal codes are compared."""

    def __init__(self, keys: Sequence[pl.Series], nulls_equal: bool) -> None:
        self._keys, self._nulls_equal = keys, nulls_equal
        self._codes = key_codes(keys)
        count = len(self._codes)
        self._heads, self._links = np.zeros(_power_of_two(count), np.uint32), np.empty(count, np.uint32)
        firsts = np.empty(count, np.uint32)
        # For each row, the first with its code. None if that is always the row itself.
        self._firsts = firsts if _lookup.build(self._codes, self._heads, self._links, firsts) else None

    @classmethod
    def of(cls, keys: Sequence[pl.Series], nulls_equal: bool) -> Self | None:
        """None if no row can match, if two keys share a code, or if `==` compares them unlike a join."""
        if not len(keys[0]) or any(key.dtype.is_nested() or key.dtype == pl.Null for key in keys):
            return None
        index = cls(keys, nulls_equal)
        if any(key.has_nulls() for key in keys) and not index._can_match.any():
            return None
        if index._firsts is None or _are_their_codes(keys):
            return index
        firsts = pl.Series(index._firsts)
        return index if all(key.eq_missing(key[firsts]).all() for key in keys) else None

    @cached_property
    def filter(self) -> KeyFilter:
        return filter_of(self._codes)

    @property
    def firsts(self) -> Rows:
        """For each row, the first with its key."""
        return np.arange(len(self._codes), dtype=np.uint32) if self._firsts is None else self._firsts

    @property
    def _can_match(self) -> pl.Series:
        if self._nulls_equal:
            return pl.repeat(True, len(self._codes), eager=True)
        return reduce(operator.and_, (key.is_not_null() for key in self._keys))

    @cached_property
    def repeats_keys(self) -> bool:
        if self._firsts is None:
            return False
        is_repeat = pl.Series(self._firsts != np.arange(len(self._firsts), dtype=np.uint32))
        return bool((is_repeat & self._can_match).any())

    @cached_property
    def ends(self) -> tuple[int, int] | None:
        """The least and greatest of the first key, if it is of a type whose statistics files keep exactly."""
        key = self._keys[0]
        if key.has_nulls() or not (key.dtype.is_signed_integer() or key.dtype in (pl.Date, pl.Datetime)):
            return None
        numbers = key.to_physical()
        return cast(int, numbers.min()), cast(int, numbers.max())

    def find(self, keys: Sequence[pl.Series]) -> tuple[Rows, Rows]:
        """The rows of these keys that have a partner, in order, and the first partner of each."""
        codes = key_codes(keys)
        rows = self.filter.passing(codes)
        firsts = np.empty_like(rows)
        count = _lookup.find(self._codes, self._heads, self._links, codes, rows, firsts)
        rows, firsts = rows[:count], firsts[:count]
        if _are_their_codes(keys) and _are_their_codes(self._keys):
            return rows, firsts
        equal = pl.Series.eq_missing if self._nulls_equal else pl.Series.eq
        theirs = keys if count == len(codes) else [key[pl.Series(rows)] for key in keys]
        tests = (equal(a[pl.Series(firsts)], b) for a, b in zip(self._keys, theirs, strict=True))
        matched = reduce(operator.and_, tests)
        if matched.all(ignore_nulls=False):
            return rows, firsts
        kept = matched.arg_true().to_numpy()
        return rows.take(kept), firsts.take(kept)

    @cached_property
    def _by_key(self) -> tuple[Rows, Rows]:
        """The rows with equal keys together, and for a key's first row, where its rows begin among those."""
        assert self._firsts is not None
        # Sorting numbers that end in their own place is faster than `argsort`.
        marked = self._firsts.astype(np.uint64) << np.uint64(32)
        marked |= np.arange(len(marked), dtype=np.uint32)
        marked.sort()
        starts = np.zeros(len(marked) + 1, np.uint32)
        np.cumsum(np.bincount(self._firsts, minlength=len(marked)), dtype=np.uint32, out=starts[1:])
        return marked.astype(np.uint32), starts

    def counts(self, firsts: Rows) -> Rows:
        """How many rows have the key of each of these. Keys must repeat."""
        starts = self._by_key[1]
        return starts[1:].take(firsts) - starts.take(firsts)

    def partners(self, firsts: Rows, counts: Rows) -> Rows:
        """That many rows of each key, in order."""
        order, starts = self._by_key
        shifts = starts.take(firsts) - (np.cumsum(counts, dtype=np.int64) - counts)
        places = np.repeat(shifts, counts)
        rows: Rows = order.take(places + np.arange(len(places)))
        return rows


def as_mask(height: int, rows: Rows, flags: NDArray[np.bool_] | bool = True) -> pl.Series:
    mask = np.zeros(height, np.bool_)
    mask[rows] = flags
    return pl.Series(mask)


def _are_their_codes(keys: Sequence[pl.Series]) -> bool:
    [first, *others] = keys
    is_narrow = first.dtype.is_integer() and first.dtype not in (pl.Int128, pl.UInt128)
    return is_narrow and not others and not first.has_nulls()


def _power_of_two(least: int) -> int:
    return 1 << (least - 1).bit_length()
