"""A new leader starts no successor while a paused node may still hold a lease from the last one."""

import pytest

from drumline.control.machine.effects import Disconnected
from drumline.control.nodes.membership import SILENCE_S
from drumline.protocol.control_messages import MIN_WARD_LEASE_S
from tests.control.harness import Bench


def be_late(bench, id):
    """It is put up with, and makes every lease longer. Returns the shortest of those."""
    for seconds in 1, 1.5, 2, 3, 4, 5:
        bench.nodes[id].is_silent = True
        bench.wait(seconds)
        bench.nodes[id].is_silent = False
        bench.wait(0.5)
    bench.wait(1)
    live = bench.machine._membership.live
    assert len(live) == len(bench.nodes)
    return min(max(member.ward_leases_s) for member in live.values())


def start(bench, who):
    """Returns its node, and a function that says whether a successor has begun."""
    program = bench.submitted() if who == "program" else bench.program()
    if who == "member":
        program.admit(run := program.open_run(1)).result()
    [home] = [id for id, node in bench.nodes.items() if node.drivers or node.leases]

    def has_successor():
        if who == "member":
            program.reconnect(), program.admit(run, after=0)
        return any(node.drivers or node.leases for id, node in bench.nodes.items() if id != home)

    return home, has_successor


def wait_under_a_new_leader(bench, home, has_successor):
    bench.restart_controller(reporting=[id for id in bench.nodes if id != home])
    for tenths in range(300):
        if has_successor():
            return tenths / 10
        bench.wait(0.1)
    raise TimeoutError


@pytest.mark.parametrize("who", ["program", "member"])
def test_it_waits_for_a_lease_that_late_heartbeats_had_lengthened(who):
    home, has_successor = start(bench := Bench(), who)
    lease_s = be_late(bench, "n3")
    assert 2 * MIN_WARD_LEASE_S < lease_s < wait_under_a_new_leader(bench, home, has_successor)


@pytest.mark.parametrize("who", ["program", "member"])
def test_it_waits_for_a_node_that_the_last_leader_had_just_given_up(who):
    home, has_successor = start(bench := Bench(), who)
    bench.nodes[home].is_silent = True
    bench.wait(SILENCE_S + 0.5)
    assert home not in bench.machine._membership.live
    assert wait_under_a_new_leader(bench, home, has_successor) > MIN_WARD_LEASE_S


def test_the_wait_is_short_again_once_the_leases_are():
    home, has_successor = start(bench := Bench(), "program")
    be_late(bench, "n3"), bench.wait(120)
    assert MIN_WARD_LEASE_S < wait_under_a_new_leader(bench, home, has_successor) < MIN_WARD_LEASE_S + 1


def test_nothing_waits_for_a_lease_that_ran_out_under_the_last_leader():
    home, has_successor = start(bench := Bench(), "member")
    bench.nodes[home].is_silent = True
    bench.wait(2 * MIN_WARD_LEASE_S)
    assert wait_under_a_new_leader(bench, home, has_successor) < 1


def test_it_waits_for_a_lease_that_the_last_leader_could_not_record():
    home, has_successor = start(bench := Bench(), "program")
    bench.disk_is_stuck = True
    lease_s = be_late(bench, "n3")
    bench.disk_is_stuck = False
    assert lease_s < wait_under_a_new_leader(bench, home, has_successor)


@pytest.mark.parametrize("may_run", [False, True])
def test_a_program_waits_for_the_lease_of_a_node_that_hung_up_and_may_still_run(may_run):
    (bench := Bench()).submitted()
    [home] = [node for node in bench.nodes.values() if node.drivers]
    peer, home.peer, home.drivers = home.peer, None, []
    bench.feed(Disconnected(peer, may_run))
    bench.wait(MIN_WARD_LEASE_S)
    assert any(node.drivers for node in bench.nodes.values()) != may_run
    bench.wait(2)
    assert any(node.drivers for node in bench.nodes.values())
