"""A job's `write_parquet` calls, and which of them left the files that a plan reads."""

import functools
import hmac
import threading
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from drumline.data.io.written_names import tag_in
from drumline.data.logical.plan import Plan
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.description import fixed_sources
from drumline.data.reruns.loaded_models import Load
from drumline.data.reruns.program_code import Code
from drumline.errors import ResumeError
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.once import recorded_results
from drumline.runtime.session_calls import answering_session
from drumline.runtime.tasks.notes import keys_of_scope


class FolderVersion(NamedTuple):
    """The write that left a folder's rows."""

    call: int
    attempt: int


class WriteNote(Struct, frozen=True, tag="write 1"):
    """Stored by the controller while the job runs."""

    folder: str
    digest: str  # Of the plan, apart from any times in it.
    finished: bool = False  # The folder is asked too, since the program may end between commit and note.
    readings: list[Reading] = []
    interval: Interval = Interval(0, 0)
    inputs: dict[str, FolderVersion] = {}  # Of each folder that it reads and the job wrote.
    since_attempt: int = 0  # Files with its tag from an attempt before this one hold other rows.
    keys: tuple[str, ...] = ()
    listed: str = ""  # This and the next are its `input_digests`. Release 0.3.0 kept neither.
    versions: str = ""
    partition_by: tuple[str, ...] = ()
    side_files: dict[str, str] = {}
    variables: dict[str, str] = {}  # A digest of each from `submit --env` that its steps name.
    frames: str = ""  # A digest of the rows in memory that it reads, if any.
    replaces: str = ""  # A digest of the newest file that it reads and deletes, unless it only compacts.
    code: Code | None = None  # Once it has finished, if it has functions.
    loads: list[Load] = []  # Likewise.
    workers_tag: str = ""  # If a worker made it, under keys of `once`.


class WriteHistory:
    """The names of a write's files end with its tag, so a listing shows which writes it has come after."""

    def __init__(self, log: JobLog) -> None:
        self.notes: dict[int, WriteNote] = {}  # Of all attempts, by index.
        self.read_early: set[int] = set()  # Writes whose files a query read before the program came to them.
        self.misread_folder: str | None = None  # Such a query was meant to see the rows that it replaced.
        self.written: set[str] = set()  # The tags of this process's writes.
        self._log, self._adding = log, threading.Lock()
        self._by_tag: dict[str, int] = {}
        for call, note in log.notes(WriteNote):
            # An unfinished `once` calls its tasks again, so their writes are not to be kept.
            if not note.workers_tag or recorded_results(log).keys() & note.keys:
                self.add(call.index, note)

    def add(self, index: int, note: WriteNote) -> None:
        with self._adding:
            self.notes = self.notes | {index: note}  # Other threads may be going through it.
        self._by_tag[note.workers_tag or tag_of(self._log, index)] = index

    def add_workers_write(self, folder: str, tag: str, read: set[str], keys: tuple[str, ...]) -> None:
        log = self._log
        log.add_written(folder)
        if keys and tag not in self._by_tag:
            inputs = self.inputs(self._by_tag[each] for each in read if each in self._by_tag)
            note = WriteNote(folder, "", True, inputs=inputs, keys=keys, workers_tag=tag)
            log.note(index := log.new_index(), note)
            self.add(index, note)

    def inputs(self, writers: Iterable[int]) -> dict[str, FolderVersion]:
        return {self.notes[at].folder: FolderVersion(at, self.notes[at].since_attempt) for at in writers}

    def writer_of(self, path: str) -> int | None:
        return self._by_tag.get(tag_in(path))

    def is_own(self, path: str) -> bool:
        return tag_in(path) in self.written or self.writer_of(path) is not None

    def writers(self, nodes: Iterable[Plan]) -> set[int]:
        """The writes whose files these nodes scan."""
        sources = fixed_sources(nodes) if self.notes else []
        found = {self.writer_of(file.path) for source in sources for file in source.files()}
        return {index for index in found if index is not None}

    def stems_from(self, index: int, ancestor: int) -> bool:
        """Whether a write's rows were made from another's, through any number of folders."""
        pending, seen = [index], set()
        while pending:
            if (found := pending.pop()) not in seen and found > ancestor and found in self.notes:
                pending += [each.call for each in self.notes[found].inputs.values()]
            seen.add(found)
        return ancestor in seen

    def check_read(self, nodes: Iterable[Plan]) -> None:
        """Refuse to read a folder if the write that this attempt last passed over there has been replaced."""
        log = self._log
        for index in filter(log.is_unclaimed, self.writers(nodes) if log.earlier else ()):
            if log.last_write.get(folder := self.notes[index].folder, index) < index:
                raise ResumeError(
                    f"the program was started again, and reads {folder} between two writes that had both "
                    "replaced it. The rows of the first are gone. Put each step in a call of dl.once, or "
                    "write it to a folder of its own"
                )
            self.read_early.add(index)


@functools.cache
def write_history_of(log: JobLog) -> WriteHistory:
    return WriteHistory(log)


def note_workers_write(folder: str, tag: str, read: set[str], scope: str) -> None:
    """A worker calls it in a submitted program."""
    history = write_history_of(job_log_of(answering_session.get()))
    history.add_workers_write(folder, tag, read, keys_of_scope.get(scope, ()))


def tag_of(log: JobLog, index: int) -> str:
    """No other write has it, on any cluster. A job from before 0.5.0 has no nonce, and keeps its tags."""
    if log.nonce:
        return hmac.digest(log.nonce.encode(), f"write {index}".encode(), "sha256").hex()[:16]
    session = log.session
    return hmac.digest(session.key, f"{session.caller.job}/write {index}".encode(), "sha256").hex()[:8]
