"""The tables on S3 that a run's ranks read with Drumline, which the watch of files does not see."""

import itertools
import threading
from collections.abc import Iterable

from msgspec import Struct

from drumline.data.io.leftovers import is_partition
from drumline.data.io.receipts import is_within
from drumline.data.io.s3_client import SCHEME
from drumline.data.reruns.callers import Caller
from drumline.data.reruns.write_history import WriteHistory


class RemoteReadNote(Struct, frozen=True, tag="remote read 1"):
    run: int  # A digest of its id.
    table: str


class RemoteReads:
    def __init__(self, history: WriteHistory) -> None:
        self._history, self._lock = history, threading.Lock()
        self._notes = {note for _, note in history.log.notes(RemoteReadNote)}

    def add(self, caller: Caller, folders: Iterable[str]) -> None:
        if not (caller.step and (log := self._history.log).is_kept):
            return
        read = {RemoteReadNote(caller.step.run, table_of(e)) for e in folders if e.startswith(SCHEME)}
        with self._lock:
            for note in read - self._notes:
                log.note(log.new_index(), note)
                self._notes.add(note)

    def rewritten(self, run: int, index: int) -> str:
        """An input of the run at that index that was written after it, though the program now comes to it."""
        notes, passed = self._history.notes, self._history.callers
        own = {table_of(e.folder) for _, e in notes.values() if e.place.step and e.place.step.run == run}
        read = {each.table for each in self._notes.copy() if each.run == run} - own
        later = (note.folder for at, note in map(notes.__getitem__, passed) if at > index)
        return next((table for folder in later for table in read if is_within(folder, table)), "")


def table_of(folder: str) -> str:
    return "/".join(reversed([*itertools.dropwhile(is_partition, reversed(folder.split("/")))]))
