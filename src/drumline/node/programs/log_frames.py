"""One file of a program's log, as docs/internals/formats-node.md gives it. All of this blocks.

Sealed frames are only appended, so a power cut spoils none that was synced. No frame crosses the end of a
block, so a reader finds an offset by bisection.
"""

import errno
import math
import os
import struct
from bisect import bisect_right
from collections.abc import Iterator
from pathlib import Path

from drumline.protocol.node_messages import LogChunk
from drumline.system import encryption

BLOCK_BYTES = 16 * 2**10
_HEAD = struct.Struct("<QH")  # The offset in the log, and the length. An empty frame notes the log's end.
_ADDED_BYTES = _HEAD.size + encryption.SEAL_BYTES


def append(path: Path, position: int, chunk: LogChunk) -> tuple[int, int]:
    """Write what fits one frame. Returns the next one's position, and the number of bytes taken."""
    if BLOCK_BYTES - position % BLOCK_BYTES <= _ADDED_BYTES:
        position += -position % BLOCK_BYTES
    data = chunk.data[: BLOCK_BYTES - position % BLOCK_BYTES - _ADDED_BYTES]
    sealed = encryption.seal(data, encryption.tokens()[0], f"{path.name} {chunk.offset}")
    frame = _HEAD.pack(chunk.offset, len(data)) + sealed
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
        if os.pwrite(file.fileno(), frame, position) < len(frame):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return position + len(frame), len(data)


class Frames:
    """The sound ones among those that an open file had at first."""

    def __init__(self, path: Path, fd: int) -> None:
        self._name, self._fd, self._size = path.name, fd, os.fstat(fd).st_size
        self._blocks, self._tokens = range(0, self._size, BLOCK_BYTES), encryption.tokens()

    def read(self, offset: int, limit_bytes: int) -> LogChunk:
        """The next bytes from `offset` on, up to any gap."""
        first = max(bisect_right(self._blocks, float(offset), key=self._offset_of) - 1, 0)
        frames = (frame for block in self._blocks[first:] for frame in self._in(block, offset))
        data = bytearray()
        for frame in frames:
            if not data:
                offset = max(offset, frame.offset)
            elif frame.offset != offset + len(data) or len(data) >= limit_bytes:
                break
            data += frame.data[max(offset - frame.offset, 0) :]
        return LogChunk(offset, bytes(data[:limit_bytes]))

    def last(self) -> LogChunk | None:
        return next((frames[-1] for block in reversed(self._blocks) if (frames := [*self._in(block)])), None)

    def _offset_of(self, block: int) -> float:
        return next((frame.offset for frame in self._in(block)), math.inf)

    def _in(self, block: int, after: int = -1) -> Iterator[LogChunk]:
        """Those that end after this offset."""
        rest = memoryview(os.pread(self._fd, min(BLOCK_BYTES, self._size - block), block))
        while len(rest) >= _ADDED_BYTES:
            offset, length = _HEAD.unpack_from(rest)
            sealed, rest = rest[_HEAD.size : _ADDED_BYTES + length], rest[_ADDED_BYTES + length :]
            if offset + length > after:
                if (data := encryption.unseal(sealed, self._tokens, f"{self._name} {offset}")) is None:
                    return
                yield LogChunk(offset, data)
