"""A spill file: an object's bytes, in encrypted chunks. Every function here blocks.

The key is new at each start of a node, and is only in memory. Each chunk is bound to the file's name and
its number, so bytes that are right for another place do not pass either.
"""

import errno
import os
import shutil
from collections import deque
from collections.abc import Callable, Sequence
from itertools import islice

from drumline.rpc.sockets import MAX_WRITE_BUFFERS, drop_written
from drumline.system.encryption import Chunks

# Spills leave this much of a disk, for a controller's records, logs and workers' own files.
LEFT_SHARE, MOST_LEFT_BYTES = 1 / 32, 256 * 2**20
# Each is told the folder before a write, for a process whose own files are guarded.
before_writing: list[Callable[[str], None]] = []


def is_damage(error: OSError) -> bool:
    """A shortage of descriptors or memory says nothing about the file."""
    return error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def disk_room(place: int | os.PathLike[str]) -> tuple[int, int]:
    """The bytes that spills may still take, and the disk's size."""
    disk = shutil.disk_usage(place)
    return disk.free - min(int(disk.total * LEFT_SHARE), MOST_LEFT_BYTES), disk.total


def _check_room(fd: int, size: int) -> None:
    if (room := disk_room(fd))[1] and room[0] < size:  # Some file systems give no size.
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def write(path: str, key: bytes, offset: int, views: Sequence[memoryview]) -> None:
    """Write whole chunks of an object, or its last bytes."""
    for tell in before_writing:
        tell(os.path.dirname(path))
    if not offset:
        os.makedirs(os.path.dirname(path), 0o700, exist_ok=True)
    fd = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        _check_room(fd, sum(map(len, views)))
        Chunks(fd, key, os.path.basename(path)).write(offset, views)
        _check_room(fd, 0)  # Others may have written meanwhile.
    finally:
        os.close(fd)


def read_into(path: str, key: bytes, size: int, offset: int, target: memoryview) -> None:
    """Raises `OSError` unless these are the bytes that were written."""
    if not target:
        return
    fd = os.open(path, os.O_RDONLY)  # A file object would cost more than reading a shuffle's parcel does.
    try:
        Chunks(fd, key, os.path.basename(path)).read_into(size, offset, target)
    finally:
        os.close(fd)


def write_all(fd: int, offset: int, views: Sequence[memoryview]) -> None:
    """For the arena. A system call fills fresh pages without a fault for each."""
    rest: deque[bytes | memoryview] = deque(filter(None, views))
    while rest:
        if not (count := os.pwritev(fd, list(islice(rest, MAX_WRITE_BUFFERS)), offset)):
            raise OSError("it is cut short")
        drop_written(rest, count)
        offset += count
