"""A checkpoint that is spread over several sets of holders counts, lasts and goes as one."""

import random

import pytest

from drumline.protocol import control_messages as messages
from drumline.protocol.drain_messages import Drain
from drumline.protocol.types import Artifact
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench
from tests.control.test_runs import start

PAIRS = [["n0", "n1"], ["n2", "n3"], ["n4", "n5"], ["n6", "n7"]]


def commit(program, run, step, holders=PAIRS, final=False):
    artifact = Artifact(run.id, 0, step, final, f"{step:032}", len(holders) - 1)
    for each, nodes in zip(artifact.with_volumes(), holders, strict=True):
        for id in nodes:
            program.bench.nodes[id].copies[each] = None
    return program.send(messages.Commit(program.caller, artifact, holders[0], volumes=holders[1:]))


def live_copies(bench):
    return sorted(
        (each.step, each.owner) for node in bench.nodes.values() if node.peer for each in node.copies
    )


def three_of_each(step, volumes=3):
    return sorted([(step, "r1"), *((step, f"r1/{number}") for number in range(volumes))] * 3)


def find(bench):
    answer = bench.send(messages.FindCheckpoint("nightly"))
    bench.wait(0.5)
    return answer.result()


@pytest.fixture
def saved():
    program, run = start(bench := Bench(nodes=9), workers=1)
    commit(program, run, 1).result()
    bench.wait(0.5)
    return bench, program, run


def test_the_last_one_stays_until_every_volume_is_noted_and_then_goes_whole(saved):
    bench, program, run = saved
    bench.nodes["n4"].is_slow = bench.nodes["n5"].is_slow = True
    answer = commit(program, run, 2, PAIRS[:3])
    bench.wait(0.5)
    assert not answer.done and live_copies(bench)[:12] == three_of_each(1)
    bench.catch_up("n4")
    bench.wait(0.5)
    assert answer.result() is None and live_copies(bench) == three_of_each(2, volumes=2)


def test_a_volume_on_one_machine_is_not_recorded(saved):
    bench, program, run = saved
    with pytest.raises(messages.NotRecordedError):
        commit(program, run, 2, [*PAIRS[:3], ["n6"]]).result()
    assert find(bench).artifact.step == 1


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_lost_volume_takes_the_run_back_only_if_it_cannot_have_been_confirmed(saved, has_new_leader):
    bench, program, run = saved
    bench.nodes["n4"].is_slow = bench.nodes["n5"].is_slow = True
    answer = commit(program, run, 2)
    bench.kill("n4"), bench.kill("n5")
    if has_new_leader:
        bench.nodes["n4"].copies.clear(), bench.nodes["n5"].copies.clear()
        bench.restart_controller()  # Other nodes noted the commit, so the last leader may have confirmed it.
        assert (find(bench).artifact.step, find(bench).holders) == (2, [])
    else:
        assert find(bench).artifact.step == 1 and all(find(bench).volumes)
        with pytest.raises(FencedError):
            answer.result()


@pytest.mark.parametrize("seed", range(20))
def test_lost_volumes_are_copied_again_through_losses_and_new_leaders(saved, seed):
    (bench, program, run), rng = saved, random.Random(seed)
    commit(program, run, 2, final=True).result()
    for _ in range(6):
        bench.wait(2)
        for id in (lost := rng.sample(sorted(bench.nodes), 2)):
            bench.kill(id)
            bench.nodes[id].copies.clear()
        bench.restart_controller() if rng.random() < 0.5 else list(map(bench.register, lost))
    bench.wait(2)
    assert live_copies(bench) == three_of_each(2)


def test_a_drain_waits_for_a_volume_and_a_deletion_reaches_a_node_that_was_away(saved):
    bench, program, run = saved
    commit(program, run, 2, final=True).result()
    for node in bench.nodes.values():
        node.is_full = True
    bench.send(Drain("n6", "asked")), bench.wait(3)
    assert "copies of run r1" in str(bench.send(Drain("n6", "asked")).result())
    bench.kill("n6")
    bench.send(messages.DeleteCheckpoint("r1")).result()
    bench.register("n6")
    bench.wait(2)
    assert live_copies(bench) == []


def test_a_volume_exposes_records_that_lack_its_commit(saved):
    bench, program, run = saved
    old = dict(bench.records)
    commit(program, run, 2).result()
    bench.restart_controller(old, reporting=[])
    assert "saved step 2 of r1" in str(bench.register("n6").effect.error)
