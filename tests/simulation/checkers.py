"""Watches messages, records and nodes for broken promises. It keeps its own books, not the controller's."""

from collections import Counter, defaultdict

from drumline.control.machine import schema
from drumline.control.machine.effects import Notify, Order, Reply
from drumline.protocol import control_messages as messages
from drumline.protocol.node_messages import Assign
from tests.simulation.world import Violation

PARTIAL_HOLD_S = 10.0


class Checkers:
    def __init__(self, cluster):
        self.cluster = cluster
        self.disturbed = set()  # Nodes that a fault has touched.
        self.acknowledged = {}  # Each run's newest artifact.
        # After a disk is put back, what no node remembers may be done again. Checkpoints must still hold.
        self.is_rolled_back = False
        self.given_up = set()  # Nodes that an operator has asked to remove.
        self._removed = set()  # Those that the records on disk have as removed just now.
        self._requests = {}
        self._noted = defaultdict(set)
        self._recorded = set()
        self._names = {}
        self._over = defaultdict(lambda: -1)  # Each run's newest generation that is known to be over.
        self._placements = {}
        self._assigned, self._lent, self._drivers = set(), set(), set()
        self._lent_from_start = set()  # Runs.
        self._partial_since = {}

    def require(self, condition, checker, detail):
        if not condition and (checker in ("resume", "pruning") or not self.is_rolled_back):
            raise Violation(f"{checker}: {detail}")

    def on_request(self, id, request):
        if type(request) is not messages.Heartbeat:
            self._requests[id] = request, dict(self.acknowledged)
        if type(request) is messages.AdmitGang and request.lent:
            self._lent_from_start.add(request.run)

    def on_lent(self, leases):
        self._lent.update(leases)

    def on_effect(self, leader, receiver, effect):
        if type(effect) is Reply and effect.call.id in self._requests:
            self._on_reply(*self._requests[effect.call.id], effect.value)
        elif type(effect) in (Notify, Order):
            match effect.request:
                case Assign(leases=leases):
                    self._on_assign(receiver.info, leases)
                case messages.GenerationAborted(run, generation):
                    self._note_over(run, generation)

    def on_record(self, key, value):
        if value and key.startswith("run/"):
            (run,) = schema.load({key: value}, schema.RunRecord)
            self._names[run.name] = run.id
            if run.saved and run.saved not in self._recorded:
                self._recorded.add(run.saved)
                self.require(
                    run.saved.generation > self._over[run.id], "fencing", f"{run.saved} came too late"
                )
        elif value and key.startswith("node/"):
            (node,) = schema.load({key: value}, schema.NodeRecord)
            self.require(node.state == "alive" or node.id in self.disturbed, "false death", node.id)
            is_removed = node.state == "removed" and node.id in self.given_up
            (self._removed.add if is_removed else self._removed.discard)(node.id)

    def on_noted(self, node, artifact):
        self._noted[artifact].add(node.id)

    def on_pruned(self, artifact):
        if self.acknowledged.get(artifact.owner) == artifact:
            self.require(
                self._is_on_two(artifact, or_same=False), "pruning", f"{artifact} is the newest saved"
            )

    def on_driver_started(self, caller):
        self.require(caller not in self._drivers, "one driver", f"{caller} was started twice")
        self._drivers.add(caller)

    def restart_hold_clocks(self):
        """A node that is cut off, or has no leader, cannot be told to let go."""
        self._partial_since.clear()

    def watch_holds(self, leader):
        """Call it every second or so."""
        now, held = self.cluster.world.now, Counter()
        for node in self.cluster.nodes.values():
            if node.running:
                held.update((x.pool, x.generation) for x in node.leases.held.values() if x.kind == "gang")
        partial = [key for key, count in held.items() if count < len(self._placements.get(key, ()))]
        for gang in leader.machine.board.status(None).gangs:
            self.require(gang.state != "queued" or not gang.slots_held, "partial hold", f"{gang} is queued")
            if gang.state == "reserving":
                partial.append((gang.run, gang.generation, "reserving"))
        self._partial_since = {key: self._partial_since.get(key, now) for key in partial}
        for key, since in self._partial_since.items():
            self.require(now - since <= PARTIAL_HOLD_S, "partial hold", f"{key} since {since:.1f}")

    def _note_over(self, run, generation):
        self._over[run] = max(self._over[run], generation)

    def _is_on_two(self, artifact, or_same):
        def hosts(nodes):
            return len({self.cluster.nodes[id].info.host for id in nodes})

        return any(
            other.owner == artifact.owner
            and (other.order > artifact.order or (or_same and other == artifact))
            and len(nodes) >= min(2, len(self.cluster.nodes))
            and hosts(nodes) >= min(2, hosts(self.cluster.nodes.keys() - self._removed))
            for other, nodes in self._noted.items()
        )

    def _on_reply(self, request, acknowledged_before, value):
        match request:
            case messages.Commit(_, artifact):
                self.require(self._is_on_two(artifact, or_same=True), "two copies", artifact)
                self.require(artifact in self._recorded, "durability", f"{artifact} is not in the records")
                newest = self.acknowledged.setdefault(artifact.owner, artifact)
                self.acknowledged[artifact.owner] = max(newest, artifact, key=lambda artifact: artifact.order)
            case messages.AbortGeneration(_, run, generation):
                self._note_over(run, generation)
            case messages.AdmitGang(_, run):
                first = self._placements.setdefault((run, value.generation), value.leases)
                self.require(first == value.leases, "one generation", f"{run} got {value.generation} twice")
                self._over[run] = max(self._over[run], value.generation - 1)
                newest = self.acknowledged.get(run)
                if newest and (newest.generation < value.generation or self.is_rolled_back):
                    self._check_resume(newest, value.saved)
            case messages.FindCheckpoint(name):
                # On an emptied disk no name is known, and the answer says so.
                if (value or not self.is_rolled_back) and name in self._names:
                    self._check_resume(acknowledged_before.get(self._names[name]), value)

    def _check_resume(self, newest, saved):
        if newest:
            self.require(
                saved and saved.artifact.step >= newest.step, "resume", f"{saved} is behind {newest}"
            )

    def _on_assign(self, node, leases):
        self.on_lent(lease.id for lease in leases if lease.pool in self._lent_from_start)
        firm = sum(lease.slots for lease in leases if lease.kind != "batch")
        self.require(firm <= node.slots, "slots", f"{node.id} has gangs and actors on {firm} slots")
        if any(lease.id not in self._assigned and lease.slots for lease in leases):
            used = sum(lease.slots for lease in leases if lease.id not in self._lent)
            self.require(used <= node.slots, "slots", f"{node.id} was granted {used} slots")
        self._assigned.update(lease.id for lease in leases)
