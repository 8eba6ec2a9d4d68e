"""A job's `write_parquet` calls, and which of them left the files that a plan reads."""

import functools
import hmac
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
from drumline.runtime.reruns.job_log import JobLog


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


class WriteHistory:
    """The names of a write's files end with its tag, so a listing shows which writes it has come after."""

    def __init__(self, log: JobLog) -> None:
        self.notes: dict[int, WriteNote] = {}  # Of all attempts, by index.
        self.read_early: set[int] = set()  # Writes whose files a query read before the program came to them.
        self.misread_folder: str | None = None  # Such a query was meant to see the rows that it replaced.
        self.written: set[str] = set()  # The tags of this process's writes.
        self._log = log
        self._by_tag: dict[str, int] = {}
        for call, note in log.notes(WriteNote):
            self.add(call.index, note)

    def add(self, index: int, note: WriteNote) -> None:
        self.notes = self.notes | {index: note}  # Other threads may be going through it.
        self._by_tag[tag_of(self._log, index)] = index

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
            if (found := pending.pop()) not in seen and found > ancestor:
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


def tag_of(log: JobLog, index: int) -> str:
    """No other write has it, on any cluster. A job from before 0.5.0 has no nonce, and keeps its tags."""
    if log.nonce:
        return hmac.digest(log.nonce.encode(), f"write {index}".encode(), "sha256").hex()[:16]
    session = log.session
    return hmac.digest(session.key, f"{session.caller.job}/write {index}".encode(), "sha256").hex()[:8]
