"""The bytes of one buffer, from asking the node for them to their columns."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from drumline.protocol.store_messages import Range
from drumline.storage.object_client import Gathering, Store
from drumline.training.loader.blocks import Arrays, Layout, layout_of
from drumline.training.loader.messages import LocatedBuffer, NextRows


class BufferRead:
    """One buffer on its way here: first its records, then the heap ranges that they name."""

    def __init__(self, buffer: LocatedBuffer, answer: NextRows) -> None:
        self.buffer = buffer
        self.columns, self.known_rows = answer.columns, answer.known_rows
        self.ends_answer = buffer is answer.buffers[-1]
        self.gathering: Gathering | None = None
        self._layouts = [layout_of(segment.layout) for segment in buffer.segments]
        self.needs_heap = any(layout.heap_columns for layout in self._layouts)
        self._span = slice(None)  # Of what was gathered.
        self._records: list[NDArray[np.void]] = []

    @staticmethod
    def start(store: Store, reads: Sequence["BufferRead"], is_ahead: bool) -> None:
        """In one gather, which asks each store once for all of them."""
        ranges, end = list[Range](), 0
        for read in reads:
            ranges += (own := [each for segment in read.buffer.segments for each in segment.ranges])
            read._span = slice(end, end := end + sum(each.length for each in own))
        gathering = store.gather(ranges, is_ahead)
        for read in reads:
            read.gathering = gathering

    def advance(self, store: Store) -> None:
        """Go on to the heap, if that takes no waiting."""
        if self.needs_heap and self.gathering is not None and self.gathering.done():
            # Copied, since a store may not have room for the heap while the records are pinned.
            self._records = self._split(memoryview(bytes(self._data())))
            self.needs_heap = False
            self.gathering, self._span = store.gather(self._heap_ranges()), slice(None)

    @property
    def done(self) -> bool:
        return not self.needs_heap and self.gathering is not None and self.gathering.done()

    def plain_records(self) -> tuple[Layout, NDArray[np.void]] | None:
        """If the records hold all values, in the types that are wanted."""
        layout = self._layouts[0]
        if len(self._layouts) > 1 or layout.heap_columns or layout.columns != self.columns:
            return None
        return layout, np.frombuffer(self._data(), layout.record)

    def decode(self) -> list[Arrays]:
        data = self._data()
        parts = []
        for layout, records in zip(self._layouts, self._records or self._split(data), strict=True):
            arrays, data = layout.decode(records, data)
            parts.append(arrays)
        return parts

    def _data(self) -> memoryview:
        assert self.gathering is not None
        return self.gathering.result()[self._span]

    def _split(self, data: memoryview) -> list[NDArray[np.void]]:
        records, at = [], 0
        for layout, segment in zip(self._layouts, self.buffer.segments, strict=True):
            size = sum(each.length for each in segment.ranges)
            records.append(np.frombuffer(data[at : at + size], layout.record))
            at += size
        return records

    def _heap_ranges(self) -> list[Range]:
        ranges = []
        for layout, segment, records in zip(self._layouts, self.buffer.segments, self._records, strict=True):
            at = 0
            for each in segment.ranges if layout.heap_columns else ():
                rows = each.length // layout.record.itemsize
                offset, length = layout.heap_range(records[at : at + rows])
                if length:
                    ranges.append(Range(each.source, each.name, offset, length))
                at += rows
        return ranges
