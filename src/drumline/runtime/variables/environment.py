"""An enum or a pydantic model is fixed as its class is made, so no copy of variables can put it right later.

A worker's import of such a module therefore reads the environment variables that the program's import read.
"""

import abc
import contextlib
import os
import re
import sys
import threading
from collections.abc import Iterator
from types import FrameType, ModuleType
from typing import Any

from drumline.runtime.variables.places import Places

Readings = dict[bytes, bytes | None]  # None for a variable that is not set.
# Those that are running, by their namespaces' ids: what each is given, and what else it has read.
_imports: dict[int, tuple[Readings, Readings]] = {}
_lock = threading.Lock()
_Plain: Any = type(os.environ)


class _Environ(_Plain):  # type: ignore[misc]
    def __getitem__(self, name: str) -> Any:
        (given, read), key = _present_import(), self.encodekey(name)
        value = read[key] = given.get(key, os.environb.get(key))
        if value is None:
            raise KeyError(name)
        return os.fsdecode(value)

    def __setitem__(self, name: str, value: str) -> None:
        super().__setitem__(name, value)
        _present_import()[0].pop(os.fsencode(name), None)

    def __iter__(self) -> Iterator[str]:
        found = {**os.environb, **_present_import()[0]}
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
        _imports[id(vars(module))] = dict(given), read
        if type(os.environ) is _Plain:
            os.environ.__class__ = _Environ
    try:
        yield read
    finally:
        with _lock:
            _imports.pop(id(vars(module)), None)
            if not _imports and isinstance(os.environ, _Environ):
                os.environ.__class__ = _Plain


def for_workers(module: ModuleType, source: bytes, read: Readings | None) -> Readings:
    """`read` is None for an import before Drumline's. The variables that its source quotes then count."""
    if read == {}:
        return {}
    kinds = (type(each) for each in Places(module).holders.values() if issubclass(type(each), type))
    if all(kind in (type, abc.ABCMeta) for kind in kinds):
        return {}
    if read is None:
        quoted = set(re.findall(rb"""["'](\w+)["']""", source))
        read = {key: value for key, value in os.environb.items() if key in quoted}
    return {key: value for key, value in read.items() if not key.startswith(b"DRUMLINE_")}
