"""A spill file: an object's bytes, then a checksum of each chunk. Every function here blocks.

The checksums lie in the file, so a node's memory does not grow with its disk. Each is seeded with the
file's name and the chunk's number, so bytes that are right for another place do not pass either.
"""

import errno
import os
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from typing import Any

from xxhash import xxh3_64_intdigest

from drumline.rpc.sockets import MAX_WRITE_BUFFERS, drop_written

CHUNK_BYTES = 16 * 2**10
SUM_BYTES = 8
# Each is told the folder before a write, for a process whose own files are guarded.
before_writing: list[Callable[[str], None]] = []


def is_damage(error: OSError) -> bool:
    """A shortage of descriptors or memory says nothing about the file."""
    return error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def write(path: str, size: int, offset: int, views: Sequence[memoryview]) -> None:
    """Write whole chunks, or the last bytes, of an object of `size` bytes."""
    assert offset % CHUNK_BYTES == 0
    for tell in before_writing:
        tell(os.path.dirname(path))
    if not offset:
        os.makedirs(os.path.dirname(path), 0o700, exist_ok=True)
    fd = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        write_all(fd, offset, views)
        write_all(fd, _place_of_sum(size, offset), [memoryview(_sums(path, offset, views))])
    finally:
        os.close(fd)


def read_into(path: str, size: int, offset: int, target: memoryview) -> None:
    """Raises `OSError` unless these are the bytes that were written."""
    if not target:
        return
    start, end = offset - offset % CHUNK_BYTES, offset + len(target)
    before, after = bytearray(offset - start), bytearray(min(-end % CHUNK_BYTES, size - end))
    views = [memoryview(before), target, memoryview(after)]
    fd = os.open(path, os.O_RDONLY)  # A file object would cost more than reading a shuffle's parcel does.
    try:
        _transfer(os.preadv, fd, start, views)
        sums = _sums(path, start, views)
        if os.pread(fd, len(sums), _place_of_sum(size, start)) != sums:
            raise OSError(f"{path} does not match its checksums")
    finally:
        os.close(fd)


def write_all(fd: int, offset: int, views: Sequence[memoryview]) -> None:
    """A system call fills fresh pages without a fault for each, and reports a full disk."""
    _transfer(os.pwritev, fd, offset, views)


def in_chunks(views: Iterable[memoryview], length: int) -> Iterator[bytes | memoryview]:
    """The same bytes, `length` at a time. Only a chunk that spans several views is copied."""
    begun, missing = list[memoryview](), length
    for view in views:
        at = 0
        while len(view) - at >= missing:
            last = view[at : (at := at + missing)]
            yield b"".join([*begun, last]) if begun else last
            begun, missing = [], length
        if at < len(view):
            begun.append(view[at:])
            missing -= len(view) - at
    if begun:
        yield b"".join(begun)


def _place_of_sum(size: int, offset: int) -> int:
    return size + offset // CHUNK_BYTES * SUM_BYTES


def _sums(path: str, offset: int, views: Sequence[memoryview]) -> bytes:
    first_seed = xxh3_64_intdigest(path.rpartition("/")[2].encode()) // 2 + offset // CHUNK_BYTES
    chunks = enumerate(in_chunks(views, CHUNK_BYTES), first_seed)
    return array("Q", [xxh3_64_intdigest(chunk, seed) for seed, chunk in chunks]).tobytes()


def _transfer(
    move: Callable[[int, Any, int], int], fd: int, offset: int, views: Sequence[memoryview]
) -> None:
    rest: deque[bytes | memoryview] = deque(filter(None, views))
    while rest:
        if not (count := move(fd, list(islice(rest, MAX_WRITE_BUFFERS)), offset)):
            raise OSError("it is cut short")
        drop_written(rest, count)
        offset += count
