"""Refuses a call that reads a variable which is empty only in this process, and leaves it so.

A flag that has travelled may have skipped its set-up. No flag needs to be recognised for this.
"""

import dis
import itertools
import sys
from types import FrameType
from typing import Any

from drumline.errors import Error
from drumline.runtime.ownership import is_users
from drumline.runtime.variables import own
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.places import namespace_of
from drumline.runtime.variables.set_ups import is_empty

_callers: list[Place] = []  # The listed variables that this worker's caller has filled.
_found_empty: dict[int, "_Key"] = {}  # By this call.


class _Key(str):
    """A variable's name in its namespace. Python compares it at each use, which None could not report."""

    holder: Any
    label: str
    place: Place | None  # If it is listed.
    was_filled = False
    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if (is_equal := str.__eq__(self, other)) is True and not self.was_filled:
            if not self.is_empty():
                self.was_filled = True
            elif id(self) not in _found_empty and _needs_it(sys._getframe(1)):
                _found_empty[id(self)] = self
        return is_equal

    def __reduce_ex__(self, _: object) -> tuple[type, tuple[str]]:
        return str, (str(self),)

    def is_empty(self) -> bool:
        return is_empty(_space(self.holder).get(self))


def filled() -> list[Place]:
    """The listed variables that hold something, here or in this worker's caller."""
    found = [
        (name, path)
        for name, module in capturer.modules.copy().items()
        if hasattr(module, "places")
        for path in module.places.per_process
        if not is_empty(vars(module.places.holders[path[:-1]]).get(path[-1]))
    ]
    return sorted({*found, *_callers})


def expect(places: list[Place]) -> None:
    _callers[:] = places
    watch_modules()


def watch_modules() -> None:
    for place in (*_callers, *own.left_none):
        name, path = place
        if (module := capturer.modules.get(name)) and path[:-1] in module.places.holders:
            listed = place if place in _callers else None
            watch(module.places.holders[path[:-1]], path[-1], ".".join((name, *path)), listed)


def watch(holder: Any, name: str, label: str, place: Place | None = None) -> None:
    """`holder` is a module, a class, or a function's globals."""
    space = _space(holder)
    if name not in space or not is_empty(space[name]) or isinstance(space[name], int):  # 0 is a count.
        return
    if not any(type(each) is _Key and str(each) == name for each in space.copy()):
        key = _Key(name)
        key.holder, key.label, key.place = holder, label, place
        space.update(zip([key], map(space.pop, [name]), strict=True))  # No thread runs in between.
        _forget_look_ups(key)


def take_empty_reads() -> list[str]:
    """Name the variables that were read since the last time, and that nothing has filled."""
    labels = []
    while _found_empty:
        _, key = _found_empty.popitem()
        key.was_filled |= not key.is_empty()
        if not key.was_filled and key.place in (None, *_callers):
            labels.append(key.label)
        _forget_look_ups(key)
    return labels


def refuse_empty_reads() -> None:
    if labels := take_empty_reads():
        raise Error(
            f"this call read {', '.join(sorted(labels))} and left it empty, though the program or the "
            "checkpoint had filled it. If a flag has skipped its set-up, list that flag in __per_process__, "
            "or test the variable itself. Otherwise empty it in the program before the call"
        )


def _forget_look_ups(key: _Key) -> None:
    """Python caches those in a class."""
    if isinstance(key.holder, type) and key in vars(key.holder):
        type.__setattr__(key.holder, key, vars(key.holder)[key])


def _needs_it(frame: FrameType) -> bool:
    """The user's code does, except in `if db is not None: db.close()`."""
    if not is_users(frame.f_globals.get("__name__")):
        return False
    following = (each for each in dis.get_instructions(frame.f_code) if each.offset > frame.f_lasti)
    return all(each.argval != "close" for each in itertools.islice(following, 5))


def _space(holder: Any) -> dict[str, Any]:
    return holder if type(holder) is dict else namespace_of(holder)
