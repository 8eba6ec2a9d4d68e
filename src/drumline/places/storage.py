"""What a place that holds files must offer."""

import io
import os
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

from drumline.errors import DataLostError, InputError

BUFFER_BYTES = 64 << 10


class DeniedError(InputError):
    """The user has no right to this file or folder."""


class Inode(NamedTuple):
    """What one file system says of a file, beyond the size and time that a copy can have too."""

    number: int
    changed_ns: int  # The ctime, which no program can set.
    shared_device: int | None  # Its device, if it has other hard links.
    seen_ns: int  # Tells listings apart, so that nothing that was cached for one serves the next.


class File(NamedTuple):
    path: str
    size: int
    modified_ns: int
    # Tells it from a replacement of the same size and time: its inode, or an object's ETag. Never stored.
    version: Inode | str | None = None


class Contents(NamedTuple):
    files: list[File]
    folders: list[str]


class Storage(Protocol):
    is_local: bool

    def __hash__(self) -> int: ...

    def find(self, path: str) -> File | None:
        """None if there is no such file. A folder is none."""

    def list(self, folder: str, is_tree_wanted: bool) -> dict[str, Contents]:
        """The folder by its path, and with `is_tree_wanted` those below it if they come at no further cost.

        A missing folder is empty.
        """

    def open(self, file: File) -> AbstractContextManager[io.BufferedReader]:
        """Raises `DataLostError` if the file differs from its listing, before the read or after it."""


def absolute_path(path: str) -> str:
    """As the kernel reads it: `link/..` is the folder above the link's target."""
    parts = os.path.expanduser(path).split("/")
    after = len(parts) - parts[::-1].index("..") if ".." in parts else 0
    head = [os.path.realpath("/".join(parts[:after]))] if after else []
    return os.path.abspath("/".join(head + parts[after:]))


def is_hidden(name: str) -> bool:
    """Dot files, and what writers leave beside their data, such as `_SUCCESS` and `_temporary`."""
    return name.startswith(".") or (name.startswith("_") and "." not in name and "=" not in name)


def changed(file: File, now: File | None) -> DataLostError:
    if now is None:
        how = "is gone since the job listed it"
    elif now.size != file.size:
        how = f"has changed since the job listed it ({file.size:,} bytes then, {now.size:,} now)"
    elif now.modified_ns != file.modified_ns or isinstance(now.version, str):
        how = "has changed since the job listed it"
    else:
        how = "has its old size and time, but it has been replaced or overwritten since the job listed it"
    return DataLostError(
        f"The input file {file.path} {how}. "
        "Input must stay as it is, and be readable at the same path on every node, while a job runs. "
        "Copies on other hosts should keep their times, as with `rsync -a`."
    )
