"""Which jobs run, and which attempt of each may use the node. No I/O."""

from collections.abc import Mapping

from drumline.protocol.types import Caller
from drumline.rpc.frames import FencedError

UNANNOUNCED_JOB_S = 10.0
ENDED_JOBS_REMEMBERED = 1024


class Attempts:
    """A new job can call before the controller announces it, so an unknown job is served for a while."""

    def __init__(self) -> None:
        self._current: dict[str, int] = {}
        self._unannounced_since: dict[str, float] = {}
        self._ended: dict[str, int] = {}  # With their last attempts, oldest first. A retry has a later one.

    @property
    def jobs(self) -> set[str]:
        """The jobs whose objects and files are kept."""
        return set(self._current)

    def check(self, caller: Caller, now: float) -> None:
        if caller.attempt <= self._ended.get(caller.job, -1):
            raise FencedError(f"job {caller.job} has ended")
        if caller.job not in self._current:
            self._unannounced_since[caller.job] = now
        if caller.attempt < self._current.get(caller.job, caller.attempt):
            raise FencedError(f"attempt {caller.attempt} of job {caller.job} has been superseded")
        self._current[caller.job] = caller.attempt

    def announce(self, attempts: Mapping[str, int]) -> None:
        for job in self._current.keys() - attempts.keys() - self._unannounced_since.keys():
            self._ended[job] = self._current.pop(job)
        for job, attempt in attempts.items():
            self._current[job] = max(attempt, self._current.get(job, attempt))
            self._unannounced_since.pop(job, None)
            self._ended.pop(job, None)
        while len(self._ended) > ENDED_JOBS_REMEMBERED:
            del self._ended[next(iter(self._ended))]

    def forget_unannounced(self, leader_heard_at: float) -> bool:
        """Drop the jobs that a leader has had ample time to announce. Returns whether there were any."""
        overdue = [
            job
            for job, since in self._unannounced_since.items()
            if leader_heard_at - since > UNANNOUNCED_JOB_S
        ]
        for job in overdue:
            del self._current[job], self._unannounced_since[job]
        return bool(overdue)
