"""Generations of a run: admitting a gang, granting its leases, and aborting it."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.blame import Blame
from drumline.control.machine.effects import NotYet, Reply, RequestId
from drumline.control.machine.history import EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import RunRecord
from drumline.control.nodes.membership import Membership
from drumline.control.runs.copies import Copies
from drumline.control.runs.old_holders import OldHolders, line_of
from drumline.control.scheduling.allocator import Allocator
from drumline.control.scheduling.gang_queue import Ticket, misfit
from drumline.control.scheduling.slots import HeldLease, Machine
from drumline.errors import Error, GangRefusedError
from drumline.protocol.control_messages import (
    AbortGeneration,
    AdmitGang,
    AwaitStart,
    GenerationAborted,
    Placement,
    SavedCheckpoint,
)
from drumline.protocol.move_messages import LeaseRelays
from drumline.protocol.needs import Need
from drumline.protocol.types import Lease
from drumline.rpc.frames import FencedError, Request

PREPARING_S = 5.0  # For at most this long before it can start, a generation holds its slots.


@dataclass(eq=False, slots=True)
class GangRun:
    record: RunRecord
    members: dict[int, HeldLease] = field(default_factory=dict)  # By rank, of the live generation.
    nodes: frozenset[str] = frozenset()  # Of the newest generation that this leader has started.
    # By replica and rank. A rank's oldest replica is its member, and any other is a spare.
    spares: dict[tuple[int, int], HeldLease] = field(default_factory=dict)
    relays: dict[int, HeldLease] = field(default_factory=dict)  # By rank, which is below 0.
    widens: bool = False  # Its ranks use their nodes' idle slots.
    is_displaced: bool = False  # A node that is stopping leaves it too little room, so its yield is a loss.
    abort_reason: str = "it was aborted while another controller led"
    resumed: str = field(init=False)  # The run whose checkpoint stands until its own first commit is durable.

    def __post_init__(self) -> None:
        self.resumed = self.checkpoint_owner

    @property
    def checkpoint_owner(self) -> str:
        return self.record.saved.owner if self.record.saved else self.record.id

    @property
    def owns_checkpoint(self) -> bool:
        return self.record.saved is not None and self.record.saved.owner == self.record.id

    @property
    def leases(self) -> list[HeldLease]:
        return [*self.spares.values(), *self.members.values(), *self.relays.values()]

    @property
    def slots(self) -> int:
        return sum(held.slots for held in self.leases)

    def slots_by_machine(self) -> Counter[Machine]:
        slots: Counter[Machine] = Counter()
        for held in self.leases:
            slots[held.machine] += held.slots
        return slots

    def leases_of(self, replica: int) -> list[HeldLease]:
        return [held for held in self.leases if held.lease.replica == replica]

    @property
    def lines(self) -> tuple[str, str]:
        """Whose old holders it waits for. A resumed run succeeds the one that saved its checkpoint."""
        return line_of(self.record), self.resumed

    def is_live(self, generation: int) -> bool:
        return self.record.live and generation == self.record.current


class Generations:
    """Owns the gangs' leases and generation numbers.

    A run has at most one live generation. No node hears of a lease before its generation's number is durable.
    """

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        membership: Membership,
        allocator: Allocator,
        copies: Copies,
        jobs: Jobs,
    ) -> None:
        self._outbox, self._events, self._membership = outbox, events, membership
        self._table, self._queue, self._copies, self._jobs = allocator.table, allocator.queue, copies, jobs
        self.old_holders = OldHolders(outbox, self._table, PREPARING_S)
        self._pools = allocator.pools

    def admit(self, call: RequestId, gang: GangRun, request: AdmitGang) -> None:
        record = gang.record
        if record.state != "open":
            raise FencedError(f"run {record.id} has {record.state}")
        if record.current <= request.after:
            self.abort(gang, record.current, "its driver asked for a new generation")
        if record.live:
            return self.reply_placement(gang, [call], record.current, gang.members)
        for node in request.crashing:
            self._membership.note_trouble(node, f"members of job {record.job} keep dying")
        if request.has_yielded:
            self.note_yield(gang)
        if record.ended_by == "yield":  # A program that has started again does not know.
            request = replace(request, has_yielded=True)
        if not (ticket := self._queue.tickets.get(record.id)):
            ticket = self.ticket_for(gang, request, request.sizes or (record.workers, record.workers))
            ticket.is_nested = call.peer != self._jobs.running[record.job].driver
            self._refit(gang, ticket)
            if reason := self._queue.refusal(ticket):
                raise GangRefusedError(reason)
            self._queue.add(ticket)
        self._queue.update(ticket, request)
        ticket.calls.append(call)

    def ticket_for(self, gang: GangRun, request: AdmitGang, sizes: tuple[int, int]) -> Ticket:
        record = gang.record
        is_restarting = gang.is_displaced or (record.generations > 0 and record.ended_by == "loss")
        shape = *sizes, record.slots_per_worker, is_restarting
        ticket = Ticket(record.id, *shape, self._outbox.now, request, record.processor, gang.nodes)
        ticket.memory, ticket.priority = record.memory, self._jobs.priority_of(record.job)
        return ticket

    def _refit(self, gang: GangRun, ticket: Ticket) -> bool:
        """Its memory may take another number of slots on the nodes that are left. Returns whether it does."""
        if not (record := gang.record).memory:
            return False
        draining = self._membership.draining
        nodes = [node for node in self._membership.infos() if node.id not in draining]
        slots = Need(record.slots_asked or record.slots_per_worker, record.memory).slots_everywhere(nodes)
        if not ticket.misfit(nodes) or misfit(ticket.workers, Need(slots, record.memory), nodes):
            return False
        record.slots_per_worker = ticket.slots_per_worker = slots
        self._outbox.save(record)
        return True

    def await_start(self, gang: GangRun, request: AwaitStart) -> None:
        if not gang.is_live(request.generation):
            raise FencedError(gang.abort_reason)
        if gang.record.saved != request.saved:
            raise FencedError("the checkpoint that it had fetched is no longer the newest")
        if not self._may_start(gang):
            raise NotYet
        self._outbox.confirm_term()

    def _may_start(self, gang: GangRun) -> bool:
        return self._outbox.now >= self.old_holders.starts_after(gang.lines)

    def note_yield(self, gang: GangRun) -> None:
        """Its next generation waits for its slots, however long that takes."""
        if gang.record.ended_by != "yield":
            gang.record.ended_by = "yield"
            self._outbox.save(gang.record)

    def abort_for_driver(self, gang: GangRun, request: AbortGeneration) -> None:
        if request.has_yielded and request.generation == gang.record.current:
            self.note_yield(gang)
        self.abort(gang, request.generation, request.reason)

    def start_ready(self, runs: dict[str, GangRun]) -> None:
        old = self.old_holders
        for ticket in self._queue.tickets.values():
            placed_after = old.prepares_after if ticket.request.may_be_early else old.starts_after
            self._queue.postpone(ticket, placed_after(runs[ticket.run].lines))
        while ready := self._queue.next_ready():
            with Blame(ready[0].request.caller.job):
                self._start(runs[ready[0].run], *ready)

    def refuse_overdue(self, runs: dict[str, GangRun]) -> None:
        for ticket in self._queue.tickets.values():
            if not ticket.machines and self._refit(runs[ticket.run], ticket):
                self._queue.note_nodes_changed()
        for ticket, reason in self._queue.overdue():
            self.leave_queue(ticket.run, GangRefusedError(reason))
            self._events.add("gang refused", ticket.run, reason)

    def _grant(
        self, gang: GangRun, ticket: Ticket, room: Counter[Machine]
    ) -> tuple[int, dict[int, HeldLease]]:
        """Number a new generation and give it leases. Ranks beyond a node's room get leases without slots."""
        record, generation, members = gang.record, gang.record.generations, {}
        record.generations += 1
        self._outbox.save(record)
        caller = self._jobs.running[record.job].record.caller
        for rank, machine in enumerate(ticket.placed):
            id, slots = self._table.new_lease_id(), record.slots_per_worker if room[machine] > 0 else 0
            room[machine] -= 1
            lease = Lease(id, caller, record.id, machine.info.id, slots, "gang", generation, rank)
            lease = replace(lease, in_group=not record.terms)
            held = members[rank] = self._table.add(lease, self._outbox.now)
            held.visible = False
            self._table.lend(held, ticket.request.lent)
        for machine in dict.fromkeys(ticket.placed):
            self._pools.make_memory(machine)

        def publish() -> None:
            for held in members.values():
                held.visible = True
                self._table.outdated[held.lease.node] = None

        self._outbox.when_durable(publish)
        return generation, members

    def lease_relays(self, gang: GangRun, request: LeaseRelays) -> list[Lease]:
        generation, nodes = request.generation, request.nodes
        if not gang.is_live(generation) or set(nodes.values()) - self._table.machines.keys():
            return []
        for id, node in nodes.items():
            if -1 - id not in gang.relays:
                lease_id, run = self._table.new_lease_id(), gang.record.id
                self.adopt(gang, Lease(lease_id, request.caller, run, node, 0, "gang", generation, -1 - id))
        return [gang.relays[-1 - id].lease for id in nodes]

    def end_lease(self, gang: GangRun, held: HeldLease, reason: str) -> None:
        """Only the end of a rank's last replica aborts the generation. The driver decides about any other."""
        lease = held.lease
        if lease.id not in self._table.leases:
            return
        if lease.rank < 0:
            del gang.relays[lease.rank]
        elif not gang.spares.pop((lease.replica, lease.rank), None):
            if not (heirs := [key for key in gang.spares if key[1] == lease.rank]):
                return self.abort(gang, lease.generation, reason)
            gang.members[lease.rank] = gang.spares.pop(min(heirs))
            gang.nodes = frozenset(each.lease.node for each in gang.members.values())
        held.machine.abort_reasons[lease.id] = reason
        self._remove(held)

    def _remove(self, held: HeldLease) -> None:
        self._table.remove(held)
        self.old_holders.note_ended(held.lease)

    def abort(self, gang: GangRun, generation: int, reason: str) -> None:
        if not gang.is_live(generation):
            return
        for held in gang.leases:
            held.machine.abort_reasons[held.lease.id] = reason
            self._table.ask_for_sign_of_life(held.machine, self._outbox.now)
        self.end(gang)
        gang.abort_reason = reason
        self._queue.keep_place(gang.record.id, self._jobs.priority_of(gang.record.job))
        self._events.add("generation aborted", gang.record.id, f"generation {generation}: {reason}")
        self.tell_aborted(gang, generation, reason)

    def adopt(self, gang: GangRun, lease: Lease) -> None:
        """Hold a lease of the live generation, such as one that an earlier leader granted."""
        if not gang.is_live(lease.generation):
            return self._table.ask_for_sign_of_life(self._table.machines[lease.node], self._outbox.now)
        held = self._table.add(lease, self._outbox.now)
        if lease.rank < 0:
            gang.relays[lease.rank] = held
            return
        if (other := gang.members.setdefault(lease.rank, held)) is not held:
            gang.members[lease.rank], spare = sorted((held, other), key=lambda each: each.lease.replica)
            gang.spares[spare.lease.replica, lease.rank] = spare
        if gang.members[lease.rank] is held:
            gang.nodes |= {lease.node}

    def reply_placement(
        self, gang: GangRun, calls: list[RequestId], generation: int, members: dict[int, HeldLease]
    ) -> None:
        leases = [members[rank].lease for rank in range(len(members))]
        is_early = not self._may_start(gang)
        for call in calls:
            self.reply_with_saved(call, gang, lambda saved: Placement(generation, leases, saved, is_early))

    def reply_with_saved(
        self, call: RequestId, gang: GangRun | None, build: Callable[[SavedCheckpoint | None], object]
    ) -> None:
        artifact = gang.record.saved if gang else None

        def reply() -> None:  # An artifact's holders are known only once its commit is durable.
            saved = self._copies.located(artifact) if artifact else None
            self._outbox.at_once(Reply(call, build(saved)))

        self._outbox.when_durable(reply)

    def _start(self, gang: GangRun, ticket: Ticket, room: Counter[Machine]) -> None:
        record, machines = gang.record, ticket.placed
        record.live, record.running, record.ended_by = True, None, "loss"
        gang.is_displaced = False
        record.members = len(machines) if len(machines) != record.workers else None
        record.fewest = ticket.workers if ticket.workers < ticket.ranks else None
        gang.nodes = frozenset(machine.info.id for machine in machines)
        if not record.saved:  # Else a commit changes it, since the members may refuse these nodes.
            record.processor = self._membership.measurements.kind_of(gang.nodes)
        generation, gang.members = self._grant(gang, ticket, room)
        step = record.saved.step if record.saved else 0
        where = f"{len(machines)} members on {len(gang.nodes)} nodes"
        self._events.add(
            "generation started", record.id, f"generation {generation} from step {step}: {where}"
        )
        self.reply_placement(gang, ticket.calls, generation, gang.members)

    def end(self, gang: GangRun) -> None:
        gang.record.live = False
        self._outbox.save(gang.record)
        for held in gang.leases:
            self._remove(held)
        gang.members.clear()
        gang.spares.clear()
        gang.relays.clear()

    def leave_queue(self, run: str, error: Error) -> None:
        if ticket := self._queue.remove(run):
            for call in ticket.calls:
                self._outbox.refuse(call, error)

    def tell_aborted(self, gang: GangRun, generation: int, reason: str) -> None:
        self.tell_driver(gang, GenerationAborted(gang.record.id, generation, reason))

    def tell_driver(self, gang: GangRun, notice: Request[None]) -> None:
        """A task or an actor may be the one that trains. The job's other sessions ignore the notice."""
        job = self._jobs.running.get(gang.record.job)
        for peer in job.peers if job else ():
            self._outbox.notify(peer, notice)
