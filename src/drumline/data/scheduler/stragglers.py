"""Tells slow tasks and slow nodes from their peers. No I/O."""

import math
import statistics
from collections import defaultdict, deque

from drumline.data.scheduler.stage import Stage

# A task is overdue once it is this many times slower than its peers.
OVERDUE_FACTOR = 4
OVERDUE_S = 1.0
OVERDUE_WITHOUT_PEERS_S = 10.0
LONG_S = 1.0  # A shorter task is done again in little more than it takes to notice its loss.
# A node is slow if most of its latest tasks were, so that one large task does not make it so.
SLOW_FACTOR = 2.5
SLOW_BY_S = 0.02
TASKS_REMEMBERED = 5
PACE_TASKS = 8
MAJORITY = math.ceil(TASKS_REMEMBERED / 2)


class Stragglers:
    """Owns the set of `slow` nodes, judged by how their latest tasks compare with their stages' medians."""

    def __init__(self) -> None:
        self.slow: set[str] = set()
        self.paces: dict[str, float] = {}  # How long each node's tasks take, where the usual is 1.
        self._were_slow: dict[str, deque[bool]] = defaultdict(lambda: deque(maxlen=TASKS_REMEMBERED))

    def finished(self, stage: Stage, node: str, seconds: float) -> None:
        self.observe(stage, node, seconds)
        stage.durations.append(seconds)

    def observe(self, stage: Stage, node: str, seconds: float) -> None:
        """An attempt took at least this long."""
        if stage.durations:
            usual_s = statistics.median(stage.durations)
            pace = min(seconds / usual_s, SLOW_FACTOR) if usual_s else 1
            self.paces[node] = (before := self.paces.get(node, 1)) + (pace - before) / PACE_TASKS
            self._were_slow[node].append(seconds > max(SLOW_FACTOR * usual_s, usual_s + SLOW_BY_S))
            (self.slow.add if sum(self._were_slow[node]) >= MAJORITY else self.slow.discard)(node)

    def forget(self, node: str) -> None:
        self.slow.discard(node)
        self._were_slow.pop(node, None)
        self.paces.pop(node, None)


def is_long(stage: Stage) -> bool:
    """Whether a second attempt can pay. A function that writes would run once more after its race."""
    return bool(stage.durations) and statistics.median(stage.durations) > LONG_S and not stage.writes_files


def patience_s(stage: Stage) -> float:
    if not stage.durations:
        return OVERDUE_WITHOUT_PEERS_S
    return max(OVERDUE_S, OVERDUE_FACTOR * statistics.median(stage.durations))
