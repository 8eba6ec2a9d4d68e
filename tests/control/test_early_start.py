"""A generation is placed while the old leases run out, and starts only once they have."""

import pytest

from drumline.control.nodes.membership import NEWCOMER_S
from drumline.protocol import control_messages as messages
from drumline.protocol.control_messages import MIN_WARD_LEASE_S
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


def admit(program, run, after):
    return program.send(messages.AdmitGang(program.caller, run.id, after, None, may_be_early=True))


def await_start(program, run, placement):
    saved = placement.saved and placement.saved.artifact
    return program.send(messages.AwaitStart(program.caller, run.id, placement.generation, saved))


def lose_a_member(bench):
    """Its node also holds the checkpoint. The gang has given up, and the leader has not."""
    program = bench.program()
    first = admit(program, run := program.open_run(1), -1).result()
    assert not first.is_early
    home = first.leases[0].node
    program.commit(run, 1, holders=[home, next(id for id in bench.nodes if id != home)]).result()
    bench.wait(1)
    bench.nodes[home].is_silent = True
    bench.wait(1.5)
    return program, run, home, admit(program, run, 0).result()


def test_it_is_placed_away_from_the_silent_node_and_starts_when_the_lease_is_over():
    program, run, home, second = lose_a_member(bench := Bench())
    assert second.is_early and home in bench.machine._membership.live
    assert home not in {second.leases[0].node, *(each.id for each in second.saved.holders)}
    starting = await_start(program, run, second)
    bench.wait(MIN_WARD_LEASE_S - 1.5 + 0.5)
    assert not starting.done
    bench.wait(0.5)
    starting.result()


@pytest.mark.parametrize("silent", [0, 1])
def test_the_sound_end_of_a_silent_link_keeps_its_member(silent):
    program = (bench := Bench(slots=1)).program()
    run = program.open_run(2)
    homes = [each.node for each in admit(program, run, -1).result().leases]
    bench.nodes[homes[silent]].is_silent = True
    bench.wait(1.5)
    request = messages.AdmitGang(program.caller, run.id, 0, None, [tuple(homes)], may_be_early=True)
    assert {each.node for each in program.call(request).leases} & {*homes} == {homes[1 - silent]}


def test_it_starts_at_once_if_the_node_answers_after_all():
    program, run, home, second = lose_a_member(bench := Bench())
    starting = await_start(program, run, second)
    bench.nodes[home].is_silent = False
    bench.register(home)
    bench.wait(0.1)
    starting.result()
    assert not bench.nodes[home].leases


def test_a_new_leader_waits_too_though_no_record_names_the_old_members():
    program, run, home, second = lose_a_member(bench := Bench())
    bench.restart_controller(reporting=[id for id in bench.nodes if id != home])
    program.reconnect()
    starting = await_start(program, run, second)
    bench.wait(MIN_WARD_LEASE_S)
    assert not starting.done
    bench.wait(1)
    starting.result()


def test_a_generation_that_is_lost_before_it_starts_passes_its_wait_on():
    program, run, _, second = lose_a_member(bench := Bench())
    starting = await_start(program, run, second)
    bench.end_lease(second.leases[0])
    bench.wait(0.1)
    with pytest.raises(FencedError):
        starting.result()
    starting = await_start(program, run, admit(program, run, 1).result())
    bench.wait(2.5)
    assert not starting.done
    bench.wait(1)
    starting.result()


def test_it_does_not_start_from_another_checkpoint_than_the_newest():
    program, run, _, second = lose_a_member(Bench())
    with pytest.raises(FencedError, match="no longer the newest"):
        program.call(messages.AwaitStart(program.caller, run.id, second.generation, None))


def test_a_restart_passes_over_a_node_that_has_just_joined():
    (bench := Bench(nodes=3, slots=1)).wait(NEWCOMER_S + 1)
    program = bench.program()
    home = admit(program, run := program.open_run(1), -1).result().leases[0].node
    new, old = (id for id in bench.nodes if id != home)
    bench.kill(new), bench.register(new), bench.kill(home)
    assert admit(program, run, 0).result().leases[0].node == old


def stall_a_member(bench, program, is_group=False):
    """The loop of rank 1's node is stuck, and its pulse goes on. Rank 0 then ends."""
    run = program.open_run(2, terms={} if is_group else {"epochs": "1"})
    leases = program.admit(run).result().leases
    (node := bench.nodes[leases[1].node]).is_stalled = True
    bench.end_lease(leases[0])
    return run, node


def test_heartbeats_do_not_show_that_a_node_has_ended_its_members():
    program = (bench := Bench(slots=1)).program()
    run, node = stall_a_member(bench, program)
    second = admit(program, run, 0)
    bench.wait(9)
    starting = await_start(program, run, second.result())
    assert second.result().is_early and not starting.done
    bench.obey(node)
    bench.wait(0.1)
    starting.result()


@pytest.mark.parametrize("answer", ["to an earlier order", "a refusal", "a registration"])
def test_only_the_order_to_end_them_shows_it(answer):
    program = (bench := Bench(slots=2)).program()
    run, other = (program.open_run(4, terms={"epochs": "1"}) for _ in range(2))
    leases, _ = program.admit(run).result().leases, program.admit(other).result()
    (node := bench.nodes[leases[0].node]).is_stalled = True
    bench.machine._allocator.table.ask_for_sign_of_life(
        bench.machine._allocator.table.machines[node.info.id], 0
    )
    bench.wait(0.1)
    program.call(messages.AbortGeneration(program.caller, run.id, 0, "a member failed"))
    program.call(messages.FinishUnchanged(program.caller, other.id))
    if answer == "a registration":
        bench.register(node.info.id)
    else:
        bench.obey(node, 1 if answer == "to an earlier order" else None, succeeds=answer != "a refusal")
    second = admit(program, run, 0)
    bench.wait(9)
    assert leases[0] in node.leases and not await_start(program, run, second.result()).done


def test_a_node_that_refused_the_order_is_asked_again():
    program = (bench := Bench(slots=1)).program()
    run, node = stall_a_member(bench, program, is_group=True)
    program.call(messages.FinishUnchanged(program.caller, run.id))
    bench.obey(node, succeeds=False)
    node.is_stalled = False
    second = program.admit(program.open_run(2))
    bench.wait(9)
    second.result()


@pytest.mark.parametrize("end", ["it obeys", "it falls silent", "it obeys a new leader"])
def test_a_group_waits_for_the_actors_of_its_jobs_last_and_holds_nothing_meanwhile(end):
    program = (bench := Bench(slots=1)).program()
    run, node = stall_a_member(bench, program, is_group=True)
    program.call(messages.FinishUnchanged(program.caller, run.id))
    if end == "it obeys a new leader":
        bench.restart_controller()
        program.reconnect()
    second = program.admit(program.open_run(2), timeout_s=1)
    bench.wait(9)
    assert not second.done and bench.machine._allocator.table.firm == 4
    if end == "it falls silent":
        node.is_silent = True
        bench.wait(MIN_WARD_LEASE_S)
        assert not second.done and node.info.id not in bench.machine._membership.live
        bench.wait(1)
    else:
        bench.obey(node)
    second.result()


@pytest.mark.parametrize("was_member", [False, True])
def test_a_gang_that_restarts_to_reach_a_newcomer_gets_it(was_member):
    """A member's node that has only just returned was not chosen as it is now, so it is still spared."""
    bench = Bench(nodes=3, slots=1)
    bench.kill("n2")
    bench.wait(NEWCOMER_S + 1)
    program = bench.program()
    [lease] = program.admit(run := program.open_run(1)).result().leases
    if was_member:
        bench.kill(lease.node)
    bench.register(new := lease.node if was_member else "n2")
    program.call(messages.AbortGeneration(program.caller, run.id, 0, "it tries another node"))
    slow = [] if was_member else ["n0", "n1"]
    placed = program.send(messages.AdmitGang(program.caller, run.id, 0, None, avoid=slow))
    bench.wait(1)
    assert (placed.result().leases[0].node == new) != was_member
