"""The clock of a job's notes. It is the controller's, which also says when each try ended.

Each host and each file server has its own, so their times are converted before they are compared.
"""

import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

IN_STEP_S = 0.05  # Files get their times from a coarse clock, so a smaller difference cannot be measured.

_jobs_lead_s = 0.0  # Over this host's clock.
_disks_lead_s: dict[int, float] = {}  # Likewise, by device.


def now() -> float:
    return of_host(time.time())


def of_host(seconds: float) -> float:
    return seconds + _jobs_lead_s


def follow(read: Callable[[], float]) -> None:
    global _jobs_lead_s
    _jobs_lead_s = _lead_s(read)


def lag_of_file_s(path: str) -> float:
    """What to add to the times of a file at this absolute path, which need not exist."""
    for each in Path(path, "_").parents:
        with contextlib.suppress(OSError):
            if (device := os.stat(each).st_dev) not in _disks_lead_s:
                _disks_lead_s[device] = _lead_of_disk_s(each.resolve(), device)
            return _jobs_lead_s - _disks_lead_s[device]
    return _jobs_lead_s


def _lead_of_disk_s(path: Path, device: int) -> float:
    """By a new file, as far above as possible, since it may move its folder's time."""
    for folder in reversed(Path(path, "_").parents):
        with contextlib.suppress(OSError):
            status = os.stat(folder)
            if status.st_dev == device and os.access(folder, os.W_OK):
                return _lead_s(lambda: _time_in(folder))  # noqa: B023
    return 0


def _time_in(folder: Path) -> float:
    with tempfile.TemporaryFile(prefix=".drumline-clock-", dir=folder) as file:
        made_at = os.fstat(file.fileno()).st_ctime
    return made_at if made_at % 1 else min(max(time.time(), made_at), made_at + 1)  # It keeps whole seconds.


def _lead_s(read: Callable[[], float]) -> float:
    before = time.time()
    return lead_s(read(), before, time.time())


def lead_s(reading: float, before: float, after: float) -> float:
    """The least that explains the reading, so that a slow answer moves no clock that is in step."""
    least_s = reading - min(max(reading, before), after)
    return least_s if abs(least_s) > IN_STEP_S else 0
