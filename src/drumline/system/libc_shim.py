"""The library that stands before libc in workers and their children, built from `_libc_shim.c`."""

import ctypes
import functools
import os


def added_to(environment: dict[str, str]) -> dict[str, str]:
    # A program built with AddressSanitizer would refuse to start after any other library.
    added = {"LD_PRELOAD": _path(), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    return environment | {name: f"{environment.get(name, '')}:{added[name]}".lstrip(":") for name in added}


@functools.cache
def loaded() -> ctypes.CDLL:
    return ctypes.CDLL(_path())


@functools.cache
def _path() -> str:
    path = os.path.join(os.path.dirname(__file__), "_libc_shim.abi3.so")
    if set(path).isdisjoint(" :$"):  # The loader has no way to quote these.
        return path
    return f"/proc/{os.getpid()}/fd/{os.open(path, os.O_RDONLY)}"
