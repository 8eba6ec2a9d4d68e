"""Values that describe one process, and would be wrong in the next: its clock, addresses and files."""

import contextlib
import datetime
import math
import os
import re
import socket
import time
from collections.abc import Iterable
from pathlib import PurePath
from typing import Any, NamedTuple

from drumline.training.member.carried.mappings import is_address

FURTHEST_DEADLINE_S = 30 * 86_400
ROUNDING_S = 1.0  # A time of day may have been rounded to whole seconds.
Clocks = tuple[float, float]  # The time of day, and the monotonic one.
_UNITS = (1, 1e3, 1e9), (1, 1e9)  # In which each may be read, per second.


class Process(NamedTuple):
    began: Clocks  # Those of set-up.
    ended: Clocks
    pid: int
    host: str
    files: list[int]  # The descriptors of those that it has open.
    told: dict[str, int]  # Its "step" and its "generation", if set-up has assigned from them.
    # Format 5 lacks the rest.
    program_began: float | None = None
    addresses: list[int] | None = None  # Those among set-up's integers.

    def with_its_program(self) -> "Process":
        """A resume gets a new function from the program, which may have read the time of day itself."""
        began = self.program_began or self.began[0] - 86_400
        return self._replace(began=(min(began, self.began[0]), self.began[1]))


def clocks() -> Clocks:
    return time.time(), time.monotonic()


def this_process(
    began: Clocks, told: dict[str, int], program_began: float, made: Iterable[object]
) -> Process:
    files = []
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            path = os.readlink(f"/proc/self/fd/{name}")
            if int(name) > 2 and os.path.isfile(path) and not path.startswith("/dev/"):
                files.append(int(name))
    addresses = [each for each in made if type(each) is int and is_address(each)]
    host = socket.gethostname()
    return Process(began, clocks(), os.getpid(), host, files, told, program_began, addresses)


def is_own(values: tuple[Any, Any], processes: tuple[Process, Process]) -> bool:
    """Say whether the first and the new value each describe their own process in the same way."""
    both, (first, now) = list(zip(values, processes, strict=True)), processes
    if all(isinstance(each, datetime.datetime) and each.microsecond for each in values):
        in_utc = (each.replace(tzinfo=each.tzinfo or datetime.UTC) for each in values)  # As from `utcnow`.
        return any(_is_reading(0, [each.timestamp() for each in two], processes) for two in (values, in_utc))
    if all(isinstance(each, str | PurePath) for each in values):
        return all(each == process.host for each, process in both) or _is_named_by_start(values, processes)
    if all(type(each) is int for each in values) and (
        all(each in (p.addresses or ()) or (p.addresses is None and each >= 2**45) for each, p in both)
        or values == (first.pid, now.pid)
        or (
            values == tuple(p.told.get("generation") for p in processes) and values[1] != now.told.get("step")
        )
        or (len(first.files) == len(now.files) and values in zip(first.files, now.files, strict=True))
    ):
        return True
    is_number = all(isinstance(each, float) or (type(each) is int and 1e9 < each < 1e20) for each in values)
    return is_number and any(
        _is_reading(clock, [each / unit for each in values], processes)
        for clock, units in enumerate(_UNITS)
        for unit in units
    )


def _is_named_by_start(texts: tuple[Any, Any], processes: tuple[Process, Process]) -> bool:
    """They differ only in numbers that are their processes' steps or generations."""
    first, now = (re.split("([0-9]{1,30})", str(each)) for each in texts)
    told = {(each, processes[1].told.get(name)) for name, each in processes[0].told.items()}
    numbers = zip(first[1::2], now[1::2], strict=False)
    return first[::2] == now[::2] and all((int(a), int(b)) in told for a, b in numbers if a != b)


def _is_reading(clock: int, values: list[float], processes: tuple[Process, Process]) -> bool:
    """Each start can have read its value from the clock, or both have added the same time to a reading."""
    least, most, slack = 0.0, float(FURTHEST_DEADLINE_S), 0 if clock else ROUNDING_S
    for value, process in zip(values, processes, strict=True):
        start = process.began[clock]
        least, most = max(least, value - process.ended[clock] - slack), min(most, value - start + slack)
    return least <= most and all(map(math.isfinite, values))


def names_own_file(first: Any, now: Any, process: Process) -> bool:
    """Say whether this process has the new path open, or only the new one leads anywhere on this machine.

    Otherwise the first comes back, and with it what the loop has written there.
    """
    if not (isinstance(first, str | PurePath) and isinstance(now, str | PurePath)):
        return False
    with contextlib.suppress(OSError, ValueError):
        if any(os.path.samefile(now, fd) for fd in process.files):
            return True
    folder, first_folder = os.path.dirname(now), os.path.dirname(first)
    if os.path.exists(now):
        return not (os.path.isfile(first) or os.path.isdir(first))
    return folder != first_folder and os.path.isdir(folder) and not os.path.isdir(first_folder)
