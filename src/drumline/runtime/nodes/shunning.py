"""Carries out what `NodeHealth` decides. See journal/sick-nodes.md."""

import contextlib
import time
from collections.abc import Callable
from typing import Literal

from drumline.errors import Error
from drumline.protocol.health_messages import HasRoom, NodeIsFull, NoteHealth
from drumline.protocol.store_messages import FULL_DISK_TIMEOUT_S, SILENT_SOURCE_S
from drumline.protocol.types import NodeInfo
from drumline.rpc.retry import attempts_async
from drumline.runtime.nodes.drains import Drains
from drumline.runtime.nodes.health import NodeHealth, Trouble
from drumline.runtime.session.cluster_link import ClusterLink

LOOK_S = 1.0
# Each time that a node fills up, its running tasks are lost. So it returns later each time, but before the
# last node's producers would give up.
SOONEST_SHARE, SOONEST_AT_MOST_S = 1 / 8, FULL_DISK_TIMEOUT_S / 2
AMPLE_SHARE = 1 / 16  # While most nodes have room, it needs room for many objects of this share of its store.


class Shunning:
    """The one place where a program shuns a node and takes it back. It tells the leader of both."""

    def __init__(self, cluster: ClusterLink, health: NodeHealth, drains: Drains) -> None:
        self._cluster, self._health, self._drains = cluster, health, drains
        self.on_shun: list[Callable[[Trouble], None]] = []
        self.on_full: list[Callable[[str], None]] = []  # Called again and again while a worker waits there.
        cluster.routes.add(NodeIsFull, lambda _, notice: self._on_full(notice))
        cluster.on_new_leader.append(self._tell_again)

    def shun(self, trouble: Trouble) -> float | None:
        """Returns for how long, or None if it cannot be spared. The caller takes it back."""
        nodes = [node.id for node in self._drains.staying() if node.slots and node.id != trouble.node]
        nodes += [trouble.node] if trouble.node in self._cluster.nodes else []
        if (for_s := self._health.shun(trouble, nodes, time.monotonic())) is not None:
            self._note("node shunned", trouble.node, trouble.cause)
            for callback in self.on_shun:
                callback(trouble)
        return for_s

    def rest(self, trouble: Trouble) -> None:
        """Shun a node whose store can still be read, and later give it another trial."""
        if trouble.node not in self._health.shunned and (for_s := self.shun(trouble)) is not None:
            self._cluster.spawn(self._end_rest(self._cluster.nodes[trouble.node], trouble, for_s))

    def take_back(self, node: str, why: str) -> None:
        self._health.take_back(node)
        self._note("node taken back", node, why)

    def _on_full(self, notice: NodeIsFull) -> None:
        self.rest(Trouble(notice.node, "its store and its disk are full", False, lacks_bytes=notice.size))
        for callback in self.on_full:
            callback(notice.node)

    async def _end_rest(self, node: NodeInfo, trouble: Trouble, for_s: float) -> None:
        why = "it gets another trial"
        soonest = time.monotonic() + min(for_s * SOONEST_SHARE, SOONEST_AT_MOST_S)
        async for _ in attempts_async(for_s, LOOK_S):
            if self._health.shunned.get(node.id) is not trouble:
                return
            if all(each.id in self._health.avoided for each in self._drains.staying() if each.slots):
                why = "no other node is left"
                break
            if trouble.lacks_bytes is None or time.monotonic() < soonest:
                continue
            if await self._has_room(node, trouble.lacks_bytes):
                why = "it has room again"
                break
        if self._health.shunned.get(node.id) is trouble:
            self.take_back(node.id, why)

    async def _has_room(self, node: NodeInfo, size: int) -> bool:
        """Once most nodes are full, a little is enough. The last would otherwise fail the job."""
        if for_many := 2 * len(self._health.shunned) < sum(bool(e.slots) for e in self._drains.staying()):
            size = max(size, int(node.store_capacity * AMPLE_SHARE))
        with contextlib.suppress(Error):
            return await self._cluster.pool.ask(node.address, HasRoom(size, for_many), SILENT_SOURCE_S)
        return False

    def _tell_again(self) -> None:
        for trouble in self._health.shunned.values():
            self._note("node shunned", trouble.node, trouble.cause)

    def _note(self, kind: Literal["node shunned", "node taken back"], node: str, text: str) -> None:
        self._cluster.tell_leader(NoteHealth(self._cluster.caller, kind, node, text))
