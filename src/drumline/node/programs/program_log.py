"""A submitted program's output, of which the newest part is kept. All of this blocks.

A new file begins after `FILE_BYTES` or a gap, and an old one goes once more than that has followed it.
The first has the log's name, and each later one adds its starting offset.
Readers sync what they show, so that no print waits for the disk.
"""

import contextlib
import logging
import os
import select
from collections import deque
from pathlib import Path

from drumline.node.programs import log_frames
from drumline.protocol.node_messages import LogChunk
from drumline.system import durable

log = logging.getLogger(__name__)

FILE_BYTES = 32 * 2**20
CHUNK_BYTES = 2**20
MOST_UNWRITTEN_BYTES, RETRY_S = 4 * 2**20, 0.25
ENDED_JOBS_KEPT = 200
ENDED_BYTES_KEPT = 2**30
SUFFIX, PLAIN_SUFFIX = ".out", ".log"  # The second is of 0.7.0 and earlier.
CUT_LINE = b"drumline: its node stopped while this attempt ran, so its last output may be missing\n"
_NOTHING = LogChunk(0, b"")


def begin(path: Path, in_use: set[Path]) -> None:
    """Make an empty log, and delete the oldest of those that have ended."""
    durable.make_folder(path.parent)
    with contextlib.suppress(FileNotFoundError):  # Another program's start is trimming them too.
        ended = [file for file in path.parent.iterdir() if in_use.isdisjoint({file, file.with_suffix("")})]
        newer_bytes, jobs = 0, {path.name.partition(".")[0]: 0}
        for old in sorted(ended, key=lambda file: -file.stat().st_mtime):
            if (
                jobs.setdefault(old.name.partition(".")[0], len(jobs)) > ENDED_JOBS_KEPT
                or newer_bytes > ENDED_BYTES_KEPT
            ):
                old.unlink()
            else:
                newer_bytes += old.stat().st_size
    _empty(path)


def _empty(path: Path) -> None:
    for start in _starts(path):
        _file(path, start).unlink(missing_ok=True)
    path.touch(0o600)


def write_whole(path: Path, data: bytes) -> None:
    _empty(path)
    (recorder := Recorder(path)).unwritten = LogChunk(0, data)
    recorder.finish()


class Recorder:
    """Writes one log. What the disk refuses stays in memory, where readers find it."""

    def __init__(self, path: Path) -> None:
        self.path, self._file_start, self._file_end = path, 0, 0
        self._older: deque[range] = deque()  # The offsets in each earlier file.
        self.unwritten = _NOTHING  # Replaced as a whole, so any thread may read it.
        self.refused = _NOTHING  # The same, once the disk has refused it.
        self._position = 0  # Of the next frame, in the newest file.
        self.is_finished = False

    def record(self, pipe: int) -> None:
        """Copy the pipe until it ends, and close it. A full disk never holds the program up."""
        _sync(self.path.parent)  # A log that a power cut has emptied still says so.
        with open(pipe, "rb", buffering=0) as source:
            (poller := select.poll()).register(source, select.POLLIN)
            while True:
                if not self.unwritten.data or poller.poll(RETRY_S * 1000):
                    if not (data := source.read(CHUNK_BYTES)):
                        break
                    longer = LogChunk(self.unwritten.offset, self.unwritten.data + data)
                    self.unwritten = _from(longer, _end_of(longer) - MOST_UNWRITTEN_BYTES)
                self.flush()
        if error := self.finish():
            log.warning("the last output of %s is only in memory: %s", self.path, error)

    def finish(self) -> OSError | None:
        """Note the log's end, once all before it is durable. That comes before the program's end is told."""
        if error := self.flush():
            return error
        try:
            newest = _file(self.path, self._file_start)
            _sync(*(_file(self.path, each.start) for each in self._older), newest, self.path.parent)
            log_frames.append(newest, self._position, LogChunk(self._file_end, b""))
        except OSError as error:
            return error
        _sync(newest)
        self.is_finished = True
        return None

    def flush(self) -> OSError | None:
        try:
            while (rest := self.unwritten).data:
                if rest.offset != self._file_end or rest.offset - self._file_start >= FILE_BYTES:
                    self._begin_file(rest.offset)
                data = rest.data[: self._file_start + FILE_BYTES - rest.offset]
                self._trim(self._file_end - self._file_start + len(data))
                file, chunk = _file(self.path, self._file_start), LogChunk(rest.offset, data)
                self._position, count = log_frames.append(file, self._position, chunk)
                self._file_end += count
                self.unwritten = _from(rest, self._file_end)
        except OSError as error:
            self.refused = self.unwritten
            return error
        self.refused = _NOTHING
        return None

    def _begin_file(self, offset: int) -> None:
        if self._file_end == self._file_start:
            _file(self.path, self._file_start).unlink(missing_ok=True)
        else:
            self._older.append(range(self._file_start, self._file_end))
        self._file_start = self._file_end = offset
        self._position = 0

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
    end = _end_of(unwritten if unwritten.data else _last_frame(path) or _NOTHING)
    chunk = read(path, max(offset, end - limit_bytes), unwritten)
    while len(chunk.data) < limit_bytes:
        if not (rest := read(path, _end_of(chunk), unwritten)).data or rest.offset != _end_of(chunk):
            break
        chunk = LogChunk(chunk.offset, chunk.data + rest.data)
    return LogChunk(chunk.offset, chunk.data[:limit_bytes])


def cut_line(path: Path, offset: int) -> LogChunk:
    """For a log that nobody writes: from `offset` on, the line that follows it if its end is not noted."""
    if not _starts(path) or ((last := _last_frame(path)) and not last.data):
        return LogChunk(offset, b"")
    newline = b"\n" if last and not last.data.endswith(b"\n") else b""
    return _from(LogChunk(_end_of(last or _NOTHING), newline + CUT_LINE), offset)


def _last_frame(path: Path) -> LogChunk | None:
    for start in sorted(_starts(path), reverse=True):
        with (name := _file(path, start)).open("rb") as file:
            if last := log_frames.Frames(name, file.fileno()).last():
                return last
    return None


def _read_files(path: Path, offset: int) -> LogChunk:
    if is_plain := not _starts(path):
        path = path.with_suffix(PLAIN_SUFFIX)
    while True:
        with contextlib.suppress(FileNotFoundError):  # Its writer may have just deleted it.
            for start in sorted(_starts(path)):
                with (name := _file(path, start)).open("rb") as file:
                    if is_plain:
                        first = max(offset, start)
                        chunk = LogChunk(first, os.pread(file.fileno(), CHUNK_BYTES, first - start))
                    else:
                        chunk = log_frames.Frames(name, file.fileno()).read(offset, CHUNK_BYTES)
                if chunk.data:
                    _sync(name, path.parent)
                    return chunk
            return LogChunk(offset, b"")


def _end_of(chunk: LogChunk) -> int:
    return chunk.offset + len(chunk.data)


def _from(chunk: LogChunk, offset: int) -> LogChunk:
    return chunk if offset <= chunk.offset else LogChunk(offset, chunk.data[offset - chunk.offset :])


def _sync(*paths: Path) -> None:
    for path in paths:
        with contextlib.suppress(OSError):  # Output is still shown from a disk that is full or failing.
            durable.sync(path)


def _file(path: Path, start: int) -> Path:
    return path.with_name(f"{path.name}.{start}") if start else path


def _starts(path: Path) -> list[int]:
    names = os.listdir(path.parent) if path.parent.exists() else []
    endings = [name.removeprefix(path.name) for name in names if name.startswith(path.name)]
    return [int(ending[1:] or 0) for ending in endings if not ending or ending[1:].isdecimal()]
