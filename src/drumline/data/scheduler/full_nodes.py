"""Makes room on a node whose store and disk are full. See journal/sick-nodes.md."""

import asyncio
import itertools
import time

from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stores import Stores
from drumline.errors import Error
from drumline.protocol.store_messages import FULL_DISK_RETRY_S
from drumline.runtime.session.session import Session

STILL_WAITING_S = 2 * FULL_DISK_RETRY_S  # A worker that still has no room has asked again by then.


class FullNodes:
    """First drops what is kept only for recovery. If a member or an actor still waits, rows move away."""

    def __init__(self, session: Session, scheduler: Scheduler, stores: Stores) -> None:
        self._session, self._scheduler, self._stores = session, scheduler, stores
        self._refused_at: dict[str, float] = {}  # Of the nodes that are being dealt with.
        self._turns = itertools.count()

    def on_full(self, node: str) -> None:
        if node not in self._refused_at:
            self._session.spawn(self._make_room(node))
        self._refused_at[node] = time.monotonic()

    async def _make_room(self, node: str) -> None:
        self._stores.drop_spares(node)
        await asyncio.sleep(2 * STILL_WAITING_S)  # Its executors are being stopped.
        held, failed = self._scheduler.held_by(node), {node}
        held.reverse()  # The first outputs are those in memory.
        while held and time.monotonic() - self._refused_at[node] < STILL_WAITING_S:
            if not (targets := [each for each in self._stores.takers() if each not in failed]):
                break
            target = targets[next(self._turns) % len(targets)]
            try:
                await self._stores.move(*held[-1], node, target)
                held.pop()
            except Error:
                failed.add(target)
        del self._refused_at[node]
