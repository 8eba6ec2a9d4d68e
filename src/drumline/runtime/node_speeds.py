"""How fast each node has run this program's batch tasks, which foretells how fast it will train. No I/O."""

import math
from collections import defaultdict, deque
from statistics import fmean

FEWEST_TASKS, TASKS_REMEMBERED = 32, 256  # For each node.
SHORTEST_TASK_S = 0.05  # Shorter ones mostly time the driver and the network.
LARGEST_RATIO = 3.0  # Beyond this, a task's size says more than its node.
MEMORY_S = 120.0


class NodeSpeeds:
    """Tasks load all of a machine's cores and its memory, as members do, and the nodes' samples do not."""

    def __init__(self) -> None:
        self._ratios: dict[str, deque[tuple[float, float]]] = defaultdict(
            lambda: deque(maxlen=TASKS_REMEMBERED)
        )

    def note_task(self, node: str, seconds: float, usual_s: float, now: float) -> None:
        if usual_s >= SHORTEST_TASK_S:
            self._ratios[node].append((now, min(max(seconds / usual_s, 1 / LARGEST_RATIO), LARGEST_RATIO)))

    def slowness(self, now: float) -> dict[str, float]:
        """Task times over their stages' usual ones, for the nodes that have lately run enough."""
        recent = {
            node: [math.log(ratio) for at, ratio in ratios if now - at < MEMORY_S]
            for node, ratios in self._ratios.items()
        }
        return {node: math.exp(fmean(logs)) for node, logs in recent.items() if len(logs) >= FEWEST_TASKS}
