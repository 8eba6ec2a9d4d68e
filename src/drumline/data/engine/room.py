"""Keeps rows that are read once off the nodes whose stores they would overflow. No I/O."""

from collections.abc import Mapping

from drumline.data.engine.stage import Stage

# For a slot on a node with room, while somebody waits and nothing is being made. From then on, rows spill.
PATIENCE_S = 3.0


class Room:
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.limits: Mapping[str, int] = {}  # The most bytes of its outputs for each live node.
        self.is_awaited = False
        self._stalled_since: float | None = None
        self._has_given_up = False

    def tick(self, is_stalled: bool, now: float) -> None:
        self._stalled_since = (self._stalled_since or now) if is_stalled and self.is_awaited else None
        self._has_given_up |= now - (self._stalled_since or now) > PATIENCE_S

    def is_better_elsewhere(self, node: str, running: int) -> bool:
        if self._has_given_up or self._fits(node, running):
            return False
        return any(self._fits(other, 0) for other in self.limits if other != node)

    def _fits(self, node: str, running: int) -> bool:
        coming = (running + 1) * self.stage.usual_bytes
        return self.stage.bytes_on[node] + coming <= self.limits.get(node, 0)
