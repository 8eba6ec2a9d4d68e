"""For a minute, a machine falls silent every 5 s, and one with an empty disk takes its place."""

import pytest

from drumline.control.runs.copies import Copies
from tests.simulation.cluster import Cluster
from tests.simulation.nodes import NodeDisk
from tests.simulation.test_lost_zone import LostZoneCluster
from tests.simulation.world import Violation

SEEDS = range(10)
EVERY_S, LOSSES = 5.0, 12


class ChurningCluster(Cluster):
    _draw_nodes = LostZoneCluster._draw_nodes

    def run(self):
        for loss in range(1, LOSSES + 1):
            self.world.run_until(loss * EVERY_S)
            self.checkers.restart_hold_clocks()
            holders = [node for node in self.nodes.values() if node.disk.copies]
            node = self.random.choice(holders or list(self.nodes.values()))
            self._restart_node(node, self.random.choice((0.5, 4.0)), silently=True, disk=NodeDisk())
        super().run()

    def _draw_workload(self, name, slots):
        workload = super()._draw_workload(name, slots)
        workload.submitted, workload.steps = True, self.random.choice((5, 200))
        return workload

    def _inject(self):
        """Other faults could keep copies from being replaced between two losses."""


def test_churn_takes_no_saved_checkpoint_and_every_job_finishes():
    for seed in SEEDS:
        (cluster := ChurningCluster(seed)).run()
        assert all(workload.finished for workload in cluster.workloads.values())


def test_it_is_caught_if_lost_copies_are_not_replaced(monkeypatch):
    monkeypatch.setattr(Copies, "_target", lambda *_: None)
    with pytest.raises(Violation):
        for seed in SEEDS:
            ChurningCluster(seed).run()
