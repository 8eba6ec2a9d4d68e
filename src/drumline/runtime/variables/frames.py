"""Compares Polars' frames by hashing their memory in place, since pickling copies that several times."""

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any

import xxhash

LEAST_BYTES = 2**18  # Smaller ones are pickled as quickly, and without an import of Arrow.
MOST_SPARE = 4  # A slice of texts keeps all of its parent's, and is then quicker to pickle.


def is_frame(value: Any) -> bool:
    polars = sys.modules.get("polars")
    return type(value) in (getattr(polars, "DataFrame", None), getattr(polars, "Series", None))


def marks_of(frames: list[Any]) -> list[Callable[[], object]] | None:
    """None unless Arrow's buffers hold all that is in them."""
    if frames and sum(each.estimated_size() for each in frames) < LEAST_BYTES:
        return None
    for column in (column for frame in frames for column in _columns_of(frame)):
        kind = column.dtype
        is_plain = kind.is_numeric() or kind.is_temporal() or str(kind) in ("String", "Binary", "Boolean")
        if not is_plain or "128" in str(kind):  # Arrow has no such integers.
            return None
        held = sum(chunk.get_total_buffer_size() for chunk in _chunks_of(column))
        if held > MOST_SPARE * (column.estimated_size() + 16 * len(column)):
            return None
    return [functools.partial(_hash_of, frame) for frame in frames]


def arrays_of(frame: Any) -> Iterator[Any]:
    """Over the memory that Polars may have taken from NumPy."""
    for column in _columns_of(frame):
        for chunk in column.get_chunks() if "128" not in str(column.dtype) else ():
            with contextlib.suppress(RuntimeError):  # It has no such form.
                yield chunk.to_numpy(allow_copy=False)


def _columns_of(frame: Any) -> list[Any]:
    return frame.get_columns() if hasattr(frame, "get_columns") else [frame]


def _chunks_of(column: Any) -> list[Any]:
    newest = sys.modules["polars"].CompatLevel.newest()
    return [chunk.to_arrow(compat_level=newest) for chunk in column.get_chunks()]


def _hash_of(frame: Any) -> object:
    digest, layout = xxhash.xxh3_64(), list[object]()
    for column in _columns_of(frame):
        layout += column.name, column.dtype
        for chunk in _chunks_of(column):
            layout += chunk.offset, len(chunk), chunk.null_count
            for buffer in filter(None, chunk.buffers()):
                digest.update(buffer)
    return layout, digest.digest()
