"""A pool of like leases: the program says how many it wants, and the controller grants and revokes."""

import asyncio
import secrets
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Literal

from drumline.wire.control_messages import LeasesChanged, WantLeases
from drumline.wire.nouns import Lease
from drumline.wire.rpc import Connection

if TYPE_CHECKING:
    from drumline.core.session import Session

GONE_LEASES_REMEMBERED = 4096


class LeasePool:
    """Use on the session's loop. `on_revoke` gives notice; a lease that is gone ends its worker."""

    def __init__(
        self,
        session: "Session",
        on_grant: Callable[[Lease], None],
        on_revoke: Callable[[Lease], None],
        slots: int,
        kind: Literal["batch", "actor"],
    ) -> None:
        self.id = secrets.token_hex(6)
        self._session, self._on_grant, self._on_revoke = session, on_grant, on_revoke
        self._slots, self._kind = slots, kind
        self._count = 0
        self._listed: dict[str, Lease] = {}  # As the controller last listed them.
        self._revoked: set[str] = set()
        self._released: set[str] = set()
        self._gone: deque[str] = deque(maxlen=GONE_LEASES_REMEMBERED)
        self._told: WantLeases | None = None
        self._closed = False

    def want(self, count: int) -> None:
        """Say how many leases to hold in all. Lowering it takes none back."""
        self._count = 0 if self._closed else count
        self.tell()

    def release(self, lease: Lease) -> None:
        """End a lease and its worker. Lower `want` first, or another is granted."""
        if lease.id in self._listed:
            self._released.add(lease.id)
        self._session.workers.stop(lease)

    def close(self) -> None:
        self._closed = True
        self.want(0)
        for lease in self._listed.values():
            self.release(lease)
        self._forget_if_finished()

    def tell(self, new_leader: Connection | None = None) -> None:
        avoid = self._session.workers.unreachable
        # A lease that cannot be stopped yet still counts at the controller, but does no work.
        stranded = sum(lease.node in avoid for lease in self._listed.values()) if avoid and self._count else 0
        caller, count = self._session.caller, self._count + stranded
        request = WantLeases(caller, self.id, self._kind, self._slots, count, sorted(avoid))
        if new_leader or request != self._told:
            self._told = request
            if connection := new_leader or self._session.leader_connection:
                connection.notify(request)

    def on_changed(self, change: LeasesChanged) -> None:
        before, self._listed = self._listed, {lease.id: lease for lease in change.leases}
        for lease in before.values():
            if lease.id not in self._listed:
                self._revoked.discard(lease.id)
                self._released.discard(lease.id)
                self._gone.append(lease.id)
                self._session.workers.on_lease_gone(lease)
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
            asyncio.get_running_loop().call_soon(self._session.lease_pools.pop, self.id, None)
