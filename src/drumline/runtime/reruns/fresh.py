"""What is new in every attempt of a program: the ids that it draws, and its readings of the clock.

These patterns never make two sets of rows equal. They find labels in training functions, and serve messages.
"""

import datetime as dt
import functools
import os
import re
import socket
import time
import uuid
from collections.abc import Iterator
from pathlib import PurePath

from drumline.linux import stat_of
from drumline.runtime.reruns.draws import drawn_in, kept

_DAY_S = 86_400
_LONGEST_TEXT = 4096
_TIME = re.compile(
    r"(?=(?P<all>(?P<hours>[01]\d|2[0-3])(?P<gap>\D)?(?P<minutes>[0-5]\d)"
    r"(?:(?(gap)\D)(?P<seconds>[0-5]\d)(?:[.,_]?\d{3,9})?)?)(?!\d))"
)
# For `strftime`, which makes patterns of them. A short year comes only first: 08.01.27-09.01.27 is two dates.
_DATE = r"(?<!\d)((%Y|%y)\D?%m\D?%d|(%d\D?%m|%m\D?%d)\D?%Y)\D?\Z"
_DATE_WITHOUT_YEAR = r"((?<!\d)%m|%b\D?)%d\D\Z"
_NUMBER_OR_DATE = re.compile(r"(\d:?|20\d\d\D?\d\d\D?\d\d\D)\Z")
_UNIX_TIME = re.compile(r"(?<![\d.])(\d{10})(?:\.\d+|(?:\d{3})*)(?!\d)")


def began_at() -> float:
    """When this process began, by the wall clock."""
    return time.time() - _age_s()


def parts_of(value: object, may_be_round: bool = False) -> list[str]:
    """The fresh parts of a text, in their order, or the text of a number or time that is fresh."""
    if isinstance(value, str | uuid.UUID | PurePath):
        text = str(value)
        found = {*drawn_in(text), *_times_in(text, may_be_round), *[text] * (text == socket.gethostname())}
        return sorted(found, key=text.index)
    return [str(value)] if _is_reading(value) else []


def is_new(value: object) -> bool:
    """Whether the next attempt will have another."""
    return not (type(value) is str and len(value) > _LONGEST_TEXT) and not kept.issuperset(parts_of(value))


def keep(value: object, depth: int = 3) -> None:
    """Every attempt has this value."""
    if is_new(value):
        kept.update(parts_of(value))
    elif depth and isinstance(value, list | tuple | dict):
        for each in value.items() if isinstance(value, dict) else value:
            keep(each, depth - 1)


def without(text: str) -> str:
    return functools.reduce(lambda rest, part: rest.replace(part, ""), parts_of(text), text)


def _age_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME) - _started_s(os.getpid())


@functools.cache
def _started_s(pid: int) -> float:
    return stat_of(pid).started_ticks / os.sysconf("SC_CLK_TCK")


def _is_reading(value: object) -> bool:
    now, age_s = time.time(), _age_s() + 1
    if type(value) is dt.datetime and 1970 < value.year < dt.MAXYEAR:
        readings = value.timestamp(), value.replace(tzinfo=value.tzinfo or dt.UTC).timestamp()
        return any(now - age_s <= each <= now for each in readings)
    if not isinstance(value, int | float):
        return False
    if any(now - age_s <= value / scale <= now for scale in (1, 10**3, 10**6, 10**9) if abs(value) < 1e20):
        return True
    if isinstance(value, int):
        return 0 <= time.monotonic_ns() - value <= age_s * 1e9
    return round(value, 3) != value and 0 <= time.monotonic() - value <= age_s


def _times_in(text: str, may_be_round: bool) -> Iterator[str]:
    """A full quarter of an hour counts only if `may_be_round`, since a loop may go over those."""
    now, age_s = time.time(), _age_s()
    for found in _TIME.finditer(text):
        hours, minutes, seconds = (int(found[part] or 0) for part in ("hours", "minutes", "seconds"))
        for offset in _offsets(int(now - age_s), int(now)) if may_be_round or minutes % 15 or seconds else ():
            ago = (now + offset - hours * 3600 - minutes * 60 - seconds) % _DAY_S
            if ago <= age_s + (1 if found["seconds"] else 60):
                yield from _reading(found, time.gmtime(round(now + offset - ago)))
    yield from (each[0] for each in _UNIX_TIME.finditer(text) if now - age_s - 1 <= int(each[1]) <= now)


@functools.lru_cache(maxsize=1)
def _offsets(*times: int) -> set[int]:
    """Of UTC and the local time, which may have changed to summer time meanwhile."""
    return {0, *(time.localtime(each).tm_gmtoff for each in times)}


def _reading(found: re.Match[str], at: time.struct_time) -> Iterator[str]:
    """A time of day needs colons, or that day's date before it. Any other digits could as well be a date."""
    text, start = found.string, found.start()
    # Without seconds, the year in "Jan 08 2027" would pass for a time.
    dates = f"{_DATE}|{_DATE_WITHOUT_YEAR}" if found["seconds"] else _DATE
    if time.asctime(at) in text and found["gap"] == ":":
        yield time.asctime(at)
    elif date := re.search(time.strftime(dates, at), text[:start]):
        yield date[0] + found["all"]
    elif found["gap"] == ":" and not _NUMBER_OR_DATE.search(text[:start]):
        yield found["all"]
