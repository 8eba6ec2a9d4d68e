"""Drumline's own opens of a user's folders, which the watch of files must not take for the user's."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def unwatched(path: Path | str) -> Iterator[str]:
    """Another path to the same file or folder. The watch passes over `O_PATH`, and all of `/proc`."""
    fd = os.open(path, os.O_PATH)
    try:
        yield f"/proc/self/fd/{fd}"
    finally:
        os.close(fd)


def names_in(folder: str) -> list[str]:
    with unwatched(folder) as path:
        return os.listdir(path)
