"""What is new in every attempt of a program: the ids that it draws, and its readings of the clock."""

import datetime as dt
import functools
import os
import re
import socket
import time
import uuid
from collections.abc import Iterator

from drumline.linux import stat_of
from drumline.runtime.reruns.draws import drawn_in

_DAY_S = 86_400
# A time of day with any separators, after its date if that is written with the year first.
_TIME = re.compile(
    r"(?<!\d)(?=(?P<all>(?:(?P<date>20\d\d\D?\d\d\D?\d\d)\D?)?"
    r"(?P<hours>\d\d)\D?(?P<minutes>\d\d)(?:\D?(?P<seconds>\d\d)(?:[.,_]?\d{3,9})?)?)(?!\d))"
)
_MONTH = re.compile(r"(20\d\d)\D?(?:0[1-9]|1[0-2])")
_UNIX_TIME = re.compile(r"(?<![\d.])(\d{10})(?:\.\d+|(?:\d{3})*)(?!\d)")


def began_at() -> float:
    """When this process began, by the wall clock."""
    return time.time() - _age_s()


def parts_of(value: object) -> list[str]:
    """The fresh parts of a text, in their order, or the text of a number or time that is fresh."""
    if isinstance(value, str | uuid.UUID):
        text = str(value)
        found = {*drawn_in(text), *_times_in(text), *[text] * (text == socket.gethostname())}
        return sorted(found, key=text.index)
    return [str(value)] if _is_reading(value) else []


def without(text: str) -> str:
    return functools.reduce(lambda rest, part: rest.replace(part, ""), parts_of(text), text)


def _age_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME) - _started_s(os.getpid())


@functools.cache
def _started_s(pid: int) -> float:
    return stat_of(pid).started_ticks / os.sysconf("SC_CLK_TCK")


def _is_reading(value: object) -> bool:
    now, age_s = time.time(), _age_s() + 1
    if type(value) is dt.datetime and value.year > 1970:
        readings = value.timestamp(), value.replace(tzinfo=value.tzinfo or dt.UTC).timestamp()
        return any(now - age_s <= each <= now for each in readings)
    if not isinstance(value, int | float):
        return False
    if any(now - age_s <= value / scale <= now for scale in (1, 10**3, 10**6, 10**9) if abs(value) < 1e20):
        return True
    if isinstance(value, int):
        return value == os.getpid() or 0 <= time.monotonic_ns() - value <= age_s * 1e9
    return round(value, 3) != value and 0 <= time.monotonic() - value <= age_s


def _times_in(text: str) -> Iterator[str]:
    """A full quarter of an hour is left out, since it may as well name a round."""
    now, age_s = time.time(), _age_s()
    for found in _TIME.finditer(text):
        hours, minutes, seconds = (int(found[part] or 0) for part in ("hours", "minutes", "seconds"))
        has_seconds, date = found["seconds"] is not None, re.sub(r"\D", "", found["date"] or "")
        is_time = hours < 24 and minutes < 60 and seconds < 60 and (minutes % 15 or seconds)
        is_time = is_time and (bool(date) or not _may_be_date(found["all"], now))
        if is_time and (has_seconds or date or ":" in found["all"]) and not _follows_date(text, found):
            for offset in {0, time.localtime(now).tm_gmtoff}:
                ago = (now + offset - hours * 3600 - minutes * 60 - seconds) % _DAY_S
                day = time.strftime("%Y%m%d", time.gmtime(now + offset - ago + 0.5))
                if ago <= age_s + (1 if has_seconds else 60) and date in ("", day):
                    yield found["all"]
    yield from (each[0] for each in _UNIX_TIME.finditer(text) if now - age_s - 1 <= int(each[1]) <= now)


def _may_be_date(text: str, now: float) -> bool:
    """As 2027-01 is, which would pass for 20:27:01."""
    month = _MONTH.match(text)
    return month is not None and int(month[1]) <= time.gmtime(now).tm_year + 1


def _follows_date(text: str, found: re.Match[str]) -> bool:
    return not found["date"] and bool(re.search(r"20\d\d\D?\d\d\D?\d\d\D$", text[: found.start()][-11:]))
