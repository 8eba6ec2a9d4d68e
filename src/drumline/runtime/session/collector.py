"""Deletes objects from the nodes' stores, and keeps trying for as long as a node is alive or may return."""

import asyncio

from drumline.errors import Error
from drumline.protocol.store_messages import DeleteObjects
from drumline.protocol.types import NodeInfo
from drumline.runtime.session.cluster_link import ClusterLink

RETRY_INTERVAL_S = 1.0


class ObjectCollector:
    def __init__(self, cluster: ClusterLink) -> None:
        self._cluster = cluster
        self._unsent: dict[str, DeleteObjects] = {}  # By node.
        self._visiting: set[str] = set()
        cluster.on_nodes(self._on_nodes)

    def delete(self, node_id: str, names: list[str], groups: list[str] | None = None) -> None:
        request = self._unsent.setdefault(node_id, DeleteObjects(self._cluster.caller, [], []))
        request.names.extend(names)
        request.groups.extend(groups or ())
        self._visit_soon(node_id)

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in joined:
            self._visit_soon(node.id)

    def _visit_soon(self, node_id: str) -> None:
        if node_id in self._unsent and node_id not in self._visiting:
            self._visiting.add(node_id)
            self._cluster.spawn(self._visit(node_id))

    async def _visit(self, node_id: str) -> None:
        while (node := self._cluster.nodes.get(node_id)) and (request := self._unsent.pop(node_id, None)):
            try:
                await self._cluster.pool.call(node.address, request)
            except Error:
                self.delete(node_id, request.names, request.groups)
                await asyncio.sleep(RETRY_INTERVAL_S)
        self._visiting.discard(node_id)
