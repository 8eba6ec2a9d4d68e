"""What a node finds wrong with itself, for its heartbeats. See journal/one-health-record.md."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from drumline.node import disk
from drumline.protocol.control_messages import NODE_RETURN_S, Ailments, DiskAilment
from drumline.system import disk_probe

log = logging.getLogger(__name__)

PROBE_INTERVAL_S = 5.0
LOOK_S, SILENT_LOOKS = 1.0, 10  # They are counted, not timed: while the whole node is paused there are none.
STUCK_LOOKS = 20  # More, for one write of the store or one process.


class Checkup:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.disk: DiskAilment | None = None
        self._is_stuck = False
        self._failed_start: tuple[str | None, float] = None, -math.inf

    @property
    def ailments(self) -> Ailments:
        problem, at = self._failed_start
        return Ailments(self.disk, problem if time.monotonic() - at < NODE_RETURN_S else None, self._is_stuck)

    def note_start(self, problem: str | None) -> None:
        """Of a worker. A failure lapses, so that the node is tried again."""
        self._failed_start = problem, time.monotonic()

    async def watch_disk(self, work_done: Callable[[], int], *waiting: Callable[[], Iterable[int]]) -> None:
        """A disk on which other work still gets done is only busy. `waiting` give the ids of what waits."""
        while True:
            probe, looks, done = disk.off_loop(disk_probe.probe, self._folder), 0, work_done()
            waits: dict[tuple[object, int], int] = {}
            while not (await asyncio.wait([probe], timeout=LOOK_S))[0]:
                looks, done = looks + 1 if done == work_done() else 0, work_done()
                if self._is_stuck:  # Reads may still get done.
                    continue
                if looks >= SILENT_LOOKS or self.disk == "does not answer":
                    self._note_disk("does not answer" if looks >= SILENT_LOOKS else None)
                keys = [(kind, id) for kind in waiting for id in kind()] if looks >= SILENT_LOOKS else []
                waits = {key: waits.get(key, 0) + 1 for key in keys}
                self._is_stuck = max(waits.values(), default=0) >= STUCK_LOOKS
            self._is_stuck = False
            self._note_disk(probe.result())
            await asyncio.sleep(LOOK_S if self.disk else PROBE_INTERVAL_S)

    def _note_disk(self, ailment: DiskAilment | None) -> None:
        if ailment != self.disk:
            log.warning("the disk of %s %s", self._folder, ailment or "works again")
        self.disk = ailment
