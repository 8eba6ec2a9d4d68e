"""What the functions of a run or a write use beside their arguments: files, modules, variables and models."""

import asyncio
import contextlib
import functools
import linecache
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath

from msgspec import Struct

from drumline.credential_names import is_credential
from drumline.errors import Error
from drumline.runtime.reruns import file_watcher, files, fresh
from drumline.runtime.reruns.file_watcher import MOST_FILES, Event, version_of
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.node_builds import changed_library
from drumline.runtime.reruns.retries import (
    changed_variables,
    included_digest,
    last_end,
    lock_digest,
    variable_digests,
)
from drumline.runtime.session_calls import answering_session

ALL_VARIABLES = ""  # As the name of one that was read.
NO_CALL = -1
_OF_A_WRITE = re.compile(r"(^|/)(\.drumline-(staging|receipt|slip)|unfinished-write)-")
_READ_BY_LIBC = re.compile("TZ|LANG|LC_.*")
_MOST_KEPT_BYTES = 128 << 10
_MOST_NAME_BYTES = 256 << 10
_MOST_DIGESTED_BYTES = 8 << 30  # Of a call's inputs. One host reads them, so any more count by their stamps.


class Uses(Struct, frozen=True):
    inputs: dict[str, str] = {}  # By name, the `mark` of each file that was read and not written.
    outputs: dict[str, str] = {}  # Of each that was written. It is empty until the call has ended.
    created: set[str] = set()  # The outputs that had not been there, unless it removed an input.
    updated: set[str] = set()  # Those that were read first.
    modules: dict[str, str] = {}  # A digest of each of the user's that a worker had imported.
    included: str = ""  # A digest of all that `submit` sent beside modules.
    sent: dict[str, str] = {}  # A digest of each variable from `submit --env`.
    variables: set[str] = set()  # Those that were read or named.
    loads: dict[str, str] = {}  # By name, the run that it gave, or "".
    is_partial: bool = False  # It may have read other files too.
    is_out_of_sight: bool = False  # It read a file that this host does not share, or tested too many.
    unseen: set[str] = set()  # The files that it wrote, and that this host lacks.
    logs: set[str] = set()  # Those that it appended to, or removed.
    glances: dict[str, str] = {}  # At its end, of what it tested for, listed, or read and then appended to.
    foreign: set[str] = set()  # The files that it read or tested, and that this host does not share.
    has_child: bool = False  # It ran another program, which may have listed or tested for any path.
    lock: str = ""  # A digest of the job's list of libraries.
    builds: dict[str, set[str]] = {}  # By module, the digests of the libraries that workers had imported.
    began_at: float = 0  # That of the first attempt that worked on it.
    has_connected: bool = False  # To a server, through Python.

    def may_be_stale(self) -> bool:
        """A server may have new data. A variable that the script does not name may be for native code."""
        source, changed = (
            "".join(linecache.getlines(files.script())),
            changed_variables(self.sent, variable_digests()),
        )
        return self.has_connected or not all(name in source or is_credential(name) for name in changed)

    def changed_glances(self) -> list[str]:
        own = {*self.outputs, *self.logs}
        return [name for name, old in self.glances.items() if files.glance(name, own) != old]

    def glance_changed_after(self, time: float) -> str:
        return next((name for name in self.changed_glances() if files.changed_or_gone_at(name) >= time), "")


class Watch:
    """Gathers the workers' reports. Each is passed on to `on_change` before its worker hears back."""

    def __init__(self, log: JobLog, earlier: Uses = Uses(), texts: Iterable[str] = ()) -> None:  # noqa: B008
        self.on_change: Callable[[], None] = lambda: None
        self.contents: dict[str, bytes] = {}  # Of small outputs, from before their first write.
        self.loads = dict(earlier.loads)
        self.barred = ""  # A replaced run's file that a worker has tried to read.
        self.spared = ""  # A file that a trial has tried to delete or move.
        self.has_effect = False
        self.lock = threading.RLock()
        self._log, self._earlier, self._is_partial = log, earlier, earlier.is_partial
        self._read, self._written = dict(earlier.inputs), set(earlier.outputs)
        self._created, self._updated = set(earlier.created), set(earlier.updated)
        self._variables = earlier.variables | (variable_digests().keys() & set(texts))
        self._has_run, self._has_child = False, earlier.has_child
        self._has_connected = earlier.has_connected
        self._listed: set[str] = set()
        self._room_bytes, self._is_due = _MOST_DIGESTED_BYTES, False
        self._logs = set(earlier.logs)
        self._written |= earlier.unseen
        self._glanced = set(earlier.glances)
        self._foreign: set[str] = set()  # Files of which a worker has read its own host's.

    def add(self, events: Iterable[Event], variables: Iterable[str]) -> None:
        with self.lock:
            self._variables.update(variables)
            self._has_run = True
            for kind, path, content in events:
                self._add(kind, files.name_of(path), content)
            self.on_change()

    def pass_on_soon(self) -> None:
        """For the session's loop, which must not wait. A burst of calls takes only one of its threads."""
        if not self._is_due:
            self._is_due = True
            with contextlib.suppress(RuntimeError):  # Python starts no threads as it exits.
                asyncio.get_running_loop().run_in_executor(None, self.pass_on)

    def pass_on(self) -> None:
        with contextlib.suppress(Error), self.lock:  # The attempt may be over.
            self._is_due = False
            self.on_change()

    def add_glances_of(self, other: "Watch") -> None:
        """An executor reports each path once, so a later query hears of it only from an earlier one."""
        with other.lock, self.lock:
            self._has_child |= other._has_child
            self._has_connected |= other._has_connected
            self._glanced |= other._glanced | (other._logs & other._read.keys())
            self._foreign |= other._foreign - other._written - other._logs

    def _add(self, kind: int, name: str, content: bytes | None) -> None:
        has_version = kind in (file_watcher.READ, file_watcher.TESTED)
        is_foreign = has_version and content not in (None, version_of(files.path_of(name)))
        if is_foreign and len(self._foreign) < MOST_FILES and not _is_a_librarys(name):
            self._foreign.update([name] * (not is_sent(name)))
        if kind == file_watcher.BARRED:
            self.barred = name
        elif kind == file_watcher.SPARED:
            self.spared = name
        elif kind == file_watcher.EFFECT:
            self.has_effect = True
        elif kind == file_watcher.CONNECTED:
            self._has_connected = True
        elif kind == file_watcher.CHILD:
            self._has_child = True
        elif kind == file_watcher.PARTIAL or len(self._read) + len(self._written) > MOST_FILES:
            self._is_partial = True
        elif kind == file_watcher.TESTED:
            self._add_glance(name)
        elif kind == file_watcher.LISTED:
            self._listed.add(folder := os.path.normpath(files.path_of(name)))
            if folder not in sys.path:
                self._add_glance(os.path.join(folder, ""))
        elif kind == file_watcher.READ and name in self._written:
            self._updated.add(name)  # The report of another rank may have come first.
        elif kind == file_watcher.READ and name not in self._read and files.path_of(name) != files.script():
            self._read[name], self._room_bytes = files.mark(name, self._room_bytes)
            # Each import lists its folders.
            if os.path.dirname(files.path_of(name)) in self._listed and not name.endswith(".py"):
                self._read.setdefault(files.listing_of(name), files.digest(files.listing_of(name)))
        elif kind == file_watcher.FOLDER_REMOVED:
            below = {each for each in [*self._written, *self._read] if each.startswith(f"{name}/")}
            self._logs |= below
            self._written -= below
        elif kind in (file_watcher.APPENDED, file_watcher.REMOVED) or _OF_A_WRITE.search(name):
            self._logs.add(name)
            self._written.discard(name)
        elif kind in (file_watcher.WRITTEN, file_watcher.CREATED):
            if name not in self._written and name not in self._created and content is not None:
                self.contents.setdefault(name, content)
            self._written.add(name)
            # One that it had removed or renamed was there before.
            if kind == file_watcher.CREATED and name not in self.contents and name not in self._logs:
                self._created.add(name)
            self._updated.update([name] * (name in self._read))

    def _add_glance(self, name: str) -> None:
        if len(self._glanced) < MOST_FILES and not is_sent(name) and fresh.without(name) == name:
            self._glanced.add(name)

    def uses(self, has_ended: bool = True) -> Uses:
        modules = self._log.session.modules
        assert modules
        with self.lock:
            own = self._written | self._logs
            own |= set(map(files.listing_of, own))
            inputs = {name: digest for name, digest in self._read.items() if name not in own}
            # One that others changed while it was in use can be the same for no later call.
            inputs |= dict.fromkeys(files.changed(inputs) if has_ended and self._has_run else (), "")
            written = {name for name in self._written if not _is_a_librarys(name)}
            unseen = {name for name in written if not os.path.isfile(files.path_of(name))}
            outputs = {name: files.digest(name) if has_ended else "" for name in written - unseen}
            logs = set(sorted(self._logs)[:MOST_FILES])
            glances = self._glances({*outputs, *logs}, has_ended)
            names = [*inputs, *written, *written, *logs, *glances, *self._foreign]
            if is_too_long := sum(map(len, names)) > _MOST_NAME_BYTES:
                inputs, outputs = dict([*inputs.items()][:32]), dict([*outputs.items()][:16])
                unseen, logs, glances = set(), set(), {}
            has_removed_input = any(
                not os.path.exists(files.path_of(name))
                for name in (self._logs & self._read.keys()) - self._created
            )
            sent, served = variable_digests(), self._earlier.modules | modules.served
            sources = [module.source for module in map(modules.find, served) if module]
            named = {name for name in sent if any(name.encode() in source for source in sources)}
            builds, earlier = modules.libraries.builds(), self._earlier.builds
            return Uses(
                inputs,
                outputs,
                set() if has_removed_input else self._created & {*outputs, *unseen},
                self._updated & {*outputs, *unseen},
                served,
                included_digest(),
                sent,
                self._variables | named,
                dict(self.loads),
                self._is_partial or is_too_long,
                self._earlier.is_out_of_sight
                or self._has_child
                or bool(has_ended and self._foreign - own)
                or len(self._glanced) >= MOST_FILES,
                unseen,
                logs,
                glances,
                (self._foreign | self._earlier.foreign) & {*inputs, *glances},
                self._has_child,
                lock_digest(),
                {name: builds.get(name, set()) | earlier.get(name, set()) for name in earlier | builds},
                self._earlier.began_at or modules.libraries.began_at,
                self._has_connected,
            )

    def _glances(self, own: set[str], has_ended: bool) -> dict[str, str]:
        """Not of the files that count by their content, nor of the folders that hold its own."""
        folders = {files.name_of(str(each)) for name in own for each in PurePath(files.path_of(name)).parents}
        names = self._glanced - self._read.keys() - self._written - own - folders
        names |= {name for name in self._logs & self._read.keys() if os.path.isfile(files.path_of(name))}
        return {name: files.glance(name, own) if has_ended else "" for name in names - self._written}

    def lost(self, earlier: Uses) -> list[str]:
        """The files that the run had written before a restart, and that others have removed."""
        with self.lock:
            there = (name for name in earlier.outputs if name in self._written)
            return [name for name in there if not os.path.exists(files.path_of(name))]

    def kept_contents(self) -> dict[str, bytes]:
        """Of the files that were read and then written, as many as a note has room for."""
        kept, room = {}, _MOST_KEPT_BYTES
        with self.lock:
            for name in sorted(self._updated & self.contents.keys()):
                if (room := room - len(self.contents[name])) >= 0:
                    kept[name] = self.contents[name]
        return kept


def _is_a_librarys(name: str) -> bool:
    return files.path_of(name).startswith(os.path.expanduser("~/."))


def is_sent(name: str) -> bool:
    return f"{files.path_of(name)}/".startswith(os.path.join(os.path.dirname(files.script()), ""))


class Watches:
    """A member says which run it works for. What a query uses counts for each call that has functions."""

    def __init__(self, log: JobLog) -> None:
        self.of_runs: dict[int, Watch] = {}
        self.of_queries: list[Watch] = []
        self.cached = Watch(log)  # All that queries have used, since their functions may have kept it.

    def note_import(self) -> None:
        """In the session's loop. A run may open no further file before it is cut off."""
        for watch in list(self.of_runs.values()):
            watch.pass_on_soon()


@functools.cache
def watches_of(log: JobLog) -> Watches:
    return Watches(log)


@contextlib.contextmanager
def watching(log: JobLog, watch: Watch, has_functions: bool, run: int = NO_CALL) -> Iterator[Watch]:
    watches = watches_of(log)
    if has_functions:
        cached = watches.cached.uses(has_ended=False)
        watch.add(
            [(file_watcher.READ, files.path_of(name), None) for name in cached.inputs], cached.variables
        )
        watch.add([(file_watcher.PARTIAL, "", None)] * cached.is_partial, ())
        watch.add_glances_of(watches.cached)
        for name in cached.loads.keys() & log.own_runs.keys():
            watch.loads.setdefault(name, log.own_runs[name])
        watches.of_queries.append(watch)
    if run != NO_CALL:
        assert log.session.modules
        watches.of_runs[run], log.session.modules.libraries.on_new_build = watch, watches.note_import
    try:
        if run != NO_CALL:
            watch.pass_on()  # What workers have imported by now is no news later.
        yield watch
    finally:
        watches.of_runs.pop(run, None)
        if has_functions:
            watches.of_queries.remove(watch)


def note_for_worker(call: int | None, events: list[Event], variables: list[str]) -> str:
    """In the program. Returns the run's `barred`."""
    watches = watches_of(job_log_of(answering_session.get()))
    for watch in [watches.cached, *watches.of_queries] if call is None else [watches.of_runs.get(call)]:
        if watch:
            watch.add(events, variables)
    return watch.barred if watch else ""


def change_in(
    log: JobLog, uses: Uses, load: Callable[[str], str], precedes_retry: bool, goes_on: bool = False
) -> str:
    """Names something that is not as it was, if there is any. `load` gives the run that a name now means.

    A run that `goes_on` from a checkpoint takes new credentials.
    """
    modules = log.session.modules
    assert modules
    for name, digest in uses.modules.items():
        if modules.digest(name) != digest:
            return f"the module {name}"
    may_be_rebuilt = precedes_retry or uses.lock != lock_digest()
    if may_be_rebuilt and (name := changed_library(log, uses.builds, uses.began_at)):
        return f"the library {name}"
    if uses.included and uses.included != included_digest():
        return "an included file"
    for name in changed_variables(uses.sent, variable_digests()) if last_end() and uses.included else ():
        if goes_on and is_credential(name, is_in_environment=False):
            continue
        if not uses.variables.isdisjoint((name, ALL_VARIABLES)) or _READ_BY_LIBC.fullmatch(name):
            return f"${name}"
    for name, run in uses.loads.items():
        if load(name) != run:
            return f"the checkpoint {name!r}"
    return next(iter(files.changed(uses.inputs)), "")
