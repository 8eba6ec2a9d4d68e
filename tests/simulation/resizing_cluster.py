"""A seed's cluster once more, with gangs that may share, and a node that stays away until they finish."""

from drumline.protocol.control_messages import AdmitGang, RemoveNode
from tests.simulation.checkers import Checkers
from tests.simulation.cluster import FAULTS_BEGIN_S, FAULTS_END_S, Cluster
from tests.simulation.nodes import Node

REMOVAL_S = 2 * FAULTS_END_S


class ResizeCheckers(Checkers):
    def _on_reply(self, request, acknowledged_before, value):
        if type(request) is AdmitGang:
            (fewest, size), ranks = request.sizes, [lease.rank for lease in value.leases]
            is_whole = ranks == list(range(size)) and sum(bool(each.slots) for each in value.leases) >= fewest
            self.require(is_whole, "gang size", f"{request.run} got the ranks {ranks}")
        super()._on_reply(request, acknowledged_before, value)


class ResizingCluster(Cluster):
    checkers_class = ResizeCheckers
    drew_second_host = False

    def __init__(self, seed, trace=False):
        super().__init__(seed, trace)
        if len(self.nodes) > 2:  # A checkpoint needs two.
            self._may_lose_a_disk = False
            self.world.after(self.random.uniform(FAULTS_BEGIN_S, FAULTS_END_S), self._take_node_away)

    def _draw_workload(self, name, slots):
        workload = super()._draw_workload(name, slots)
        per_node = slots // workload.slots_per_worker
        workload.workers = self.random.choice((workload.workers or 1, len(self.nodes) * per_node))
        without_a_node = max(1, len(self.nodes) - 1) * per_node
        workload.sizes = self.random.randint(1, min(workload.workers, without_a_node)), workload.workers
        return workload

    def _take_node_away(self):
        def return_once_all_have_finished():
            if all(each.finished or each.excused for each in self.workloads.values()):
                self.nodes[node.info.id] = Node(self, self._infos[node.info.id], node.disk)
            else:
                self._meanwhile(node.info.id)
                self.world.after(1.0, return_once_all_have_finished)

        if (node := self._choose(self.random.choice(list(self.nodes.values())))).alive:
            self.world.log("FAULT", "_take_node_away", node.info.id)
            self.checkers.disturbed.add(node.info.id)
            self.checkers.restart_hold_clocks()
            node.kill(self.random.random() < 0.5)
            self.world.after(1.0, return_once_all_have_finished)

    def is_second_host(self, id):
        others = {info.host for other, info in self._infos.items() if other != id}
        return len(others) == 1 and self._infos[id].host not in others

    def _choose(self, drawn):
        """Nothing may be saved without the second host, so `LostHostCluster` takes that case."""
        self.drew_second_host = self.is_second_host(drawn.info.id)
        return self.nodes["n0"] if self.drew_second_host else drawn

    def _meanwhile(self, id):
        """The jobs must finish with no operator's help."""


class LostHostCluster(ResizingCluster):
    """The second host's only node goes. Nothing may be saved on one host until its removal is on disk."""

    def _choose(self, drawn):
        return drawn

    def _meanwhile(self, id):
        if self.world.now > REMOVAL_S:
            self.checkers.given_up.add(id)
            self.operator.start(self.operator.ask(RemoveNode(id)))
