"""Every checkpoint gets back its copies and its zones whenever sound nodes have room."""

import random

import pytest

from drumline.protocol.control_messages import Ailments, CloseJob
from drumline.protocol.drain_messages import Drain
from tests.control.harness import Bench
from tests.control.test_runs import start
from tests.control.test_zones import add, zones_with_copies


def train(bench, **options):
    program, run = start(bench, workers=1)
    program.commit(run, 1, final=True, **options).result()
    program.call(CloseJob(program.caller, "finished"))


def holders(bench):
    return [id for id, node in bench.nodes.items() if node.peer and node.copies]


def test_a_zone_gets_its_copy_when_its_drain_is_cancelled():
    bench = add(Bench(nodes=0), "aab")
    bench.send(Drain("n2", "asked")).result()
    train(bench)
    assert zones_with_copies(bench) == "aa"
    bench.send(Drain("n2", None)).result()
    bench.wait(2)
    assert zones_with_copies(bench) == "aab"


def test_a_copy_that_makes_no_progress_goes_to_another_node():
    bench = Bench(nodes=4)
    program, run = start(bench, workers=1)
    program.commit(run, 1).result()
    bench.wait(1)
    [third] = set(holders(bench)) - {"n0", "n1"}
    bench.nodes[third].is_slow = True
    program.commit(run, 2, final=True).result()
    bench.wait(70)
    assert sum(each.step == 2 for node in bench.nodes.values() for each in node.copies) == 3


def test_a_slow_copy_is_made_once():
    bench = Bench(nodes=4)
    bench.nodes["n2"].is_slow = bench.nodes["n3"].is_slow = True
    train(bench)
    for copied in range(30):
        bench.nodes["n2"].copied_bytes = bench.nodes["n3"].copied_bytes = {"r1": copied}
        bench.wait(10)
    assert len(bench.nodes["n2"].orders + bench.nodes["n3"].orders) == 1


def test_a_copy_on_a_silent_disk_is_replaced_from_the_sound_holders():
    bench = Bench(nodes=4)
    train(bench)
    bench.wait(1)
    [spare] = [node for node in bench.nodes.values() if not node.copies]
    bench.nodes["n0"].ailments, spare.is_slow = Ailments("does not answer"), True
    bench.wait(3)
    assert spare.orders[0].holders[-1].id == "n0"
    assert bench.status().nodes[0].trouble == "its disk does not answer"


@pytest.mark.parametrize("disk", ["is full", "refuses writes", "does not answer"])
def test_no_leader_waits_for_a_zone_whose_only_disk_is_sick_and_it_gets_its_copy_later(disk):
    bench = add(Bench(nodes=0), "aab")
    bench.nodes["n2"].ailments = Ailments(disk)
    bench.restart_controller()
    train(bench)
    assert zones_with_copies(bench) == "aa"
    bench.nodes["n2"].ailments = Ailments()
    bench.wait(2)
    assert zones_with_copies(bench) == "aab"


@pytest.mark.parametrize("knows_it", [False, True])
def test_a_drain_names_the_node_that_cannot_take_its_copies(knows_it):
    bench = Bench(nodes=3)
    bench.nodes["n2"].is_full = True
    bench.nodes["n2"].ailments = Ailments("is full" if knows_it else None)
    train(bench)
    bench.send(Drain("n0", "asked")).result()
    bench.wait(15)
    [left] = bench.send(Drain("n0", "asked")).result()
    assert left.is_stuck and "n2" in left.text


@pytest.mark.parametrize("seed", range(30))
def test_copies_and_zones_are_back_after_any_faults(seed):
    bench, draw = add(Bench(nodes=0), "aaabb"), random.Random(seed)
    train(bench, holders=["n0", "n3"])
    for _ in range(30):
        id, node = draw.choice(list(bench.nodes.items()))
        match draw.randrange(4):
            case 0:
                bench.send(Drain(id, draw.choice(["asked", None])))
            case 1:
                node.is_slow = not node.is_slow
            case 2:
                node.ailments = Ailments(draw.choice([None, "is full", "refuses writes", "does not answer"]))
            case 3 if set(holders(bench)) - {id}:
                bench.kill(id), node.copies.clear(), bench.register(id)
        bench.wait(draw.choice([0, 1, 5]))
    for id, node in bench.nodes.items():
        node.is_slow, node.ailments = False, Ailments()
        bench.send(Drain(id, None))
    bench.wait(70)
    assert len(zones := zones_with_copies(bench)) >= 3 and set(zones) == {"a", "b"}


def test_an_older_checkpoint_stays_while_the_newest_lacks_its_copies():
    bench = Bench(nodes=3)
    program, run = start(bench, workers=1)
    program.commit(run, 1).result()
    bench.wait(1)
    away, *others = sorted(bench.nodes, key=lambda id: len(bench.nodes[id].leases))
    bench.kill(away)
    program.commit(run, 2, final=True).result()
    list(map(bench.kill, others))
    bench.register(away), bench.wait(2)
    assert [each.step for each in bench.nodes[away].copies] == [1]
    bench.register(others[0]), bench.wait(2)
    assert [each.step for each in bench.nodes[away].copies] == [2]
