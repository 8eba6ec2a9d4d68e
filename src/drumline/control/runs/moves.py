"""Spare replicas of a running gang's ranks, which replace a slow machine or stand by."""

from collections import Counter
from collections.abc import Sequence
from statistics import median

from drumline.control.machine.state import ClusterState
from drumline.control.runs.generations import GangRun
from drumline.control.scheduling.placement import crowding, left_out
from drumline.control.scheduling.preemption import Preemption
from drumline.control.scheduling.slots import Machine
from drumline.control.scheduling.step_model import TYPICAL_LOAD, Candidate, landmarks_of
from drumline.protocol.control_messages import AdmitGang
from drumline.protocol.move_messages import (
    TOO_FEW_SLOTS,
    CouldSpread,
    EndReplica,
    FitsWithout,
    IdleSlots,
    LeaseReplica,
    MoveRefusedError,
    NoteMove,
    SparesWanted,
)
from drumline.protocol.types import Lease

# A driver knows which of a rank's replicas it can do without, so it gets this long to end them itself.
GIVE_BACK_S = 2.0
WORTH_SPREADING = 1.05  # The step now, over that after a restart.
WANTED = "another gang is waiting for the free slots"


class Moves:
    """Owns the spare leases. They take only slots that no gang could use, and give way to gangs and actors.

    They are not durable. A new leader learns them from the nodes, as it does the members'.
    """

    def __init__(self, state: ClusterState, preemption: Preemption) -> None:
        self._preemption, self._pools = preemption, state.allocator.pools
        self._outbox, self._events, self._membership = state.outbox, state.events, state.membership
        self._runs, self._generations = state.runs, state.generations
        self._table, self._queue = state.allocator.table, state.allocator.queue
        self._wanted_since: float | None = None

    def lease_replica(self, request: LeaseReplica) -> list[Lease]:
        admission, replica = request.admission, request.replica
        gang = self._runs.checked(admission.caller, admission.run)
        if not gang.is_live(admission.after):
            raise MoveRefusedError(f"generation {admission.after} is over")
        if not (leases := [held.lease for held in gang.leases_of(replica)]):
            machine = self._choose(gang, request)
            for rank in request.ranks:
                shape = machine.info.id, (each := gang.record.slots_per_worker) * (machine.firm >= each)
                id = self._table.new_lease_id()
                leases.append(
                    Lease(id, admission.caller, admission.run, *shape, "gang", admission.after, rank, replica)
                )
                self._generations.adopt(gang, leases[-1])
                self._table.lend(self._table.leases[id], True)
        return sorted(leases, key=lambda lease: lease.rank)

    def end_replica(self, request: EndReplica) -> None:
        gang = self._runs.checked(request.caller, request.run)
        if gang.is_live(request.generation):
            for held in gang.leases:
                if held.lease.id in request.leases or held.lease.replica == request.replica:
                    self._generations.end_lease(gang, held, request.reason)

    def could_spread(self, request: CouldSpread) -> bool:
        admission = request.admission
        record = (gang := self._runs.checked(admission.caller, admission.run)).record
        if not (gang.is_live(admission.after) and len(gang.members) == record.size):
            return False
        members = gang.members.values()
        now = crowding(
            Counter(held.machine for held in members), Counter(h.machine for h in members if h.slots)
        )
        ticket = self._generations.ticket_for(gang, admission, (record.fewest or record.size, record.size))

        def crowding_if(freed: Counter[Machine]) -> float:
            return self._queue.crowding_if_placed(ticket, gang.slots_by_machine() + freed)

        to_beat = now / WORTH_SPREADING
        gains = (as_it_is := crowding_if(Counter())) < to_beat
        if self._preemption.make_room_to_spread(gang, crowding_if, min(to_beat, as_it_is)) or gains:
            self._queue.claim(record.id, ticket.priority)
        return gains

    def fits_without(self, request: FitsWithout) -> bool:
        admission = request.admission
        gang = self._runs.checked(admission.caller, admission.run)
        if not (gang.is_live(admission.after) and gang.members) or self._queue.could_use(self._table.firm):
            return False
        own, kinds = gang.slots_by_machine(), self._membership.measurements.processors
        shunned = [*request.nodes, *admission.crashing, *self._membership.quiet()]
        kind = self._membership.measurements.kind_of(held.lease.node for held in gang.members.values())
        higher, room = self._pools.held_above(self._pools.priority_of(gang.record.job)), 0
        for node in self._survey(gang, admission, 0, shunned)[1]:
            machine = self._table.machines[node.id]
            if kinds[node.id] == kind and not self._membership.trouble(node.id):
                slots = own[machine] + max(machine.firm - higher[machine], 0)
                room += slots // gang.record.slots_per_worker
        return room >= len(gang.members)

    def idle_slots(self, request: IdleSlots) -> dict[str, int]:
        """Its own job's tasks do not count, since they make its rows."""
        self._runs.checked(request.caller, request.run).widens, idle = True, {}
        for machine in filter(None, map(self._table.machines.get, request.nodes)):
            leases = [held.lease for held in machine.leases.values() if held.occupied]
            tasks = sum(e.slots for e in leases if e.kind == "batch" and e.caller.job != request.caller.job)
            runs = {each.pool for each in leases if each.kind == "gang"} | {request.run}
            sharers = sum(run in self._runs.all and self._runs.all[run].widens for run in runs)
            idle[machine.info.id] = max(machine.firm - tasks, 0) // sharers
        return idle

    def note(self, request: NoteMove) -> None:
        self._runs.checked(request.caller, request.run)
        self._membership.measurements.note_members(request.slowness, self._outbox.now)
        self._events.add(request.kind, request.run, request.text)

    def give_way(self) -> None:
        """Call it as time passes."""
        actors = [want for want in self._pools.unserved_for(0) if want.kind == "actor"]
        gangs = (
            [gang for gang in self._runs.all.values() if gang.spares] if self._queue.tickets or actors else []
        )
        spare: Counter[Machine] = Counter()
        for held in (held for gang in gangs for held in gang.spares.values()):
            spare[held.machine] += held.slots
        shut_out = any(
            machine.firm < want.slots_on(machine.info) <= machine.firm + slots
            for want in actors
            for machine, slots in spare.items()
            if machine.info.id not in want.avoid and not machine.is_draining
        )
        if not (shut_out or (gangs and self._queue.could_use(self._table.firm + spare.total()))):
            self._wanted_since = None
            return
        if self._wanted_since is None:
            self._wanted_since = self._outbox.now
        for gang in gangs:
            self._generations.tell_driver(gang, SparesWanted(gang.record.id, gang.record.current))
            if self._outbox.now - self._wanted_since > GIVE_BACK_S:
                for held in list(gang.spares.values()):
                    self._generations.end_lease(gang, held, WANTED)

    def _choose(self, gang: GangRun, request: LeaseReplica) -> Machine:
        """The node on which a turn is predicted to be shortest, if possible on a host of its own."""
        admission, ranks = request.admission, len(request.ranks)
        if request.in_place_of is not None:
            if not (earlier := gang.leases_of(request.in_place_of)):
                raise MoveRefusedError("the new members were lost")
            for held in earlier:
                self._generations.end_lease(gang, held, "a second try takes its place")
            if gang.record.live and earlier[0].machine.firm >= sum(held.slots for held in earlier):
                return earlier[0].machine
            raise MoveRefusedError("the new members were lost")
        if self._queue.could_use(self._table.firm):
            raise MoveRefusedError(WANTED)
        may_share = request.may_share and not gang.record.memory
        own, usable, centre = self._survey(gang, admission, 0 if may_share else ranks, request.shunned)
        twin = gang.members[request.ranks[0]].machine.info
        kind = self._membership.measurements.processors[twin.id]  # Others may round differently.
        if not (usable := [node for node in usable if node.id != twin.id and node.processor == kind]):
            raise MoveRefusedError(TOO_FEW_SLOTS)

        quiet = self._membership.quiet()

        def preference(node: Candidate) -> tuple[bool, int, bool, bool, float]:
            turn_s = node.work_s(TYPICAL_LOAD, ranks) + node.round_trip_s(centre)
            return node.id in quiet, -min(node.room, ranks), node.host == twin.host, node in own, turn_s

        return self._table.machines[min(usable, key=preference).id]

    def _survey(
        self, gang: GangRun, admission: AdmitGang, members: int, shunned: Sequence[str]
    ) -> tuple[list[Candidate], list[Candidate], str]:
        """The gang's nodes, the usable ones with room for so many members, and its nearest landmark."""
        own, each = {held.lease.node for held in gang.leases if held.slots}, gang.record.slots_per_worker
        own |= {held.lease.node for held in gang.members.values()}  # One that has ended holds no slots.
        room = [pair for pair in self._queue.room(each * members) if gang.record.need.is_met_on(pair[0])]
        slots = {node.id: count for node, count in room}
        # A node is barred for its link to itself only while that is down.
        links = [*admission.links_down, *(pair for pair in admission.avoid_pairs if pair[0] != pair[1])]
        barred = left_out([*shunned, *admission.avoid, *admission.unreachable], links, slots)
        barred |= {node for link in links for node in link if not own.isdisjoint(set(link) - {node})}
        whole = [(self._table.machines[id].info, 0) for id in sorted(own - slots.keys())]
        nodes = self._membership.candidates([*room, *whole], each)
        used = [node for node in nodes if node.id in own]
        centre = min(landmarks_of(nodes), key=lambda at: median(node.round_trip_s(at) for node in used))
        return used, [node for node in nodes if node.id in slots and node.id not in barred], centre
