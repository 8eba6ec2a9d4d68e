"""Tells a slow link from a busy one, by timing it beside two others. See journal/sick-nodes.md."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable

from drumline.errors import Error
from drumline.protocol.health_messages import LINK_TEST_S, LinkIsBusy, LinkTime, TimeLink
from drumline.protocol.types import NodeInfo
from drumline.rpc.sockets import split_address
from drumline.runtime.nodes.health import NodeHealth, Trouble
from drumline.runtime.session.cluster_link import ClusterLink

TIMES_SLOWER = 8
# In a shuffle every link is busy. Once one has passed, those that carry at least half as much are not timed.
PASSED_FOR_S = 60.0
TEST_TIMEOUT_S = 30.0
LASTING_S = 10.0  # Shunning loses its outputs, so a slow link is timed again after so long.


class SlowLinks:
    """Times one node at a time, and first the one that sends least."""

    def __init__(self, cluster: ClusterLink, health: NodeHealth) -> None:
        self._cluster, self._health = cluster, health
        self.on_slow: Callable[[Trouble], None] | None = None  # Set by whoever can make its outputs again.
        self._busy: dict[str, float] = {}  # Bytes a second, by each node that has yet to be timed.
        self._passed_bytes_per_s, self._passed_at = 0.0, -math.inf
        self._doubted: set[str] = set()  # Found slow once.
        self._is_timing = False
        cluster.routes.add(LinkIsBusy, lambda _, notice: self._on_busy(notice))

    @property
    def is_timing(self) -> bool:
        return self._is_timing or bool(self._doubted)

    async def fault_of(self, node: NodeInfo) -> str | None:
        """None unless the node is slow towards two others, which are quick between themselves."""
        barred = {node.id, *self._health.avoided}
        others = [each for each in self._cluster.nodes.values() if each.id not in barred]
        by_host = {split_address(each.address)[0]: each for each in others}
        by_host.pop(split_address(node.address)[0], None)  # Nodes with one address have no link between them.
        if len(by_host) < 2:
            return None
        one, other = random.sample(list(by_host.values()), 2)
        if (own := await self._time(node, one)).seconds < LINK_TEST_S:
            return None
        usual = (await self._time(other, one)).bytes_per_s
        if TIMES_SLOWER * own.bytes_per_s > usual:
            return None
        if TIMES_SLOWER * (await self._time(node, other)).bytes_per_s > usual:
            return None
        return f"its link is slow, with {_mbit(own.bytes_per_s)} Mbit/s against {_mbit(usual)}"

    def _on_busy(self, notice: LinkIsBusy) -> None:
        if self.on_slow:
            self._busy[notice.node] = notice.bytes_per_s
            if not self._is_timing:
                self._is_timing = True
                self._cluster.spawn(self._time_all(self.on_slow))

    async def _time_all(self, on_slow: Callable[[Trouble], None]) -> None:
        while self._busy:
            sends = self._busy.pop(id := min(self._busy, key=self._busy.__getitem__))
            is_usual = (
                time.monotonic() - self._passed_at < PASSED_FOR_S and 2 * sends >= self._passed_bytes_per_s
            )
            if is_usual or id in self._doubted:
                continue
            if self._health.is_unreadable(id) or not (node := self._cluster.nodes.get(id)):
                continue
            with contextlib.suppress(Error, TimeoutError):  # A node that is out of reach is another matter.
                if await self.fault_of(node):
                    self._doubted.add(id)
                    self._cluster.spawn(self._time_again(node, on_slow))
                else:
                    self._passed_bytes_per_s, self._passed_at = sends, time.monotonic()
        self._is_timing = False

    async def _time_again(self, node: NodeInfo, on_slow: Callable[[Trouble], None]) -> None:
        await asyncio.sleep(LASTING_S)
        with contextlib.suppress(Error, TimeoutError):
            if self._cluster.nodes.get(node.id) == node and (cause := await self.fault_of(node)):
                on_slow(Trouble(node.id, cause, True, has_slow_link=True))
        self._doubted.discard(node.id)

    async def _time(self, node: NodeInfo, to: NodeInfo) -> LinkTime:
        async with asyncio.timeout(TEST_TIMEOUT_S):
            return await self._cluster.pool.call(node.address, TimeLink(to.store_address))


def _mbit(bytes_per_s: float) -> str:
    return f"{bytes_per_s * 8 / 1e6:,.1f}"
