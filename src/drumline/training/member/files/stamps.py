"""Says who appended the end of a log, in an extended attribute, which outlives the writer and its program."""

import contextlib
import gc
import io
import os
import weakref
from typing import Any, NamedTuple

_ATTRIBUTE = "user.drumline.lines"


class Stamp(NamedTuple):
    """Only `writer` wrote from `start` to `end`. It may not have lived to make its last write."""

    writer: str
    start: int
    last_write: int
    end: int

    def reaches(self, size: int) -> bool:
        return size in (self.last_write, self.end)


def stamp_of(file: int | str) -> Stamp | None:
    try:
        writer, *offsets = os.getxattr(file, _ATTRIBUTE).decode().split()
        start, last_write, end = map(int, offsets)
    except (OSError, ValueError):
        return None
    return Stamp(writer, start, last_write, end)


def put(file: int, stamp: Stamp) -> None:
    with contextlib.suppress(OSError):  # Some file systems have no such attributes.
        os.setxattr(file, _ATTRIBUTE, " ".join(map(str, stamp)).encode())


def stamp_writes(writer: str) -> None:
    """Call it from the audit event of an `open`, for the file that is being opened."""
    if not (opening := _file_being_opened()):
        return
    reference: Any = weakref.ref(opening)  # A cycle would put off the closing of a file that is dropped.

    def write(data: Any) -> int:
        size, last = os.fstat(fd := reference().fileno()).st_size, stamp_of(fd)
        start = last.start if last and last.writer == writer and last.reaches(size) else size
        put(fd, Stamp(writer, start, size, size + memoryview(data).nbytes))
        return io.FileIO.write(reference(), data)

    vars(opening)["write"] = write


def _file_being_opened() -> io.FileIO | None:
    """The event does not give it, but it is the newest such object that has no name yet."""
    for generation in range(3):
        for each in reversed(gc.get_objects(generation)):
            if type(each) is io.FileIO and not hasattr(each, "name"):
                return each
    return None
