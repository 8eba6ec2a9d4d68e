"""Turns a position in one epoch's plan into byte ranges in the stores."""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from itertools import groupby, islice
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from drumline.data.block_stream import Block
from drumline.protocol.store_messages import Range
from drumline.training.loader import chunks, resizing
from drumline.training.loader.assignment import Numbers, ShuffleBuffer, WindowAssignment, assign
from drumline.training.loader.blocks import Columns, layout_of, read_note, same_types
from drumline.training.loader.messages import BufferPart, LocatedBuffer, NextRows, Segment
from drumline.training.loader.plan import EpochPlan, share_of

T = TypeVar("T")
_Wanted = tuple[ShuffleBuffer, BufferPart | None]

BUFFERS_PER_ANSWER = 16
RANGES_PER_ANSWER = 8192  # No buffer is added past this many, since the driver's loop encodes the answer.
WINDOWS_KEPT = 16  # A new replica of a rank reads this far behind the others.
BLOCKS_KEPT = 2**15  # In a window with more, a block is too small to be in many ranks' answers.


class Places:
    """Where a window's blocks were at one moment. A block is looked up when it is first needed."""

    def __init__(self, by_partition: dict[int, Sequence[Block] | None]) -> None:
        self.partitions, self._by_partition = by_partition.keys(), by_partition

    @cached_property
    def _table(self) -> tuple[Numbers, Numbers, Numbers, NDArray[np.object_]]:
        """The partitions in order, with each one's first row in the other two, which have one for a block."""
        partitions = sorted(self.partitions)
        firsts = np.cumsum([0, *(len(self._by_partition[each] or ()) for each in partitions)])
        return np.array(partitions), firsts, np.zeros((firsts[-1], 3), np.int64), np.empty(firsts[-1], object)

    def locate(self, buffers: Sequence[ShuffleBuffer]) -> list[LocatedBuffer]:
        """All at once, since NumPy's calls cost more than one buffer's ranges."""
        partitions, blocks, starts, stops = np.hstack([each.ranges for each in buffers]).astype(np.int64)
        (widths, sizes, strides), (sources, names, seconds, chunkings, layouts) = self._find(
            partitions, blocks
        )
        lengths = (stops - starts) * widths
        offsets, stored, skipped = chunks.locate(sizes, strides, starts * widths, lengths)
        ranges = list(map(Range, sources, names, offsets.tolist(), stored.tolist(), seconds))
        cuts = list(map(chunks.Cut, chunkings, skipped.tolist(), lengths.tolist()))
        located, at = [], 0
        for first_row, rows, size, own, at_home in buffers:
            segments = []
            for layout, run in groupby(layouts[at : at + own.shape[1]]):
                end = at + len(list(run))
                segments.append(Segment(layout, ranges[at:end], cuts[at:end]))
                at = end
            located.append(LocatedBuffer(first_row, rows, size, segments, at_home))
        return located

    def _find(self, partitions: Numbers, blocks: Numbers) -> tuple[Numbers, Iterator[tuple[Any, ...]]]:
        in_order, firsts, numbers, words = self._table
        rows = firsts[in_order.searchsorted(partitions)] + blocks
        for at in np.flatnonzero(numbers[rows, 0] == 0).tolist():
            block = (self._by_partition[int(partitions[at])] or ())[int(blocks[at])]
            layout, _ = read_note(block.layout)
            numbers[rows[at]] = layout_of(layout).record.itemsize, *(block.chunking or (1, 1))
            words[rows[at]] = block.source, block.name, block.second, block.chunking, layout
        found = numbers[rows].T, zip(*words[rows].tolist(), strict=True)
        if len(words) > BLOCKS_KEPT:
            numbers[rows], words[rows] = 0, None
        return found


class Locator:
    """Owns one epoch's recent window assignments and its column types.

    An answer's rows and types depend only on the plan and the position, so a restarted rank gets the same.
    """

    def __init__(self, plan: EpochPlan, blocks_of: Callable[[int], Sequence[Block] | None]) -> None:
        self._plan = plan
        self._blocks_of = blocks_of
        self._places: dict[int, Places] = {}  # By window. The rest belong to the thread that answers.
        self._assignments: dict[int, WindowAssignment] = {}
        self._layouts: set[bytes] = set()
        self._columns: list[Columns | None] = [None]  # Before each window, the types so far.

    def forget(self, partitions: Sequence[int]) -> None:
        """These have been made, moved or lost."""
        self._places = {
            at: each for at, each in self._places.items() if each.partitions.isdisjoint(partitions)
        }

    def next_rows(
        self, rank: int, row: int, resizes: resizing.Resizes = (), workers: int | None = None
    ) -> Callable[[], NextRows]:
        """The row's window must be ready, or the row must lie past the end of a complete plan.

        After `resizes`, rows are those of the streams of the gang that has `workers` now.

        This only notes what may change. The returned function does the work, which grows with the window's
        blocks and bytes. Another thread may call such functions, one at a time.
        """
        plan, finished = self._plan, resizing.rows_before(resizes)
        workers = workers or plan.rules.workers
        index = plan.window_at(finished + row * workers + rank)
        places = _kept(self._places, index, self._places_in) if index < len(plan.windows) else None
        known_rows = max(0, plan.forming.first_index - finished)
        end = share_of(known_rows, rank, workers) if plan.complete else math.inf
        last_window = min(index, len(plan.windows) - 1)

        def answer() -> NextRows:
            wanted = (
                self._parts(index, rank, row, resizes, workers) if resizes else self._whole(index, rank, row)
            )
            buffers = _answer_with(places, wanted) if places else []
            next_row = buffers[-1].first_row + buffers[-1].rows if buffers else row
            columns = self._columns_through(last_window)
            return NextRows(buffers, columns, known_rows // workers, known_rows if next_row >= end else None)

        return answer

    def _places_in(self, index: int) -> Places:
        window = self._plan.windows[index]
        partitions = self._plan.order[window.start : window.stop]
        return Places({each: self._blocks_of(each) for each in partitions})

    def _whole(self, index: int, rank: int, row: int) -> Iterator[_Wanted]:
        for buffer in self._assignment(index).buffers(rank, row):
            yield buffer, None

    def _parts(
        self, index: int, rank: int, row: int, resizes: resizing.Resizes, workers: int
    ) -> Iterator[_Wanted]:
        """After a resize. A part's bounds do not depend on `row`, so a restart gets the same batches."""
        window = self._plan.windows[index]
        share = resizing.share_in(window, resizes, workers, rank)
        at = share.start
        for owner, start, stop in resizing.sources(window, resizes, workers, share):
            shift, at = at - start, at + stop - start
            if at <= row:
                continue
            for buffer in self._assignment(index).buffers(owner, max(start, row - shift)):
                if (first := max(start, buffer.first_row)) >= stop:
                    break
                rows = min(stop, buffer.first_row + buffer.rows) - first
                part = BufferPart(owner, buffer.rows, first - buffer.first_row)
                yield buffer._replace(first_row=first + shift, rows=rows, at_home=[]), part

    def _assignment(self, index: int) -> WindowAssignment:
        return _kept(self._assignments, index, partial(assign, self._plan))

    def _columns_through(self, index: int) -> Columns:
        """Types depend on the plan alone, so that a resumed run gets the same ones."""
        for window in self._plan.windows[len(self._columns) - 1 : index + 1]:
            columns = self._columns[-1]
            notes = (
                block.layout for _, shapes in self._plan.shapes(window) for block in shapes if block.rows
            )
            for layout, _ in map(read_note, notes):
                if layout not in self._layouts:
                    columns = same_types(columns, layout_of(layout).columns)
                    self._layouts.add(layout)
            self._columns.append(columns)
        return self._columns[index + 1] or ()


def _answer_with(places: Places, wanted: Iterator[_Wanted]) -> list[LocatedBuffer]:
    chosen, ranges = [], 0
    for each in islice(wanted, BUFFERS_PER_ANSWER):
        chosen.append(each)
        if (ranges := ranges + each[0].ranges.shape[1]) >= RANGES_PER_ANSWER:
            break
    located = places.locate([buffer for buffer, _ in chosen]) if chosen else []
    for buffer, (_, part) in zip(located, chosen, strict=True):
        buffer.part = part
    return located


def _kept(by_window: dict[int, T], index: int, make: Callable[[int], T]) -> T:
    if index not in by_window:
        if len(by_window) == WINDOWS_KEPT:
            del by_window[next(iter(by_window))]
        by_window[index] = make(index)
    return by_window[index]
