"""Sends one loaded library's calls of a C function to a Python function. Other libraries are unaffected."""

import ctypes
import mmap
import os
from collections.abc import Iterator
from typing import Any

import numpy as np

from drumline.errors import Error

libc = ctypes.CDLL(None, use_errno=True)
_installed: list[object] = []  # A callback must live as long as the library can call it.


def array_at(address: int, size: int, dtype: type) -> np.ndarray:
    """A view of `size` bytes that C code owns."""
    return np.frombuffer(memoryview((ctypes.c_char * size).from_address(address)), dtype)


def interpose(library: str, name: str, callback: Any) -> None:
    """`ctypes` binds all of a library's imports on loading, so its offset table holds each one's address."""
    old, new = (ctypes.cast(each, ctypes.c_void_p).value for each in (getattr(libc, name), callback))
    found = False
    for start, stop, is_writable in _data_mappings(library):
        words = array_at(start, stop - start, np.uintp)
        for index in np.flatnonzero(words == old).tolist():
            page = (start + index * words.itemsize) // mmap.PAGESIZE * mmap.PAGESIZE
            _protect(page, is_writable=True)
            words[index], found = new, True
            _protect(page, is_writable)
    if not found:
        raise Error(f"this build of {library} cannot be kept off the network: its {name}() was not found")
    _installed.append(callback)


def _data_mappings(library: str) -> Iterator[tuple[int, int, bool]]:
    path = os.path.realpath(library)
    with open("/proc/self/maps") as lines:
        mappings = [line.rstrip("\n").split(maxsplit=5) for line in lines]
    for span, permissions, *_, file in mappings:
        if file == path and permissions[:3] in ("r--", "rw-"):
            start, stop = (int(end, 16) for end in span.split("-"))
            yield start, stop, "w" in permissions


def _protect(page: int, is_writable: bool) -> None:
    protection = mmap.PROT_READ | mmap.PROT_WRITE * is_writable
    if libc.mprotect(ctypes.c_void_p(page), ctypes.c_size_t(mmap.PAGESIZE), protection):
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
