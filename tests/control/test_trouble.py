"""What the controller does about a node that gives trouble, and a program that it has not heard from."""

import pytest

from drumline.errors import ClusterUnavailableError
from drumline.protocol import control_messages as messages
from drumline.protocol.drain_messages import Drain
from drumline.protocol.move_messages import CouldSpread
from tests.control.harness import Bench


def nodes_of(admission):
    return {lease.node for lease in admission.result().leases}


def admit_past(program, workers, crashing, run=None, after=-1):
    run = run or program.open_run(workers, terms={"seed": "0"})
    return program.send(messages.AdmitGang(program.caller, run.id, after, None, crashing=crashing))


def test_all_who_choose_nodes_pass_over_one_on_which_members_keep_dying_and_status_says_why():
    bench = Bench(slots=4)
    assert "n0" not in nodes_of(admit_past(bench.program(), 3, ["n0"]))
    assert "n0" not in nodes_of(admit_past(bench.program(), 3, []))
    (batch := bench.program()).want(4)
    assert "n0" not in {lease.node for lease in batch.pool().leases}
    for _ in range(4):
        bench.submit().result()
    assert "n0" not in {job.node for job in bench.status().jobs}
    assert [node.trouble for node in bench.status().nodes] == ["members of job j1 keep dying", *[None] * 3]
    batch.want(10)
    assert len(batch.pool().leases) == 10, "it is still better than none"


def test_a_gang_keeps_its_kind_of_processor_though_members_keep_dying_on_it():
    bench = Bench(nodes=3)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.processor = messages.Processor(id)
        bench.register(id)
    run = (program := bench.program()).open_run(2, terms={"seed": "0"})
    [node] = nodes_of(admit_past(program, 2, [], run))
    assert nodes_of(admit_past(program, 2, [node], run, after=0)) == {node}


@pytest.mark.parametrize("workers", [6, 4])
def test_a_gang_leaves_a_node_on_which_members_keep_dying_though_others_are_shunned(workers):
    bench = Bench(nodes=4, slots=2)
    run = (program := bench.program()).open_run(workers, terms={"seed": "0"})
    crashing, sound, *_ = sorted(nodes_of(admit_past(program, workers, [], run)))
    shunned = sorted(bench.nodes.keys() - {crashing, sound})
    request = messages.AdmitGang(program.caller, run.id, 0, None, avoid=shunned, crashing=[crashing])
    assert crashing not in nodes_of(program.send(request))


def test_a_drain_waits_for_a_busy_program_that_a_new_leader_has_not_heard_from():
    bench = Bench()
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.versions = {"python": "3"}
        bench.register(id)
    program = bench.submitted()
    program.call(messages.Attach(program.caller, True, {"python": "3"}))
    [other, *_] = bench.nodes.keys() - {bench.status().jobs[0].node}
    bench.restart_controller()
    bench.send(Drain(other, "asked")).result()
    bench.wait(200)
    assert "word from job" in str(bench.send(Drain(other, "asked")).result())


def test_a_gang_that_needs_a_crashing_node_gets_it_after_the_leader_has_forgotten_its_trouble():
    bench = Bench(nodes=2)
    first, second = bench.program(), bench.program()
    second.admit(own := second.open_run(4)).result()
    second.call(messages.AbortGeneration(second.caller, own.id, 0, "a member died"))
    bench.wait(6)
    first.admit(run := first.open_run(4)).result()
    waiting = admit_past(second, 4, ["n0"], own, after=0)
    bench.wait(310)
    first.call(messages.FailRun(first.caller, run.id, "it is over"))
    assert len(waiting.result().leases) == 4


def test_a_gang_may_spread_to_a_crashing_node_of_which_this_leader_has_not_heard():
    bench = Bench(nodes=3, slots=1)
    run = (program := bench.program()).open_run(3)
    bench.kill("n2")
    program.call(messages.AdmitGang(program.caller, run.id, -1, None, sizes=(2, 3)))
    bench.register("n2")
    assert program.call(CouldSpread(messages.AdmitGang(program.caller, run.id, 0, None, crashing=["n0"])))


def states(bench):
    return [node.state for node in bench.status().nodes]


def test_a_node_whose_store_is_stuck_counts_as_lost_until_its_disk_answers():
    program = (bench := Bench()).program()
    [sick] = nodes_of(admit_past(program, 1, [], run := program.open_run(1, terms={"seed": "0"})))
    bench.nodes[sick].ailments = messages.Ailments("does not answer", is_stuck=True)
    bench.wait(1)
    again = admit_past(program, 1, [], run, after=0)
    with pytest.raises(ClusterUnavailableError, match="its work waits for a disk"):
        bench.register(sick).result()
    bench.wait(5)
    assert states(bench).count("dead") == 1 and sick not in nodes_of(again)
    bench.nodes[sick].ailments = messages.Ailments()
    bench.register(sick).result()
    assert "dead" not in states(bench)


@pytest.mark.parametrize("nodes, hung", [(1, 1), (4, 3), (4, 4)])
def test_a_stall_of_most_disks_is_waited_out(nodes, hung):
    bench = Bench(nodes)
    for is_stuck in False, True:
        for node in list(bench.nodes.values())[:hung]:
            node.ailments = messages.Ailments("does not answer", is_stuck=is_stuck)
        bench.wait(20)
    assert "dead" not in states(bench)


def test_a_stuck_node_with_an_actor_is_waited_for_as_a_dead_one_is():
    (program := (bench := Bench()).program()).want(1, kind="actor")
    bench.nodes[program.pool().leases[0].node].ailments = messages.Ailments("does not answer", is_stuck=True)
    bench.wait(messages.NODE_RETURN_S - 1)
    assert "dead" not in states(bench)
    bench.wait(2)
    assert "dead" in states(bench)


@pytest.mark.parametrize("how", ["busy", "dead"])
def test_a_new_run_waits_for_one_kind_of_processor(how):
    bench = Bench(nodes=3, slots=1)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.processor = messages.Processor("old" if id == "n2" else "new")
        bench.register(id)
    other = bench.program()
    if how == "busy":
        other.admit(other.open_run(1), avoid=["n0", "n2"]).result()
    else:
        bench.kill("n1")
    program = bench.program()
    placed = program.admit(program.open_run(2))
    bench.wait(5)
    assert not placed.done and "processor" in bench.status().jobs[1].waiting_for
    other.call(messages.CloseJob(other.caller, "finished")) if how == "busy" else bench.register("n1")
    bench.wait(1)
    assert {lease.node for lease in placed.result().leases} == {"n0", "n1"}
