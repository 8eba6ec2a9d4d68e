"""Where files live, and the check that each is still the one that was listed."""

import io
import os
import socket
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import NamedTuple, Protocol

from drumline.errors import DataLostError, InputError

BUFFER_BYTES = 64 << 10


class File(NamedTuple):
    path: str
    size: int
    modified_ns: int


class Storage(Protocol):
    is_local: bool

    def find(self, path: str) -> File | None:
        """None if there is no such file. A folder is none."""

    def children(self, folder: str, recursive: bool) -> tuple[list[File], list[str]]:
        """The files and, unless `recursive`, the folders in it. A missing folder is empty."""

    def open(self, file: File) -> AbstractContextManager[io.BufferedReader]:
        """Raises `DataLostError` if the file differs from its listing, before the read or after it."""


def is_hidden(name: str) -> bool:
    """Dot files, and what writers leave beside their data, such as `_SUCCESS` and `_temporary`."""
    return name.startswith(".") or (name.startswith("_") and "." not in name and "=" not in name)


def changed(file: File, now: File | None) -> DataLostError:
    how = "is gone" if now is None else "has changed"
    sizes = f" ({file.size:,} bytes then, {now.size:,} now)" if now and now.size != file.size else ""
    return DataLostError(
        f"The input file {file.path} {how} since the job listed it{sizes}. "
        "Input must stay as it is, and be readable at the same path on every node, while a job runs."
    )


class LocalStorage:
    is_local = True

    def __init__(self) -> None:
        self._host = socket.gethostname()
        self._made_ns = time.time_ns()  # Compared with files' times, so it is the wall clock.

    def find(self, path: str) -> File | None:
        return _file(path, os.stat(path)) if os.path.isfile(path) else None

    def children(self, folder: str, recursive: bool) -> tuple[list[File], list[str]]:
        files: list[File] = []
        folders: list[str] = []
        pending = [folder] if os.path.isdir(folder) else []
        try:
            while pending:
                with os.scandir(pending.pop()) as entries:
                    for entry in entries:
                        if is_hidden(entry.name):
                            continue
                        if entry.is_dir():
                            (pending if recursive else folders).append(entry.path)
                        elif entry.is_file():
                            files.append(_file(entry.path, entry.stat()))
                        elif entry.is_symlink():
                            files.append(File(entry.path, 1, 0))  # Broken: an error only if it is read.
        except OSError as error:
            raise InputError(f"{error.filename}: cannot be listed: {error.strerror}.") from None
        return files, folders

    @contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        try:
            raw = io.FileIO(file.path)
        except OSError as error:
            if isinstance(error, FileNotFoundError) and not os.path.islink(file.path):
                raise changed(file, None) from None
            raise InputError(f"{file.path}: cannot be opened: {error.strerror}.") from None
        with raw:
            before = _file(file.path, os.fstat(raw.fileno()))
            if before != file and not self._is_copy(before, file):
                raise changed(file, before)
            try:
                # Its own descriptor is not closed with it, since decompressors close what they read.
                yield io.BufferedReader(io.FileIO(raw.fileno(), closefd=False), BUFFER_BYTES)
            finally:
                if (after := _file(file.path, os.fstat(raw.fileno()))) != before:
                    raise changed(file, after)

    def _is_copy(self, here: File, listed: File) -> bool:
        """Each host may have its own copy of the input, and copies have their own times."""
        is_settled = here.modified_ns < self._made_ns
        return here.size == listed.size and is_settled and socket.gethostname() != self._host


def _file(path: str, status: os.stat_result) -> File:
    return File(path, status.st_size, status.st_mtime_ns)
