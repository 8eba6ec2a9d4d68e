"""Input files in an S3-compatible store."""

import io
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

from drumline.data.sources.s3_client import S3Client
from drumline.data.sources.s3_errors import BusyError, NotFoundError, RefusedError, S3Error
from drumline.data.sources.storage import BUFFER_BYTES, DeniedError, File, Folder, changed
from drumline.errors import InputError

_WHOLE_BYTES = 256 << 10  # A request takes longer than the transfer of this much.
_MOST_AHEAD_BYTES = 8 << 20


class S3Storage:
    is_local = False

    def __init__(self, options: Mapping[str, Any]) -> None:
        self.client = S3Client(options)

    def find(self, path: str) -> File | None:
        with _blamed(path):
            try:
                return self.client.find(path)
            except RefusedError:
                # To a user who may list only a prefix, S3 does not admit that a key is missing.
                if next(self.client.list(path, recursive=False), None) is None:
                    raise
                return None

    def list(self, folder: str, is_tree_wanted: bool) -> dict[str, Folder]:
        tree: dict[str, Folder] = defaultdict(lambda: Folder([], []), {folder: Folder([], [])})

        def add(path: str) -> Folder:
            if path not in tree:
                add(path.rpartition("/")[0]).folders.append(path)
            return tree[path]

        with _blamed(folder):
            for item in self.client.list(folder, recursive=is_tree_wanted):
                if isinstance(item, str):
                    tree[folder].folders.append(item)
                    continue
                parent, _, name = item.path.rpartition("/")
                add(parent).files.extend([item] if name else [])
        return tree

    @contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        yield io.BufferedReader(_Ranges(partial(self._read, file), file.size), BUFFER_BYTES)

    def _read(self, file: File, span: range) -> bytes:
        """Each reply says which object it came from, so no range of another version is ever used."""
        with _blamed(file.path):
            try:
                data, now = self.client.read(file.path, span)
            except NotFoundError:
                raise changed(file, None) from None
            except S3Error as error:
                # An object that has shrunk has no such range.
                if type(error) is S3Error and (found := self.client.find(file.path)) != file:
                    raise changed(file, found) from None
                raise
        has_etags = file.version and now.version
        if now.size != file.size or (now.version != file.version if has_etags else now[:3] != file[:3]):
            raise changed(file, now)
        return data


class _Ranges(io.RawIOBase):
    """Makes one request for a read of any size, and reads ever further ahead of small reads in order."""

    def __init__(self, fetch: Callable[[range], bytes], size: int) -> None:
        self._fetch, self._size, self._position = fetch, size, 0
        self._held, self._span, self._ahead = memoryview(b""), range(0), BUFFER_BYTES

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def readall(self) -> bytes:
        return b"".join(iter(partial(self._take, self._size), b""))

    def readinto(self, buffer: Any) -> int:
        data = self._take(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def _take(self, count: int) -> memoryview:
        if self._position >= self._size:
            return memoryview(b"")
        if self._position not in self._span:
            is_streaming = self._position == self._span.stop and count <= _MOST_AHEAD_BYTES // 8
            # Never less than a buffer ahead, since `BufferedReader` ends a large read by filling its own.
            self._ahead = min(2 * self._ahead, _MOST_AHEAD_BYTES) if is_streaming else BUFFER_BYTES
            # A footer is read backwards from the end.
            start = 0 if self._size <= _WHOLE_BYTES else min(self._position, self._size - BUFFER_BYTES)
            stop = self._size if self._size <= _WHOLE_BYTES else self._position + count + self._ahead
            span = range(start, min(stop, self._size))
            self._held, self._span = memoryview(self._fetch(span)), span
        data = self._held[self._position - self._span.start :][:count]
        self._position += len(data)
        return data


@contextmanager
def _blamed(path: str) -> Iterator[None]:
    """Raises no `OSError`, which the formats would take for a damaged file."""
    try:
        yield
    except BusyError as error:
        raise InputError(f"{path}: {error}") from None
    except S3Error as error:
        kind = DeniedError if isinstance(error, RefusedError) else InputError
        raise kind(f"{path}: {error} (check the endpoint, region and keys in storage_options).") from None
