"""The disk or S3 store that `write_parquet` writes to. Each operation is safe to repeat, and S3's are."""

import contextlib
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from pyarrow.fs import FileInfo, FileSelector, LocalFileSystem

from drumline.data.sources.s3 import S3Storage
from drumline.durable import make_folder, sync

T = TypeVar("T")


@dataclass(frozen=True)
class Destination:
    s3: S3Storage | None

    def is_file(self, path: str) -> bool:
        return self._do(lambda files: bool(files.get_file_info(path).is_file))

    def entries(self, folder: str, recursive: bool = False) -> list[FileInfo]:
        selector = FileSelector(folder, allow_not_found=True, recursive=recursive)
        return self._do(lambda files: list(files.get_file_info(selector)))

    def write(self, path: str, data: bytes | memoryview) -> None:
        def write(files: Any) -> None:
            with files.open_output_stream(path, compression=None) as file:
                file.write(data)

        if self.s3:
            return self._do(write)
        with open(path, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def move(self, source: str, target: str) -> None:
        """Nothing else may make `target`, since its presence shows that an earlier try succeeded."""
        try:
            self._do(lambda files: files.move(source, target))
        except OSError:
            if self.is_file(source) or not self.is_file(target):
                raise

    def delete(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._do(lambda files: files.delete_file(path))

    def make_folder(self, path: str) -> None:
        if self.s3:
            self._do(lambda files: files.create_dir(path))
        else:
            make_folder(Path(path), 0o777)

    def delete_folder(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._do(lambda files: files.delete_dir(path))

    def sync(self, folder: str) -> None:
        if not self.s3:
            sync(folder)

    def _do(self, operation: Callable[[Any], T]) -> T:
        if s3 := self.s3:
            return s3.retry(lambda: operation(s3.filesystem()))
        return operation(LocalFileSystem())
