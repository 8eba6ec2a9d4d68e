"""Copies stored rows, in a buffer's order, into the arrays that a member may keep."""

import math
import pickle
from collections.abc import Sequence
from itertools import chain, groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from drumline.storage.alignment import ALIGNMENT, aligned_memory
from drumline.training.loader import _pick
from drumline.training.loader.blocks import Arrays, BlockLayout, Column, Columns, Records, whole_rows
from drumline.training.loader.lists import Lists, Texts, flattened, offsets_of, split

_STARTS, _LENGTHS = range(2)  # Stand for the names of the fields that describe a record's heap.


def allocate(rows: int, dtype: np.dtype[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    if dtype.hasobject:
        return np.empty((rows, *shape), dtype)
    return np.ndarray((rows, *shape), dtype, aligned_memory(rows * math.prod(shape) * dtype.itemsize))


def no_rows(columns: Columns) -> Arrays:
    return {column.name: np.empty((0, *column.shape), column.dtype) for column in columns}


def as_lists(arrays: Arrays, columns: Columns) -> Arrays:
    """Turns the objects of lists and text into `Lists`, in place."""
    for column in columns:
        if (dtype := column.flat_type) is not None and not isinstance(arrays[column.name], Lists):
            flat = _joined([flattened(arrays[column.name], dtype)])
            arrays[column.name] = Texts(flat.values, flat.offsets, flat.nulls) if column.is_text else flat
    return arrays


def join(parts: Sequence[Arrays]) -> Arrays:
    """Concatenate rows. The last part has the widest types."""
    return {name: _joined([part[name] for part in parts]) for name in parts[-1]}


def _joined(parts: Sequence[Any]) -> Any:
    if not isinstance(last := parts[-1], Lists):
        return np.concatenate(parts, out=allocate(sum(map(len, parts)), last.dtype, last.shape[1:]))
    parts = [each if isinstance(each, Lists) else flattened(each, last.values.dtype) for each in parts]
    offsets = offsets_of(np.concatenate([np.diff(each.offsets) for each in parts]))
    return type(last)(
        _joined([each.values for each in parts]), offsets, _joined([each.nulls for each in parts])
    )


def arrange(segments: Sequence[Records], columns: Columns, order: NDArray[np.intp]) -> Arrays:
    """Copy rows of any layouts into new arrays of the given types, in the given order."""
    arranged, parts = {}, []
    for each in segments:
        (slab := Slab(SlabLayout(each.layout, len(each.rows)))).add(each, np.arange(len(each.rows)))
        parts.append(slab.arrays(is_flat=False))
    for column in columns:
        dtype = np.dtype(column.dtype)
        values = parts[0][column.name]
        if len(parts) > 1 or values.dtype != dtype:
            values = np.concatenate([part[column.name] for part in parts], dtype=dtype)
        arranged[column.name] = out = allocate(len(order), dtype, column.shape)
        whole_rows(values).take(order, axis=0, out=whole_rows(out), mode="clip")
    return arranged


class SlabLayout:
    """Where the columns of up to so many rows lie in one stretch of memory."""

    def __init__(self, layout: BlockLayout, rows: int) -> None:
        self.block, self.size, self.runs, fields = layout, 0, [], []
        names: list[Any] = [column.name for column in layout.columns if column.stored == "record"]
        names += [_STARTS, _LENGTHS] if layout.heap_columns else []
        places = zip(names, (layout.record.fields or {}).values(), strict=False)
        # Neighbours of one type are the rows of one array, since those are far quicker to make.
        for field, run in groupby(places, lambda place: place[1][0]):
            offsets = {name: place[1] for name, place in run}
            # An odd number of cache lines, or all columns would compete for the same few places in the cache.
            step = (-(-rows * field.itemsize // ALIGNMENT) | 1) * ALIGNMENT
            strides = step, *np.empty(1, field).strides
            self.runs.append((list(offsets), field.shape, field.base, self.size, strides))
            for offset in offsets.values():
                fields.append((offset, field.itemsize, self.size))
                self.size += step
        self.fields = np.array(fields, np.intp)


class Slab:
    """Rows that are copied out of one or more buffers, cheaply enough for every step."""

    def __init__(self, layout: SlabLayout) -> None:
        self.layout, self.rows, self._memory = layout, 0, aligned_memory(layout.size)
        self._heaps: list[list[Lists]] = []

    def add(self, records: Records, order: NDArray[np.intp]) -> None:
        first, self.rows = self.rows, self.rows + len(order)
        _pick.pick(records.rows, records.rows.itemsize, order, self.layout.fields, self._memory, first)
        if columns := self.layout.block.heap_columns:
            fields = self._fields(self.layout.runs[-2:])
            starts, lengths = fields[_STARTS][first:], fields[_LENGTHS][first:].T
            self._heaps.append(
                [_values(records.heap, starts, *each) for each in zip(lengths, columns, strict=True)]
            )

    def arrays(self, is_flat: bool) -> Arrays:
        """If it `is_flat`, lists and text come as `Lists`."""
        arrays, block = self._fields(self.layout.runs), self.layout.block
        if not self._heaps:
            return arrays
        for column, *parts in zip(block.heap_columns, *self._heaps, strict=True):
            lists = parts[0] if len(parts) == 1 else _joined(parts)
            arrays[column.name] = lists if is_flat and column.stored != "pickle" else _objects(column, lists)
            if is_flat and column.stored == "pickle":
                as_lists(arrays, (column,))
        return {column.name: arrays[column.name] for column in block.columns}

    def _fields(self, runs: list[Any]) -> dict[Any, Any]:
        arrays, memory = {}, self._memory
        for names, shape, dtype, start, strides in runs:
            if len(names) == 1:
                arrays[names[0]] = np.ndarray((self.rows, *shape), dtype, memory, start)
            else:
                stacked = np.ndarray((len(names), self.rows, *shape), dtype, memory, start, strides)
                arrays.update(zip(names, stacked, strict=False))
        return arrays


def _values(heap: memoryview, starts: NDArray[np.int64], lengths: NDArray[np.int32], column: Column) -> Lists:
    """Moves `starts` on to the next column's values."""
    offsets = offsets_of(sizes := np.maximum(lengths, 0, dtype=np.int64))
    values = aligned_memory(int(offsets[-1]))
    _pick.join(heap, starts, offsets, values)
    starts += sizes
    if column.stored == "list":
        values = values.view(column.item_dtype)
        offsets >>= values.itemsize.bit_length() - 1
    return (Texts if column.is_text else Lists)(values, offsets, lengths < 0)


def _objects(column: Column, lists: Lists) -> NDArray[Any]:
    if column.dtype != "O":  # It has only nulls here: see `retype`.
        (nulls := allocate(len(lists), np.dtype(column.dtype), column.shape))[:] = None
        return nulls
    if column.stored == "list":
        rows = iter(split(lists.values, lists.offsets))
    else:
        load = bytes.decode if column.stored == "text" else pickle.loads
        rows = map(load, split(lists.values.tobytes(), lists.offsets))
    objects = np.fromiter(chain.from_iterable(rows) if column.shape else rows, object)
    objects = objects.reshape(len(lists), *column.shape)
    objects[lists.nulls] = None
    return objects
