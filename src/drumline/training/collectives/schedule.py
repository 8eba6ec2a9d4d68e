"""Who exchanges what with whom in an all-reduce. Pure.

Every schedule adds in one order that depends only on the number of ranks: the surplus over a power of
two is folded into neighbours, and the rest is a balanced tree over rank order. So the choice of schedule
may follow size and placement without changing a bit of the result.
"""

from collections.abc import Sequence
from typing import NamedTuple


class Partners(NamedTuple):
    folds_into: int | None  # This rank hands its input over, and waits for the result.
    folds_in: int | None
    levels: list[int]

    @property
    def all(self) -> list[int]:
        return [rank for rank in (self.folds_into, self.folds_in, *self.levels) if rank is not None]


class Exchange(NamedTuple):
    peer: int
    send: slice | None
    receive: slice | None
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


def levels_inside_nodes(nodes: Sequence[str]) -> int:
    """On how many of the first levels every pair of partners shares a node."""
    size, depth = len(nodes), len(nodes).bit_length() - 1
    for rank in range(size):
        for level, peer in enumerate(partners(rank, size).levels):
            if nodes[peer] != nodes[rank]:
                depth = min(depth, level)
    return depth


def schedule(rank: int, size: int, count: int, halvings: int) -> list[Exchange]:
    """Halve the vector on the first levels, exchange what is left whole, and double back.

    With no halvings this is recursive doubling, and with all of them it moves the fewest bytes.
    """
    folds_into, folds_in, levels = partners(rank, size)
    kept = slice(0, count)
    if folds_into is not None:
        return [Exchange(folds_into, kept, None, False), Exchange(folds_into, None, kept, False)]
    outward, back = [], []
    if folds_in is not None:
        outward.append(Exchange(folds_in, None, kept, True))
        back.append(Exchange(folds_in, kept, None, False))
    for level, peer in enumerate(levels):
        given = kept
        if level < halvings:
            middle = (kept.start + kept.stop) // 2
            lower, upper = slice(kept.start, middle), slice(middle, kept.stop)
            kept, given = (lower, upper) if rank < peer else (upper, lower)
            back.append(Exchange(peer, kept, given, False))
        outward.append(Exchange(peer, given, kept, True))
    return outward + back[::-1]
