"""An all-reduce by pairwise exchanges, for networks on which a round costs little. Pure.

It adds in the order of `sum_tree`: the surplus over a power of two is folded into neighbours, and the rest is
a balanced tree over rank order.
"""

from collections.abc import Sequence
from typing import NamedTuple

from drumline.training.collectives.schedule import Buffer, Schedule, Span

# Below this, a further round costs more than the bytes that it saves.
HALVE_ABOVE_BYTES = 64 * 2**10
HALVE_INSIDE_NODES_ABOVE_BYTES = 32 * 2**10  # There a round is cheaper, and spares the network.


class Partners(NamedTuple):
    folds_into: int | None  # This rank hands its input over, and waits for the result.
    folds_in: int | None
    levels: list[int]

    @property
    def all(self) -> list[int]:
        return [rank for rank in (self.folds_into, self.folds_in, *self.levels) if rank is not None]


class Exchange(NamedTuple):
    peer: int
    send: Span | None
    receive: Span | None
    combine: bool  # Otherwise what arrives is final.


def partners(rank: int, size: int) -> Partners:
    depth = size.bit_length() - 1
    surplus = size - 2**depth
    paired = rank < 2 * surplus
    if paired and rank % 2:
        return Partners(rank - 1, None, [])
    position = rank // 2 if paired else rank - surplus
    others = (position ^ (1 << level) for level in range(depth))
    return Partners(None, rank + 1 if paired else None, [other + min(other, surplus) for other in others])


class Pairs:
    """Halves the vector on the first levels, exchanges what is left whole, and doubles back.

    With no halvings this is recursive doubling, and with all of them it moves the fewest bytes.
    """

    def __init__(self, nodes: Sequence[str]) -> None:
        self._ranks = len(nodes)
        # On this many of the first levels, every pair of partners shares a node.
        self.levels_inside_nodes = len(nodes).bit_length() - 1
        for rank, node in enumerate(nodes):
            for level, peer in enumerate(partners(rank, len(nodes)).levels):
                if nodes[peer] != node:
                    self.levels_inside_nodes = min(self.levels_inside_nodes, level)

    def exchanges(self, rank: int, size: int, width: int) -> list[Exchange]:
        """For a vector of `size` bytes, whose elements have `width` bytes."""
        folds_into, folds_in, levels = partners(rank, self._ranks)
        kept = Span(Buffer.TARGET, 0, size)
        if folds_into is not None:
            return [Exchange(folds_into, kept, None, False), Exchange(folds_into, None, kept, False)]
        outward, back = [], []
        if folds_in is not None:
            outward.append(Exchange(folds_in, None, kept, True))
            back.append(Exchange(folds_in, kept, None, False))
        for level, peer in enumerate(levels):
            given = kept
            if level < self._halvings(size):
                lower, upper = kept.part(0, 2, width), kept.part(1, 2, width)
                kept, given = (lower, upper) if rank < peer else (upper, lower)
                back.append(Exchange(peer, kept, given, False))
            outward.append(Exchange(peer, given, kept, True))
        return outward + back[::-1]

    def schedule(self, rank: int, size: int, width: int) -> Schedule:
        schedule, latest = Schedule(), Buffer.SOURCE  # Where this rank's sum so far is.
        for peer, send, receive, combine in self.exchanges(rank, size, width):
            if send:
                schedule.send(peer, send._replace(buffer=latest))
            if receive:
                schedule.receive(
                    peer, theirs := Span(Buffer.SCRATCH, 0, receive.size) if combine else receive
                )
            schedule.wait()
            if receive and combine:
                mine, latest = receive._replace(buffer=latest), Buffer.TARGET
                lower, upper = (mine, theirs) if rank < peer else (theirs, mine)
                schedule.combine(lower, upper, receive)
        return schedule

    def _halvings(self, size: int) -> int:
        last = max(size - 1, 0)
        inside = min((last // HALVE_INSIDE_NODES_ABOVE_BYTES).bit_length(), self.levels_inside_nodes)
        return max((last // HALVE_ABOVE_BYTES).bit_length(), inside)
