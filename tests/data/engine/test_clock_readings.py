import datetime as dt

import polars as pl
import pytest

from drumline.data.reruns.clock_readings import ClockDigester, Interval, follows_clock

NOON = dt.datetime(2030, 5, 6, 12, 20, 30, 123456)
FORMS = {
    "datetime": lambda at: at,
    "literal": lambda at: pl.col("at") > at - dt.timedelta(days=30),
    "seconds": lambda at: (at - dt.datetime(1970, 1, 1)).total_seconds(),
    "text": lambda at: f"logs/{at.isoformat()}",
    "date": lambda at: at.date(),
    "date literal": lambda at: pl.col("day") > at.date(),
    "date text": lambda at: f"logs/{at:%Y%m%d}/*.csv",
}


def is_same_call(old, new, restarted_after, may_be_rounded=True):
    start = NOON.replace(tzinfo=dt.UTC).timestamp()
    before, now = (Interval(at - 1, at + 1) for at in (start, start + restarted_after.total_seconds()))
    first, second = ClockDigester(), ClockDigester()
    return first.digest(old) == second.digest(new) and all(
        follows_clock(*pair, before, now, may_be_rounded)
        for pair in zip(first.readings, second.readings, strict=True)
    )


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
def test_a_time_is_the_same_only_if_it_moved_with_the_clock(form):
    day, minute = dt.timedelta(days=1, microseconds=5), dt.timedelta(minutes=1)
    assert is_same_call(form(NOON), form(NOON + day), restarted_after=day)
    assert not is_same_call(form(NOON), form(NOON + day), restarted_after=minute)
    assert not is_same_call(form(NOON), form(NOON - day), restarted_after=day)


def test_the_dates_of_a_sweep_are_not_taken_for_each_other_after_midnight():
    day = dt.timedelta(days=1)
    assert not is_same_call(NOON.date(), NOON.date() + day, restarted_after=day, may_be_rounded=False)
