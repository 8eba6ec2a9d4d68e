"""The rates and other settings of tracked optimisers under `init_from`."""

import sys
from collections.abc import Iterable, Iterator
from typing import Any

from drumline.training.member.carried.kinds import kind_of
from drumline.training.member.carried.walk import walk
from drumline.training.member.state.in_place import children, has_state_dict

Groups = list[dict[str, Any]]
MOST_DEPTH = 3
SCHEDULED = ("lr", "initial_lr", "max_lr", "min_lr", "max_momentum", "base_momentum")
CYCLED = ("momentum", "betas")  # By a scheduler that has left a `max_momentum`.
_USUAL = (*CYCLED, "weight_decay", "eps")
# The buffer that an option of Adam or RMSprop needs, after one that they make along with it.
_BUFFERS = {
    "amsgrad": ("exp_avg_sq", "max_exp_avg_sq"),
    "momentum": ("square_avg", "momentum_buffer"),
    "centered": ("square_avg", "grad_avg"),
}


def settings_of(optimiser: Any) -> tuple[str, ...]:
    """The keys of its groups that stay set-up's. Other libraries' optimisers keep state there too."""
    return *SCHEDULED, *(optimiser.defaults if type(optimiser).__module__.startswith("torch.") else _USUAL)


class FirstRates:
    """An optimiser gets the other run's last rates only along with a tracked scheduler that explains them.

    That is any object with a `state_dict` that leads to it, apart from a module.
    A new scheduler would compute its rates from those, so that a cosine would stay at 0.
    """

    def __init__(self) -> None:
        self._of_set_up: list[tuple[Any, Groups]] = []
        self._put_aside: list[tuple[Any, Groups]] = []  # The other run's, for a scheduler tracked later.

    def note(self, objects: Iterable[Any]) -> None:
        """Call before they are filled."""
        if torch := sys.modules.get("torch"):
            found = (each for each in _inside(objects) if isinstance(each, torch.optim.Optimizer))
            self._of_set_up = [(each, _settings(each, settings_of(each))) for each in found]

    def settle(self, tracked: Iterable[Any]) -> None:
        """Call after they are filled, with all that is tracked."""
        if not (self._of_set_up or self._put_aside):
            return
        for optimiser, groups in self._of_set_up:
            is_cycled = any("max_momentum" in group for group in optimiser.param_groups)
            self._put_aside.append((optimiser, _settings(optimiser, SCHEDULED + CYCLED * is_cycled)))
            _set(optimiser, groups)
            _add_buffers(optimiser)
        torch = sys.modules["torch"]
        others = (
            each for each in _inside(tracked) if not isinstance(each, torch.nn.Module | torch.optim.Optimizer)
        )
        roots = {str(at): each for at, each in enumerate(others) if has_state_dict(each)}
        found = list(walk(roots, lambda _, obj: kind_of(obj)))
        reached = {id(each.obj) for each in found}
        stepped = {id(each.held.get("optimizer")) for each in found if hasattr(type(each.obj), "step")}
        # A library's scheduler leaves `initial_lr` behind, and then no other object will do.
        scheduled = {
            id(optimiser)
            for optimiser, groups in self._put_aside
            if id(optimiser) in (stepped if any("initial_lr" in each for each in groups) else reached)
        }
        for optimiser, groups in self._put_aside:
            if id(optimiser) in scheduled:
                for group, theirs in zip(optimiser.param_groups, groups, strict=False):
                    if "betas" in theirs:  # Only the first is cycled.
                        theirs["betas"] = theirs["betas"][0], *group["betas"][1:]
                _set(optimiser, groups)
        self._of_set_up = []
        self._put_aside = [each for each in self._put_aside if id(each[0]) not in scheduled]


def _inside(objects: Iterable[Any], depth: int = 0) -> Iterator[Any]:
    for each in objects:
        yield each
        if depth < MOST_DEPTH:
            yield from _inside(children(each).values(), depth + 1)


def _settings(optimiser: Any, names: tuple[str, ...]) -> Groups:
    return [{name: group[name] for name in names if name in group} for group in optimiser.param_groups]


def _set(optimiser: Any, groups: Groups) -> None:
    for group, settings in zip(optimiser.param_groups, groups, strict=False):
        for name in SCHEDULED:
            group.pop(name, None)
        group.update(settings)


def _add_buffers(optimiser: Any) -> None:
    """Those of options that the other run lacked begin at zero, as in a first step."""
    for group in optimiser.param_groups:
        for state in (optimiser.state.get(each, {}) for each in group["params"]):
            for option, (other, buffer) in _BUFFERS.items():
                if other in state and buffer not in state and group.get(option):
                    state[buffer] = sys.modules["torch"].zeros_like(state[other])
