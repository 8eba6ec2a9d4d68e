"""The files that this process has open."""

import contextlib
import fcntl
import gc
import io
import os
import stat
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple
from weakref import WeakSet

_BUFFERS = io.BufferedWriter, io.BufferedRandom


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

    def flush(self, is_wanted: Callable[[str], bool]) -> list[OpenFile]:
        """Returns the files with such a path that are open for writing."""
        found = {each for each in open_files() if each.is_written and is_wanted(each.path)}
        known = {each.fileno() for each in self._open_streams()}
        # Only the collector can say which object has a descriptor. That is slow, so it is asked once.
        if new := {each.fd for each in found - self._searched} - known:
            for each in (each for each in gc.get_objects() if type(each) in (io.TextIOWrapper, *_BUFFERS)):
                with contextlib.suppress(ValueError):  # It is closed, or has no descriptor.
                    is_direct = type(getattr(each, "buffer", each)) in _BUFFERS  # Not through gzip, say.
                    self._streams.update([each] if is_direct and each.fileno() in new else [])
        self._searched = found
        for each in self._open_streams():
            with contextlib.suppress(ValueError, OSError):  # Its owner meets the error again.
                each.flush()
        return list(found)

    def _open_streams(self) -> Iterator[Any]:
        for each in list(self._streams):
            with contextlib.suppress(ValueError):  # It has been detached.
                yield from () if each.closed else [each]
