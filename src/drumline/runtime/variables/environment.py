"""An enum or a pydantic model is fixed as its class is made, so no copy of variables can put it right later.

A worker's import of such a module therefore reads the environment variables that the program's import read.
"""

import abc
import contextlib
import copy
import os
import re
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType, ModuleType
from typing import Any

from drumline.runtime.variables.places import Places

Readings = dict[bytes, bytes | None]  # None for a variable that is not set.
# Those that are running, by their namespaces' ids: what each is given, and what else it has read.
_imports: dict[int, tuple[Readings, Readings]] = {}
_lock = threading.Lock()
_Plain: Any = type(os.environ)


class Asking(Readings):
    """For an import that the program ran before Drumline's, so that what it read is not known."""

    def __init__(self, given: Readings, ask: Callable[..., Any]) -> None:
        """`ask` calls a function in the program."""
        super().__init__(given)
        self._ask = ask
        self.own: set[bytes] = set()  # Those that the import has set.

    def __missing__(self, key: bytes) -> bytes:
        if key in self.own or key.startswith(b"DRUMLINE_") or (value := self._ask(_value_of, key)) is None:
            raise KeyError(key)
        return bytes(value)

    def names(self) -> list[bytes]:
        return [each for each in self._ask(_names) if not each.startswith(b"DRUMLINE_")]


def _names() -> list[bytes]:
    return list(os.environb)


def _value_of(key: bytes) -> bytes | None:
    return os.environb.get(key)


class _Environ(_Plain):  # type: ignore[misc]
    def __getitem__(self, name: str) -> Any:
        (given, read), key = _present_import(), self.encodekey(name)
        try:
            value = read[key] = given[key]
        except KeyError:
            value = read[key] = os.environb.get(key)
        if value is None:
            raise KeyError(name)
        return os.fsdecode(value)

    def __setitem__(self, name: str, value: str) -> None:
        super().__setitem__(name, value)
        (given := _present_import()[0]).pop(key := os.fsencode(name), None)
        if isinstance(given, Asking):
            given.own.add(key)

    def __iter__(self) -> Iterator[str]:
        given = _present_import()[0]
        found = {
            **os.environb,
            **dict.fromkeys(given.names() if isinstance(given, Asking) else (), b""),
            **given,
        }
        return (os.fsdecode(key) for key, value in found.items() if value is not None)


def _present_import() -> tuple[Readings, Readings]:
    """A library that is imported meanwhile, and code that changes a variable, see the node's own."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code.co_name not in ("<module>", "setdefault", "pop"):
        frame = frame.f_back
    return _imports.get(id(frame and frame.f_globals), ({}, {}))


@contextlib.contextmanager
def reading(module: ModuleType, given: Readings) -> Iterator[Readings]:
    """The module's top finds these variables. Yield what it reads."""
    read: Readings = {}
    with _lock:
        _imports[id(vars(module))] = copy.copy(given), read
        if type(os.environ) is _Plain:
            os.environ.__class__ = _Environ
    try:
        yield read
    finally:
        with _lock:
            _imports.pop(id(vars(module)), None)
            if not _imports and isinstance(os.environ, _Environ):
                os.environ.__class__ = _Plain


def has_fixed_classes(module: ModuleType) -> bool:
    kinds = (type(each) for each in Places(module).holders.values() if issubclass(type(each), type))
    return not all(kind in (type, abc.ABCMeta) for kind in kinds)


def for_workers(module: ModuleType, source: bytes, read: Readings | None) -> Readings:
    """`read` is None for an import before Drumline's. The variables that its source quotes then count."""
    if read == {} or not has_fixed_classes(module):
        return {}
    if read is None:
        quoted = set(re.findall(rb"""["'](\w+)["']""", source))
        read = {key: value for key, value in os.environb.items() if key in quoted}
    return {key: value for key, value in read.items() if not key.startswith(b"DRUMLINE_")}
