"""Compares what a worker read from its host's copy of a file with the driver's copy.

Sizes and times cannot tell a faithful copy from a stale one: a lookup table in which one digit was
corrected has its old size.
"""

import asyncio
import contextlib
import functools
import io
import logging
import os
from typing import Any

import xxhash

from drumline.core.context import current_worker
from drumline.wire.channel import Channel
from drumline.wire.frames import Request
from drumline.wire.rpc import Connection

log = logging.getLogger(__name__)
_CHUNK_BYTES = 1 << 20


class DigestFile(Request[str | None]):
    """The digest of these ranges of the driver's file, or None unless it has this size and time."""

    path: str
    size: int
    modified_ns: int
    ranges: list[tuple[int, int]]  # Starts and stops.


class WatchedReads(io.RawIOBase):
    """Remembers which bytes of a file were read, and their digest."""

    def __init__(self, file: io.FileIO) -> None:
        self._file = file
        self.ranges: list[tuple[int, int]] = []
        self.digest = xxhash.xxh3_128()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._file.seek(offset, whence)

    def readinto(self, buffer: Any) -> int:
        start, count = self._file.tell(), self._file.readinto(buffer)
        self.digest.update(memoryview(buffer)[:count])
        first = self.ranges.pop()[0] if self.ranges and self.ranges[-1][1] == start else start
        self.ranges.append((first, start + count))
        return count


def ask_driver(request: DigestFile) -> str | None:
    worker = current_worker()
    with contextlib.closing(Channel.open(worker.environment.driver, worker.key, timeout_s=None)) as channel:
        return channel.call(request)


async def digest_file(_: Connection, request: DigestFile) -> str | None:
    if digest := await asyncio.to_thread(_digest, request):
        _advise_once()
    return digest


def _digest(request: DigestFile) -> str | None:
    digest = xxhash.xxh3_128()
    with contextlib.suppress(FileNotFoundError), io.FileIO(request.path) as file:
        for start, stop in request.ranges:
            for at in range(start, stop, _CHUNK_BYTES):
                digest.update(os.pread(file.fileno(), min(_CHUNK_BYTES, stop - at), at))
        status = os.fstat(file.fileno())
        if (status.st_size, status.st_mtime_ns) == (request.size, request.modified_ns):
            return digest.hexdigest()
    return None


@functools.cache
def _advise_once() -> None:
    log.warning(
        "The hosts' copies of the input have different times, so this host reads its own to compare them. "
        "Copies that keep their times, as with `rsync -a`, are read faster."
    )
