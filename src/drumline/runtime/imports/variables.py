"""Finds what has been changed in a module's variables, and makes the same changes in another process."""

import contextlib
import datetime as dt
import enum
import functools
import operator
import pathlib
import types
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain
from numbers import Number
from typing import Any, NamedTuple

from drumline.runtime.imports.arrays import is_array, mark_of
from drumline.runtime.ownership import is_users

MOST_ENTRIES = 2000  # For each variable. Beyond them, only a container's length is watched.
MOST_NEW_ENTRIES = 100  # A container with more travels whole.
DEEPEST = 6

Path = tuple[Any, ...]  # A variable's name, and then keys, indexes or attributes.
ABSENT = object()
_GENERATORS = "Random", "RandomState", "Generator"
_SCALARS = (type(None), bool, int, float, complex, str, bytes)
_VALUES = enum.Enum, pathlib.PurePath, type, types.FunctionType, dt.date, dt.time, dt.timedelta, Number


class Change(NamedTuple):
    path: Path
    value: Any  # `ABSENT` if it was deleted.
    before: Any
    is_refill: bool = False  # The container is the same one, and its contents are other.


class _Slots(Mapping[str, Any]):
    def __init__(self, instance: Any) -> None:
        members = (each for kind in type(instance).__mro__ for each in vars(kind).values())
        self._instance = instance
        self._names = [each.__name__ for each in members if type(each) is types.MemberDescriptorType]

    def __getitem__(self, name: str) -> Any:
        return getattr(self._instance, name, None)

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _contents(value: object) -> Collection[Any] | None:
    """A live view, if this is a container or the user's own object. A library's object is opaque."""
    kind = type(value)
    if kind in _SCALARS or issubclass(kind, enum.Enum | enum.EnumType | types.ModuleType):
        return None
    if issubclass(kind, dict | list | set | tuple):
        return value  # type: ignore[return-value]
    owner: type = value if issubclass(kind, type) else kind  # type: ignore[assignment]
    if kind.__name__ not in ("SimpleNamespace", "Namespace") and not is_users(owner.__module__):
        return None
    if kind.__dictoffset__:
        return vars(value)
    return _Slots(value) if "__slots__" in vars(kind) else None


def _is_dunder(key: object) -> bool:
    return type(key) is str and key.startswith("__") and key.endswith("__")


def _entries(contents: Collection[Any]) -> list[tuple[Any, Any]]:
    if isinstance(contents, Mapping):
        return [entry for entry in list(contents.items()) if not _is_dunder(entry[0])]
    return list(enumerate(list(contents)))


class Snapshot:
    """A value as it was. It refers to the objects themselves, and copies none."""

    __slots__ = ("bytes", "contents", "length", "parts", "value")

    def __init__(self, value: Any, room: list[int] | None = None, depth: int = 0) -> None:
        room = room or [MOST_ENTRIES]
        self.value, self.contents = value, _contents(value) if depth < DEEPEST else None
        self.bytes = mark_of(value)
        self.length = 0 if self.contents is None else len(self.contents)
        self.parts: dict[Any, Snapshot] | None = None
        if self.contents is not None and self.length <= room[0]:
            room[0] -= self.length
            self.parts = {key: Snapshot(part, room, depth + 1) for key, part in _entries(self.contents)}

    @property
    def is_marker(self) -> bool:
        """An object that may be told from others by identity, and in which every change is seen."""
        return type(self.value) is object or (self.contents is not None and is_plain(self.value))

    @property
    def is_of_attributes(self) -> bool:
        """Such an object may be given another `__dict__`, as pydantic's are."""
        return type(self.contents) is dict and self.contents is not self.value

    def walk(self) -> Iterator["Snapshot"]:
        yield self
        for part in (self.parts or {}).values():
            yield from part.walk()

    def changes(self, path: Path, value: Any) -> Iterator[Change]:
        if value is not self.value:
            if not (type(value) is type(self.value) in _SCALARS and repr(value) == repr(self.value)):
                yield Change(path, value, self.value)
        elif self.bytes is not None and self.bytes != mark_of(value):
            yield Change(path, value, value, is_refill=True)
        elif self.contents is not None:
            yield from self._changes_within(path, vars(value) if self.is_of_attributes else self.contents)

    def _changes_within(self, path: Path, contents: Collection[Any]) -> Iterator[Change]:
        has_grown = len(contents) > self.length + MOST_NEW_ENTRIES
        entries = {} if self.parts is None or has_grown else dict(_entries(contents))
        if self.parts is None or has_grown:
            is_other = len(contents) != self.length
        elif isinstance(contents, Mapping):  # Only keys that another process has too can name a place.
            is_other = any(type(key) not in _SCALARS for key in entries.keys() | self.parts.keys())
            if is_other and not any(differences(self.parts, entries, path)):
                return
            kept = [key for key in self.parts if key in entries]
            is_other |= contents is self.value and list(entries)[: len(kept)] != kept  # Its order is another.
        else:
            olds = (part.value for part in self.parts.values())
            is_other = len(entries) != len(self.parts) or any(map(operator.is_not, entries.values(), olds))
        if is_other:
            yield Change(path, self.value, self.value, is_refill=True)
        elif self.parts is not None and not isinstance(contents, set):
            yield from differences(self.parts, entries, path)


def snapshot_of(module: types.ModuleType) -> dict[str, Snapshot]:
    return {name: Snapshot(value) for name, value in variables_of(module).items()}


def variables_of(module: types.ModuleType) -> dict[str, Any]:
    """Not its submodules, which an import adds."""
    return {
        name: value
        for name, value in _entries(vars(module))
        if not (type(value) is types.ModuleType and value.__name__ == f"{module.__name__}.{name}")
    }


def functions_of(module: types.ModuleType) -> list[types.FunctionType]:
    """With the methods of its classes, and what decorators wrap."""
    values = list(vars(module).values())
    values += [each for value in values if issubclass(type(value), type) for each in vars(value).values()]
    return functions_in(values)


def functions_in(values: Iterable[Any]) -> list[types.FunctionType]:
    functions: dict[types.FunctionType, None] = {}
    pending = list(values)
    for value in pending:
        if type(value) in (staticmethod, classmethod):
            value = value.__func__
        elif type(value) is types.MethodType:
            pending.append(value.__func__)
        elif type(value) is property:
            pending += value.fget, value.fset
        elif type(value) is functools.cached_property:
            pending.append(value.func)
        elif type(value) is functools._lru_cache_wrapper:
            pending.append(value.__wrapped__)
        if type(value) is types.FunctionType and value not in functions:
            functions[value] = None
            pending.append(vars(value).get("__wrapped__"))
            for cell in value.__closure__ or ():
                with contextlib.suppress(ValueError):  # Its variable is not yet set.
                    pending.append(cell.cell_contents)
    return list(functions)


def differences(old: Mapping[Any, Snapshot], new: Mapping[Any, Any], path: Path = ()) -> Iterator[Change]:
    for key, value in new.items():
        if key in old:
            yield from old[key].changes((*path, key), value)
        else:
            yield Change((*path, key), value, ABSENT)
    yield from (Change((*path, key), ABSENT, old[key].value) for key in old if key not in new)


def is_generator(value: object) -> bool:
    """Of random numbers. Workers that shared one would all draw the same."""
    package = type(value).__module__.partition(".")[0]
    return package in ("random", "numpy", "torch") and type(value).__name__ in _GENERATORS


def is_plain(value: object) -> bool:
    """Small data, such as settings are, and no code or handle."""
    return all(
        each.parts is not None and not isinstance(each.value, type)
        if each.contents is not None
        else type(each.value) in _SCALARS or issubclass(type(each.value), enum.Enum | pathlib.PurePath)
        for each in Snapshot(value).walk()
    )


def is_data(value: object) -> bool:
    """It has no library's object in it, whose copy could lack what the original is tied to."""
    return value is ABSENT or all(
        each.contents is not None
        or type(each.value) in (*_SCALARS, object, frozenset, range)
        or issubclass(type(each.value), _VALUES)
        or is_array(each.value)
        for each in Snapshot(value).walk()
    )


class Watch:
    """Says quickly whether anything in a module may have changed, since every call asks."""

    def __init__(self, module: types.ModuleType) -> None:
        parts = [part for each in snapshot_of(module).values() for part in each.walk()]
        found = {id(part.value): part for part in parts if type(part.value) is not tuple}.values()
        self._large = [part.contents for part in found if part.contents is not None and part.parts is None]
        self._objects = [part for part in found if part.is_of_attributes]
        self._arrays = [part for part in found if part.bytes is not None]
        self._views: list[Iterable[Any]] = [vars(module), vars(module).values()]
        for contents in (part.contents for part in found if part.parts is not None):
            assert contents is not None
            self._views += [contents, contents.values()] if isinstance(contents, Mapping) else [contents]
        self._lengths, self._seen = list(map(len, self._large)), list(chain.from_iterable(self._views))

    def has_changed(self) -> bool:
        try:
            now = list(chain.from_iterable(self._views))
        except RuntimeError:  # Another thread is changing it.
            return True
        if len(now) != len(self._seen) or any(map(operator.is_not, now, self._seen)):
            return True
        if any(vars(part.value) is not part.contents for part in self._objects):
            return True
        if self._arrays and any(part.bytes != mark_of(part.value) for part in self._arrays):
            return True
        return bool(self._large) and list(map(len, self._large)) != self._lengths


def part_of(holder: Any, key: Any) -> Any:
    """`ABSENT` if it has none."""
    if isinstance(holder, dict):
        return holder.get(key, ABSENT)
    return holder[key] if isinstance(holder, list | tuple) else getattr(holder, key, ABSENT)


def swap(module: types.ModuleType, path: Path, value: Any, is_refill: bool) -> Any:
    """Put a value in a place, and return what to swap in to undo that."""
    holder: Any = module
    for key in path if is_refill else path[:-1]:
        if (holder := part_of(holder, key)) is ABSENT:
            raise LookupError(key)
    if is_refill and is_array(holder):
        before, holder[...] = holder.copy(), value
        return before
    if is_refill:
        contents, new = (
            each if isinstance(each, dict | list | set) else vars(each) for each in (holder, value)
        )
        old = contents.copy()
        contents.clear()
        contents.extend(new) if isinstance(contents, list) else contents.update(new)
        return old
    key = path[-1]
    if isinstance(holder, type) or not (isinstance(holder, dict) or hasattr(holder, "__dict__")):
        kind: Any = type if isinstance(holder, type) else object  # Past a frozen class's own refusal.
        old = vars(holder).get(key, ABSENT) if kind is type else getattr(holder, key, ABSENT)
        if value is not ABSENT:
            kind.__setattr__(holder, key, value)
        elif old is not ABSENT:
            kind.__delattr__(holder, key)
        return old
    entries = holder if isinstance(holder, dict) else vars(holder)
    old = entries.get(key, ABSENT)
    if value is ABSENT:
        entries.pop(key, None)
    else:
        entries[key] = value
    return old
