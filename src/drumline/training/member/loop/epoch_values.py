"""Chooses between the saved and the new values of what an epoch makes above its batch loop."""

import copy
from time import monotonic
from types import FunctionType
from typing import Any, NamedTuple

from drumline.errors import ResumeError
from drumline.training.member.carried import arrays, instances
from drumline.training.member.carried.kinds import CONTAINERS, contents, kind_of, put_back
from drumline.training.member.carried.marks import Leaf, Marks, have_texts, is_flat, leaves_of, marks_of
from drumline.training.member.state import sealing
from drumline.training.member.state.snapshots import Snapshots
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Resumption


class EpochValues:
    """Marks what the code above each batch loop has made, and merges it with a checkpoint's step.

    That code runs again from the same state as the first time. So what comes out differently does so because
    of a new size, or an edit. It takes the new value, unless the batch loop had changed it.
    """

    def __init__(self, tracker: Tracker, snapshots: Snapshots, resumption: Resumption | None) -> None:
        self._tracker, self._snapshots = tracker, snapshots
        self.saved_marks = tracker.marks_in(resumption.state) if resumption else ()
        self._choices: dict[int, tuple[str, Any]] = {}

    def note(self, is_needed: bool = False) -> tuple[dict[str, Leaf], Marks]:
        """Call before an epoch's first batch. It costs nothing unless the epoch may be saved."""
        snapshots, began = self._snapshots, monotonic()
        if not (is_needed or snapshots.start):
            return {}, {}
        marks = marks_of(leaves := self._tracker.leaves())
        self._choices = self._chosen()
        snapshots.marks = [*marks.values(), *self._choices, *self._rates()]
        snapshots.marks_texts = snapshots.marks_texts or have_texts(leaves)
        snapshots.start_cost_s += monotonic() - began
        return leaves, marks

    def restore(
        self,
        resumption: Resumption,
        leaves: dict[str, Leaf],
        marks: Marks,
        is_resized: bool,
        is_edited: bool,
    ) -> None:
        """Call after `note`, in the checkpoint's epoch."""
        saved, first, made, choices, rates = resumption.state, self.saved_marks, {}, {}, {}
        if saved.epoch_start and saved.marks and not first and (is_resized or is_edited):
            sealing.refuse_for_old_token("a change in mid-epoch needs the values that the epoch began with")
        if saved.carried and not (first or resumption.saved.artifact.final):
            self._snapshots.marks = None
        elif saved.epoch_start and (is_resized or is_edited):
            made = {name: _copy_of(leaves[name]) for name, mark in marks.items() if mark not in first}
            choices = dict(each for mark, each in self._choices.items() if mark not in first)
            rates = dict(each for mark, each in self._rates().items() if mark not in first)
        elif saved.epoch_start:
            self._snapshots.marks = first  # They describe the values that are now restored.
        self._tracker.restore("batches", True)
        for mark, (name, _) in self._rates().items():
            if name in rates and mark in first:
                self._tracker.tables[name].rate = rates[name]
        if choices:  # Those that the batch loop has not rebound since.
            kept = (name for mark, (name, _) in self._chosen().items() if mark in first)
            self._tracker.carrier.assign({name: choices[name] for name in kept if name in choices})
        if made:
            self._part(leaves, made)
            self._renew(made)

    def _rates(self) -> dict[int, tuple[str, float]]:
        """The tables' names and rates, by their marks."""
        rates = [(name, table.rate) for name, table in self._tracker.tables.items()]
        return {marks_of({"<rate>": Leaf(repr(each), None)})["<rate>"]: each for each in rates}

    def _chosen(self) -> dict[int, tuple[str, Any]]:
        """The variables that hold objects of set-up, by a mark of which one. Leaves name each object once."""
        carrier = self._tracker.carrier
        variables, nodes = carrier.live_variables(), carrier.baseline.nodes
        paths = {
            name: Leaf(f"is {nodes[id(each)].path}", None)
            for name, each in variables.items()
            if id(each) in nodes and kind_of(each) in (*CONTAINERS, "array", "whole", "generator")
        }
        return {mark: (name, variables[name]) for name, mark in marks_of(paths).items()}

    def _part(self, fresh: dict[str, Leaf], made: dict[str, tuple[Any, Any]]) -> None:
        """An object of set-up has other uses, so it is never filled with another's values, or copied."""
        carrier = self._tracker.carrier
        leaves = leaves_of(variables := carrier.live_variables(), self._tracker.objects)
        for name in [name for name in made if name in leaves]:
            (value, slot), new = leaves[name], fresh[name].value
            is_filled = kind_of(value) in (*CONTAINERS, "array") and type(value) is not FunctionType
            if name not in made or value is new or not is_filled:
                continue
            if carrier.baseline.nodes.keys().isdisjoint((id(value), id(new))):
                continue
            below = {each: leaves[each] for each in leaves if each == name or each.startswith(f"{name}.")}
            if slot and all(mark in self.saved_marks for mark in marks_of(below).values()):
                holder, kind = slot[0], kind_of(slot[0])
                if kind in CONTAINERS and (held := contents(holder, kind)).get(slot[1]) is value:
                    put_back(holder, kind, held | {slot[1]: new})
            for each in [each for each in made if each == name or each.startswith(f"{name}.")]:
                del made[each]
        carrier.assign(variables)

    def _renew(self, made: dict[str, tuple[Any, Any]]) -> None:
        carrier = self._tracker.carrier
        leaves = leaves_of(variables := carrier.live_variables(), self._tracker.objects)
        for name, mark in marks_of({name: leaves[name] for name in made if name in leaves}).items():
            value, new = leaves[name].value, made[name][0]
            if mark in self.saved_marks:
                is_replaced = _replace(leaves[name], *made[name]) or self._give_code(value, new)
                if not is_replaced:
                    _refuse(name, "cannot be replaced. Compute it inside the batch loop")
        carrier.assign(variables)

    def _give_code(self, value: Any, new: Any) -> bool:
        """For the epoch's own function inside a `partial`, say. One of set-up's has other uses."""
        if not (type(value) is FunctionType is type(new) and value.__qualname__ == new.__qualname__):
            return False
        of_set_up = self._tracker.carrier.baseline.nodes.keys() & {id(value), id(new)}
        if of_set_up or value.__code__.co_freevars != new.__code__.co_freevars:
            return False
        value.__code__ = new.__code__
        return True


class _Instance(NamedTuple):
    obj: Any
    attributes: dict[str, Any]


def _copy_of(leaf: Leaf) -> tuple[Any, Any]:
    """The value, which the restore may overwrite in place, and what is in its slot."""
    value, kind = leaf.value, kind_of(leaf.value)
    in_slot = contents(leaf.slot[0], kind_of(leaf.slot[0])).get(leaf.slot[1]) if leaf.slot else None
    if kind == "array":
        value = arrays.copy_of(value)
    elif kind in CONTAINERS and type(value) is not FunctionType:
        value = contents(value, kind)
    elif kind == "whole" and (attributes := instances.attributes_of(value)) is not None:
        return _Instance(value, attributes), in_slot
    elif kind == "generator":
        value = copy.deepcopy(value)
    return value, value if in_slot is leaf.value else in_slot


def _replace(leaf: Leaf, made: Any, in_slot: Any) -> bool:
    """Put what `_copy_of` kept in the leaf's place. Returns False if that cannot be done."""
    value, slot = leaf
    kind = kind_of(value)
    if type(made) is _Instance and made.obj is value:
        put_back(value, "attributes", made.attributes)
        return True
    if kind in CONTAINERS and type(made) is dict:  # Its keys differ. Named entries have their own turn.
        held = {} if is_flat(value) or is_flat(made) else contents(value, kind)
        put_back(value, kind, {key: held.get(key, child) for key, child in made.items()})
        return True
    if kind == "array" == kind_of(made) and not arrays.is_read_only(value) and arrays.fill(value, made):
        return True
    if not slot or (holder := kind_of(slot[0])) not in CONTAINERS:
        return False
    held = contents(slot[0], holder)
    if slot[1] not in held:  # Its container has become shorter.
        return True
    if (held[slot[1]] is not value or kind == "link") and not _is_constant(in_slot):
        return False  # A tuple is replaced whole, which would undo what the loop did to its other items.
    put_back(slot[0], holder, held | {slot[1]: in_slot})
    return True


def _is_constant(value: Any) -> bool:
    kind = kind_of(value)
    return kind in ("value", "fixed") or (
        kind == "link" and all(map(_is_constant, contents(value, kind).values()))
    )


def _refuse(name: str, why: str) -> None:
    raise ResumeError(
        f"the run's size or code has changed, and {name} {why}, or undo the change. The checkpoint is kept"
    )
