"""A known issue: nothing checks what a replica sent while its twin was lost."""

import pytest

from tests.support.waiting import wait_for
from tests.training.test_replicas import Run


@pytest.mark.xfail(strict=False, reason="the next copy starts from the survivor's state, and agrees with it")
def test_a_passing_fault_of_a_replica_whose_twin_is_lost_is_not_in_the_result(make_cluster):
    run = Run(make_cluster)
    cluster, leader = run.cluster, run.leader()
    fault = cluster.work / f"released-spoilt-{cluster.pid(run.replica())}"
    cluster.pause(leader)
    fault.touch()
    try:
        wait_for((cluster.work / "released-wrong").exists, "a wrong number", timeout=15)
    finally:
        fault.unlink()
        cluster.kill(leader)
    run.released.touch()
    if "GangFailedError" not in run.job.wait(check=False).stderr:
        run.finish()
