"""Copies lie in different zones, and whatever loses one gets another."""

import itertools

import pytest

from drumline.control.nodes.health import FULL_S
from drumline.errors import ClusterUnavailableError
from drumline.protocol.control_messages import NotRecordedError
from drumline.protocol.drain_messages import Drain
from drumline.protocol.separation import separation, to_separate
from drumline.protocol.types import NodeInfo
from tests.control.harness import Bench, FakeNode
from tests.control.test_runs import start


def add(bench, zones):
    for zone in zones:
        id = f"n{len(bench.nodes)}"
        bench.nodes[id] = FakeNode(NodeInfo(id, 0, "", "", f"host of {id}", 2, 0, zone=zone))
        bench.register(id)
    return bench


def holders(bench):
    bench.wait(1)
    return [node.info for node in bench.nodes.values() if node.peer and node.copies]


def zones_with_copies(bench):
    return "".join(sorted(node.zone for node in holders(bench)))


def test_nothing_counts_as_saved_in_one_zone_of_two():
    bench = add(Bench(nodes=0), "aab")
    program, run = start(bench, workers=1)
    with pytest.raises(NotRecordedError):
        program.commit(run, 1, holders=["n0", "n1"]).result()
    with pytest.raises(ClusterUnavailableError):
        bench.submit().result()
    program.commit(run, 2, holders=["n0", "n2"]).result()


def test_only_a_zone_whose_disks_are_all_full_is_not_waited_for_and_it_gets_its_copy_later():
    bench = add(Bench(nodes=0), "aabb")
    program, run = start(bench, workers=1)
    with pytest.raises(NotRecordedError):
        program.commit(run, 1, holders=["n0", "n1"], full=["n2"]).result()
    program.commit(run, 2, holders=["n0", "n1"], full=["n2", "n3"]).result()
    assert zones_with_copies(bench) == "aab"
    bench.wait(FULL_S)
    with pytest.raises(NotRecordedError):
        program.commit(run, 3, holders=["n0", "n1"]).result()


def test_the_third_copy_goes_to_the_third_zone_and_is_replaced_there():
    bench = add(Bench(nodes=0), "abaabbcc")
    program, run = start(bench, workers=1)
    program.commit(run, 1, final=True).result()
    assert zones_with_copies(bench) == "abc"
    bench.kill(holders(bench)[-1].id)
    assert zones_with_copies(bench) == "abc"


def test_saving_goes_on_without_a_lost_zone_which_gets_a_copy_when_it_is_back():
    bench = add(Bench(nodes=0), "aaab")
    bench.kill("n3")
    program, run = start(bench, workers=1)
    program.commit(run, 1, final=True).result()
    assert zones_with_copies(bench) == "aaa"
    assert zones_with_copies(add(bench, "abb")) == "aaab"


def test_the_last_node_of_a_zone_can_be_drained():
    bench = add(Bench(nodes=0), "aab")
    program, run = start(bench, workers=1)
    bench.send(Drain("n2", "asked"))
    program.commit(run, 1).result()


def test_a_running_program_outlasts_all_of_its_other_holders():
    bench = add(Bench(nodes=0), "a" * 9)
    bench.submit().result()
    for _ in range(2):
        runner = bench.status().jobs[0].node
        for node in holders(bench):
            if node.id != runner:
                bench.kill(node.id)
        assert len(holders(bench)) == 3
        bench.kill(runner)
        add(bench, "aaaa").wait(1)


def test_writers_choose_holders_as_far_apart_as_the_nodes_are():
    for places in itertools.product(itertools.product("ab", "gh"), repeat=4):
        nodes = [NodeInfo(f"n{i}", 1, "", "", host, 1, 0, zone=zone) for i, (zone, host) in enumerate(places)]
        chosen = to_separate([], nodes)
        assert chosen[0] == nodes[0] and separation(chosen) == separation(nodes)
        has_partner = any(separation([nodes[0], other]) == separation(nodes) for other in nodes[1:])
        assert len(chosen) == (2 if has_partner else 3)
