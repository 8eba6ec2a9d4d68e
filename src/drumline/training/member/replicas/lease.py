"""Ends a replica that may have been dropped, before its twin gets at its files. See journal/copies.md."""

import contextlib
import os
from collections.abc import Sequence

from drumline.system import linux


class FileLease:
    """Unless it is renewed in time, the kernel kills this process, and with it the members.

    No process has to run for that, so one that was paused never takes another step, even in mid-write.
    """

    def __init__(self, twin: int, members: Sequence[int]) -> None:
        self.twin = twin
        self._timer = linux.KillTimer()
        self._lifelines: list[int] = []
        for pid in members:
            for end in os.pipe():  # Both, since they close in no promised order.
                self._lifelines.append(end)
                with contextlib.suppress(ProcessLookupError):
                    linux.kill_when_closed(end, pid)

    def hold_until(self, boot_s: float) -> None:
        self._timer.set(boot_s)

    def release(self) -> None:
        self._timer.close()
        for end in self._lifelines:
            linux.spare_when_closed(end)
        for end in self._lifelines:
            os.close(end)
