"""The paths that this worker's Python code has written. A file's times do not say who wrote it."""

import contextlib
import functools
import os
import sys
from collections import deque
from typing import Any

_paths: deque[str] = deque(maxlen=1 << 15)


@functools.cache
def listen() -> None:
    sys.addaudithook(_on_event)


def paths() -> set[str]:
    """The latest ones, without links. A folder among them was moved into place."""
    return set(map(os.path.realpath, set(_paths.copy())))


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "os.rename" or (event == "open" and arguments[2] & os.O_ACCMODE):
        with contextlib.suppress(OSError, TypeError):  # The working folder is gone, or it is a descriptor.
            _paths.append(os.path.abspath(os.fsdecode(arguments[event == "os.rename"])))
