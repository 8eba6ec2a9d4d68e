"""Work that fits is not refused, and waits for no lower job and no replica."""

from collections import Counter

import pytest
from msgspec.structs import replace

from drumline.errors import GangRefusedError
from drumline.protocol import control_messages as messages
from drumline.protocol.move_messages import CouldSpread, LeaseReplica
from drumline.protocol.types import NodeInfo
from tests.control.harness import Bench, FakeNode

TRAINS = {"seed": "0"}


def add(bench, id, slots=1, **more):
    bench.nodes[id] = FakeNode(NodeInfo(id, 0, "", "", "h0", slots, 0, **more))
    bench.register(id)


def remove(bench, id):
    bench.kill(id)
    bench.send(messages.RemoveNode(id)).result()


def train(program, workers, **more):
    """Returns the request for its second generation."""
    request = messages.AdmitGang(program.caller, program.open_run(workers, terms=TRAINS).id, -1, None, **more)
    program.admitted = program.send(request)
    return replace(request, after=0)


def was_asked_to_yield(program):
    return any(isinstance(each, messages.YieldWanted) for each in program.bench.notices[program.peer])


@pytest.mark.parametrize("grows", [True, False])
def test_a_gang_that_has_yielded_waits_its_queue_timeout_for_nodes(grows):
    bench = Bench(nodes=3, slots=1)
    again = train(program := bench.program(), 3)
    remove(bench, "n2")
    waiting = program.send(replace(again, queue_timeout_s=400, has_yielded=True))
    bench.wait(399)
    assert not waiting.done
    if grows:
        add(bench, "n3")
        bench.wait(2)
        assert len(waiting.result().leases) == 3
    else:
        bench.wait(2)
        with pytest.raises(GangRefusedError, match="after 400 s"):
            waiting.result()


def test_a_gang_with_memory_takes_more_slots_on_the_smaller_nodes_that_are_left():
    bench = Bench(nodes=0)
    for number, memory in enumerate([4, 4, 4, 2, 2]):
        add(bench, f"n{number}", 2, worker_bytes=memory)
    program = bench.program()
    run = program.call(messages.OpenRun(program.caller, 0, None, 1, 1, TRAINS, False, memory=2))
    assert program.admit(run).result().leases[0].slots == 1
    for id in "n0", "n1", "n2":
        remove(bench, id)
    assert program.admit(run, after=0).result().leases[0].slots == 2


def test_a_higher_gang_gets_both_a_lower_gangs_slots_and_those_of_replicas():
    bench = Bench(nodes=4, slots=1)
    low, twins, urgent = (bench.submitted(priority=each) for each in (0, 10, 10))
    again = train(low, 1)
    twins.call(LeaseReplica(train(twins, 1), 1, [0], []))
    train(urgent, 3)
    bench.wait(1)
    assert was_asked_to_yield(low)
    low.send(replace(again, has_yielded=True))
    bench.wait(3)
    assert urgent.admitted.done


def test_an_actor_gets_a_replicas_slot():
    bench = Bench(nodes=2, slots=1)
    twins, other = bench.program(), bench.program()
    twins.call(LeaseReplica(train(twins, 1), 1, [0], []))
    other.want(1, kind="actor")
    bench.wait(5)
    assert other.pool().leases


@pytest.mark.parametrize("asks_first", [True, False])
def test_a_higher_gang_that_shares_slots_gets_those_of_a_lower_one(asks_first):
    bench = Bench(nodes=2, slots=1)
    high, low = bench.submitted(priority=10), bench.program()
    add(bench, "n2", 2), bench.kill("n2")
    again = train(high, 4, sizes=(2, 4))
    bench.register("n2")
    if asks_first:
        assert high.call(CouldSpread(again))
    lower = train(low, 2)
    assert high.call(CouldSpread(again)) == asks_first
    bench.wait(1)
    assert low.admitted.done == was_asked_to_yield(low) != asks_first
    low.send(replace(lower, has_yielded=True))
    for _ in range(20):
        bench.wait(0.5)
        assert high.call(CouldSpread(again))
    assert [lease.slots for lease in high.call(again).leases] == [1] * 4


def reserve(program):
    opening = messages.OpenRun(program.caller, 0, None, 2, 1, {}, False, is_group=True)
    program.admit(program.call(opening)).result()


def test_a_group_ends_with_its_programs_attempt():
    bench = Bench()
    reserve(program := bench.submitted())
    bench.send(messages.DriverEnded(program.caller, None), bench.nodes["n0"].peer).result()
    assert (bench.status().slots_wanted, bench.status().gangs[0].state) == (1, "finished")


def test_a_new_leader_waits_for_a_busy_program_that_holds_a_group():
    bench = Bench()
    program = bench.program()
    reserve(program)
    bench.restart_controller()
    bench.wait(100)
    program.reconnect().result()


def test_a_queued_gang_whose_memory_grows_gets_no_slot_twice():
    bench = Bench(nodes=0)
    for id in "n0", "n1", "n2":
        add(bench, id, 2, worker_bytes=4)
    train(first := bench.program(), 6)
    program = bench.program()
    opening = messages.OpenRun(program.caller, 0, None, 4, 1, TRAINS, False, memory=2)
    program.admit(program.call(opening))
    admission = program.admit(program.call(replace(opening, memory=4)))
    first.call(messages.CloseJob(first.caller, "finished"))
    bench.wait(1)
    assert all(sum(lease.slots for lease in node.leases) <= 2 for node in bench.nodes.values())
    with pytest.raises(GangRefusedError, match="can never fit"):
        admission.result()


def test_a_gang_that_waits_for_a_lasting_group_holds_no_other_back():
    """The group's job may be waiting for that other, as for its child process."""
    bench = Bench()
    holder, large, child = (bench.program() for _ in range(3))
    holder.admit(holder.open_run(1)).result()
    train(large, 8)
    bench.wait(20)
    train(child, 2)
    bench.wait(20)
    assert child.admitted.done and not large.admitted.done


def crowd(ranks, store_mb=0):
    """The leases of a job that wants all the slots of two nodes, on which its ranks wait for rows."""
    bench = Bench(nodes=0)
    for id in "n0", "n1":
        bench.nodes[id] = FakeNode(NodeInfo(id, 0, "", "", "h0", 2, store_mb * 2**20))
        bench.register(id)
    (program := bench.program()).want(4)
    run = program.call(messages.OpenRun(program.caller, 0, None, ranks, 1, TRAINS, False, min_workers=4))
    admitted = program.send(messages.AdmitGang(program.caller, run.id, -1, None, lent=True, sizes=(4, ranks)))
    bench.wait(0.3)
    return program, Counter(lease.node for lease in admitted.result().leases)


@pytest.mark.parametrize(
    "ranks, store_mb, tasks", [(4, 0, 4), (6, 0, 2), (7, 0, 1), (7, 100, 3), (8, 200, 4)]
)
def test_ranks_lend_only_the_slots_that_their_node_has_memory_for(ranks, store_mb, tasks):
    program, on_node = crowd(ranks, store_mb)
    assert len(leases := program.pool().leases) == tasks
    assert max((on_node + Counter(lease.node for lease in leases)).values()) <= 4 + store_mb // 100


def test_a_pools_only_task_goes_to_the_node_that_has_memory_for_it():
    program, on_node = crowd(7)
    for _ in range(3):
        program.want(0)
        program.bench.end_lease(program.pool().leases[0])
        program.want(4)
        assert [on_node[lease.node] for lease in program.pool().leases] == [3]


def test_ranks_that_fill_all_the_memory_still_get_their_rows_from_one_task():
    program, _ = crowd(8)
    [lease] = program.pool().leases
    program.bench.wait(30)
    assert (program.pool().leases, program.pool().revoked) == ([lease], [])


def test_a_pool_that_is_refused_a_second_task_holds_back_no_other_pools_first():
    program, _ = crowd(8)
    for count in 1, 2, 3:  # Each task waits for the next.
        program.want(count, pool="nested")
        leases = program.pool("nested").leases
        assert len(leases) == count
        program.call(messages.Lend(program.caller, [leases[-1].id], True))
