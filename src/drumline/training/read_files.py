"""The files that a training function reads by itself, which tell equal calls of a submitted program apart."""

import contextlib
import hashlib
import os
import stat
import sys
from collections.abc import Iterable, Mapping
from typing import Any

MOST_FILES = 256  # Settings are read first. Any more are data.
LARGEST_DIGESTED_BYTES = 16 << 20  # A larger file counts by its size and time.
_NOT_INPUT = (
    "/proc/",
    "/sys/",
    "/dev/",
    *(os.path.join(each, "lib", "") for each in (sys.prefix, sys.base_prefix)),
)


def watch_reads() -> list[str]:
    """In a member: a list that gets each path that Python opens for reading from now on."""
    paths: list[str] = []

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and len(paths) < MOST_FILES:
            name, _, flags = arguments
            if not isinstance(name, int) and flags & os.O_ACCMODE == os.O_RDONLY:
                # The program's folder is another on each node.
                path = os.fsdecode(name).removeprefix(os.path.join(folder, ""))
                is_input = not path.startswith(_NOT_INPUT) and not path.endswith(".pyc")
                if is_input and path.isprintable() and path not in paths:
                    paths.append(path)

    folder = os.getcwd()
    sys.addaudithook(hook)
    return paths


def digests_of(paths: Iterable[str]) -> dict[str, str]:
    """In the driver, of its own copies, since it is the program that changes them between its calls."""
    return {path: _digest(path) for path in sorted(paths, key=len)[:MOST_FILES]}


def is_any_rewritten(digests: Mapping[str, str], since: float) -> bool:
    """Only changes since this attempt began count: an earlier one may have saved its result there."""
    return any(_changed_at(path) >= since and _digest(path) != digest for path, digest in digests.items())


def _changed_at(path: str) -> float:
    with contextlib.suppress(OSError):
        return max(os.stat(path).st_ctime, os.lstat(path).st_ctime)
    return 0


def _digest(path: str) -> str:
    with contextlib.suppress(OSError):
        if not stat.S_ISREG((status := os.stat(path)).st_mode):
            return "no file"
        if status.st_size > LARGEST_DIGESTED_BYTES:
            return f"{status.st_size} {status.st_mtime_ns}"
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha1").hexdigest()
    return "no file"
