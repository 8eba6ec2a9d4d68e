"""Whether a restarted program has listed a folder of its unfinished run's input, even in native code."""

import contextlib
import os
import sys
import threading
from collections import Counter
from pathlib import PurePath
from typing import Any

from msgspec import Struct

from drumline.runtime.connecting import connect
from drumline.runtime.reruns import file_events, glances
from drumline.runtime.reruns.job_log import job_log_of


class _Queries(Struct, frozen=True, tag="queries 1"):
    run: int
    folders: list[str] = []


class _Listings:
    """Python announces each of its opens, so any further open of a folder in this process is native."""

    def __init__(self) -> None:
        self._events = file_events.FileEvents(file_events.OPEN | file_events.OF_FOLDERS)
        self._lock = threading.RLock()
        self.folders: dict[tuple[int, int], str] = {}  # By device and inode, without links.
        self._announced = Counter[str]()  # Opens whose events are yet to be taken.
        self._listed: set[str] = set()
        os.register_at_fork(after_in_child=self.folders.clear)

    def watch(self, folder: str) -> None:
        if (inode := _inode_of(folder)) and self._events.watch(folder, folder):
            self.folders[inode] = folder

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in ("os.listdir", "os.scandir", "open") or isinstance(arguments[0], int):
            return
        if (inode := _inode_of(arguments[0] or ".")) and (folder := self.folders.get(inode)):
            with self._lock:
                self.listed()
                self._announced[folder] += 1

    def listed(self) -> set[str]:
        if self.folders:
            with self._lock:
                for folder in (folder for folder, pid in self._events.take() if pid == os.getpid()):
                    if self._announced[folder]:
                        self._announced[folder] -= 1
                    else:
                        self._listed.add(folder)
        return self._listed


def _inode_of(path: Any) -> tuple[int, int] | None:
    with contextlib.suppress(OSError, ValueError, TypeError):
        return (status := os.stat(path)).st_dev, status.st_ino
    return None


_listings = _Listings()


def watch_input_folders() -> None:
    """Call it before the program runs."""
    if not int(os.environ.get("DRUMLINE_ATTEMPT", 0)):
        return
    with connect() as session:
        log = job_log_of(session)
    read = {each for _, note in log.notes(_Queries) if note.run in log.unfinished for each in note.folders}
    # A new partition shows in the folder above.
    for folder in {os.path.realpath(above) for each in read for above in PurePath(each, "_").parents}:
        _listings.watch(folder)
    if _listings.folders:
        sys.addaudithook(_listings.on_event)


def part_listings() -> None:
    """Call after Drumline has listed a folder, or the kernel may join that with the user's listing."""
    _listings.listed()


def has_listed(folder: str) -> bool:
    return glances.has_listed(folder) or os.path.realpath(folder) in _listings.listed()
