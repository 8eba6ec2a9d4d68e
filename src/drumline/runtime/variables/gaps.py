"""Notices a call's use of something that this process has not set up, by the names that lead to it."""

import functools
import gc
import re
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass
from types import BuiltinFunctionType, CellType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

from drumline.runtime.code_names import nested_code
from drumline.runtime.ownership import is_users
from drumline.runtime.variables.own import parts_of
from drumline.runtime.variables.places import (
    PER_PROCESS,
    attributes_of,
    is_dunder,
    namespace_of,
    parts_of_function,
)
from drumline.runtime.variables.recording import record
from drumline.runtime.variables.uses import assigns_it, may_add_to, needs_it, takes_one_entry
from drumline.runtime.variables.watch import Look


@dataclass(eq=False)
class Gap:
    label: str
    is_open: Callable[[Look], bool]
    is_filled_elsewhere: Callable[[], bool] = lambda: True
    inside: Any = None  # The object in which it lies, if any use of that counts.
    is_spared: Callable[[FrameType, Any], bool] = lambda frame, used: False
    is_exposed: Callable[[], bool] = lambda: True  # To code that has that object.
    needs_a_flag: bool = False  # What the import made may be just what this process should have.
    was_filled: bool = False
    missing_from: str = ""  # A dict's name. Code that goes on to add to that dict does not find this entry.

    @classmethod
    def at(cls, holder: Any, key: Any, label: str, is_elsewhere: Callable[[], bool] = lambda: True) -> "Gap":
        """For a None in place of a connection. Its holder may also be read without its keys."""
        is_name = _is_name(holder, key)
        is_attribute = is_name and type(holder) is not dict
        return cls(
            label,
            lambda _: peek(holder, key) is None,
            is_elsewhere,
            None
            if isinstance(holder, ModuleType) or (is_name and "__builtins__" in _space(holder))
            else holder,
            lambda frame, used: is_name and used is holder and takes_one_entry(frame, used),
            lambda: not is_attribute or _may_list_attributes(),
        )

    def matters(self, look: Look = Look.QUICK) -> bool:
        if not self.was_filled:
            with own_look:
                self.was_filled = not self.is_open(look)
        return not self.was_filled and self.is_filled_elsewhere()


class _OwnLook(threading.local):
    """Marks the look-ups that are no uses."""

    depth = 0

    def __enter__(self) -> None:
        self.depth += 1

    def __exit__(self, *_: object) -> None:
        self.depth -= 1


own_look = _OwnLook()
_running: list[Any] = []
used: set[Gap] = set()  # By this call.
_reached: dict[tuple[int, str], tuple[list[int], set[int]]] = {}  # By a variable, with what was searched.


class _Key(str):
    """A variable's name in its namespace. Python compares it at each use, which None could not report."""

    holder: Any
    gaps: list[Gap]
    is_in_use = False  # In this process.
    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        if (is_equal := str.__eq__(self, other)) is True and self.gaps and not own_look.depth:
            self._on_look_up(frame := sys._getframe(1))
            return not self._hides_from(frame)
        return is_equal

    def _hides_from(self, frame: FrameType) -> bool:
        for gap in self.gaps:
            if (
                gap.missing_from
                and gap.matters()
                and may_add_to(gap.missing_from, frame.f_code, frame.f_lasti)
            ):
                used.add(gap)
                return True
        return False

    def _on_look_up(self, frame: FrameType) -> None:
        for gap in self.gaps:
            if gap.matters():
                self._note(gap, frame)
            elif gap.was_filled:
                self.gaps = [each for each in self.gaps if each is not gap]

    def __reduce_ex__(self, _: object) -> tuple[type, tuple[str]]:
        return str, (str(self),)

    def _note(self, gap: Gap, frame: FrameType) -> None:
        if isinstance(self.holder, type):
            _cached[id(self)] = self
        if assigns_it(frame):  # A count may be set to what it was.
            gap.was_filled = gap.inside is None and peek(self.holder, self) is not None
        elif gap not in used and needs_it(frame):
            value = peek(self.holder, self)
            with own_look:
                if (value is None or gap.is_exposed()) and not gap.is_spared(frame, value):
                    used.add(gap)


class _Bystander(_Key):
    """Another name with the hash of one that is not defined, so that a search for that one meets it."""

    missing: str

    def __hash__(self) -> int:
        return hash(self.missing)

    def __eq__(self, other: object) -> bool:
        if str.__eq__(self.missing, other) is True and self.gaps and not own_look.depth:
            self._on_look_up(sys._getframe(1))
        return str.__eq__(self, other)


_cached: dict[int, _Key] = {}  # Python remembers a look-up in a class.


def peek(holder: Any, key: Any) -> Any:
    """What is there, or None."""
    with own_look:
        if key in (space := _space(holder)):
            return space[key]
        if type(holder) is CellType:
            return next(iter(gc.get_referents(holder)), None)
        return ((parts_of_function if type(holder) is FunctionType else parts_of)(holder) or {}).get(key)


def watch(holder: Any, name: Any, gap: Gap) -> bool:
    """Count a look-up of that name as a use. Return False if it is no name, or the gap is filled."""
    if not _is_name(holder, name) or not gap.matters():
        return False
    with own_look:
        names = list(space := _space(holder))
        names = names[names.index(name) :]  # The later ones move too, to keep their order.
        if type(key := names[0]) is not _Key or _space(key.holder) is not space:
            key = _Key(name)
            key.holder, key.gaps, _Key.is_in_use = holder, [], True
            space.update(
                zip([key, *names[1:]], map(space.pop, names), strict=True)
            )  # No thread runs between.
        others = (
            each
            for each in key.gaps
            if each.label != gap.label or (each.inside is not gap.inside and each.matters())
        )
        key.gaps = [gap, *others]
        _forget_look_ups(key)
    return True


def watch_undefined(holder: Any, name: str, gap: Gap) -> None:
    """As `watch` does, for code such as `getattr(module, name, default)`."""
    if _is_name(holder, name) or not gap.matters():
        return
    key = _Bystander(f"__drumline_{name}__")
    key.missing, key.holder, key.gaps = name, holder, [gap]
    _space(holder).pop(key, None)
    _space(holder)[key] = None
    _forget_look_ups(key)


def watch_ways(holder: Any, gaps: list[Gap]) -> None:
    """Watch each of its names that leads to one of the gaps, as after `from module import name`."""
    targets = [id(gap.inside) for gap in gaps]
    for name, value in list(_space(holder).items()):
        if isinstance(name, str) and (type(value) is FunctionType or not is_dunder(name)):
            place, search = (id(holder), str(name)), [id(value), *targets]
            if place not in _reached or _reached[place][0] != search:
                _reached[place] = search, _held_by(value, targets).targets
            for gap in gaps:
                if id(gap.inside) in _reached[place][1]:
                    watch(holder, name, gap)


def watch_ways_from(code: Any, gaps: list[Gap]) -> list[Gap]:
    """Return those that it holds under no name. No look-up shows their use, so they count as used."""
    if not gaps:
        return []
    for space in namespaces_of(code):
        watch_ways(space, gaps)
    held = _held_by(code, [id(gap.inside) for gap in gaps]).targets
    return [gap for gap in gaps if id(gap.inside) in held and gap.is_exposed()]


def namespaces_of(code: Any) -> list[Any]:
    """The globals and classes that have travelled with it."""
    found: dict[int, Any] = {}
    values = [code]
    for value in values:
        for each in _held_by(value, []).spaces:
            if id(each) not in found:
                found[id(each)] = each
                values.append([part for name, part in _space(each).items() if str(name) != "__builtins__"])
    return list(found.values())


def note_code(code: Any) -> None:
    """What the present call runs, or None."""
    if not _running or _running[0] is not code:
        _running[:] = [code]
        _lists_attributes.cache_clear()


def _may_list_attributes() -> bool:
    return _lists_attributes(record.version)


@functools.lru_cache(1)
def _lists_attributes(version: int) -> bool:
    """Whether any of the user's code here has the means to read an attribute without its name."""
    if any(re.search(rb"\b(vars\(|__dict__)", each.source) for each in record.modules.copy().values()):
        return True
    parts = [_running, *(list(_space(each).values()) for each in namespaces_of(_running))]
    codes = (code for each in _held_by(parts, []).functions for code in nested_code(each.__code__))
    return any(name in code.co_names for code in codes for name in ("vars", "__dict__"))


def has_data(code: Any) -> bool:
    """Whether any variable or object of the user's has travelled with it."""
    values = [code]
    for space in map(_space, namespaces_of(code)):
        listed = space.get(PER_PROCESS, ())
        named = {str(name): each for name, each in space.items() if str(name) not in listed}
        if not all(is_dunder(name) or is_code(each) for name, each in named.items()):
            return True
        values += filter(is_code, named.values())
    return _held_by(values, []).has_data


def is_code(value: Any) -> bool:
    kind = type(value)
    is_wrapper = kind in (staticmethod, classmethod, property) or str(kind.__module__).startswith(_NO_DATA)
    return is_wrapper or issubclass(kind, ModuleType | FunctionType | BuiltinFunctionType | type)


class _Held(NamedTuple):
    targets: set[int]
    spaces: list[Any]
    has_data: bool
    functions: list[FunctionType]  # Those that have travelled.


def _held_by(value: Any, targets: list[int]) -> _Held:
    """The targets that it reaches without passing a namespace, and the travelled namespaces that it meets."""
    found, spaces, seen, level = set[int](), [], set(), [value]
    is_data, functions = False, []
    while level:
        found |= set(targets).intersection(map(id, level))
        holders: list[Any] = []
        for each in filter(gc.is_tracked, level):
            if id(each) in seen:
                continue
            seen.add(id(each))
            if (kind := type(each)) is FunctionType:
                holders += each.__closure__, each.__defaults__, each.__kwdefaults__, vars(each)
                home = each.__globals__.get("__name__")
                if is_users(home) and each.__globals__ is not getattr(
                    sys.modules.get(home), "__dict__", None
                ):
                    spaces.append(each.__globals__)
                    functions.append(each)
                    is_data |= not all(map(is_code, parts_of_function(each).values()))
            elif issubclass(kind, type):
                spaces += (base for base in each.__mro__ if base.__module__ == "__main__")
            elif not (issubclass(kind, ModuleType | FrameType) or str(kind.__module__).startswith(_NO_DATA)):
                holders.append(each)
                is_data |= is_users(
                    getattr(each.func if kind is functools.partial else kind, "__module__", None)
                )
        # The collector does not track a dict or a tuple that holds only arrays.
        holders += (each for each in level if type(each) in (dict, tuple) and not gc.is_tracked(each))
        level = gc.get_referents(*holders)
    return _Held(found, spaces, is_data, functions)


# These lead to the whole process.
_NO_DATA = "logging", "asyncio", "drumline.runtime", "drumline.rpc", "drumline.training"


def unwatched(copy: dict[Any, Any]) -> dict[Any, Any]:
    """With plain names, so that a checkpoint does not depend on which are watched."""
    if not (_Key.is_in_use and _Key in map(type, copy)):
        return copy
    return {str(key) if type(key) is _Key else key: value for key, value in copy.items()}


def take_empty_reads(has_a_flag: Callable[[], bool] = lambda: True) -> set[str]:
    """Name the gaps that were used since the last time, and that nothing has filled."""
    labels = set()
    while used:
        if (gap := used.pop()).matters(Look.THOROUGH) and (not gap.needs_a_flag or has_a_flag()):
            labels.add(gap.label)
    while _cached:
        _forget_look_ups(_cached.popitem()[1])
    return labels


def _forget_look_ups(key: _Key) -> None:
    with own_look:
        if isinstance(key.holder, type) and key in vars(key.holder):
            type.__setattr__(key.holder, key, vars(key.holder)[key])


def _is_name(holder: Any, key: Any) -> bool:
    with own_look:
        return isinstance(key, str) and key in _space(holder)


def _space(holder: Any) -> dict[str, Any]:
    if type(holder) is dict:
        return holder
    is_namespace = issubclass(type(holder), ModuleType | FunctionType | type)
    return namespace_of(holder) if is_namespace else attributes_of(holder)
