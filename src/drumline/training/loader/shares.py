"""Turns a position in one epoch's plan into byte ranges in the stores."""

from collections.abc import Callable
from itertools import islice

from drumline.data.block_stream import Block
from drumline.protocol.store_messages import Range
from drumline.training.loader.blocks import Columns, layout_of
from drumline.training.loader.messages import LocatedHand, Segment, Share
from drumline.training.loader.plan import Deal, EpochPlan, Hand
from drumline.training.loader.versions import BLOCK_FORMATS

HANDS_PER_SHARE = 16
DEALS_KEPT = 4


class Dealer:
    def __init__(self, plan: EpochPlan[Block], blocks_of: Callable[[int], list[Block]]) -> None:
        self._plan = plan
        self._blocks_of = blocks_of
        self._format = BLOCK_FORMATS[plan.rules.version]
        self._deals: dict[int, Deal] = {}
        self._layouts: set[bytes] = set()
        self._columns: list[Columns | None] = [None]  # Before each window, the types so far.

    def share(self, rank: int, row: int) -> Share:
        """The row's window must be ready, or the row must lie past the end of a complete plan."""
        plan, rules = self._plan, self._plan.rules
        index = plan.window_at(row * rules.workers + rank)
        hands = []
        if index < len(plan.windows):
            hands = [
                self._locate(hand) for hand in islice(self._deal(index).hands(rank, row), HANDS_PER_SHARE)
            ]
            row = hands[-1].first_row + hands[-1].rows
        known_rows = plan.forming.first_seat
        ended = plan.complete and row >= rules.rows_below(known_rows, rank)
        columns = self._columns_through(min(index, len(plan.windows) - 1))
        return Share(hands, columns, known_rows // rules.workers, known_rows if ended else None)

    def _deal(self, index: int) -> Deal:
        if index not in self._deals:
            if len(self._deals) == DEALS_KEPT:
                del self._deals[next(iter(self._deals))]
            self._deals[index] = Deal(self._plan, index)
        return self._deals[index]

    def _locate(self, hand: Hand) -> LocatedHand:
        segments: list[Segment] = []
        for partition, index, start, stop in hand.runs:
            block = self._blocks_of(partition)[index]
            layout, _ = self._format.read_note(block.layout)
            if not segments or segments[-1].layout != layout:
                segments.append(Segment(layout, []))
            width = layout_of(layout).record.itemsize
            segments[-1].ranges.append(Range(block.source, block.name, start * width, (stop - start) * width))
        return LocatedHand(hand.first_row, hand.rows, hand.size, segments)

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
