"""The epoch plan: which rank reads which rows, and in what order. It is computed, never recorded.

An epoch takes the dataset's partitions in *windows*, which is what the cluster's stores must hold at
once. A window's rows are dealt in *hands*, which is what a member holds at once. A hand is a few
*runs* of consecutive rows, one from each part of the window, and the member shuffles it row by row.

A rank's hands, end to end, are its stream, and batches are cut from the stream. Row `j` of rank `r`
takes *seat* `j * workers + r`, and a window of `n` rows fills the next `n` seats. So no two ranks
ever differ by more than one row, and the plan does not depend on the batch size.

Checkpoints hold positions in this plan: any change to what it computes needs a new `VERSION`.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from typing import Generic, NamedTuple, Protocol, TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

VERSION = 1
MB = 2**20

_GROUPS, _RUNS, _ROWS = range(3)  # Separate random streams.


class Sized(Protocol):
    @property
    def rows(self) -> int: ...

    @property
    def size(self) -> int: ...


B = TypeVar("B", bound=Sized)


class Rules(Struct, frozen=True):
    """All that decides the order of rows, apart from the dataset. journal/shuffle-window.md has the sizes."""

    workers: int
    seed: int
    shuffle: bool
    # The fewest partitions in a window. The first epoch's are few, because it streams.
    first_width: int = 8
    later_width: int = 64
    window_bytes: int = 32 * MB
    window_partitions: int = 4096  # Closes a window of tiny partitions, however few its bytes.
    hand_bytes: int = 2 * MB
    runs_per_hand: int = 32

    def width(self, epoch: int) -> int:
        if not self.shuffle:
            return 1
        # A large gang must not read from just a few machines.
        return max(self.later_width, self.workers) if epoch else max(self.first_width, self.workers // 2)

    def rows_below(self, seat: int, rank: int) -> int:
        """How many of a rank's rows have seats before this one."""
        return (seat - rank + self.workers - 1) // self.workers

    def steps(self, rows: int, batch_size: int) -> int:
        return -(-rows // (self.workers * batch_size))

    def hand_order(self, epoch: int, rank: int, rows: int) -> NDArray[np.intp]:
        """The order in which a member takes the rows of any hand of this length."""
        return np.argsort(self.draw((rows,), _ROWS, epoch, rank)) if self.shuffle else np.arange(rows)

    def draw(self, shape: tuple[int, ...], *stream: int) -> NDArray[np.uint64]:
        # NumPy promises the same raw bits in every version, but not the same permutations.
        return np.random.PCG64([self.seed % 2**64, *stream]).random_raw(shape)


class Window(NamedTuple):
    start: int  # Its partitions are `EpochPlan.order[start:stop]`.
    stop: int
    first_seat: int
    rows: int
    size: int

    @property
    def end_seat(self) -> int:
        return self.first_seat + self.rows


class Run(NamedTuple):
    partition: int
    block: int  # Within its partition.
    start: int
    stop: int


class Hand(NamedTuple):
    first_row: int  # In its rank's stream.
    rows: int
    size: int  # An estimate, if rows differ in length.
    runs: list[Run]


class EpochPlan(Generic[B]):
    """One epoch's windows. It grows as `blocks_of` learns the partitions, in whatever order it does."""

    def __init__(
        self, rules: Rules, epoch: int, partitions: int, blocks_of: Callable[[int], Sequence[B] | None]
    ) -> None:
        self.rules = rules
        self.epoch = epoch
        self.order, self._group_ends = _in_groups(rules, epoch, partitions)
        self.windows: list[Window] = []
        self.forming = Window(0, 0, 0, 0, 0)  # What is known so far of the window after those.
        self._blocks_of = blocks_of

    @property
    def complete(self) -> bool:
        return self.forming.start == len(self.order)

    def extend(self) -> None:
        """Form the windows whose partitions have all become known."""
        rules = self.rules
        enough_bytes = max(rules.window_bytes, 2 * rules.workers * rules.hand_bytes)
        start, stop, seat, rows, size = self.forming
        while stop < len(self.order) and (blocks := self._blocks_of(self.order[stop])) is not None:
            group_end = self.group_end(stop)
            stop += 1
            for block in blocks:
                rows += block.rows
                size += block.size
            full = size >= enough_bytes or stop - start >= rules.window_partitions
            if stop == len(self.order) or (full and stop == group_end):
                self.windows.append(Window(start, stop, seat, rows, size))
                start, seat, rows, size = stop, seat + rows, 0, 0
        self.forming = Window(start, stop, seat, rows, size)

    def group_end(self, index: int) -> int:
        """The first place after `order[index]` where a window could end."""
        return self._group_ends[bisect_right(self._group_ends, index)]

    def window_at(self, seat: int) -> int:
        """The index of a seat's window: `len(windows)` if that is not formed yet, or the epoch is over."""
        return bisect_right(self.windows, seat, key=lambda window: window.end_seat)

    def blocks(self, window: Window) -> Iterator[tuple[int, int, B]]:
        """Each block with rows, in the dataset's order, after its partition and its index there."""
        for partition in sorted(self.order[window.start : window.stop]):
            for index, block in enumerate(self._blocks_of(partition) or ()):
                if block.rows:
                    yield partition, index, block


def _in_groups(rules: Rules, epoch: int, partitions: int) -> tuple[list[int], list[int]]:
    """Order the partitions in groups that each span the whole dataset. Also return where the groups end."""
    if not rules.shuffle:
        return list(range(partitions)), list(range(1, partitions + 1))
    groups = max(1, partitions // rules.width(epoch))
    # Each stretch of `groups` neighbours gives one partition to each group.
    stretches = -(-partitions // groups)
    group_of = np.argsort(rules.draw((stretches, groups), _GROUPS, epoch)).reshape(-1)[:partitions]
    return np.argsort(group_of, kind="stable").tolist(), np.bincount(group_of).cumsum().tolist()


class Deal:
    """The hands of one window that has rows."""

    def __init__(self, plan: EpochPlan[B], index: int) -> None:
        self._rules = rules = plan.rules
        window = plan.windows[index]
        blocks = [(partition, at, block.rows, block.size) for partition, at, block in plan.blocks(window)]
        self._blocks = blocks * 2  # The window's rows form a ring.
        self._block_starts = [0, *accumulate(rows for _, _, rows, _ in self._blocks)]

        ranks = range(rules.workers)
        first_rows = np.array([rules.rows_below(window.first_seat, rank) for rank in ranks])
        rows = np.array([rules.rows_below(window.end_seat, rank) for rank in ranks]) - first_rows
        rounds = min(-(-window.size // (rules.workers * rules.hand_bytes)), int(rows.max())) or 1
        # By round and rank: where each hand starts in its rank's stream.
        self._first_rows = first_rows + rows * np.arange(rounds + 1)[:, None] // rounds
        hand_rows = np.diff(self._first_rows, axis=0).reshape(-1)

        # The ring is cut into arcs, and each arc into one run for each hand.
        arcs = min(rules.runs_per_hand, int(hand_rows.max())) if rules.shuffle else 1
        lengths = (hand_rows + np.arange(arcs)[:, None]) // arcs
        if rules.shuffle:
            bits = rules.draw(lengths.shape, _RUNS, plan.epoch, index)
            turns, origin = np.argsort(bits), int(bits.sum()) % window.rows
        else:
            turns, origin = np.arange(hand_rows.size)[None], 0
        ends = np.empty_like(lengths)
        in_turn = np.take_along_axis(lengths, turns, axis=1)
        np.put_along_axis(ends, turns, origin + in_turn.cumsum().reshape(lengths.shape), axis=1)
        self._run_starts = (ends - lengths).reshape(arcs, rounds, rules.workers)
        self._run_ends = ends.reshape(arcs, rounds, rules.workers)

    def hands(self, rank: int, row: int) -> Iterator[Hand]:
        """A rank's hands, from the one that holds this row of its stream to the end of the window."""
        first_rows = self._first_rows[:, rank]
        for round_ in range(int(first_rows.searchsorted(row, "right")) - 1, len(first_rows) - 1):
            for hand in self._cut(rank, round_):
                if hand.first_row + hand.rows > row:
                    yield hand

    def _cut(self, rank: int, round_: int) -> Iterator[Hand]:
        """One hand as a rule, but several if it drew rows far longer than the window's average."""
        limit = 2 * self._rules.hand_bytes
        first_row, rows, size = int(self._first_rows[round_, rank]), 0, 0
        runs: list[Run] = []
        starts, ends = self._run_starts[:, round_, rank], self._run_ends[:, round_, rank]
        for at, end in zip(starts.tolist(), ends.tolist(), strict=True):
            while at < end:
                which = bisect_right(self._block_starts, at) - 1
                partition, block, block_rows, block_size = self._blocks[which]
                fitting = (limit - size) * block_rows // block_size
                if fitting < 1 and runs:
                    yield Hand(first_row, rows, size, runs)
                    first_row, rows, size, runs = first_row + rows, 0, 0, []
                    continue
                start = at - self._block_starts[which]
                count = min(end - at, block_rows - start, max(fitting, 1))
                runs.append(Run(partition, block, start, start + count))
                at, rows, size = at + count, rows + count, size + count * block_size // block_rows
        if runs:
            yield Hand(first_row, rows, size, runs)
