"""What the driver does about stores that are lost or cannot be read. See journal/load-is-not-failure.md."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

from drumline.data.scheduler.scheduler import Scheduler
from drumline.errors import Error
from drumline.protocol.store_messages import SILENT_SOURCE_S, ObjectInfo, ReadRanges
from drumline.protocol.types import NodeInfo
from drumline.rpc.retry import FEW_RESETS, attempts_async, outlasting_resets_async
from drumline.rpc.sockets import refuses
from drumline.runtime.nodes.health import RETURN_S, Trouble, crowd_s
from drumline.runtime.session.session import Session

RETRY_S = 1.0  # How soon a node that did not answer the driver is asked again.
SLOW_LINK_RETRY_S = 10.0
# A store that refuses a connection has ended, and the controller is about to say so.
DEATH_NEWS_S, NEWS_POLL_S = 0.25, 0.01
PORT_POLL_S = 0.2
SPLIT_SEARCH_S = 10.0  # Between two.


class Absences:
    """Has nodes shunned when reads fail, waits for lost ones, and takes both back."""

    def __init__(
        self,
        session: Session,
        scheduler: Scheduler,
        list_objects: Callable[[str], Awaitable[list[ObjectInfo]]],
        adopt: Callable[[str, list[ObjectInfo]], None],
        changed: Callable[[], None],
    ) -> None:
        self._session, self._scheduler, self._adopt, self._changed = session, scheduler, adopt, changed
        self._health, self._list_objects = session.health, list_objects
        self._waits: dict[str, asyncio.Task[None]] = {}
        self._probes: dict[NodeInfo, asyncio.Task[bool]] = {}
        self._next_search_at = 0.0
        session.shunning.on_shun.append(self._stop_work)
        session.slow_links.on_slow = self.shun

    def on_death(self, node: NodeInfo) -> None:
        self._session.pool.drop(node.store_address)
        self._await_return(node)

    def on_quiet(self, node: str) -> None:
        """Where machines are being taken away, a late one is most likely the next."""
        self._scheduler.node_quiet(node)
        if not self._health.expects_return(node, time.monotonic()):
            self.shun(
                Trouble(node, "it is quiet, and other machines have just been lost", True, is_silent=True)
            )

    async def on_return(self, node: str, trouble: Trouble | None = None) -> None:
        """However long it takes to list its outputs, they are not made again meanwhile."""
        if wait := self._waits.pop(node, None):
            wait.cancel()
        try:
            listed = await self._list_objects(node)
            if trouble and self._health.shunned.get(node) is trouble:
                self._session.shunning.take_back(node, "its store answers")
            self._adopt(node, listed)
        finally:
            self._stop_awaiting(node)

    async def check(self, node: NodeInfo) -> bool:
        """Whether the driver can read this store. If not, the node is shunned or has died."""
        if node not in self._probes:
            self._probes[node] = probe = self._session.spawn(self._probe(node), is_awaited=True)
            probe.add_done_callback(lambda _: self._probes.pop(node))
        return await asyncio.shield(self._probes[node])

    def blame(self, reader: str | None, source: str, may_be_crowded: bool = True) -> None:
        patience_s = crowd_s(self._scheduler.slots) if may_be_crowded else 0
        if trouble := self._health.blame(reader, source, time.monotonic(), patience_s):
            self.shun(trouble)
            if (
                reader
                and trouble.node not in self._health.shunned
                and time.monotonic() > self._next_search_at
            ):
                self._next_search_at = time.monotonic() + SPLIT_SEARCH_S
                self._session.spawn_unchecked(self._shun_side_of_split(reader, source))

    async def _shun_side_of_split(self, reader: str, source: str) -> None:
        for node in await self._session.node_links.smaller_side(reader, source):
            self.shun(Trouble(node, "it is on the smaller side of a split network", True, is_proven=True))

    def shun(self, trouble: Trouble) -> None:
        if (for_s := self._session.shunning.shun(trouble)) is None:
            return
        node = self._session.nodes[trouble.node]
        if trouble.is_silent:
            self._await_return(node)
        elif trouble.is_unreadable:
            self._scheduler.node_lost(node.id)
        for reader in self._health.cleared_by(node.id) if trouble.is_unreadable else ():
            self._session.shunning.take_back(reader, f"node {node.id} was at fault")
        self._changed()
        self._session.spawn(self._readmit(node, trouble, for_s))

    async def _probe(self, node: NodeInfo) -> bool:
        asking = self._session.spawn_unchecked(self._read_past_crowd(node))
        while not asking.done() and self._is_alive(node):
            await asyncio.wait([asking], timeout=NEWS_POLL_S)
        if asking.done() and not asking.exception():
            return True
        async for _ in attempts_async(DEATH_NEWS_S, NEWS_POLL_S):
            if not self._is_alive(node):
                return False
        self.shun(Trouble(node.id, "its store does not answer the program", True, is_silent=True))
        return False

    async def _read_nothing(self, node: NodeInfo) -> None:
        ask = partial(self._session.pool.ask, node.store_address, ReadRanges([]), SILENT_SOURCE_S)
        await outlasting_resets_async(ask, FEW_RESETS)

    async def _read_past_crowd(self, node: NodeInfo) -> None:
        """The driver's own dial may wait behind the executors'."""
        last_try_at = time.monotonic() + crowd_s(self._scheduler.slots) - SILENT_SOURCE_S
        while time.monotonic() < last_try_at and self._is_alive(node):
            with contextlib.suppress(Error):
                return await self._read_nothing(node)
            await asyncio.sleep(PORT_POLL_S)
        await self._read_nothing(node)

    def _is_alive(self, node: NodeInfo) -> bool:
        return self._session.nodes.get(node.id) == node

    def _await_return(self, node: NodeInfo) -> None:
        if node.id not in self._waits:
            self._health.note_absence(node.id, time.monotonic())
            self._waits[node.id] = self._session.spawn(self._wait_for(node))
        self._scheduler.node_lost(node.id, is_awaited=self._health.expects_return(node.id, time.monotonic()))

    async def _wait_for(self, node: NodeInfo) -> None:
        """A store lives in its process, so there is nothing to wait for once its port is closed."""
        try:
            async with asyncio.timeout(RETURN_S):
                while not await refuses(node.store_address, RETURN_S):
                    await asyncio.sleep(PORT_POLL_S)
        except TimeoutError:
            self._health.note_stayed_away(time.monotonic())
        del self._waits[node.id]
        self._stop_awaiting(node.id)

    def _stop_awaiting(self, node: str) -> None:
        self._scheduler.stop_awaiting(node)
        self._changed()

    async def _readmit(self, node: NodeInfo, trouble: Trouble, after_s: float) -> None:
        await asyncio.sleep(after_s)
        async for _ in attempts_async(math.inf, SLOW_LINK_RETRY_S if trouble.has_slow_link else RETRY_S):
            if self._health.shunned.get(node.id) is not trouble:
                return
            with contextlib.suppress(Error):
                await self._read_nothing(node)
                if not (trouble.has_slow_link and await self._session.slow_links.fault_of(node)):
                    await self.on_return(node.id, trouble)

    def _stop_work(self, trouble: Trouble) -> None:
        self._scheduler.stop_executors_on(trouble.node)
        self._changed()
