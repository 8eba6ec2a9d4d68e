"""Notices a member's slow steps, and what it spent them on. No I/O. See journal/slow-steps.md."""

import math
from collections import deque

from drumline.protocol.status_messages import SlowCause
from drumline.training.messages import OwnSlowStep

SLOW = 3  # A step is, if it takes so many times the median.
FEWEST_STEPS, STEPS_KEPT = 5, 63  # For the median.


class StepClock:
    """The first rank tells of every slow step. The others tell only of those that they may have caused."""

    def __init__(self, is_first: bool) -> None:
        self.chores: dict[SlowCause, float] = {}  # The seconds of Drumline's own work in this step.
        self._is_first = is_first
        self._recent_s: deque[float] = deque(maxlen=STEPS_KEPT)
        self._usual_s, self._usual_calls = math.inf, 0
        self._last: tuple[float, float, float, int] | None = None
        self._slow: list[OwnSlowStep] = []

    def end_step(self, step: int, now_s: float, rows_s: float, exchange_s: float, calls: int) -> None:
        """All are running totals."""
        last, self._last = self._last, (now_s, rows_s, exchange_s, calls)
        if last:
            self._recent_s.append(seconds := now_s - last[0])
            if seconds > (SLOW if self._is_first else SLOW - 1) * self._usual_s:
                self._note(step, seconds, rows_s - last[1], exchange_s - last[2], calls - last[3])
            else:
                self._usual_calls = calls - last[3]
        self.chores.clear()

    def take(self) -> list[OwnSlowStep]:
        if (count := len(self._recent_s)) >= FEWEST_STEPS:
            self._usual_s = sorted(self._recent_s)[count // 2]
        taken, self._slow = self._slow, []
        return taken

    def _note(self, step: int, seconds: float, rows_s: float, exchange_s: float, calls: int) -> None:
        work_s = seconds - rows_s - exchange_s - sum(self.chores.values())
        parts: dict[SlowCause, float] = {"rows": rows_s, "work": work_s - self._usual_s, **self.chores}
        cause = max(parts, key=parts.__getitem__)
        # More calls than usual explain a long exchange.
        other: SlowCause = next(iter(self.chores), "work") if calls > self._usual_calls else "late message"
        if self._is_first or parts[cause] > self._usual_s / 2:
            self._slow.append(OwnSlowStep(step, seconds, self._usual_s, cause, parts[cause], other))
