"""Keeps a gang's rows off nodes that have enough of them. No I/O.

Rows that are read once must not overflow a store. Rows that are read again should lie evenly, since every
step draws on every store, and the fullest sets the pace.
"""

from collections.abc import Mapping, Set

from drumline.data.scheduler.stage import Stage

# How long a gang may wait for a slot on a node with room. After that, any node makes rows and may spill them.
LONGEST_STALL_S = 3.0
MOST_OF_EVEN_SHARE = 1.1
MOST_RESTING = 1 / 3  # Of the executors. With more on the gang's nodes, it would soon wait for rows.


class PlacementPolicy:
    """Says which nodes should not make more of a stage's outputs. It never blocks the stage for good."""

    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.limits: Mapping[str, int] = {}  # The most bytes of its outputs for each live node.
        self.is_awaited = False
        self.evenly = False
        self.spared: Set[str] = set()  # The gang's own nodes, if the rows fit elsewhere.
        self._stalled_since: float | None = None
        self._has_given_up = False

    def tick(self, is_stalled: bool, now: float) -> None:
        self._stalled_since = (self._stalled_since or now) if is_stalled and self.is_awaited else None
        self._has_given_up |= now - (self._stalled_since or now) > LONGEST_STALL_S

    def resting(self, executors: Mapping[str, int]) -> Set[str]:
        """The nodes that take no task for now, given the number of executors on each."""
        own = sum(executors.get(node, 0) for node in self.spared)
        return set() if self.is_awaited or own > MOST_RESTING * sum(executors.values()) else self.spared

    def is_better_elsewhere(self, node: str, running: int) -> bool:
        if self._has_given_up or self._fits(node, running):
            return False
        return any(self._fits(other, 0) for other in self.limits if other != node)

    def has_its_share(self, node: str, running: Mapping[str, int], at_work: Set[str]) -> bool:
        """Only if another node that is at work can take the task. Lost rows are made wherever is fastest."""
        if not (self.stage.unknown and at_work):
            return False
        usual = self.stage.usual_bytes
        share = MOST_OF_EVEN_SHARE * usual * len(self.stage.needs) / len(at_work)

        def has_share(each: str) -> bool:
            return self.stage.bytes_on[each] + running[each] * usual >= share

        return has_share(node) and not all(map(has_share, at_work))

    def _fits(self, node: str, running: int) -> bool:
        coming = (running + 1) * self.stage.usual_bytes
        return self.stage.bytes_on[node] + coming <= self.limits.get(node, 0)
