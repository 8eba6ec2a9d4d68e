"""The disk or S3 store that `write_parquet` writes to. Each operation is safe to repeat, and S3's are."""

import contextlib
import os
import shutil
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from drumline.data.files.written_names import is_part
from drumline.data.write.single_copies import check_copies, copy_once
from drumline.s3.client import MOST_DELETIONS, REQUESTS_AT_ONCE, SCHEME, S3Client
from drumline.s3.errors import BadKeysError, BadRequestError, ExistsError
from drumline.system.durable import make_folder, sync
from drumline.system.unwatched import names_in, unwatched


class NotStoredError(BadKeysError):
    """The store has refused every try to write a file."""


class Entry(NamedTuple):
    """A file, a folder, or a symbolic link to either."""

    path: str
    is_folder: bool = False
    version: tuple[int, object] | None = None  # Its size, and what differs if another file takes its name.

    @property
    def size(self) -> int:
        return self.version[0] if self.version else 0


@dataclass(frozen=True)
class Destination:
    """Paths in S3 are `bucket/key`. Nothing outside them is touched, so a grant of one prefix is enough."""

    s3: S3Client | None
    _spent_notes: list[str] = field(default_factory=list, compare=False, repr=False)

    def is_file(self, path: str) -> bool:
        if not self.s3:
            return os.path.isfile(path)
        try:
            return self.s3.find(path) is not None
        except BadKeysError:
            # A grant of `folder/*` leaves out `folder`. Wrong keys fail at the next request.
            return False

    def entries(self, folder: str, recursive: bool = False) -> list[Entry]:
        """A missing folder has none, and no link is followed. With `recursive`, folders are left out."""
        if not self.s3:
            return list(_local_entries(folder, recursive))
        return [
            Entry(item.removeprefix(SCHEME), is_folder=True)
            if isinstance(item, str)
            else Entry(item.path.removeprefix(SCHEME), version=(item.size, item.version))
            for item in self.s3.list(folder, recursive)
            if isinstance(item, str) or not item.path.endswith("/")
        ]

    def paths_starting(self, parent: str, start: str) -> list[str]:
        """Of the files in a folder above the table whose names begin so."""
        if self.s3:
            found = self.s3.list(parent, False, start)
            return [each.path.removeprefix(SCHEME) for each in found if not isinstance(each, str)]
        with contextlib.suppress(FileNotFoundError):
            return [f"{parent}/{name}" for name in names_in(parent) if name.startswith(start)]
        return []

    def folders_in(self, parent: str) -> list[str]:
        """Their names. It is for a folder above the table, so it counts as no function's listing."""
        if self.s3:
            return [os.path.basename(each.path) for each in self.entries(parent) if each.is_folder]
        with contextlib.suppress(FileNotFoundError), unwatched(parent) as path, os.scandir(path) as entries:
            return [each.name for each in entries if each.is_dir(follow_symlinks=False)]
        return []

    def is_link_to_folder(self, entry: Entry) -> bool:
        return not self.s3 and entry.version is None and os.path.isdir(entry.path)

    def read(self, path: str, size: int | None = None) -> bytes | None:
        """The file, or its first bytes."""
        with self._unless_missing(path):
            if not self.s3:
                with open(path, "rb") as file:
                    return file.read(size)
            if size is None:
                return self.s3.read(path)[0]
            if found := self.s3.find(path):  # An empty object has no range.
                return self.s3.read(path, range(size))[0] if found.size else b""
        return None

    def write_first(self, path: str, data: bytes, draft: str) -> bytes | None:
        """Of all who write this file, alone in a new folder, one wins. Returns what it wrote.

        None if the folder above has gone. It needs no room if `write_draft` has made the draft.
        """
        folder, name = os.path.split(path)
        if self.s3:
            try:
                self.s3.write(path, data, if_new=True)
            except ExistsError:
                pass
            except BadKeysError as error:
                raise error if error.may_have_happened else NotStoredError(*error.args) from None
            return self.read(path)
        with contextlib.suppress(FileNotFoundError):
            if self.read(f"{draft}/{name}") != data:
                self.write_draft(draft := f"{folder}.{uuid.uuid4().hex}", name, data)
            try:
                os.rename(draft, folder)  # It cannot replace a folder that has a file.
            except OSError:
                if not os.path.exists(path):
                    raise
            sync(os.path.dirname(folder))
        return self.read(path)

    def write_draft(self, draft: str, name: str, data: bytes) -> None:
        if not self.s3:
            os.mkdir(draft)
            self.write(f"{draft}/{name}", data)
            sync(draft)

    def write(self, path: str, data: bytes | memoryview) -> None:
        if self.s3:
            return self.s3.write(path, bytes(data))
        with open(path, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def move(self, source: str, target: str) -> None:
        """Does nothing if the source is gone: another process may be making the same moves.

        In S3 the source stays, since many are deleted faster together.
        """
        with self._unless_missing(source):
            if not self.s3:
                os.replace(source, target)
            elif is_part(target):
                self._spent_notes.append(copy_once(self.s3, source, target))
            else:
                self.s3.copy(source, target)

    def delete_spent_notes(self) -> Sequence[str]:
        """Those of finished moves, together. Returns those that are left to `delete`."""
        notes, self._spent_notes[:] = self._spent_notes[:], []
        return self.delete_together(notes, most_singly=1)

    def delete(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            (self.s3.delete if self.s3 else os.unlink)(path)

    def delete_together(self, paths: Sequence[str], most_singly: int = REQUESTS_AT_ONCE) -> Sequence[str]:
        """Returns those that are left to `delete`: all on a disk, or if they are few."""
        if not self.s3 or len(paths) <= most_singly:
            return paths
        batches = [paths[at : at + MOST_DELETIONS] for at in range(0, len(paths), MOST_DELETIONS)]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            return list(chain.from_iterable(threads.map(self.s3.delete_many, batches)))

    def check_store(self, scratch: str, copies: bool = True) -> None:
        """Without conditional writes, two writers could both win. A rival may delete the file meanwhile."""
        if not self.s3:
            return
        with contextlib.suppress(ExistsError):
            for _ in range(4):
                self.s3.write(scratch, b"?", if_new=True)
            raise OSError(
                "the store ignores `If-None-Match: *`, without which two writers could mix their rows. "
                "Nothing was written. Use a store or gateway that honours it"
            )
        if copies:
            check_copies(self.s3, scratch)
        self.s3.delete(scratch)  # A user who may not would leave markers in the table.

    def make_folder(self, path: str) -> None:
        if not self.s3:
            make_folder(Path(path), 0o777)

    def delete_folder(self, path: str) -> None:
        if self.s3:
            left = self.delete_together([entry.path for entry in self.entries(path, recursive=True)])
            with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
                list(threads.map(self.delete, left))
            return
        while os.path.lexists(path):
            with contextlib.suppress(FileNotFoundError):  # Another attempt is removing files too.
                shutil.rmtree(path)

    def delete_empty_folders(self, path: str) -> None:
        for folder, _, _ in () if self.s3 else os.walk(path, topdown=False):
            with contextlib.suppress(OSError):
                os.rmdir(folder)

    def sync(self, folder: str) -> None:
        if not self.s3:
            with contextlib.suppress(FileNotFoundError):
                sync(folder)

    @contextlib.contextmanager
    def _unless_missing(self, path: str) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            pass
        except (BadKeysError, BadRequestError):  # Not every store, or to every user, admits a missing key.
            if any(entry.path == path for entry in self.entries(os.path.dirname(path))):
                raise


def _local_entries(folder: str, recursive: bool) -> Iterator[Entry]:
    with contextlib.suppress(FileNotFoundError), os.scandir(folder) as entries:
        for entry in entries:
            if entry.is_symlink():
                yield Entry(entry.path)
            elif not entry.is_dir():
                with contextlib.suppress(FileNotFoundError):
                    status = entry.stat()
                    yield Entry(entry.path, version=(status.st_size, status.st_mtime_ns))
            elif recursive:
                yield from _local_entries(entry.path, recursive)
            else:
                yield Entry(entry.path, is_folder=True)
