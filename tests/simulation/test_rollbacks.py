"""Controllers' disks that go back to a time when some nodes were dead."""

import pytest

from drumline.control.nodes.membership import Membership
from tests.simulation.cluster import Cluster
from tests.simulation.world import Violation

SEEDS = [4643, 5751, *range(500)]  # In the first two, the wait for dead nodes decides.


class RolledBackCluster(Cluster):
    _FAULTS = Cluster._FAULTS + (Cluster._roll_back_leader, Cluster._cut_node_power) * 4

    def _may_roll_back_to(self, node_states):
        """A node that the disk has never heard of is beyond the promise."""
        return len(node_states) == len(self.nodes) and "dead" in node_states


def test_no_resume_goes_back():
    for seed in SEEDS:
        RolledBackCluster(seed).run()


def test_a_controller_that_does_not_wait_for_dead_nodes_is_caught(monkeypatch):
    def complete(self):
        awaited = [id for id in self.unheard if self.records[id].state != "dead"]
        return not self.expected and len(awaited) < self.copies_required

    monkeypatch.setattr(Membership, "complete", property(complete))
    with pytest.raises(Violation, match="resume"):
        for seed in [*SEEDS, *range(500, 20_000)]:
            RolledBackCluster(seed).run()
