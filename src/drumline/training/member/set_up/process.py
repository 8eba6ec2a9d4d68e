"""What a value of set-up may have taken from its process: a reading of its clock, or one of its handles."""

import contextlib
import functools
import os
import sys
import time
import timeit
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from drumline.system.linux import machine_name
from drumline.training.member.carried.mappings import is_address

STEADY_CLOCKS = "monotonic", "perf_counter", "monotonic_ns", "perf_counter_ns"
_SAME_CLOCK_S = 0.1
# They have timers running, which a jump of the clock would fire or stall.
_UNSHIFTED = sys.stdlib_module_names | {"drumline"}


class Process(NamedTuple):
    clocks: tuple[float, float]  # The time of day and the steady clock, at one moment.
    pid: int
    files: list[int]  # The descriptors that set-up has opened, also of sockets and pipes.
    addresses: list[int]  # Those among set-up's integers.
    boot: str = ""  # Its machine's. New in format 8, as is the next.
    offset_s: float = 0  # Of its steady clock from that machine's.

    @classmethod
    def in_record(cls, made: Mapping[str, Any]) -> "Process":
        if "handles" in made:
            return cls(*made["handles"])
        _, clocks, pid, _, files, _, _, addresses = made["process"]  # Format 6.
        return cls(clocks, pid, files, addresses)


def descriptors() -> dict[int, str]:
    """With what each leads to."""
    found = {}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            found[int(name)] = os.readlink(f"/proc/self/fd/{name}")
    return found


def this_process(made: Iterable[object], clock_offset_s: float, earlier: Mapping[int, str]) -> Process:
    """`earlier` has the descriptors from before set-up."""
    files = [fd for fd, target in descriptors().items() if earlier.get(fd) != target]
    addresses = [each for each in made if type(each) is int and is_address(each)]
    clocks = time.time(), time.monotonic() + clock_offset_s
    return Process(clocks, os.getpid(), files, addresses, machine_name(), clock_offset_s)


def handle_among(values: tuple[Any, Any], first: Process, now: Process) -> str | None:
    """What each of the two values is in its own process. The first would mean something else in this one."""
    if not all(type(each) is int for each in values):
        return None
    if values == (first.pid, now.pid):
        return "the process's id"
    if values[0] in first.files and values[1] in now.files:
        return "an open file's descriptor"
    return "an address" if values[0] in first.addresses and values[1] in now.addresses else None


def continue_clocks(first: Process) -> float:
    """Make the steady clocks go on from that process's, whose readings come back. Returns their offset."""
    then, steady = first.clocks
    offset_s = steady + max(time.time() - then, 0) - time.monotonic()
    if first.boot == machine_name():  # Then a jump of the time of day moves nothing.
        offset_s = first.offset_s
    if abs(offset_s) < _SAME_CLOCK_S:
        return 0
    for name in STEADY_CLOCKS:
        offset = round(offset_s * 1e9) if name.endswith("_ns") else offset_s
        setattr(time, name, _shifted(getattr(time, name), offset))
    timeit.default_timer = time.perf_counter
    return offset_s


def _shifted(clock: Callable[[], float], offset: float) -> Callable[[], float]:
    @functools.wraps(clock)
    def read(*_: object) -> float:  # A class that holds it would pass an instance.
        package = str(sys._getframe(1).f_globals.get("__name__")).partition(".")[0]
        return clock() if package in _UNSHIFTED else clock() + offset

    return read
