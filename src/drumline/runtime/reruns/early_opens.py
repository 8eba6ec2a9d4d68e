"""A restarted program passes over a write only if no other library has read its rows before that point.

The first attempt got the rows from before the write there, and those are gone.
"""

import itertools
import os
import sys
import threading
from collections import Counter
from pathlib import Path
from typing import Any

from msgspec import Struct

from drumline.errors import ResumeError
from drumline.runtime.connecting import connect
from drumline.runtime.reruns import file_events, glances, own_marks
from drumline.runtime.reruns.job_log import job_log_of

MOST_FILES = 256  # Of one write.


class _Write(Struct, frozen=True, tag="write 2"):
    folder: str
    tag: str
    kind: str
    replaces_rows: bool
    is_programs: bool


class _Opens:
    """Drumline opens files only through Python, so any further open in this process is the user's."""

    def __init__(self) -> None:
        self._events, self._lock = file_events.FileEvents(file_events.OPEN), threading.RLock()
        self.writes: dict[str, int] = {}  # By a file's name, which has its write's tag.
        self._own = Counter[str]()  # Opens whose events are yet to be taken.
        self._opened: set[int] = set()
        self.opened_by_others: set[int] = set()
        self.paths: dict[
            int, Path
        ] = {}  # One of each write's, unless Drumline's workers have had to read it.
        os.register_at_fork(after_in_child=self.writes.clear)

    def watch(self, index: int, write: _Write) -> None:
        for path in itertools.islice(Path(write.folder).rglob(f"*{write.tag}.parquet"), MOST_FILES):
            if self._events.watch(path.name, str(path)):
                self.writes[path.name], self.paths[index] = index, path

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event != "open" or isinstance(arguments[0], int):
            return
        name = os.path.basename(os.fsdecode(arguments[0]))
        if name in self.writes and not glances.is_for_user(sys._getframe().f_back):
            with self._lock:
                self._own[name] += 1

    def opened(self) -> set[int]:
        if self.writes:
            with self._lock:
                for name, pid in self._events.take():
                    if pid != os.getpid():
                        self.opened_by_others.add(self.writes[name])
                    elif self._own[name]:
                        self._own[name] -= 1
                    else:
                        self._opened.add(self.writes[name])
        return self._opened


_opens = _Opens()


def watch_replaced_tables() -> None:
    """Call it before the program runs."""
    if int(os.environ.get("DRUMLINE_ATTEMPT", 0)):
        with connect() as session:
            for call, write in job_log_of(session).notes(_Write):
                if write.is_programs and write.replaces_rows and write.kind != "compaction":
                    _opens.watch(call.index, write)
    if _opens.writes:
        sys.addaudithook(_opens.on_event)


def part_opens() -> None:
    """Call before and after Drumline opens an input file, or the kernel may join it with the user's open."""
    _opens.opened()


def expect_workers(index: int) -> None:
    """They are about to read the files of that write."""
    _opens.paths.pop(index, None)


def _may_be_read_by_a_child(index: int) -> bool:
    """The kernel names no other process. If the files have been replaced, their receipts decide."""
    path = _opens.paths.get(index)
    return bool(index in _opens.opened_by_others and path and path.exists() and own_marks.has_started_child())


def check_unread(index: int, folder: str) -> None:
    """Before the write of that index is passed over."""
    if index in _opens.opened():
        reader = "has read"
    elif _may_be_read_by_a_child(index):
        reader = "a child process of it seems to have read"
    else:
        return
    raise ResumeError(
        f"the program was started again, and {reader} {folder} with another library, above a write that had "
        "already replaced its rows. Put that read in a call of dl.once. To go on now, take it out "
        "or write its first result in its place, and retry"
    )
