"""A gang moves only where the kernel can guard files from a new copy's code."""

import functools
import subprocess
import sys

import pytest

# It shares nothing with the guard, so that a mistake in the guard's filter fails tests and skips none.
PRELUDE = """
import ctypes, errno, os, struct, sys

SECCOMP = {"x86_64": 317, "aarch64": 277}.get(os.uname().machine, -1)
ALLOW = 6, 0, 0, 0x7FFF0000
libc = ctypes.CDLL(None, use_errno=True)
libc.prctl(38, *map(ctypes.c_ulong, (1, 0, 0, 0)))  # PR_SET_NO_NEW_PRIVS

def install(*code, flags=0):
    packed = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    program = struct.pack("HP", len(code), ctypes.addressof(packed))
    return libc.syscall(*map(ctypes.c_long, (SECCOMP, 1, flags)), program) >= 0
"""

# Allows every call. The flags are TSYNC, NEW_LISTENER and TSYNC_ESRCH, which came with Linux 5.7.
PROBE = f"""{PRELUDE}
if not install(ALLOW, flags=1 | 8 | 16):
    print("seccomp:", os.strerror(ctypes.get_errno()))
"""

# Runs a command as a sandbox does in which the call `seccomp` does not exist.
WITHOUT_SECCOMP = f"""{PRELUDE}
assert install((0x20, 0, 0, 0), (0x15, 0, 1, SECCOMP), (6, 0, 0, 0x50000 | errno.ENOSYS), ALLOW)
os.execv(sys.argv[1], sys.argv[1:])
"""


@functools.cache
def _refusal():
    return subprocess.check_output([sys.executable, "-c", PROBE], text=True).strip()


def skip_without_file_guard():
    if refusal := _refusal():
        pytest.skip(f"gangs cannot move here: {refusal}")
