"""In a member's supervisor: answers a test of a path as if a file were still there."""

import ctypes
import os

from drumline.system import linux, seccomp

CALLS = "stat", "lstat", "newfstatat", "statx", "access", "faccessat", "faccessat2"
_EMPTY_PATH, _BASIC_STATS = 0x1000, 0x7FF
_STATX_BYTES, _STAT_BYTES = 256, 144 if os.uname().machine == "x86_64" else 128


def answer(question: seccomp.Question, size: int) -> int:
    """Its path has been taken. The kernel describes a file of that size in memory, in its own layout."""
    if "access" in question.call:
        return seccomp.SUCCEED
    with open(linux.memfd_create("missing"), "wb") as stand_in:
        stand_in.truncate(size)
        if question.call == "statx":
            status, address = ctypes.create_string_buffer(_STATX_BYTES), question.arguments[2]
            seccomp.call("statx", stand_in.fileno(), b"", _EMPTY_PATH, _BASIC_STATS, status)
        else:
            status, address = ctypes.create_string_buffer(_STAT_BYTES), question.arguments[0]
            seccomp.call("newfstatat", stand_in.fileno(), b"", status, _EMPTY_PATH)
    question.write(address, status.raw)
    return seccomp.SUCCEED
