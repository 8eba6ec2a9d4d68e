"""Finds a PyTorch optimiser that is pickled without its model, so that its copy would train nothing."""

import gc
import sys
from collections.abc import Iterable
from typing import Any


def orphans(values: Iterable[Any], pickled: dict[int, Any]) -> set[int]:
    """The ids of such optimisers. `pickled` has, by id, all objects that travel with these values."""
    base = getattr(sys.modules.get("torch.optim"), "Optimizer", ())
    if not (optimisers := [each for each in pickled.values() if issubclass(type(each), base)]):
        return set()
    lists = {id(each): [group["params"] for group in _own(each, "param_groups")] for each in optimisers}
    inner = {id(part) for each in optimisers for part in (_own(each, "state"), *lists[id(each)])}
    others = (each for key, each in pickled.items() if key not in inner)
    held = {*map(id, values), *map(id, gc.get_referents(*others))}
    return {
        key
        for key, groups in lists.items()
        if any(weight.requires_grad and id(weight) not in held for group in groups for weight in group)
    }


def _own(optimiser: Any, name: str) -> Any:
    """A wrapper has neither groups nor state of its own."""
    return vars(optimiser).get(name, ())


class Stopped:
    """Is unpickled as `value`, in which these optimisers have `step` in place of their own."""

    def __init__(self, value: Any, optimisers: list[Any], step: object) -> None:
        self._parts = value, optimisers, step

    def __reduce__(self) -> tuple[Any, ...]:
        return _stop, self._parts


def _stop(value: Any, optimisers: list[Any], step: object) -> Any:
    for each in optimisers:
        each.step = step
    return value
