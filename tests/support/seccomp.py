"""A gang moves only where the kernel can guard files from a trial's set-up code."""

import functools
import subprocess
import sys

import pytest

# Only a refusal by the kernel is a reason to skip. Any other failure is for the tests to show.
PROBE = """
from drumline.training.member.file_guard import _install_filter
try:
    _install_filter(0)
except OSError as error:
    print(error)
"""


@functools.cache
def _refusal():
    return subprocess.check_output([sys.executable, "-B", "-c", PROBE], text=True).strip()


def skip_without_file_guard():
    if refusal := _refusal():
        pytest.skip(f"gangs cannot move here: {refusal}")


# Runs a command as a sandbox does in which the call `seccomp` does not exist.
WITHOUT_SECCOMP = """
import ctypes, errno, os, struct, sys
from drumline.training.member.file_guard import _MACHINES

number = _MACHINES[os.uname().machine][1]
code = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50000 | errno.ENOSYS), (6, 0, 0, 0x7FFF0000)]
packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
libc = ctypes.CDLL(None)
libc.prctl(38, *map(ctypes.c_ulong, (1, 0, 0, 0)))
assert not libc.prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(code), ctypes.addressof(packed)))
os.execv(sys.argv[1], sys.argv[1:])
"""
