"""Refuses a text file that another program on this host has open for writing, since its half looks whole.

The program and the workers may keep their files open. See journal/bugs/half-written-file-is-read.md.
"""

import contextlib
import fcntl
import io
import os
import signal
from functools import cached_property
from pathlib import Path

from drumline.errors import InputError
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.open_files import is_own, written_by
from drumline.runtime.session_calls import call_in_session


class OpenWriters:
    """For one task, which looks through the host's processes once at most."""

    def check(self, path: str) -> None:
        if not _may_have_writer(path) or not (writer := self._by_path.get(os.path.realpath(path))):
            return
        if call_in_session(None, is_own, path) if in_worker() else is_own(path):
            return  # The other may be the program's child, which has inherited the file.
        place = f" on node {current_worker().node.id}" if in_worker() else ""
        raise InputError(
            f"{path} may be half written, since {writer}{place} has it open for writing. Wait until it is "
            "closed. To read it as far as it has come, pass open_files='read'."
        )

    @cached_property
    def _by_path(self) -> dict[str, str]:
        writers: dict[str, str] = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):  # It has ended, or is another user's.
                name = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
                if name == "dl-program" or not name.startswith("dl-"):  # See `linux.name_process`.
                    writers |= dict.fromkeys(written_by(pid), f"{name} (process {pid})")
        return writers


def _may_have_writer(path: str) -> bool:
    """The kernel then refuses a lease. So may a network file system, and only the file's owner may ask."""
    try:
        with io.FileIO(path) as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # A new writer's SIGIO would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
