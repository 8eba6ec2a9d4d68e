"""A seed's cluster once more, with gangs that keep trying to move while the faults strike."""

from collections import Counter, defaultdict

from drumline.control import schema
from drumline.control.effects import Notify, Order
from drumline.protocol import control_messages as messages
from drumline.protocol.move_messages import BeginTrial, Diagnosis, FinishMove, MoveRefusedError
from drumline.protocol.node_messages import Assign
from drumline.protocol.types import Artifact
from tests.simulation.checkers import Checkers
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Driver

TRIAL_LIMIT_S, LONGEST_HOLD_S = 2.0, 4.0


class MovingDriver(Driver):
    repeats = (*Driver.repeats, BeginTrial, FinishMove)

    def _after_checkpoint(self, run, placement):
        random = self.world.random
        if random.random() < 0.5:
            return placement
        admission = messages.AdmitGang(self.caller, run, placement.generation, None, lent=True)
        diagnosis = Diagnosis(0.01, {random.choice(placement.leases).node: 30.0})
        try:
            trial = yield BeginTrial(admission, diagnosis, TRIAL_LIMIT_S, "a node is slow")
            self._newest = trial.generation
            yield 0.3
            for lease in trial.leases:
                self.cluster.nodes[lease.node].leases.use(lease.id)
            yield random.choice((0.01, 0.3))
            ending = random.choice(("switch", "switch", "switch", "give up", "forget", "commit"))
            if ending == "switch":
                yield FinishMove(self.caller, run, trial.generation, "it is faster")
                return trial
            if ending == "commit":  # As if its function had returned early.
                yield from self._save(Artifact(run, trial.generation, 99, False, "on trial"))
            if ending == "forget":
                yield random.choice((0.0, 0.0, 2 * LONGEST_HOLD_S))
            else:
                yield messages.AbortGeneration(self.caller, run, trial.generation, "it differs")
        except MoveRefusedError:
            pass
        return placement


class MoveCheckers(Checkers):
    """A generation on trial may share slots with the running one, and its end fences nothing else."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._current = {}  # Each run's recorded generation.
        self._on_trial = defaultdict(set)
        self._lease_generations = {}
        self._doubled_since = {}

    def on_request(self, id, request):
        super().on_request(id, request)
        if type(request) is BeginTrial:
            self._lent_from_start.add(request.admission.run)

    def on_record(self, key, value):
        if not (value and key.startswith("run/")):
            return super().on_record(key, value)
        (run,) = schema.load({key: value}, schema.RunRecord)
        self._on_trial[run.id] |= set(range(run.current + 1, run.generations))
        self._on_trial[run.id].discard(run.current)
        if run.saved:
            self.require(
                run.saved.generation not in self._on_trial[run.id], "fencing", f"{run.saved} was on trial"
            )
        super().on_record(key, value)
        self._current[run.id] = run.current
        self._note_over(run.id, run.current - 1)

    def on_effect(self, leader, receiver, effect):
        if type(effect) in (Notify, Order) and type(order := effect.request) is Assign:
            self._lease_generations |= {lease.id: (lease.pool, lease.generation) for lease in order.leases}
            for id in order.abort_reasons.keys() & self._lease_generations.keys():
                run, generation = self._lease_generations[id]
                is_early = (
                    order.abort_reasons[id] == "the gang has moved" and self._current[run] == generation
                )
                self.require(not is_early, "durable move", f"{id} was ended before the move was recorded")
        super().on_effect(leader, receiver, effect)

    def restart_hold_clocks(self):
        super().restart_hold_clocks()
        self._doubled_since = {}

    def watch_holds(self, leader):
        super().watch_holds(leader)
        held = {
            (lease.pool, lease.generation)
            for node in self.cluster.nodes.values()
            for lease in node.leases.held.values()
            if node.running and lease.generation in self._on_trial[lease.pool]
        }
        now = self.cluster.world.now
        self._doubled_since = {key: self._doubled_since.get(key, now) for key in held}
        for key, since in self._doubled_since.items():
            self.require(now - since <= LONGEST_HOLD_S, "bounded trial", f"{key} since {since:.1f}")

    def _note_over(self, run, generation):
        if generation not in self._on_trial[run]:
            super()._note_over(run, generation)

    def _on_assign(self, node, leases):
        """Of a run's two generations on a node, the larger counts."""
        sizes = Counter((lease.pool, lease.generation) for lease in leases if lease.kind == "gang")
        largest = {run: generation for (run, generation), _ in reversed(sizes.most_common())}
        self._assigned.update(
            lease.id for lease in leases if lease.kind == "gang" and largest[lease.pool] != lease.generation
        )
        super()._on_assign(node, [x for x in leases if x.kind != "gang" or largest[x.pool] == x.generation])


class MovingCluster(Cluster):
    driver_class, checkers_class = MovingDriver, MoveCheckers

    def _draw_workload(self, name, slots):
        """Smaller gangs, which have somewhere to go."""
        workload = super()._draw_workload(name, slots)
        workload.workers, workload.steps = (workload.workers + 1) // 2 or 1, workload.steps * 2
        return workload
