"""Carries out one rank's part of a small all-reduce, as `hubs.py` has arranged it."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from drumline.gang.collectives import _loop
from drumline.gang.collectives.hubs import Hubs, Tree, ranks_in

Combiner = tuple[int, int]  # The operation and the type, as `_loop` numbers them.
Swap = Callable[[int, Any, Any], None]  # With a rank: what to send, and what to fill. Either may be None.


def reduce_at_hubs(
    hubs: Hubs, rank: int, exchange: Swap, combiner: Combiner, source: NDArray[Any], target: NDArray[Any]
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
        exchange(leader, None, target)
        return
    ours, slices = collect(team, source), hubs.slices(len(source), source.nbytes)
    for hub, part in slices.items():
        exchange(hub, ours[part], None)
    if own := slices.get(rank):
        target[own] = collect(hubs.leaders, ours[own])
        for leader in hubs.teams:
            exchange(leader, target[own], None)
    for hub, part in slices.items():
        exchange(hub, None, target[part])
    for member in ranks_in(team):
        exchange(member, target, None)
