"""The tables on S3 that a run's ranks read with Drumline, which the watch of files does not see."""

import itertools
import os
import threading
from collections import defaultdict

from msgspec import Struct

from drumline.data.io.leftovers import is_partition
from drumline.data.io.receipts import is_within
from drumline.data.io.s3_client import SCHEME
from drumline.data.reruns.callers import Caller, Reads
from drumline.data.reruns.write_history import WriteHistory


class RemoteReadNote(Struct, frozen=True, tag="remote read 1"):
    run: int  # A digest of its id.
    table: str  # Or a partition of it.


class RemoteReads:
    def __init__(self, history: WriteHistory) -> None:
        self._history, self._lock = history, threading.Lock()
        self._notes = {note for _, note in history.log.notes(RemoteReadNote)}

    def add(self, caller: Caller, reads: Reads) -> None:
        if not (caller.step and (log := self._history.log).is_kept):
            return
        read = {RemoteReadNote(caller.step.run, each) for each in _parts_of(reads)}
        with self._lock:
            for note in read - self._notes:
                log.note(log.new_index(), note)
                self._notes.add(note)

    def rewritten(self, run: int, index: int) -> str:
        """An input of the run at that index that was written after it, though the program now comes to it."""
        notes, passed = self._history.notes, self._history.callers
        own = {e.folder for _, e in notes.values() if e.place.step and e.place.step.run == run}
        parts, written = (each.table for each in self._notes.copy() if each.run == run), {*map(table_of, own)}
        # A rank may have listed the partitions. But a run that changes the table may not bear repeating.
        read = {each if table_of(each) in written else table_of(each) for each in parts}
        later = (note.folder for at, note in map(notes.__getitem__, passed) if at > index)
        others = (folder for folder in later if not any(is_within(folder, each) for each in own))
        return next(
            (e for folder in others for e in read if is_within(folder, e) or is_within(e, folder)), ""
        )


def _parts_of(reads: Reads) -> list[str]:
    """For each table on S3, the deepest folder with all that is read, and all that the paths would match."""
    by_table = defaultdict[str, list[list[str]]](list)
    for folder in (each for each in reads.folders if each.startswith(SCHEME)):
        by_table[table_of(folder)].append(folder.split("/"))
    for tree in (each.rstrip("/") for each in reads.trees):
        if table_of(tree) in by_table:
            by_table[table_of(tree)].append(tree.split("/"))
    return ["/".join(os.path.commonprefix(paths)) for paths in by_table.values()]  # noqa: RUF071


def table_of(folder: str) -> str:
    return "/".join(reversed([*itertools.dropwhile(is_partition, reversed(folder.split("/")))]))
