"""Learns from the kernel's page tables whether any code, native or not, has used a mapped array.

Its pages are taken out of the tables, so any use puts one back. An assignment to an `np.memmap` reads
nothing, so it goes through a second mapping of the same file.
"""

import ctypes
import mmap
import os
import sys
from functools import cache
from typing import Any

import numpy as np

_MREMAP_MAYMOVE, _FAILED = 1, 2**64 - 1
_ENTRIES_AT_ONCE = 2**17
_libc = ctypes.CDLL(None)
_libc.mremap.restype = ctypes.c_size_t


class MappedReads:
    """Make it before the training function runs. Wherever the kernel does not tell, it reports a read."""

    def __init__(self) -> None:
        self._second: dict[range, Any] = {}  # By the addresses of the first.
        self.opened: set[str] = set()  # For reading, which passes the mapping by.
        self._has_forked = False  # A child has its own tables.
        os.register_at_fork(before=lambda: setattr(self, "_has_forked", True))

    def watch_opens(self) -> None:
        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if event == "open" and type(arguments[0]) is not int and not arguments[2] & os.O_WRONLY:
                self.opened.add(os.path.realpath(os.fsdecode(arguments[0])))

        sys.addaudithook(hook)

    def watch(self, pages: range) -> None:
        start, size = ctypes.c_size_t(pages.start), ctypes.c_size_t(len(pages))
        if pages not in self._second:
            address = _libc.mremap(start, ctypes.c_size_t(0), size, _MREMAP_MAYMOVE, None)
            if address != _FAILED:
                self._second[pages] = (ctypes.c_char * len(pages)).from_address(address)
                setattr(np.memmap, "__setitem__", lambda *each: self._assign(*each))  # noqa: B010
        _libc.madvise(start, size, mmap.MADV_DONTNEED)  # The file keeps what was written to them.

    def has_read(self, pages: range) -> bool:
        return self._has_forked or is_used(pages)

    def _assign(self, array: np.ndarray, key: Any, value: Any) -> None:
        address = array.ctypes.data
        for pages, memory in self._second.items():
            if address in pages and array.flags.writeable and type(array) is np.memmap:
                array = np.ndarray(array.shape, array.dtype, memory, address - pages.start, array.strides)
        np.ndarray.__setitem__(array, key, value)


def is_used(pages: range) -> bool:
    first, end = pages.start // mmap.PAGESIZE, pages.stop // mmap.PAGESIZE
    try:
        for at in range(first, end, _ENTRIES_AT_ONCE):
            entries = os.pread(_tables_of(os.getpid()), 8 * min(_ENTRIES_AT_ONCE, end - at), 8 * at)
            if np.frombuffer(entries, np.int64).min() < 0:  # The top bit says that a page is present.
                return True
    except (OSError, ValueError):
        return True
    return False


@cache
def _tables_of(pid: int) -> int:
    return os.open("/proc/self/pagemap", os.O_RDONLY)
