"""The files that this process has open."""

import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple
from weakref import WeakSet

from drumline.training.member.carried import mappings

_PLAIN = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO
_ANY_STREAM = io.FileIO.__mro__[-2]  # `io.IOBase` is abstract, and so is slow to test for.
_DATABASE = b"SQLite format 3\0"


class OpenFile(NamedTuple):
    fd: int
    path: str
    flags: int
    inode: int

    @property
    def is_written(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY


def open_files() -> list[OpenFile]:
    """Those with a name, apart from the standard streams."""
    found = []
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # Another thread has closed it.
            if fd > 2 and stat.S_ISREG((status := os.fstat(fd)).st_mode) and status.st_nlink:
                path, flags = os.readlink(f"/proc/self/fd/{fd}"), fcntl.fcntl(fd, fcntl.F_GETFL)
                found.append(OpenFile(fd, path, flags, status.st_ino))
    return found


class Buffers:
    """A saved step does not run again, so what it wrote must not be left in Python's buffers."""

    def __init__(self) -> None:
        self._streams: WeakSet[io.IOBase] = WeakSet()
        self._encoders: WeakSet[io.IOBase] = WeakSet()  # Streams with a state of their own, such as gzip's.
        self.obstacle: str | None = None  # Why a new process could not go on with the last flush's files.

    def flush(self, is_wanted: Callable[[str], bool]) -> list[OpenFile]:
        """Returns the files with such a path that are open for writing.

        Only the collector can say which objects have a descriptor. Numbers and names repeat, and a stream may
        get a wrapper at any time, so it is asked anew.
        """
        found = {each.fd: each for each in open_files() if each.is_written and is_wanted(each.path)}
        known = [*self._streams, *self._encoders]  # The collector omits what `gc.freeze` has set aside.
        self._streams, self._encoders, is_in_transaction = WeakSet(), WeakSet(), False
        connection = getattr(sys.modules.get("sqlite3"), "Connection", _ANY_STREAM)
        each: Any
        for each in known + _instances_of(_ANY_STREAM, connection) if found else ():
            with contextlib.suppress(Exception):  # It is closed, or has no descriptor.
                if not issubclass(type(each), _ANY_STREAM):
                    is_in_transaction |= each.in_transaction
                elif each.fileno() in found:
                    is_plain = type(each) in _PLAIN and type(getattr(each, "buffer", each)) in _PLAIN
                    (self._streams if is_plain else self._encoders).add(each)
        plain = {each.fileno() for each in _still_open(self._streams)}
        encoded = {each.fileno() for each in _still_open(self._encoders)}
        for each in _still_open(self._streams):
            with contextlib.suppress(ValueError, OSError):  # Its owner meets the error again.
                each.flush()
        self.obstacle = None
        for fd, file in sorted(found.items()):
            if fd in encoded or not (fd in plain or _is_whole(file, is_in_transaction)):
                self.obstacle = self.obstacle or (
                    f"{file.path} is open for a library that holds a part of it, as gzip, a Parquet writer "
                    "or a database's transaction does. Close or commit it in the step that writes it"
                )
        return list(found.values())

    def move(self, positions: Mapping[int, int]) -> None:
        """By descriptor, after `flush`. A stream remembers its position, so it is told too."""
        for fd, position in positions.items():
            os.lseek(fd, position, os.SEEK_SET)
        for each in _still_open(self._streams):
            if each.fileno() in positions:
                each.seek(positions[each.fileno()])


def _instances_of(*bases: type) -> list[Any]:
    objects = gc.get_objects()
    classes = {cls for cls in set(map(type, objects)) if issubclass(cls, bases)}
    return [each for each in objects if type(each) in classes]


def _still_open(streams: WeakSet[io.IOBase]) -> Iterator[Any]:
    for each in list(streams):
        with contextlib.suppress(ValueError):  # It has been detached.
            yield from () if each.closed else [each]


def _is_whole(file: OpenFile, is_in_transaction: bool) -> bool:
    """Of native code's files: a log, a lock, a mapping, or a database, whose journal shows a transaction."""
    with contextlib.suppress(OSError):
        if file.flags & os.O_APPEND:
            return True
        if any(each.path == file.path for each in mappings.writable_files()):
            return True
        is_empty = not os.fstat(file.fd).st_size
        return not is_in_transaction and (is_empty or os.pread(file.fd, len(_DATABASE), 0) == _DATABASE)
    return False
