"""Connections to the nodes that a program uses, probed so that it learns when it is cut off from one."""

import asyncio
from collections.abc import Callable

from drumline.protocol.store_messages import ListObjects
from drumline.protocol.types import NodeInfo
from drumline.rpc.connection import Connection, connect, may_go_unread
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.runtime.cluster_link import ClusterLink
from drumline.runtime.node_health import NodeHealth

PROBE_INTERVAL_S = 2.0
SILENT_PROBES = 4
RETRY_INTERVAL_S = 1.0


class NodeLinks:
    def __init__(self, cluster: ClusterLink, health: NodeHealth) -> None:
        self._cluster, self._health = cluster, health
        self.on_lost: list[Callable[[str, str], None]] = []  # Given the node and why.
        self._openings: dict[str, asyncio.Task[Connection | None]] = {}
        cluster.on_nodes(self._on_nodes)

    def watch(self, node_id: str) -> None:
        if node_id not in self._openings and (node := self._cluster.nodes.get(node_id)):
            self._openings[node_id] = self._cluster.spawn(self._open(node))

    async def call(self, node_id: str, request: Request[R]) -> R:
        """Raises `ConnectionLostError` if the node is dead or out of reach."""
        self.watch(node_id)
        opening = self._openings.get(node_id)
        if opening and not opening.done():
            await asyncio.wait([opening])
        if opening is None or opening.cancelled() or (connection := opening.result()) is None:
            raise ConnectionLostError(f"node {node_id} is out of reach")
        return await connection.call(request)

    def close(self) -> None:
        for node_id in list(self._openings):
            self._drop(node_id, "the program ended")

    async def _open(self, node: NodeInfo) -> Connection | None:
        opening = asyncio.current_task()

        def on_lost() -> None:
            if self._openings.get(node.id) is opening:
                self._drop(node.id, "its machine is out of reach")
                self._health.set_reachable(node.id, False)
                asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self.watch, node.id)

        try:
            connection = await connect(node.address, self._cluster.key, self._cluster.routes)
        except ConnectionLostError:
            asyncio.get_running_loop().call_soon(on_lost)
            return None
        connection.on_close(on_lost)
        self._cluster.spawn(self._probe(connection))
        self._health.set_reachable(node.id, True)
        return connection

    async def _probe(self, connection: Connection) -> None:
        """Count missed probes, not seconds, so that a pause of this process is not taken for the node's."""
        while not connection.closed:
            answer = may_go_unread(connection.call(ListObjects(f"{self._cluster.caller.job}/probe")))
            for _ in range(SILENT_PROBES):
                await asyncio.sleep(PROBE_INTERVAL_S)
                if answer.done():
                    break
            else:
                connection.abort()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in died:
            self._drop(node.id, "its machine was lost")
            self._health.note_death(node.id)

    def _drop(self, node_id: str, why: str) -> None:
        opening = self._openings.pop(node_id, None)
        if opening and not opening.cancel() and not opening.cancelled() and (connection := opening.result()):
            connection.abort()
        for callback in self.on_lost:
            callback(node_id, why)
