"""Connections to the nodes that a program uses, probed so that it learns which links are down."""

import asyncio
import weakref
from collections.abc import Callable
from functools import partial

from drumline.protocol.node_messages import Echo
from drumline.protocol.types import NodeInfo
from drumline.rpc.connection import Connection, connect
from drumline.rpc.frames import ConnectionLostError, R, Request
from drumline.rpc.retry import every, outlasting_resets_async
from drumline.runtime.nodes.health import NodeHealth
from drumline.runtime.session.cluster_link import ClusterLink

PROBE_INTERVAL_S = 2.0
SILENT_PROBES = 4
RETRY_INTERVAL_S = 1.0
MOST_RESETS = 100  # In a row, with no answer between them.


class NodeLinks:
    def __init__(self, cluster: ClusterLink, health: NodeHealth) -> None:
        self._cluster, self._health = cluster, health
        self.on_lost: list[Callable[[str, str], None]] = []  # Given the node and why.
        self.on_reset: list[Callable[[str], None]] = []  # Given the node, which is being dialled again.
        self._openings: dict[str, asyncio.Task[Connection | None]] = {}
        self._answering, self._silent = weakref.WeakSet[Connection](), weakref.WeakSet[Connection]()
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

    async def answers(self, node_id: str) -> bool:
        try:
            await outlasting_resets_async(partial(self.call, node_id, Echo()), MOST_RESETS)
        except ConnectionLostError:
            return False
        return True

    async def check_link(self, pair: tuple[str, str]) -> None:
        """Workers on these nodes could not talk. If the nodes cannot either, watch for the link's repair."""
        self._health.note_broken_link(pair)
        if pair not in self._health.links_down and await self._is_down(pair):
            self._health.set_link_down(pair, True)
            self._cluster.spawn(self._await_repair(pair))

    async def smaller_side(self, one: str, other: str) -> list[str]:
        """Of a split between these two. There is one only if every node is in reach of just one of them."""
        if not await self._is_down((one, other)):
            return []
        nodes, sides = sorted(self._cluster.nodes), []
        probes = (asyncio.gather(*(self._is_down((end, node)) for node in nodes)) for end in (one, other))
        for are_down in await asyncio.gather(*probes):
            sides.append([node for node, is_down in zip(nodes, are_down, strict=True) if not is_down])
        is_split = sorted(sides[0] + sides[1]) == nodes
        return min(sides, key=lambda side: (len(side), side)) if is_split else []

    def close(self) -> None:
        for node_id in list(self._openings):
            self._drop(node_id, "the program ended")

    async def _is_down(self, pair: tuple[str, str]) -> bool:
        """A link to a dead node is not: the controller deals with that."""
        nodes = self._cluster.nodes
        try:
            if pair[1] in nodes:
                await self.call(pair[0], Echo(b"", via=nodes[pair[1]].address))
        except ConnectionLostError:
            return all(node in nodes for node in pair)
        return False

    async def _await_repair(self, pair: tuple[str, str]) -> None:
        async for _ in every(RETRY_INTERVAL_S):
            if not await self._is_down(pair):
                return self._health.set_link_down(pair, False)

    async def _open(self, node: NodeInfo, unanswered: int = 0) -> Connection | None:
        opening = asyncio.current_task()

        def on_lost() -> None:
            if self._openings.get(node.id) is opening:
                self._drop(node.id, "its machine is out of reach")
                self._cluster.pool.drop(node.address)
                self._health.set_reachable(node.id, False)
                asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self.watch, node.id)

        try:
            dial = partial(connect, node.address, self._cluster.key, self._cluster.routes)
            connection = await outlasting_resets_async(dial, MOST_RESETS)
        except ConnectionLostError:
            asyncio.get_running_loop().call_soon(on_lost)
            return None

        def on_close() -> None:
            """A reset is no loss. But a link that never gets to answer, or has fallen silent, is lost."""
            resets = 0 if connection in self._answering else unanswered + 1
            if (
                self._openings.get(node.id) is opening
                and resets < MOST_RESETS
                and connection not in self._silent
            ):
                self._openings[node.id] = self._cluster.spawn(self._open(node, resets))
                for callback in self.on_reset:
                    callback(node.id)
            else:
                on_lost()

        connection.on_close(on_close)
        self._cluster.spawn(self._probe(node.id, connection))
        return connection

    async def _probe(self, node_id: str, connection: Connection) -> None:
        """Count missed probes, not seconds, so that a pause of this process is not taken for the node's."""

        def on_answer(answer: asyncio.Future[bytes]) -> None:
            if not answer.exception() and not connection.closed:
                self._answering.add(connection)
                self._health.set_reachable(node_id, True)

        while not connection.closed:
            (answer := connection.call(Echo())).add_done_callback(on_answer)
            silent = 0
            while silent < SILENT_PROBES:
                before = connection.received_bytes  # The answer may queue behind workers' output.
                await asyncio.sleep(PROBE_INTERVAL_S)
                if answer.done():
                    break
                silent = silent + 1 if connection.received_bytes == before else 0
            else:
                self._silent.add(connection)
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
