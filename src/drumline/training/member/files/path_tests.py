"""In a member's supervisor: gives a test of a path the answer that it would have got without a restart."""

import ctypes
import os
import re
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

from drumline.system import linux, seccomp
from drumline.training.file_table import Status

CALLS = "stat", "lstat", "fstat", "newfstatat", "statx", "access", "faccessat", "faccessat2"
TELLS = {"lseek": (2, os.SEEK_CUR | os.SEEK_END)}  # A log's position is its size.
LOST_FILES = "lost files"  # In `changed`.
_EMPTY_PATH, _NO_FOLLOW, _BASIC_STATS = 0x1000, 0x100, 0x7FF
_STATX_BYTES, _STAT_BYTES = 256, 144 if os.uname().machine == "x86_64" else 128


def status_of(found: os.stat_result) -> Status:
    return Status(found.st_mtime_ns, found.st_size)


class Shown:
    """The sizes and times of the files that earlier generations changed."""

    def __init__(self, ask: Callable[..., Any]) -> None:
        self._ask = ask
        self._names: set[str] | None = None

    def has(self, name: str) -> bool:
        if self._names is None:
            self._names = self._ask("shifted") or set()
        return name in self._names

    def of(self, name: str, path: str) -> Status:
        now = status_of(found := os.stat(path))
        return (self.has(name) and self._ask("shown", name, found.st_ino, now)) or now


def take_subject(question: seccomp.Question) -> tuple[str, str, bool]:
    """As `take_name`, and whether a link is followed. The name is empty if a descriptor is tested."""
    if question.call in ("fstat", "lseek"):
        return f"/proc/{question.pid}/fd/{question.arguments.pop(0) & 0xFFFFFFFF}", "", True
    start, given = question.take_name()
    at = {"statx": 0, "newfstatat": 1, "faccessat2": 1}.get(question.call)
    return start, given, question.call != "lstat" and (at is None or not question.arguments[at] & _NO_FOLLOW)


def answer(question: seccomp.Question, subject: str, shown: Status) -> int:
    """Its subject has been taken. The kernel describes that file, or one in memory, in its own layout."""
    if "access" in question.call:
        return 0 if subject else seccomp.SUCCEED
    if question.call == "lseek":  # It has no effect where every write goes to the end.
        flags = re.findall(r"flags:\s*(\d+)", Path(subject.replace("/fd/", "/fdinfo/")).read_text())[0]
        is_log = int(flags, 8) & (os.O_APPEND | os.O_ACCMODE) == os.O_APPEND | os.O_WRONLY
        return seccomp.RETURN_ZERO - shown.size if is_log and not question.arguments[0] else 0
    fd = os.open(subject, os.O_PATH) if subject else linux.memfd_create("missing")
    try:
        if question.call == "statx":
            status, address = ctypes.create_string_buffer(_STATX_BYTES), question.arguments[2]
            size_at, times_at, time = 40, (96, 112), "qI"
            seccomp.call("statx", fd, b"", _EMPTY_PATH, _BASIC_STATS, status)
        else:
            status, address = ctypes.create_string_buffer(_STAT_BYTES), question.arguments[0]
            size_at, times_at, time = 48, (88, 104), "qq"
            seccomp.call("newfstatat", fd, b"", status, _EMPTY_PATH)
    finally:
        os.close(fd)
    struct.pack_into("q", status, size_at, shown.size)
    for at in times_at:
        struct.pack_into(time, status, at, *divmod(shown.changed_ns, 10**9))
    question.write(address, status.raw)
    return seccomp.SUCCEED


def refusal_of_doubted(name: str) -> str:
    return (
        f"the training loop tests {name}, which lost steps may have made, changed or removed. The run has "
        "come from the backup, which has no notes of those. Remove the files that they made, put back those "
        f"that they removed, and resume with {LOST_FILES!r} in changed=[...]. The checkpoint is kept"
    )
