"""Leases that a program holds itself, to start actors on: pools that can be preempted, and groups."""

from collections.abc import Callable
from datetime import timedelta

from drumline.protocol.types import Lease
from drumline.runtime.arguments import seconds, whole_number
from drumline.runtime.leases.groups import Group
from drumline.runtime.leases.leases import LeasePool
from drumline.runtime.session.connecting import current_session


def lease_pool(
    on_grant: Callable[[Lease], None], on_revoke: Callable[[Lease], None], *, slots: int = 1
) -> LeasePool:
    """Return a pool of leases that share the cluster fairly with other batch work. `want` sets its size.

    The callbacks run on Drumline's own thread, and must not block. After `on_revoke`, a lease is taken back
    within seconds, and its actor ends.
    """
    return current_session().lease_pools.add(on_grant, on_revoke, whole_number(slots, "slots", 0))


def reserve(count: int, *, slots: int = 1, timeout: float | timedelta | None = None) -> Group:
    """Wait for `count` leases of `slots` slots each, and take all of them or none.

    Raises `GangRefusedError` if they are not free within `timeout` seconds, or without one can never fit.
    """
    size = whole_number(count, "count", 1), whole_number(slots, "slots", 1)
    return Group(current_session(), *size, None if timeout is None else seconds(timeout, "timeout"))
