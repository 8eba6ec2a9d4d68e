"""Text files that the loop opened for writing. A new process goes on at the end of each."""

import gc
import io
import os
from typing import Any


def describe(obj: Any) -> tuple[Any, ...] | None:
    """The arguments for `reopen`, if it is such a file."""
    if (
        type(obj) is not io.TextIOWrapper
        or obj.closed
        or getattr(obj, "mode", "") not in ("a", "at", "w", "wt")
    ):
        return None
    name = getattr(obj, "name", None)
    return (name, obj.encoding, obj.errors, obj.line_buffering) if isinstance(name, str) else None


def reopen(name: str, encoding: str, errors: str, is_by_line: bool) -> io.TextIOWrapper | None:
    """Code that has run again may have opened it already. None if this machine has no such place."""
    for each in gc.get_objects():
        if type(each) is io.TextIOWrapper and (found := describe(each)) and found[0] == name:
            return each
    try:
        os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
        return open(name, "a", 1 if is_by_line else -1, encoding, errors)
    except OSError:
        return None
