"""A seed's cluster once more, with gangs that keep adding and ending copies while the faults strike."""

from collections import defaultdict
from itertools import count

from msgspec.structs import replace

from drumline.protocol import control_messages as messages
from drumline.protocol.move_messages import EndReplica, LeaseReplica, MoveRefusedError
from tests.simulation.checkers import PARTIAL_HOLD_S, Checkers
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Driver

LONGEST_SPARE_HOLD_S = 4.0  # While another gang could use the slots.


class MovingDriver(Driver):
    """It keeps some copies as replicas, and never answers a request to give them back."""

    repeats = (*Driver.repeats, LeaseReplica, EndReplica)
    _numbers = None

    def _after_checkpoint(self, run, placement):
        random, self._numbers = self.world.random, self._numbers or count(1)
        if random.random() < 0.5:
            return placement
        node, copy = random.choice(placement.leases).node, next(self._numbers)
        old = [lease for lease in placement.leases if lease.node == node]
        admission = messages.AdmitGang(self.caller, run, placement.generation, None)
        try:
            new = yield LeaseReplica(admission, copy, tuple(lease.rank for lease in old), [])
        except MoveRefusedError:
            return placement
        yield 0.3
        for lease in new:
            self.cluster.nodes[lease.node].leases.use(lease.id)
        yield random.choice((0.01, 0.3))
        ending = random.choice(("take over", "take over", "give up", "keep"))
        if ending == "take over" and all(map(self._is_held, new)):
            yield EndReplica(
                self.caller, run, placement.generation, None, [each.id for each in old], "it is slow"
            )
            by_rank = {lease.rank: lease for lease in (*placement.leases, *new)}
            return replace(placement, leases=list(by_rank.values()))
        if ending == "keep":
            yield random.choice((0.0, 0.0, 2 * LONGEST_SPARE_HOLD_S))
        else:
            yield EndReplica(self.caller, run, placement.generation, copy, [], "it differs")
        return placement


class MoveCheckers(Checkers):
    """Promise 4 by rank, and spares that give way."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._since = {}

    def _on_assign(self, node, leases):
        self.on_lent(lease.id for lease in leases if lease.replica)  # They begin so.
        super()._on_assign(node, leases)

    def restart_hold_clocks(self):
        super().restart_hold_clocks()
        self._since = {}

    def watch_holds(self, leader):
        super().watch_holds(leader)
        ranks, nodes = defaultdict(list), [node for node in self.cluster.nodes.values() if node.running]
        leases = [lease for node in nodes for lease in node.leases.held.values() if lease.kind != "batch"]
        for lease in leases:
            if lease.kind == "gang":
                ranks[lease.pool, lease.generation].append(lease)
        needed = sum(lease.slots for lease in leases if lease.kind == "actor")
        needed += sum(len({x.rank for x in each}) * each[0].slots for each in ranks.values())
        free = sum(node.info.slots for node in nodes) - needed
        queue = leader.machine._allocator.queue
        is_wanted = any(not (x.lacking or x.machines) and x.slots <= free for x in queue.tickets.values())
        states = []
        for key, each in ranks.items():
            if (held := len({lease.rank for lease in each})) < len(self._placements.get(key, ())):
                states.append(("partial hold", key, PARTIAL_HOLD_S))
            if is_wanted and held < len(each):
                states.append(("spare slots", key, LONGEST_SPARE_HOLD_S))
        now = self.cluster.world.now
        self._since = {state: self._since.get(state, now) for state in states}
        for (checker, key, limit_s), since in self._since.items():
            self.require(now - since <= limit_s, checker, f"{key} since {since:.1f}")


class MovingCluster(Cluster):
    driver_class, checkers_class = MovingDriver, MoveCheckers

    def _draw_workload(self, name, slots):
        """Smaller gangs, which have somewhere to go."""
        workload = super()._draw_workload(name, slots)
        workload.workers, workload.steps = (workload.workers + 1) // 2 or 1, workload.steps * 2
        return workload
