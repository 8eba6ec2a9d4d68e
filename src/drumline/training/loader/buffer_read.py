"""The bytes of one shuffle buffer, from asking the node for them to their columns."""

import math
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from drumline.protocol.store_messages import Range
from drumline.storage.object_client import Gathering, Store
from drumline.training.loader import chunks
from drumline.training.loader.blocks import Arrays, BlockLayout, layout_of
from drumline.training.loader.messages import LocatedBuffer, NextRows


class Scratch:
    """Memory for the records of two buffers: the one in use and the next. Fresh pages would be slow."""

    def __init__(self) -> None:
        self._areas = [np.empty(0, np.uint8)] * 2

    def take(self, size: int) -> memoryview:
        """Valid until the next call but one."""
        self._areas.reverse()
        if len(self._areas[0]) < size:
            self._areas[0] = np.empty(size + size // 8, np.uint8)
        return self._areas[0].data[:size]


class BufferRead:
    """Owns the reads of one buffer: first its records, then the heap ranges that they name."""

    def __init__(self, buffer: LocatedBuffer, answer: NextRows, scratch: Scratch, is_reread: bool) -> None:
        self.buffer = buffer
        self.columns, self.known_rows = answer.columns, answer.known_rows
        self.ends_answer = buffer is answer.buffers[-1]
        self.gathering: Gathering | None = None
        self._scratch, self._kept = scratch, buffer.at_home if is_reread else []
        self._layouts = [layout_of(segment.layout) for segment in buffer.segments]
        self._ranges = [each for segment in buffer.segments for each in segment.ranges]
        self._cuts = [cut for segment in buffer.segments for cut in segment.cuts]
        self.needs_heap = any(layout.heap_columns for layout in self._layouts)
        self._span = slice(None)  # Of what was gathered.
        self._records: list[NDArray[np.void]] = []
        self._is_compressed = any(cut.chunking for cut in self._cuts)
        self._unpacked: memoryview | None = None
        self._packed: deque[tuple[slice, chunks.Cut, slice]] = deque()  # From where to where, for each range.

    @staticmethod
    def start(store: Store, reads: Sequence["BufferRead"], is_ahead: bool) -> None:
        """In one gather, which asks each store once for all of them."""
        ranges, kept, end = list[Range](), list[int](), 0
        for read in reads:
            kept += [len(ranges) + at for at in read._kept]
            ranges += read._ranges
            read._span = slice(end, end := end + sum(each.length for each in read._ranges))
        gathering = store.gather(ranges, is_ahead, kept)
        for read in reads:
            read.gathering = gathering

    def advance(self, store: Store) -> None:
        """Go on to the heap, if that takes no waiting."""
        if self.needs_heap and self.gathering is not None and self.gathering.done():
            # Copied, since a store may not have room for the heap while the records are pinned.
            self._scratch = Scratch()
            self._records = self._split(memoryview(bytes(self._record_bytes())))
            self.needs_heap = False
            heap = self._heap_ranges()
            kept = [at for at, of_range in enumerate(heap) if of_range in self._kept]
            self.gathering, self._span = store.gather(list(heap.values()), False, kept), slice(None)

    @property
    def done(self) -> bool:
        return not self.needs_heap and self.gathering is not None and self.gathering.done()

    def unpack_ahead(self, share: float) -> None:
        """Decompress this share of the ranges that are left, if they are here."""
        if self._is_compressed and not self._records and self.done:
            self._unpack(share)

    def plain_records(self) -> tuple[BlockLayout, NDArray[np.void]] | None:
        """If the records hold all values, in the types that are wanted."""
        layout = self._layouts[0]
        if len(self._layouts) > 1 or layout.heap_columns or layout.columns != self.columns:
            return None
        return layout, np.frombuffer(self._record_bytes(), layout.record)

    def decode(self) -> list[Arrays]:
        heap, parts = self._gathered(), []
        by_segment = self._records or self._split(self._record_bytes())
        for layout, records in zip(self._layouts, by_segment, strict=True):
            arrays, heap = layout.decode(records, heap)
            parts.append(arrays)
        return parts

    def _gathered(self) -> memoryview:
        assert self.gathering is not None
        return self.gathering.result()[self._span]

    def _record_bytes(self) -> memoryview:
        return self._unpack(1) if self._is_compressed else self._gathered()

    def _unpack(self, share: float) -> memoryview:
        """Return the memory that is being filled."""
        stored = self._gathered()
        if self._unpacked is None:
            read = filled = 0
            for each, cut in zip(self._ranges, self._cuts, strict=True):
                source = slice(read, read := read + each.length)
                self._packed.append((source, cut, slice(filled, filled := filled + cut.length)))
            self._unpacked = self._scratch.take(filled)
        for _ in range(math.ceil(len(self._packed) * share)):
            source, cut, target = self._packed.popleft()
            chunks.unpack(stored[source], cut, self._unpacked[target])
        return self._unpacked

    def _split(self, data: memoryview) -> list[NDArray[np.void]]:
        records, at = [], 0
        for layout, segment in zip(self._layouts, self.buffer.segments, strict=True):
            size = sum(cut.length for cut in segment.cuts)
            records.append(np.frombuffer(data[at : at + size], layout.record))
            at += size
        return records

    def _heap_ranges(self) -> dict[int, Range]:
        """By the number of the range of records that names each."""
        ranges, first = {}, 0
        for layout, segment, records in zip(self._layouts, self.buffer.segments, self._records, strict=True):
            at = 0
            for number, each in enumerate(segment.ranges if layout.heap_columns else (), first):
                rows = each.length // layout.record.itemsize
                offset, length = layout.heap_range(records[at : at + rows])
                if length:
                    ranges[number] = Range(each.source, each.name, offset, length, each.second)
                at += rows
            first += len(segment.ranges)
        return ranges
