"""Digests of all that one process must share with another to stand in for it."""

import csv
import io
import itertools
import sys
import warnings
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from types import ModuleType
from typing import Any

from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.recording import record
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import STATELESS
from drumline.training.collectives.pickling import dumps
from drumline.training.member.carried import arrays, buffers
from drumline.training.member.carried.bytecode import branches_in
from drumline.training.member.carried.code_words import is_a_name
from drumline.training.member.carried.digests import MOST_NAMED_ENTRIES, array_digest
from drumline.training.member.carried.exempt import PROGRESS_BARS, is_progress_bar
from drumline.training.member.carried.kinds import Kind, are_plain, contents, kind_of
from drumline.training.member.carried.walk import Found, Path, walk
from drumline.training.member.determinism.generators import generator_states
from drumline.training.member.state.in_place import has_state_dict
from drumline.training.member.state.tracking import Tracker
from drumline.training.repeats import LIBRARY_PREFIX

# Mappings and objects get a digest for each entry, down to this depth. A clock reading in one entry then
# does not excuse a difference in another.
NAMED_DEPTH = 3
GENERATORS = "the random generators"


class WholeState:
    """Make it before the training function runs."""

    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        # To walk or join these sets would copy the warm parent's pages.
        own = {name.partition(".")[0] for name in record.after_libraries()}
        own.update(PROGRESS_BARS.split())  # Like their bars, they hold nothing that a copy needs.
        self._known_packages = own, record.library_packages, sys.stdlib_module_names
        self._obstacle: str | None = None

    def digests(self) -> tuple[dict[str, str], str | None]:
        """Call between two steps. Returns digests by name, and why a new process might lose state."""
        tracker, self._obstacle = self._tracker, None
        try:
            roots = tracker.states() | _outside_bars(tracker.carrier.live_variables())
            roots[GENERATORS] = generator_states()
            # Their `state_dict` is among the roots, and the rest of them may be each process's own.
            passed_over = {id(obj) for obj in tracker.objects.values() if has_state_dict(obj)}
            digests = self._of_objects(roots, passed_over) | self._of_libraries()
            digests |= self._with_conditions(digests, roots)
        except Exception as error:  # Any object's own code may raise, and a move must not fail the run.
            return {}, f"its state cannot be compared: {error!r}"
        unsaved = ", ".join(each for each in tracker.unsaved if not each.endswith(STATELESS))
        return digests, f"{unsaved} cannot be saved" if unsaved else self._obstacle

    def _with_conditions(self, digests: Mapping[str, str], roots: Mapping[str, Any]) -> dict[str, str]:
        """The digest of a variable that a branch sets also covers the floats that it tests and resets.

        If one of those is a clock reading, that variable too then differs in every try, as a timing does.
        A float that is only tested, as against a limit, may decide alike each time, and excuses nothing.
        """
        joined: dict[str, str] = {}
        for label, code in self._tracker.carrier.waiting_code().items():
            scopes = f"{label}.", f"{label}.<globals>."
            outer = getattr(roots.get(f"{label}.<globals>"), "namespace", {})
            for read, changed in branches_in(code):
                values = (roots.get(scopes[0] + name, outer.get(name)) for name in sorted(read & changed))
                floats = [each for each in values if type(each) is float]
                prefixes = tuple(f"{scope}{name}." for scope in scopes for name in changed)
                for name in digests if floats else ():
                    if f"{name}.".startswith(prefixes):
                        joined[name] = _digest((joined.get(name, digests[name]), floats))
        return joined

    def _of_objects(self, roots: Mapping[str, Any], passed_over: Collection[int]) -> dict[str, str]:
        def classify(_: Path, obj: Any) -> Kind:
            if id(obj) in passed_over:
                return "value"
            if type(obj) is csv.DictWriter:
                return "attributes"
            return "whole" if issubclass(type(obj), set | frozenset) or _is_flat(obj) else kind_of(obj)

        parts: defaultdict[str, list[object]] = defaultdict(list)
        names: dict[Path, str] = {}
        with_named_entries: set[Path] = {()}
        for found in walk(roots, classify, with_values=True):
            path, obj, kind, held, edges, slot = found
            is_named = path[:-1] in with_named_entries
            name = names.setdefault(path, str(path[0]) if len(path) == 1 else names[path[:-1]])
            if not are_plain(held):
                edges |= {("<key>", index): key for index, key in enumerate(held)}
            elif kind == "array" and (autograd := arrays.autograd_of(obj)):
                edges["grad"] = autograd[2]
            if kind == "attributes":  # A restore may set them in another order.
                for step in sorted(edges, key=str):
                    edges[step] = edges.pop(step)
            is_small = len(path) < NAMED_DEPTH and len(edges) <= MOST_NAMED_ENTRIES and are_plain(held)
            if is_named and is_small and kind in ("mapping", "attributes"):
                with_named_entries.add(path)
                for at, step in enumerate(edges):  # Notices show these names, and a key may be a secret.
                    is_shown = kind == "attributes" or path[0] == GENERATORS or is_a_name(step)
                    names[*path, step] = f"{name}.{step if is_shown else f'<key {at}>'}"
            elif id(obj) in passed_over:
                continue
            elif is_named and kind == "value" and self._is_from_set_up(slot, roots, obj):
                parts[name].append("as set-up left it")  # Each process has its own start time and host name.
            else:
                parts[name].append(self._describe(name, found, passed_over))
        return {name: _digest(each) for name, each in parts.items()}

    def _is_from_set_up(self, slot: Any, roots: Mapping[str, Any], value: Any) -> bool:
        holder, key = slot or (roots, None)
        return self._tracker.carrier.baseline.held(None if holder is roots else holder, key) is value

    def _describe(self, name: str, found: Found, passed_over: Collection[int]) -> object:
        """What the walk does not show of it."""
        obj = found.obj
        if issubclass(type(obj), set | frozenset):  # Its order may go by addresses.
            members = (self._of_objects({name: each}, {id(obj), *passed_over}) for each in obj)
            return sorted(repr(each) for each in (obj if are_plain(obj) else members))
        if _is_flat(obj):
            return _digest(contents(obj, kind_of(obj)))
        if found.kind == "value":
            return obj.hex() if type(obj) is float else repr(obj)
        if found.kind == "array":
            return array_digest(obj)
        if is_progress_bar(obj):
            return "a progress bar"
        if file := buffers.file_of(obj):
            return self._position_in(name, file)
        if found.kind == "fixed":
            return self._position_in(name, obj) if isinstance(obj, io.IOBase) else None
        return _pickle_digest(obj) if found.kind in ("whole", "generator") else list(found.edges)

    def _position_in(self, name: str, file: Any) -> int | None:
        """A new member opens the file again, which is harmless only if it reads or appends."""
        if file.closed:
            return None
        try:
            if file in (sys.stdout, sys.stderr) or "a" in str(getattr(file, "mode", "")):
                file.flush()  # A member that is replaced has no chance to.
                return None
            if not file.writable():
                return int(file.tell())
        except OSError:
            pass
        self._obstacle = f"{name} holds an open file"
        return None

    def _of_libraries(self) -> dict[str, str]:
        """The counters and random generators in the libraries that the function loaded.

        One that has moved on may change the result only much later, so comparing a few steps would miss it.
        """
        return {
            LIBRARY_PREFIX + name: _digest(list(_counters_in(vars(module), name, depth=2)))
            for name, module in list(sys.modules.items())
            if not any(name.partition(".")[0] in known for known in self._known_packages)
            and isinstance(module, ModuleType)
            and not is_users(name)
        }


def _outside_bars(variables: Mapping[str, Any]) -> dict[str, Any]:
    """The variables in a progress bar's own frame go by the clock."""
    bars = (name for name, each in variables.items() if name.endswith(".self") and is_progress_bar(each))
    frames = tuple(name.removesuffix("self") for name in bars)
    return {name: each for name, each in variables.items() if not name.startswith(frames)}


def _pickle_digest(obj: object) -> str | None:
    try:
        with warnings.catch_warnings(action="ignore"):
            return digest_of(dumps(obj))
    except Exception:  # The snapshot has judged what cannot be pickled.
        return None


def _is_flat(obj: Any) -> bool:
    kind = kind_of(obj)
    if kind not in ("mapping", "sequence") or len(held := contents(obj, kind)) <= MOST_NAMED_ENTRIES:
        return False
    return are_plain(itertools.chain(held, held.values()))


def _counters_in(held: Mapping[Any, Any], module: str, depth: int) -> Iterator[object]:
    for key, value in list(held.items()):
        cls = type(value)
        if cls in (bool, float, int, itertools.count):
            yield key, repr(value)
        elif str(key).startswith("__") or issubclass(cls, ModuleType):
            continue
        elif not issubclass(cls, type) and kind_of(value) == "generator":
            yield key, _pickle_digest(value)
        elif depth and cls in (dict, list) and len(value) <= MOST_NAMED_ENTRIES:
            yield from _counters_in(value if cls is dict else dict(enumerate(value)), module, depth - 1)
        elif depth and (value if issubclass(cls, type) else cls).__module__ == module:
            yield from _counters_in(getattr(value, "__dict__", {}), module, depth - 1)


def _digest(description: object) -> str:
    return digest_of(repr(description).encode())
