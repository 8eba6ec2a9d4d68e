"""Why a value that an epoch computes above its batch loop came out differently after a resize."""

from collections.abc import Iterator, Mapping, Sized
from inspect import getargvalues
from types import CodeType, FunctionType
from typing import Any, NoReturn

from drumline.errors import ResumeError
from drumline.runtime.origins import Origins
from drumline.runtime.ownership import is_users
from drumline.training.member.carried import arrays
from drumline.training.member.carried.baseline import MISSING, is_same, pickle_digest
from drumline.training.member.carried.kinds import CONTAINERS, NUMBERS, Globals, contents, kind_of
from drumline.training.member.carried.uneven import Leaf, leaves_of
from drumline.training.member.tracking import Tracker

_GIVE_THE_SIZE = {".get_world_size", ".world_size", ".all_reduce", ".all_reduce_async", ".all_gather"}


class Causes:
    """Observes which objects have moved since set-up, and which constants the resize has changed.

    Only which of them a statement reads is left to the bytecode.
    `others` are the values that are not as they were before the epoch's first batch.
    """

    def __init__(self, tracker: Tracker, others: Mapping[str, Leaf]) -> None:
        self._baseline, frames = tracker.carrier.baseline, tracker.carrier.waiting_frames()
        local = {name: value for frame in frames for name, value in frame.f_locals.items()}
        scope = {name: value for frame in frames for name, value in frame.f_globals.items()} | local
        ours = {name for name, value in scope.items() if type(value).__module__.startswith("drumline.")}
        set_up = self._set_up_variables()
        traced = Origins(frames, is_users)
        read = traced.read.union(*traced.of.values())
        self._old = {name for name in scope if name in set_up or name not in traced.of}
        self._passed = {name for frame in frames for name in getargvalues(frame).args}
        waiting = {frame.f_code for frame in frames}
        # Above the batch loop, a local number has its value from the epoch's start.
        exact = {name for name, value in local.items() if type(value) in NUMBERS}
        exact |= {name for name, value in scope.items() if _code_of(value) in waiting}
        moved = {
            name
            for name in (self._old & read) - ours - exact
            if scope[name] is not set_up.get(name, MISSING if name in local else scope[name])
            or self._has_moved(scope[name])
        }
        self._traced = Origins(frames, is_users, not_followed=moved | ours)
        self._state = {f"{name}.step" for name in ("gang", *ours)}
        for name in read:
            owner, _, attribute = name.partition(".")
            is_state = owner in moved and attribute and not self._is_fixed(scope[owner], attribute)
            if is_state or "rand" in name:  # Above the loop, the global generators have yet to be restored.
                self._state.add(name)
        self._batches = {".batches", *(name for name in ours if isinstance(scope[name], Sized))}
        self._sizes = _GIVE_THE_SIZE | {f"{name}.size" for name in ("gang", *ours)}
        self._sizes.update(self._changed_constants(others))

    def needs_renewal(self, name: str, differs: bool) -> bool:
        """Not if the cause is state that has moved. Refuses if it may be both that and the size."""
        variable, *keys = name.partition(".")[2].rpartition("<globals>.")[2].split(".")
        origins = self._origins(variable, keys)
        is_vague = origins is None or variable in self._passed or (variable in self._old and not keys)
        if is_vague and not differs:
            return False
        # Even a value that came out the same is checked, since the two changes may have cancelled.
        origins = self._traced.read | {f"{variable}.*"} if origins is None else origins
        moved = origins & self._state
        if moved and self._has_size(origins):
            refuse(
                name,
                f"is computed above the batch loop from that size and from {min(moved).removesuffix('.*')}, "
                "whose value at the epoch's start is gone. Put the part that depends on the size in a "
                "variable of its own and use that inside the batch loop",
            )
        return differs and not moved

    def _origins(self, variable: str, keys: list[str]) -> set[str] | None:
        """Returns None if no statement is seen to assign the value, so that any call may have."""
        of = self._traced.of
        if not keys:
            return of.get(variable)
        # The epoch has made it, and no call has changed it.
        is_whole = variable in of and variable not in self._old and variable not in of.get("", ())
        assigned = of.get(variable, set()) if is_whole else set()
        targets = [name for name in of if any(name.endswith((f".{key}", f"[{key}]")) for key in keys)]
        assigned = assigned.union(*(of[name] for name in targets))
        is_known = is_whole or self._has_size(assigned) or assigned & self._state
        return assigned | of.get("[]", set()) if is_known else None

    def _has_size(self, origins: set[str]) -> bool:
        return bool(origins & self._sizes or ("len" in origins and origins & self._batches))

    def _set_up_variables(self) -> dict[str, Any]:
        used = (node.held for node in self._baseline.nodes.values() if type(node.obj) is Globals)
        found = {name: value for held in used for name, value in held.items()}
        return found | {name.rpartition(".")[2]: value for name, value in self._baseline.roots.items()}

    def _changed_constants(self, others: Mapping[str, Leaf]) -> Iterator[str]:
        """The names by which code reads what set-up now makes differently, such as a copy of the size."""
        for name, (value, slot) in others.items():
            *_, owner, key = name.split(".")
            if self._baseline.roots.get(name, MISSING) is value and not self._has_moved(value):
                yield key
            elif slot and self._is_fixed(*slot):
                yield from (key if owner == "<globals>" else f".{key}", f"{owner}.*")

    def _is_fixed(self, holder: Any, key: Any) -> bool:
        node = self._baseline.nodes.get(id(holder))
        then = node.held.get(key, MISSING) if node else MISSING
        if not node or then is MISSING:
            return False
        return contents(holder, node.kind).get(key, MISSING) is then and not self._has_moved(then)

    def _has_moved(self, obj: Any) -> bool:
        for value, _ in leaves_of({"": obj}, {}).values():
            if (kind := kind_of(value)) in ("value", "link", "fixed"):
                continue
            node = self._baseline.nodes.get(id(value))
            if kind in CONTAINERS:
                is_as_made = is_same(contents(value, kind), node.held) if node else type(value) is Globals
            else:
                digest_of = arrays.digest_of if kind == "array" else pickle_digest
                is_as_made = bool(node and node.digest and node.digest == digest_of(value))
            if not is_as_made:
                return True
        return False


def _code_of(value: object) -> CodeType | None:
    return value.__code__ if type(value) is FunctionType else None


def refuse(name: str, why: str) -> NoReturn:
    raise ResumeError(
        f"the run's size has changed, and {name} {why}, or resume at the old size. The checkpoint is kept"
    )
