"""Which jobs have a producer that waits for room here, for `drumline status` and their programs."""

import contextlib
import time
from collections.abc import Callable, Iterator

from drumline.protocol.control_messages import Shortage

LONG_WAIT_S = 1.0
REFUSAL_LASTS_S = 2.0  # A producer that still waits has asked again by then.


class Shortages:
    def __init__(self) -> None:
        self._waits: dict[object, tuple[str, float]] = {}
        self._refused_at: dict[str, float] = {}
        self.on_refusal: Callable[[str | None, int], None] = lambda job, size: None  # None for all jobs.

    @contextlib.contextmanager
    def waiting(self, job: str) -> Iterator[None]:
        self._waits[wait := object()] = job, time.monotonic()
        try:
            yield
        finally:
            del self._waits[wait]

    def refused(self, job: str, size: int) -> None:
        self._refused_at[job] = time.monotonic()
        self.on_refusal(job, size)

    def by_job(self) -> dict[str, Shortage]:
        now = time.monotonic()
        self._refused_at = {job: at for job, at in self._refused_at.items() if now - at < REFUSAL_LASTS_S}
        slow: dict[str, Shortage] = {
            job: "store" for job, at in self._waits.values() if now - at > LONG_WAIT_S
        }
        return slow | dict.fromkeys(self._refused_at, "disk")
