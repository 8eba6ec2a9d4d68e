"""A submitted program's output, of which the newest part is kept. All of this blocks.

A log is at most two files. The first has the log's name, and each later one adds its starting offset.
"""

import contextlib
import logging
import os
import select
from pathlib import Path

from drumline.protocol.node_messages import LogChunk

log = logging.getLogger(__name__)

FILE_BYTES = 32 * 2**20
CHUNK_BYTES = 2**20
MOST_UNWRITTEN_BYTES, RETRY_S = 4 * 2**20, 0.25
ENDED_FILES_KEPT = 200
ENDED_BYTES_KEPT = 2**30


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


def record(pipe: int, path: Path) -> None:
    """Copy the pipe to the log until it ends, and close it. A full disk never holds the program up.

    What the disk refuses is kept for later, up to a bound. The log then says how much is missing.
    """
    offset, unwritten, missing, has_ended = 0, b"", 0, False
    with open(pipe, "rb", buffering=0) as source:
        (poller := select.poll()).register(source, select.POLLIN)
        while not has_ended:
            if not unwritten or poller.poll(RETRY_S * 1000):
                has_ended = not (data := source.read(CHUNK_BYTES))
                if missing or len(unwritten) >= MOST_UNWRITTEN_BYTES:
                    missing += len(data)
                else:
                    unwritten += data
            try:
                while unwritten:
                    written = _append(path, offset, unwritten)
                    offset, unwritten = offset + written, unwritten[written:]
                    if missing and not unwritten:
                        note = f"\ndrumline: {missing:,} bytes of output are missing: the disk was full\n"
                        unwritten, missing = note.encode(), 0
            except OSError as error:
                if has_ended:
                    log.warning("the last output is missing from %s: %s", path, error)


def read(path: Path, offset: int) -> LogChunk:
    while starts := _starts(path):
        offset = max(offset, min(starts))
        start = max(start for start in starts if start <= offset)
        # Its writer may have just deleted it.
        with contextlib.suppress(FileNotFoundError), _file(path, start).open("rb") as file:
            file.seek(offset - start)
            return LogChunk(offset, file.read(CHUNK_BYTES))
    return LogChunk(offset, b"")


def read_newest(path: Path, offset: int, limit_bytes: int) -> LogChunk:
    """All from `offset` on, or the end of that."""
    last = max(_starts(path), default=0)
    offset = max(offset, last + _file(path, last).stat().st_size - limit_bytes)
    chunk = read(path, offset)
    rest = read(path, last).data if chunk.offset < last == chunk.offset + len(chunk.data) else b""
    return LogChunk(chunk.offset, (chunk.data + rest)[:limit_bytes])


def _append(path: Path, offset: int, data: bytes) -> int:
    used = offset % FILE_BYTES
    if not used and offset >= 2 * FILE_BYTES:
        _file(path, offset - 2 * FILE_BYTES).unlink(missing_ok=True)
    with _file(path, offset - used).open("ab", buffering=0) as file:
        return file.write(data[: FILE_BYTES - used])


def _file(path: Path, start: int) -> Path:
    return path.with_name(f"{path.name}.{start}") if start else path


def _starts(path: Path) -> list[int]:
    names = os.listdir(path.parent) if path.parent.exists() else []
    endings = [name.removeprefix(path.name) for name in names if name.startswith(path.name)]
    return [int(ending[1:] or 0) for ending in endings if not ending or ending[1:].isdecimal()]
