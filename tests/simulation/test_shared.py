"""Keys and priorities under faults, and proof that their checkers can fail."""

import pytest

from drumline.control.machine.schema import JobRecord
from drumline.control.runs.runs import Runs
from drumline.control.scheduling.preemption import Preemption
from tests.simulation.shared_cluster import SharedCluster
from tests.simulation.world import Violation

DEFECTS = {
    "no gang is asked": ("progress", Preemption, "review", lambda _: None),
    "only gangs ask": ("progress", Preemption, "_for_batch_work", lambda *_: {}),
    "equals are asked": ("priority", Preemption, "_priority", lambda *_: -1),
    "runs stay failed": ("progress", Runs, "prepare_retry", lambda *_: None),
    "a finished job is retried": (
        "one job",
        JobRecord,
        "may_go_on",
        property(lambda job: job.state != "running"),
    ),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_a_checker_catches_a_planted_defect(defect, monkeypatch):
    checker, *patch = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    with pytest.raises(Violation, match=f"^{checker}:"):
        for seed in range(300):
            SharedCluster(seed).run()
