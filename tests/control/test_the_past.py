"""Nodes that have gone and jobs that have ended cost a cluster nothing more as they add up."""

import pytest

from drumline.control.jobs import jobs
from drumline.control.machine import status
from drumline.control.nodes.membership import REPORT_WAIT_S
from drumline.protocol import control_messages as messages
from drumline.protocol.status_messages import GangProgress, GetStatus, MemberStatus, Progress, ReportProgress
from tests.control.harness import Bench


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_new_leader_waits_no_longer_for_all_the_nodes_that_there_once_were(is_removed):
    bench = Bench(nodes=300)
    for id in list(bench.nodes)[4:]:
        bench.kill(id)
        if is_removed:
            bench.send(messages.RemoveNode(id)).result()
    bench.restart_controller(reporting=["n0", "n1", "n2"])
    answer = bench.send(GetStatus())
    bench.wait(REPORT_WAIT_S + 0.2)
    assert answer.done


def test_status_lists_the_nodes_that_died_last(monkeypatch):
    monkeypatch.setattr(status, "DEAD_NODES_LISTED", 2)
    bench = Bench(nodes=6)
    for id in "n3", "n5", "n0", "n4":
        bench.kill(id)
    assert ([node.id for node in bench.status().nodes], bench.status().unlisted_nodes) == (
        ["n0", "n1", "n2", "n4"],
        2,
    )
    assert len(bench.send(GetStatus(is_whole=True)).result().nodes) == 6


def test_a_run_that_outlasts_its_job_keeps_its_checkpoint_and_little_else(monkeypatch):
    monkeypatch.setattr(status, "JOBLESS_RUNS_LISTED", 2)
    monkeypatch.setattr(jobs, "ENDED_JOBS_KEPT", 1)
    bench = Bench()
    for _ in range(6):
        program = bench.program()
        program.admit(run := program.open_run(1)).result()
        progress = GangProgress(run.id, members=[MemberStatus(0, "n0")])
        bench.send(ReportProgress(program.caller, Progress(gangs=[progress])))
        program.commit(run, 1, final=True).result()
        program.call(messages.CloseJob(program.caller, "finished"))
    for _ in range(2):
        assert [gang.run for gang in bench.status().gangs] == ["r4", "r5", "r6"]
        assert bench.status().unlisted_gangs == 3
        gangs = bench.send(GetStatus(is_whole=True)).result().gangs
        assert [(gang.saved_step, len(gang.members)) for gang in gangs] == [(1, 0)] * 5 + [(1, 1)]
        bench.restart_controller()


def test_a_status_that_waited_for_the_last_node_names_no_wait_for_nodes():
    (bench := Bench()).program()
    bench.restart_controller(reporting=["n0", "n1", "n2"])
    answer = bench.send(GetStatus())
    bench.register("n3")
    assert answer.result().jobs[0].waiting_for is None
