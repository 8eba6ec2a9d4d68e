"""The files that processes on this host have open for writing."""

import contextlib
import os
import stat
from collections.abc import Iterator

from drumline.linux import descendants, stat_of

_open_at_forks: set[str] = set()


def watch_forks() -> None:
    """A fork keeps the program's open files after the program has closed them."""

    def note() -> None:
        with contextlib.suppress(OSError):
            _open_at_forks.update(written_by("self"))

    os.register_at_fork(before=note)


def is_own(path: str) -> bool:
    """Whether this program has it open, or had when it forked and a fork still has."""
    path = os.path.realpath(path)
    for pid in ["self", *(descendants([os.getpid()]) if path in _open_at_forks else ())]:
        with contextlib.suppress(OSError):  # It has ended.
            if path in written_by(str(pid)) and (pid == "self" or stat_of(pid).is_fork):
                return True
    return False


def written_by(pid: str) -> Iterator[str]:
    for number in os.listdir(folder := f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):  # No link is followed, since it may lead to a disk that hangs.
            target = os.readlink(link := f"{folder}/{number}")
            if target.startswith("/") and os.lstat(link).st_mode & stat.S_IWUSR:
                yield target
