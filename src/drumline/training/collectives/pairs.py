"""An all-reduce by pairwise exchanges, for networks on which a round costs little. Pure.

It adds in the order of `sum_tree`: the surplus over a power of two is folded into neighbours, and the rest is
a balanced tree over rank order.
"""

from collections.abc import Sequence
from typing import NamedTuple

from drumline.training.collectives.schedule import Buffer, ByteSpan, Schedule

# Below this, a further round costs more than the bytes that it saves.
HALVE_ABOVE_BYTES = 64 * 2**10


class Partners(NamedTuple):
    folds_into: int | None  # This rank hands its input over, and waits for the result.
    folds_in: int | None
    levels: list[int]

    @property
    def all(self) -> list[int]:
        return [rank for rank in (self.folds_into, self.folds_in, *self.levels) if rank is not None]


class Exchange(NamedTuple):
    peer: int
    send: ByteSpan | None
    receive: ByteSpan | None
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


def add(plan: Schedule, ranks: range, rank: int, source: ByteSpan, target: ByteSpan, width: int) -> None:
    """Sum these ranks' sources into the target, which starts at the same offset."""
    own, latest = ranks.index(rank), source.buffer  # Where this rank's sum so far is.
    for peer, send, receive, combine in _exchanges(own, len(ranks), target, width):
        if send:
            plan.send(ranks[peer], send._replace(buffer=latest))
        if receive:
            theirs = ByteSpan(Buffer.SCRATCH, 0, receive.size) if combine else receive
            plan.receive(ranks[peer], theirs)
        plan.wait()
        if receive and combine:
            mine, latest = receive._replace(buffer=latest), target.buffer
            lower, upper = (mine, theirs) if own < peer else (theirs, mine)
            plan.combine(lower, upper, receive)


def _exchanges(rank: int, ranks: int, kept: ByteSpan, width: int) -> list[Exchange]:
    """Halves the vector on the first levels, exchanges what is left whole, and doubles back.

    With no halvings this is recursive doubling, and with all of them it moves the fewest bytes.
    """
    folds_into, folds_in, levels = partners(rank, ranks)
    if folds_into is not None:
        return [Exchange(folds_into, kept, None, False), Exchange(folds_into, None, kept, False)]
    outward, back, halvings = [], [], (max(kept.size - 1, 0) // HALVE_ABOVE_BYTES).bit_length()
    if folds_in is not None:
        outward.append(Exchange(folds_in, None, kept, True))
        back.append(Exchange(folds_in, kept, None, False))
    for level, peer in enumerate(levels):
        given = kept
        if level < halvings:
            lower, upper = kept.part(0, 2, width), kept.part(1, 2, width)
            kept, given = (lower, upper) if rank < peer else (upper, lower)
            back.append(Exchange(peer, kept, given, False))
        outward.append(Exchange(peer, given, kept, True))
    return outward + back[::-1]


def gather(rank: int, starts: Sequence[int]) -> Schedule:
    """Fill the target, of which each rank has the bytes from its start to the next."""
    ranks = len(starts) - 1
    schedule, (folds_into, folds_in, levels) = Schedule(), partners(rank, ranks)
    surplus = ranks - 2 ** (ranks.bit_length() - 1)

    def of_ranks(first: int, end: int) -> ByteSpan:
        return ByteSpan(Buffer.TARGET, starts[first], starts[end] - starts[first])

    def known_to(member: int, level: int) -> ByteSpan:
        first = max(member // 2, member - surplus) >> level << level  # Counting a folded pair as one.
        return of_ranks(*(place + min(place, surplus) for place in (first, first + 2**level)))

    if folds_into is not None:
        schedule.send(folds_into, of_ranks(rank, rank + 1))
        schedule.receive(folds_into, of_ranks(0, ranks))
    if folds_in is not None:
        schedule.receive(folds_in, of_ranks(folds_in, folds_in + 1))
        schedule.wait()
    for level, peer in enumerate(levels):
        schedule.send(peer, known_to(rank, level))
        schedule.receive(peer, known_to(peer, level))
        schedule.wait()
    if folds_in is not None:
        schedule.send(folds_in, of_ranks(0, ranks))
    schedule.wait()
    return schedule
