"""A worker follows the process that called it: into its folder, and in the edits of its modules."""

import contextlib
import functools
import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import starmap
from types import ModuleType
from typing import Any, NamedTuple

from drumline.errors import Error
from drumline.runtime.imports.edits import Edit, Edits, Unsent, value_of
from drumline.runtime.imports.recording import record
from drumline.runtime.imports.variables import ABSENT, Path, part_of, swap

LARGE_BYTES = 10_000

# Modules' lists, with what imports that the program never made have added. Its values of them lack that.
_added_here: list[tuple[list[Any], list[Any]]] = []


class Setting(NamedTuple):
    """What a call takes along from the process that made it."""

    folder: str | None
    edits: Edits

    def split(self) -> tuple[tuple[Any, ...], list[bytes]]:
        """An outline in which each large value is its index among those that follow."""
        large: dict[bytes, int] = {}

        def outlined(edit: Edit) -> tuple[Any, ...]:
            path, pickled, *rest = edit
            if edit.pickled and len(edit.pickled) > LARGE_BYTES:
                return path, large.setdefault(edit.pickled, len(large)), *rest
            return path, pickled, *rest

        return (self.folder, {name: list(map(outlined, each)) for name, each in self.edits.items()}), list(
            large
        )

    @classmethod
    def joined(cls, outline: tuple[Any, ...], large: list[bytes]) -> "Setting":
        def whole(path: tuple[Any, ...], pickled: bytes | int | None, *rest: Any) -> Edit:
            return Edit(path, large[pickled] if isinstance(pickled, int) else pickled, *rest)

        return cls(outline[0], {name: tuple(starmap(whole, each)) for name, each in outline[1].items()})


@dataclass
class _Layer:
    """Edits, and for those that have been made, the values that they displaced."""

    edits: Edits
    made: dict[str, list[tuple[Edit, Any]]] = field(default_factory=dict)
    put: dict[tuple[int, Any], tuple[str, Edit, Any, Any]] = field(default_factory=dict)  # By holder and key.

    def catch_up(self) -> None:
        for name, edits in self.edits.items():
            if name in record.modules and name not in self.made:
                self.made[name] = []
                lists: dict[bytes, list[Any]] = {}
                values = [(edit, value_of(name, edit, lists)) for edit in edits]  # This may import modules.
                del self.made[name]  # So that the modules are in the order in which they were edited.
                self.made[name] = _swap_all(name, [each for each in values if self._claim(name, *each)])

    def _claim(self, name: str, edit: Edit, value: Any) -> bool:
        """Modules that share an object each have its edits. A late one must not undo what was done since."""
        path, key = (edit.path, ABSENT) if edit.is_refill else (edit.path[:-1], edit.path[-1])
        holder = _value_at(name, path)
        if (id(holder), key) in self.put or (id(holder), ABSENT) in self.put:
            return False
        self.put[id(holder), key] = name, edit, value, holder
        return True

    def assigned_here(self) -> list[tuple[str, Edit, Any]]:
        """What this process has put in the place of the caller's values."""
        now = ((name, edit, put, _value_at(name, edit.path)) for name, edit, put, _ in self.put.values())
        return [(name, edit, own) for name, edit, put, own in now if own is not put and not edit.is_refill]

    def flip(self) -> None:
        """Take the edits back, or make them again. Two modules may share an object, so the order matters."""
        self.made = {name: _swap_all(name, values) for name, values in reversed(self.made.items())}


def _value_at(name: str, path: Path) -> Any:
    with contextlib.suppress(LookupError, Error):
        return functools.reduce(part_of, path, record.modules[name].module)
    return ABSENT


def _swap_all(name: str, values: list[tuple[Edit, Any]]) -> list[tuple[Edit, Any]]:
    displaced = []
    for edit, value in values if name in record.modules else ():
        if type(value) is Unsent:
            edit = edit._replace(is_refill=False)
        with contextlib.suppress(LookupError, AttributeError):  # Its import made no such place here.
            displaced.append((edit, swap(record.modules[name].module, edit.path, value, edit.is_refill)))
    for items, added in _added_here if displaced else ():
        with contextlib.suppress(Exception):  # Comparing the items runs their own code.
            items += [each for each in added if each not in items]
    return displaced[::-1]


@contextlib.contextmanager
def _noting_additions() -> Iterator[None]:
    values = (value for each in record.modules.copy().values() for value in list(vars(each.module).values()))
    lengths = [(value, len(value)) for value in values if type(value) is list]
    yield
    _added_here.extend((items, items[length:]) for items, length in lengths if len(items) > length)


class Follower:
    def __init__(self) -> None:
        self._layer = _Layer({})
        self._home: str | None = None
        self._stands_for: tuple[str | None, str | None] = None, None  # The folder it is in, and the caller's.

    def enter(self, folder: str | None) -> None:
        """If this machine lacks that folder, it goes to the one that it started in."""
        self._home = self._home or _present_folder()
        for each in filter(None, (folder, self._home)):
            with contextlib.suppress(OSError):
                os.chdir(each)
                self._stands_for = each, folder
                return

    def follow(self, edits: Edits) -> None:
        if edits != self._layer.edits:
            self._layer.flip()
            self._layer = _Layer(edits)
            record.sources.inherit(edits)
            self._layer.catch_up()

    @contextlib.contextmanager
    def importing(self, module: ModuleType, source: bytes, before: Edits | None) -> Iterator[None]:
        """The module sees the others as it did in the program, as `from settings import RATE` needs.

        What this process has assigned itself stays.
        """
        outer, own, displaced = self._layer, [], []
        if is_other := before is not None and before != outer.edits:
            own = outer.assigned_here()
            outer.flip()
            self._layer = _Layer(before or {})
        try:
            self._layer.catch_up()
            displaced = [(name, _swap_all(name, [(edit, value)])) for name, edit, value in own]
            with (
                record.importing(module, source),
                _noting_additions() if before is None else contextlib.nullcontext(),
            ):
                yield
        finally:
            for name, values in reversed(displaced):
                _swap_all(name, values)
            if is_other:
                self._layer.flip()
                self._layer = outer
                outer.flip()
        outer.catch_up()

    def setting(self) -> Setting:
        """For a call that this process makes."""
        folder = _present_folder()
        passed_on = {name: edits for name, edits in self._layer.edits.items() if name not in record.modules}
        return Setting(
            self._stands_for[1] if folder == self._stands_for[0] else folder, passed_on | record.edits()
        )


def _present_folder() -> str | None:
    try:
        return os.getcwd()
    except OSError:
        return None


follower = Follower()
