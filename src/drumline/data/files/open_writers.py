"""Refuses a text file that any process on this host has open for writing, since its half looks whole."""

import contextlib
import fcntl
import io
import os
import signal
import stat
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

from drumline.errors import InputError
from drumline.runtime.context import current_worker, in_worker

# These refuse a lease only for a writer. A network's file system may refuse any.
_LOCAL_SYSTEMS = {"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"}


class OpenWriters:
    """For one task, which looks through the host's processes once at most."""

    def check(self, path: str) -> None:
        if (refusal := _refusal_of_lease(path)) is None:
            return
        writer = self._by_path.get(os.path.realpath(path))
        if not writer and isinstance(refusal, BlockingIOError) and _is_on_local_disk(path):
            # It may have closed the file while the processes were searched.
            writer = "a process of another user or container" if _refusal_of_lease(path) else None
        if writer:
            place = f" on node {current_worker().node.id}" if in_worker() else ""
            raise InputError(
                f"{path} may be half written, since {writer}{place} has it open for writing. Close it, or "
                "wait until it is closed. To read it as far as it has come, pass open_files='read'."
            )

    @cached_property
    def _by_path(self) -> dict[str, str]:
        writers: dict[str, str] = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):  # It has ended, or is another user's.
                name = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
                writers |= dict.fromkeys(_written_by(pid), f"{name} (process {pid})")
        return writers


def _refusal_of_lease(path: str) -> OSError | None:
    """The kernel grants none on a file that has a writer. Only the file's owner may ask."""
    try:
        with io.FileIO(path) as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # A new writer's SIGIO would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return error
    return None


def _written_by(pid: str) -> Iterator[str]:
    for number in os.listdir(folder := f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):  # No link is followed, since it may lead to a disk that hangs.
            target = os.readlink(link := f"{folder}/{number}")
            if target.startswith("/") and os.lstat(link).st_mode & stat.S_IWUSR:
                yield target


def _is_on_local_disk(path: str) -> bool:
    with contextlib.suppress(OSError), io.FileIO(path) as file:
        facts = Path(f"/proc/self/fdinfo/{file.fileno()}").read_text().split()
        mount = facts[facts.index("mnt_id:") + 1]
        for fields in map(str.split, Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()):
            if fields[0] == mount:
                return fields[fields.index("-") + 1] in _LOCAL_SYSTEMS
    return False
