from unittest.mock import Mock

from drumline.protocol.control_messages import LeasesChanged
from drumline.protocol.types import Caller, Lease
from drumline.runtime.leases.leases import LeasePool


def test_a_lease_that_one_leader_ended_and_the_next_adopted_is_stopped_and_not_granted_again():
    session, granted = Mock(), []
    pool = LeasePool(session, granted.append, Mock(), 1, "batch")
    old, new = (Lease(id, Caller("j1", 0), pool.id, "n0", 1, "batch") for id in ("old", "new"))
    for leases in [old], [], [old, new]:
        pool.on_changed(LeasesChanged(pool.id, leases, []))
    assert granted == [old, new]
    session.workers.stop.assert_called_once_with(old)
