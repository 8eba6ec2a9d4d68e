"""Does the work of reads in short turns, a few at a time. See journal/load-is-not-failure.md.

No turn is held while bytes are sent, so a reader that stops reading holds up nobody else.
"""

import asyncio
import resource
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from drumline.node.store.read_queue import ReadQueue
from drumline.protocol.store_messages import QUEUED_EVERY_S, BadDiskError

K = TypeVar("K")
T = TypeVar("T")
Turn = asyncio.Future[None]

LOOP_TURN_S, DISK_TURN_S = 0.002, 0.05
FEW_STEPS = 64  # In memory, so few take less time than a turn. A gang's reads then never queue.
DISK_READS_AT_ONCE = 4
WAITING_FACTOR = 3  # A turn that reads blocks, and takes this many times its CPU time, waits for the disk.
LOOK_S = QUEUED_EVERY_S / 2
# A disk that finishes not one span in this time hangs. Looks are counted, since the node may be paused.
STUCK_S = 10.0


class Read:
    """Whoever waits for a lane. This one never goes away, and is before any read over the network."""

    asked_at = 0.0

    async def wait_on(self) -> None:
        """Called before each turn and while it waits. Raises if nobody wants the answer any more."""


class Lane:
    """Work on the event loop, one turn for each of the loop's, so that it answers everyone else meanwhile."""

    def __init__(self, turn_s: float = LOOP_TURN_S, few: int = FEW_STEPS) -> None:
        self._queue, self._turn_s, self._few = ReadQueue[Turn](1), turn_s, few
        self._loop = asyncio.get_running_loop()

    async def map(self, step: Callable[[K], T], items: Sequence[K], read: Read) -> list[T]:
        if len(items) <= self._few:
            return list(map(step, items))
        results: list[T] = []
        rest = iter(items)

        def take_steps() -> None:
            ends_at = time.monotonic() + self._turn_s
            for item in rest:
                results.append(step(item))
                if time.monotonic() > ends_at:
                    return

        while len(results) < len(items):
            self._begin(self._queue.ask(turn := self._loop.create_future(), read.asked_at))
            try:
                await self._wait_for(turn, read)
                await read.wait_on()
            except BaseException:
                self._leave(turn)
                raise
            await self._take(turn, take_steps, read)
        return results

    async def _take(self, turn: Turn, work: Callable[[], None], read: Read) -> None:
        self._loop.call_soon(self._leave, turn)
        work()

    async def _wait_for(self, awaited: asyncio.Future[Any], read: Read) -> None:
        while not await _is_done_soon(awaited):
            await read.wait_on()

    def _leave(self, turn: Turn) -> None:
        self._begin(self._queue.leave(turn))

    @staticmethod
    def _begin(turns: list[Turn]) -> None:
        for turn in turns:
            turn.set_result(None)


class DiskLane(Lane):
    """Work on threads. A step may outlast a `map` that raises, so it must not touch the arena.

    Several run only while they wait for the disk. On cached files they would fight over Python's lock.
    """

    def __init__(self, address: str) -> None:
        super().__init__(DISK_TURN_S, few=0)
        self._address, self._threads = address, ThreadPoolExecutor(DISK_READS_AT_ONCE, "read")
        self._looks: dict[Turn, int] = {}  # At each turn that runs.
        self._timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _take(self, turn: Turn, work: Callable[[], None], read: Read) -> None:
        def end(_: object) -> None:
            del self._looks[turn]
            self._set_width(has_waited=not job.cancelled() and not job.exception() and job.result())
            self._leave(turn)

        self._looks[turn] = 0
        self._timer = self._timer or self._loop.call_later(LOOK_S, self._look)
        job = self._loop.run_in_executor(self._threads, _waits_for_disk, work)
        job.add_done_callback(end)
        while not await _is_done_soon(job):
            self._check([self._looks.get(turn, 0)])
            await read.wait_on()
        job.result()

    async def _wait_for(self, awaited: asyncio.Future[Any], read: Read) -> None:
        while not await _is_done_soon(awaited):
            self._check([self._looks.get(turn, 0) for turn in self._queue.running])
            await read.wait_on()

    def _look(self) -> None:
        self._looks = {turn: looks + 1 for turn, looks in self._looks.items()}
        self._timer = self._loop.call_later(LOOK_S, self._look) if self._looks else None
        if self._has_long_turn():
            self._set_width(has_waited=True)

    def _has_long_turn(self) -> bool:
        return any(looks > 1 for looks in self._looks.values())

    def _set_width(self, has_waited: bool) -> None:
        self._begin(self._queue.set_limit(DISK_READS_AT_ONCE if has_waited or self._has_long_turn() else 1))

    def _check(self, looks: list[int]) -> None:
        if min(looks) * LOOK_S > STUCK_S:
            raise BadDiskError(f"{self._address} has a disk that has not answered for {STUCK_S:.0f} s")


def _waits_for_disk(work: Callable[[], None]) -> bool:
    """Does the work, and says whether that was most of its time."""
    blocks, began_at, cpu_s = _blocks_read(), time.monotonic(), time.thread_time()
    work()
    is_slow = time.monotonic() - began_at > WAITING_FACTOR * (time.thread_time() - cpu_s)
    return is_slow and _blocks_read() > blocks


def _blocks_read() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


async def _is_done_soon(awaited: asyncio.Future[Any]) -> bool:
    if not awaited.done():
        await asyncio.wait([awaited], timeout=LOOK_S)
    return awaited.done()
