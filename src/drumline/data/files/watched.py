"""Reads a local file, and remembers which bytes were read and their digest."""

import io
import os
import time
from array import array
from collections.abc import Iterable, Iterator
from typing import Any

import xxhash

from drumline.data.files.ranges import Range
from drumline.errors import InputError
from drumline.places.storage import File, Inode, changed

_PART_BYTES = 256 << 10  # This much stays in the processor's cache between the copy and the hash.


class WatchedReads(io.RawIOBase):
    """Closing it leaves the file open, since decompressors close what they read."""

    def __init__(self, file: io.FileIO) -> None:
        self._file = file
        self._bounds = array("q")  # A start and a stop for each run of reads.
        self._state = xxhash.xxh3_128()
        self._covered: list[Range] = []

    @property
    def ranges(self) -> bytes:
        return self._bounds.tobytes()

    @property
    def digest(self) -> bytes:
        return self._state.digest()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._file.seek(offset, whence)

    def readall(self) -> bytes:
        self._note(self._file.tell(), memoryview(data := self._file.readall()))
        return data

    def readinto(self, buffer: Any) -> int:
        start, count = self._file.tell(), self._file.readinto(buffer)
        if not any(first <= start and start + count <= last for first, last in self._covered):
            self._note(start, memoryview(buffer)[:count])
        return count

    def cover(self, ranges: Iterable[Range]) -> None:
        """For bytes that a library is about to read by the file's path."""
        self._covered = list(ranges)
        for start, part in _parts(self._file, self._covered):
            self._note(start, part)

    def _note(self, start: int, data: memoryview) -> None:
        self._state.update(data)
        if self._bounds and self._bounds[-1] == start:
            self._bounds[-1] += len(data)
        elif data:
            self._bounds.extend((start, start + len(data)))


def unpacked(ranges: bytes) -> list[Range]:
    bounds = array("q", ranges)
    return list(zip(bounds[::2], bounds[1::2], strict=True))


def digest_of(file: io.FileIO, ranges: bytes) -> bytes:
    """What `WatchedReads` would give if it read its `ranges` from this file."""
    state = xxhash.xxh3_128()
    for _, part in _parts(file, unpacked(ranges)):
        state.update(part)
    return state.digest()


def _parts(file: io.FileIO, ranges: list[Range]) -> Iterator[tuple[int, memoryview]]:
    """Each is valid until the next."""
    buffer = memoryview(bytearray(min(_PART_BYTES, sum(stop - start for start, stop in ranges))))
    for at, stop in ranges:
        while at < stop and (count := os.preadv(file.fileno(), [buffer[: stop - at]], at)):
            yield at, buffer[:count]
            at += count


def open_listed(file: File) -> io.FileIO:
    try:
        return io.FileIO(file.path)
    except OSError as error:
        if isinstance(error, FileNotFoundError) and not os.path.islink(file.path):
            raise changed(file, None) from None
        raise InputError(f"{file.path}: cannot be opened: {error.strerror}.") from None


def described(path: str, status: os.stat_result) -> File:
    shared_device = status.st_dev if status.st_nlink > 1 else None
    inode = Inode(status.st_ino, status.st_ctime_ns, shared_device, time.time_ns())
    return File(path, status.st_size, status.st_mtime_ns, inode)


def look_up(path: str) -> File | None:
    try:
        return described(path, os.stat(path))
    except FileNotFoundError:
        return None
