"""Values that describe one process, and would be wrong in the next: its clock, addresses and files."""

import contextlib
import datetime
import os
import re
import socket
import time
from collections.abc import Collection
from pathlib import PurePath
from typing import Any, NamedTuple

NEAR_S = 30 * 86_400  # A deadline is a reading too.
SHORTEST_SECRET = 8
Clocks = tuple[float, float]  # The time of day, and the monotonic one.
# As `NAME=value`. A short value is a setting, as in SORT_KEY=city or MAX_TOKENS=512.
_KEY = re.compile(r"[^=]*(KEY|TOKEN|AUTH|CRED|COOKIE)[^=]*=.{16}", re.IGNORECASE | re.DOTALL)
_PASSWORD = re.compile(r"[^=]*(PASSW|PASSPHRASE|SECRET)|.*://[^/]*:[^/]*@", re.IGNORECASE | re.DOTALL)


class Process(NamedTuple):
    began: Clocks  # Those of set-up.
    ended: Clocks
    pid: int
    host: str
    files: list[int]  # The descriptors of those that it has open.
    told: dict[str, int]  # Its "step" and its "generation", if set-up has read them.


def clocks() -> Clocks:
    return time.time(), time.monotonic()


def this_process(began: Clocks, told: dict[str, int]) -> Process:
    files = []
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            path = os.readlink(f"/proc/self/fd/{name}")
            if int(name) > 2 and os.path.isfile(path) and not path.startswith("/dev/"):
                files.append(int(name))
    return Process(began, clocks(), os.getpid(), socket.gethostname(), files, told)


def is_own(values: tuple[Any, Any], processes: tuple[Process, Process]) -> bool:
    """Say whether the first and the new value each describe their own process in the same way."""
    both = list(zip(values, processes, strict=True))
    if all(isinstance(each, datetime.datetime) and each.microsecond for each in values):
        return all(abs(each.timestamp() - process.began[0]) < NEAR_S for each, process in both)
    if all(isinstance(each, str | PurePath) for each in values):
        return all(each == process.host for each, process in both) or _is_named_by_start(values, processes)
    if all(type(each) is int for each in values) and (
        all(map(is_address, values))
        or all(each == process.pid for each, process in both)
        or all(each in process.files for each, process in both)
        or _is_generation(values, processes)
    ):
        return True
    is_number = all(isinstance(each, float) or (type(each) is int and 1e9 < each < 1e20) for each in values)
    return is_number and any(
        _is_reading(clock, (values[0] / unit, values[1] / unit), processes)
        for clock in (0, 1)
        for unit in (1, 1e3, 1e9)
    )


def _is_generation(values: tuple[int, int], processes: tuple[Process, Process]) -> bool:
    first, now = (each.told for each in processes)
    if "generation" not in first.keys() & now.keys():
        return False
    if "step" in now:  # Then a number that only moves as the generation does may be made of the step.
        return values == (first["generation"], now["generation"]) and values[1] != now["step"]
    return values[1] - values[0] == now["generation"] - first["generation"]


def _is_named_by_start(texts: tuple[Any, Any], processes: tuple[Process, Process]) -> bool:
    """They differ only in numbers that are their processes' steps or generations."""
    first, now = (re.split("([0-9]{1,30})", str(each)) for each in texts)
    told = {(each, processes[1].told.get(name)) for name, each in processes[0].told.items()}
    numbers = zip(first[1::2], now[1::2], strict=False)
    return first[::2] == now[::2] and all((int(a), int(b)) in told for a, b in numbers if a != b)


def _is_reading(clock: int, values: tuple[float, float], processes: tuple[Process, Process]) -> bool:
    """It is near the clock, and has moved as far as that has."""
    (began, ended), (began_again, ended_again) = (
        (each.began[clock], each.ended[clock]) for each in processes
    )
    starts = zip(values, (began, began_again), strict=True)
    if not all(max(start / 2, start - NEAR_S) < each < start + NEAR_S for each, start in starts):
        return False
    # The program may have read the time of day, some time before set-up.
    return not clock or began_again - ended <= values[1] - values[0] <= ended_again - began


def is_address(value: int) -> bool:
    """As `id` and `threading.get_ident` give."""
    return 2**45 <= value < 2**48 and not value % 16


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


def is_credential(name: str, value: str) -> bool:
    return any(each.match(f"{name}={value[:4096]}") for each in (_KEY, _PASSWORD))


def secrets() -> set[str]:
    found = (value for name, value in os.environ.items() if is_credential(name, value))
    return {each for each in found if len(each) >= SHORTEST_SECRET}


def is_secret(name: str, value: str | bytes, known: Collection[str]) -> bool:
    """No checkpoint or message may hold it, and an earlier one may have expired."""
    if len(value) < SHORTEST_SECRET:
        return False
    text = value if isinstance(value, str) else ""
    is_password = _PASSWORD.match(f"{name.rpartition('.')[2]}={text[:4096]}")
    return bool(is_password) or any(each in text for each in known)


def may_be_a_key(name: str, value: str) -> bool:
    """It may as well be a `tokenizer` or a `label_key`, whose edit must be noticed."""
    return bool(_KEY.match(f"{name.rpartition('.')[2]}={value[:4096]}"))
