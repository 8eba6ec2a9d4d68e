"""What a run has learnt of nodes and of shapes. All of it expires, so each gets another try. No I/O."""

import math
from typing import NamedTuple

from drumline.training.driver.shape.forecast import Pace

SLOW = 1.3  # Times the usual.
# A node's pace is trusted so long, and twice as long each time that it is found slow again.
FIRST_TRUST_S, RECENT_S, LONGEST_S = 45.0, 20.0, 3 * 3600.0
LESSON_S, LESSON_COSTS = 60.0, 100  # A lesson lasts for so many times its cost, and then doubles likewise.
FIRST_REST_S, RESTS_GROW = 8.0, 4  # After layouts that gained nothing, unless the step grows.
# Races rest too, after one for each team and so many more, until the step changes by this factor.
FREE_RACES, LONGEST_RACE_REST_S, CHANGE = 8, 900.0, 1.15
PAST_S = 120.0  # Nodes that have all become slow are held against their past for so long.

Kind = tuple[str, int]  # Of shapes that are taken to be alike.


class _Entry(NamedTuple):
    value: float  # A node's work over the usual, a forecast's error, or a usual time.
    at_s: float
    for_s: float
    far_s: float = 0

    def holds(self, now_s: float) -> bool:
        return now_s < self.at_s + self.for_s


_NONE = _Entry(0, -math.inf, 0)


class Ledger:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._rest = self._race_rest = _NONE
        self._races = 0  # Since the step last changed.
        self._nodes: dict[str, _Entry] = {}
        self._lessons: dict[Kind, _Entry] = {}
        self._past: dict[tuple[int, int], _Entry] = {}  # By the ranks' width and the part of a pace.

    def standings(self) -> dict[str, Pace]:
        return {node: Pace(e.value, e.far_s) for node, e in self._nodes.items() if e.holds(self.now_s)}

    def seen_at_s(self, node: str) -> float:
        return self._nodes.get(node, _NONE).at_s

    def was_slow(self, node: str) -> bool:
        return self._nodes.get(node, _NONE).value > SLOW

    def note_node(self, node: str, standing: Pace) -> None:
        earlier, for_s = self._nodes.get(node, _NONE), FIRST_TRUST_S
        if min(standing.work_s, earlier.value) > SLOW:
            for_s = min(max(earlier.for_s * (1 if earlier.holds(self.now_s) else 2), for_s), LONGEST_S)
        self._nodes[node] = _Entry(max(standing.work_s, 0.01), self.now_s, for_s, standing.far_s)

    def forget_node(self, node: str) -> None:
        self._nodes.pop(node, None)

    def doubt_nodes(self) -> None:
        self._nodes = {node: each._replace(for_s=RECENT_S) for node, each in self._nodes.items()}

    def error_of(self, kind: Kind) -> float | None:
        """Its measured step over the forecast, if it has lost lately."""
        lesson = self._lessons.get(kind, _NONE)
        return lesson.value if lesson.holds(self.now_s) else None

    def note_loser(self, kind: Kind, error: float, cost_s: float) -> None:
        for_s = max(LESSON_S, LESSON_COSTS * cost_s, 2 * self._lessons.get(kind, _NONE).for_s)
        self._lessons[kind] = _Entry(max(error, 1), self.now_s, min(for_s, LONGEST_S))

    def note_winner(self, kind: Kind) -> None:
        self._lessons.pop(kind, None)

    def note_layout(self, has_gained: bool, step_s: float) -> None:
        """New nodes may take the blame for any number of failures, as when one rank's own code is slow."""
        for_s = 0 if has_gained else min(max(RESTS_GROW * self._rest.for_s, FIRST_REST_S), LONGEST_S)
        self._rest = _Entry(step_s, self.now_s, for_s)

    def rests_from_layouts(self, step_s: float) -> bool:
        return self._rest.holds(self.now_s) and step_s < SLOW * self._rest.value

    def note_race(self, step_s: float, teams: int) -> None:
        """Whichever team it is, and in any generation: slow code takes the blame to each new node."""
        if not self._is_as_raced(step_s):
            self._races, self._race_rest = 0, _Entry(step_s, self.now_s, 0)
        self._races += 1
        if self._races > FREE_RACES + teams:
            for_s = min(max(2 * self._race_rest.for_s, FIRST_REST_S), LONGEST_RACE_REST_S)
            self._race_rest = self._race_rest._replace(at_s=self.now_s, for_s=for_s)

    def rests_from_races(self, step_s: float) -> bool:
        return self._race_rest.holds(self.now_s) and self._is_as_raced(step_s)

    def _is_as_raced(self, step_s: float) -> bool:
        return self._race_rest.value / CHANGE < step_s < self._race_rest.value * CHANGE

    def past(self, width: int) -> Pace:
        parts = (self._past.get((width, part), _NONE) for part in range(len(Pace._fields)))
        return Pace._make(each.value if each.holds(self.now_s) else math.inf for each in parts)

    def note_usual(self, width: int, usual: Pace) -> None:
        for part, (now, then) in enumerate(zip(usual, self.past(width), strict=True)):
            if now <= SLOW * then:
                self._past[width, part] = _Entry(now, self.now_s, PAST_S)
