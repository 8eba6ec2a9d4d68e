"""Ties the processes that a warden's wards start to that warden, so that they end when their parents do."""

import contextlib
import os
import resource
import time
from collections.abc import Callable, Iterable

from drumline import linux

SEARCH_INTERVAL_S = 0.5


def guard_forever(wards: Callable[[], Iterable[int]]) -> None:
    """The kernel tells nobody of a new process, so one is not guarded until the next search."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4  # Half of the files stay free for the wards.
    pipes: dict[int, tuple[int, int]] = {}
    while True:
        found = dict.fromkeys(linux.descendants(wards())[:most])
        for pid in pipes.keys() - found.keys():
            _release(pipes.pop(pid))
        for pid in found.keys() - pipes.keys():
            with contextlib.suppress(OSError):  # It has just ended.
                pipes[pid] = os.pipe()
                for end in pipes[pid]:  # They close in no promised order.
                    linux.kill_when_closed(end, pid)
        time.sleep(SEARCH_INTERVAL_S)


def _release(pipe: tuple[int, int]) -> None:
    """A search can miss a process that lives."""
    for end in pipe:
        linux.spare_when_closed(end)
    for end in pipe:
        os.close(end)
