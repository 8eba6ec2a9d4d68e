"""A worker follows the process that called it: into its folder, and in the edits of its modules."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from itertools import starmap
from types import ModuleType
from typing import Any, NamedTuple

from drumline.errors import Error
from drumline.runtime.imports import tripwires
from drumline.runtime.imports.edits import Edit, Edits, Unsent, value_of
from drumline.runtime.imports.keepers import Keeper
from drumline.runtime.imports.recording import record
from drumline.runtime.imports.variables import ABSENT, Path, Snapshot, part_of, swap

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
    called: set[Keeper] = field(default_factory=set)
    taken: set[str] = field(default_factory=set)  # The edits that a restored run had taken back.
    wired: set[str] = field(default_factory=set)
    as_sent: dict[tuple[str, Path], Snapshot] = field(default_factory=dict)  # Of the edits that have keepers.

    def catch_up(self) -> None:
        for name, edits in self.edits.items():
            if name in record.modules and name not in self.made:
                self.made[name] = []
                wanted = (edit for edit in edits if self.wants(name, edit))
                values = [(edit, value_of(name, edit)) for edit in wanted]  # This may import modules.
                del self.made[name]  # So that the modules are in the order in which they were edited.
                self.made[name] = _swap_all(name, values)
                kept = (edit.path for edit, _ in self.made[name] if edit.keepers)
                self.as_sent |= {(name, path): Snapshot(_value_at(name, path)) for path in kept}
        if keepers := {each for edits in self.edits.values() for edit in edits for each in edit.keepers}:
            tripwires.lay(keepers - self.called, new := list(record.modules.keys() - self.wired))
            self.wired.update(new)

    def wants(self, name: str, edit: Edit) -> bool:
        is_taken = edit.keepers and _label(name, edit) in self.taken
        return not is_taken and edit.keepers.isdisjoint(self.called)

    def has_changed(self, name: str, edit: Edit) -> bool:
        return any(self.as_sent[name, edit.path].changes((), _value_at(name, edit.path)))

    def take_back(self, keeper: Keeper) -> None:
        self.undo(lambda _, edit: keeper in edit.keepers)
        self.called.add(keeper)

    def undo(self, is_chosen: Callable[[str, Edit], bool], keeps_values: bool = False) -> None:
        """Of edits that have keepers. What this process has itself changed since stays, as its own."""
        for name, values in reversed(self.made.items()):
            for edit, own in [each for each in values if each[0].keepers and is_chosen(name, each[0])]:
                if not (keeps_values or self.has_changed(name, edit)):
                    _swap_all(name, [(edit, own)])
                values[:] = [each for each in values if each[0] is not edit]

    def flip(self) -> None:
        """Take the edits back, or make them again. Two modules may share an object, so the order matters."""
        self.made = {name: _swap_all(name, values) for name, values in reversed(self.made.items())}


def _label(name: str, edit: Edit) -> str:
    return f"{name} {edit.path!r}"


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
        self._lock = threading.RLock()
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

    def on_call(self, path: str, line: int) -> None:
        """A keeper is about to run."""
        if (path, line) not in self._layer.called:
            with self._lock:
                self._layer.take_back((path, line))
                tripwires.lift((path, line))

    def taken_back(self) -> list[str] | None:
        """For a checkpoint: the edits that have given way to this process's own values, if any could."""
        layer = self._layer
        kept = [(name, edit) for name, edits in layer.edits.items() for edit in edits if edit.keepers]
        return [_label(*each) for each in kept if not layer.wants(*each)] if kept else None

    @contextlib.contextmanager
    def restoring(self, taken_back: Collection[str] | None) -> Iterator[None]:
        """A restored value may equal the program's, and must not be taken back later."""
        layer = self._layer
        layer.taken.update(taken_back or ())
        layer.undo(lambda name, edit: _label(name, edit) in layer.taken)
        yield
        if taken_back is None:  # That run had none of the program's values, so all that it saved is its own.
            made = [(name, edit) for name, values in layer.made.items() for edit, _ in values if edit.keepers]
            keepers = {key for name, edit in made if layer.has_changed(name, edit) for key in edit.keepers}
            layer.taken.update(_label(name, edit) for name, edit in made if edit.keepers & keepers)
            layer.undo(lambda name, edit: _label(name, edit) in layer.taken, keeps_values=True)

    @contextlib.contextmanager
    def importing(self, module: ModuleType, source: bytes, before: Edits | None) -> Iterator[None]:
        """The module sees the others as it did in the program, as `from settings import RATE` needs."""
        outer = self._layer
        if is_other := before is not None and before != outer.edits:
            outer.flip()
            self._layer = _Layer(before or {}, called=set(outer.called), taken=outer.taken)
        try:
            self._layer.catch_up()
            with (
                record.importing(module, source),
                _noting_additions() if before is None else contextlib.nullcontext(),
            ):
                yield
        finally:
            if is_other:
                self._layer.flip()
                self._layer = outer
                outer.wired.clear()  # The import may have tripped some wires.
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
