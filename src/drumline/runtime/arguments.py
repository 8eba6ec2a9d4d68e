"""Checks of the numbers and durations that users pass."""

import operator
from datetime import timedelta

from drumline.protocol.needs import bytes_in


def whole_number(value: int, what: str, least: int) -> int:
    if not hasattr(value, "__index__") or isinstance(value, bool):
        raise TypeError(f"{what} must be an integer, not {value!r}")
    if value < least:
        raise ValueError(f"{what} must be at least {least}, not {value}")
    return operator.index(value)


def memory_bytes(memory: str | float | None) -> int:
    if 0 < (count := 0 if memory is None else bytes_in(memory)) < 2**20:
        raise ValueError(f"memory={memory!r} is only {count} bytes: write it like '2GB'")
    return count


def seconds(duration: float | timedelta, what: str) -> float:
    total = duration.total_seconds() if isinstance(duration, timedelta) else float(duration)
    if not total >= 0:
        raise ValueError(f"{what} must not be negative, but is {duration!r}")
    return total
