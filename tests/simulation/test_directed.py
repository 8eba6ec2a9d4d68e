"""Orders of events that are too rare for the seeds to find."""

import itertools

import pytest

from drumline.control.machine import schema
from drumline.protocol.control_messages import FindCheckpoint
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Workload


class Calm(Cluster):
    """One long training job, and no fault but those that a test makes."""

    def _draw_workload(self, name, slots):
        return Workload(name, True, 0, 1, "batch", workers=1, slots_per_worker=1, steps=40, lends=False)

    def _inject(self):
        pass

    def wait(self, seconds):
        self.world.run_until(self.world.now + seconds)


def two_nodes_and_one_job(lone):
    clusters = map(Calm, itertools.count())
    return next(c for c in clusters if (len(c.nodes), len(c.workloads), c.lone) == (2, 1, lone))


@pytest.mark.parametrize("lone", [True, False])
def test_a_power_cut_between_a_commit_and_its_holders_return(lone):
    cluster = two_nodes_and_one_job(lone)
    cluster.wait(5)
    [holder] = [node for node in cluster.nodes.values() if not node.drivers]
    leader, stuck = cluster.leaders[-1], []
    write, leader._write = leader._write, stuck.append

    # The next commit and the holder's death queue behind another write, and its return behind them.
    cluster.operator.start(cluster.operator.ask(FindCheckpoint("w0")))
    cluster.wait(1)
    cluster._restart_node(holder, 1.0)
    cluster.wait(0.5)
    write(stuck.pop())
    cluster.wait(1.5)
    [before] = schema.load(cluster.disk.records, schema.RunRecord)
    write(stuck.pop())
    cluster.wait(0.5)
    [after] = schema.load(cluster.disk.records, schema.RunRecord)
    states = {node.id: node.state for node in schema.load(cluster.disk.records, schema.NodeRecord)}
    assert after.saved.step > before.saved.step
    assert states[holder.info.id] == "dead" and holder.info.id in leader.machine._membership.live

    cluster._cut_all_power(holder, 1.0)
    cluster.wait(3)
    assert cluster.leaders[-1].machine.stale is None
    cluster.run()
