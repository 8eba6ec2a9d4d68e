"""Compares a job's progress with the cluster's losses, so that `status` can name churn as a cause."""

import math

from drumline.protocol.status_messages import Progress

LOSSES_NAMED = 3
SAME_LOSS_S, LOSS_MEMORY_S = 1.0, 60.0


class Standstill:
    """Only new work counts: a stage's tasks as they first finish, and checkpoints."""

    def __init__(self) -> None:
        self._done: int | None = None  # None while it has no query or run, whose progress could be seen.
        self._losses, self._lost_at = 0, -math.inf

    def note_report(self, progress: Progress, is_training: bool) -> None:
        is_seen = is_training or not all(stage.ended for stage in progress.stages)
        if (done := sum(stage.done for stage in progress.stages) if is_seen else None) != self._done:
            self._done = done
            self.end()

    def note_loss(self, now: float) -> None:
        if now - self._lost_at >= SAME_LOSS_S:
            self._losses, self._lost_at = self._recent_losses(now) + 1, now

    def end(self) -> None:
        self._losses = 0

    def cause(self, now: float) -> str | None:
        if self._done is None or self._recent_losses(now) < LOSSES_NAMED:
            return None
        return f"machines that stay: nodes have been lost {self._losses} times since it last got further"

    def _recent_losses(self, now: float) -> int:
        return self._losses if now - self._lost_at < LOSS_MEMORY_S else 0
