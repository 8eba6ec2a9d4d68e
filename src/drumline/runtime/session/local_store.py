"""The node whose store a driver uses, and the move to another when that one goes."""

import os
import threading
import time
import zlib
from collections.abc import Callable
from typing import TypeVar

from drumline.errors import ClusterUnavailableError
from drumline.protocol.control_messages import NODE_RETURN_S
from drumline.protocol.store_messages import ClientGoneError
from drumline.protocol.types import NodeInfo
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.retry import attempts
from drumline.rpc.sockets import LOOPBACK, split_address
from drumline.runtime.nodes.drains import Drains
from drumline.runtime.nodes.health import NodeHealth
from drumline.runtime.nodes.links import NodeLinks
from drumline.runtime.session.cluster_link import ClusterLink
from drumline.storage.object_client import Store

T = TypeVar("T")

LEAST_WAIT_S = 30.0  # However near the caller's deadline is.
RETRY_INTERVAL_S = 0.1


class LocalStore:
    def __init__(self, cluster: ClusterLink, health: NodeHealth, links: NodeLinks, drains: Drains) -> None:
        self._cluster, self._health, self._links, self._drains = cluster, health, links, drains
        self._drained: list[Store] = []  # They stay open, since values that were read may still map them.
        self.host = LOOPBACK  # The driver's address, once it has one.
        self._open: tuple[NodeInfo, Store] | None = None
        self._opening = threading.Lock()
        self._in_use: list[str] = []
        self._used: set[str] = set()
        cluster.on_nodes(lambda joined, died: self.leave_if_lost())
        health.on_change.append(self.leave_if_lost)

    def node(self) -> NodeInfo | None:
        """The node in use, or the one that would be: the driver's own, or else one on its machine."""
        if opened := self._open:
            return opened[0]
        nodes = [node for node in list(self._cluster.nodes.values()) if self._is_usable(node)]
        nodes = [node for node in nodes if node.id not in self._drains.nodes] or nodes
        here = (LOOPBACK, self.host)
        own = [node for node in nodes if node.id == os.environ.get("DRUMLINE_NODE")]
        near = own or [node for node in nodes if split_address(node.address)[0] in here] or nodes
        return near[zlib.crc32(self._cluster.caller.job.encode()) % len(near)] if near else None

    def use(self, action: Callable[[NodeInfo, Store], T], deadline: float | None = None) -> T:
        """Blocks while no store is in reach. If the node goes, the action is repeated on another."""
        left_s = NODE_RETURN_S if deadline is None else max(deadline - time.monotonic(), LEAST_WAIT_S)
        for _ in attempts(min(left_s, NODE_RETURN_S), RETRY_INTERVAL_S):
            try:
                node, store = self._connect()
                self._in_use.append(node.id)
                try:
                    return action(node, store)
                except ClientGoneError as error:
                    if self._open == (node, store):
                        self._leave()
                    problem = str(error)
                finally:
                    self._used.add(node.id)
                    self._in_use.remove(node.id)
            except ConnectionLostError as error:
                problem = str(error)
        raise ClusterUnavailableError(f"no node's store is in reach: {problem}")

    def take_used(self) -> set[str]:
        """The nodes used since the last call, whose newest values the task manager may not know."""
        in_use, used, self._used = set(self._in_use), self._used, set()
        return in_use | used

    def _connect(self) -> tuple[NodeInfo, Store]:
        cluster = self._cluster
        with self._opening:
            is_draining = (opened := self._open) and opened[0].id in self._drains.nodes
            if opened and is_draining and any(map(self._is_usable, self._drains.staying())):
                self._drained.append(opened[1])
                self._open = None
            while (opened := self._open) is None:
                if cluster.thread.failure:
                    raise cluster.thread.fresh_failure()
                if (node := self.node()) is None:
                    raise ConnectionLostError("the cluster has no live node")
                cluster.thread.loop.call_soon_threadsafe(self._links.watch, node.id)
                self._open = node, Store(node, cluster.key, cluster.caller)
                self.leave_if_lost()
        return opened

    def leave_if_lost(self) -> None:
        if (opened := self._open) and not self._is_usable(opened[0]):
            self._leave()

    def close(self) -> None:
        self._leave()
        while self._drained:
            self._drained.pop().close()

    def _leave(self) -> None:
        """Calls that are stuck on the node fail."""
        opened, self._open = self._open, None
        if opened:
            opened[1].close()

    def _is_usable(self, node: NodeInfo) -> bool:
        return self._cluster.nodes.get(node.id) == node and node.id not in self._health.unreachable
