"""Whether a program has opened the Parquet files that its earlier attempts wrote, with whatever library.

If it has not, its rows from memory cannot stem from them.
"""

import contextlib
import ctypes
import functools
import os
import pickle
import struct
import threading
from collections.abc import Callable, Iterable

from msgspec import Struct

from drumline.linux import machine_name
from drumline.runtime.connecting import connect
from drumline.runtime.reruns.job_log import job_log_of
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks.manager import watch_adders

_IN_OPEN, _IN_Q_OVERFLOW = 0x20, 0x4000
_EVENT = struct.Struct("iIII")  # The watch, the mask, a cookie, and the length of the name that follows.


class _Write(Struct, frozen=True):
    folder: str = ""
    rows: str | None = None  # It is "" if none came from memory. Older releases did not say.


class OpenedFolders:
    """It sees the processes of this host, from when it is made."""

    def __init__(self, folders: Iterable[str]) -> None:
        libc = ctypes.CDLL(None)
        self._fd, self._lock = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), threading.Lock()
        self._unopened: dict[str, set[int]] = {}  # The watches of each folder, and of those below it.
        for folder in filter(os.path.isdir, folders):
            below = (os.fsencode(path) for path, _, _ in os.walk(folder))
            if -1 not in (watches := {libc.inotify_add_watch(self._fd, path, _IN_OPEN) for path in below}):
                self._unopened[folder] = watches

    def is_unopened(self, folder: str) -> bool:
        """False if that is not known."""
        with self._lock, contextlib.suppress(BlockingIOError):
            while self._unopened:
                self._take(os.read(self._fd, 1 << 20))
        return folder in self._unopened

    def _take(self, events: bytes) -> None:
        at, opened = 0, set()
        while at < len(events):
            watch, mask, _, length = _EVENT.unpack_from(events, at)
            at += _EVENT.size + length
            if mask & _IN_Q_OVERFLOW:
                self._unopened.clear()
            elif events[at - length : at].rstrip(b"\0").endswith(b".parquet"):
                opened.add(watch)
        self._unopened = {folder: own for folder, own in self._unopened.items() if own.isdisjoint(opened)}


_watch: OpenedFolders | None = None
_opened_elsewhere: set[str] = set()  # By workers on other hosts. Each of those has its own here.


def watch_written_folders() -> None:
    """Call it before the program runs, which may read before it connects."""
    global _watch
    if int(os.environ.get("DRUMLINE_ATTEMPT", 0)):
        with connect() as session:
            folders = {note.folder for _, note in job_log_of(session).notes(_Write) if note.rows != ""}
        _watch = OpenedFolders(folders)
        if watched := list(filter(is_unopened, folders)):
            watch_adders.append(functools.partial(_with_watch, watched))


def _with_watch(folders: list[str], other: bytes) -> bytes:
    return pickle.dumps(functools.partial(_watch_call, machine_name(), folders, other))


def _watch_call(programs_host: str, folders: list[str], other: bytes) -> Callable[[], None]:
    """In a worker. The program hears of its opens before it gets the call's result."""
    global _watch
    if not _watch and machine_name() != programs_host:
        _watch = OpenedFolders(folders)
    end_other = pickle.loads(other)() if other else lambda: None

    def end() -> None:
        left = set(folders) - _opened_elsewhere if _watch else ()
        if opened := [each for each in left if not is_unopened(each) and os.path.isdir(each)]:
            call_in_session(None, _note_opened, opened)
            _note_opened(opened)
        end_other()

    return end


def _note_opened(folders: list[str]) -> None:
    _opened_elsewhere.update(folders)


def is_unopened(folder: str) -> bool:
    return bool(_watch and _watch.is_unopened(folder)) and folder not in _opened_elsewhere
