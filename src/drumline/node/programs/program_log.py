"""A submitted program's output, of which the newest part is kept. All of this blocks.

A new file begins after `FILE_BYTES` or a gap, and an old one goes once more than that has followed it.
The first has the log's name, and each later one adds its starting offset.
"""

import contextlib
import logging
import os
import select
from collections import deque
from pathlib import Path

from drumline import durable
from drumline.protocol.node_messages import LogChunk

log = logging.getLogger(__name__)

FILE_BYTES = 32 * 2**20
CHUNK_BYTES = 2**20
MOST_UNWRITTEN_BYTES, RETRY_S = 4 * 2**20, 0.25
ENDED_FILES_KEPT = 200
ENDED_BYTES_KEPT = 2**30
_NOTHING = LogChunk(0, b"")


def begin(path: Path, in_use: set[Path]) -> None:
    """Make an empty log, and delete the oldest of those that have ended."""
    path.parent.mkdir(exist_ok=True)
    with contextlib.suppress(FileNotFoundError):  # Another program's start is trimming them too.
        ended = [file for file in path.parent.iterdir() if in_use.isdisjoint({file, file.with_suffix("")})]
        newer_bytes = 0
        for count, old in enumerate(sorted(ended, key=lambda file: -file.stat().st_mtime)):
            if count >= ENDED_FILES_KEPT or newer_bytes > ENDED_BYTES_KEPT:
                old.unlink()
            else:
                newer_bytes += old.stat().st_size
    for start in _starts(path):
        _file(path, start).unlink(missing_ok=True)
    path.write_bytes(b"")


class Recorder:
    """Writes one log. What the disk refuses stays in memory, where readers find it."""

    def __init__(self, path: Path) -> None:
        self.path, self._file_start, self._file_end = path, 0, 0
        self._older: deque[range] = deque()  # The offsets in each earlier file.
        self.unwritten = _NOTHING  # Replaced as a whole, so any thread may read it.

    def record(self, pipe: int) -> None:
        """Copy the pipe until it ends, and close it. A full disk never holds the program up."""
        with open(pipe, "rb", buffering=0) as source:
            (poller := select.poll()).register(source, select.POLLIN)
            while True:
                if not self.unwritten.data or poller.poll(RETRY_S * 1000):
                    if not (data := source.read(CHUNK_BYTES)):
                        break
                    longer = LogChunk(self.unwritten.offset, self.unwritten.data + data)
                    self.unwritten = _from(longer, _end_of(longer) - MOST_UNWRITTEN_BYTES)
                self.flush()
        if error := self.flush():
            log.warning("the last output of %s is only in memory: %s", self.path, error)
        with contextlib.suppress(OSError):  # Before the program's end is told.
            for each in *(_file(self.path, start) for start in sorted(_starts(self.path))), self.path.parent:
                durable.sync(each)

    def flush(self) -> OSError | None:
        try:
            while (rest := self.unwritten).data:
                if rest.offset != self._file_end or rest.offset - self._file_start >= FILE_BYTES:
                    self._begin_file(rest.offset)
                data = rest.data[: self._file_start + FILE_BYTES - rest.offset]
                self._trim(self._file_end - self._file_start + len(data))
                self._file_end += _append(_file(self.path, self._file_start), data)
                self.unwritten = _from(rest, self._file_end)
        except OSError as error:
            return error
        return None

    def _begin_file(self, offset: int) -> None:
        if self._file_end == self._file_start:
            _file(self.path, self._file_start).unlink(missing_ok=True)
        else:
            self._older.append(range(self._file_start, self._file_end))
        self._file_start = self._file_end = offset

    def _trim(self, newest_bytes: int) -> None:
        while (older := self._older) and sum(map(len, older)) - len(older[0]) + newest_bytes > FILE_BYTES:
            _file(self.path, older[0].start).unlink(missing_ok=True)
            older.popleft()


def read(path: Path, offset: int, unwritten: LogChunk = _NOTHING) -> LogChunk:
    """The next bytes that are kept, from `offset` on."""
    if not unwritten.data or offset < unwritten.offset:
        chunk = _read_files(path, offset)
        if chunk.data or not unwritten.data:
            return chunk
    return _from(unwritten, offset)


def read_newest(path: Path, offset: int, limit_bytes: int, unwritten: LogChunk = _NOTHING) -> LogChunk:
    """All from `offset` on, or the end of that."""
    if unwritten.data:
        end = _end_of(unwritten)
    else:
        end = (last := max(_starts(path), default=0)) + _file(path, last).stat().st_size
    chunk = read(path, max(offset, end - limit_bytes), unwritten)
    while len(chunk.data) < limit_bytes:
        if not (rest := read(path, _end_of(chunk), unwritten)).data or rest.offset != _end_of(chunk):
            break
        chunk = LogChunk(chunk.offset, chunk.data + rest.data)
    return LogChunk(chunk.offset, chunk.data[:limit_bytes])


def _read_files(path: Path, offset: int) -> LogChunk:
    while True:
        with contextlib.suppress(FileNotFoundError):  # Its writer may have just deleted it.
            for start in sorted(_starts(path)):
                with _file(path, start).open("rb") as file:
                    file.seek((first := max(offset, start)) - start)
                    if data := file.read(CHUNK_BYTES):
                        return LogChunk(first, data)
            return LogChunk(offset, b"")


def _end_of(chunk: LogChunk) -> int:
    return chunk.offset + len(chunk.data)


def _from(chunk: LogChunk, offset: int) -> LogChunk:
    return chunk if offset <= chunk.offset else LogChunk(offset, chunk.data[offset - chunk.offset :])


def _append(path: Path, data: bytes) -> int:
    with path.open("ab", buffering=0) as file:
        return file.write(data)


def _file(path: Path, start: int) -> Path:
    return path.with_name(f"{path.name}.{start}") if start else path


def _starts(path: Path) -> list[int]:
    names = os.listdir(path.parent) if path.parent.exists() else []
    endings = [name.removeprefix(path.name) for name in names if name.startswith(path.name)]
    return [int(ending[1:] or 0) for ending in endings if not ending or ending[1:].isdecimal()]
