"""Assigns the rows of one window of the epoch plan to the ranks' shuffle buffers.

An assignment depends only on the window, its first global row index and the rules. Both kinds see the
window's rows as a ring, in the dataset's order.
"""

from abc import ABC, abstractmethod
from array import array
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.data.block_stream import Block
from drumline.training.loader.plan import CHUNKS, RANGES, STRIPS, EpochPlan, share_of

Numbers = NDArray[np.int64]
ByBuffer = Sequence[Numbers] | Numbers


class RowRange(NamedTuple):
    partition: int
    block: int  # Within its partition.
    start: int
    stop: int


class ShuffleBuffer(NamedTuple):
    first_row: int  # In its rank's stream.
    rows: int
    size: int  # An estimate, if rows differ in length.
    ranges: list[RowRange]


def assign(plan: EpochPlan, index: int) -> "WindowAssignment":
    """For a window that has rows. Small windows and many sorted labels need ranges shorter than a chunk."""
    rules, window = plan.rules, plan.windows[index]
    is_large = 0 < rules.workers * rules.fewest_chunks * rules.chunk_limit <= window.size
    labels = plan.labels_in(window) if rules.shuffle else 0
    if rules.shuffle and is_large and labels <= rules.ranges_per_buffer:
        return ChunkAssignment(plan, index, rules.ranges_per_buffer * rules.chunk_limit)
    return StripAssignment(plan, index, rules.buffer_bytes, labels)


class WindowAssignment(ABC):
    """Gives each row of a window to one rank. All ranks' buffers usually end at the same steps."""

    def __init__(self, plan: EpochPlan, index: int, buffer_bytes: int) -> None:
        self._rules = rules = plan.rules
        self._stream, self._buffer_bytes = (plan.epoch, index), buffer_bytes
        window = plan.windows[index]
        # Four numbers for each block. Objects would be slow to free, and for the garbage collector to search.
        self._blocks = array("q")
        for partition, at, block in plan.blocks(window):
            self._blocks.extend((partition, at, block.rows, block.size))
        # Twice round, since a range may pass the ring's end.
        self._block_starts = array("q", np.append(0, np.tile(self._blocks[2::4], 2).cumsum()).tobytes())

        ranks = np.arange(rules.workers)
        self._first_rows = share_of(window.first_index, ranks, rules.workers)
        self._rows = share_of(window.end_index, ranks, rules.workers) - self._first_rows
        size = max(window.size, 8 * window.rows)  # A member's order of the rows takes memory too.
        self._rounds = min(-(-size // (rules.workers * buffer_bytes)), int(self._rows.max()))
        self._ranges_by_rank: dict[int, tuple[ByBuffer, ByBuffer]] = {}

    def buffers(self, rank: int, row: int) -> Iterator[ShuffleBuffer]:
        """A rank's buffers, from the one that holds this row of its stream to the end of the window."""
        cuts = self._rows[rank] * np.arange(self._rounds + 1) // self._rounds
        if rank not in self._ranges_by_rank:
            self._ranges_by_rank[rank] = self._ranges(rank, cuts)
        first_rows, (starts, ends) = self._first_rows[rank] + cuts, self._ranges_by_rank[rank]
        for round_ in range(int(first_rows.searchsorted(row, "right")) - 1, self._rounds):
            for buffer in self._cut(int(first_rows[round_]), starts[round_].tolist(), ends[round_].tolist()):
                if buffer.first_row + buffer.rows > row:
                    yield buffer

    def is_at_home(self, rank: int, rows: RowRange, block: Block) -> bool:
        """Whether the rank will most likely read these rows in the next epoch."""
        return False

    @abstractmethod
    def _ranges(self, rank: int, cuts: Numbers) -> tuple[ByBuffer, ByBuffer]:
        """Where in the ring each buffer's ranges start and end, given where the rank's rows are cut."""

    def _cut(self, first_row: int, starts: list[int], ends: list[int]) -> Iterator[ShuffleBuffer]:
        """One buffer, or several if its rows are far longer than the window's average."""
        limit, rows, size = 2 * self._buffer_bytes, 0, 0
        ranges: list[RowRange] = []
        for at, end in zip(starts, ends, strict=True):
            while at < end:
                which = bisect_right(self._block_starts, at) - 1
                place = 4 * which % len(self._blocks)
                partition, block, block_rows, block_size = self._blocks[place : place + 4]
                fitting = (limit - size) * block_rows // block_size
                if fitting < 1 and ranges:
                    yield ShuffleBuffer(first_row, rows, size, ranges)
                    first_row, rows, size, ranges = first_row + rows, 0, 0, []
                    continue
                start = at - self._block_starts[which]
                count = min(end - at, block_rows - start, max(fitting, 1))
                ranges.append(RowRange(partition, block, start, start + count))
                at, rows, size = at + count, rows + count, size + count * block_size // block_rows
        if ranges:
            yield ShuffleBuffer(first_row, rows, size, ranges)


class StripAssignment(WindowAssignment):
    """Every rank gets other rows in each epoch.

    The ring is cut into arcs, each arc into one strip for each rank, and each strip into one range for each
    of that rank's buffers. So every buffer spans the window, and those held at one time sample it evenly.
    """

    def __init__(self, plan: EpochPlan, index: int, buffer_bytes: int, labels: int) -> None:
        super().__init__(plan, index, buffer_bytes)
        rules, window = plan.rules, plan.windows[index]
        if rules.shuffle:
            ranges = max(rules.ranges_per_buffer, min(labels, rules.most_ranges_per_buffer))
            self._arcs = min(ranges, int(self._rows.max()) // self._rounds)
            strips = share_of(self._rows, np.arange(self._arcs)[:, None], self._arcs)
            bits = rules.draw(strips.shape, STRIPS, *self._stream)
            arc_rows = strips.sum(axis=1, keepdims=True)
            arc_starts = int(bits.sum()) % window.rows + arc_rows.cumsum(axis=0) - arc_rows
            self._strip_starts = arc_starts + _starts_in_turn(strips, bits)

    def _ranges(self, rank: int, cuts: Numbers) -> tuple[ByBuffer, ByBuffer]:
        if self._rules.shuffle:
            lengths = np.diff(share_of(cuts, np.arange(self._arcs)[:, None], self._arcs))
            bits = self._rules.draw(lengths.shape, RANGES, *self._stream, rank)
            starts = self._strip_starts[:, [rank]] + _starts_in_turn(lengths, bits)
        else:  # The ranks take turns.
            all_cuts = self._rows[:, None] * np.arange(self._rounds + 1) // self._rounds
            lengths = np.diff(cuts)[None]
            starts = (all_cuts[:rank, 1:].sum(axis=0) + all_cuts[rank:, :-1].sum(axis=0))[None]
        return starts.T, (starts + lengths).T


class ChunkAssignment(WindowAssignment):
    """A rank gets mostly the same rows in each epoch, so that its node can keep them.

    Each block is cut into chunks, which are given *home* ranks in turn. So a rank's chunks sample the whole
    dataset. A random few are traded in each epoch, together with those that their home has no room for in
    this window. A rank's buffers each get one of its chunks from every arc of the ring.
    """

    def __init__(self, plan: EpochPlan, index: int, buffer_bytes: int) -> None:
        super().__init__(plan, index, buffer_bytes)
        starts, lengths, homes = self._chunks()
        bits = self._rules.draw((2, len(starts)), CHUNKS, *self._stream)
        offered = np.flatnonzero(bits[0] % self._rules.traded_one_in)
        offered = offered[np.lexsort((bits[0][offered], homes[offered]))]
        ranks, before = homes[offered], np.append(0, lengths[offered].cumsum())
        stays = offered[before[1:] - before[ranks.searchsorted(ranks)] <= self._rows[ranks]]
        self._staying = starts[stays], lengths[stays]
        self._first_staying = homes[stays].searchsorted(np.arange(self._rules.workers + 1))

        traded = np.delete(np.arange(len(starts)), stays)
        traded = traded[np.argsort(bits[1][traded], kind="stable")]
        rows_staying = np.append(0, lengths[stays].cumsum())[self._first_staying]
        self._traded = _split(
            starts[traded], lengths[traded], np.append(0, self._rows.cumsum()) - rows_staying
        )

    def is_at_home(self, rank: int, rows: RowRange, block: Block) -> bool:
        chunk = rows.start // self._rules.chunk_rows(block.rows, block.size)
        return bool(self._home(rows.partition, rows.block, chunk) == rank)

    def _home(self, partition: Any, block: Any, chunk: Any) -> Any:
        """For numbers or arrays. The factors spread the blocks' first chunks evenly over the ranks."""
        turn = (partition * 0x9E3779B1 + block * 0x6A09E667 + self._rules.seed * 0xBB67AE85 % 2**32) % 2**32
        return ((turn * self._rules.workers >> 32) + chunk) % self._rules.workers

    def _chunks(self) -> tuple[Numbers, Numbers, Numbers]:
        """Each chunk's start in the ring, its length and its home."""
        partitions, indexes, rows, sizes = np.array(self._blocks).reshape(-1, 4).T
        chunk_rows = np.fromiter(map(self._rules.chunk_rows, map(int, rows), map(int, sizes)), np.int64)
        counts = -(-rows // chunk_rows)
        block = np.repeat(np.arange(len(rows)), counts)
        chunk = np.arange(len(block)) - (counts.cumsum() - counts)[block]
        starts = (rows.cumsum() - rows)[block] + chunk * chunk_rows[block]
        homes = self._home(partitions[block], indexes[block], chunk)
        return starts, np.diff(starts, append=rows.sum()), homes

    def _ranges(self, rank: int, cuts: Numbers) -> tuple[ByBuffer, ByBuffer]:
        own = slice(*self._first_staying[rank : rank + 2])
        (starts, lengths), (traded_starts, traded_ends) = self._staying, self._traded
        lengths = np.append(lengths[own], traded_ends[rank] - traded_starts[rank])
        starts = np.append(starts[own], traded_starts[rank])
        # Each row of `bits` orders one arc. Ranks start at evenly spaced places in that order.
        bits = self._rules.draw((-(-len(starts) // self._rounds), self._rounds), RANGES, *self._stream)
        turn = rank * self._rounds // self._rules.workers
        rounds = np.roll(np.argsort(bits, kind="stable"), turn, axis=1).reshape(-1)[: len(starts)]
        order = np.argsort(starts)[np.argsort(rounds, kind="stable")]
        return _split(starts[order], lengths[order], cuts)


def _split(starts: Numbers, lengths: Numbers, cuts: Numbers) -> tuple[ByBuffer, ByBuffer]:
    """Lay ranges end to end and cut them there. Return the starts and ends of the ranges between cuts."""
    before = np.append(0, lengths.cumsum())
    edges = np.union1d(before, cuts)
    which = before.searchsorted(edges[:-1], "right") - 1
    pieces, at = starts[which] + edges[:-1] - before[which], edges.searchsorted(cuts[1:-1])
    return np.split(pieces, at), np.split(pieces + np.diff(edges), at)


def _starts_in_turn(lengths: Numbers, bits: NDArray[np.uint64]) -> Numbers:
    """Lay each row's pieces end to end, in the order of their bits, and return where each starts."""
    turns, ends = np.argsort(bits), np.empty_like(lengths)
    np.put_along_axis(ends, turns, np.take_along_axis(lengths, turns, axis=1).cumsum(axis=1), axis=1)
    return ends - lengths
