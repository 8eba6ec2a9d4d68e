"""Integers that set-up computes from `gang.step`, such as a warm-up's end. A restart must not move them."""

from collections.abc import Collection
from typing import Any

from drumline.training.member.carried.kinds import CONTAINERS, contents, kind_of, put_back
from drumline.training.member.carried.marks import leaves_of

Integers = tuple[int, dict[str, int]]  # The step that set-up saw, and its integers by name.


def pin(variables: dict[str, Any], step: int, first: Integers | None, exempt: Collection[int]) -> Integers:
    """Take back each integer that has moved just as the step has. Returns `first`, for checkpoints."""
    leaves = {name: leaf for name, leaf in leaves_of(variables, {}).items() if type(leaf.value) is int}
    if not first:
        return step, {name: leaf.value for name, leaf in leaves.items()}
    for name, (value, slot) in leaves.items():
        has_moved = value - first[1].get(name, value) == step - first[0] != 0
        if not (has_moved and slot) or value in exempt or (kind := kind_of(slot[0])) not in CONTAINERS:
            continue
        if (held := contents(slot[0], kind)).get(slot[1]) is value:
            put_back(slot[0], kind, held | {slot[1]: first[1][name]})
    return first
