"""Refuses a call that reads a variable which is unfilled only in this process, and leaves it so.

A flag that has travelled may have skipped its set-up. No flag needs to be recognised for this.
"""

import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from drumline.errors import Error
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.own import Hole, parts_of
from drumline.runtime.variables.places import attributes_of, namespace_of, size_of
from drumline.runtime.variables.set_ups import is_empty
from drumline.runtime.variables.uses import may_miss_an_entry, needs_it

# Listed variables that hold something. A container has its size at import, or None if it has grown since.
Filled = dict[Place, int | None]
_callers: Filled = {}
_left_none: set[Hole] = set()  # The caller's connections, for which this worker was given None.
_found_empty: dict[int, "_Key"] = {}  # By this call.


class _Key(str):
    """A variable's name in its namespace. Python compares it at each use, which None could not report."""

    holder: Any
    label: str
    cause: Place | Hole | None  # None for a checkpoint's connection.
    first_size: int | None  # Of a listed container, as the import left it.
    was_filled = False
    is_in_use = False  # In this process.
    _is_looking = False  # A look-up compares it too, where an equal name has its place.
    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if (is_equal := str.__eq__(self, other)) is True and not (self.was_filled or self._is_looking):
            if not self.is_empty():
                self.was_filled = True
            elif id(self) not in _found_empty and needs_it(frame := sys._getframe(1)):
                value = self._value()
                if is_empty(value) or may_miss_an_entry(frame, value):
                    _found_empty[id(self)] = self
        return is_equal

    def __reduce_ex__(self, _: object) -> tuple[type, tuple[str]]:
        return str, (str(self),)

    def _value(self) -> Any:
        self._is_looking = True
        try:
            return _space(self.holder).get(self)
        finally:
            self._is_looking = False

    def is_empty(self) -> bool:
        value = self._value()
        if self.first_size is not None and size_of(value) == self.first_size:
            return True
        return not self.first_size and is_empty(value)

    def is_filled_elsewhere(self) -> bool:
        if isinstance(self.cause, Hole):
            return self.cause in _left_none
        return self.cause is None or _has_more(self.cause, self.first_size)


def filled() -> Filled:
    """Here or in this worker's caller."""
    found: Filled = {}
    for name, module in capturer.modules.copy().items():
        for path in module.places.per_process if hasattr(module, "places") else ():
            value = vars(module.places.holders[path[:-1]]).get(path[-1])
            if not is_empty(value) and (size := size_of(value)) != 0:
                first = module.imported.sizes.get(path)
                is_as_imported = size and first and size <= first
                found[name, path] = _callers.get((name, path), first) if is_as_imported else None
    return dict(sorted((_callers | found).items()))


def expect(places: Filled) -> None:
    _callers.clear()
    _callers.update(places)
    _watch_listed()


def watch_modules(left_none: Iterable[Hole]) -> None:
    _watch_listed()
    _left_none.clear()
    _left_none.update(left_none)
    for hole in _left_none:
        holder, key, names = _holder(hole.module, hole.path), hole.path[-1], [hole.module, *hole.path]
        value = _space(holder).get(key)
        for step in hole.steps:
            if value is not None:
                holder, key, value = value, step, (parts_of(value) or {}).get(step)
                names.append(str(step))
        watch(holder, key, ".".join(names), hole)


def _watch_listed() -> None:
    for name, path in _callers:
        if (holder := _holder(name, path)) is not None:
            first_size = capturer.modules[name].imported.sizes.get(path)
            if _has_more((name, path), first_size):
                watch(holder, path[-1], ".".join((name, *path)), (name, path), first_size)


def _has_more(place: Place, first_size: int | None) -> bool:
    """A caller that imported the module before Drumline may have filled it before its size was taken."""
    return place in _callers and ((size := _callers[place]) is None or size > (first_size or 0))


def _holder(name: str, path: tuple[str, ...]) -> Any:
    return module.places.holders.get(path[:-1]) if (module := capturer.modules.get(name)) else None


def watch(
    holder: Any, name: Any, label: str, cause: Place | Hole | None = None, first_size: int | None = None
) -> None:
    """`holder` is a module, a class, a dict or an object."""
    space = _space(holder)
    if not isinstance(name, str) or name not in space or isinstance(space[name], int):  # 0 is a count.
        return
    names = list(space)
    names = names[names.index(name) :]  # The later ones move too, to keep their order.
    key = _Key(name)
    key.holder, key.label, key.cause, key.first_size = holder, label, cause, first_size
    if type(earlier := names[0]) is _Key and _space(earlier.holder) is space:
        earlier.cause = earlier.cause and cause
    elif key.is_empty():
        _Key.is_in_use = True
        space.update(zip([key, *names[1:]], map(space.pop, names), strict=True))  # No thread runs in between.
        _forget_look_ups(key)


def unwatched(copy: dict[Any, Any]) -> dict[Any, Any]:
    """With plain names, so that a checkpoint does not depend on which are watched."""
    if not (_Key.is_in_use and _Key in map(type, copy)):
        return copy
    return {str(key) if type(key) is _Key else key: value for key, value in copy.items()}


def take_empty_reads() -> list[str]:
    """Name the variables that were read since the last time, and that nothing has filled."""
    labels = []
    while _found_empty:
        _, key = _found_empty.popitem()
        key.was_filled |= not key.is_empty()
        if not key.was_filled and key.is_filled_elsewhere():
            labels.append(key.label)
        _forget_look_ups(key)
    return labels


def refuse_empty_reads() -> None:
    if labels := take_empty_reads():
        raise Error(
            f"this call read {', '.join(sorted(labels))} and left it empty or as imported, though the "
            "program or the checkpoint had filled it. "
            "If a flag has skipped its set-up, list that flag in __per_process__, "
            "or test the variable itself. Otherwise empty it in the program before the call"
        )


def _forget_look_ups(key: _Key) -> None:
    """Python caches those in a class."""
    if isinstance(key.holder, type) and key in vars(key.holder):
        type.__setattr__(key.holder, key, vars(key.holder)[key])


def _space(holder: Any) -> dict[str, Any]:
    if type(holder) is dict:
        return holder
    is_namespace = issubclass(type(holder), ModuleType | FunctionType | type)
    return namespace_of(holder) if is_namespace else attributes_of(holder)
