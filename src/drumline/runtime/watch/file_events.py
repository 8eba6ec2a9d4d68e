"""Learns from `fanotify`, afterwards, which of some files were used, and whether by this process."""

import contextlib
import ctypes
import os
import struct

# From the kernel's fanotify.h and fcntl.h. Linux 5.13 gives anyone a watch that reports files by handle.
ACCESS, CLOSE_UNWRITTEN, OPEN, OF_FOLDERS = 1, 0x10, 0x20, 0x40000000
_CLOEXEC, _NONBLOCK, _REPORT_HANDLES, _ADD_MARK, _AT_FDCWD, _FOLLOW = 1, 2, 0x200, 1, -100, 0x400
_EVENT, _HANDLE_AT, _MOST_HANDLE_BYTES = struct.Struct("I16xi"), 36, 128
_libc = ctypes.CDLL(None)


class FileEvents:
    def __init__(self, kinds: int) -> None:
        self._kinds, self._fd = kinds, -1
        self._names: dict[bytes, str] = {}

    def watch(self, name: str, path: str) -> bool:
        """False if the kernel or the file system does not allow it."""
        if self._fd < 0:
            self._fd = _libc.fanotify_init(_CLOEXEC | _NONBLOCK | _REPORT_HANDLES, os.O_RDONLY)
        handle = ctypes.create_string_buffer(struct.pack("I", _MOST_HANDLE_BYTES), 8 + _MOST_HANDLE_BYTES)
        place, events = (_AT_FDCWD, os.fsencode(path)), ctypes.c_uint64(self._kinds)
        has_handle = not _libc.name_to_handle_at(*place, handle, ctypes.byref(ctypes.c_int()), _FOLLOW)
        if is_watched := has_handle and not _libc.fanotify_mark(self._fd, _ADD_MARK, events, *place):
            self._names[_handle_in(handle.raw)] = name
        return is_watched

    def take(self) -> list[tuple[str, int]]:
        """Names and process ids. The kernel joins equal events, and may give 0 for any other process."""
        found = []
        with contextlib.suppress(BlockingIOError):
            while self._names and (events := os.read(self._fd, 2**16)):
                while events:
                    size, pid = _EVENT.unpack_from(events)
                    if name := self._names.get(_handle_in(events[_HANDLE_AT:size])):
                        found.append((name, pid))
                    events = events[size:]
        return found


def _handle_in(data: bytes) -> bytes:
    return data[: 8 + struct.unpack_from("I", data)[0]]
