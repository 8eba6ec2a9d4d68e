"""The disk or S3 store that `write_parquet` writes to. Each operation is safe to repeat, and S3's are."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from drumline.data.io.s3_client import REQUESTS_AT_ONCE, SCHEME, S3Client
from drumline.data.io.s3_errors import BadKeysError
from drumline.durable import make_folder, sync


class Entry(NamedTuple):
    path: str
    is_file: bool
    size: int

    @property
    def base_name(self) -> str:
        return self.path.rpartition("/")[2]


@dataclass(frozen=True)
class Destination:
    """Paths in S3 are `bucket/key`. Nothing outside them is touched, so a grant of one prefix is enough."""

    s3: S3Client | None

    def is_file(self, path: str) -> bool:
        if not self.s3:
            return os.path.isfile(path)
        try:
            return self.s3.find(path) is not None
        except BadKeysError:
            # A grant of `folder/*` leaves out `folder`. Wrong keys fail at the next request.
            return False

    def entries(self, folder: str, recursive: bool = False) -> list[Entry]:
        """A missing folder has none. With `recursive`, folders may be left out."""
        if not self.s3:
            return list(_local_entries(folder, recursive))
        return [
            Entry(item.removeprefix(SCHEME), False, 0)
            if isinstance(item, str)
            else Entry(item.path.removeprefix(SCHEME), not item.path.endswith("/"), item.size)
            for item in self.s3.list(folder, recursive)
        ]

    def read(self, path: str) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            return self.s3.read(path)[0] if self.s3 else Path(path).read_bytes()
        return None

    def write(self, path: str, data: bytes | memoryview) -> None:
        if self.s3:
            return self.s3.write(path, bytes(data))
        with open(path, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def move(self, source: str, target: str) -> None:
        if self.s3:
            self.s3.copy(source, target)
            return self.delete(source)
        try:
            os.replace(source, target)
        except OSError:
            # NFS may repeat a rename. Nothing else makes `target`, so it shows that one succeeded.
            if self.is_file(source) or not self.is_file(target):
                raise

    def delete(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            (self.s3.delete if self.s3 else os.unlink)(path)

    def make_folder(self, path: str) -> None:
        if not self.s3:
            make_folder(Path(path), 0o777)

    def delete_folder(self, path: str) -> None:
        if self.s3:
            with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
                list(threads.map(self.delete, [entry.path for entry in self.entries(path, recursive=True)]))
            return
        while os.path.lexists(path):
            with contextlib.suppress(FileNotFoundError):  # Another attempt is removing files too.
                shutil.rmtree(path)

    def sync(self, folder: str) -> None:
        if not self.s3:
            sync(folder)


def _local_entries(folder: str, recursive: bool) -> Iterator[Entry]:
    with contextlib.suppress(FileNotFoundError), os.scandir(folder) as entries:
        for entry in entries:
            with contextlib.suppress(FileNotFoundError):
                yield Entry(entry.path, entry.is_file(), entry.stat().st_size)
            if recursive and entry.is_dir():
                yield from _local_entries(entry.path, recursive)
