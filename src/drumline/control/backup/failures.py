"""What keeps failing in the backup, and when to try it again."""

from dataclasses import dataclass

from drumline.control.machine.state import ClusterState

RETRY_S, LONGEST_RETRY_S = 2.0, 30.0
PATIENCE_S, SYNC_PATIENCE_S = 300.0, 10.0  # With a failure: that of a program, and that of a command.
SILENCE_S = 60.0  # Longer than any one request of the agent to the backup should take.


@dataclass(frozen=True)
class Failure:
    problem: str
    first_at: float
    last_at: float
    is_damage: bool = False


class Failures:
    """A subject is a run's id or another piece of work, or "" for the whole backup."""

    def __init__(self, state: ClusterState) -> None:
        self._state, self._outbox = state, state.outbox
        self._failures: dict[str, Failure] = {}
        self.heard_at = state.outbox.now  # From the agent.
        self.hurried_at = 0.0  # What had failed before then is tried again at once.

    def get(self, subject: str) -> Failure | None:
        return self._failures.get(subject)

    def clear(self, subject: str) -> None:
        self._failures.pop(subject, None)

    def note(self, subject: str, problem: str, is_damage: bool = False) -> None:
        now, last = self._outbox.now, self._failures.get(subject)
        self._failures[subject] = Failure(problem, last.first_at if last else now, now, is_damage)
        if not last:
            self._state.events.add("backup failed", subject or self._state.cluster.id, problem)

    def problem(self, subject: str, silence_s: float, for_s: float = 0, within_s: float = 1e9) -> str | None:
        """A failure of the subject or of the whole backup, which has lasted `for_s` and is recent."""
        now = self._outbox.now
        for failure in filter(None, map(self._failures.get, (subject, ""))):
            if now - failure.first_at >= for_s and now - failure.last_at <= within_s:
                return failure.problem
        return f"it has not answered for {silence_s:.0f} s" if now - self.heard_at > silence_s else None

    def may_try(self, subject: str) -> bool:
        if not (failure := self._failures.get(subject)) or failure.last_at < self.hurried_at:
            return True
        pause_s = min(RETRY_S + (failure.last_at - failure.first_at) / 4, LONGEST_RETRY_S)
        return self._outbox.now - failure.last_at >= pause_s
