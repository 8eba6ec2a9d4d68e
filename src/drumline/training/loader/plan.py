"""The epoch plan: which rank reads which rows, and in what order. It is computed, never recorded.

An epoch takes the dataset's partitions in *windows*, which the cluster's stores must hold at once.
A window's rows are assigned to *shuffle buffers*, which a member holds one at a time. A buffer has a few
*row ranges*, one from each part of the window, and the member shuffles it row by row. `assignment.py`
chooses the ranges.

A rank's buffers, end to end, are its stream, and batches are cut from the stream. Row `j` of rank `r`
has the *global row index* `j * workers + r`, and a window of `n` rows takes the next `n` indexes. So no two
ranks ever differ by more than one row, and the plan does not depend on the batch size.

Checkpoints hold positions in this plan. A run's record keeps the sizes in `Rules`, so their defaults may
change freely. Any other change to what the plan computes needs a new `VERSION`.
"""

import math
from array import array
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from drumline.data.stored_block import Block, Shape, shapes_of
from drumline.training.loader.labels import Label

VERSION = 2
MB = 2**20

CHUNK_PARTS = 8
Shuffle = bool | Literal["blocks"]  # As `train` takes it.

_GROUPS, STRIPS, RANGES, _ROWS, CHUNKS = range(5)  # Separate random streams.
_GOLDEN = np.uint64(0x9E3779B97F4A7C15)  # Its consecutive multiples lie evenly among the 64-bit numbers.


def share_of(items: Any, taker: Any, takers: int) -> Any:
    """How many items one taker gets when they are given out in turn. For numbers or arrays."""
    return (items - taker + takers - 1) // takers


class Rules(Struct, frozen=True):
    """All that decides the order of rows, apart from the dataset. journal/shuffle-window.md has the sizes."""

    workers: int
    seed: int
    shuffle: bool
    narrowest: int = 8  # In partitions, as are the next three.
    wide: int = 256
    widest: int = 4096
    first_window: int = 64  # Of a small dataset.
    first_epoch_windows: int = 20
    window_bytes: int = 16 * MB
    small_dataset_bytes: int = 256 * MB
    buffer_bytes: int = 2 * MB
    ranges_per_buffer: int = 32
    partitions_per_label: int = 6  # In each window, if the rows are sorted by label.
    most_ranges_per_buffer: int = 512  # Likewise: a buffer needs about one range for each label.
    fewest_batch_rows: int = 2  # Batch normalisation refuses one row.
    chunk_bytes: int = MB // 8  # The unit in which large windows are assigned, or 0 if they never are.
    fewest_chunks: int = 16  # For each rank, in such a window.
    large_gang: int = 32
    traded_one_in: int = 16  # In each epoch, one in so many chunks goes to a random rank.
    mixed_already: int = 0  # 1 for scattered rows, whose later epochs have the first one's windows.

    @property
    def chunk_limit(self) -> int:
        """A small gang reads few chunks at a time, so it needs shorter ones to mix as well."""
        return self.chunk_bytes // (2 if self.workers < self.large_gang else 1)

    def chunk_rows(self, rows: Any, size: Any) -> Any:
        """For numbers or arrays of blocks' rows and bytes. A chunk has `CHUNK_PARTS` equal parts."""
        fitting = self.chunk_limit * rows // np.maximum(size, 8 * rows)
        return np.where(fitting < CHUNK_PARTS, np.maximum(1, fitting), fitting - fitting % CHUNK_PARTS)

    def width(self, epoch: int, partitions: int) -> int:
        """The fewest partitions in a window."""
        if not self.shuffle:
            return 1
        if epoch and not self.mixed_already:  # All rows are stored by now, so a wide window costs no more.
            return self.wide
        # Narrow enough to stream ten times what the stores hold, but a large gang needs many sources.
        return max(self.narrowest, min(partitions // self.first_epoch_windows, self.wide), self.workers // 2)

    def is_full(self, window: "ShuffleWindow", epoch: int, partitions: int) -> bool:
        count = window.stop - window.start
        large = window.size >= max(self.window_bytes, 2 * self.workers * self.buffer_bytes)
        if large and window.size * partitions > self.small_dataset_bytes * count:
            return True
        # Small data may still be slow to make, so the first epoch starts with a small window and doubles it.
        streams = epoch == 0 or not self.shuffle
        fewest = max(window.start, min(partitions // 3, self.first_window))
        return streams and fewest <= count <= partitions - window.stop

    def rows_below(self, row_index: int, rank: int) -> int:
        """How many of a rank's rows come before this global row index."""
        return int(share_of(row_index, rank, self.workers))

    def steps(self, rows: int, batch_size: int) -> int:
        return -(-rows // (self.workers * batch_size))

    def tail_steps(self, batch_size: int) -> int:
        """How many of an epoch's last batches must share their rows, if the last one would be too short."""
        spare = batch_size - self.fewest_batch_rows
        return 1 - (-self.fewest_batch_rows // spare) if spare > 0 else 1

    def batch_lengths(self, rows: int, rank: int, batch_size: int, first_step: int) -> list[int]:
        """The lengths of a rank's batches, from this step to the end of an epoch of so many rows."""
        steps = self.steps(rows, batch_size)
        is_short = rows // self.workers - (steps - 1) * batch_size < self.fewest_batch_rows
        tail = min(steps, self.tail_steps(batch_size) if is_short else 1)
        tail_rows = self.rows_below(rows, rank) - (steps - tail) * batch_size
        return [
            batch_size if (turn := step - (steps - tail)) < 0 else share_of(tail_rows, turn, tail)
            for step in range(first_step, steps)
        ]

    def first_step_read(self, step: int, batch_size: int) -> int:
        """Where reading begins for a pass from this step, which may share rows with those before it."""
        return max(0, step + 1 - self.tail_steps(batch_size))

    def buffer_order(self, epoch: int, rank: int, rows: int) -> NDArray[np.intp]:
        """The order in which a member takes the rows of any buffer of this length."""
        if not self.shuffle:
            return np.arange(rows)
        # Sorting keys that end in their own index is several times faster than `argsort`.
        keys = self.draw((rows,), _ROWS, epoch, rank)
        keys <<= 32  # All in place, since narrow rows take less than their keys.
        keys |= np.arange(rows, dtype=np.uint32)
        keys.sort()
        keys &= 0xFFFFFFFF
        return keys.view(np.intp)

    def draw(self, shape: tuple[int, ...], *stream: int) -> NDArray[np.uint64]:
        # NumPy promises the same raw bits in every version, but not the same permutations.
        return np.random.PCG64([self.seed % 2**64, *stream]).random_raw(shape)


class ShuffleWindow(NamedTuple):
    start: int  # Its partitions are `EpochPlan.order[start:stop]`.
    stop: int
    first_index: int
    rows: int
    size: int

    @property
    def end_index(self) -> int:
        return self.first_index + self.rows


class _LabelCounts:
    """For each label that the epoch has met, how many partitions of the forming window have it."""

    def __init__(self) -> None:
        self._by_column: defaultdict[str, Counter[int]] = defaultdict(Counter)

    def add(self, labels: Iterable[Label]) -> None:
        for column, label in {(each.column, each.middle) for each in labels}:
            self._by_column[column][label] += 1

    def rarest(self) -> int | None:
        """None unless some column's label differs between partitions."""
        return min((min(each.values()) for each in self._by_column.values() if len(each) > 1), default=None)

    def begin_window(self) -> None:
        for counts in self._by_column.values():
            counts.subtract(counts.copy())


class EpochPlan:
    """One epoch's windows. It grows as `blocks_of` learns the partitions, in whatever order it does."""

    def __init__(
        self,
        rules: Rules,
        epoch: int,
        partitions: int,
        blocks_of: Callable[[int], Sequence[Block] | None],
        labels_of: Callable[[Shape], Iterable[Label]] = lambda block: (),
    ) -> None:
        self.rules = rules
        self.epoch = epoch
        self.order, self._group_ends = _in_groups(rules, epoch, partitions)
        self.windows: list[ShuffleWindow] = []
        self.forming = ShuffleWindow(0, 0, 0, 0, 0)  # What is known so far of the window after those.
        self._blocks_of, self._labels_of = blocks_of, labels_of
        self._labels = _LabelCounts()

    @property
    def complete(self) -> bool:
        return self.forming.start == len(self.order)

    def extend(self, most_blocks: float = math.inf) -> int:
        """Form the windows whose partitions have all become known. Returns how many blocks it looked at."""
        partitions, seen = len(self.order), 0
        start, stop, row_index, rows, size = self.forming
        while stop < partitions and seen < most_blocks:
            if (blocks := self._blocks_of(self.order[stop])) is None:
                break
            seen += len(shapes := shapes_of(blocks)) or 1
            group_end = self.group_end(stop)
            stop += 1
            labels: list[Label] = []
            for block in shapes:
                rows += block.rows
                size += block.size
                labels += self._labels_of(block) if self.rules.shuffle else ()
            self._labels.add(labels)
            if stop < group_end:
                continue
            window = ShuffleWindow(start, stop, row_index, rows, size)
            if stop == partitions or self._may_end(window):
                self.windows.append(window)
                self._labels.begin_window()
                start, row_index, rows, size = stop, row_index + rows, 0, 0
        self.forming = ShuffleWindow(start, stop, row_index, rows, size)
        return seen

    def _may_end(self, window: ShuffleWindow) -> bool:
        rules, count = self.rules, window.stop - window.start
        if count >= rules.widest:
            return True
        # A model forgets a label that is missing from a window, above all from the last one.
        rarest, left = self._labels.rarest(), len(self.order) - window.stop
        if rarest is not None and (rarest < rules.partitions_per_label or left < count):
            return False
        return rules.is_full(window, self.epoch, len(self.order))

    def labels_in(self, window: ShuffleWindow) -> int:
        """Estimate how many sorted labels the window has, in the column that has most."""
        blocks = (block for _, shapes in self.shapes(window) for block in shapes if block.rows)
        labels = set(chain.from_iterable(map(self._labels_of, blocks)))
        counts: Counter[str] = Counter()
        for label in labels:
            counts[label.column] += label.values
        return max(counts.values(), default=0)

    def group_end(self, index: int) -> int:
        """The first place after `order[index]` where a window could end."""
        return self._group_ends[bisect_right(self._group_ends, index)]

    def window_at(self, row_index: int) -> int:
        """The window of a row, or `len(windows)` if that is not formed yet or the epoch is over."""
        return bisect_right(self.windows, row_index, key=lambda window: window.end_index)

    def shapes(self, window: ShuffleWindow) -> Iterator[tuple[int, Sequence[Shape]]]:
        """Each partition and its blocks, in the dataset's order."""
        for partition in sorted(self.order[window.start : window.stop]):
            if (blocks := self._blocks_of(partition)) is not None:
                yield partition, shapes_of(blocks)


def _in_groups(rules: Rules, epoch: int, partitions: int) -> tuple[Sequence[int], Sequence[int]]:
    """Order the partitions in groups that each span the whole dataset. Also return where the groups end."""
    if not rules.shuffle:
        return range(partitions), range(1, partitions + 1)
    groups = max(1, partitions // rules.width(epoch, partitions))
    # Each stretch of `groups` neighbours gives one partition to each group, and consecutive groups get
    # partitions that lie far apart.
    spread = np.argsort(np.arange(groups, dtype=np.uint64) * _GOLDEN)
    turns = (rules.draw((-(-partitions // groups),), _GROUPS, epoch) % groups).astype(np.int64)
    members = (np.argsort(spread)[:, None] - turns) % groups + np.arange(len(turns)) * groups
    exists = members < partitions
    # A list of 800,000 numbers would be slow to make, to free, and for the garbage collector to search.
    return array("q", members[exists].tobytes()), exists.sum(axis=1).cumsum().tolist()
