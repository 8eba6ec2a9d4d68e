"""Tells the objects that a module's import made, however deep in a variable, from those put there since."""

import contextlib
import itertools
import weakref
from collections.abc import Mapping
from typing import Any

from drumline.runtime.variables.own import is_found_again, is_generator, parts_of
from drumline.runtime.variables.places import Path

Spot = tuple[Path, tuple[Any, ...]]  # A variable, and the steps into its value.
_DATA = frozenset({bool, int, float, complex, str, bytes})
# Of one container, and of one variable. Any further object counts as replaced.
_MOST_PARTS, _MOST_OBJECTS = 10_000, 50_000


class Originals:
    def __init__(self, values: Mapping[Path, Any]) -> None:
        self._vacant: set[Spot] = set()  # Where the import left None.
        self._weak: dict[Spot, weakref.ref[Any]] = {}  # So that the program can free what it replaces.
        self._ids: dict[Spot, tuple[int, type]] = {}
        self._filled: set[Spot] = set()
        self._generators: list[Any] = []  # No later one can then have the id of one of these.
        for path, value in values.items():
            self._search(path, value)

    def has(self, spot: Spot, value: Any) -> bool:
        if spot in self._weak:
            return self._weak[spot]() is value
        if self._ids.get(spot) != (id(value), type(value)):
            self._ids.pop(spot, None)  # A third object may get the first one's id.
        return spot in self._ids

    def has_new_generator(self, spot: Spot, generator: Any) -> bool:
        """Whether the import left something else there. Another import may have filled a new spot."""
        if any(each is generator for each in self._generators):
            return False
        path, steps = spot
        was_vacant = any((path, steps[:length]) in self._vacant for length in range(len(steps) + 1))
        return was_vacant or spot in self._filled

    def _search(self, path: Path, whole: Any) -> None:
        pending: list[tuple[tuple[Any, ...], Any]] = [((), whole)]
        seen = set()
        for steps, value in pending:
            if value is None:
                self._vacant.add((path, steps))
            elif id(value) not in seen:
                parts = None
                with contextlib.suppress(Exception):  # A container's own code must not fail the import.
                    parts = parts_of(value)
                if parts is None or not steps:
                    self._note((path, steps), value)
                if parts and len(pending) < _MOST_OBJECTS:
                    seen.add(id(value))
                    keys = (key for key, part in parts.items() if type(part) not in _DATA)
                    firsts = itertools.islice(filter(is_found_again, keys), _MOST_PARTS)
                    pending += (((*steps, key), parts[key]) for key in firsts)

    def _note(self, spot: Spot, value: Any) -> None:
        self._filled.add(spot)
        if type(value).__weakrefoffset__:
            self._weak[spot] = weakref.ref(value)
        else:
            self._ids[spot] = id(value), type(value)
        self._generators += [value] if is_generator(type(value)) else []
