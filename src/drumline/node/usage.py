"""The node's free disk and its workers' memory, for people to see. No decision rests on them."""

import asyncio
import contextlib
import shutil
from collections.abc import Callable
from pathlib import Path

from drumline.node import disk
from drumline.node.processes import Process
from drumline.protocol.types import Lease
from drumline.system import linux

INTERVAL_S = 5.0


class Usage:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.free_disk_bytes: int | None = None
        self.worker_memory_bytes = 0

    async def run(self, workers: Callable[[], dict[Lease, Process]]) -> None:
        while True:
            await disk.off_loop(self._measure, [each.pid for each in workers().values()])
            await asyncio.sleep(INTERVAL_S)

    def _measure(self, pids: list[int]) -> None:
        self.worker_memory_bytes = sum(map(linux.anonymous_bytes, [*pids, *linux.descendants(pids)]))
        with contextlib.suppress(OSError):
            self.free_disk_bytes = shutil.disk_usage(self._folder).free
