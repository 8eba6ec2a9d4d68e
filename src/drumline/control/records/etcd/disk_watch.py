"""Notices that this controller's disk hangs. etcd alone does not: it answers reads without the disk."""

import asyncio
import contextlib
import os
from pathlib import Path

from drumline.control.records.etcd.peer_status import INTERVAL_S
from drumline.rpc.background import BackgroundTasks

REST_S = 0.5  # Between probes.
HUNG_S = 3.0
RECOVERY_RATE = 0.5  # So a disk that answers only now and then still counts as hung.


class DiskWatch:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "probe"
        self._stalled_s = 0.0
        self.silent_s = 0.0  # For which the probe that is under way has had no answer.
        self.hangs = False  # Set after `HUNG_S` of waiting, and cleared once the disk is prompt again.

    @property
    def is_prompt(self) -> bool:
        return self._stalled_s < REST_S

    async def run(self) -> None:
        """Counts rounds, not seconds, so that a pause of this process is not taken for the disk's."""
        while True:
            with BackgroundTasks() as tasks:
                probe = tasks.spawn(asyncio.to_thread(self._probe))
                while not (await asyncio.wait([probe], timeout=INTERVAL_S))[0]:
                    self._add(INTERVAL_S)
                    self.silent_s += INTERVAL_S
            self.silent_s = 0
            await asyncio.sleep(REST_S)
            self._add(-REST_S * RECOVERY_RATE)

    def _add(self, seconds: float) -> None:
        self._stalled_s = min(max(self._stalled_s + seconds, 0), HUNG_S)
        self.hangs = self._stalled_s >= HUNG_S or (self.hangs and not self.is_prompt)

    def _probe(self) -> None:
        # A disk that fails outright ends etcd, which `EtcdMember` notices.
        with (
            contextlib.suppress(OSError),
            open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file,
        ):
            file.write(b"\n")
            os.fdatasync(file.fileno())
