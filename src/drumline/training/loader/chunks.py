"""Compresses a block's records chunk by chunk, so that any range of rows can still be read alone.

The compressed chunks are padded to one length, so a chunk's place follows from its number. If the rows
have a heap, each chunk's records are followed by its range in the block and its bytes. None of this is
recorded: a block that is made again may be stored in another form.
"""

import struct
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from drumline.data.stored_block import Chunking
from drumline.storage import compression
from drumline.training.loader.blocks import layout_of, read_note
from drumline.training.loader.plan import CHUNK_PARTS, Rules

LEAST_GAIN = 1.2
FEWEST_CHUNKS = 8  # Smaller blocks are mostly read in ranges that are shorter than a chunk.
MOST_LABELS = 2  # So are blocks with more sorted labels than this.
_STORED_SIZE = struct.Struct("<12xI")  # In Blosc's header.
_HEAP_RANGE = struct.Struct("<qq")


class Heap(NamedTuple):
    """A stretch of a block's heap."""

    start: int
    size: int
    stored: memoryview | list[memoryview]  # Plain, or in compressed parts that each begin with their range.

    def unpack(self, into: memoryview) -> None:
        if isinstance(self.stored, memoryview):
            into[:] = self.stored
            return
        for part in self.stored:
            if size := _HEAP_RANGE.unpack_from(part)[1]:
                compression.decompress(part[_HEAP_RANGE.size :], into[:size])
            into = into[size:]


class Cut(Struct, array_like=True, frozen=True, gc=False):
    """The records that are wanted from a range of stored bytes."""

    chunking: Chunking | None
    skipped: int  # In bytes of records, as is the next.
    length: int


def compress(rules: Rules, buffers: list[Any], note: bytes) -> tuple[list[Any], Chunking | None]:
    """Takes what `blocks.encode` gives. A block stays as it is if it would gain little."""
    columns, labels = read_note(note)
    layout, records, total = layout_of(columns), buffers[0], sum(map(len, buffers))
    if total < FEWEST_CHUNKS * rules.chunk_limit or any(label.values > MOST_LABELS for label in labels):
        return buffers, None
    width = layout.record.itemsize
    rows = int(rules.chunk_rows(len(records) // width, total))
    size = width * (max(1, rows // CHUNK_PARTS) if labels else rows)  # Sorted labels need short ranges.
    item_bytes = width if width < 256 else _widest_fields_item(layout.record)
    value_bytes = min((np.dtype(each.item_dtype or "u1").itemsize for each in layout.heap_columns), default=1)
    chunks = []
    for at in range(0, len(records), size):
        chunk = compression.compress(records[at : at + size], item_bytes)
        if layout.heap_columns:
            start, length = layout.heap_range(records[at : at + size])
            heap = buffers[1][start - len(records) :][:length]
            chunk += _HEAP_RANGE.pack(start, length) + (
                compression.compress(heap, value_bytes) if heap else b""
            )
        if len(chunk) * LEAST_GAIN > size * total / len(records):
            return buffers, None
        chunks.append(chunk)
    stride = max(map(len, chunks))
    return [chunk.ljust(stride, b"\0") for chunk in chunks], Chunking(size, stride)


def _widest_fields_item(record: np.dtype[np.void]) -> int:
    fields = (record[name] for name in record.names or ())
    return max(fields, key=lambda field: field.itemsize).base.itemsize


def locate(size: Any, stride: Any, offset: Any, length: Any) -> tuple[Any, Any, Any]:
    """Where these bytes of a block's records are stored, how many are there, and how many are then skipped.

    For numbers or arrays. The first two are of its `Chunking`, or 1 if it has none.
    """
    first, skipped = divmod(offset, size)
    return first * stride, -(-(skipped + length) // size) * stride, skipped


def heap_in(stored: memoryview, chunking: Chunking) -> Heap:
    """That of all the rows of these chunks."""
    chunks = [stored[at : at + chunking.stride] for at in range(0, len(stored), chunking.stride)]
    parts = [chunk[_STORED_SIZE.unpack_from(chunk)[0] :] for chunk in chunks]
    start, end = _HEAP_RANGE.unpack_from(parts[0])[0], sum(_HEAP_RANGE.unpack_from(parts[-1]))
    return Heap(start, end - start, parts)


def unpack(stored: memoryview, cut: Cut, into: memoryview) -> None:
    if cut.chunking is None:
        into[:] = stored
        return
    size, stride = cut.chunking
    for at, start in zip(range(0, len(stored), stride), range(-cut.skipped, cut.length, size), strict=True):
        if 0 <= start <= cut.length - size:
            compression.decompress(stored[at : at + stride], into[start : start + size])
        else:
            chunk = compression.decompress(stored[at : at + stride])
            into[max(0, start) : start + size] = chunk[max(0, -start) : cut.length - start]
