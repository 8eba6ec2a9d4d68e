"""Writes that survive a power loss. A new name lasts only once the folder that holds it is synced."""

import os
from pathlib import Path

from msgspec import Struct

from drumline.system.unwatched import unwatched


class Versioned(Struct):
    """Decode a stored record as this first, since another version may have other fields."""

    version: int


def sync(path: Path | str) -> None:
    """Make a file's bytes, or a folder's names, durable."""
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def make_folder(path: Path, mode: int = 0o700) -> None:
    if not path.is_dir():
        make_folder(path.parent, mode)
        path.mkdir(mode, exist_ok=True)
        with unwatched(path.parent) as parent:
            sync(parent)


def replace_file(path: Path, data: bytes) -> None:
    """Replace the file whole, readable by its owner alone."""
    draft = path.with_name(path.name + ".new")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())  # A descriptor that is opened later may not hear of a failed write.
    draft.replace(path)
    sync(path.parent)
