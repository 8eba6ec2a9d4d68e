"""Lists the times in a call beside its digest, as a job's notes store them. They are compared exactly."""

import datetime as dt
import os
import re
import sys
import time
from typing import Any, NamedTuple

from msgspec import Struct

from drumline.data.logical.digests import CallDigester
from drumline.linux import stat_of
from drumline.runtime.reruns import clock
from drumline.runtime.tasks.refs import ObjectRef
from drumline.runtime.tasks.remote import ActorHandle

MAX_READINGS = 256  # Any more are data.
FRESH = -1.0  # The `seconds` of a name from a `FreshPath`.
_DAY_S = 86_400
_EPOCH = dt.datetime(1970, 1, 1)
_EARLIEST_S, _LATEST_S = 1e9, 4e9  # The years 2001 to 2096.
_TIME_TEXT = re.compile(
    r"(20\d\d)-?(\d\d)-?(\d\d)(?:[T _-]?(\d\d)[:-]?(\d\d)(?:[:-]?(\d\d)(?:\.(\d{6}))?)?)?"
)


class Reading(Struct, frozen=True, array_like=True):
    text: str  # Exact, which `seconds` is not.
    seconds: float


class FreshPath(NamedTuple):
    """A path with scratch names from `tempfile`. They are set apart as readings are."""

    rest: str
    names: list[str]


class Interval(Struct, frozen=True, array_like=True):
    """From a program's start to one of its calls, by the wall clock. Its readings were taken in between."""

    start: float
    end: float

    @classmethod
    def until_now(cls) -> "Interval":
        start_ticks = stat_of("self").started_ticks
        age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")
        return cls((now := clock.now()) - age_s, now)


class ClockDigester(CallDigester):
    """Leaves times out of the digest, and lists them in `readings`.

    It also leaves out what is often new in each attempt of one call, and lists that in `unstable`:
    references, which may be to actors, and trainable parameters, which may start at random.
    """

    def __init__(self) -> None:
        super().__init__()
        self.readings: list[Reading] = []
        self.unstable: list[str] = []

    def form(self, value: Any) -> str:
        if isinstance(value, ObjectRef | ActorHandle):
            self.unstable.append(CallDigester().digest(value))
            return "reference"
        if (torch := sys.modules.get("torch")) and type(value) is torch.nn.Parameter and value.requires_grad:
            self.unstable.append(CallDigester().digest(value))
            return f"parameter {tuple(value.shape)} {value.dtype}"
        if isinstance(value, FreshPath):
            self.readings += (Reading(name, FRESH) for name in value.names)
            return self.form(value.rest)
        if len(self.readings) >= MAX_READINGS:
            return super().form(value)
        if type(value) is str:
            return _TIME_TEXT.sub(self._read_text, super().form(value))
        if (seconds := _seconds(value)) is None:
            return super().form(value)
        self.readings.append(Reading(repr(value), seconds))
        return "time"

    def unordered(self, items: Any) -> list[str]:
        return CallDigester().unordered(items)  # Readings are compared by position.

    def _read_text(self, found: re.Match[str]) -> str:
        if (seconds := _seconds_of_text(found)) is None:
            return found[0]
        self.readings.append(Reading(found[0], seconds))
        return "<time>"


def are_same(old: list[Reading], new: list[Reading]) -> bool:
    """Apart from scratch names."""
    return [each for each in old if each.seconds != FRESH] == [each for each in new if each.seconds != FRESH]


def _seconds_of_text(found: re.Match[str]) -> float | None:
    try:
        return _seconds(dt.datetime(*(int(part or 0) for part in found.groups())))  # type: ignore[arg-type]
    except ValueError:
        return None


def _seconds(value: Any) -> float | None:
    if type(value) is dt.datetime:
        return (value.replace(tzinfo=None) - _EPOCH).total_seconds()
    if type(value) is dt.date:
        return float((value - _EPOCH.date()).days * _DAY_S)
    if type(value) is dict and len(value) == 1 and type(value.get("Date")) is int:  # A literal of Polars.
        return float(value["Date"] * _DAY_S)
    if type(value) in (int, float) and value >= _EARLIEST_S:
        for scale in (1, 10**3, 10**6, 10**9):
            if _EARLIEST_S * scale <= value < _LATEST_S * scale:
                return float(value / scale)
    return None
