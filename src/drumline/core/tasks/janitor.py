"""Deletes freed values from the node that made them, and from the nodes that fetched a copy."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING

from drumline.core.tasks.messages import Stored, Value
from drumline.errors import Error
from drumline.wire.nouns import NodeInfo
from drumline.wire.rpc import spawn
from drumline.wire.store_messages import DeleteObjects

if TYPE_CHECKING:
    from drumline.core.session import Session

RETRY_INTERVAL_S = 1.0


class Janitor:
    def __init__(self, session: "Session") -> None:
        self._session = session
        self._readers: defaultdict[str, set[str]] = defaultdict(set)
        self._doomed: defaultdict[str, list[str]] = defaultdict(list)  # By node; a dead one may return.
        self._visiting: set[str] = set()
        session.on_nodes(self._on_nodes)

    def note_reader(self, node_id: str, values: Iterable[Value | None]) -> None:
        for value in values:
            if value and value.stored:
                self._readers[value.stored.name].add(node_id)

    def delete(self, garbage: list[Stored]) -> None:
        for stored in garbage:
            for node_id in self._readers.pop(stored.name, set()) | {stored.node}:
                self._doomed[node_id].append(stored.name)
                self._visit_soon(node_id)

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        for node in joined:
            self._visit_soon(node.id)

    def _visit_soon(self, node_id: str) -> None:
        if node_id in self._doomed and node_id not in self._visiting:
            self._visiting.add(node_id)
            spawn(self._visit(node_id))

    async def _visit(self, node_id: str) -> None:
        session = self._session
        while (node := session.nodes.get(node_id)) and (names := self._doomed.pop(node_id, None)):
            try:
                await session.pool.call(node.address, DeleteObjects(session.caller, names))
            except Error:
                self._doomed[node_id] += names
                await asyncio.sleep(RETRY_INTERVAL_S)
        self._visiting.discard(node_id)
