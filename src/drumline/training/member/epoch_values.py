"""Chooses between the saved and the new values of what an epoch computes above its batch loop."""

import copy
from collections.abc import Iterable
from typing import Any

import numpy as np

from drumline.training.checkpoints.format import RankState
from drumline.training.member.carried import arrays
from drumline.training.member.carried.kinds import CONTAINERS, contents, kind_of, put_back
from drumline.training.member.carried.marks import is_sampled, marks_of
from drumline.training.member.carried.uneven import Leaf, leaves_of
from drumline.training.member.causes import Causes, refuse
from drumline.training.member.tracking import Tracker


class EpochValues:
    """Make it when an epoch asks for its first batch, and `settle` it once any checkpoint is restored.

    Values that the batch loop has left alone keep their saved values, since the code above the loop now saw
    the checkpoint's state and not that of the epoch's start. An edited constant takes its new value. After a
    resize, each such value that came out differently, at any depth, is renewed, kept or refused.
    """

    def __init__(self, tracker: Tracker, is_resized: bool) -> None:
        self._tracker, self._carrier = tracker, tracker.carrier
        leaves = leaves_of(self._carrier.live_variables(), {}, is_brief=True) if is_resized else {}
        self._marks = marks_of(leaves)
        self._made = {name: _copy_of(leaves[name].value) for name in self._marks}

    def settle(self, saved: RankState | None) -> None:
        carrier = self._carrier
        if not saved:
            carrier.marks = _packed(marks_of(leaves_of(carrier.live_variables(), {}, is_brief=True)).values())
            return
        changed, made = saved.carried.values.keys() if saved.carried else (), carrier.made_above
        carrier.marks, variables = carrier.saved_marks, carrier.live_variables()
        kept = [name for name in carrier.left_as_made if name in made and name in variables]
        # Those that set-up code made, and that a function for one epoch is passed or closes over.
        constants = {
            (_short(name), id(value)) for name, value in carrier.baseline.roots.items() if name not in changed
        }
        carrier.assign({name: made[name] for name in kept if (_short(name), id(made[name])) in constants})
        if self._made:
            self._renew()
        # The next checkpoint must know the restored values as unchanged too.
        variables = carrier.live_variables()
        made |= {name: variables[name] for name in kept}

    def _renew(self) -> None:
        carrier, variables = self._carrier, self._carrier.live_variables()
        leaves = leaves_of(variables, {}, is_brief=True)
        first = set(np.frombuffer(carrier.marks, "<u8").tolist())
        marks = marks_of(leaves)
        causes = Causes(self._tracker, {name: leaves[name] for name in marks if marks[name] not in first})
        renewed = [
            name
            for name, mark in marks.items()
            if mark in first and causes.needs_renewal(name, differs=mark != self._marks.get(name, mark))
        ]
        for name in renewed:
            if not _replace(leaves[name], self._made[name]):
                refuse(name, "cannot be replaced. Compute it inside the batch loop and not above it")
        carrier.assign(variables)
        # A further resize in this epoch must know these as made above the loop.
        carrier.marks += _packed(self._marks[name] for name in renewed)


def _replace(leaf: Leaf, made: Any) -> bool:
    value, slot = leaf
    if is_sampled(value):  # The loop may have changed the rest.
        return False
    if (
        kind_of(value) == "array" == kind_of(made)
        and not arrays.is_read_only(value)
        and arrays.fill(value, made)
    ):
        return True
    if type(value) is list is type(made):
        value[:] = made
        return True
    if not slot or (kind := kind_of(slot[0])) not in CONTAINERS:
        return False
    held = contents(slot[0], kind)
    if held.get(slot[1], made) is made:  # Its list has been replaced.
        return True
    if held[slot[1]] is not value:  # It lies in a tuple, which is replaced whole if it is flat.
        return isinstance(held[slot[1]], tuple) and any(item is made for item in held[slot[1]])
    put_back(slot[0], kind, held | {slot[1]: made})
    return True


def _copy_of(value: Any) -> Any:
    """The restore may overwrite it in place."""
    if is_sampled(value):
        return value
    if kind_of(value) == "array":
        return arrays.copy_of(value)
    return copy.copy(value) if isinstance(value, list) else value


def _packed(marks: Iterable[int]) -> bytes:
    return np.fromiter(marks, "<u8").tobytes()


def _short(name: str) -> str:
    """The variable of a `function.variable`."""
    return name.rpartition(".")[2]
