"""The one record of a live node's health. See journal/one-health-record.md."""

import math
from dataclasses import dataclass, field

from drumline.protocol.control_messages import Ailments
from drumline.protocol.types import Caller

FULL_S = 60.0  # Writers and repairs try such a node again, and say so again.
PASSED_OVER_S = 300.0  # A node on which work has failed, while there is another.
KEEPS_FAILING = 5  # Copies in a row.


@dataclass(eq=False, slots=True)
class Health:
    """The node repeats its `ailments` in each heartbeat. The rest is what others have met, and lapses."""

    ailments: Ailments = field(default_factory=Ailments)
    unstuck_at: float = 0.0  # When it last said that its store was not stuck.
    failed_at: float = -math.inf  # When work last failed on it, and how.
    failure: str = ""
    refused_at: float = -math.inf  # When its disk last took no artifact from a writer.
    copy_failed_at: float = -math.inf
    failed_copies: int = 0  # Since its last good one.
    shunned_by: dict[Caller, str] = field(default_factory=dict)  # With each program's cause.

    @property
    def can_be_read(self) -> bool:
        return self.ailments.disk != "does not answer"

    def trouble(self, now: float) -> str | None:
        """Why work goes to other nodes first. Most work needs no room on the disk."""
        if self.ailments.disk not in (None, "is full"):
            return f"its disk {self.ailments.disk}"
        return self.ailments.workers or (self.failure if now - self.failed_at < PASSED_OVER_S else None)

    def lack_of_room(self, now: float) -> str | None:
        """Why nobody waits for it to take a copy."""
        if self.ailments.disk:
            return f"its disk {self.ailments.disk}"
        if now - self.refused_at < FULL_S:
            return "its disk has refused a copy"
        return None

    def has_failed_a_copy(self, now: float) -> bool:
        return now - self.copy_failed_at < FULL_S

    def obstacle_to_repair(self, now: float) -> str | None:
        if self.ailments.disk:
            return f"its disk {self.ailments.disk}"
        is_hopeless = self.failed_copies >= KEEPS_FAILING and self.has_failed_a_copy(now)
        return "copies to it keep failing" if is_hopeless else None

    def note_failed_copy(self, now: float) -> None:
        self.copy_failed_at, self.failed_copies = now, self.failed_copies + 1

    def forget_failed_copies(self) -> None:
        self.copy_failed_at, self.failed_copies = -math.inf, 0
