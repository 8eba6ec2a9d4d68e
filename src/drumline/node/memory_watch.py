"""Ends a batch task before the kernel would have to choose a process. See journal/memory-watch.md."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from drumline.node.config import NodeConfig
from drumline.node.processes import Process
from drumline.node.store.memory import ArenaMemory
from drumline.protocol.node_messages import Overuse
from drumline.protocol.types import Lease
from drumline.system import cgroups, linux

MARGIN_SHARE, LEAST_MARGIN_BYTES, MOST_MARGIN_BYTES = 0.05, 128 * 2**20, 2**30
NODE_BYTES = 128 * 2**20  # Its own process, its warden and its warm parents.
GROWTH_BYTES_PER_S = 2 * 2**30  # Of one worker, at most.
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 0.02, 1.0
IDLE_S = 5.0  # Without workers it looks only for `drumline status`.
MOST_BUSY_SHARE = 0.1


class Use(NamedTuple):
    lease: Lease
    bytes: int


def margin_of(limit_bytes: int) -> int:
    return min(max(int(limit_bytes * MARGIN_SHARE), LEAST_MARGIN_BYTES), MOST_MARGIN_BYTES)


def choose_victim(uses: Sequence[Use], spare_bytes: int, margin_bytes: int) -> Use | None:
    """Of `uses`, which come oldest first. Actors, and then members, go only once the limit is passed."""
    batch = [use for use in uses if use.lease.kind == "batch"]
    # Tasks that could double in size and still fit are no danger, however full the machine is otherwise.
    among = batch if spare_bytes < min(margin_bytes, sum(use.bytes for use in batch)) else []
    if spare_bytes < 0:
        among = among or [use for use in uses if use.lease.kind == "actor"] or list(uses)
    # Ending a small one would free little, and its slot would have a newer one at once.
    total = sum(use.bytes for use in among)
    return next((use for use in reversed(among) if use.bytes * len(among) >= total), None)


def slots_for(victim: Use, uses: Sequence[Use], slots: int) -> int:
    """With how many slots a task would have fewer neighbours, or 0 if it has none that could make way."""
    batch = [use for use in uses if use.lease.kind == "batch"]
    if victim not in batch or len(batch) == 1:
        return 0
    firm = sum(use.lease.slots for use in uses if use not in batch)
    room = min(
        max(slots - firm, sum(use.lease.slots for use in batch)), slots
    )  # A gang may have lent its own.
    share = -(-room * victim.bytes // max(sum(use.bytes for use in batch), 1))
    wanted = min(max(2 * victim.lease.slots, share), room)
    return wanted if wanted > victim.lease.slots else 0


class MemoryWatch:
    """Looks at the machine, the control groups and the node's own limit, more often as room runs out."""

    def __init__(self, config: NodeConfig, arena: ArenaMemory) -> None:
        self._own_limit_bytes, self._slots, self._arena = config.memory_limit, config.slots, arena
        self.limit_bytes = min(filter(None, (config.memory_limit, cgroups.usable_memory_bytes())))
        self.margin_bytes = margin_of(self.limit_bytes)
        self.worker_bytes = max(self.limit_bytes - self.margin_bytes - NODE_BYTES - config.store_capacity, 0)
        self.spare_bytes = self._measure_spare(linux.anonymous_bytes)
        self.worker_started = asyncio.Event()

    async def run(self, workers: Callable[[], dict[Lease, Process]]) -> None:
        while True:
            began = time.monotonic()
            self.spare_bytes = self._measure_spare(linux.anonymous_bytes)
            if self.spare_bytes < self.margin_bytes:
                await self._arena.give_back()
            if (running := workers()) and self.spare_bytes < self.margin_bytes:
                # The exact measure walks the page tables, which is too slow for the loop.
                self.spare_bytes, uses = await asyncio.to_thread(self._measure_exactly, running)
                if self.spare_bytes < self.margin_bytes and _end_spares(running):
                    await asyncio.sleep(SHORTEST_PAUSE_S)
                    continue
                if victim := choose_victim(uses, self.spare_bytes, self.margin_bytes):
                    running[victim.lease].kill_for(self._overuse(victim, uses))
                    await asyncio.wait([running[victim.lease].ended], timeout=LONGEST_PAUSE_S)
                    continue
            safe_s = (self.spare_bytes - self.margin_bytes) / (GROWTH_BYTES_PER_S * max(len(running), 1))
            least_s = max(SHORTEST_PAUSE_S, (time.monotonic() - began) / MOST_BUSY_SHARE)
            await (asyncio.sleep(min(max(safe_s, least_s), LONGEST_PAUSE_S)) if running else self._idle())

    def _overuse(self, victim: Use, uses: Sequence[Use]) -> Overuse:
        is_past_share = victim.bytes * self._slots > self.worker_bytes * victim.lease.slots
        slots = slots_for(victim, uses, self._slots)
        memory = (slots - 1) * self.worker_bytes // self._slots + 1 if slots and self.worker_bytes else 0
        return Overuse(victim.bytes, self.limit_bytes, slots, is_past_share, memory)

    async def _idle(self) -> None:
        self.worker_started.clear()
        try:
            await asyncio.wait_for(self.worker_started.wait(), IDLE_S)
        except TimeoutError:
            if self._arena.is_empty:
                await self._arena.give_back()

    def _measure_exactly(self, running: dict[Lease, Process]) -> tuple[int, list[Use]]:
        uses = [Use(lease, _bytes_under(each.pid, linux.anonymous_bytes)) for lease, each in running.items()]
        return self._measure_spare(linux.anonymous_share), uses

    def _measure_spare(self, bytes_of: Callable[[int], int]) -> int:
        spare_bytes = cgroups.spare_memory_bytes()
        if self._own_limit_bytes is None:
            return spare_bytes
        used_bytes = self._arena.touched_bytes() + _bytes_under(os.getpid(), bytes_of)
        return min(spare_bytes, self._own_limit_bytes - used_bytes)


def _end_spares(running: dict[Lease, Process]) -> bool:
    """Members' forks, which only save time. Returns whether any still held memory."""
    members = [each.pid for lease, each in running.items() if lease.kind == "gang"]
    spares = [pid for pid in linux.descendants(members) if linux.is_spare(pid) and linux.anonymous_bytes(pid)]
    for pid in spares:
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    return bool(spares)


def _bytes_under(pid: int, bytes_of: Callable[[int], int]) -> int:
    return sum(map(bytes_of, [pid, *linux.descendants([pid])]))
