"""Notices from the members' reports that a gang's steps have stayed slow. No I/O."""

from collections import deque
from dataclasses import dataclass
from statistics import median, median_low
from typing import NamedTuple

from drumline.training.messages import MemberProgress

WINDOW_S = 0.35  # Two of a member's reports.
USUAL_WINDOWS, FEWEST_USUAL_WINDOWS = 40, 3
# One long pause, or one pass over the validation rows, fills a single window.
FEWEST_SLOW_WINDOWS, MOST_SLOW_WINDOWS, SHORTEST_SLOWDOWN_S = 3, 400, 2.0
# A step is slow if it takes this many times as long as usual. Each false alarm raises that for a while.
SLOW_STEP, FALSE_ALARM_MARGIN, MOST_FALSE_ALARMS, FALSE_ALARM_MEMORY_S = 1.1, 0.1, 4, 60.0
SLOW_ARITHMETIC = 1.5  # Against the usual. Shared cores differ by nearly that much with nothing wrong.
MUCH_SLOWER_STEP = 1.2  # A crowded machine may wake its members late, and hardly lengthen their arithmetic.
LAGGARD = 1.8  # The slowest rank's arithmetic, against the median rank's.
STARVED_SHARE = 0.5  # A gang that waits longer for rows is not held back by its members.


class Slowdown(NamedTuple):
    step_s: float
    sound_step_s: float  # What a step would take with the cause removed.
    lost_s: float  # So far.
    compute_s: float  # The median rank's, in a step.
    suspects_cores: bool  # If not, only the links are probed, which costs next to nothing.


class _Window(NamedTuple):
    seconds: float
    step_s: float
    slowest_s: float  # These two are one rank's arithmetic in a step.
    median_s: float


@dataclass
class _Times:
    steps: int = 0
    data_s: float = 0
    compute_s: float = 0
    all_reduce_s: float = 0

    @property
    def seconds(self) -> float:
        return self.data_s + self.compute_s + self.all_reduce_s


class SlowdownDetector:
    """Owns one generation's step times. Steps are slow if earlier ones were faster, or one rank lags.

    Time is what rank 0 reports, so a pause of the driver changes nothing.
    """

    def __init__(self, size: int) -> None:
        self._times = [_Times() for _ in range(size)]
        self._last_steps: dict[int, int] = {}
        self._usual: deque[_Window] = deque(maxlen=USUAL_WINDOWS)
        self._slow: deque[_Window] = deque(maxlen=MOST_SLOW_WINDOWS)
        self._false_alarms = 0.0
        self._accepted_lag = 1.0

    def on_report(self, report: MemberProgress) -> Slowdown | None:
        rank = report.sender.rank
        last_step, self._last_steps[rank] = self._last_steps.get(rank), report.step
        if last_step is None:
            return None
        times = self._times[rank]
        times.steps += report.step - last_step
        times.data_s += report.data_s
        times.compute_s += report.compute_s
        times.all_reduce_s += report.all_reduce_s
        if rank or times.seconds < WINDOW_S or not all(each.steps for each in self._times):
            return None
        self._close_window()
        return self._slowdown()

    def accept(self) -> None:
        """No machine is to blame, so the present pace is the usual one from now on."""
        if self._slow:
            now = _typical(self._slow)
            self._accepted_lag = now.slowest_s / now.median_s
            self._usual.clear()
            self._usual.extend(self._slow)
            self._slow.clear()
        self._false_alarms = min(self._false_alarms + 1, MOST_FALSE_ALARMS)

    def _close_window(self) -> None:
        times, self._times = self._times, [_Times() for _ in self._times]
        seconds = times[0].seconds
        computes_s = [max(each.compute_s / each.steps, 1e-9) for each in times]
        window = _Window(seconds, seconds / times[0].steps, max(computes_s), median_low(computes_s))
        self._false_alarms = max(self._false_alarms - seconds / FALSE_ALARM_MEMORY_S, 0)
        if median(each.data_s / (each.seconds or 1) for each in times) > STARVED_SHARE:
            self._slow.clear()
        elif window.step_s > self._sound_step_s(window) * self._slow_factor():
            self._slow.append(window)
        else:
            self._slow.clear()
            self._usual.append(window)

    def _slow_factor(self) -> float:
        return SLOW_STEP + FALSE_ALARM_MARGIN * self._false_alarms

    def _lags(self, window: _Window) -> bool:
        return window.slowest_s > max(LAGGARD, SLOW_ARITHMETIC * self._accepted_lag) * window.median_s

    def _sound_step_s(self, window: _Window) -> float:
        if len(self._usual) >= FEWEST_USUAL_WINDOWS:
            usual_s = _typical(self._usual).step_s
            if window.step_s > usual_s * self._slow_factor():
                return usual_s
        if self._lags(window):
            return max(window.step_s - window.slowest_s, 0) + window.median_s
        return window.step_s

    def _slowdown(self) -> Slowdown | None:
        seconds = sum(window.seconds for window in self._slow)
        if len(self._slow) < FEWEST_SLOW_WINDOWS or seconds < SHORTEST_SLOWDOWN_S:
            return None
        now = _typical(self._slow)
        sound_s = self._sound_step_s(now)
        has_grown = bool(self._usual) and now.slowest_s > SLOW_ARITHMETIC * _typical(self._usual).slowest_s
        lost_s = seconds * (1 - sound_s / now.step_s)
        suspects_cores = has_grown or self._lags(now) or now.step_s > MUCH_SLOWER_STEP * sound_s
        return Slowdown(now.step_s, sound_s, lost_s, now.median_s, suspects_cores)


def _typical(windows: deque[_Window]) -> _Window:
    return _Window(*map(median, zip(*windows, strict=True)))
