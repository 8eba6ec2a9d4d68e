"""Says who wrote a file, in its extended attributes, which outlive the writer and its program.

A writer has several names, with "+" between them, any of which a successor may share.
"""

import contextlib
import errno
import gc
import io
import operator
import os
import weakref
from collections.abc import Callable, Iterator
from itertools import chain, groupby
from typing import Any, NamedTuple, TypeVar

import msgspec

from drumline.training.written_files import Note, Place

T = TypeVar("T")
_Action = Callable[[int, int], object]

_NOTES_KEPT = 4


class Lines(NamedTuple):
    """Only `writer` wrote a log from `start` to `end`. It may not have lived to make its last write."""

    writer: str
    start: int
    last_write: int
    end: int

    def reaches(self, size: int) -> bool:
        return size in (self.last_write, self.end)


class Notes(NamedTuple):
    """What the program was told of this file."""

    writer: str
    notes: list[Note]


class Work(NamedTuple):
    """What `writer` changed in that place of its loop, once it had missed this file."""

    writer: str
    place: Place
    marks: list[bytes]  # Sealed, and of the values before the change.


def stamp_of(file: int | str, kind: type[T]) -> T | None:
    try:
        return msgspec.json.decode(os.getxattr(file, _attribute_of(kind)), type=kind)
    except (OSError, ValueError, msgspec.DecodeError):
        return None


def are_refused_by(path: str) -> bool:
    try:
        os.getxattr(path, _attribute_of(Lines))
    except OSError as error:
        return error.errno == errno.ENOTSUP
    return False


def put(file: Any, stamp: Lines | Notes | Work, replaces: bool = True) -> None:
    flags = 0 if replaces else os.XATTR_CREATE
    with contextlib.suppress(OSError, ValueError):  # Some file systems have no such attributes.
        os.setxattr(file, _attribute_of(type(stamp)), msgspec.json.encode(stamp), flags)


def is_by(stamp: Lines | Notes | Work, writer: str) -> bool:
    return not set(stamp.writer.split("+")).isdisjoint(writer.split("+"))


def is_by_gang_of(stamp: Notes, writer: str) -> bool:
    gangs = [{name.rpartition("/")[0] for name in each.split("+")} for each in (stamp.writer, writer)]
    return not gangs[0].isdisjoint(gangs[1])


def notes_on(path: str, writer: str) -> list[Note]:
    return stamp.notes[-_NOTES_KEPT:] if (stamp := stamp_of(path, Notes)) and is_by(stamp, writer) else []


def stamp_append(writer: str, fd: int, count: int) -> None:
    size, last = os.fstat(fd).st_size, stamp_of(fd, Lines)
    start = last.start if last and is_by(last, writer) and last.reaches(size) else size
    put(fd, Lines(writer, start, size, size + count))


def before_writes(path: Any, action: _Action, may_have_aged: bool = True) -> None:
    """From the audit event of an `open`. The action gets that file's descriptor and each write's size."""
    for each in _writes_of_opening_files(may_have_aged):
        each.actions[os.fspath(path)] = action


def after_writes(path: Any, action: Callable[[int], object]) -> None:
    for each in _writes_of_opening_files(may_have_aged=True):
        each.later_actions[os.fspath(path)] = action


def _writes_of_opening_files(may_have_aged: bool) -> list["_Write"]:
    # The event does not give the file. It is new and has no name yet, like those that other threads open.
    for generations in (0, 1) if may_have_aged else (0,), (0, 1), (2,):
        files = [each for generation in generations for each in list(_files_in(generation))]
        if openings := [each for each in files if not hasattr(each, "name")]:
            break
    return [vars(each).setdefault("write", _Write(each)) for each in openings]


class _Write:
    """Stands in for a file's own method."""

    def __init__(self, file: io.FileIO) -> None:
        self.actions: dict[object, _Action] = {}  # For each name that the file may turn out to have.
        self.later_actions: dict[object, Callable[[int], object]] = {}
        self._attributes = vars(file)
        self._file: Any = weakref.ref(file)  # A cycle would put off the closing of a file that is dropped.
        # The collector clears that before it flushes a file, which must then have its own method back.
        weakref.finalize(file, vars(file).pop, "write", None)

    def __call__(self, data: Any) -> int:
        file, name = self._file(), self._attributes["name"]
        name = os.fspath(name) if isinstance(name, os.PathLike) else name
        if file is None and name in self.later_actions:  # As in `open(path, "wb", 0).write(data)`.
            with open(name, "ab", buffering=0) as again:
                return again.write(data)
        if action := self.actions.get(name):
            action(file.fileno(), memoryview(data).nbytes)
        count = io.FileIO.write(file, data)
        if later_action := self.later_actions.get(name):
            later_action(file.fileno())
        return count


def _files_in(generation: int) -> Iterator[io.FileIO]:
    """No bytecode runs while all objects are held, since another thread's unfinished tuple would break."""
    by_type = groupby(chain.from_iterable(map(gc.get_objects, [generation])), type)
    of_files = filter(operator.methodcaller("count", io.FileIO), by_type)
    return chain.from_iterable(map(operator.itemgetter(1), of_files))


def _attribute_of(kind: type) -> str:
    return f"user.drumline.{kind.__name__.lower()}"
