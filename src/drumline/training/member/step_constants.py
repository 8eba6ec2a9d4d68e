"""Numbers that set-up computes from `gang.step`, such as a warm-up's end. A restart must not move them."""

from collections.abc import Collection
from typing import Any

from drumline.training.member.carried.marks import leaves_of, put_in_slot

Numbers = tuple[int, dict[str, int | float]]  # The step that set-up saw, and its numbers by name.


def pin(
    variables: dict[str, Any],
    step: int,
    first: Numbers | None,
    exempt: Collection[int],
    read: Collection[str],
) -> Numbers:
    """Take back each number that has moved with the step. Returns `first`, for checkpoints.

    A mere copy or multiple may only say where this generation began, so it stays unless it is in one of the
    variables that the loop can `read`.
    """
    leaves = {
        name: leaf for name, leaf in leaves_of(variables, {}).items() if type(leaf.value) in (int, float)
    }
    if not first:
        return step, {name: leaf.value for name, leaf in leaves.items()}
    for name, leaf in leaves.items():
        now, then = leaf.value, first[1].get(name, leaf.value)
        if now == then or step == first[0] or (type(now) is int and now in exempt):
            continue
        is_shifted = now - then == step - first[0]
        is_scaled = now * first[0] == then * step and (type(now) is float or not now % step)
        if ".".join(name.split(".")[:2]) in read if is_scaled else is_shifted:
            put_in_slot(leaf, then)
    return first
