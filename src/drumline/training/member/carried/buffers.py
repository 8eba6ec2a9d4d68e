"""Bytes and text in memory, or in a file without a name. They are restored in place, since a writer or an
array may be attached."""

import array
import contextlib
import csv
import gc
import hashlib
import io
import os
import stat
from tempfile import SpooledTemporaryFile
from typing import Any

from xxhash import xxh3_128

from drumline.errors import ResumeError

MOST_COPIED_BYTES = 2**23
BYTES = frozenset({bytearray, array.array})
CLASSES = BYTES | {io.StringIO, io.BytesIO}
_STREAMS = io.TextIOWrapper, io.BufferedRandom, io.BufferedWriter, io.FileIO, SpooledTemporaryFile


def is_buffer(obj: Any) -> bool:
    return type(obj) in CLASSES or _bytes_behind(obj) is not None


def state_of(obj: Any, first: Any = None) -> Any:
    """None for any other object, and for a closed file.

    A temporary file has its bytes and its position, or None if that is unknown. A digest stands for the
    bytes of a large one, unless it differs from that in its `first` state.
    """
    if type(obj) in BYTES:
        return bytes(obj)
    if type(obj) in CLASSES:
        return None if obj.closed else obj.__getstate__()
    if (inner := _bytes_behind(obj)) is None:
        return None
    try:
        position = obj.tell()
    except OSError:  # After `next`, a text file does not say. A flush would make it say something wrong.
        return b"", None
    obj.flush()
    if type(inner) is io.BytesIO:
        return inner.getvalue(), position
    with open(f"/proc/self/fd/{inner.fileno()}", "rb") as file:
        if os.fstat(file.fileno()).st_size > MOST_COPIED_BYTES:
            digest = hashlib.file_digest(file, xxh3_128).hexdigest()
            if first is None or first[0] == digest:
                return digest, position
            file.seek(0)
        return file.read(), position


def is_writer(obj: Any) -> bool:
    """Say whether it is a CSV writer whose text stays in a buffer, so that a new one would not do."""
    return is_buffer(file_of(obj.writer if type(obj) is csv.DictWriter else obj))


def is_encoder(obj: Any) -> bool:
    """Say whether it writes to a buffer and holds a part back, as gzip does."""
    if not issubclass(type(obj), io.IOBase) or type(obj) in (*_STREAMS, *CLASSES) or obj.closed:
        return False
    return any(map(is_buffer, getattr(obj, "__dict__", {}).values())) and bool(obj.writable())


def file_of(writer: Any) -> io.IOBase | None:
    """The file of a `csv.writer`, which keeps nothing between two rows. None for any other object."""
    methods = gc.get_referents(writer) if type(writer).__module__ == "_csv" else []
    files = (getattr(method, "__self__", None) for method in methods)
    return next((each for each in files if isinstance(each, io.IOBase)), None)


def set_state(obj: Any, state: Any) -> None:
    if type(obj) in BYTES:
        obj[:] = array.array(obj.typecode, state) if isinstance(obj, array.array) else state
    elif type(obj) in CLASSES:
        obj.__setstate__(state)
    elif type(state[0]) is str:
        if state_of(obj)[0] != state[0]:
            raise ResumeError(
                "set-up has filled a large temporary file otherwise than at first. The checkpoint is kept"
            )
        obj.seek(state[1])
    elif state[1] is not None:
        (data, position), inner = state, _bytes_behind(obj)
        obj.seek(0)
        obj.truncate()
        written = 0
        while written < len(data):
            written += inner.write(memoryview(data)[written:])
        obj.flush()
        obj.seek(position)


def _bytes_behind(obj: Any) -> Any:
    """The binary stream of an open temporary file, and None for any other object."""
    if type(obj) not in _STREAMS:
        return None
    with contextlib.suppress(ValueError, OSError):  # It is closed, or has no descriptor.
        inner = getattr(obj, "_file", obj)
        if type(inner := getattr(inner, "buffer", inner)) is io.BytesIO:
            return None if inner.closed else inner
        status = os.fstat(inner.fileno())
        is_nameless = inner.fileno() > 2 and stat.S_ISREG(status.st_mode) and not status.st_nlink
        return inner if is_nameless and type(inner) in _STREAMS and inner.writable() else None
    return None
