"""Nodes that leave, or are about to, hold nothing up."""

import pytest

from drumline.control.nodes import membership
from drumline.protocol.control_messages import DriverEnded
from drumline.protocol.drain_messages import Drain
from tests.control.harness import Bench
from tests.control.test_series import job, night


@pytest.mark.parametrize("how", ["drained", "long dead"])
def test_nodes_that_have_left_are_not_waited_for_after_a_restart(monkeypatch, how):
    monkeypatch.setattr(membership, "LEFT_AFTER_S", 20)
    bench = Bench()
    for id in "n2", "n3":
        if how == "drained":
            bench.send(Drain(id, "asked")), bench.wait(1)
        bench.kill(id)
    bench.wait(21 * (how == "long dead"))
    bench.restart_controller(reporting=["n0", "n1"])
    night(bench, "1")


def test_an_empty_node_is_drained_between_a_jobs_short_steps():
    bench = Bench()
    program = bench.submitted()
    bench.machine._state.jobs.all["j1"].record.versions = {"python": "3"}
    bench.send(DriverEnded(program.caller, None), bench.nodes[job(bench, "j1").node].peer), bench.wait(0.2)
    idle = next(id for id, node in bench.nodes.items() if not node.drivers)
    bench.send(Drain(idle, "asked")), bench.wait(4)
    assert bench.send(Drain(idle, "asked")).result() == []


def test_they_are_if_a_live_node_has_not_run_on():
    bench = Bench()
    for id in "n2", "n3":
        bench.send(Drain(id, "asked")), bench.wait(1), bench.kill(id)
    bench.restart_controller(reporting=[]), bench.kill("n0")
    bench.register("n0"), bench.register("n1"), bench.wait(5)
    assert not bench.submit(key="night").done
