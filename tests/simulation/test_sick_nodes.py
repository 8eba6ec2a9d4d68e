"""A sick node costs only time, and a bad task fails the query. Each checker is shown to be able to fail."""

import pytest

from drumline.data.scheduler import attempts
from drumline.data.scheduler.scheduler import Scheduler
from drumline.runtime.nodes.health import NodeHealth, Trouble
from tests.simulation.sick_nodes import SickNodes
from tests.simulation.world import Violation

SEEDS = 1000


def violations(seeds=SEEDS):
    for seed in range(seeds):
        try:
            SickNodes(seed).run()
        except Violation as violation:
            yield f"seed {seed}: {violation}"


def test_sick_nodes_cost_only_time():
    assert list(violations()) == []


def one_backup_only(self, task, rival_for=Scheduler._rival_for):
    return rival_for(self, task) if len(self._attempts[task]) == 1 else None


DEFECTS = {
    "a task goes back to its node": (
        "sick verdict",
        (NodeHealth, "next_for", lambda _, __, nodes, *___: nodes),
    ),
    "a straggler gets one backup": ("sick progress", (Scheduler, "_rival_for", one_backup_only)),
    "a bad task is tried for ever": ("sick progress", (attempts, "MAX_CRASHES", 10**9)),
    "the wrong node is blamed": (
        "sick blame",
        (NodeHealth, "note_success", lambda _, node, setbacks: [Trouble(node, "", False) for _ in setbacks]),
    ),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_a_checker_catches_a_planted_defect(defect, monkeypatch):
    checker, patch = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    assert any(f": {checker}:" in violation for violation in violations())
