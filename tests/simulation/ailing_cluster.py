"""A seed's cluster once more, with hung disks, failed starts, cancelled drains and damaged node files too."""

from drumline.protocol.control_messages import Ailments
from drumline.protocol.drain_messages import Drain
from tests.simulation.cluster import FAULTS_BEGIN_S, FAULTS_END_S, Cluster


class AilingCluster(Cluster):
    """As for any cluster, each job must then finish, and each checkpoint get its copies."""

    def __init__(self, seed, trace=False):
        super().__init__(seed, trace)
        kinds = self._hang_disk, self._fail_starts, self._cancel_drain, self._damage_file
        for kind in self.random.choices(kinds, k=self.random.choice((2, 4, 8))):
            self.world.after(self.random.uniform(FAULTS_BEGIN_S, FAULTS_END_S), self._afflict, kind)

    def _afflict(self, kind):
        node, seconds = self.random.choice(list(self.nodes.values())), self.random.choice((1.0, 4.0, 12.0))
        self.world.log("FAULT", kind.__name__, node.info.id, seconds)
        kind(node, seconds)

    def _ail(self, node, seconds, ailments):
        node.ailments = ailments
        self.world.after(seconds, setattr, node, "ailments", Ailments())

    def _hang_disk(self, node, seconds):
        if is_stuck := self.random.random() < 0.5:
            self.checkers.disturbed.add(node.info.id)
            for second in range(int(seconds) + 1):  # It is kept out, as if it were cut off.
                self.world.after(second, self.checkers.restart_hold_clocks)
        self._ail(node, seconds, Ailments("does not answer", is_stuck=is_stuck))

    def _fail_starts(self, node, seconds):
        self._ail(node, seconds, Ailments(workers="its workers do not start"))

    def _cancel_drain(self, node, seconds):
        def drain_and_cancel():
            yield from self.operator.ask(Drain(node.info.id, "asked"))
            yield seconds
            while not (yield from self.operator.ask(Drain(node.info.id, None))):
                yield 1.0

        self.operator.start(drain_and_cancel())

    def _damage_file(self, node, seconds):
        """Its digest then fails, so it counts as absent. That loses a witness, as an empty disk does."""
        if self._may_lose_a_disk:
            self._may_lose_a_disk = False
            self._restart_node(node, seconds)
            node.disk.cluster, node.disk.term, node.disk.witness = None, 0, None
