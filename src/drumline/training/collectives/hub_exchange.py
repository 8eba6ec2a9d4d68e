"""Carries out one rank's part of a small collective, as `hubs.py` has arranged it."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from drumline.training.collectives import _loop
from drumline.training.collectives.hubs import SHARED_BYTES, Hubs, Tree, ranks_in

Combiner = tuple[int, int]  # The operation and the type, as `_loop` numbers them.
Swap = Callable[[int, Any, Any], None]  # With a rank: what to send, and what to fill. Either may be None.
Offers = dict[int, bytes]  # Pickles, by rank.
OfferSwap = Callable[[int, Offers | None, bool], Offers]  # With a rank: what to send, and whether to receive.


def reduce_at_hubs(
    hubs: Hubs,
    rank: int,
    exchange: Swap,
    meanwhile: Callable[[], None],
    combiner: Combiner,
    source: NDArray[Any],
    target: NDArray[Any],
) -> None:
    def collect(tree: Tree, mine: NDArray[Any]) -> Any:
        if not isinstance(tree, int):
            lower, upper, both = collect(tree[0], mine), collect(tree[1], mine), np.empty_like(mine)
            _loop.combine(combiner, lower, upper, both)
            return both
        exchange(tree, None, theirs := mine if tree == rank else np.empty_like(mine))
        return theirs

    if (team := hubs.teams.get(rank)) is None:
        exchange(leader := hubs.leader_of(rank), source, None)
        meanwhile()
        exchange(leader, None, target)
        return
    ours, slices = collect(team, source), hubs.slices(len(source), source.nbytes)
    for hub, part in slices.items():
        exchange(hub, ours[part], None)
    meanwhile()
    if own := slices.get(rank):
        target[own] = collect(hubs.leaders, ours[own])
        for leader in hubs.teams:
            exchange(leader, target[own], None)
    for hub, part in slices.items():
        exchange(hub, None, target[part])
    for member in ranks_in(team):
        exchange(member, target, None)


def share_at_hub(hubs: Hubs, rank: int, swap: OfferSwap, mine: Offers, offerers: int) -> Offers | None:
    """Everyone's offers, by way of the first hub. None on all ranks if any was too large for that."""
    known = {each: offer if len(offer) * offerers <= SHARED_BYTES else b"" for each, offer in mine.items()}
    hub, leader = hubs.hubs[0], hubs.leader_of(rank)
    below = ranks_in(hubs.teams[rank])[1:] if rank == leader else []
    if rank == hub:
        below += [other for other in hubs.teams if other != hub]
    for other in below:
        known |= swap(other, None, True)
    if rank != hub:
        swap(above := hub if rank == leader else leader, known, False)
        known = swap(above, None, True)
    for other in below:
        swap(other, known, False)
    return known if all(known.values()) else None
