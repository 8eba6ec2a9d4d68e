"""Learns from the kernel, afterwards, which of some files this process or its children have read."""

import contextlib
import ctypes
import os
import struct
import threading

from drumline.training.member.files.trail import Opening, Trail

# From the kernel's fanotify.h and fcntl.h. Linux 5.13 gives anyone a watch that reports files by handle.
_CLOEXEC, _NONBLOCK, _REPORT_HANDLES, _ADD_MARK, _AT_FDCWD, _FOLLOW = 1, 2, 0x200, 1, -100, 0x400
_ACCESS, _CLOSE_UNWRITTEN = 1, 0x10  # A file that is mapped shows only the second.
_EVENT, _HANDLE_AT, _MOST_HANDLE_BYTES = struct.Struct("I16xi"), 36, 128
_libc = ctypes.CDLL(None)


class NativeReads:
    """The trail has the opens, and `fanotify` the reads of files that are open. Either may be lacking."""

    def __init__(self, folder: str, trail: Trail) -> None:
        self._folder, self.trail = folder, trail
        self._openings: list[Opening] = []
        self._fd, self._pid = -1, os.getpid()
        self._names: dict[bytes, str] = {}
        self._lock = threading.RLock()
        self._found: set[str] = set()
        self.read_by_others: set[str] = set()  # The kernel does not say by whom.

    def watch(self, name: str, path: str) -> bool:
        self.trail.watch(path)
        if self._fd < 0:
            self._fd = _libc.fanotify_init(_CLOEXEC | _NONBLOCK | _REPORT_HANDLES, os.O_RDONLY)
        handle = ctypes.create_string_buffer(struct.pack("I", _MOST_HANDLE_BYTES), 8 + _MOST_HANDLE_BYTES)
        place, events = (_AT_FDCWD, os.fsencode(path)), ctypes.c_uint64(_ACCESS | _CLOSE_UNWRITTEN)
        has_handle = not _libc.name_to_handle_at(*place, handle, ctypes.byref(ctypes.c_int()), _FOLLOW)
        if is_watched := has_handle and not _libc.fanotify_mark(self._fd, _ADD_MARK, events, *place):
            self._names[_handle_in(handle.raw)] = name
        return is_watched

    def collect(self, passed_over: str | None = None) -> None:
        """`passed_over` names a file that Drumline itself has read since the last call."""
        if os.getpid() != self._pid:  # A forked child would take its parent's events.
            return
        with self._lock, contextlib.suppress(BlockingIOError):
            own = passed_over and os.path.join(self._folder, passed_over)
            self._openings += [each for each in self.trail.take() if each.path != own]
            while self._names and (events := os.read(self._fd, 2**16)):
                while events:
                    size, pid = _EVENT.unpack_from(events)
                    name = self._names.get(_handle_in(events[_HANDLE_AT:size]))
                    if name and name != passed_over:
                        (self._found if pid == self._pid else self.read_by_others).add(name)
                    events = events[size:]

    def take_openings(self) -> list[Opening]:
        self.collect()
        openings, self._openings = self._openings, []
        return openings if os.getpid() == self._pid else []

    def take(self) -> set[str]:
        found, self._found = self._found, set()
        return found


def _handle_in(data: bytes) -> bytes:
    return data[: 8 + struct.unpack_from("I", data)[0]]
