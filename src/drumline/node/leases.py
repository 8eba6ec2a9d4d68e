"""Which leases a node holds. No I/O: time arrives as an argument, and the caller acts on the results."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from drumline.protocol.types import Lease

UNUSED_LEASE_S = 10.0
UNUSED_GROUP_LEASE_S = 30.0  # A large program's code is read again for the class of its first actor.


class Reassignment(NamedTuple):
    withdrawn: list[str]  # Their workers must end.
    already_ended: list[str]  # The controller has not heard yet.


class LeaseTable:
    def __init__(self) -> None:
        self.held: dict[str, Lease] = {}
        self.retired: set[str] = set()  # Held without slots. Only the controller ends these.
        self._expiry_times: dict[str, float] = {}  # Of the leases that have no worker yet.
        self._ended: set[str] = set()  # Kept until the controller stops assigning them.

    def assign(self, leases: Iterable[Lease], now: float) -> Reassignment:
        assigned = {lease.id: lease for lease in leases}
        withdrawn = [lease_id for lease_id in self.held if lease_id not in assigned]
        for lease_id in withdrawn:
            self.end(lease_id)
        self._ended &= assigned.keys()
        for lease_id, lease in assigned.items():
            if lease_id not in self.held and lease_id not in self._ended:
                self.held[lease_id] = lease
                self._expiry_times[lease_id] = now + (
                    UNUSED_GROUP_LEASE_S if lease.in_group else UNUSED_LEASE_S
                )
        return Reassignment(withdrawn, sorted(self._ended))

    def use(self, lease_id: str) -> None:
        self._expiry_times.pop(lease_id, None)

    def retire(self, lease: Lease) -> None:
        self.held[lease.id] = replace(lease, slots=0)
        self.retired.add(lease.id)

    def end(self, lease_id: str) -> None:
        self.retired.discard(lease_id)
        self.held.pop(lease_id, None)
        self._expiry_times.pop(lease_id, None)
        self._ended.add(lease_id)

    def has_ended(self, lease_id: str) -> bool:
        return lease_id in self._ended

    def next_expiry(self) -> float | None:
        return min(self._expiry_times.values(), default=None)

    def expired(self, now: float) -> list[str]:
        return [lease_id for lease_id, expiry in self._expiry_times.items() if expiry <= now]
