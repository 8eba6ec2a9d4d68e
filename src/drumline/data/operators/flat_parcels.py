"""Writes and reads all of a shuffle's parcels at once, if the columns are numbers and texts without nulls.

The parcels are ordinary Arrow messages. Arrow itself takes microseconds for each column of each parcel, and
needs the rows sorted by bucket first. Here each value is copied once. See journal/operator-speed.md.
"""

from typing import Any, Self

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from drumline.data.operators import _flat

WORD = 8  # Bytes. Arrow aligns buffers to it, and it is the size of a text's offset.
VIEW_BYTES = 16
_PREFIX_BYTES = 8  # Before a message's FlatBuffer.
_TEXT = 0  # In place of a width.


class FlatParcels:
    """For one schema. Its messages' headers differ only in numbers, which lie at the same places in each."""

    def __init__(self, schema: pa.Schema, widths: list[int]) -> None:
        self._schema, self._widths = schema, widths
        arrays = [pa.nulls(1, dtype) for dtype in schema.types]
        sample = memoryview(pa.RecordBatch.from_arrays(arrays, schema=schema).serialize())
        self._header_bytes = _PREFIX_BYTES + _number(sample, 4, 4)
        self._header = np.frombuffer(sample[: self._header_bytes], np.int64)
        # The fields of Message and RecordBatch, as Arrow's Message.fbs numbers them.
        message = _follow(sample, _PREFIX_BYTES)
        batch = _follow(sample, _field(sample, message, 2))
        nodes, buffers = ((_follow(sample, _field(sample, batch, at)) + 4) // WORD for at in (1, 2))
        # For each column, its buffer of values or offsets. Its validity is before that, and texts after.
        counts = np.array([2 if width else 3 for width in widths])
        self._values: list[int] = (np.cumsum(counts) - counts + 1).tolist()
        self._buffer_count = int(counts.sum())
        # Places in a header, in words.
        self._body_bytes, self._rows = _field(sample, message, 3) // WORD, _field(sample, batch, 0) // WORD
        self._heights, self._nulls = (slice(nodes + at, nodes + 2 * len(widths), 2) for at in (0, 1))
        self._starts, self._lengths = (
            slice(buffers + at, buffers + 2 * self._buffer_count, 2) for at in (0, 1)
        )

    @classmethod
    def of(cls, schema: pa.Schema) -> Self | None:
        widths = [_width(dtype) for dtype in schema.types]
        flat = [width for width in widths if width is not None]
        return cls(schema, flat) if flat and flat == widths else None

    def write(self, frame: pl.DataFrame, targets: NDArray[np.intp]) -> tuple[memoryview, list[int]]:
        """The parcels back to back, and the size of each bucket's. The bytes depend on the values alone."""
        [batch] = frame.rechunk().to_arrow(compat_level=pl.CompatLevel.newest()).to_batches()
        heights = np.bincount(targets)
        lengths = np.zeros((len(heights), self._buffer_count), np.int64)
        for column, width, at in zip(batch.columns, self._widths, self._values, strict=True):
            lengths[:, at] = heights * width if width else (heights + 1) * WORD
            if width == _TEXT:
                text_bytes = np.frombuffer(_fixed_part(column, VIEW_BYTES), np.uint32)[:: VIEW_BYTES // 4]
                lengths[:, at + 1] = np.bincount(targets, text_bytes)
        out, starts, sizes = self._blank_parcels(heights, lengths)
        narrow = targets.astype(np.uint32)
        for column, width, at in zip(batch.columns, self._widths, self._values, strict=True):
            values, cursors = _fixed_part(column, width or VIEW_BYTES), starts[:, at].copy()
            if width == _TEXT:
                out[cursors[heights > 0] // WORD] = 0
                _flat.scatter_texts(
                    values, column.buffers()[2:], narrow, cursors, starts[:, at + 1].copy(), out
                )
            else:
                _flat.scatter(values, narrow, cursors, out)
        return out.data.cast("B"), sizes.tolist()

    def _blank_parcels(
        self, heights: NDArray[np.intp], lengths: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
        """Words with only headers and padding written, where each buffer starts, and the parcels' sizes."""
        padded, used = -(-lengths // WORD) * WORD, heights > 0
        ends = np.cumsum(padded, axis=1)
        headers = np.tile(self._header, (len(heights), 1))
        headers[:, self._body_bytes], headers[:, self._rows] = ends[:, -1], heights
        headers[:, self._heights], headers[:, self._nulls] = heights[:, None], 0
        headers[:, self._starts], headers[:, self._lengths] = ends - padded, lengths
        sizes = (self._header_bytes + ends[:, -1]) * used
        parcels = (np.cumsum(sizes) - sizes)[:, None]
        ends += parcels + self._header_bytes
        out = np.empty(sizes.sum() // WORD, np.int64)
        out[ends[used] // WORD - 1] = 0
        out[parcels[used] // WORD + np.arange(len(self._header))] = headers[used]
        return out, ends - padded, sizes

    def read(self, parcels: list[memoryview]) -> pa.RecordBatch | None:
        """All their rows, whoever wrote the parcels. None if there are nulls."""
        joined = b"".join([parcel[: self._header_bytes] for parcel in parcels])
        if len(joined) != len(parcels) * self._header_bytes:
            return None
        headers = np.frombuffer(joined, np.int64).reshape(len(parcels), -1)
        if (headers[:, 0] != self._header[0]).any() or headers[:, self._nulls].any():
            return None
        heights = headers[:, self._rows].copy()
        starts = np.ascontiguousarray(headers[:, self._starts].T) + self._header_bytes
        rows, arrays = int(heights.sum()), []
        for dtype, width, at in zip(self._schema.types, self._widths, self._values, strict=True):
            if width == _TEXT:
                buffers = _joined_texts(parcels, heights, starts[at], starts[at + 1])
            else:
                buffers = [_joined(parcels, starts[at], heights * width)]
            arrays.append(pa.Array.from_buffers(dtype, rows, [None, *map(pa.py_buffer, buffers)]))
        return pa.RecordBatch.from_arrays(arrays, schema=self._schema)


def _width(dtype: pa.DataType) -> int | None:
    kinds = pa.types
    if kinds.is_large_string(dtype) or kinds.is_large_binary(dtype):
        return _TEXT
    tests = kinds.is_integer, kinds.is_floating, kinds.is_temporal, kinds.is_decimal
    return int(dtype.byte_width) if any(test(dtype) for test in tests) else None


def _fixed_part(column: pa.Array, width: int) -> pa.Buffer:
    return column.buffers()[1].slice(column.offset * width, len(column) * width)


def _joined(parcels: list[memoryview], starts: NDArray[np.int64], lengths: NDArray[np.int64]) -> NDArray[Any]:
    _flat.join(parcels, starts, lengths, out := np.empty(lengths.sum(), np.uint8))
    return out


def _joined_texts(
    parcels: list[memoryview],
    heights: NDArray[np.int64],
    at_offsets: NDArray[np.int64],
    at_texts: NDArray[np.int64],
) -> list[NDArray[Any]]:
    """The offsets and the bytes. Each parcel's own offsets begin with 0."""
    offsets = np.zeros(heights.sum() + 1, np.int64)
    _flat.join(parcels, at_offsets + WORD, heights * WORD, offsets[1:])
    lengths = offsets[np.cumsum(heights)]
    offsets[1:] += np.repeat(np.cumsum(lengths) - lengths, heights)
    return [offsets, _joined(parcels, at_texts, lengths)]


def _number(data: memoryview, at: int, size: int) -> int:
    return int.from_bytes(data[at : at + size], "little", signed=True)


def _follow(data: memoryview, at: int) -> int:
    return at + _number(data, at, 4)


def _field(data: memoryview, table: int, index: int) -> int:
    """Where a field of a FlatBuffers table lies, according to the table's list of places."""
    return table + _number(data, table - _number(data, table, 4) + 4 + 2 * index, 2)
