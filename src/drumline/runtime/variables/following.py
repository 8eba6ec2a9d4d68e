"""A worker makes its modules' variables equal to its caller's copy of them.

A value that its own import has made equal stays, with all its ties to libraries. Any other is replaced.
"""

import contextlib
import functools
import importlib
import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from drumline.errors import Error
from drumline.runtime.variables import closures_flags, connections, library_settings, set_ups, unfilled
from drumline.runtime.variables.blanks import Blank, Blanks, blanks_in
from drumline.runtime.variables.capturing import Place, capturer
from drumline.runtime.variables.copies import Copy, Entry, Sheet
from drumline.runtime.variables.originals import Originals
from drumline.runtime.variables.own import Hole, Unsent, Why
from drumline.runtime.variables.pickling import KeepOwn, unpickled
from drumline.runtime.variables.places import ABSENT, Path, Places, put
from drumline.runtime.variables.recording import record
from drumline.runtime.variables.watch import Look, Watched

Group = dict[Place, Entry]
_KEEP: Any = object()  # In place of a group's values: the worker's own stay.


class Follower:
    def __init__(self) -> None:
        self._copy = Copy({}, {})
        self._own: Copy | None = None  # This process's variables, when all were last as they were settled.
        self._settled: dict[Place, tuple[str, Watched | None]] = {}  # With the group, and what it left there.
        self._sheets: dict[str, tuple[str, str]] = {}  # The keys of the caller's and its own, at that time.
        self._loaded: dict[str, Any] = {}  # By group.
        self._left_none: dict[Hole, str] = {}  # Connections that it lacks, with the group that last had each.
        self._unsent: dict[Hole, str] = {}  # Likewise, those that it has no place for.
        self._lent: set[str] = set()  # Modules of whose objects functions have been given some.
        self._unknown: dict[str, bool] = {}  # Modules that the caller lacks, and if they changed others.
        self._thread = threading.local()
        self._passed_on: tuple[Copy, Copy, Copy] | None = None  # Its own, its caller's, and the two in one.
        self._blanks: dict[str, list[Blank]] = {}  # By module, as it was settled.
        self.blanks = Blanks()
        self.loans = 0
        self.replacements = 0  # Counts the times at which functions' objects may have ceased to be modules'.

    def follow(self, copy: Copy, look: Look) -> bool:
        """Begin a call. Return whether an earlier one had changed variables."""
        own = capturer.look(look)
        is_changed = own is not self._own
        if copy is self._copy and not is_changed:
            return False
        if is_other := copy.modules != self._copy.modules:
            copy.take_sheets_of(self._copy)
        self._copy = copy
        if is_other or is_changed:
            stale = self._stale(own)
            if stale or is_other:
                self.forget_lent()
            is_changed = bool(stale) and not is_other
            self._unknown = {name: each for name, each in self._unknown.items() if name not in copy.modules}
            has_other_sheets = any(
                self._sheets.get(name, ("",))[0] != copy.modules[name][0] for name in stale
            )
            if has_other_sheets or (stale and any(self._unknown.values())):
                self._forget_unknown()
            if has_other_sheets:
                _clear_caches()
            self._settle(stale)
        return is_changed

    def is_as_settled(self, look: Look) -> bool:
        own = capturer.look(look)
        return own is self._own or not self._stale(own)

    def _stale(self, own: Copy) -> list[str]:
        theirs = self._copy.modules
        names = [name for name in record.modules if name in theirs]
        return [name for name in names if self._sheets.get(name) != (theirs[name][0], own.modules[name][0])]

    def forget_lent(self) -> None:
        self._loaded.clear()
        self._lent.clear()
        self.replacements += 1

    def has_lent(self, module: str) -> bool:
        return module in self._lent

    def value_of(self, module: str, path: Path) -> Any:
        """For a function's global. It spares the module's import if it can."""
        self._lent.add(module)
        self.loans += 1
        entry = self._copy.sheet(module).entries.get(path) if module in self._copy.modules else None
        if entry and entry.source and sys.modules.keys().isdisjoint(entry.modules or [module]):
            loaded = self._load(entry, f"{module}.{path[0]}")
            if loaded is not _KEEP and module not in sys.modules:
                return _at(loaded, entry)
        return getattr(importlib.import_module(module), path[0])

    def look(self) -> None:
        """Before a function is watched, which refers to the modules' objects by their places."""
        capturer.look(Look.QUICK)

    def present(self, look: Look) -> Copy:
        """For a call that this worker makes: its own variables, and its caller's for the other modules."""
        own = capturer.look(look)
        if (
            (passed := self._passed_on)
            and passed[:2] == (own, self._copy)
            and self._lent <= own.modules.keys()
        ):
            return passed[2]
        is_same = all(keys[0] == self._sheets.get(name, ("", ""))[1] for name, keys in own.modules.items())
        copy = self._copy
        if not is_same or own.importing or not self._lent <= own.modules.keys():
            while missing := self._partners(own) - sys.modules.keys():
                for name in sorted(missing):  # They share objects that this worker may have changed.
                    importlib.import_module(name)
                own = capturer.look(look)
            copy = Copy(
                {**copy.modules, **own.modules}, own.parts, copy.importing + own.importing, copy.fetch
            )
        self._passed_on = own, self._copy, copy
        return copy

    def _partners(self, own: Copy) -> set[str]:
        sheets = (self._copy.sheet(name) for name in own.modules if name in self._copy.modules)
        return self._lent.union(*(each.modules for sheet in sheets for each in sheet.entries.values()))

    @property
    def is_importing(self) -> bool:
        """Whether this thread is running the top of one of the user's modules."""
        return bool(getattr(self._thread, "depth", 0))

    def run_import(
        self,
        module: ModuleType,
        source: bytes,
        execute: Callable[[ModuleType], None],
        before: dict[str, bytes],
        after: bytes | None,
    ) -> None:
        """The import sees the other modules as it did in the program, which `before` and `after` describe."""
        if (name := module.__name__) in self._copy.importing:
            raise Error(
                f"a worker needs the module {name}, whose import is what called it, and would call again. "
                "Put the call in a function, and let the script call that"
            )
        views: list[dict[str, bytes]] = self._thread.__dict__.setdefault("views", [])
        is_known = name in self._copy.modules
        earlier = None if is_known else _digests()
        with contextlib.ExitStack() as undo:
            if is_known and not self.is_importing:
                undo.enter_context(library_settings.kept())
            if is_known:
                undo.callback(
                    _put_all, _show({each: before[each] for each in before if each in record.modules})
                )
                views.append(before)
                undo.callback(views.pop)
            undo.callback(setattr, self._thread, "depth", depth := getattr(self._thread, "depth", 0))
            self._thread.depth = depth + 1
            record.run(module, source, execute)
        if earlier is not None:
            self._unknown[name] = _digests(list(earlier)) != earlier
        elif views and (sheet := views[-1].get(name, after)):
            _show({name: sheet})
        if not views:
            self._settle([], is_in_call=True)

    def _forget_unknown(self) -> None:
        """Their imports run again, on the values of the call that needs them."""
        for name in self._unknown:
            parent, _, child = name.rpartition(".")
            if (module := sys.modules.pop(name, None)) and getattr(
                sys.modules.get(parent), child, 0
            ) is module:
                delattr(sys.modules[parent], child)
            record.forget(name)
        self._unknown.clear()

    def _settle(self, names: list[str], is_in_call: bool = False) -> None:
        """Those modules, and any that are new. Unpickling may import more."""
        views = self._thread.__dict__.setdefault("views", [])
        views.append({})
        try:
            for name in names:
                self._sheets.pop(name, None)
            while names := [
                each
                for each in list(record.modules)
                if each in self._copy.modules and each not in self._sheets
            ]:
                self._settle_modules(names, is_in_call)
        finally:
            views.pop()
        own = capturer.look(Look.QUICK)
        if all(keys[0] == self._sheets.get(name, keys[:1] * 2)[1] for name, keys in own.modules.items()):
            self._own = own

    def _settle_modules(self, names: list[str], is_in_call: bool) -> None:
        capturer.look(Look.QUICK)
        groups: dict[str, Group] = defaultdict(dict)
        for name in names:
            for path, entry in (sheet := self._copy.sheet(name)).entries.items():
                if not entry.group:
                    _restore_definition(name, path, entry, sheet.source == capturer.modules[name].source)
            connections.drop_outdated(name, sheet)
        capturer.look(Look.QUICK)
        for name in names:
            _delete_others(name, sheet := self._copy.sheet(name))
            items = capturer.modules[name].items
            for path, entry in sheet.entries.items():
                is_alone = entry.group and not entry.modules
                if entry.modules or (
                    is_alone and self._settled.get((name, path)) != (entry.group, items.get(path))
                ):
                    groups[entry.group][name, path] = entry
        for key, group in groups.items():
            self._settle_group(key, group, is_in_call)
        capturer.look(Look.QUICK)
        for name in names:
            closures_flags.withhold(name)
        unfilled.watch_modules(self._callers(self._left_none))
        unfilled.offer_entries(self._callers(self._unsent))
        set_ups.note_flags(names if is_in_call else None)  # A call may have set others' flags itself.
        own = capturer.look(Look.QUICK)
        self._settled |= {place: (key, _item(place)) for key, group in groups.items() for place in group}
        self._sheets |= {name: (self._copy.modules[name][0], own.modules[name][0]) for name in names}
        self._blanks |= {name: list(_blanks_of(name)) for name in names}
        self.blanks = Blanks(chain.from_iterable(self._blanks.values()))

    def _settle_group(self, key: str, group: Group, is_in_call: bool) -> None:
        (module, path), first = next(iter(group.items()))
        sheets = {name: self._copy.sheet(name) for name in first.modules if name in self._sheets}
        earlier = {
            (name, at): each
            for name, sheet in sheets.items()
            for at, each in sheet.entries.items()
            if each.group == key
        }
        if all(self._settled.get(place) == (key, _item(place)) for place in group | earlier):
            return
        if is_in_call and _join(group, earlier):
            return
        if key not in self._loaded:
            if _is_equal(group | earlier):
                return
            version = record.version
            loaded = self._load(first, ".".join((module, *path)))
            # What that imported may have filled this worker's own registry.
            if loaded is _KEEP or (
                version != record.version and capturer.look(Look.QUICK) and _is_equal(group | earlier)
            ):
                self._loaded.pop(key, None)
                return
        else:
            earlier = {}
        if self._loaded[key] is not _KEEP:
            for (name, at), entry in (group | earlier).items():
                _put_at(name, at, _at(self._loaded[key], entry))

    def _load(self, entry: Entry, name: str) -> Any:
        if entry.group not in self._loaded:
            try:
                loaded = self._copy.load(entry, functools.partial(self._fill, entry.group))
            except KeepOwn:
                loaded = _KEEP
            except Exception as error:
                loaded = Unsent(f"{name} cannot be made on this worker: {error}")
            self._loaded[entry.group] = loaded
        return self._loaded[entry.group]

    def _fill(self, group: str, hole: Hole) -> Any:
        value = _fill(hole)
        if (hole.why is Why.LISTED and value is None) or (
            hole.why is Why.CONNECTION and unfilled.has_no_connection(value)
        ):
            self._left_none |= dict.fromkeys((hole, *hole.others), group)
        elif hole.why is Why.CONNECTION and hole.steps and type(value) is Unsent:
            self._unsent[hole] = group
        return value

    def _callers(self, holes: dict[Hole, str]) -> Iterator[Hole]:
        for hole, group in holes.items():
            entries = self._copy.sheet(hole.module).entries if hole.module in self._copy.modules else {}
            if hole.path in entries and entries[hole.path].group == group:
                yield hole


def _fill(hole: Hole) -> Any:
    variable = Places(importlib.import_module(hole.module)).values.get(hole.path, ABSENT)
    imported = record.modules.get(hole.module)
    return hole.filled(variable, imported.originals if imported else Originals({hole.path: variable}))


def _digests(names: list[str] | None = None) -> dict[str, tuple[bytes, list[str]]]:
    """Of those modules' variables, or of all. A history alone lacks the large ones."""
    return {
        name: (sheet, [each.digest for each in capturer.modules[name].items.values()])
        for name, sheet in capturer.history(names).items()
    }


def _blanks_of(name: str) -> Iterator[Blank]:
    module = capturer.modules[name]
    for path in module.items:
        if type(holder := module.places.holders[path[:-1]]) is not FunctionType:
            yield from blanks_in(holder if path[:-1] else vars(holder), path[-1:])


def _clear_caches() -> None:
    """Their entries may have been made of the values that the caller has now replaced."""
    for module in capturer.modules.values():
        for value in module.places.values.values():
            cached = value.__func__ if type(value) in (staticmethod, classmethod) else value
            if type(cached) is functools._lru_cache_wrapper:
                cached.cache_clear()


def _at(loaded: Any, entry: Entry) -> Any:
    return loaded if entry.position < 0 or type(loaded) is Unsent else loaded[entry.position]


def _item(place: Place) -> Watched | None:
    return capturer.modules[place[0]].items.get(place[1])


def _is_equal(group: Group) -> bool:
    """Whether this worker's values are the group's, and share what they should."""
    own = [capturer.modules[name].written()[0].entries.get(path) for name, path in group]
    is_whole = all(name in record.modules for name in next(iter(group.values())).modules)
    return all(
        ours and ours.digest == theirs.digest and (ours.group == theirs.group or not is_whole)
        for ours, theirs in zip(own, group.values(), strict=True)
    )


def _join(group: Group, earlier: Group) -> bool:
    """A module that a call imports late gets the objects that the call has had, and may have changed."""
    had = {entry.position: item.value for place, entry in earlier.items() if (item := _item(place))}
    if is_all := all(entry.position in had for entry in group.values()):
        for (name, path), entry in group.items():
            _put_at(name, path, had[entry.position])
    return is_all


def _put_at(name: str, path: Path, value: Any) -> None:
    if (holder := capturer.modules[name].places.holders.get(path[:-1])) is not None:
        put(holder, path[-1], value)


def _restore_definition(name: str, path: Path, entry: Entry, is_same_source: bool) -> None:
    module = capturer.modules[name]
    own = module.written()[0].entries.get(path)
    if own != entry and (is_same_source or (path in module.imported.definitions and (not own or own.group))):
        original = module.imported.definitions.get(path, ABSENT)
        if original is ABSENT or original is module.places.values.get(path):
            original = Unsent(
                f"{'.'.join((name, *path))} is a definition that this worker's import does not make"
            )
        _put_at(name, path, original)


def _delete_others(name: str, sheet: Sheet) -> None:
    holders, listed = set(sheet.holders), set(sheet.per_process)
    for path in (module := capturer.modules[name]).places.values.keys() - sheet.entries.keys() - listed:
        if path[:-1] in holders and (sheet.source == module.source or path not in module.imported.made):
            _put_at(name, path, ABSENT)


def _show(sheets: dict[str, bytes]) -> list[tuple[Any, str, Any]]:
    """Give modules the small values of an earlier moment. Return what that has displaced."""
    displaced = []
    for name, own in capturer.history(list(sheets)).items():
        if own == sheets[name]:
            continue
        ours, places = Sheet.from_bytes(own).entries, capturer.modules[name].places
        for path, entry in Sheet.from_bytes(sheets[name]).entries.items():
            if ours.get(path) != entry and path[:-1] in places.holders and isinstance(entry.source, bytes):
                with contextlib.suppress(Exception):  # The import then sees the value of the call.
                    value, holder = unpickled(entry.source, _fill), places.holders[path[:-1]]
                    displaced.append((holder, path[-1], places.values.get(path, ABSENT)))
                    put(holder, path[-1], value)
    return displaced


def _put_all(displaced: list[tuple[Any, str, Any]]) -> None:
    for holder, key, value in displaced:
        put(holder, key, value)


follower = Follower()
