"""Has the kernel kill other processes when this one ends, however it ends."""

import contextlib
import os
from collections.abc import Sequence

from drumline.system import linux


class Ties:
    """Each is to a process, or to a process group if its number is negative."""

    def __init__(self) -> None:
        self._pipes: dict[int, Sequence[int]] = {}

    @property
    def pids(self) -> set[int]:
        return set(self._pipes)

    def add(self, pid: int) -> None:
        """A group can be tied before it begins, once its leader exists. Raises `OSError`."""
        if pid not in self._pipes:
            self._pipes[pid] = os.pipe()
        for end in self._pipes[pid]:  # They close in no promised order.
            linux.kill_when_closed(end, pid)

    def adopt(self, pid: int, pipe: Sequence[int]) -> None:
        """Hold a tie that another process has made."""
        if pid in self._pipes:  # The number has been reused.
            self.release(pid)
        self._pipes[pid] = pipe

    def release(self, pid: int) -> None:
        for end in (pipe := self._pipes.pop(pid)):
            linux.spare_when_closed(end)
        for end in pipe:
            os.close(end)

    def release_ended(self) -> None:
        for pid in self.pids:
            if not _exists(abs(pid)) and not _exists(-abs(pid)):
                self.release(pid)


def _exists(pid: int) -> bool:
    try:
        with contextlib.suppress(PermissionError):
            os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True
