"""Checks of the numbers and durations that users pass."""

import operator
from datetime import timedelta


def whole_number(value: int, what: str, least: int) -> int:
    if not hasattr(value, "__index__") or isinstance(value, bool):
        raise TypeError(f"{what} must be an integer, not {value!r}")
    if value < least:
        raise ValueError(f"{what} must be at least {least}, not {value}")
    return operator.index(value)


def seconds(duration: float | timedelta, what: str) -> float:
    total = duration.total_seconds() if isinstance(duration, timedelta) else float(duration)
    if not total >= 0:
        raise ValueError(f"{what} must not be negative, but is {duration!r}")
    return total
