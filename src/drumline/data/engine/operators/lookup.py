"""An index of a broadcast side. Polars would hash that side anew for every frame that it is joined with."""

from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.engine.operators.keys import Hashes, hash_keys


class KeyIndex:
    """Finds the row that has a key's hash, among rows in which no hash comes twice."""

    def __init__(self, hashes: Hashes, rows: NDArray[np.intp]) -> None:
        order = np.argsort(hashes)
        # A last entry ends every search. Whatever row it names, the caller compares the keys.
        self._hashes = np.append(hashes[order], ~np.uint64(0))
        self._rows = np.append(rows[order], rows[0]).astype(np.uint32)
        bits = len(hashes).bit_length() + 1
        self._shift = np.uint64(64 - bits)
        counts = np.bincount((hashes >> self._shift).view(np.intp), minlength=2**bits)
        self._starts = (np.cumsum(counts) - counts).astype(np.uint32)  # By a hash's leading bits.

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
        index = cls(hash_keys(frame, keys)[can_match], np.flatnonzero(can_match))
        return None if (index._hashes[1:] == index._hashes[:-1]).any() else index

    def candidates(self, hashes: Hashes) -> NDArray[np.uint32]:
        """For each hash, the only row whose key may be equal."""
        places = self._starts.take((hashes >> self._shift).view(np.intp)).astype(np.intp)
        behind = np.flatnonzero(self._hashes.take(places) < hashes)
        while len(behind):
            places[behind] = further = places.take(behind) + 1
            behind = behind[self._hashes.take(further) < hashes.take(behind)]
        return self._rows.take(places)
