"""Ties the processes that a warden's wards start to that warden, so that they end when their parents do."""

import contextlib
import resource
import time
from collections.abc import Callable, Iterable

from drumline.system import linux
from drumline.system.ties import Ties

SEARCH_INTERVAL_S = 0.5


def guard_forever(wards: Callable[[], Iterable[int]]) -> None:
    """The kernel tells nobody of a new process, so one is not guarded until the next search."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4  # Half of the files stay free for the wards.
    ties = Ties()
    while True:
        found = set(linux.descendants(wards())[:most])
        for pid in ties.pids - found:
            ties.release(pid)
        for pid in found - ties.pids:
            with contextlib.suppress(OSError):  # It has just ended.
                ties.add(pid)
        time.sleep(SEARCH_INTERVAL_S)
