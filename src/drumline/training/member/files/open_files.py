"""The files that this process has open."""

import contextlib
import fcntl
import gc
import io
import os
import stat
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple
from weakref import WeakSet

from drumline.training.member.carried import mappings

_BUFFERS = io.BufferedWriter, io.BufferedRandom
_PLAIN = io.TextIOWrapper, *_BUFFERS, io.FileIO
_ANY_STREAM = io.FileIO.__mro__[-2]  # `io.IOBase` is abstract, and so is slow to test for.
_DATABASE = b"SQLite format 3\0"


class OpenFile(NamedTuple):
    fd: int
    path: str
    flags: int

    @property
    def is_written(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY


def open_files() -> list[OpenFile]:
    """Those with a name, apart from the standard streams."""
    found = []
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # Another thread has closed it.
            if fd > 2 and stat.S_ISREG((status := os.fstat(fd)).st_mode) and status.st_nlink:
                found.append(OpenFile(fd, os.readlink(f"/proc/self/fd/{fd}"), fcntl.fcntl(fd, fcntl.F_GETFL)))
    return found


class Buffers:
    """A saved step does not run again, so what it wrote must not be left in Python's buffers."""

    def __init__(self) -> None:
        self._streams: WeakSet[io.IOBase] = WeakSet()
        self._searched: set[OpenFile] = set()
        self._encoders: WeakSet[io.IOBase] = WeakSet()  # Streams with a state of their own, such as gzip's.

    def flush(self, is_wanted: Callable[[str], bool]) -> list[OpenFile]:
        """Returns the files with such a path that are open for writing."""
        found = {each for each in open_files() if each.is_written and is_wanted(each.path)}
        known = {each.fileno() for each in _still_open(self._streams)}
        # Only the collector can say which object has a descriptor. That is slow, so it is asked once.
        if new := {each.fd for each in found - self._searched} - known:
            self._search(new)
        self._searched = found
        for each in _still_open(self._streams):
            with contextlib.suppress(ValueError, OSError):  # Its owner meets the error again.
                each.flush()
        return list(found)

    def move(self, positions: Mapping[int, int]) -> None:
        """By descriptor, after `flush`. A stream remembers its position, so it is told too."""
        for fd, position in positions.items():
            os.lseek(fd, position, os.SEEK_SET)
        for each in _still_open(self._streams):
            if each.fileno() in positions:
                each.seek(positions[each.fileno()])

    def obstacle(self) -> str | None:
        """Call after `flush`. A new process could not go on with a file whose writer holds a part of it."""
        plain = {each.fileno() for each in _still_open(self._streams)}
        encoded = {each.fileno() for each in _still_open(self._encoders)}
        for each in sorted(self._searched):
            if each.fd in encoded or not (each.fd in plain or _is_whole(each)):
                return (
                    f"{each.path} is open for a library that holds a part of it, as gzip, a Parquet writer "
                    "or a database's transaction does. Close or commit it in the step that writes it"
                )
        return None

    def _search(self, descriptors: set[int]) -> None:
        for each in gc.get_objects():
            if issubclass(type(each), _ANY_STREAM):
                with contextlib.suppress(Exception):  # It is closed, or has no descriptor.
                    if each.fileno() in descriptors:
                        is_plain = type(each) in _PLAIN and type(getattr(each, "buffer", each)) in _PLAIN
                        (self._streams if is_plain else self._encoders).add(each)


def _still_open(streams: WeakSet[io.IOBase]) -> Iterator[Any]:
    for each in list(streams):
        with contextlib.suppress(ValueError):  # It has been detached.
            yield from () if each.closed else [each]


def _is_whole(file: OpenFile) -> bool:
    """Of native code's files: a log, a lock, a mapping, or a database, whose journal shows a transaction."""
    with contextlib.suppress(OSError):
        if file.flags & os.O_APPEND or not os.fstat(file.fd).st_size:
            return True
        is_mapped = any(each.path == file.path for each in mappings.writable_files())
        return is_mapped or os.pread(file.fd, len(_DATABASE), 0) == _DATABASE
    return False
