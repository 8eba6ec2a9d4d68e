"""Assigns the rows of one window of the epoch plan to the ranks' shuffle buffers.

An assignment depends only on the window, its first global row index and the rules. Both kinds see the
window's rows as a ring, in the dataset's order.
"""

from abc import ABC, abstractmethod
from array import array
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.training.loader.plan import CHUNKS, RANGES, STRIPS, EpochPlan, share_of

Numbers = NDArray[np.int64]

# Neighbouring ranks' streams are cut together, up to about this many buffers. NumPy's calls cost more than a
# rank's few ranges do.
BUFFERS_AT_ONCE = 1024


class ShuffleBuffer(NamedTuple):
    first_row: int  # In its rank's stream.
    rows: int
    size: int  # An estimate, if rows differ in length.
    ranges: NDArray[np.unsignedinteger]  # Four rows: the partitions, blocks in those, starts and stops.
    at_home: list[int]  # The indexes of the ranges that its rank will most likely read in the next epoch.


class _Streams(NamedTuple):
    """Some ranks' rows in a window, end to end."""

    starts: Numbers  # Of each buffer, and then the end.
    first_ranges: Numbers  # Likewise.
    sizes: Numbers
    ranges: NDArray[np.unsignedinteger]  # As in `ShuffleBuffer`.
    are_at_home: NDArray[np.bool_]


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
        numbers = array("q")
        for partition, shapes in plan.shapes(window):
            for at, block in enumerate(shapes):
                numbers.fromlist([partition, at, block.rows, block.size])
        blocks = np.frombuffer(numbers, np.int64).reshape(-1, 4)
        self._blocks = blocks[blocks[:, 2] > 0]
        # Twice round, since a range may pass the ring's end.
        self._block_starts = np.append(0, np.tile(self._blocks[:, 2], 2).cumsum())

        ranks = np.arange(rules.workers)
        self._first_rows = share_of(window.first_index, ranks, rules.workers)
        self._rows = share_of(window.end_index, ranks, rules.workers) - self._first_rows
        size = max(window.size, 8 * window.rows)  # A member's order of the rows takes memory too.
        self._rounds = min(-(-size // (rules.workers * buffer_bytes)), int(self._rows.max()))
        self._ranks_at_once = max(1, BUFFERS_AT_ONCE // self._rounds)
        self._streams: dict[int, _Streams] = {}  # By first rank.

    def buffers(self, rank: int, row: int) -> Iterator[ShuffleBuffer]:
        """A rank's buffers, from the one that holds this row of its stream to the end of the window."""
        if (first := rank - rank % self._ranks_at_once) not in self._streams:
            stop = min(first + self._ranks_at_once, self._rules.workers)
            self._streams[first] = self._cut_streams(np.arange(first, stop))
        starts, first_ranges, sizes, ranges, are_at_home = self._streams[first]
        begins = int(self._rows[first:rank].sum())
        shift, ends = int(self._first_rows[rank]) - begins, begins + int(self._rows[rank])
        at, stop = starts.searchsorted((min(row - shift, ends), ends), "right") - 1
        rows, firsts = (pairwise(each[at : stop + 1].tolist()) for each in (starts, first_ranges))
        for (start, end), (first, last), size in zip(rows, firsts, sizes[at:stop].tolist(), strict=True):
            at_home = are_at_home[first:last].nonzero()[0].tolist()
            yield ShuffleBuffer(start + shift, end - start, size, ranges[:, first:last], at_home)

    @abstractmethod
    def _ranges(self, ranks: Numbers) -> tuple[Numbers, Numbers]:
        """The starts in the ring, and the lengths, of these consecutive ranks' rows, in their order."""

    def _are_at_home(self, ranks: Numbers, blocks: Numbers, rows: Numbers) -> NDArray[np.bool_]:
        return np.zeros(len(ranks), bool)

    def _round_starts(self, ranks: Numbers) -> Numbers:
        """For each rank, where each round begins in its rows, and then their end."""
        starts: Numbers = self._rows[ranks, None] * np.arange(self._rounds + 1) // self._rounds
        return starts

    def _cut_streams(self, ranks: Numbers) -> _Streams:
        """A round is one buffer, or several if its rows are far longer than the window's average."""
        ring, rank_ends = self._ranges(ranks), self._rows[ranks].cumsum()
        cuts = _distinct(self._round_starts(ranks) + (rank_ends - self._rows[ranks])[:, None])
        blocks, starts, lengths, first_ranges, sizes = self._cut_in_blocks(*ring, cuts)
        if len(large := np.flatnonzero(sizes >= 2 * self._buffer_bytes)):
            owns = map(slice, first_ranges[large], first_ranges[large + 1])
            more = [
                self._cuts_in(cuts[at], blocks[own], lengths[own])
                for at, own in zip(large, owns, strict=True)
            ]
            cuts = _distinct(np.concatenate([cuts, *more]))
            blocks, starts, lengths, first_ranges, sizes = self._cut_in_blocks(*ring, cuts)
        ranges = np.vstack([self._blocks[blocks, :2].T, starts, starts + lengths])
        ranges = ranges.astype(np.min_scalar_type(ranges.max(initial=0)))
        owners = ranks[rank_ends.searchsorted(lengths.cumsum())]
        return _Streams(cuts, first_ranges, sizes, ranges, self._are_at_home(owners, blocks, starts))

    def _cut_in_blocks(
        self, starts: Numbers, lengths: Numbers, cuts: Numbers
    ) -> tuple[Numbers, Numbers, Numbers, Numbers, Numbers]:
        """Each range's block, its start there and its length. Then each buffer's first range and its size."""
        starts, lengths, firsts = _split(starts, lengths, cuts)
        ends, edges = starts + lengths, self._block_starts
        first_blocks = edges.searchsorted(starts, "right") - 1
        counts = edges.searchsorted(ends) - first_blocks
        which, places = _spread(counts)
        blocks = first_blocks[which] + places
        starts = np.maximum(starts[which], edges[blocks])
        lengths = np.minimum(ends[which], edges[blocks + 1]) - starts
        starts, blocks = starts - edges[blocks], blocks % len(self._blocks)
        firsts = _before(counts)[firsts]
        row_bytes, spare_bytes = np.divmod(self._blocks[blocks, 3], rows := self._blocks[blocks, 2])
        sizes = _before(lengths * row_bytes + lengths * spare_bytes // rows)[firsts]
        return blocks, starts, lengths, firsts, np.diff(sizes)

    def _cuts_in(self, at: int, blocks: Numbers, lengths: Numbers) -> Numbers:
        """Where the buffers of a large round begin."""
        limit, size, cuts = 2 * self._buffer_bytes, 0, [at]
        for (block_rows, block_size), left in zip(
            self._blocks[blocks, 2:].tolist(), lengths.tolist(), strict=True
        ):
            while left:
                if (fitting := (limit - size) * block_rows // block_size) < 1 and at > cuts[-1]:
                    cuts.append(at)
                    size = 0
                    continue
                count = min(left, max(fitting, 1))
                at, left, size = at + count, left - count, size + count * block_size // block_rows
        return np.array(cuts)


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

    def _ranges(self, ranks: Numbers) -> tuple[Numbers, Numbers]:
        if not self._rules.shuffle:  # The ranks take turns.
            lengths = np.diff(self._round_starts(np.arange(self._rules.workers)))
            starts = _before(lengths.T.ravel())[:-1].reshape(self._rounds, -1).T
            return starts[ranks].ravel(), lengths[ranks].ravel()
        arcs = np.arange(self._arcs)[:, None]
        lengths = np.diff(share_of(self._round_starts(ranks)[:, None], arcs, self._arcs))  # Rank, arc, round.
        bits = np.stack(
            [self._rules.draw(lengths.shape[1:], RANGES, *self._stream, rank) for rank in ranks.tolist()]
        )
        starts = self._strip_starts.T[ranks, :, None] + _starts_in_turn(lengths, bits)
        return starts.swapaxes(1, 2).ravel(), lengths.swapaxes(1, 2).ravel()


class ChunkAssignment(WindowAssignment):
    """A rank gets mostly the same rows in each epoch, so that its node can keep them.

    Each block is cut into chunks, which are given *home* ranks in turn. So a rank's chunks sample the whole
    dataset. A random few are traded in each epoch, together with those that their home has no room for in
    this window. A rank's buffers each get one of its chunks from every arc of the ring.
    """

    def __init__(self, plan: EpochPlan, index: int, buffer_bytes: int) -> None:
        super().__init__(plan, index, buffer_bytes)
        self._chunk_rows = self._rules.chunk_rows(*self._blocks[:, 2:].T)
        starts, lengths, homes = self._chunks()
        bits = self._rules.draw((2, len(starts)), CHUNKS, *self._stream)
        offered = np.flatnonzero(bits[0] % self._rules.traded_one_in)
        offered = offered[np.lexsort((bits[0][offered], homes[offered]))]
        ranks, before = homes[offered], _before(lengths[offered])
        stays = offered[before[1:] - before[ranks.searchsorted(ranks)] <= self._rows[ranks]]
        first_staying = homes[stays].searchsorted(np.arange(self._rules.workers + 1))

        traded = np.delete(np.arange(len(starts)), stays)
        traded = traded[np.argsort(bits[1][traded], kind="stable")]
        cuts = _before(self._rows) - _before(lengths[stays])[first_staying]
        # Starts, lengths, and where each rank's begin among them.
        self._shares = (
            (starts[stays], lengths[stays], first_staying),
            _split(starts[traded], lengths[traded], cuts),
        )

    def _are_at_home(self, ranks: Numbers, blocks: Numbers, rows: Numbers) -> NDArray[np.bool_]:
        return np.equal(self._homes(blocks, rows // self._chunk_rows[blocks]), ranks)

    def _homes(self, blocks: Numbers, chunks: Numbers) -> Numbers:
        """The factors spread the blocks' first chunks evenly over the ranks."""
        partitions, indexes = self._blocks[blocks, 0], self._blocks[blocks, 1]
        turns = (
            partitions * 0x9E3779B1 + indexes * 0x6A09E667 + self._rules.seed * 0xBB67AE85 % 2**32
        ) % 2**32
        homes: Numbers = ((turns * self._rules.workers >> 32) + chunks) % self._rules.workers
        return homes

    def _chunks(self) -> tuple[Numbers, Numbers, Numbers]:
        """Each chunk's start in the ring, its length and its home."""
        blocks, chunks = _spread(-(-self._blocks[:, 2] // self._chunk_rows))
        starts = self._block_starts[blocks] + chunks * self._chunk_rows[blocks]
        return starts, np.diff(starts, append=self._rows.sum()), self._homes(blocks, chunks)

    def _ranges(self, ranks: Numbers) -> tuple[Numbers, Numbers]:
        shares = []
        for starts, lengths, firsts in self._shares:
            bounds = firsts[ranks[0] : ranks[-1] + 2]
            own = slice(bounds[0], bounds[-1])
            shares.append((starts[own], lengths[own], np.repeat(ranks, np.diff(bounds))))
        starts, lengths, owners = np.concatenate(shares, axis=1)
        in_ring = np.lexsort((starts, owners))
        counts = np.bincount(owners - ranks[0])
        owners, (arcs, places) = owners[in_ring], np.divmod(_spread(counts)[1], self._rounds)
        # Each row of `bits` orders one arc. Ranks start at evenly spaced places in that order.
        bits = self._rules.draw((int(arcs.max(initial=0)) + 1, self._rounds), RANGES, *self._stream)
        turns = owners * self._rounds // self._rules.workers
        rounds = np.argsort(bits, kind="stable")[arcs, (places - turns) % self._rounds]
        order = in_ring[np.argsort(owners * self._rounds + rounds, kind="stable")]
        return starts[order], lengths[order]


def _before(lengths: Numbers) -> Numbers:
    """Where each starts if they lie end to end, and then their end."""
    return np.append(0, lengths.cumsum())


def _spread(counts: Numbers) -> tuple[Numbers, Numbers]:
    """For the items of groups of these sizes, each one's group and its place there."""
    groups = np.repeat(np.arange(len(counts)), counts)
    return groups, np.arange(len(groups)) - _before(counts)[groups]


def _distinct(numbers: Numbers) -> Numbers:
    """Like `np.unique`, but quick on sorted runs."""
    numbers = np.sort(numbers, axis=None, kind="stable")
    return numbers[np.diff(numbers, prepend=-1) > 0]


def _split(starts: Numbers, lengths: Numbers, cuts: Numbers) -> tuple[Numbers, Numbers, Numbers]:
    """Lay ranges end to end and cut them there. Return the new ranges, and how many come before each cut."""
    before = _before(lengths)
    edges = _distinct(np.append(before, cuts))
    which = before.searchsorted(edges[:-1], "right") - 1
    return starts[which] + edges[:-1] - before[which], np.diff(edges), edges.searchsorted(cuts)


def _starts_in_turn(lengths: Numbers, bits: NDArray[np.uint64]) -> Numbers:
    """Lay each row's parts end to end, in the order of their bits, and return where each starts."""
    turns, ends = np.argsort(bits), np.empty_like(lengths)
    np.put_along_axis(ends, turns, np.take_along_axis(lengths, turns, axis=-1).cumsum(axis=-1), axis=-1)
    return ends - lengths
