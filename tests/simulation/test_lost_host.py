"""Few seeds take the second host's only node away, so these are run apart."""

import pytest

from drumline.control.nodes.membership import Membership
from tests.simulation.resizing_cluster import LostHostCluster, ResizingCluster
from tests.simulation.world import Violation


@pytest.fixture(scope="module")
def seeds():
    found = []
    for seed in range(1000):
        cluster = ResizingCluster(seed)
        if len(cluster.nodes) > 2 and any(map(cluster.is_second_host, cluster.nodes)):
            cluster.run()
            found += [seed] * cluster.drew_second_host
    assert len(found) > 10
    return found


def test_nothing_is_saved_on_one_host_until_the_other_is_removed(seeds):
    for seed in seeds:
        LostHostCluster(seed).run()


def test_a_controller_that_counts_only_live_hosts_is_caught(seeds, monkeypatch):
    monkeypatch.setattr(Membership, "spans_hosts", property(lambda self: len(self.hosts) > 1))
    with pytest.raises(Violation, match="two copies"):
        for seed in seeds:
            LostHostCluster(seed).run()
