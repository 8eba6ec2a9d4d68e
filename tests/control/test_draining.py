"""Drains, in the controller. The cluster has four nodes of two slots."""

import pytest
from msgspec.structs import replace

from drumline.control.machine.effects import Disconnected
from drumline.control.nodes.draining import STOPPING_PATIENCE_S
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.control_messages import (
    AbortGeneration,
    AdmitGang,
    CancelJob,
    FinishUnchanged,
    YieldWanted,
)
from drumline.protocol.drain_messages import Drain, Remainder, Vacate, Vacating
from drumline.protocol.types import Caller
from tests.control.harness import Bench, Program


def remainders(bench, mode="asked"):
    return bench.send(Drain("n0", mode)).result()


def answer(bench, program, held=(), staying=None):
    for _ in range(3):
        bench.wait(0.5)
        notice = [each for each in bench.notices[program.peer] if isinstance(each, Vacate)][-1]
        program.send(Vacating(notice.round, list(held), staying or {}))


def was_asked_to_yield(bench, program):
    return any(isinstance(each, YieldWanted) for each in bench.notices[program.peer])


def test_tasks_finish_and_their_rows_move_before_the_node_is_clear():
    bench = Bench()
    program = bench.program()
    program.want(8)
    remainders(bench)
    bench.wait(60)
    assert [lease.node for lease in program.pool().leases if lease.id in program.pool().revoked] == ["n0"] * 2
    answer(bench, program)
    program.give_back_revoked()
    bench.wait(2)
    assert remainders(bench), "the program's last report is older than its last task"
    answer(bench, program, [rows := Remainder("n0", "rows")])
    assert remainders(bench) == [rows]
    answer(bench, program)
    assert remainders(bench) == [] and len(program.pool().leases) == 6
    remainders(bench, None)
    assert len(program.pool().leases) == 8


def test_a_node_drains_through_a_broken_connection_and_a_new_leader_until_it_starts_again():
    bench = Bench()
    remainders(bench)
    bench.feed(Disconnected(bench.nodes["n0"].peer))
    bench.register("n0")
    bench.restart_controller()
    program = bench.program()
    program.want(8)
    assert len(program.pool().leases) == 6
    bench.kill("n0")
    bench.register("n0")
    assert len(program.pool().leases) == 8


def test_a_gang_without_room_is_restarted_only_for_a_node_that_is_stopping():
    bench = Bench()
    program = bench.program()
    program.admit(run := program.open_run(8, terms={"seed": "0"}))
    remainders(bench)
    answer(bench, program, staying={run.id: "no room"})
    assert [each.is_stuck for each in remainders(bench)] == [True] and not was_asked_to_yield(bench, program)
    remainders(bench, "stopping")
    answer(bench, program)
    assert was_asked_to_yield(bench, program)


def slots_of(answer):
    """Its ranks, and its slots."""
    return len(leases := answer.result().leases), sum(lease.slots for lease in leases)


@pytest.mark.parametrize("timeout_s", [None, 20])
def test_a_new_gang_that_may_share_slots_waits_for_all_of_them_only_for_a_while(timeout_s):
    program = (bench := Bench()).program()
    program.want(2, kind="actor")
    run = program.open_run(8, terms={"seed": "0"})
    admission = program.send(AdmitGang(program.caller, run.id, -1, timeout_s, sizes=(4, 8)))
    bench.wait(8)
    assert not admission.done
    bench.wait(25)
    assert slots_of(admission) == (8, 6)


@pytest.mark.parametrize("leader_changes", [False, True])
def test_a_gang_that_a_stopping_node_leaves_without_room_takes_what_is_free(leader_changes):
    bench = Bench()
    program = bench.program()
    run, sizes = program.open_run(7, terms={"seed": "0"}), (2, 7)
    program.want(1, kind="actor")
    placement = program.send(AdmitGang(program.caller, run.id, -1, None, [], sizes=sizes)).result()
    node = min({lease.node for lease in placement.leases} - {program.pool().leases[0].node})
    bench.send(Drain(node, "stopping"))
    answer(bench, program, staying={run.id: "no room"})
    assert was_asked_to_yield(bench, program)
    program.send(AbortGeneration(program.caller, run.id, 0, "draining", has_yielded=True))
    if leader_changes:
        bench.restart_controller()
        program.reconnect()
        program.want(1, kind="actor")
    again = program.send(AdmitGang(program.caller, run.id, 0, None, [], sizes=sizes, has_yielded=True))
    bench.wait(5)
    assert again.done and slots_of(again) == (7, 5)


def test_two_gangs_that_a_stopping_node_leaves_room_for_one_share_what_is_free():
    bench, sizes = Bench(nodes=3, slots=4), (1, 5)
    runs = {(program := bench.program()): program.open_run(5, terms={"seed": "0"}) for _ in range(2)}

    def admit(after, **more):
        return [
            p.send(AdmitGang(p.caller, run.id, after, None, sizes=sizes, **more)) for p, run in runs.items()
        ]

    held = [[lease.node for lease in each.result().leases] for each in admit(-1)]
    node = min(bench.nodes, key=lambda node: max(each.count(node) for each in held))
    bench.send(Drain(node, "stopping"))
    for program, run in runs.items():
        answer(bench, program, staying={run.id: "no room"})
    for program, run in runs.items():
        program.send(AbortGeneration(program.caller, run.id, 0, "draining", has_yielded=True))
    again = admit(0, has_yielded=True)
    bench.wait(5)
    assert [each.done for each in again] == [True, True]


def test_a_slow_replacement_gives_way_to_a_checkpoint_when_the_node_is_stopping():
    bench = Bench(nodes=4, slots=4)
    program = bench.program()
    placement = program.admit(program.open_run(8, terms={"seed": "0"})).result()
    bench.send(Drain(placement.leases[0].node, "stopping"))
    bench.wait(STOPPING_PATIENCE_S - 1)
    assert not was_asked_to_yield(bench, program)
    bench.wait(2)
    assert was_asked_to_yield(bench, program)


def test_a_program_hears_of_a_drain_before_its_attach_is_answered():
    bench = Bench()
    remainders(bench)
    bench.wait(1)
    program = bench.program()
    assert [each.nodes for each in bench.notices[program.peer] if isinstance(each, Vacate)] == [["n0"]]


@pytest.mark.parametrize("how", ["its program is moved", "it is cancelled and retried"])
def test_a_gang_that_gave_way_outwaits_its_queue_timeout_after(how):
    bench = Bench()
    low = bench.submitted(key="low")
    run = low.open_run(4, terms={"seed": "0"})
    low.call(NoteCall(low.caller, 0, b"train"))
    asking = AdmitGang(low.caller, run.id, -1, 5, sizes=(4, 4))
    low.call(asking)
    low.call(AbortGeneration(low.caller, run.id, 0, "it gave its slots away", has_yielded=True))
    high = bench.submitted(priority=5)
    higher = high.open_run(5, terms={"seed": "0"})
    assert high.admit(higher).done
    if how == "its program is moved":
        bench.send(Drain(bench.status().jobs[0].node, "asked"))
        for _ in range(3):
            bench.wait(0.5)
            notice = [each for each in bench.notices[low.peer] if isinstance(each, Vacate)][-1]
            low.send(Vacating(notice.round, [], {}))
    else:
        bench.send(CancelJob(low.caller.job))
        bench.submit(key="low")
    bench.restart_controller()
    high.reconnect()
    again = Program(bench, "low", Caller(low.caller.job, 1))
    assert again.open_run(4, terms={"seed": "0"}).id == run.id
    admission = again.send(replace(asking, caller=again.caller, after=0))
    bench.wait(20)
    assert not admission.done
    high.call(FinishUnchanged(high.caller, higher.id))
    bench.wait(5)
    assert len(admission.result().leases) == 4
