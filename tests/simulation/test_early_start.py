"""Drivers that give up on a silent member before the leader does, and prepare the next generation early."""

import pytest
from msgspec.structs import replace

from drumline.protocol import control_messages as messages
from drumline.protocol.control_messages import MIN_WARD_LEASE_S
from drumline.protocol.types import NodeInfo
from drumline.rpc.frames import FencedError
from drumline.training.collectives.link import SILENT_LINK_S
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Driver
from tests.simulation.world import Violation

SEEDS = range(150)


class EarlyDriver(Driver):
    repeats = (*Driver.repeats, messages.AwaitStart)
    awaits_start = True

    def _admission(self, run):
        return replace(super()._admission(run), may_be_early=True)

    def _run_generation(self, run, placement):
        if placement.is_early:
            self.cluster.early += 1
            yield 0.3
            for lease in placement.leases:
                self.cluster.nodes[lease.node].leases.use(lease.id)
            if self.awaits_start:
                saved = placement.saved and placement.saved.artifact
                yield messages.AwaitStart(self.caller, run, placement.generation, saved)
        self.cluster.on_start(run, placement.generation)
        return (yield from super()._run_generation(run, placement))

    def _after_checkpoint(self, run, placement):
        if not all(self.cluster.nodes[lease.node].running for lease in placement.leases):
            yield self.world.random.uniform(1, SILENT_LINK_S)
            raise FencedError("a member is silent")
        return placement


class EarlyCluster(Cluster):
    driver_class, early = EarlyDriver, 0

    def on_start(self, run, generation):
        pass


class PausingCluster(EarlyCluster):
    """A paused node's members may wake, until it has stood still for its lease."""

    def __init__(self, seed):
        self._paused_at = {}
        super().__init__(seed)

    def _draw_nodes(self, slots, hosts):
        return [NodeInfo(f"n{i}", 0, f"host{i}:1", "", f"host{i}", slots, 0) for i in range(7)]

    def _draw_workload(self, name, slots):
        workload = super()._draw_workload(name, slots)
        workload.workers, workload.steps = self.random.randint(1, 3), 30
        return workload

    def _pause_node(self, node, seconds):
        if node.running:
            self._paused_at[node] = self.world.now
            super()._pause_node(node, 2 * seconds)

    def on_start(self, run, generation):
        for node, paused_at in self._paused_at.items():
            old = [
                each
                for each in node.leases.held.values()
                if each.pool == run and each.generation < generation
            ]
            may_wake = node.alive and not node.running and self.world.now < paused_at + MIN_WARD_LEASE_S
            self.checkers.require(not (old and may_wake), "old members", f"{old} beside {generation}")

    _FAULTS = (*[_pause_node] * 4, Cluster._cut_node_power, Cluster._kill_worker, Cluster._restart_leader)


@pytest.mark.parametrize("kind", [EarlyCluster, PausingCluster])
def test_every_promise_holds_and_no_generation_starts_beside_old_members(kind):
    clusters = [kind(seed) for seed in SEEDS]
    for cluster in clusters:
        cluster.run()
    assert any(cluster.early for cluster in clusters)


def test_a_driver_that_does_not_wait_is_caught(monkeypatch):
    monkeypatch.setattr(EarlyDriver, "awaits_start", False)
    with pytest.raises(Violation, match="old members"):
        for seed in SEEDS:
            PausingCluster(seed).run()
