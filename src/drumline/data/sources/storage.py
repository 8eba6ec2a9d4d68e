"""Where files live, and the check that each is still the one that was listed."""

import io
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import NamedTuple, Protocol

from drumline.core.context import current_worker, in_worker
from drumline.core.file_copies import DigestFile, WatchedReads, ask_driver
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
        "Input must stay as it is, and be readable at the same path on every node, while a job runs. "
        "Copies on other hosts should keep their times, as with `rsync -a`."
    )


class LocalStorage:
    is_local = True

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
            is_listed = before.size == file.size and _same_time(before.modified_ns, file.modified_ns)
            if not is_listed and (before.size != file.size or not in_worker()):
                raise changed(file, before)
            # Its own descriptor is not closed with it, since decompressors close what they read.
            stream = io.FileIO(raw.fileno(), closefd=False)
            watched = None if is_listed else WatchedReads(stream)
            try:
                yield io.BufferedReader(watched or stream, BUFFER_BYTES)
            finally:
                if (after := _file(file.path, os.fstat(raw.fileno()))) != before:
                    raise changed(file, after)
                if watched:
                    _confirm_copy(file, before, watched)


def _same_time(one_ns: int, other_ns: int) -> bool:
    """`tar` and `scp -p` keep only whole seconds."""
    early, late = sorted((one_ns, other_ns))
    return early in (late, late - late % 10**9)


def _confirm_copy(listed: File, here: File, read: WatchedReads) -> None:
    """Each host may have its own copy of the input, and copies may have their own times."""
    if (digest := ask_driver(DigestFile(*listed, read.ranges))) is None:
        raise changed(listed, here)
    if digest != read.digest.hexdigest():
        raise DataLostError(
            f"The copy of {listed.path} on node {current_worker().node.id} differs from the program's. "
            "Every host must have the same input: copy it again, with `rsync -a --checksum`."
        )


def _file(path: str, status: os.stat_result) -> File:
    return File(path, status.st_size, status.st_mtime_ns)
