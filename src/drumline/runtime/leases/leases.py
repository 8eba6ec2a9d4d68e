"""A pool of identical leases: the program says how many it wants, and the controller grants and revokes."""

import asyncio
import secrets
from collections import deque
from collections.abc import Callable
from typing import Literal

from drumline.protocol.control_messages import LeasesChanged, WantLeases
from drumline.protocol.types import Lease
from drumline.rpc.connection import Connection
from drumline.runtime.leases.worker_links import WorkerLinks
from drumline.runtime.nodes.health import NodeHealth
from drumline.runtime.nodes.shunning import Shunning
from drumline.runtime.session.cluster_link import ClusterLink

GONE_LEASES_REMEMBERED = 4096


class LeasePool:
    """Identical leases, as many as the program wants and the cluster can spare. Safe on any thread.

    `on_revoke` gives notice that a lease will be taken back. A lease that is gone ends its worker.
    """

    def __init__(
        self,
        pools: "LeasePools",
        on_grant: Callable[[Lease], None],
        on_revoke: Callable[[Lease], None],
        slots: int,
        kind: Literal["batch", "actor"],
        memory: int = 0,
    ) -> None:
        self.id = secrets.token_hex(6)
        self._pools, self._cluster = pools, pools.cluster
        self._on_grant, self._on_revoke = on_grant, on_revoke
        self._slots, self._kind, self._memory = slots, kind, memory
        self._count = 0
        self._listed: dict[str, Lease] = {}  # As the controller last listed them.
        self._revoked: set[str] = set()
        self._released: set[str] = set()
        self._gone: deque[str] = deque(maxlen=GONE_LEASES_REMEMBERED)
        self._told: WantLeases | None = None
        self._closed = False

    def want(self, count: int) -> None:
        """Say how many leases to hold in all. Lowering it takes none back."""
        if not self._cluster.thread.is_current:
            return self._cluster.thread.call_soon(self.want, count)
        self._count = 0 if self._closed else count
        self.tell()

    def release(self, lease: Lease) -> None:
        """End a lease and its worker. Lower `want` first, or another is granted."""
        if not self._cluster.thread.is_current:
            return self._cluster.thread.call_soon(self.release, lease)
        if lease.id in self._listed:
            self._released.add(lease.id)
        self._pools.workers.stop(lease)

    def close(self) -> None:
        """End all of its leases."""
        if not self._cluster.thread.is_current:
            return self._cluster.thread.call_soon(self.close)
        self._closed = True
        self.want(0)
        for lease in self._listed.values():
            self.release(lease)
        self._forget_if_finished()

    @property
    def lacks_slots(self) -> bool:
        return bool(self._count) and not self._listed

    def tell(self, again: bool = False) -> None:
        avoid = self._pools.health.avoided
        # A lease that cannot be stopped yet still counts at the controller, but does no work.
        stranded = sum(lease.node in avoid for lease in self._listed.values()) if avoid and self._count else 0
        caller, count = self._cluster.caller, self._count + stranded
        request = WantLeases(caller, self.id, self._kind, self._slots, count, sorted(avoid), self._memory)
        if again or request != self._told:
            self._told = request
            self._cluster.tell_leader(request)

    def on_changed(self, change: LeasesChanged) -> None:
        before, self._listed = self._listed, {lease.id: lease for lease in change.leases}
        for lease in before.values():
            if lease.id not in self._listed:
                self._revoked.discard(lease.id)
                self._released.discard(lease.id)
                self._gone.append(lease.id)
                self._pools.workers.on_lease_gone(lease)
        for lease in change.leases:
            if lease.id not in before:
                # A new leader lists a lease again if the last one's order to end it never reached its node.
                if self._closed or lease.id in self._gone:
                    self.release(lease)
                else:
                    self._on_grant(lease)
        self._revoke(change.revoked)
        self._forget_if_finished()

    def revoke_all(self) -> None:
        """Have the holder give every lease up once its worker is idle, as if the controller had asked."""
        self._revoke(list(self._listed))

    def _revoke(self, lease_ids: list[str]) -> None:
        for lease_id in lease_ids:
            if lease_id in self._listed and lease_id not in self._revoked and lease_id not in self._released:
                self._revoked.add(lease_id)
                self._on_revoke(self._listed[lease_id])

    def _forget_if_finished(self) -> None:
        if self._closed and not self._listed:
            asyncio.get_running_loop().call_soon(self._pools.open.pop, self.id, None)


class LeasePools:
    """A session's pools. It keeps each new leader told of what they want, and of the nodes to avoid."""

    def __init__(
        self, cluster: ClusterLink, health: NodeHealth, shunning: Shunning, workers: WorkerLinks
    ) -> None:
        self.cluster, self.health, self.shunning, self.workers = cluster, health, shunning, workers
        self.open: dict[str, LeasePool] = {}
        cluster.routes.add(LeasesChanged, self._on_changed)
        cluster.on_new_leader.append(lambda: self._tell(again=True))
        health.on_change.append(self._tell)

    def add(
        self,
        on_grant: Callable[[Lease], None],
        on_revoke: Callable[[Lease], None],
        slots: int = 1,
        kind: Literal["batch", "actor"] = "batch",
        memory: int = 0,
    ) -> LeasePool:
        pool = LeasePool(self, on_grant, on_revoke, slots, kind, memory)
        self.open[pool.id] = pool
        return pool

    def _tell(self, again: bool = False) -> None:
        for pool in list(self.open.values()):
            pool.tell(again)

    def _on_changed(self, _: Connection, change: LeasesChanged) -> None:
        if change.pool in self.open:
            return self.open[change.pool].on_changed(change)
        for lease in change.leases:  # Granted while its pool was closing.
            self.workers.stop(lease)
