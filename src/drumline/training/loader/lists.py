"""Rows of different lengths, without a Python object for each."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any, overload

import numpy as np
from numpy.typing import NDArray


class Lists:
    """A batch's column of lists or text. Row `i` is `values[offsets[i]:offsets[i + 1]]`.

    `offsets` has one more Int64 than there are rows, and begins with 0. Text is the bytes of its UTF-8.
    `nulls` says which rows are null. Those are empty.
    """

    __slots__ = ("nulls", "offsets", "values")

    def __init__(self, values: NDArray[Any], offsets: NDArray[np.int64], nulls: NDArray[np.bool_]) -> None:
        self.values, self.offsets, self.nulls = values, offsets, nulls

    def __repr__(self) -> str:
        return f"Lists({len(self)} rows, {len(self.values)} values of {self.values.dtype})"

    def __len__(self) -> int:
        return len(self.nulls)

    @property
    def nbytes(self) -> int:
        """Of the three arrays."""
        return self.values.nbytes + self.offsets.nbytes + self.nulls.nbytes

    @overload
    def __getitem__(self, rows: slice) -> "Lists": ...
    @overload
    def __getitem__(self, rows: int) -> NDArray[Any]: ...
    def __getitem__(self, rows: int | slice) -> "Lists | NDArray[Any]":
        if isinstance(span := range(len(self))[rows], int):
            return self.values[self.offsets[span] : self.offsets[span + 1]]
        if span.step != 1:
            raise ValueError("a slice of Lists cannot have a step")
        offsets = self.offsets[span.start : span.start + len(span) + 1]
        return type(self)(self.values[offsets[0] : offsets[-1]], offsets - offsets[0], self.nulls[rows])


class Texts(Lists):
    """Its values are bytes, and not numbers."""

    __slots__ = ()


def offsets_of(lengths: Any) -> NDArray[np.int64]:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, dtype=np.int64, out=offsets[1:])
    return offsets


def split(items: Any, offsets: NDArray[np.int64]) -> list[Any]:
    return [items[start:stop] for start, stop in pairwise(offsets.tolist())]


def flattened(rows: Sequence[Any] | NDArray[Any], dtype: np.dtype[Any]) -> Lists:
    """Takes texts or arrays, and None."""
    parts = [b"" if row is None else row.encode() if isinstance(row, str) else row.tobytes() for row in rows]
    offsets = offsets_of(list(map(len, parts))) // dtype.itemsize
    nulls = np.array([row is None for row in rows], bool)
    return Lists(np.frombuffer(bytearray().join(parts), dtype), offsets, nulls)
