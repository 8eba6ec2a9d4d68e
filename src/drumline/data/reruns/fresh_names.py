"""The parts of a call's texts that are new in every attempt: random names, and stamps of the time of day.

Two calls that differ only in these are one call, made twice. Any other difference may be meant.
"""

import os
import re
import socket
import time
import uuid
from collections.abc import Iterable, Sequence
from typing import Any

from drumline.data.logical.digests import CallDigester
from drumline.data.logical.set_variables import without_clock_readings
from drumline.data.reruns.clock_readings import ClockDigester, Interval, stamps_in, without_times_of_day
from drumline.runtime.reruns.draws import drawn_in

MOST_NAMES = 256  # Any more are data.
_ID = r"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?=\d*[a-f])[0-9a-f]{16,}"


class _MaskingDigester(CallDigester):
    def __init__(self, names: Iterable[str]) -> None:
        super().__init__()
        self._names = re.compile("|".join(map(re.escape, sorted(names, key=len, reverse=True))) or "(?!)")

    def form(self, value: Any) -> str:
        if type(value) is uuid.UUID:
            return f"uuid {self.form(str(value))}"
        form = super().form(value)
        return self._names.sub("\0", form) if type(value) is str else form

    def _set_values(self, values: dict[str, Any]) -> dict[str, Any]:
        return without_clock_readings(values)


class _SteadyDigester(ClockDigester):
    def __init__(self, names: Iterable[str], masks_times_of_day: bool) -> None:
        super().__init__()
        self._masks_times_of_day = masks_times_of_day
        host = rf"\b{re.escape(socket.gethostname())}\b"
        self._names = re.compile("|".join([_ID, *map(re.escape, sorted(names, key=len, reverse=True)), host]))
        self._attempt = attempt = Interval.until_now()
        self._began = time.monotonic() - (attempt.end - attempt.start)

    def form(self, value: Any) -> str:
        if type(value) in (str, uuid.UUID):
            text = super().form(str(value))
            text = without_times_of_day(text, self._attempt) if self._masks_times_of_day else text
            return self._names.sub("\0", text)
        if type(value) is int and value == os.getpid():
            return "process"
        if type(value) is float and self._began <= value <= time.monotonic():
            return "timer"
        return super().form(value)


def steady_digest(names: Sequence[str], value: object) -> str:
    """Without these names, times, timers' readings, long ids, and the ids of this host and this process.

    It has two words, since a time of day may be a reading, or a constant that one attempt ran through.
    """
    return " ".join(_SteadyDigester(names, masks).digest(value) for masks in (False, True))


def is_as_steady(old: str, new: str) -> bool:
    return not set(old.split()).isdisjoint(new.split())


def fresh_names(texts: Iterable[str]) -> list[str]:
    """Those in the texts that this attempt has drawn, or has read from the clock."""
    attempt = Interval.until_now()
    return sorted({name for text in texts for name in (*drawn_in(text), *stamps_in(text, attempt))})[
        :MOST_NAMES
    ]


def digest_without(names: Iterable[str], value: object) -> str:
    return _MaskingDigester(names).digest(value)
