"""Which partitions to have ready and which to let go, given where the readers are. It does no I/O."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from drumline.data.stored_block import Block, Shape
from drumline.training.loader.blocks import Labels
from drumline.training.loader.plan import MB, EpochPlan, Rules

MOST_DEMANDED = 8192
# Until a rank has begun. More tasks would keep the driver from starting the members.
MOST_BEFORE_START = 1024
BLOCKS_PER_TURN = 512  # About 5 ms of planning.
PAST_THE_END = 2**62  # The row that a gang awaits when it wants to know how many there are.
# A window is read only once it is whole, so the budget stretches this far if that completes the next one.
STRETCH = 1.5
GUESSED_PARTITION_BYTES = 16 * MB  # Until one has been seen.


class EpochRow(NamedTuple):
    epoch: int
    row_index: int


class PrefetchPolicy:
    """Owns the ranks' positions and the epochs' plans. It always demands the rows that a rank waits for.

    Rows that another pass will read are made as fast as possible, and spill if they must. Rows that are read
    once are made only a budget of bytes ahead of the slowest rank, and released behind it.
    """

    def __init__(
        self,
        rules: Rules,
        blocks_of: Callable[[int], Sequence[Block] | None],
        labels_of: Callable[[Shape], Labels],
        began_with: Mapping[int, int] | None = None,
    ) -> None:
        self._rules, self._began_with = rules, began_with or {}
        self.partitions: int | None = None  # Must be set before asking for a plan or for orders.
        self._blocks_of, self._labels_of = blocks_of, labels_of
        self._plans: dict[int, EpochPlan] = {}
        self._positions = dict.fromkeys(range(rules.workers), EpochRow(0, 0))  # By reader.
        self._awaited: dict[int, EpochRow] = {}
        self._urgent: tuple[EpochRow, EpochRow, int | None] | None = None  # A cache of `_urgent_span`.
        self._told_epochs = False
        self._epochs: int | None = None
        self._demanded = (-1, 0, 0)  # An epoch, and a stretch of its order that may run into the next one's.
        self._counted: tuple[int, int] | None = None  # An epoch, and roughly how much of it was known.
        self._allowance = BLOCKS_PER_TURN
        self.rows: int | None = None  # In each epoch, once a plan has been completed.
        # Rows that were kept for the last epoch stay through it, since a restart goes back for some.
        self.keeps_all = False
        self.may_keep_all = True  # If not, every epoch is treated like a last one.
        self._released: tuple[Sequence[int], int] = (), 0  # An epoch's order, and how much of it.
        self._wanted: list[int] = []
        self._told = EpochRow(0, 0)  # The furthest position whose window a reader may be reading ahead.
        self.window_length = 0  # Of the slowest reader's, in partitions. The demand begins with it.
        # A reader reports a window's end as it begins the last buffer, so the gang may still be in this one.
        self.window_behind: Sequence[int] = ()

    def workers_in(self, epoch: int) -> int:
        """The size of the gang that began the epoch, which settles its plan."""
        return self._began_with.get(epoch, self._rules.workers)

    def begin_turn(self) -> None:
        """Plans grow only a little in each turn, so that ranks get answers while a large one is made."""
        self._allowance = BLOCKS_PER_TURN

    @property
    def needs_turn(self) -> bool:
        """Whether a plan may be shorter than what is known of the partitions allows."""
        return self._allowance <= 0

    def plan(self, epoch: int) -> EpochPlan:
        if epoch not in self._plans:
            assert self.partitions is not None
            rules = replace(self._rules, workers=self.workers_in(epoch))
            self._plans[epoch] = EpochPlan(rules, epoch, self.partitions, self._blocks_of, self._labels_of)
        plan = self._plans[epoch]
        self._allowance -= plan.extend(self._allowance)
        if plan.complete:
            self.rows = plan.forming.first_index
        return plan

    def keeps(self, epoch: int) -> bool:
        return epoch in self._plans

    def restart(self, position: EpochRow) -> None:
        self._positions = dict.fromkeys(range(self._rules.workers), position)
        self._awaited.clear()
        self._told = position
        self._urgent = None

    def add_reader(self, reader: int) -> None:
        """A replica of a rank. It is about to read from where the slowest reader is, or later."""
        self._positions[reader] = min(self._positions.values())

    def drop_reader(self, reader: int) -> None:
        self._positions.pop(reader, None)
        self._awaited.pop(reader, None)
        self._urgent = None

    def reached(self, reader: int, position: EpochRow, epochs: int | None) -> None:
        if reader not in self._positions:
            return
        self._positions[reader] = position
        self._urgent = None
        self._told_epochs, self._epochs = True, epochs

    def told(self, position: EpochRow) -> None:
        self._told = max(self._told, position)

    def awaits(self, rank: int, position: EpochRow | None) -> None:
        """A rank cannot go on without the rows at this position, or with None, it can again."""
        if position is not None:
            self._awaited[rank] = position
            self._urgent = None
        elif self._awaited.pop(rank, None):
            self._urgent = None

    @property
    def starved(self) -> bool:
        return bool(self._awaited)

    @property
    def is_read_once(self) -> bool | None:
        """None until a rank has said."""
        return (self._epochs == 1 or not self.may_keep_all) if self._told_epochs else None

    def orders(self, budget_bytes: int) -> tuple[list[int] | None, list[int]]:
        """The partitions to demand, most urgent first, or None if as before. Then those to release.

        Whatever the budget, the demand covers the slowest rank's window and each awaited position's.
        While rows are counted, it also covers the next partitions that have never been made.
        """
        self._urgent = slowest, furthest, counted_epoch = self._urgent or self._urgent_span()
        self._plans = {epoch: plan for epoch, plan in self._plans.items() if epoch >= slowest.epoch}
        plan = self.plan(slowest.epoch)
        window = plan.window_at(slowest.row_index)
        if window == len(plan.windows) and self.needs_turn:
            return None, []
        start = plan.windows[window].start if window < len(plan.windows) else plan.forming.start
        self.window_length = self._needed(slowest, plan.epoch) - start
        if window:
            self.window_behind = plan.order[plan.windows[window - 1].start : start]

        read_again = self._told_epochs and (self._epochs is None or plan.epoch + 1 < self._epochs)
        read_again &= self.may_keep_all
        self.keeps_all |= read_again
        stop = 2 * len(plan.order) if read_again else self._within(budget_bytes, plan, window)
        if window < len(plan.windows) and not read_again:
            following = self._needed(EpochRow(plan.epoch, plan.windows[window].end_index), plan.epoch)
            if following <= self._within(int(budget_bytes * STRETCH), plan, window):
                stop = max(stop, following)
        # Demands for large partitions are rare. A long one keeps each node at work on its own inputs.
        most = MOST_DEMANDED * max(_partition_bytes(plan) // GUESSED_PARTITION_BYTES, 1)
        stop = min(stop, start + (most if self._told_epochs else MOST_BEFORE_START))
        needed = self._needed(furthest, plan.epoch)
        counting = None if counted_epoch is None else self.plan(counted_epoch)
        return (
            self._demand(plan, start, max(stop, needed), needed, counting),
            self._release(plan, start, budget_bytes) if self._told_epochs and not self.keeps_all else [],
        )

    def _urgent_span(self) -> tuple[EpochRow, EpochRow, int | None]:
        """The first and last positions that must be read, and the epoch whose rows are being counted."""
        # A member of an old generation may have reported for a rank that is really further back.
        slowest, awaited = min(self._positions.values()), self._awaited.values()
        furthest = max([slowest, *(each for each in awaited if each.row_index != PAST_THE_END)])
        counted = next((each.epoch for each in awaited if each.row_index == PAST_THE_END), None)
        return min([slowest, *awaited]), furthest, counted

    def _needed(self, position: EpochRow, base_epoch: int) -> int:
        """Where the partitions that a position needs end, counting on from the base epoch's order."""
        plan = self.plan(position.epoch)
        window = plan.window_at(position.row_index)
        if window < len(plan.windows):
            stop = plan.windows[window].stop
        else:
            stop = len(plan.order) if plan.complete else plan.group_end(plan.forming.stop)
        return stop if position.epoch == base_epoch else len(plan.order) + stop

    def _within(self, budget_bytes: int, plan: EpochPlan, first_window: int) -> int:
        """Where the partitions that fit in the budget end."""
        for index in range(first_window, len(plan.windows)):
            window = plan.windows[index]
            if window.size > budget_bytes:
                return window.start + (window.stop - window.start) * budget_bytes // window.size
            budget_bytes -= window.size
        unmade = max(0, budget_bytes - plan.forming.size) // _partition_bytes(plan)
        return min(len(plan.order), plan.forming.stop + unmade)

    def _demand(
        self, plan: EpochPlan, start: int, stop: int, needed: int, counting: EpochPlan | None
    ) -> list[int] | None:
        epoch, last_start, last_stop = self._demanded
        # Sending a demand takes time in proportion to its length, so small changes to it are held back.
        slack = max(0, last_stop - plan.forming.stop) // 4
        has_moved = (epoch, last_start) != (plan.epoch, start)
        counted = (counting.epoch, counting.forming.stop // (MOST_DEMANDED // 4)) if counting else None
        if (
            not has_moved
            and counted == self._counted
            and needed <= last_stop
            and abs(stop - last_stop) <= slack
        ):
            return None
        self._demanded, self._counted = (plan.epoch, start, stop), counted
        demand = list(plan.order[start:stop])
        if stop > len(plan.order):
            demand += self.plan(plan.epoch + 1).order[: stop - len(plan.order)]
        if counting:
            demand += counting.order[counting.forming.stop : counting.forming.stop + MOST_DEMANDED]
        self._wanted = list(dict.fromkeys(demand))
        return self._wanted

    def _release(self, plan: EpochPlan, start: int, budget_bytes: int) -> list[int]:
        # If the whole dataset fits, keep it. A restart then need not make any rows again.
        if _partition_bytes(plan) * len(plan.order) <= budget_bytes:
            return []
        (order, released), self._released = self._released, (plan.order, start)
        behind = order[released:start] if order is plan.order else [*order[released:], *plan.order[:start]]
        wanted = set(self._wanted if behind else ())  # The next epoch may begin with them.
        if behind and self._told.epoch > plan.epoch:
            told = self._needed(self._told, plan.epoch) - len(plan.order)
            wanted.update(self.plan(self._told.epoch).order[:told])
        return [partition for partition in behind if partition not in wanted]


def _partition_bytes(plan: EpochPlan) -> int:
    """A guess at a partition's size, from the latest that have rows."""
    for window in (*plan.windows[-1:], plan.forming):
        if window.size:
            return -(-window.size // (window.stop - window.start))
    return GUESSED_PARTITION_BYTES
