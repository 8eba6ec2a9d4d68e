"""Context managers around a loop. They lie on the value stack, so a restore cannot replace them."""

import contextlib
import gc
from collections.abc import Collection
from types import FunctionType, ModuleType
from typing import Any

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.kinds import Globals, Kind, kind_of
from drumline.training.member.carried.walk import Path, walk


def held_by_managers(in_place: Collection[int]) -> dict[int, Any]:
    """The mutable objects that the user's managers lead to, short of those that are restored `in_place`.

    A manager would go on with the object of the new process, and the loop with a saved copy.
    """
    objects = gc.get_objects()
    classes = set(filter(_may_hold_state, set(map(type, objects))))
    roots = {}
    for each in objects:
        if type(each) in classes and id(each) not in in_place:
            roots[str(id(each))] = _state_of(each)

    def classify(_: Path, obj: Any) -> Kind:
        is_shared = id(obj) in in_place or issubclass(type(obj), type | ModuleType | Globals)
        return "value" if is_shared else kind_of(obj)

    found = (each for each in walk(roots, classify) if each.kind not in ("link", "fixed"))
    return {id(each.obj): each.obj for each in found if type(each.obj) is not FunctionType}


def _may_hold_state(cls: type) -> bool:
    if cls in (contextlib._GeneratorContextManager, contextlib.ExitStack):
        return True
    leave = next((vars(base)["__exit__"] for base in cls.__mro__ if "__exit__" in vars(base)), None)
    return type(leave) is FunctionType and is_users(leave.__module__)


def _state_of(manager: Any) -> Any:
    if type(manager) is contextlib.ExitStack:
        return list(manager._exit_callbacks)  # type: ignore[attr-defined]
    if type(manager) is not contextlib._GeneratorContextManager:
        return manager
    generator: Any = manager.gen
    frame = generator.gi_frame if generator.gi_suspended else None  # Another thread's may end at any time.
    return list(frame.f_locals.values()) if frame and is_users(frame.f_globals.get("__name__")) else None
