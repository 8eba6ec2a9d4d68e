"""PyTorch's schedulers, when a resume finds that their constants have changed.

Most compute each rate from the one before. With a new length and the saved rate, such a scheduler would be
in a state that neither run has: a cosine that had reached 0 would stay there. So it is stepped again from its
start, after the same has been shown to give the saved rate with the earlier constants.
"""

import copy
import sys
import warnings
from bisect import bisect_right
from collections.abc import Hashable
from typing import Any

from drumline.errors import ResumeError
from drumline.training.member.carried.baseline import Baseline
from drumline.training.member.carried.kinds import PLAIN
from drumline.training.member.carried.marks import marks_below
from drumline.training.member.state.first_rates import CYCLED, SCHEDULED
from drumline.training.member.state.in_place import is_torch

Path = tuple[Hashable, ...]
# The attributes of a scheduler and of those inside it, and then its optimiser's groups.
State = tuple[list[dict[str, Any]], list[dict[str, Any]]]
_NOT_RECURSIVE = "LambdaLR", "CosineAnnealingWarmRestarts", "CyclicLR", "OneCycleLR"
_PROGRESS = frozenset({"last_epoch", "_step_count", "_last_lr", "T_cur", "T_i"})


class Schedulers:
    """Make it where the loop begins. `first` and `lambdas` are for checkpoints."""

    def __init__(self, baseline: Baseline) -> None:
        self._baseline, module = baseline, sys.modules.get("torch.optim.lr_scheduler")
        found = [
            node for node in baseline.nodes.values() if module and issubclass(node.cls, module.LRScheduler)
        ]
        inner = {id(each) for node in found for each in _family(node.obj)[1:]}
        self._first = {
            id(node.obj): _plain(_state_of(node.obj))
            for node in found
            if id(node.obj) not in inner and not _is_one_of(node.obj, "ReduceLROnPlateau")
        }
        self.first: dict[Path, State] = {baseline.nodes[key].path: each for key, each in self._first.items()}
        # Marks of their functions, with the values that those refer to.
        self.lambdas: dict[Path, list[int]] = {
            baseline.nodes[key].path: _marks_of_functions(baseline.nodes[key].obj)
            for key in self._first
            if _functions_in(baseline.nodes[key].obj)
        }

    def follows(self, obj: object, path: Path) -> bool:
        """Say whether it is one of the schedulers, or an optimiser in which one sets what `path` leads to."""
        found = (each for key in self._first for each in _family(self._baseline.nodes[key].obj))
        is_set = any(step in path[-2:] for step in SCHEDULED + CYCLED)
        return any(obj is each or (is_set and obj is getattr(each, "optimizer", None)) for each in found)

    def most_steps(self) -> int:
        """Of any scheduler, since set-up."""
        nodes = self._baseline.nodes
        return max((_steps_since(nodes[key].obj, first) for key, first in self._first.items()), default=0)

    def follow_edits(self, saved: dict[Path, State], lambdas: dict[Path, list[int]]) -> None:
        """Call after each restore, with the checkpoint's `first` and `lambdas`."""
        for path, then in saved.items():
            now = self._first.get(id(scheduler := self._baseline.find(path)), then)
            has_new_function = path in lambdas and lambdas[path] != self.lambdas.get(path)
            if _is_edited(then, now, has_new_function):
                _follow(scheduler, ".".join(map(str, path)), then, now)
        for path, marks in self.lambdas.items():
            if lambdas.get(path, marks) != marks:
                _follow_function(self._baseline.find(path))


def _is_edited(then: State, now: State, has_new_function: bool) -> bool:
    """Set-up may have wound it on to `gang.step`, which is no edit, but leaves no start to step it from."""
    if (now[0], _rates(now)) == (then[0], _rates(then)):
        return False
    counts = [[part.get("last_epoch") for part in state[0]] for state in (then, now)]
    if len(counts[0]) != len(counts[1]) or counts[0] == counts[1]:
        return True
    constants = [
        [{key: each for key, each in part.items() if key not in _PROGRESS} for part in state[0]]
        for state in (then, now)
    ]
    if has_new_function or constants[0] != constants[1]:
        raise ResumeError(
            "the constants of the scheduler have changed, and set-up winds it on to gang.step, so its rate "
            "cannot be known. Make it as for step 0: its state comes back by itself. The checkpoint is kept"
        )
    return False


def _marks_of_functions(scheduler: Any) -> list[int]:
    return sorted(marks_below({"": _functions_in(scheduler)}).values())


def _steps_since(scheduler: Any, first: State) -> int:
    if (steps := getattr(scheduler, "last_epoch", None)) is None:  # A chain does not count.
        return int(_family(scheduler)[-1].last_epoch - first[0][-1]["last_epoch"])
    return int(steps - first[0][0]["last_epoch"])


def _functions_in(scheduler: Any) -> list[Any]:
    return [function for each in _family(scheduler) for function in getattr(each, "lr_lambdas", ())]


def _follow_function(scheduler: Any) -> None:
    """The saved rate of a `LambdaLR` came from its old function. One that the loop has set stays."""
    chain = [scheduler]
    while _is_one_of(last := chain[-1], "SequentialLR"):
        chain.append(last._schedulers[bisect_right(last._milestones, last.last_epoch)])
    groups = scheduler.optimizer.param_groups
    if _is_one_of(last, "LambdaLR") and [group["lr"] for group in groups] == list(last._last_lr):
        with warnings.catch_warnings(action="ignore"):
            rates = last.get_lr()
        for group, rate in zip(groups, rates, strict=True):
            group["lr"] = rate
        for each in chain:
            each._last_lr = list(rates)


def _follow(scheduler: Any, name: str, then: State, now: State) -> None:
    restored, steps = _state_of(scheduler), _steps_since(scheduler, now)
    before, after = _stepped(scheduler, restored, then, steps), _stepped(scheduler, restored, now, steps)
    _load(scheduler, restored)
    if before and after and _rates(before) == _rates(after):
        return
    if before and after and _rates(before) == _rates(restored):
        for live, old, new in zip(_parts(scheduler), *map(_joined, (before, after)), strict=True):
            edits = {key: each for key, each in new.items() if old.get(key) != each}
            if "lr" in edits and is_torch(live.get("lr"), "Tensor"):  # It may have other names.
                edits["lr"] = live["lr"].fill_(float(edits["lr"]))
            live.update(edits)
    elif not _is_one_of(scheduler, *_NOT_RECURSIVE):
        raise ResumeError(
            f"the constants of the scheduler {name} have changed, and its saved rate does not follow from "
            "its steps alone, so the new rate cannot be known. Resume with the earlier constants, such as "
            "its length and first rate, or begin a new schedule with init_from. The checkpoint is kept"
        )


def _stepped(scheduler: Any, restored: State, first: State, steps: int) -> State | None:
    """None if it cannot be stepped from there."""
    try:
        _load(scheduler, restored)
        for live, values in zip(_parts(scheduler), _joined(first), strict=True):
            live.update(copy.deepcopy(values))
        with warnings.catch_warnings(action="ignore"):
            for _ in range(steps):
                scheduler.step()
    except Exception:  # The user's own scheduler may raise anything.
        return None
    return _plain(_state_of(scheduler))


def _family(scheduler: Any) -> list[Any]:
    return [scheduler, *(each for inner in getattr(scheduler, "_schedulers", ()) for each in _family(inner))]


def _parts(scheduler: Any) -> list[dict[str, Any]]:
    groups = getattr(getattr(scheduler, "optimizer", None), "param_groups", ())
    return [*(each.__dict__ for each in _family(scheduler)), *groups]


def _state_of(scheduler: Any) -> State:
    parts, count = list(map(dict, _parts(scheduler))), len(_family(scheduler))
    return parts[:count], parts[count:]


def _load(scheduler: Any, state: State) -> None:
    for live, values in zip(_parts(scheduler), _joined(state), strict=True):
        live.clear()
        live.update(values)


def _joined(state: State) -> list[dict[str, Any]]:
    return state[0] + state[1]


def _plain(state: State) -> State:
    own, groups = ([{k: v for k, v in part.items() if _is_plain(v)} for part in parts] for parts in state)
    return copy.deepcopy((own, groups))


def _is_plain(value: Any) -> bool:
    if is_torch(value, "Tensor"):  # PyTorch advises such a rate for a compiled optimiser.
        return bool(value.numel() == 1 and not value.requires_grad)
    if isinstance(value, dict):
        return all(map(_is_plain, value.items()))
    return all(map(_is_plain, value)) if isinstance(value, list | tuple) else type(value) in PLAIN


def _rates(state: State) -> list[Any]:
    return [group.get("lr") for group in state[1]]


def _is_one_of(scheduler: Any, *names: str) -> bool:
    return any(cls.__name__ in names for cls in type(scheduler).__mro__)
