"""Compresses a block's records chunk by chunk, so that any range of rows can still be read alone.

The compressed chunks are padded to one length, so a chunk's place follows from its number. None of this is
recorded: a block that is made again may be stored in another form.
"""

from typing import Any

import numpy as np
from msgspec import Struct

from drumline.data.stored_block import Block, Chunking
from drumline.protocol.store_messages import Range
from drumline.storage import compression
from drumline.training.loader.blocks import layout_of, read_note
from drumline.training.loader.plan import CHUNK_PARTS, Rules

LEAST_GAIN = 1.2
FEWEST_CHUNKS = 8  # Smaller blocks are mostly read in ranges that are shorter than a chunk.
MOST_LABELS = 2  # So are blocks with more sorted labels than this.


class Cut(Struct, array_like=True, frozen=True, gc=False):
    """The records that are wanted from a range of stored bytes."""

    chunking: Chunking | None
    skipped: int  # In bytes of records, as is the next.
    length: int


def compress(rules: Rules, buffers: list[Any], note: bytes) -> tuple[list[Any], Chunking | None]:
    """Takes what `blocks.encode` gives. A block stays as it is if it has a heap, or would gain little."""
    columns, labels = read_note(note)
    layout, records = layout_of(columns), buffers[0]
    if layout.heap_columns or len(records) < FEWEST_CHUNKS * rules.chunk_limit:
        return buffers, None
    if any(label.values > MOST_LABELS for label in labels):
        return buffers, None
    width = layout.record.itemsize
    rows = int(rules.chunk_rows(len(records) // width, len(records)))
    size = width * (max(1, rows // CHUNK_PARTS) if labels else rows)  # Sorted labels need short ranges.
    item_bytes = width if width < 256 else _widest_fields_item(layout.record)
    chunks = []
    for at in range(0, len(records), size):
        chunks.append(compression.compress(records[at : at + size], item_bytes))
        if len(chunks[-1]) * LEAST_GAIN > size:
            return buffers, None
    stride = max(map(len, chunks))
    return [chunk.ljust(stride, b"\0") for chunk in chunks], Chunking(size, stride)


def _widest_fields_item(record: np.dtype[np.void]) -> int:
    fields = (record[name] for name in record.names or ())
    return max(fields, key=lambda field: field.itemsize).base.itemsize


def locate(block: Block, offset: int, length: int) -> tuple[Range, Cut]:
    """Where these bytes of a block's records are stored."""
    if block.chunking is None:
        return Range(block.source, block.name, offset, length, block.second), Cut(None, 0, length)
    size, stride = block.chunking
    first, skipped = divmod(offset, size)
    count = -(-(skipped + length) // size)
    stored = Range(block.source, block.name, first * stride, count * stride, block.second)
    return stored, Cut(block.chunking, skipped, length)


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
