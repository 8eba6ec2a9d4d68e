"""The usual faults, in three zones. The largest falls silent with all of its disks, and with the leader."""

import pytest
from msgspec.structs import replace

from drumline.protocol.types import NodeInfo
from tests.simulation.cluster import FAULTS_BEGIN_S, FAULTS_END_S, Cluster
from tests.simulation.nodes import NodeDisk
from tests.simulation.world import Violation

SEEDS = range(40)
ZONES = "aaaaaabbc"  # By node. Copies that are placed by chance often all lie in the first.


class LostZoneCluster(Cluster):
    def __init__(self, seed):
        super().__init__(seed)
        self._may_lose_a_disk = False  # Two zones promise no more than the loss of one.
        self.world.after(self.random.uniform(FAULTS_BEGIN_S, FAULTS_END_S), self._lose_zone)

    def _draw_nodes(self, slots, hosts):
        return [
            NodeInfo(f"n{i}", 0, f"host{i}:1", "", f"host{i}", slots, 0, zone=zone)
            for i, zone in enumerate(ZONES)
        ]

    def _lose_zone(self):
        for node in list(self.nodes.values())[: ZONES.count("a")]:
            self._restart_node(node, 5.0, silently=True, disk=NodeDisk())
        self._restart_leader(None, 1.0)


class UnnamedZonesCluster(LostZoneCluster):
    def _draw_nodes(self, slots, hosts):
        return [replace(info, zone="") for info in super()._draw_nodes(slots, hosts)]


def test_a_lost_zone_takes_no_saved_checkpoint_and_no_program():
    for seed in SEEDS:
        LostZoneCluster(seed).run()


def test_the_same_loss_is_caught_if_nodes_name_no_zones():
    with pytest.raises(Violation):
        for seed in SEEDS:
            UnnamedZonesCluster(seed).run()
