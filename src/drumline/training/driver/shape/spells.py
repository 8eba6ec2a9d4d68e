"""A gang's recent seconds, from which its nodes' paces are read. Pure."""

from collections import deque
from collections.abc import Mapping
from statistics import median, median_low
from typing import NamedTuple

from drumline.training.driver.replicas.timing import FEWEST_CALLS, Times
from drumline.training.driver.shape.forecast import Pace

SPELL_S = 1.0
SPANS = 1, 2, 4, 8, 16, 32, 64  # In spells. A move must show a gain in two in a row.
STARVED = 0.5  # A team's wait for a core counts if it is this much more of a step than the usual one's.
KEPT_SHARE = 0.95  # Of the counts of calls and steps, from one spell to the next.


class _Mark(NamedTuple):
    steps: int
    seconds: float
    times: Mapping[int, Times]  # By team.


class Spells:
    def __init__(self) -> None:
        # Each spell's mean, whatever the gang waited for.
        self.steps_s: deque[float] = deque(maxlen=2 * SPANS[-1])
        self.count = 0  # Of those in which the teams were timed without a break.
        self._marks: deque[_Mark] = deque(maxlen=2 * SPANS[-1] + 1)
        self._last: _Mark | None = None
        self._newcomers: dict[int, int] = {}  # By team, the count at its first mark on a new node.
        self._calls = self._steps = 0.0

    def step_s(self, spells: int) -> float:
        """Over the last ones. A validation, or a short spell of stolen time, does not count."""
        return median(list(self.steps_s)[-spells:])

    def add(self, steps: int, seconds: float, times: Mapping[int, Times]) -> bool:
        """All are running sums. Returns whether a spell has ended."""
        last, mark = self._last, _Mark(steps, seconds, times)
        if last and (seconds - last.seconds < 0.95 * SPELL_S or steps - last.steps < FEWEST_CALLS):
            return False
        if last:
            self.steps_s.append((seconds - last.seconds) / (steps - last.steps))
        if last and self._marks:
            calls = max(each.calls - last.times[team].calls for team, each in times.items())
            self._calls = KEPT_SHARE * self._calls + max(calls, 0)  # A lone team may have moved.
            self._steps = KEPT_SHARE * self._steps + steps - last.steps
            self.count += 1
        self._last = mark
        self._marks.append(mark)
        return last is not None

    def interrupt(self) -> None:
        """The teams' times before and after now cannot be compared."""
        self._marks.clear()
        self._newcomers.clear()
        self.count = 0

    def note_moved(self, team: int) -> None:
        self._newcomers[team] = self.count + 1

    def covers(self, team: int, spells: int) -> bool:
        return self.count - self._newcomers.get(team, 0) >= spells

    def paces(self, span: int, ago: int, has_hub: bool) -> tuple[dict[int, Pace], float] | None:
        """Each team's for a step, and that step. The first hub times the turns, and so has no distance."""
        then, now = self._marks[-1 - ago - span], self._marks[-1 - ago]
        times = {team: each.since(then.times[team]) for team, each in now.times.items()}
        for team in (team for team in self._newcomers if not self.covers(team, span + ago)):
            first = self._marks[self._newcomers[team] - self.count - 1]
            times[team] = self._marks[-1].times[team].since(first.times[team])
        if not all(each.calls for each in times.values()):
            return None
        step_s, calls = (now.seconds - then.seconds) / (now.steps - then.steps), self._calls / self._steps
        timed = {team: each for team, each in times.items() if has_hub and team and each.turns}
        far_s = {team: max(each.turn - each.own, 0) * calls for team, each in timed.items()}
        usual_far_s = median_low(far_s.values() or [0])
        usual_queued_s = median_low(each.queued_s / each.calls for each in times.values())
        paces = {}
        for team, each in times.items():
            starved_s = each.queued_s / each.calls - usual_queued_s
            work_s = each.own * calls + starved_s * (starved_s > STARVED * step_s)
            paces[team] = Pace(work_s, far_s.get(team, usual_far_s))
        return paces, step_s
