"""Moves: a run's generation on trial is granted beside the running one, and then replaces it or ends."""

from collections import Counter

from msgspec.structs import replace

from drumline.control.effects import RequestId
from drumline.control.generations import GangRun, Standby
from drumline.control.placement import GangNeeds, place
from drumline.control.slots import Machine
from drumline.control.state import ClusterState
from drumline.control.step_model import TYPICAL_LOAD, predict_step_s
from drumline.protocol.control_messages import AdmitGang
from drumline.protocol.move_messages import (
    LONGEST_TRIAL_S,
    BeginTrial,
    Diagnosis,
    ExplainStay,
    FinishMove,
    MoveRefusedError,
    PlanMove,
)


class Moves:
    """Owns the trials. Each takes only slots that no gang could use, all at once and for a limited time.

    On a node that both generations use, the new members share the slots of the old, who wait meanwhile.
    A trial is not durable. If the leader changes, the running generation is what remains.
    """

    def __init__(self, state: ClusterState) -> None:
        self._outbox, self._events, self._membership = state.outbox, state.events, state.membership
        self._runs, self._generations = state.runs, state.generations
        self._table, self._queue = state.allocator.table, state.allocator.queue
        self._on_trial: dict[str, GangRun] = {}

    def plan(self, request: PlanMove) -> None:
        self._choose(self._running(request.admission), request.admission, request.diagnosis)

    def begin_trial(self, call: RequestId, request: BeginTrial) -> None:
        gang = self._running(request.admission)
        record = gang.record
        if gang.trial and gang.trial.start != record.saved:
            self._generations.abort(gang, gang.trial.generation, "its driver had given up waiting for it")
        if not gang.standby:
            machines = self._choose(gang, request.admission, request.diagnosis)
            record.running = record.current
            generation, members = self._generations.grant(gang, machines, lent=True)
            ends_at = self._outbox.now + min(request.limit_s, LONGEST_TRIAL_S)
            gang.standby = Standby(generation, members, record.saved, ends_at)
            self._on_trial[record.id] = gang
            self._events.add("trial started", record.id, f"generation {generation}: {request.reason}")
        if not gang.trial:
            raise MoveRefusedError("its last move has not ended yet")
        self._generations.reply_placement(gang, [call], gang.trial.generation, gang.trial.members)

    def finish(self, request: FinishMove) -> None:
        gang = self._runs.checked(request.caller, request.run)
        record, trial = gang.record, gang.trial
        if record.current == request.generation:
            return
        if not trial or trial.generation != request.generation or trial.start != record.saved:
            raise MoveRefusedError("the new members were lost")
        # The old members stay until the record is durable, since a successor may not find it.
        gang.standby = old = Standby(record.current, gang.members, record.saved, self._outbox.now)
        gang.members, record.running = trial.members, None
        before, gang.nodes = gang.nodes, frozenset(held.lease.node for held in gang.members.values())
        self._outbox.save(record)
        self._outbox.when_durable(lambda: self._generations.abort(gang, old.generation, "the gang has moved"))
        joined = ", ".join(sorted(gang.nodes - before)) or "its other nodes"
        self._events.add(
            "gang moved", record.id, f"generation {trial.generation}, to {joined}, {request.reason}"
        )

    def explain_stay(self, request: ExplainStay) -> None:
        self._runs.checked(request.caller, request.run)
        self._events.add("gang stays", request.run, request.reason)

    def end_overdue(self) -> None:
        """Call it as time passes."""
        self._on_trial = {id: gang for id, gang in self._on_trial.items() if gang.trial}
        for gang in self._on_trial.values():
            assert gang.trial
            if self._outbox.now > gang.trial.ends_at:
                self._generations.abort(gang, gang.trial.generation, "its time ran out")
            elif self._queue.could_use(self._table.firm + gang.trial.slots):
                self._generations.abort(gang, gang.trial.generation, "another gang is waiting for its slots")

    def _running(self, admission: AdmitGang) -> GangRun:
        gang = self._runs.checked(admission.caller, admission.run)
        if not gang.is_live(admission.after):
            raise MoveRefusedError(f"generation {admission.after} is over")
        return gang

    def _choose(self, gang: GangRun, admission: AdmitGang, diagnosis: Diagnosis) -> list[Machine]:
        """A machine for each rank, away from the slow ones, on which the step is predicted to be shorter."""
        record, membership = gang.record, self._membership
        membership.measurements.note_members(diagnosis.slowness, diagnosis.delays_s, self._outbox.now)
        if self._queue.could_use(self._table.firm):
            raise MoveRefusedError("another gang is waiting for the free slots")
        now = [gang.members[rank].lease.node for rank in sorted(gang.members)]
        own = Counter({node: count * record.slots_per_worker for node, count in Counter(now).items()})
        room = self._queue.room(record.slots_per_worker, own)
        candidates = {node.id: node for node in membership.candidates(room, record.slots_per_worker)}
        kinds = {membership.measurements.processors[node] for node in own}  # Others may round differently.
        sound = [
            node for id, node in candidates.items() if id not in diagnosis.nodes and node.processor in kinds
        ]
        load = replace(TYPICAL_LOAD, compute_s=diagnosis.compute_s)
        needs = GangNeeds(
            len(now), load, record.processor, own.keys(), admission.avoid, admission.avoid_pairs
        )
        if not (best := place(needs, sound)):
            raise MoveRefusedError("the other nodes have too few free slots")
        if predict_step_s(load, best) >= predict_step_s(load, [candidates[node] for node in now]):
            raise MoveRefusedError("the free nodes would be no faster")
        return [self._table.machines[node.id] for node in best]
