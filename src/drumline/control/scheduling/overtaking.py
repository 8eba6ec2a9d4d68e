"""Which slots a waiting gang may count on, when it holds other requests back.

It must not count on a holder that may be waiting for one of those requests: both would wait for ever.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from drumline.control.scheduling.slots import HeldLease, Machine

# A holder that may be waiting is counted on while its age is below this share of the gang's wait.
# So it is held back for a bounded time, and a stream of such holders cannot shut the gang out.
YOUNG = 0.25


def coming_free(
    leases: Iterable[HeldLease], queued: Mapping[str, bool], waited_s: float, now: float
) -> tuple[Counter[Machine], Counter[Machine]]:
    """The slots of gangs, and those of actors, that are expected to end without further grants.

    `queued` has the jobs that have a gang in the queue, and whether a worker asked for one of them.
    """
    firm = [held for held in leases if held.lease.kind != "batch" and held.slots]
    lending = {held.lease.pool for held in firm if held.lent}
    gangs: Counter[Machine] = Counter()
    actors: Counter[Machine] = Counter()
    for held in firm:
        lease = held.lease
        if lease.kind == "actor" or lease.in_group:  # Its job may wait for any other, such as its child's.
            may_wait = True
        else:  # Training ends by itself, unless a member waits for a gang of its own.
            may_wait = queued.get(lease.caller.job, False) and lease.pool in lending
        if not may_wait or now - held.granted_at < YOUNG * waited_s:
            (actors if lease.kind == "actor" else gangs)[held.machine] += held.slots
    return gangs, actors
