"""A submitted program's output, of which the newest part is kept. All of this blocks.

A log is at most two files. The first has the log's name, and each later one adds its starting offset.
"""

import contextlib
import logging
import os
from pathlib import Path

from drumline.protocol.node_messages import LogChunk

log = logging.getLogger(__name__)

FILE_BYTES = 32 * 2**20
CHUNK_BYTES = 2**20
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
    """Copy the pipe to the log until it ends, and close it. A full disk loses output, and no more."""
    offset, has_warned = 0, False
    with open(pipe, "rb", buffering=0) as source:
        while data := source.read(CHUNK_BYTES):
            try:
                while data:
                    written = _append(path, offset, data)
                    offset, data = offset + written, data[written:]
            except OSError as error:
                if not has_warned:
                    log.warning("output is missing from %s: %s", path, error)
                has_warned = True


def read(path: Path, offset: int) -> LogChunk:
    while starts := _starts(path):
        offset = max(offset, min(starts))
        start = max(start for start in starts if start <= offset)
        # Its writer may have just deleted it.
        with contextlib.suppress(FileNotFoundError), _file(path, start).open("rb") as file:
            file.seek(offset - start)
            return LogChunk(offset, file.read(CHUNK_BYTES))
    return LogChunk(offset, b"")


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
