"""Turns a position in one epoch's plan into byte ranges in the stores."""

from collections.abc import Callable
from functools import partial
from itertools import islice

from drumline.data.block_stream import Block
from drumline.training.loader import chunks
from drumline.training.loader.assignment import RowRange, ShuffleBuffer, WindowAssignment, assign
from drumline.training.loader.blocks import Columns, layout_of
from drumline.training.loader.messages import LocatedBuffer, NextRows, Segment
from drumline.training.loader.plan import EpochPlan
from drumline.training.loader.versions import BLOCK_FORMATS

BUFFERS_PER_ANSWER = 16
ASSIGNMENTS_KEPT = 4


class Locator:
    def __init__(self, plan: EpochPlan, blocks_of: Callable[[int], list[Block]]) -> None:
        self._plan = plan
        self._blocks_of = blocks_of
        self._format = BLOCK_FORMATS[plan.rules.version]
        self._assignments: dict[int, WindowAssignment] = {}
        self._layouts: set[bytes] = set()
        self._columns: list[Columns | None] = [None]  # Before each window, the types so far.

    def next_rows(self, rank: int, row: int) -> NextRows:
        """The row's window must be ready, or the row must lie past the end of a complete plan."""
        plan, rules = self._plan, self._plan.rules
        index = plan.window_at(row * rules.workers + rank)
        buffers = []
        if index < len(plan.windows):
            assignment = self._assignment(index)
            next_buffers = islice(assignment.buffers(rank, row), BUFFERS_PER_ANSWER)
            buffers = [self._locate(buffer, partial(assignment.is_at_home, rank)) for buffer in next_buffers]
            row = buffers[-1].first_row + buffers[-1].rows
        known_rows = plan.forming.first_index
        ended = plan.complete and row >= rules.rows_below(known_rows, rank)
        columns = self._columns_through(min(index, len(plan.windows) - 1))
        return NextRows(buffers, columns, known_rows // rules.workers, known_rows if ended else None)

    def _assignment(self, index: int) -> WindowAssignment:
        if index not in self._assignments:
            if len(self._assignments) == ASSIGNMENTS_KEPT:
                del self._assignments[next(iter(self._assignments))]
            self._assignments[index] = assign(self._plan, index)
        return self._assignments[index]

    def _locate(self, buffer: ShuffleBuffer, is_at_home: Callable[[RowRange, Block], bool]) -> LocatedBuffer:
        segments, at_home = list[Segment](), list[int]()
        for number, rows in enumerate(buffer.ranges):
            block = self._blocks_of(rows.partition)[rows.block]
            layout, _ = self._format.read_note(block.layout)
            if not segments or segments[-1].layout != layout:
                segments.append(Segment(layout, [], []))
            width = layout_of(layout).record.itemsize
            stored, cut = chunks.locate(block, rows.start * width, (rows.stop - rows.start) * width)
            segments[-1].ranges.append(stored)
            segments[-1].cuts.append(cut)
            if is_at_home(rows, block):
                at_home.append(number)
        return LocatedBuffer(buffer.first_row, buffer.rows, buffer.size, segments, at_home)

    def _columns_through(self, index: int) -> Columns:
        """Types depend on the plan alone, so that a resumed run gets the same ones."""
        for window in self._plan.windows[len(self._columns) - 1 : index + 1]:
            columns = self._columns[-1]
            for _, _, block in self._plan.blocks(window):
                layout, _ = self._format.read_note(block.layout)
                if layout not in self._layouts:
                    columns = self._format.merge_columns(columns, layout_of(layout).columns)
                    self._layouts.add(layout)
            self._columns.append(columns)
        return self._columns[index + 1] or ()
