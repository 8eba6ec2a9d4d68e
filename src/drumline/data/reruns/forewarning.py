"""Finds new times and ids in a call, and tells a first attempt once that they may get a restart refused."""

import datetime as dt
import linecache
import re
import sys
import time
from collections.abc import Iterable
from typing import Any

from drumline.data.logical.plan import Plan
from drumline.data.reruns.clock_readings import ClockDigester, Reading
from drumline.data.reruns.description import frame_sources, request_form
from drumline.runtime.reruns import advice, draws, fresh
from drumline.runtime.reruns.files import script
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.once import present_results

_QUARTER_S, _DAY_S = 900, 86_400  # Time zones and most windows are multiples of the first.
_READS_DATE = re.compile(r"\b(today|now|utcnow|strftime)\(")

_warned: set[JobLog] = set()


class _Finder(ClockDigester):
    def __init__(self, value: object) -> None:
        super().__init__()
        self.ids: set[str] = set()
        self.digest(value)
        self.has_time = any(map(_is_from_the_clock, self.readings))

    def form(self, value: Any) -> str:
        if type(value) is str:
            self.ids |= {*draws.drawn_in(value)} - draws.kept - {*draws.scratch_names_in(value)}
        return super().form(value)

    def has(self, value: object) -> bool:
        """A time counts only with a fraction of a second, since an argument may hold any other."""
        own = _Finder(value if isinstance(value, dt.datetime | float | int) else str(value))
        times = [each.seconds % 60 for each in own.readings if each.seconds % 1]
        has_time = any(abs(each.seconds % 60 - at) < 1e-5 for each in self.readings for at in times)
        return has_time or any(one[:8] == other[:8] for one in own.ids for other in self.ids)


def _finder_of(name: str | None, plans: Iterable[Plan]) -> _Finder:
    return _Finder([name, [(request_form(e), [each.last_row() for each in frame_sources(e)]) for e in plans]])


def new_variables(name: str, plan: Plan) -> set[str]:
    """Those of the caller's variables whose new time or id is in this write."""
    variables = advice.fresh_variables()
    found = _finder_of(name, [plan] * bool(variables))
    return {
        variable for variable, value in variables.items() if found.has(value) and not _is_from_once(value)
    }


def _is_from_once(value: object) -> bool:
    return _Finder(present_results()).has(value)


def warn_of_new_values(log: JobLog, call: str, name: str | None, plans: Iterable[Plan]) -> None:
    """`name` is that of the call's run or folder."""
    if not log.is_kept or log.session.caller.attempt or log in _warned:
        return
    found = _finder_of(name, plans)
    if found.ids or (found.has_time and not _Finder(present_results()).has_time):
        _warned.add(log)
        log.session.print(
            "stderr",
            f"drumline: this {call} seems to use {'a random id' if found.ids else 'the clock'}, and if so "
            f"would be refused after a restart. {advice.keep_values()}",
        )


def _is_from_the_clock(reading: Reading) -> bool:
    now = time.time()
    if reading.seconds % _QUARTER_S:
        is_recent = abs(now - reading.seconds) < _DAY_S or bool(reading.seconds % 1)
        slack_s = 1 if reading.seconds % 60 else 60
        return is_recent and (now - reading.seconds) % _QUARTER_S <= now - fresh.began_at() + slack_s
    is_today = reading.seconds == ((today := dt.date.today()) - dt.date(1970, 1, 1)).days * _DAY_S
    is_given = f"{today:%Y%m%d}" in "".join(sys.argv[1:]).replace("-", "")
    return is_today and not is_given and any(map(_READS_DATE.search, linecache.getlines(script())))
