"""One lost connection, or a new leader, ends no healthy job or actor. A node that fails is passed over."""

import pytest
from msgspec.structs import replace

from drumline.control.jobs.jobs import ATTACH_WAIT_S
from drumline.control.machine.effects import Disconnected
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol.drain_messages import Drain
from drumline.protocol.types import Caller
from tests.control.harness import Bench, FakeNode


def with_actor(bench, how):
    program = getattr(bench, how)()
    program.want(1, "actor", "actor")
    program.want(0, "actor", "actor")
    return program, program.pool("actor").leases


def come_back(program):
    program.reconnect().result()
    program.want(0, "actor", "actor")
    program.bench.wait(30)
    return program.pool("actor").leases


@pytest.mark.parametrize("how", ["program", "submitted"])
def test_a_program_that_connects_again_keeps_its_job_and_actors(how):
    bench = Bench()
    program, leases = with_actor(bench, how)
    bench.feed(Disconnected(program.peer))
    bench.wait(ATTACH_WAIT_S - 1)
    assert come_back(program) == leases != []


@pytest.mark.parametrize("how", ["program", "submitted"])
def test_a_program_that_is_busy_while_the_leader_changes_keeps_its_actors(how):
    bench = Bench()
    program, leases = with_actor(bench, how)
    bench.restart_controller()
    bench.wait(60)
    assert come_back(program) == leases != []


def test_a_program_that_stays_away_loses_its_job():
    bench = Bench()
    program, _ = with_actor(bench, "program")
    bench.feed(Disconnected(program.peer))
    bench.wait(ATTACH_WAIT_S + 1)
    assert bench.status().jobs[0].state == "failed" and not any(node.leases for node in bench.nodes.values())


def test_a_gang_that_a_task_trains_is_asked_to_yield():
    bench = Bench()
    low, task = bench.submitted(), 10**6
    bench.send(messages.Attach(low.caller, False), task).result()
    run = low.open_run(8, terms={"seed": "0"})
    bench.send(messages.AdmitGang(low.caller, run.id, -1, None), task).result()
    high = bench.submitted(priority=1)
    high.admit(high.open_run(8))
    bench.wait(1)
    assert any(isinstance(each, messages.YieldWanted) for each in bench.notices[task])


def test_programs_pass_over_a_node_that_could_not_start_one():
    bench = Bench(nodes=3)
    first, *_ = (bench.submitted() for _ in range(3))
    sick = bench.status().jobs[0].node
    bench.send(messages.DriverEnded(first.caller, None, "its disk is full"), bench.nodes[sick].peer)
    bench.wait(1)
    bench.submitted()
    assert sick not in [job.node for job in bench.status().jobs]


def test_a_woken_node_does_not_evict_the_one_that_took_its_id():
    bench = Bench()
    woken = bench.nodes["n0"]
    bench.nodes["n0"] = successor = FakeNode(replace(woken.info, incarnation=0, address="127.0.0.1:1"))
    bench.register("n0").result()
    bench.nodes["n0"] = woken
    with pytest.raises(Error, match="another node has the id n0"):
        bench.register("n0").result()
    assert bench.status().nodes[0].address == successor.info.address


def test_waiting_for_a_drain_does_not_begin_it_again():
    bench = Bench()
    for mode in "asked", None:
        bench.send(Drain("n0", mode)).result()
    with pytest.raises(Error, match="cancelled"):
        bench.send(Drain("n0", "asked", only_asks=True)).result()
    assert not bench.status().nodes[0].draining


def test_a_program_that_no_node_can_start_waits_as_for_a_lost_node():
    bench = Bench()
    id, attempt = bench.submitted().caller.job, 0
    for seconds in range(400):  # noqa: B007
        if (job := bench.status().jobs[0]).state != "running":
            break
        if job.node:
            bench.send(
                messages.DriverEnded(Caller(id, attempt), None, "it is full"), bench.nodes[job.node].peer
            )
            attempt += 1
        bench.wait(1)
    assert job.state == "failed" and "it is full" in job.error
    assert 300 <= seconds < 330 and attempt < 50
