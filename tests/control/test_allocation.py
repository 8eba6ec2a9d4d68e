"""Who gets which slots, and when."""

from collections import Counter

import pytest

from drumline.errors import Error, GangRefusedError
from drumline.protocol.control_messages import AdmitGang, Lend, RemoveNode
from tests.control.harness import Bench


def per_node(leases):
    return sorted(Counter(lease.node for lease in leases).values())


def test_batch_leases_are_spread_evenly_and_need_no_write():
    bench = Bench(nodes=4, slots=4)
    program = bench.program()
    bench.disk_is_stuck, revision = True, bench.revision
    program.want(8)
    assert per_node(program.pool().leases) == [2, 2, 2, 2]
    assert [len(node.leases) for node in bench.nodes.values()] == [2, 2, 2, 2]
    assert bench.revision == revision


def test_actors_without_slots_are_spread_over_full_nodes_too():
    bench = Bench(nodes=4, slots=1)
    program = bench.program()
    program.want(3)
    program.want(8, "actors", "actor", slots=0)
    assert per_node(program.pool("actors").leases) == [2, 2, 2, 2]


def test_a_lease_larger_than_any_node_is_refused():
    with pytest.raises(Error, match="no node of this cluster has 3 slots"):
        Bench(slots=2).program().want(1, slots=3)


def test_jobs_share_the_slots_evenly():
    bench = Bench(nodes=3, slots=4)
    programs = [bench.program() for _ in range(3)]
    for program in programs:
        program.want(100)
        bench.wait(0.1)
        for holder in programs:
            holder.give_back_revoked()
    assert [len(program.pool().leases) for program in programs] == [4, 4, 4]
    bench.wait(30)
    assert [program.pool().revoked for program in programs] == [[], [], []]


def test_small_leases_cannot_starve_a_large_one():
    bench = Bench(nodes=2, slots=4)
    flood, large = bench.program(), bench.program()
    flood.want(100)
    large.want(1, slots=4)
    bench.wait(0.1)
    flood.give_back_revoked()
    assert (len(flood.pool().leases), len(large.pool().leases)) == (4, 1)


def test_two_long_tasks_on_one_slot_both_get_time_to_finish():
    bench = Bench(nodes=1, slots=1)
    programs = [bench.program(), bench.program()]
    held_s = Counter()
    for program in programs:
        program.want(1)
    for _ in range(600):
        bench.wait(1)
        held_s.update((index, x.id) for index, program in enumerate(programs) for x in program.pool().leases)
    assert {index for (index, _), seconds in held_s.items() if seconds >= 60} == {0, 1}


def test_a_waiting_task_lends_its_slot_to_its_children():
    bench = Bench(nodes=1, slots=1)
    program = bench.program()
    program.want(5, "parents")
    program.want(1, "children")
    program.call(Lend(program.caller, [program.pool("parents").leases[0].id], True))
    assert (len(program.pool("parents").leases), len(program.pool("children").leases)) == (1, 1)


def test_a_task_that_wakes_does_not_cut_its_neighbour_short():
    bench = Bench(nodes=1, slots=1)
    program = bench.program()
    program.want(2)
    waiting = [program.pool().leases[0].id]
    program.call(Lend(program.caller, waiting, True))
    program.call(Lend(program.caller, waiting, False))
    bench.wait(100)
    assert (len(program.pool().leases), len(program.pool().revoked)) == (2, 1)


@pytest.mark.parametrize("nodes", [3, 1000])  # On a crowded host, silence takes longer than a hold may last.
def test_a_gang_is_not_put_back_on_a_node_that_has_stopped(nodes):
    bench = Bench(nodes, slots=2)
    program = bench.program()
    run = program.open_run(nodes)
    program.admit(run).result()
    bench.nodes["n1"].is_silent = True
    answer = program.send(AdmitGang(program.caller, run.id, 0, None, may_be_early=True))
    bench.wait(5.5)
    assert answer.result().generation == 1 and answer.result().is_early
    assert "n1" not in {lease.node for lease in answer.result().leases}


def test_a_gang_is_spread_with_neighbouring_ranks_together():
    program = Bench(nodes=4, slots=4).program()
    leases = program.admit(program.open_run(8)).result().leases
    assert [lease.node for lease in leases] == ["n0", "n0", "n1", "n1", "n2", "n2", "n3", "n3"]


def test_a_pair_that_could_not_talk_is_avoided_if_possible():
    program = Bench(nodes=3, slots=2).program()
    run = program.open_run(4)
    nodes = {lease.node for lease in program.admit(run, avoid=[("n0", "n1")]).result().leases}
    assert not {"n0", "n1"} <= nodes


@pytest.mark.parametrize("dead", ["n0", "n1"])
def test_a_node_is_not_avoided_because_it_could_not_talk_to_a_dead_one(dead):
    bench = Bench(nodes=5, slots=2)
    program = bench.program()
    run = program.open_run(4)
    bench.kill(dead)
    nodes = {lease.node for lease in program.admit(run, avoid=[("n0", "n1")]).result().leases}
    assert nodes == bench.nodes.keys() - {dead}


def test_two_gangs_of_64_on_80_slots_under_a_flood():
    bench = Bench(nodes=20, slots=4)
    flood, first, second = bench.program(), bench.program(), bench.program()
    flood.want(1000)  # It never gives anything back.
    runs = first.open_run(64), second.open_run(64)
    answers = first.admit(runs[0]), second.admit(runs[1])
    assert [(gang.state, gang.slots_held) for gang in bench.status().gangs] == [
        ("reserving", 0),
        ("queued", 0),
    ]
    bench.wait(1.2)
    assert len(answers[0].result().leases) == 64
    assert len(flood.pool().leases) == 16
    bench.wait(20)
    assert [(gang.state, gang.slots_held) for gang in bench.status().gangs] == [
        ("running", 64),
        ("queued", 0),
    ]
    assert "64 slots for a gang; 16 are available" in bench.status().jobs[2].waiting_for
    first.commit(runs[0], 1, final=True).result()
    assert len(answers[1].result().leases) == 64


def test_a_stream_of_full_gangs_leaves_batch_work_a_turn_and_no_more():
    bench = Bench(nodes=2, slots=2)
    gangs, batch = bench.program(), bench.program()
    first, second = gangs.open_run(4), gangs.open_run(4)
    gangs.admit(first).result()
    waiting = gangs.admit(second)
    batch.want(100)
    bench.wait(10)
    gangs.commit(first, 1, final=True).result()
    bench.wait(4)
    assert (len(batch.pool().leases), batch.pool().revoked, waiting.done) == (4, [], False)
    bench.wait(3)
    assert waiting.done


def test_small_gangs_pass_a_large_one_only_for_a_while():
    bench = Bench(nodes=2, slots=2)
    program = bench.program()
    running, large, early, late = (program.open_run(size, terms={"seed": "0"}) for size in (1, 4, 1, 1))
    program.admit(running).result()
    waiting = program.admit(large)
    assert program.admit(early).done
    bench.wait(16)
    blocked = program.admit(late)
    for run in running, early:
        program.commit(run, 1, final=True).result()
    assert (waiting.done, blocked.done) == (True, False)


def test_a_gang_on_every_slot_gets_its_rows_by_lending():
    bench = Bench(nodes=2, slots=2)
    program = bench.program()
    members = [lease.id for lease in program.admit(program.open_run(4)).result().leases]
    program.want(10)
    assert program.pool().leases == []
    program.call(Lend(program.caller, members, True))
    program.want(1, "actor", "actor")
    assert len(program.pool().leases) == 4
    program.call(Lend(program.caller, members, False))
    bench.wait(1.2)
    assert program.pool().leases == program.pool("actor").leases == []
    assert bench.status().gangs[0].state == "running"


def test_a_gang_that_starts_lent_neither_waits_for_batch_work_nor_ends_it():
    bench = Bench(nodes=2, slots=2)
    program = bench.program()
    program.want(4)
    members = [lease.id for lease in program.admit(program.open_run(3), lent=True).result().leases]
    rival = program.admit(program.open_run(2))
    bench.wait(2)
    assert (len(program.pool().leases), program.pool().revoked, rival.done) == (4, [], False)
    program.call(Lend(program.caller, members, False))
    bench.wait(1.2)
    assert len(program.pool().leases) == 1


def test_a_restarting_gang_goes_before_an_older_queued_one():
    bench = Bench(nodes=3, slots=2)
    program = bench.program()
    run, rival = program.open_run(4), program.open_run(4)
    program.admit(run).result()
    queued = program.admit(rival)
    bench.kill("n0")
    bench.wait(1)
    assert program.admit(run, after=0).result().generation == 1
    assert not queued.done


def test_a_gang_waits_for_a_dead_node_until_it_is_removed():
    bench = Bench(nodes=3, slots=2)
    program = bench.program()
    run = program.open_run(6)
    program.admit(run).result()
    bench.kill("n2")
    waiting = program.admit(run, after=0)
    bench.wait(30)
    assert "needs 6 slots, and 4 are alive" in bench.status().jobs[0].waiting_for
    bench.register("n2")
    bench.wait(0.2)
    assert waiting.result().generation == 1
    bench.kill("n2")
    waiting = program.admit(run, after=1)
    bench.send(RemoveNode("n2")).result()
    bench.wait(0.1)
    with pytest.raises(GangRefusedError, match="can never fit"):
        waiting.result()


def test_refusals():
    bench = Bench(nodes=2, slots=2)
    program = bench.program()
    with pytest.raises(GangRefusedError, match="needs 5 slots, and the cluster has 4 on 2 nodes"):
        program.open_run(5)
    program.admit(program.open_run(3)).result()
    waiting = program.admit(program.open_run(3), timeout_s=2)
    bench.wait(2.2)
    with pytest.raises(GangRefusedError, match="queue_timeout"):
        waiting.result()
