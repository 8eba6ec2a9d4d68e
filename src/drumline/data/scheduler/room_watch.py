"""Measures the nodes for the account of room, and helps one that refuses a write."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stores import Stores
from drumline.errors import Error
from drumline.protocol.store_messages import FULL_DISK_RETRY_S, MeasureRoom
from drumline.runtime.session.session import Session

LOOK_S, NODES_PER_LOOK = 0.5, 150  # More nodes are asked less often.
STILL_WAITING_S = 2 * FULL_DISK_RETRY_S  # A worker that still has no room has asked again by then.


class RoomWatch:
    def __init__(
        self, session: Session, scheduler: Scheduler, stores: Stores, changed: Callable[[], None]
    ) -> None:
        self._session, self._scheduler, self._stores, self._changed = session, scheduler, stores, changed
        self._refused_at: dict[str, float] = {}  # Of the nodes that are being dealt with.
        self._asked: set[str] = set()
        self._is_looking = False

    def watch(self) -> None:
        """Keeps the account current for as long as there are executors."""
        if not self._is_looking:
            self._is_looking = True
            self._session.spawn(self._keep_looking())

    def on_full(self, node: str) -> None:
        if node not in self._refused_at:
            self._session.spawn(self._make_room(node))
        self._refused_at[node] = time.monotonic()
        self.watch()

    def has_refused(self, node: str) -> bool:
        """Just now."""
        return node in self._refused_at or node in self._session.health.full

    async def _keep_looking(self) -> None:
        while self._scheduler.has_executors or self._refused_at:
            for node in self._session.nodes.keys() - self._asked:
                self._asked.add(node)
                self._session.spawn(self._measure(node))
            await asyncio.sleep(LOOK_S * max(len(self._session.nodes) / NODES_PER_LOOK, 1))
            self._scheduler.room.is_fresh = True
            self._changed()
        self._is_looking = False

    async def _measure(self, node: str) -> None:
        """A busy node answers late, and holds up no other."""
        with contextlib.suppress(Error):
            self._scheduler.room.note_measure(node, await self._stores.ask(node, MeasureRoom()))
        self._asked.discard(node)

    async def _make_room(self, node: str) -> None:
        """Its tasks go elsewhere. Only for a worker that cannot leave do rows move, and then spares go."""
        scheduler, failed = self._scheduler, {node}
        self._give_up(node, only_cheap=True)
        await asyncio.sleep(2 * STILL_WAITING_S)  # Its executors are being stopped.
        held = scheduler.held_by(node)
        held.reverse()  # The first outputs are those in memory.
        while held and self._still_waits(node):
            if not (targets := [each for each in self._stores.takers() if each not in failed]):
                break
            try:
                await self._stores.move(*held[-1], node, target := max(targets, key=scheduler.room.left))
                held.pop()
            except Error:
                failed.add(target)
        if self._still_waits(node):
            self._give_up(node, only_cheap=False)
        del self._refused_at[node]

    def _still_waits(self, node: str) -> bool:
        return time.monotonic() - self._refused_at[node] < STILL_WAITING_S

    def _give_up(self, node: str, only_cheap: bool) -> None:
        self._scheduler.give_up([node], only_cheap=only_cheap)
        self._changed()
