"""No attempt of a job or its series begins until the old processes have surely ended."""

import pytest
from msgspec.structs import replace

from drumline.protocol.control_messages import MIN_WARD_LEASE_S, CancelJob, DriverEnded
from drumline.protocol.drain_messages import Drain
from tests.control.harness import Bench
from tests.control.test_series import job


def begin():
    bench = Bench(hosts=4)
    for id, node in bench.nodes.items():
        bench.kill(id)
        node.info = replace(node.info, address=f"{id}:1")
        bench.register(id)
    program = bench.submitted(key="monday", series="nights")
    return bench, program, bench.nodes[job(bench, "j1").node]


def go_on(bench, how):
    if how == "drain":
        bench.send(Drain(job(bench, "j1").node, "asked")), bench.wait(0.1)
        return "j1"
    bench.send(CancelJob("j1")).result()
    key, abandon = ("monday", []) if how == "retry" else ("tuesday", ["monday"])
    return bench.submit(key=key, series="nights", abandon=abandon).result()


@pytest.mark.parametrize("how", ["retry", "abandon"])
@pytest.mark.parametrize("has_new_leader", [False, True])
def test_it_waits_for_the_word_of_the_old_programs_node(how, has_new_leader):
    bench, _, node = begin()
    node.is_stalled = True
    id = go_on(bench, how)
    if has_new_leader:
        node.assignments.clear(), bench.restart_controller()
    bench.wait(3)
    assert not job(bench, id).node and "earlier attempt" in job(bench, id).waiting_for
    bench.obey(node)
    assert job(bench, id).node


@pytest.mark.parametrize("how", ["retry", "abandon"])
def test_it_waits_for_the_lease_of_a_silent_node_and_not_for_its_return(how):
    bench, _, node = begin()
    bench.wait(5)
    node.is_silent = node.is_stalled = True
    bench.nodes = dict(sorted(bench.nodes.items(), key=lambda each: each[1] is node))
    id = go_on(bench, how)
    bench.wait(MIN_WARD_LEASE_S)
    assert not job(bench, id).node
    bench.wait(1.5)
    assert job(bench, id).node


def test_a_program_that_a_drain_moves_waits_too():
    bench, program, node = begin()
    bench.machine._state.jobs.detach(program.peer)
    node.is_stalled = True
    go_on(bench, "drain"), bench.wait(12)
    assert (job(bench, "j1").attempt, job(bench, "j1").node) == (1, None)
    bench.obey(node)
    assert job(bench, "j1").node


def test_so_does_an_attempt_whose_predecessor_had_tasks_on_another_node():
    bench, program, home = begin()
    program.want(8)
    other = next(node for node in bench.nodes.values() if node is not home and node.leases)
    other.is_stalled = True
    bench.send(DriverEnded(program.caller, None), home.peer), bench.wait(3)
    assert not job(bench, "j1").node
    bench.obey(other)
    assert job(bench, "j1").node and not other.leases
