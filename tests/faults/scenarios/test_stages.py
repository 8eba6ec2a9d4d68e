"""A machine is killed or paused at each stage of the job."""

import pytest

from tests.faults.scenarios import moves
from tests.faults.scenarios.gates import Gates
from tests.faults.trial import SMALL, Trial

STAGES = ("scan", "first shuffle", "second shuffle", "join", "gang start", "between epochs")
FAULTS = ("wipe", "pause")


def strike(trial, fault, node):
    """Returns what brings the machine back."""
    cluster = trial.cluster
    if fault == "wipe":
        moves.wipe(trial, node)
    else:
        cluster.pause(node)

    def heal():
        cluster.wait_for_node(node, "dead")
        cluster.up() if fault == "wipe" else cluster.resume(node)
        cluster.wait_for_node(node, "alive")

    return heal


def node_at(trial, gates, point):
    """The machine of a process that waits at the gate now."""
    pids = trial.wait_for(lambda: moves.running(gates.waiting(point)), f"a process at {point!r}")
    return moves.node_of(trial, pids[-1])


@pytest.mark.parametrize("fault", FAULTS)
def test_the_machine_at_work_is_lost_at_every_stage(make_cluster, gated_job, fault):
    with Trial(make_cluster(**SMALL), gated_job, every=100) as trial:
        gates = Gates(trial.record.folder)
        for point in STAGES:
            gates.shut(point)
        trial.start()
        heal = None
        for point in STAGES:
            node_at(trial, gates, point)  # The job has come this far without the last victim.
            if heal:
                heal()
            if point == "between epochs":
                moves.holders(trial, 200, copies=3)
            heal = strike(trial, fault, node_at(trial, gates, point))
            gates.open(point)
        trial.finish().check()
        assert moves.result(trial).generations >= 3


@pytest.mark.parametrize("fault", FAULTS)
def test_a_machine_is_lost_inside_an_all_reduce_and_two_more_during_the_recovery(
    make_cluster, gated_job, fault
):
    with Trial(make_cluster(**SMALL | {"nodes": 6}), gated_job, holds=[350], every=100) as trial:
        gates = Gates(trial.record.folder)
        trial.start().reach(350)  # The other ranks have sent their part, and wait for rank 0's.
        moves.holders(trial, 300, copies=3)
        for point in ("scan", "gang start"):
            gates.shut(point)
        strike(trial, fault, moves.node_of(trial, moves.members(trial)[1]))
        trial.release(350)
        for point in ("scan", "gang start"):  # As lost rows are made again, and as the state is restored.
            node_at(trial, gates, point)
            moves.holders(trial, 300, copies=3)
            strike(trial, fault, node_at(trial, gates, point))
            gates.open(point)
        trial.finish().check()
        assert moves.result(trial).generations >= 3


def test_a_stopped_worker_on_a_healthy_node_is_replaced_at_every_stage(make_cluster, gated_job):
    with Trial(make_cluster(**SMALL), gated_job) as trial:
        gates = Gates(trial.record.folder)
        for point in STAGES:
            gates.shut(point)
        trial.start()
        for point in STAGES:
            moves.stop(trial.wait_for(lambda: moves.running(gates.waiting(point)), point)[-1])  # noqa: B023
            gates.open(point)
        trial.finish().check()
        assert not moves.node_deaths(trial.cluster)


def test_the_successor_of_a_driver_adopts_the_surviving_blocks(make_cluster, gated_job):
    with Trial(make_cluster(**SMALL), gated_job, submitted=True, holds=[350], every=100) as trial:
        gates = Gates(trial.record.folder)
        trial.start().reach(350)
        moves.holders(trial, 300)
        scans = gates.passes("scan")
        moves.wipe(trial, moves.node_of(trial, trial.driver_pid()))
        trial.release(350)
        trial.finish().check()
        assert gates.passes("scan") - scans <= scans * 2 / SMALL["nodes"]
