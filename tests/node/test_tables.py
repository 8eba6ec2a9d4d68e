import pytest

from drumline.node.attempts import UNANNOUNCED_JOB_S, Attempts
from drumline.node.leases import UNUSED_LEASE_S, LeaseTable
from drumline.protocol.types import Caller, Lease
from drumline.rpc.frames import FencedError

A, B = (Lease(id, Caller("j1", 0), "pool", "n0", 1, "gang") for id in "ab")


def test_a_groups_lease_waits_for_a_program_that_is_slow_to_send_its_class():
    table = LeaseTable()
    table.assign([A, Lease("group's", A.caller, "r1", "n0", 1, "gang", in_group=True)], now=0)
    assert table.expired(20) == ["a"]
    assert table.expired(1000) == ["a", "group's"]


def test_the_group_of_a_task_that_was_lost_before_its_first_actor_soon_ends():
    table = LeaseTable()
    table.assign([Lease("group's", A.caller, "r1", "n0", 1, "gang", in_group=True)], now=0)
    assert table.expired(30) == ["group's"]


def test_repeating_an_assignment_does_not_extend_a_reservation():
    table = LeaseTable()
    table.assign([A], now=0)
    table.assign([A, B], now=5)
    assert table.next_expiry() == UNUSED_LEASE_S
    assert table.expired(UNUSED_LEASE_S) == ["a"]
    table.use("a")
    assert table.expired(1000) == ["b"]


def test_an_ended_lease_is_remembered_until_the_controller_drops_it():
    table = LeaseTable()
    table.assign([A, B], now=0)
    table.end("a")
    assert table.assign([A], now=1) == (["b"], ["a"])
    assert table.held == {}
    assert table.assign([], now=2) == ([], [])
    assert not table.has_ended("a")


def test_a_job_that_outruns_its_announcement_is_kept_for_a_grace():
    attempts = Attempts()
    attempts.check(Caller("early", 0), now=0)
    attempts.check(Caller("unknown", 0), now=0)
    attempts.announce({})
    assert not attempts.forget_unannounced(UNANNOUNCED_JOB_S)
    assert attempts.jobs == {"early", "unknown"}
    attempts.announce({"early": 0})
    assert attempts.forget_unannounced(UNANNOUNCED_JOB_S + 1)
    assert attempts.jobs == {"early"}


def test_a_successor_fences_its_predecessor_before_the_controller_does():
    attempts = Attempts()
    attempts.announce({"j1": 0})
    attempts.check(Caller("j1", 1), now=0)
    attempts.announce({"j1": 0})
    with pytest.raises(FencedError):
        attempts.check(Caller("j1", 0), now=1)
