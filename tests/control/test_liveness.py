"""No job waits for one that waits for it, and none is shut out for good. The cluster has eight slots."""

from itertools import pairwise

import pytest

from drumline.control.scheduling.gang_queue import DEADLOCK_S, OVERTAKING_S, SUCCESSOR_WAIT_S
from drumline.errors import GangRefusedError
from drumline.protocol import control_messages as messages
from drumline.protocol.drain_messages import Drain
from tests.control.harness import Bench

TRAINS = {"seed": "0"}


def ask(program, workers, terms=TRAINS):
    program.run = program.open_run(workers, terms=terms)
    return program.admit(program.run)


def release(program, run):
    program.call(messages.FinishUnchanged(program.caller, run.id))


@pytest.mark.parametrize("terms", [TRAINS, {}])
@pytest.mark.parametrize("priority", [0, 5])
def test_a_job_that_holds_a_group_passes_the_gang_that_waits_for_that_group(priority, terms):
    bench = Bench()
    holder = bench.program()
    assert ask(holder, 2, {}).done
    group, large = holder.run, ask(bench.submitted(priority=priority), 8)
    bench.wait(OVERTAKING_S + 1)
    second = ask(holder, 2, terms)
    bench.wait(1)
    assert second.done
    release(holder, holder.run)
    release(holder, group)
    assert large.done


def test_two_jobs_with_groups_are_not_each_held_back_for_the_others_group():
    bench = Bench()
    holders = bench.program(), bench.program()
    assert all(ask(holder, 2, {}).done for holder in holders)
    ask(bench.program(), 6)
    bench.wait(OVERTAKING_S + 1)
    seconds = [ask(holder, 1) for holder in holders]
    bench.wait(1)
    assert any(second.done for second in seconds)


def test_a_gang_whose_member_trains_is_not_held_back_for_its_own_end():
    bench = Bench()
    program = bench.program()
    leases = ask(program, 2).result().leases
    ask(bench.program(), 8)
    bench.wait(OVERTAKING_S + 1)
    program.call(messages.Lend(program.caller, [leases[0].id], True))
    inner = program.open_run(2, terms=TRAINS)
    by_member = bench.send(messages.AdmitGang(program.caller, inner.id, -1, None), peer=10**6)
    bench.wait(1)
    assert by_member.done


@pytest.mark.parametrize("terms", [TRAINS, {}])
def test_overlapping_small_gangs_do_not_starve_a_large_one(terms):
    bench = Bench()
    sweep = bench.program()
    running = [(ask(sweep, 2, terms), sweep.run)]
    large = ask(bench.program(), 8)
    for _ in range(30):
        if len(running) < 2:
            running.append((ask(sweep, 2, terms), sweep.run))
        bench.wait(2)
        if running[0][0].done:
            release(sweep, running.pop(0)[1])
    assert large.done


@pytest.mark.parametrize("priority", [0, 10])
def test_overlapping_actors_do_not_starve_a_gang(priority):
    bench = Bench()
    maker, pools = bench.program(), [f"actor{index}" for index in range(30)]
    maker.want(1, pools[0], "actor")
    gang = ask(bench.submitted(priority=priority), 8)
    for older, newer in pairwise(pools):
        maker.want(1, newer, "actor")
        bench.wait(2)
        maker.want(0, older, "actor")
        for lease in maker.pool(older).leases:
            bench.end_lease(lease)
    assert gang.done


def test_a_job_whose_actor_lasts_gets_its_second_actor_although_a_gang_waits():
    bench = Bench()
    blocker, maker = bench.program(), bench.program()
    blocker.want(1, "blocker", "actor")
    ask(bench.submitted(priority=10), 8)
    bench.wait(20)
    maker.want(1, "first", "actor")
    bench.wait(SUCCESSOR_WAIT_S + 0.5)
    blocker.want(0, "blocker", "actor")
    bench.end_lease(blocker.pool("blocker").leases[0])
    maker.want(1, "second", "actor")
    bench.wait(10)
    assert maker.pool("first").leases and maker.pool("second").leases


@pytest.mark.parametrize("task_s", [3, 70])
def test_a_long_task_ends_beside_a_stream_of_gangs(task_s):
    bench = Bench()
    batch, sweep = bench.program(), bench.program()
    batch.want(1)
    lease, held_s, admission, gangs = None, 0, ask(sweep, 8), 0
    for _ in range(10 * task_s + 60):
        bench.wait(1)
        now = next(iter(batch.pool().leases), None)
        lease, held_s = now, held_s + 1 if now and now == lease else 0
        if held_s >= task_s:
            break
        if admission.done:
            bench.wait(2)
            release(sweep, sweep.run)
            admission, gangs = ask(sweep, 8), gangs + 1
    assert held_s >= task_s and gangs
    assert bench.status().gangs[-1].slots_held == 0


def test_a_job_with_an_actor_gets_a_turn_for_its_task_between_gangs():
    bench = Bench()
    batch, sweeps = bench.program(), [bench.program(), bench.program()]
    batch.want(1, "actor", "actor")
    admissions = [ask(sweep, 7) for sweep in sweeps]
    batch.want(1)
    for turn in range(10):
        bench.wait(2)
        if batch.pool().leases:
            break
        assert admissions[turn % 2].done
        release(sweep := sweeps[turn % 2], sweep.run)
        admissions[turn % 2] = ask(sweep, 7)
    assert batch.pool().leases


def test_of_two_jobs_whose_groups_leave_neither_room_the_later_is_refused():
    bench = Bench()
    holders = bench.program(), bench.program()
    groups = [(ask(holder, 4, {}), holder.run)[1] for holder in holders]
    earlier, later = (ask(holder, 2) for holder in holders)
    bench.wait(DEADLOCK_S + 1)
    with pytest.raises(GangRefusedError, match="jobs j1 and j2 each hold a group"):
        later.result()
    release(holders[1], groups[1])
    assert earlier.result()


def test_jobs_with_groups_may_wait_long_for_a_gang_that_trains():
    bench = Bench()
    ask(bench.program(), 4)
    holders = bench.program(), bench.program()
    assert all(ask(holder, 2, {}).done for holder in holders)
    waiting = [ask(holder, 2) for holder in holders]
    bench.wait(DEADLOCK_S + 1)
    assert not any(each.done for each in waiting)


def test_pairs_of_actors_do_not_starve_a_gang():
    """The first of the next pair is asked for a moment before the last pair has ended."""
    bench = Bench()
    maker, names = bench.program(), (f"actor{index}" for index in range(100))

    def granted(name):
        for _ in range(600):
            if gang.done or maker.pool(name).leases:
                return maker.want(0, name, "actor")
            bench.wait(0.1)

    maker.want(1, first := next(names), "actor")
    gang = ask(bench.program(), 8)
    for _ in range(12):
        granted(first)
        bench.wait(2)
        maker.want(1, second := next(names), "actor")
        granted(second)
        ending = [*maker.pool(first).leases, *maker.pool(second).leases]
        maker.want(1, first := next(names), "actor")
        for lease in ending:
            bench.end_lease(lease)
    assert gang.done


def ask_with_nothing_else_running(program, workers):
    run = program.open_run(workers, terms=TRAINS)
    return program.send(messages.AdmitGang(program.caller, run.id, -1, None, blocks_job=True))


def test_a_gang_that_fits_only_without_its_own_jobs_group_is_refused():
    bench = Bench()
    holder = bench.program()
    ask(holder, 4, {}).result()
    gang = ask_with_nothing_else_running(holder, 6)
    bench.wait(DEADLOCK_S + 1)
    with pytest.raises(GangRefusedError, match="its own group"):
        gang.result()


def test_such_a_gang_waits_while_another_thread_may_release_the_group():
    bench = Bench()
    holder = bench.program()
    ask(holder, 4, {}).result()
    gang = ask(holder, 6)
    bench.wait(DEADLOCK_S + 1)
    assert not gang.done


def test_of_two_jobs_whose_actors_leave_neither_room_the_later_is_refused():
    bench = Bench()
    holders = bench.program(), bench.program()
    for holder in holders:
        holder.want(1, kind="actor")
    earlier, later = (ask_with_nothing_else_running(holder, 7) for holder in holders)
    bench.wait(DEADLOCK_S + 1)
    assert not earlier.done
    with pytest.raises(GangRefusedError, match="jobs j1 and j2 each hold a group or actors"):
        later.result()


def test_a_node_that_reboots_makes_no_deadlock_of_a_long_wait():
    bench = Bench()
    assert ask(bench.program(), 2).done
    (holder := bench.program()).want(1, kind="actor")
    gang = ask_with_nothing_else_running(holder, 6)
    bench.wait(DEADLOCK_S + 1)
    bench.kill(next(node.id for node in bench.status().nodes if not node.slots_used))
    bench.wait(15)
    assert not gang.done


def test_a_node_that_keeps_leaving_hides_no_deadlock_that_it_could_not_end():
    bench = Bench(nodes=5)
    holders = bench.program(), bench.program()
    for holder in holders:
        holder.want(2, kind="actor")
    _, later = (ask_with_nothing_else_running(holder, 7) for holder in holders)
    bench.wait(DEADLOCK_S - 20)
    bench.kill(next(node.id for node in bench.status().nodes if not node.slots_used))
    bench.wait(30)
    assert later.done


def test_a_drained_node_does_not_hide_a_deadlock():
    bench = Bench(nodes=5)
    bench.send(Drain("n4", "asked"))
    holders = bench.program(), bench.program()
    for holder in holders:
        holder.want(1, kind="actor")
    _, later = (ask_with_nothing_else_running(holder, 7) for holder in holders)
    bench.wait(2 * DEADLOCK_S + 1)
    assert later.done
