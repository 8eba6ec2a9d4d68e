"""The numbers that a run reports, by step. The driver collects them, and the controller keeps a copy."""

import math
from bisect import bisect_left
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

# With these limits, a whole history fits into one write of the controller's records.
POINTS_KEPT = 1000
NAMES_KEPT = 32
MAX_NAME_LENGTH = 200


def for_json(value: float | None) -> float | str | None:
    """JSON has no NaN or infinity, and null would mean that nothing was reported."""
    return value if value is None or math.isfinite(value) else str(value)


class Series(Struct):
    """The first point in every `stride` steps, and the newest. So what is kept never depends on timing."""

    stride: int = 1
    steps: list[int] = []
    values: list[float] = []

    def extend(self, points: Iterable[tuple[int, float]]) -> None:
        """A point replaces those at or after its step."""
        steps, values = self.steps, self.values
        for step, value in points:
            if steps and steps[-1] >= step:
                self.cut(step)
            if len(steps) > 1 and steps[-1] // self.stride == steps[-2] // self.stride:
                steps[-1], values[-1] = step, value
            else:
                steps.append(step)
                values.append(value)
            while len(steps) > POINTS_KEPT:
                self.thin(2 * self.stride)

    def thin(self, stride: int) -> None:
        if stride > self.stride:
            points, self.stride = list(self.points()), stride
            self.cut(0)
            self.extend(points)

    def cut(self, step: int) -> None:
        """Drop the points at and after this step."""
        at = bisect_left(self.steps, step)
        del self.steps[at:], self.values[at:]

    def since(self, step: int) -> "Series":
        at = bisect_left(self.steps, step)
        return Series(self.stride, self.steps[at:], self.values[at:])

    def points(self) -> Iterable[tuple[int, float]]:
        return zip(self.steps, self.values, strict=True)


class TimesOverSteps(NamedTuple):
    """How many steps were timed, the mean rank's seconds in them, and the slowest rank's rows and work."""

    steps: float
    rows_s: float
    work_s: float
    exchange_s: float
    slowest_s: float


class MetricHistory(Struct):
    """A run's series from step `start` on. From a later start, it is a change to an older copy."""

    start: int = 0
    series: dict[str, Series] = {}
    times: dict[str, Series] = {}  # The running sum of each field of `TimesOverSteps`.

    def has_room_for(self, name: str) -> bool:
        return name in self.series or (len(self.series) < NAMES_KEPT and len(name) <= MAX_NAME_LENGTH)

    def since(self, step: int) -> "MetricHistory":
        series, times = ({name: s.since(step) for name, s in of.items()} for of in (self.series, self.times))
        return MetricHistory(step, series, times)

    def apply(self, change: "MetricHistory") -> None:
        """Replace everything from the change's start on."""
        for ours, theirs in ((self.series, change.series), (self.times, change.times)):
            if not change.start:
                ours.clear()
            for series in ours.values():
                series.cut(change.start)
            for name, newer in theirs.items():
                if ours is self.times or self.has_room_for(name):
                    series = ours.setdefault(name, Series())
                    series.thin(newer.stride)
                    series.extend(newer.points())

    def last_times(self) -> TimesOverSteps:
        columns = (self.times.get(name, Series()).values for name in TimesOverSteps._fields)
        return TimesOverSteps(*(values[-1] if values else 0 for values in columns))

    def mean_steps(self) -> list[dict[str, float]]:
        """For each span of the run, its last `step` and the seconds of its mean step."""
        columns = [self.times.get(name, Series()) for name in TimesOverSteps._fields]
        added = ([b - a for a, b in pairwise([0, *series.values])] for series in columns)
        return [
            {"step": step} | {n: s / steps for n, s in zip(TimesOverSteps._fields[1:], seconds, strict=True)}
            for step, steps, *seconds in zip(columns[0].steps, *added, strict=True)
        ]

    def latest(self) -> dict[str, float]:
        return {name: series.values[-1] for name, series in self.series.items() if series.values}

    def count_points(self) -> int:
        return sum(len(series.steps) for series in (*self.series.values(), *self.times.values()))

    def columns(self) -> dict[str, list[int] | list[float | None]]:
        """A table with a row for each step. A name that was not reported at a step has None there."""
        steps = sorted({step for series in self.series.values() for step in series.steps})
        table: dict[str, list[int] | list[float | None]] = {"step": steps}
        for name in self.latest():
            by_step, heading = dict(self.series[name].points()), name
            while heading in table:  # The user has reported a number named "step".
                heading += "_"
            table[heading] = [by_step.get(step) for step in steps]
        return table
