"""A worker makes up for a set-up that its caller has run behind a flag, when it first comes to the test.

It does so for what cannot travel. All variables that did travel, and the flag, keep their values.
"""

import builtins
import contextlib
import copy
import functools
import gc
import linecache
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from drumline.errors import Error, ResumeError
from drumline.runtime.ownership import is_installed, is_users
from drumline.runtime.variables.capturing import capturer
from drumline.runtime.variables.gaps import own_look
from drumline.runtime.variables.guards import HOOK, Guard, guards_in
from drumline.runtime.variables.keeping import can_be_kept, generators_kept, is_gap, lacks, variables_kept
from drumline.runtime.variables.own import is_connection
from drumline.runtime.variables.pickling import Variable, pickle_of
from drumline.runtime.variables.places import ABSENT, PER_PROCESS, Places
from drumline.runtime.variables.recording import record
from drumline.runtime.variables.sparing import WouldDestroyError, files_spared
from drumline.runtime.variables.watch import Look, Watched, is_fixed

Key = tuple[str, Any]  # A flag, with the value that says "done".
_OWN = "__set_ups__"  # Among the globals of functions that came by value.
_modules: dict[int, "_SetUps"] = {}  # By their namespaces' ids.
_sources: dict[str, bytes | str] = {}  # Of functions that travel by value, by path.
_made_by_path: dict[str, dict[Key, dict[str, Any]]] = {}  # Each copy of such a function has new globals.
_lock = threading.RLock()


class _SetUps:
    """Those of one namespace. `first` has its variables as they were before any had run."""

    def __init__(self, space: dict[str, Any], source: bytes | str, path: str, first: dict[str, Any]) -> None:
        self.name, self._space, self._is_module = space.get("__name__", ""), space, first is space
        self.by_line, self._hooked, _ = guards_in(source, path)
        self._guards = [each for guards in self.by_line.values() for each in guards]
        self._first = {each.flag: _value(each.flag, first) for each in self._guards}
        self._unfilled: dict[str, Any] = {}  # What set-ups add to.
        for name in {name for each in self._guards for name in each.added_to} - self._listed():
            with contextlib.suppress(Exception):
                self._unfilled[name] = copy.copy(first[name])
        self._own_at_import = {each.flag: self._own_parts(each) for each in self._guards}
        self.owed: set[Key] = set()
        self._running: set[str] = set()
        # Those that have run here, each with what it put in place of values that had not travelled.
        self._made = {} if self._is_module else _made_by_path.setdefault(path, {})

    def done(self) -> list[Key]:
        return [(each.flag, each.done) for each in self._guards if self._is_done(each)]

    def owe(self, done: list[Key]) -> None:
        for key in done:
            made = self._made.get(key)
            if made is None or any(self._space.get(name) is not each for name, each in made.items()):
                self.owed.add(key)

    def note_flags(self) -> None:
        done = self.done()
        self._made, self.owed = {key: each for key, each in self._made.items() if key in done}, set()
        self.owe(done)
        if self.owed and self._hooked:
            # This also finds a function that only a decorator holds.
            for each in gc.get_referrers(self._space):
                if type(each) is FunctionType and each.__globals__ is self._space:
                    self.hook(each)
            self._hooked = {}

    def hook(self, function: FunctionType) -> None:
        function.__code__ = self._hooked.get(function.__code__, function.__code__)

    def make_up_for(self, guard: Guard, local: dict[str, Any]) -> None:
        key = guard.flag, guard.done
        if key not in self.owed or guard.flag in self._running or not self._is_done(guard):
            return
        unsent = {name for name in guard.names if lacks(self.name, name, self._space.get(name))}
        listed = guard.names & self._listed()
        unsent |= {name for name in listed if not self._is_module and self._space.get(name) is None}
        is_needed = bool(unsent or listed) or self._acts_on_a_library(guard)
        self._running.add(guard.flag)
        try:
            if guard.code and not (guard.arguments and is_needed):
                given = tuple(map(local.get, guard.arguments))
                with variables_kept(self._variables, self._advice(guard)), generators_kept():
                    self._run(guard, FunctionType(guard.code, self._space, argdefs=given), is_needed)
            elif is_needed:
                raise Error(
                    "a worker cannot repeat a set-up that takes arguments or writes files or rows, or whose "
                    f"flag is also set elsewhere. {self._advice(guard)}"
                )
        finally:
            self._running.discard(guard.flag)
        self._made[key] = {name: self._space.get(name) for name in unsent}
        self.owed.discard(key)

    def _run(self, guard: Guard, set_up: FunctionType, is_needed: bool) -> None:
        given = {name: self._digest(name) for name in guard.added_to & self._unfilled.keys()}
        self._space.update({name: copy.copy(self._unfilled[name]) for name in given})
        restored = self._own_parts(guard) - self._own_at_import[guard.flag]  # As by a checkpoint.
        self._assign(guard.flag, self._first[guard.flag])
        try:
            with files_spared(self._advice(guard)):
                set_up()
        except Exception as error:
            if is_needed:  # Otherwise all that it is seen to make has arrived, as from the caller's own file.
                error.add_note(self._advice(guard))
                raise
        for name, *_ in restored - self._own_parts(guard):
            raise Error(f"{self.name}.{name} would be set up twice. {self._advice(guard)}")
        for name, digest in given.items():
            if is_needed and self._digest(name) != digest and not lacks(self.name, name, None):
                raise Error(f"{self.name}.{name} is not what its set-up alone makes. {self._advice(guard)}")

    def undone(self) -> list[tuple[Guard, Any]]:
        """With their flags' values, also those that are listed."""
        values = ((each, _value(each.flag, self._space)) for each in self._guards)
        return [(each, value) for each, value in values if not _says_done(each, value)]

    def redo(self, undone: list[tuple[Guard, Any]], has_gaps: bool) -> None:
        """Those whose flags a checkpoint has since set. It lacks connections and libraries' state."""
        seen = set()
        for guard, before in undone:
            if guard.flag in seen or not _says_done(guard, _value(guard.flag, self._space)):
                continue
            # A second run could change a model or an array, which cannot be put back.
            is_safe = all(can_be_kept(self._space.get(name)) for name in guard.names)
            unset = {name for name in guard.assigned if has_gaps and is_gap(self._space.get(name))}
            listed = (guard.filled | guard.added_to | guard.assigned) & self._listed() if has_gaps else ()
            is_needed = unset or guard.names & self._listed() or guard.logs or self._acts_on_a_library(guard)
            if guard.code and not guard.arguments and is_safe and is_needed:
                seen.add(guard.flag)
                variables = functools.partial(self._variables, guard.names & self._listed())
                advice = f"Call {guard.function} above the training loop"
                with variables_kept(variables, advice), generators_kept():
                    self._assign(guard.flag, before)
                    with contextlib.suppress(WouldDestroyError), files_spared(advice):
                        FunctionType(guard.code, self._space)()
                    made = {name: self._space.get(name) for name in unset}
                self._space.update({name: each for name, each in made.items() if is_connection(each)})
            elif empty := sorted(name for name in listed if is_empty(self._space.get(name))):
                raise ResumeError(
                    f"the checkpoint has the flag {self.name}.{guard.flag} without {empty[0]}, which its "
                    "set-up fills. List the flag in __per_process__ too, and start a new run with init_from"
                )

    def _assign(self, flag: str, value: Any) -> None:
        exec(f"{flag} = __value__", {"__value__": None if value is ABSENT else value}, self._space)

    def _own_parts(self, guard: Guard) -> set[tuple[str, Any, int]]:
        """The counts, and the lengths of lists, in the listed variables that a set-up adds to."""
        found: set[tuple[str, Any, Any]] = set()
        for name in (guard.filled | guard.added_to) & self._listed() if self._is_module else ():
            value = self._space.get(name)
            for key, each in value.items() if isinstance(value, dict) else [(None, value)]:
                if type(each) in (int, list):
                    found.add((name, key, len(each) if type(each) is list else each))
        return found

    def _acts_on_a_library(self, guard: Guard) -> bool:
        for name in guard.filled | guard.called:
            if (value := self._space.get(name, ABSENT)) is ABSENT or _is_librarys_own(value):
                return True
            if name in guard.called and is_fixed(type(value)):  # It goes by name, as a logger does.
                return True
        return guard.has_effect

    def _is_done(self, guard: Guard) -> bool:
        """Whether the flag travels, and says that set-up has run since the import."""
        now, first = (
            _says_done(guard, _value(guard.flag, self._space)),
            _says_done(guard, self._first[guard.flag]),
        )
        *above, name = path = guard.flag.partition("[")[0].split(".")
        if first or not now or path[0] in self._listed() or _is_librarys_own(self._space.get(path[0])):
            return False
        return not above or name not in getattr(_value(".".join(above), self._space), PER_PROCESS, ())

    def _variables(self, listed: Iterable[str] = ()) -> Iterator[tuple[Any, str, tuple[str, ...], Watched]]:
        """Those and all that have travelled, each with its holder, its module and its path."""
        capturer.look(Look.THOROUGH)
        for name, module in capturer.modules.items():
            yield from ((module.places.holders[at[:-1]], name, at, item) for at, item in module.items.items())
        if not self._is_module:
            holder: Any = type("Globals", (), {})()
            holder.__dict__ = self._space
            places = Places(holder)
            # The script's listed variables begin as they were at its first call, so perhaps filled.
            filled = {at: each for at, each in places.per_process.items() if not is_empty(each)}
            for at, value in (places.values | filled).items():
                if at not in places.definitions:
                    yield places.holders[at[:-1]], "", at, self._watched(at, value)
        else:
            for name in listed:
                if not is_empty(value := self._space.get(name)):
                    yield sys.modules[self.name], "", (name,), self._watched((name,), value)

    def _watched(self, path: tuple[str, ...], value: Any) -> Watched:
        make = functools.partial(pickle_of, [Variable(self.name, path, value)], {})
        return Watched(".".join(path), value, make)

    def _digest(self, name: str) -> str:
        return pickle_of([Variable(self.name, (name,), self._space.get(name))], {}).digest

    def _listed(self) -> set[str]:
        return set(self._space.get(PER_PROCESS, ()))

    def _advice(self, guard: Guard) -> str:
        return (
            f"The program has run the set-up behind {self.name}.{guard.flag} in {guard.function}, and each "
            "process needs its own. List the flag, and what set-up fills, in the module's __per_process__"
        )


def note_import(module: ModuleType, source: bytes) -> None:
    if (set_ups := _SetUps(vars(module), source, module.__file__ or "", vars(module))).by_line:
        _modules[id(vars(module))] = set_ups


def note_flags(names: list[str] | None) -> None:
    """Those modules, or all, have just been given their caller's variables."""
    for each in list(_modules.values()):
        if names is None or each.name in names:
            each.note_flags()


@contextlib.contextmanager
def redoing_set_ups(has_gaps: bool) -> Iterator[None]:
    """For a block that restores variables from a checkpoint, whose process had run set-ups in its loop."""
    found = dict(_modules)
    for frame, _ in traceback.walk_stack(sys._getframe()):
        space, path = frame.f_globals, frame.f_code.co_filename
        if id(space) not in found and space.get("__name__") == "__main__" and not is_installed(path):
            found[id(space)] = _SetUps(space, "".join(linecache.getlines(path)), path, {})
    undone = [(each, each.undone()) for each in found.values()]
    yield
    for each, guards in undone:
        each.redo(guards, has_gaps)


def with_set_ups(function: FunctionType, set_state: Callable[..., None]) -> Callable[..., None]:
    """What completes the copy of a function that travels with its globals."""
    if not is_users(function.__globals__.get("__name__")):
        return set_state
    path = function.__code__.co_filename
    if (
        home := record.modules.get(function.__globals__.get("__name__", ""))
    ) and home.module.__file__ == path:
        _sources[path] = home.source
    source = _sources.get(path) or _sources.setdefault(path, "".join(linecache.getlines(path)))
    guards = guards_in(source, path)
    if function.__code__ not in guards.hooked:
        return set_state
    done = _SetUps(function.__globals__, source, path, guards.literals).done()
    return functools.partial(_complete, set_state, source, path, done) if done else set_state


def _complete(
    set_state: Callable[..., None],
    source: bytes | str,
    path: str,
    done: list[Key],
    function: FunctionType,
    state: Any,
) -> None:
    set_state(function, state)
    _sources[path], space = source, function.__globals__
    if _OWN not in space:
        space[_OWN] = {}
    if path not in space[_OWN]:
        space[_OWN][path] = _SetUps(space, source, path, guards_in(source, path).literals)
    space[_OWN][path].owe(done)
    space[_OWN][path].hook(function)


def _before_test(line: int) -> None:
    space = (frame := sys._getframe(1)).f_globals
    set_ups = _modules.get(id(space)) or space.get(_OWN, {}).get(frame.f_code.co_filename)
    if set_ups and set_ups.owed:
        with _lock:
            for guard in set_ups.by_line.get(line, ()):
                if not guard.instance or frame.f_locals.get("self") is space.get(guard.instance):
                    set_ups.make_up_for(guard, frame.f_locals)


setattr(builtins, HOOK, _before_test)


def _says_done(guard: Guard, value: Any) -> bool:
    return type(value) is type(guard.done) and bool(value == guard.done)


def is_empty(value: Any) -> bool:
    return value is None or value is ABSENT or (type(value) in (dict, list, set, int, bool) and not value)


def _is_librarys_own(value: Any) -> bool:
    return value is os.environ or (issubclass(type(value), ModuleType) and not is_users(value.__name__))


def _value(expression: str, space: dict[str, Any]) -> Any:
    try:
        with own_look:
            return eval(expression, {}, space)
    except Exception:
        return ABSENT
