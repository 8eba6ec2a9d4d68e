"""Takes out of a log what repeated steps add to it, for as long as lost steps had added just the same."""

import contextlib
import fcntl
import os
import signal
from collections.abc import Callable, Mapping

MOST_REPEATED_BYTES = 64 << 20


class RepeatedLines:
    def __init__(
        self,
        saved_sizes: Mapping[str, int],
        is_alone: Callable[[str], bool],
        on_cut: Callable[[str, int], None],
    ) -> None:
        """`is_alone` says that no other rank writes a log, which might take out the same lines."""
        self._is_alone, self._on_cut = is_alone, on_cut
        # By path: the lost steps' bytes that have yet to be repeated.
        self._lost = {path: range(size, _size_of(path)) for path, size in saved_sizes.items()}

    def settle(self, path: str) -> int:
        """Call before more is appended. Returns the size up to which no line is a lost step's."""
        if lost := self._lost.get(path):
            if (added := _size_of(path) - lost.stop) and self._cut(path, lost, added):
                self._lost[path] = lost[added:]
                self._on_cut(path, added)
            elif added:
                self.forget(path)
        return lost.start if (lost := self._lost.get(path)) else _size_of(path)

    def forget(self, path: str) -> None:
        self._lost.pop(path, None)

    def _cut(self, path: str, lost: range, added: int) -> bool:
        if not (0 < added <= min(len(lost), MOST_REPEATED_BYTES) and self._is_alone(path)):
            return False
        with contextlib.suppress(OSError), open(path, "r+b") as file:
            # A lease is granted only if nothing else has the file open, and makes others wait to open it.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The usual signal would end this process.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            if os.pread(file.fileno(), added, lost.start) == os.pread(file.fileno(), added + 1, lost.stop):
                file.truncate(lost.stop)
                return True
        return False


def _size_of(path: str) -> int:
    return os.path.getsize(path) if os.path.isfile(path) else 0
