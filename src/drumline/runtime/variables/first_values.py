"""Tells whether a process's own value is still as the import made it, and which of its parts are."""

import functools
from collections import defaultdict
from typing import Any

from drumline.runtime.variables.own import SCALARS, parts_of
from drumline.runtime.variables.pickling import Pickle, Variable, pickle_of
from drumline.runtime.variables.places import ABSENT, size_of
from drumline.runtime.variables.watch import Look, Watched

_FEW_PARTS, _FEW_BYTES = 64, 4096


class FirstValue:
    def __init__(self, value: Any) -> None:
        self.size, self._kind = size_of(value), type(value)
        self._watched: Watched | None = _watched(value)
        self._digest = self._watched.digest
        self._scalars = {key: each for key, each in _entries(value).items() if type(each) in SCALARS}
        self.has_only_scalars = len(self._scalars) == self.size
        self._replaced: tuple[Any, ...] = ()

    def equals(self, value: Any, look: Look) -> bool:
        if type(value) is not self._kind or (size_of(value) != self.size and self._kind is not defaultdict):
            self._watched = None
            return False
        watched = self._watched
        if watched and watched.value is value and watched.digest != self._digest and not watched.data:
            return False  # A large value that has once differed is not pickled again.
        if not watched or watched.value is not value or watched.has_changed(look):
            watched = self._watched = _watched(value)
        return watched.digest == self._digest

    def has_scalar(self, key: Any) -> bool:
        return key in self._scalars

    def replaced_in(self, value: Any, look: Look) -> tuple[Any, ...]:
        """The keys of the import's numbers and texts that this value no longer has."""
        if self._scalars and (look is Look.THOROUGH or (size_of(value) or 0) <= _FEW_PARTS):
            now = _entries(value)
            self._replaced = tuple(
                key if type(key) in SCALARS else None
                for key, each in self._scalars.items()
                if type(now.get(key, ABSENT)) is not type(each) or now[key] != each
            )
        return self._replaced


def _entries(value: Any) -> dict[Any, Any]:
    """An index is no key, since -1 means another item in a list that has grown."""
    if type(value) is set:
        return dict.fromkeys(value)
    return {} if issubclass(type(value), list | tuple) else parts_of(value) or {}


def _watched(value: Any) -> Watched:
    return Watched("", value, functools.partial(_pickled, value))


def _pickled(value: Any) -> Pickle:
    shown = value
    if type(value) is defaultdict:  # A mere read leaves an empty entry.
        entries = value.copy().items()
        shown = {
            key: each for key, each in entries if (each if type(each) in SCALARS else size_of(each) != 0)
        }
    made = pickle_of([Variable("", ("",), shown)], {})
    return made._replace(
        data=made.data if len(made.data or b"") <= _FEW_BYTES else None,
        objects=made.objects if shown is value else [value, *made.objects],
    )
