"""A program's part in a drain: it moves what it has on the draining nodes, and says what remains."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator

from drumline.protocol.drain_messages import EndProgram, Vacate, Vacating
from drumline.protocol.types import NodeInfo
from drumline.runtime.session.cluster_link import ClusterLink

# Called twice a second during a drain, and once after it. It adds to the report what it has yet to move.
Mover = Callable[[Vacating], None]


class Drains:
    def __init__(self, cluster: ClusterLink) -> None:
        self._cluster = cluster
        self.nodes: frozenset[str] = frozenset()
        self._hung: list[str] = []
        self.with_values: set[str] = set()  # The nodes whose values are being moved. Rows wait for those.
        self.movers: list[Mover] = []
        cluster.routes.add(Vacate, lambda _, notice: self._on_notice(notice))
        cluster.routes.add(EndProgram, lambda *_: os.kill(os.getpid(), signal.SIGKILL))

    @contextlib.contextmanager
    def moving(self, mover: Mover) -> Iterator[None]:
        self.movers.append(mover)
        try:
            yield
        finally:
            self.movers.remove(mover)

    def staying(self) -> list[NodeInfo]:
        return [node for node in list(self._cluster.nodes.values()) if node.id not in self.nodes]

    def targets(self) -> list[NodeInfo]:
        """The staying nodes. A copy to one whose disk hangs could outlast the drain."""
        return [node for node in self.staying() if node.id not in self._hung] or self.staying()

    def checkpoint_holders(self) -> list[NodeInfo]:
        """The staying nodes, unless a checkpoint needs a draining one to be on two machines."""
        staying, live = self.staying(), list(self._cluster.nodes.values())
        is_apart = len({node.host for node in staying}) >= min(2, len({node.host for node in live}))
        return staying if len(staying) >= 2 and is_apart else live

    def _on_notice(self, notice: Vacate) -> None:
        if not (notice.nodes or self.nodes):
            return
        self.nodes, self._hung = frozenset(notice.nodes), notice.hung if notice.nodes else []
        report = Vacating(notice.round, [], {})
        for mover in self.movers:
            mover(report)
        self._cluster.tell_leader(report)
