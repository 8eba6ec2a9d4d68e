"""The bytes of one shuffle buffer, from asking the node for them to their records and heap."""

import contextlib
import mmap
from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from drumline.errors import Error
from drumline.protocol.store_messages import Range
from drumline.storage.object_client import Gathering, Store
from drumline.training.loader import chunks
from drumline.training.loader.blocks import Records, layout_of
from drumline.training.loader.messages import LocatedBuffer, NextRows
from drumline.training.loader.read_ahead import Group

HUGE_PAGE_BYTES = 2 * 2**20
_NO_BYTES = memoryview(b"")


class Scratch:
    """Memory for two buffers: the one in use and the next. Fresh or small pages would be slow."""

    def __init__(self) -> None:
        self._areas = [_NO_BYTES] * 2

    def take(self, size: int) -> memoryview:
        """Valid until the next call but one."""
        self._areas.reverse()
        if len(self._areas[0]) < size:
            area = mmap.mmap(-1, size + -size % HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
            with contextlib.suppress(OSError):
                area.madvise(mmap.MADV_HUGEPAGE)
            self._areas[0] = memoryview(area)
        return self._areas[0][:size]


class BufferRead:
    """Owns the reads of one buffer. The heaps of plain blocks take a second, since the records name them."""

    def __init__(
        self, buffer: LocatedBuffer, answer: NextRows, epoch: int, scratch: Scratch, is_reread: bool
    ) -> None:
        self.buffer, self.epoch = buffer, epoch
        self.columns, self.known_rows = answer.columns, answer.known_rows
        self.ends_answer = buffer is answer.buffers[-1]
        self.gathering: Gathering | None = None
        self.may_be_refused = False
        self._scratch, self._kept = scratch, buffer.at_home if is_reread else []
        self._ranges, self._cuts, self._layouts = [], [], []
        self.needs_heap = self._has_heap = False
        for segment in buffer.segments:
            self._ranges += segment.ranges
            self._cuts += segment.cuts
            self._layouts += [layout := layout_of(segment.layout)] * len(segment.cuts)
            if layout.heap_columns:
                self._has_heap = True
                self.needs_heap |= not all(cut.chunking for cut in segment.cuts)
        # How many ranges are yet to be unpacked. Plain records are read where the node put them.
        self._left = len(self._cuts) if self._has_heap or any(cut.chunking for cut in self._cuts) else 0
        self._starts = list(accumulate([each.length for each in self._ranges], initial=0))
        self._offset = 0  # In what was gathered.
        self._copied: memoryview | None = None
        self._plain_heaps: dict[int, Range] = {}  # By the number of the range of records that names each.
        self._memory: memoryview | None = None

    @staticmethod
    def start(store: Store, reads: Sequence["BufferRead"], group: Group) -> Gathering:
        """In one gather, which asks each store once for all of them."""
        ranges, kept, end = list[Range](), list[int](), 0
        for read in reads:
            kept += [len(ranges) + at for at in read._kept]
            ranges += read._ranges
            read._offset, end = end, end + read._starts[-1]
        gathering = store.gather(ranges, group.is_ahead, kept, group.is_spare)
        for read in reads:
            read.gathering, read.may_be_refused = gathering, group.is_spare
        return gathering

    def advance(self, store: Store) -> None:
        """Go on to the heap, if that takes no waiting."""
        if not (self.needs_heap and self.gathering is not None and self.gathering.done()):
            return
        # Copied, since a store may not have room for the heap while the records are pinned.
        self._copied = stored = memoryview(bytes(self._stored()))
        for at, (each, layout) in enumerate(zip(self._ranges, self._layouts, strict=True)):
            if layout.heap_columns and not self._cuts[at].chunking:
                span = layout.heap_range(stored[self._starts[at] : self._starts[at + 1]])
                self._plain_heaps[at] = Range(each.source, each.name, *span, each.second)
        heap = {at: each for at, each in self._plain_heaps.items() if each.length}
        kept = [at for at, of_range in enumerate(heap) if of_range in self._kept]
        self.gathering, self.needs_heap = store.gather(list(heap.values()), False, kept), False

    @property
    def done(self) -> bool:
        is_last_read = not (self.needs_heap or self.may_be_refused)
        return is_last_read and self.gathering is not None and self.gathering.done()

    def has_arrived(self) -> bool:
        try:
            return self.done and self._gathered() is not None
        except Error:
            return False

    def unpack_ahead(self, share: float) -> None:
        """Unpack this share of the ranges that are left, if they are here."""
        if (count := round(self._left * share)) and (self._memory is not None or self.done):
            self._unpack(count)

    def records(self) -> list[Records]:
        """For each segment."""
        if self._left:
            self._unpack(self._left)
        data, found = self._memory or self._stored(), []
        heap = data[self._heap_starts[0] :] if self._has_heap else _NO_BYTES
        for segment in self.buffer.segments:
            layout, size = layout_of(segment.layout), sum([cut.length for cut in segment.cuts])
            found.append(Records(layout, np.frombuffer(data[:size], layout.record), heap))
            data = data[size:]
        return found

    def _gathered(self) -> memoryview:
        assert self.gathering is not None
        return self.gathering.result()

    def _stored(self) -> memoryview:
        return self._copied or self._gathered()[self._offset : self._offset + self._starts[-1]]

    def _lay_out(self) -> memoryview:
        """All the records, and then each range's heap."""
        stored, rest = self._stored(), self._gathered()
        self._sources = list(map(stored.__getitem__, map(slice, self._starts, self._starts[1:])))
        self._record_starts = list(accumulate([cut.length for cut in self._cuts], initial=0))
        self._heaps: list[chunks.Heap] = []
        for at, layout in enumerate(self._layouts if self._has_heap else ()):
            if plain := self._plain_heaps.get(at):
                heap, rest = (
                    chunks.Heap(plain.offset, plain.length, rest[: plain.length]),
                    rest[plain.length :],
                )
            elif layout.heap_columns and (chunking := self._cuts[at].chunking):
                heap = chunks.heap_in(self._sources[at], chunking)
            else:
                heap = chunks.Heap(0, 0, _NO_BYTES)
            self._heaps.append(heap)
        self._heap_starts = list(
            accumulate([each.size for each in self._heaps], initial=self._record_starts[-1])
        )
        return self._scratch.take(self._heap_starts[-1])

    def _unpack(self, count: int) -> None:
        self._memory = memory = self._memory or self._lay_out()
        first, starts, heaps = len(self._cuts) - self._left, self._record_starts, self._heap_starts
        for at in range(first, first + count):
            chunks.unpack(self._sources[at], self._cuts[at], records := memory[starts[at] : starts[at + 1]])
            if self._layouts[at].heap_columns:
                self._heaps[at].unpack(memory[heaps[at] : heaps[at + 1]])
                self._layouts[at].move_heap(records, heaps[at] - heaps[0] - self._heaps[at].start)
            self._left -= 1
