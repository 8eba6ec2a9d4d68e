"""Copies stored rows, in a buffer's order, into the arrays that a member may keep."""

import ctypes
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from drumline.training.loader import _pick
from drumline.training.loader.blocks import Arrays, BlockLayout, Columns, whole_rows

_ALIGNMENT = 64  # Some BLAS libraries round differently at different ones.


def _aligned_memory(size: int) -> NDArray[np.uint8]:
    memory = np.empty(size + _ALIGNMENT, np.uint8)
    # Several times faster than `memory.ctypes`, and this runs for every batch.
    return memory[-ctypes.addressof(ctypes.c_char.from_buffer(memory.data)) % _ALIGNMENT :]


def allocate(rows: int, dtype: np.dtype[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    if dtype.hasobject:
        return np.empty((rows, *shape), dtype)
    return np.ndarray((rows, *shape), dtype, _aligned_memory(rows * math.prod(shape) * dtype.itemsize))


def no_rows(columns: Columns) -> Arrays:
    return {column.name: np.empty((0, *column.shape), column.dtype) for column in columns}


def join(parts: Sequence[Arrays]) -> Arrays:
    """Concatenate rows. The last part has the widest types."""
    joined = {}
    for name, last in parts[-1].items():
        arrays = [part[name] for part in parts]
        joined[name] = np.concatenate(arrays, out=allocate(sum(map(len, arrays)), last.dtype, last.shape[1:]))
    return joined


def arrange(parts: Sequence[Arrays], columns: Columns, order: NDArray[np.intp]) -> Arrays:
    """Copy decoded rows into new arrays of the given types, in the given order."""
    arranged = {}
    for column in columns:
        dtype = np.dtype(column.dtype)
        values = parts[0][column.name]
        if len(parts) > 1 or values.dtype != dtype:
            values = np.concatenate([part[column.name] for part in parts], dtype=dtype)
        arranged[column.name] = out = allocate(len(order), dtype, column.shape)
        whole_rows(values).take(order, axis=0, out=whole_rows(out), mode="clip")
    return arranged


class Picker:
    """`arrange` for a fixed number of records that have no heap, cheap enough to run in every step."""

    def __init__(self, layout: BlockLayout, rows: int) -> None:
        self._size, self._columns, fields = 0, [], []
        places = (layout.record.fields or {}).values()
        for column, (field, offset, *_) in zip(layout.columns, places, strict=False):
            self._columns.append((column.name, (rows, *column.shape), field.base, self._size))
            fields.append((offset, field.itemsize, self._size))
            self._size += -(-rows * field.itemsize // _ALIGNMENT) * _ALIGNMENT
        self._fields = np.array(fields, np.intp)

    def pick(self, records: NDArray[np.void], order: NDArray[np.intp]) -> Arrays:
        memory = _aligned_memory(self._size)
        _pick.pick(records, records.itemsize, order, self._fields, memory)
        return {name: np.ndarray(shape, dtype, memory, start) for name, shape, dtype, start in self._columns}
