"""Files on a disk. A worker may read the listed file, or a copy of it on its own host.

Every read is digested and reported to the process that listed the file, whose `ledger` says whether those
are the input's bytes. A task reports once, for all its files.
"""

import contextlib
import io
import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

from drumline.data.files import ledger, program_files
from drumline.data.files.ledger import Reading
from drumline.data.files.watched import WatchedReads, described, digest_of, look_up, open_listed
from drumline.errors import DataLostError, InputError
from drumline.places.leftovers import is_leftover
from drumline.places.storage import BUFFER_BYTES, Contents, DeniedError, File, changed
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.session.connecting import sessions
from drumline.runtime.session.session_calls import ask_driver, call_in_session

_LISTINGS = 8


class _Unchecked(NamedTuple):
    readings: "dict[LocalStorage, list[Reading]]"
    changes: list[DataLostError]


_unchecked: ContextVar[_Unchecked] = ContextVar("unchecked")


@contextlib.contextmanager
def checking_copies() -> Iterator[None]:
    """Checks what is read within it at its end, in one call. Use no result before that.

    A copy that differs is reported in place of any error that it may have caused.
    """
    readings, changes = unchecked = _Unchecked(defaultdict(list), [])
    token = _unchecked.set(unchecked)
    try:
        yield
    finally:
        _unchecked.reset(token)
        if changes:
            raise changes[0]
        for storage in list(readings):
            storage.check(readings.pop(storage))


class LocalStorage:
    is_local = True

    def __init__(self, lister: str | None = None, is_programs: bool = True) -> None:
        self.is_programs = is_programs  # The program made the reader, so it stands for the program's files.
        self._lister = lister  # The session that listed the files, unless that is the driver's.
        self._is_lister = False

    def __reduce__(self) -> tuple[Any, ...]:
        """A task that runs a query lists its own host's files, and then sends this to the executors."""
        lister = sessions[-1].address if in_worker() and sessions else None
        return LocalStorage, (lister,) if self.is_programs else (lister, False)

    def find(self, path: str) -> File | None:
        self._is_lister = True
        return look_up(path) if os.path.isfile(path) else None

    def list(self, folder: str, is_tree_wanted: bool) -> dict[str, Contents]:
        self._is_lister = True
        try:
            for _ in range(_LISTINGS):
                if (found := _contents(folder)) is not None:
                    return {folder: found}
        except OSError as error:
            kind = DeniedError if isinstance(error, PermissionError) else InputError
            raise kind(f"{error.filename}: cannot be listed: {error.strerror}.") from None
        raise InputError(f"{folder} keeps changing while it is listed.")

    @contextlib.contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        with open_listed(file) as raw:
            source = described(file.path, os.fstat(raw.fileno()))
            if source.size != file.size:
                raise changed(file, source)
            watched = WatchedReads(raw)
            try:
                yield io.BufferedReader(watched, BUFFER_BYTES)
            finally:
                self._report(file, source, raw, watched)

    def _report(self, file: File, source: File, raw: io.FileIO, watched: WatchedReads) -> None:
        def reading() -> Reading:
            return Reading(file, _settled(source, raw, watched), watched.ranges, watched.digest)

        if (unchecked := _unchecked.get(None)) is None:
            return self.check([reading()])
        try:
            unchecked.readings[self].append(reading())
        except DataLostError as change:  # A reader that stops early is dropped, and Python ignores its error.
            unchecked.changes.append(change)

    def check(self, readings: Sequence[Reading]) -> None:
        if self._is_lister or not in_worker():
            if wrong := program_files.first_wrong(readings, self.is_programs):
                raise changed(wrong, look_up(wrong.path))
        elif self._lister is None and ask_driver(ledger.are_known, readings):
            return
        elif wrong := call_in_session(self._lister, program_files.first_wrong, readings, self.is_programs):
            raise program_files.stale(wrong.path, current_worker().node.id)


def _contents(folder: str) -> Contents | None:
    """None if a file has gone meanwhile, since the one that took its place may not be among the names."""
    found = Contents([], [])
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(folder or "/") as entries:
        for entry in entries:
            if entry.is_dir():
                found.folders.append(entry.path)
            elif entry.is_file():
                try:
                    found.files.append(described(entry.path, entry.stat()))
                except FileNotFoundError:
                    if not is_leftover(entry.name):
                        return None
            elif entry.is_symlink():
                found.files.append(File(entry.path, 1, 0))  # Broken: an error only if it is read.
    return found


def _settled(source: File, raw: io.FileIO, watched: WatchedReads) -> File:
    """The version that has all the bytes that were read, which a `chmod` meanwhile makes a newer one."""
    for _ in range(ledger.TRIES):
        now = look_up(source.path)  # By its path, which a reader may have opened again.
        if now and ledger.is_unchanged(source, now):
            return source
        if not (
            now and ledger.is_same_file(source, now) and digest_of(raw, watched.ranges) == watched.digest
        ):
            break
        source = now
    raise changed(source, now)
