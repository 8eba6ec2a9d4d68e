"""Nothing takes over from nodes that may be the larger side of a split, until they have ended their work."""

import pytest
from msgspec.structs import replace

from drumline.protocol.control_messages import MIN_WARD_LEASE_S, RemoveNode
from drumline.protocol.leader_link import LEADER_TIMEOUT_S, LONE_REBOOT_S
from tests.control.harness import Bench
from tests.control.test_ward_leases import start

pytestmark = pytest.mark.parametrize("who", ["program", "member"])


def fall_silent(who, count, hosts=7):
    """Its node and as many others. Those that hold the program stay."""
    bench = Bench(nodes=7, hosts=hosts)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.info = replace(node.info, address=f"{id}:1")
        bench.register(id)
    bench.wait(5)
    home, has_successor = start(bench, who)
    bench.wait(1)
    silent = [home, *(id for id in reversed(bench.nodes) if id != home)][:count]
    for id in silent:
        bench.nodes[id].is_silent = True
    return bench, silent, has_successor


def seconds_until(bench, has_successor):
    for tenths in range(0, 2000, 2):
        if has_successor():
            return tenths / 10
        bench.wait(0.2)
    raise TimeoutError


@pytest.mark.parametrize(("count", "hosts"), [(1, 7), (3, 7), (5, 1)])
def test_a_few_silent_hosts_or_any_nodes_of_one_cost_only_their_lease(who, count, hosts):
    bench, _, has_successor = fall_silent(who, count, hosts)
    assert seconds_until(bench, has_successor) < MIN_WARD_LEASE_S + 1.5


def test_most_hosts_are_waited_out(who):
    bench, silent, has_successor = fall_silent(who, 5)
    bench.wait(10)
    assert silent[0] in bench.status().jobs[0].waiting_for
    assert LEADER_TIMEOUT_S < 10 + seconds_until(bench, has_successor) < LEADER_TIMEOUT_S + 6


def test_a_new_leader_waits_too(who):
    bench, silent, has_successor = fall_silent(who, 5)
    bench.wait(30)
    bench.restart_controller(reporting=[id for id in bench.nodes if id not in silent])
    for _ in range(int(LEADER_TIMEOUT_S) - 30):
        assert not has_successor()
        bench.wait(1)


def test_the_wait_ends_when_its_peers_return_and_can_tell_it(who):
    bench, silent, has_successor = fall_silent(who, 5)
    bench.wait(30)
    for id in silent[1:]:
        bench.nodes[id].is_silent = False
        bench.kill(id), bench.register(id)
    assert 3 <= seconds_until(bench, has_successor) < 5


def test_a_power_cut_that_one_host_does_not_outlive_costs_no_such_wait(who):
    bench, [lost], has_successor = fall_silent(who, 1)
    others = [id for id in bench.nodes if id != lost]
    bench.restart_controller(reporting=[])
    for id in others:
        bench.nodes[id].info = replace(bench.nodes[id].info, address=f"{id}:2")  # Ports are drawn anew.
        bench.kill(id), bench.register(id)
    assert seconds_until(bench, has_successor) < 10


def test_the_wait_ends_when_an_operator_removes_it(who):
    bench, silent, has_successor = fall_silent(who, 5)
    bench.wait(30)
    bench.send(RemoveNode(silent[0])).result()
    assert seconds_until(bench, has_successor) < 1


def test_a_lone_leader_waits_longer_for_a_node_that_may_take_its_silence_for_a_reboot(who):
    bench, _, has_successor = fall_silent(who, 7)
    bench.machine.lead_alone_on("c0")
    bench.wait(LEADER_TIMEOUT_S + 20)
    assert f"{LONE_REBOOT_S:g} s" in bench.status().jobs[0].waiting_for and not has_successor()
