"""An index of a broadcast side. Polars would hash that side anew for every frame that it is joined with."""

from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators.keys import Hashes, hash_keys


def _sorted(hashes: Hashes) -> tuple[Hashes, NDArray[np.intp]]:
    """Also gives where each was. Sorting hashes that end in their own place is faster than `argsort`."""
    low_bits = np.uint64(2 ** len(hashes).bit_length() - 1)
    marked = hashes & ~low_bits
    marked |= np.arange(len(hashes), dtype=np.uint32)
    marked.sort()
    marked &= low_bits
    hashes = hashes.take(order := marked.view(np.intp))
    if (hashes[1:] < hashes[:-1]).any():  # Some differ only in the bits that were given up.
        mended = np.argsort(hashes, kind="stable")
        return hashes.take(mended), order.take(mended)
    return hashes, order


class KeyIndex:
    """Finds the row that has a key's hash, among rows in which no hash comes twice."""

    def __init__(self, hashes: Hashes, rows: NDArray[np.uint32]) -> None:
        """Every executor builds one before its first row, and each temporary array costs it fresh pages."""
        hashes, order = _sorted(hashes)
        # A last entry ends every search. Whatever row it names, the caller compares the keys.
        self._hashes = np.append(hashes, ~np.uint64(0))
        self._rows = np.append(rows.take(order), rows[0])
        bits = len(hashes).bit_length() + 1
        self._shift = np.uint64(64 - bits)
        hashes >>= self._shift
        self._starts = np.zeros(2**bits + 1, np.uint32)  # By a hash's leading bits.
        np.add.at(self._starts[1:], hashes.view(np.intp), np.uint32(1))
        np.cumsum(self._starts, dtype=np.uint32, out=self._starts)

    @classmethod
    def of(cls, frame: pl.DataFrame, keys: Sequence[str], nulls_equal: bool) -> "KeyIndex | None":
        """None if no row can match, if a key repeats, or if `==` compares these keys unlike a join."""
        columns = [frame[name] for name in keys]
        if any(column.dtype.is_nested() or column.dtype == pl.Null for column in columns):
            return None
        can_match = np.ones(frame.height, np.bool_)
        for column in () if nulls_equal else columns:
            can_match &= column.is_not_null().to_numpy()
        if not can_match.any():
            return None
        hashes, rows = hash_keys(frame, keys), np.arange(frame.height, dtype=np.uint32)
        index = cls(hashes, rows) if can_match.all() else cls(hashes[can_match], rows[can_match])
        return None if (index._hashes[1:] == index._hashes[:-1]).any() else index

    def candidates(self, hashes: Hashes) -> NDArray[np.uint32]:
        """For each hash, the only row whose key may be equal."""
        places = self._starts.take((hashes >> self._shift).view(np.intp)).astype(np.intp)
        behind = np.flatnonzero(self._hashes.take(places) < hashes)
        while len(behind):
            places[behind] = further = places.take(behind) + 1
            behind = behind[self._hashes.take(further) < hashes.take(behind)]
        return self._rows.take(places)
