"""Bytes and text in memory. They are restored in place, since a writer or an array may be attached."""

import array
import csv
import gc
import io
from typing import Any

BYTES = frozenset({bytearray, array.array})
CLASSES = BYTES | {io.StringIO, io.BytesIO}


def state_of(obj: Any) -> Any:
    """None for any other object, and for a closed file."""
    if type(obj) in BYTES:
        return bytes(obj)
    return obj.__getstate__() if type(obj) in (io.StringIO, io.BytesIO) and not obj.closed else None


def is_writer(obj: Any) -> bool:
    """Say whether it is a CSV writer whose text stays in memory, so that a new one would not do."""
    return type(file_of(obj.writer if type(obj) is csv.DictWriter else obj)) in CLASSES


def file_of(writer: Any) -> io.IOBase | None:
    """The file of a `csv.writer`, which keeps nothing between two rows. None for any other object."""
    methods = gc.get_referents(writer) if type(writer).__module__ == "_csv" else []
    files = (getattr(method, "__self__", None) for method in methods)
    return next((each for each in files if isinstance(each, io.IOBase)), None)


def set_state(obj: Any, state: Any) -> None:
    if isinstance(obj, io.IOBase):
        obj.__setstate__(state)  # type: ignore[attr-defined]
    else:
        obj[:] = array.array(obj.typecode, state) if isinstance(obj, array.array) else state
