"""The numbers that a run reports, by step. The driver collects them, and the controller keeps a copy."""

import math
from bisect import bisect_left
from collections.abc import Iterable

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


class MetricHistory(Struct):
    """A run's series from step `start` on. From a later start, it is a change to an older copy."""

    start: int = 0
    series: dict[str, Series] = {}

    def has_room_for(self, name: str) -> bool:
        return name in self.series or (len(self.series) < NAMES_KEPT and len(name) <= MAX_NAME_LENGTH)

    def since(self, step: int) -> "MetricHistory":
        return MetricHistory(step, {name: series.since(step) for name, series in self.series.items()})

    def apply(self, change: "MetricHistory") -> None:
        """Replace everything from the change's start on."""
        if not change.start:
            self.series.clear()
        for series in self.series.values():
            series.cut(change.start)
        for name, newer in change.series.items():
            if self.has_room_for(name):
                series = self.series.setdefault(name, Series())
                series.thin(newer.stride)
                series.extend(newer.points())

    def latest(self) -> dict[str, float]:
        return {name: series.values[-1] for name, series in self.series.items() if series.values}

    def count_points(self) -> int:
        return sum(len(series.steps) for series in self.series.values())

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
