"""Turns a position in one epoch's plan into byte ranges in the stores."""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from itertools import islice
from typing import TypeVar

from drumline.data.block_stream import Block
from drumline.training.loader import chunks, resizing
from drumline.training.loader.assignment import ShuffleBuffer, WindowAssignment, assign
from drumline.training.loader.blocks import Columns, layout_of, read_note, same_types
from drumline.training.loader.messages import BufferPart, LocatedBuffer, NextRows, Segment
from drumline.training.loader.plan import EpochPlan, share_of

T = TypeVar("T")

BUFFERS_PER_ANSWER = 16
RANGES_PER_ANSWER = 8192  # No buffer is added past this many, since the driver's loop encodes the answer.
WINDOWS_KEPT = 16  # A new replica of a rank reads this far behind the others.
BLOCKS_KEPT = 4096  # Of each window. A large block is in every rank's answer.


class Places:
    """Where a window's blocks were at one moment."""

    def __init__(self, by_partition: dict[int, Sequence[Block] | None]) -> None:
        @lru_cache(BLOCKS_KEPT)
        def find(partition: int, index: int) -> tuple[Block, bytes, int]:
            """The block, its layout and the bytes of a record."""
            blocks = by_partition[partition]
            assert blocks is not None
            layout, _ = read_note((block := blocks[index]).layout)
            return block, layout, layout_of(layout).record.itemsize

        self.partitions, self._find = by_partition.keys(), find

    def locate(self, buffer: ShuffleBuffer) -> LocatedBuffer:
        segments = list[Segment]()
        for rows in buffer.ranges:
            block, layout, width = self._find(rows.partition, rows.block)
            if not segments or segments[-1].layout != layout:
                segments.append(Segment(layout, [], []))
            stored, cut = chunks.locate(block, rows.start * width, (rows.stop - rows.start) * width)
            segments[-1].ranges.append(stored)
            segments[-1].cuts.append(cut)
        return LocatedBuffer(buffer.first_row, buffer.rows, buffer.size, segments, buffer.at_home)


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
        located: Iterator[LocatedBuffer] = iter(())
        if index < len(plan.windows):
            places = _kept(self._places, index, self._places_in)
            located = (
                self._parts(places, index, rank, row, resizes, workers)
                if resizes
                else self._whole(places, index, rank, row)
            )
        known_rows = max(0, plan.forming.first_index - finished)
        end = share_of(known_rows, rank, workers) if plan.complete else math.inf
        last_window = min(index, len(plan.windows) - 1)

        def answer() -> NextRows:
            buffers, ranges, next_row = [], 0, row
            for buffer in islice(located, BUFFERS_PER_ANSWER):
                buffers.append(buffer)
                next_row = buffer.first_row + buffer.rows
                ranges += sum(len(segment.ranges) for segment in buffer.segments)
                if ranges >= RANGES_PER_ANSWER:
                    break
            columns = self._columns_through(last_window)
            return NextRows(buffers, columns, known_rows // workers, known_rows if next_row >= end else None)

        return answer

    def _places_in(self, index: int) -> Places:
        window = self._plan.windows[index]
        partitions = self._plan.order[window.start : window.stop]
        return Places({each: self._blocks_of(each) for each in partitions})

    def _whole(self, places: Places, index: int, rank: int, row: int) -> Iterator[LocatedBuffer]:
        yield from map(places.locate, self._assignment(index).buffers(rank, row))

    def _parts(
        self, places: Places, index: int, rank: int, row: int, resizes: resizing.Resizes, workers: int
    ) -> Iterator[LocatedBuffer]:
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
                located = places.locate(buffer._replace(at_home=[]))
                located.part = BufferPart(owner, buffer.rows, first - buffer.first_row)
                located.first_row = first + shift
                located.rows = min(stop, buffer.first_row + buffer.rows) - first
                yield located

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


def _kept(by_window: dict[int, T], index: int, make: Callable[[int], T]) -> T:
    if index not in by_window:
        if len(by_window) == WINDOWS_KEPT:
            del by_window[next(iter(by_window))]
        by_window[index] = make(index)
    return by_window[index]
