"""Integers that set-up computes from `gang.step`, such as a warm-up's end. A restart must not move them."""

from collections.abc import Collection
from typing import Any

from drumline.training.member.carried.marks import leaves_of, put_in_slot

Integers = tuple[int, dict[str, int]]  # The step that set-up saw, and its integers by name.


def pin(variables: dict[str, Any], step: int, first: Integers | None, exempt: Collection[int]) -> Integers:
    """Take back each integer that has moved just as the step has. Returns `first`, for checkpoints."""
    leaves = {name: leaf for name, leaf in leaves_of(variables, {}).items() if type(leaf.value) is int}
    if not first:
        return step, {name: leaf.value for name, leaf in leaves.items()}
    sliced = {name.rpartition(".")[0] for name in first[1].keys() - leaves.keys() if name.count(".") > 1}
    for name, leaf in leaves.items():
        if name.rpartition(".")[0] in sliced:  # As in `ids[gang.step :]`, whose entries seem to have moved.
            continue
        has_moved = leaf.value - first[1].get(name, leaf.value) == step - first[0] != 0
        if has_moved and leaf.value not in exempt:
            put_in_slot(leaf, first[1][name])
    return first
