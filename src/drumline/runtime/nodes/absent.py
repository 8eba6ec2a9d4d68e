"""The dead nodes that a job still waits for."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable

from drumline.errors import Error
from drumline.protocol.control_messages import ListNodes
from drumline.protocol.types import NodeInfo
from drumline.runtime.session.cluster_link import ClusterLink

RETURN_S, LOOK_S = 300.0, 3.0


class AbsentNodes:
    """Each counts until it returns, an operator removes it, or `RETURN_S` have passed."""

    def __init__(self, cluster: ClusterLink, on_given_up: Callable[[], None]) -> None:
        self._cluster, self._on_given_up = cluster, on_given_up
        self._since: dict[str, tuple[NodeInfo, float]] = {}
        self._is_watching = False

    @property
    def nodes(self) -> list[NodeInfo]:
        return [node for node, _ in self._since.values() if node.id not in self._cluster.nodes]

    def add(self, nodes: Iterable[NodeInfo]) -> None:
        self._since |= {
            node.id: (node, time.monotonic()) for node in nodes if node.id not in self._cluster.nodes
        }
        if self._since and not self._is_watching:
            self._is_watching = True
            self._cluster.spawn_unchecked(self._watch())

    async def _watch(self) -> None:
        with contextlib.suppress(Error):  # The job is over.
            while self._since:
                await asyncio.sleep(LOOK_S)
                kept = {node.id for node in await self._cluster.leader.call(ListNodes(with_absent=True))}
                self._since = {
                    id: (node, since)
                    for id, (node, since) in self._since.items()
                    if id in kept and id not in self._cluster.nodes and time.monotonic() - since < RETURN_S
                }
                self._on_given_up()
        self._is_watching = False
