"""Whether a retry has opened the Parquet files that its earlier tries wrote, with whatever library.

If it has not, its rows from memory cannot stem from them.
"""

import contextlib
import ctypes
import os
import struct
import threading
from collections.abc import Iterable

from drumline.runtime.connecting import connect
from drumline.runtime.reruns.job_log import AnyNote, job_log_of
from drumline.runtime.reruns.retries import last_end

_IN_OPEN, _IN_Q_OVERFLOW = 0x20, 0x4000
_EVENT = struct.Struct("iIII")  # The watch, the mask, a cookie, and the length of the name that follows.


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


def watch_written_folders() -> None:
    """Call it before the program runs, which may read before it connects."""
    global _watch
    if last_end():
        with connect() as session:
            _watch = OpenedFolders({note.folder for _, note in job_log_of(session).notes(AnyNote)})


def is_unopened(folder: str) -> bool:
    return bool(_watch and _watch.is_unopened(folder))
