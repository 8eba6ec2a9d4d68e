"""Gives gangs all of their slots or none. One gang reserves at a time, and a queued one holds nothing."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from drumline.control.machine.blame import Blame
from drumline.control.machine.effects import RequestId
from drumline.control.machine.outbox import Outbox
from drumline.control.nodes.membership import Membership
from drumline.control.scheduling.overtaking import coming_free
from drumline.control.scheduling.placement import GangNeeds, crowding, left_out, place
from drumline.control.scheduling.pools import TURN_S, ActorBar, Pools
from drumline.control.scheduling.slots import Machine, SlotTable
from drumline.control.scheduling.step_model import TYPICAL_LOAD
from drumline.protocol.control_messages import NODE_RETURN_S, AdmitGang
from drumline.protocol.needs import Need, megabytes
from drumline.protocol.types import NodeInfo

HOLDERS_NAMED = 3
GANG_GRACE_S = 1.0  # For batch work in a gang's way.
ANSWER_WAIT_S = 5.0  # For a chosen node's sign of life. These two bound how long a reservation lasts.
OVERTAKING_S = 15.0  # Smaller gangs may pass one that does not fit, until it has waited this long.
WHOLE_WAIT_S = 30.0  # Before a new gang shares slots. Lower gangs save and yield meanwhile.
PLACE_KEPT_S = 5.0
SUCCESSOR_WAIT_S = 1.0
LULL_S = 3.0  # A gang that has yielded does not start in a shorter one, as between a higher job's queries.
DEADLOCK_S = 300.0  # Jobs that wait for each other's groups get this long for another thread to release one.
MAX_BATCH_TURN_S = 60.0
LINKS_NAMED = 4


@dataclass(eq=False, slots=True)
class Ticket:
    run: str
    workers: int  # The fewest whose slots it can start with.
    ranks: int  # If there is room for fewer, they share it.
    slots_per_worker: int
    restarting: bool
    since: float
    request: AdmitGang
    processor: str | None = None
    previous: frozenset[str] = frozenset()  # The nodes of its last generation.
    calls: list[RequestId] = field(default_factory=list)
    # While it is reserving: by rank, and once for each worker's slots that it takes.
    placed: list[Machine] = field(default_factory=list)
    machines: list[Machine] = field(default_factory=list)
    lacking: str | None = None  # What dead nodes or broken links keep from it.
    lacking_since: float = 0
    awaited_workers: int = 0  # How many must fit before it starts.
    priority: int = 0
    fits_since: float | None = None
    is_nested: bool = False  # One of its job's workers asked for it.
    starts_after: float = 0  # When its old members have ended. Infinite until that is known.
    memory: int = 0
    keeps_processor: bool = False  # Whether it waits for room on that kind.

    @property
    def need(self) -> Need:
        return Need(self.slots_per_worker, self.memory)

    @property
    def slots(self) -> int:
        return (len(self.machines) or self.awaited_workers) * self.slots_per_worker

    def misfit(self, nodes: list[NodeInfo]) -> str | None:
        return misfit(self.workers, self.need, nodes)

    def in_reach(self, room: list[tuple[NodeInfo, int]]) -> list[tuple[NodeInfo, int]]:
        """The nodes, with their slots, that have the memory and can talk to each other and its driver."""
        room = [each for each in room if self.need.is_met_on(each[0])] if self.memory else room
        slots = {node.id: count for node, count in room if count >= self.slots_per_worker}
        cut_off = left_out(self.request.unreachable, self.request.links_down, slots)
        return [(node, count) for node, count in room if node.id not in cut_off]


class GangQueue:
    """Owns the waiting gangs' tickets and the one reservation.

    A reservation ends in a grant of all its slots, or is released within a bounded time. Higher jobs go
    first, then restarting gangs, and batch work that gangs have shut out gets a turn.
    """

    def __init__(self, outbox: Outbox, membership: Membership, table: SlotTable, pools: Pools) -> None:
        self._outbox, self._membership, self._table, self._pools = outbox, membership, table, pools
        self.tickets: dict[str, Ticket] = {}
        self._reserving: Ticket | None = None
        self._uncleared: list[Machine] = []
        self._places_kept: dict[str, tuple[float, int]] = {}  # Until when, and at what priority.
        self._claims: dict[str, tuple[float, int]] = {}  # Likewise.
        self._batch_turn_ends, self._batch_turn_priority = 0.0, 0
        self._ahead = "other work"  # What last held back the rest of the queue.
        self._nodes_changed = False
        self._left: dict[
            str, tuple[NodeInfo, float]
        ] = {}  # Nodes that died or were drained lately, and when.
        self._examined_firm: int | None = None  # The queue is examined again only when this has changed.

    def add(self, ticket: Ticket) -> None:
        self.tickets[ticket.run] = ticket
        self._places_kept.pop(ticket.run, None)
        self._assess(ticket)
        self._examined_firm = None

    def update(self, ticket: Ticket, request: AdmitGang) -> None:
        """Its driver has asked again, perhaps with news of links."""
        if request.after >= ticket.request.after and request != ticket.request:
            ticket.request = request
            self.add(ticket)

    def postpone(self, ticket: Ticket, until: float) -> None:
        if max(until, self._outbox.now) != max(ticket.starts_after, self._outbox.now):
            ticket.starts_after, self._examined_firm = max(until, self._outbox.now), None

    def remove(self, run: str) -> Ticket | None:
        self._places_kept.pop(run, None)
        self._claims.pop(run, None)
        ticket = self.tickets.pop(run, None)
        if ticket is self._reserving:
            self._release()
        self._examined_firm = None
        if not self.tickets:
            self._pools.bar_actors(None)
        return ticket

    def keep_place(self, run: str, priority: int) -> None:
        """Hold other gangs back briefly, since an aborted one is about to ask for its slots again."""
        self._places_kept[run] = self._outbox.now + PLACE_KEPT_S, priority

    def claim(self, run: str, priority: int) -> None:
        """Hold lower gangs back briefly, since slots are being freed for this one."""
        self._claims[run] = self._outbox.now + PLACE_KEPT_S, priority

    def note_nodes_changed(self, dying: Machine | None = None) -> None:
        self._nodes_changed = True
        if dying:
            self._left[dying.info.id] = dying.info, self._outbox.now
        if dying and self.is_reserving(dying):
            self._release()

    def is_reserving(self, machine: Machine) -> bool:
        return self._reserving is not None and machine in self._reserving.machines

    def waiting_for(self, ticket: Ticket) -> str:
        if ticket.machines:
            return f"batch work to make room for a gang of {ticket.slots} slots"
        if ticket.lacking:
            return ticket.lacking
        if self._outbox.now < ticket.starts_after:
            return "its old members on a silent node to be ended"
        needed, free, each = f"{ticket.slots} slots for a gang", self._table.firm, ticket.slots_per_worker
        if (
            ticket.slots <= free
            and (higher := self._pools.held_above(ticket.priority).total()) > free - ticket.slots
        ):
            return f"{needed}; jobs of higher priority have {higher} of the {free} that gangs have not"
        if ticket.slots > free:
            holders = self._table.holders
            held = [f"{slots} by {who}" for who, slots in holders.most_common(HOLDERS_NAMED) if slots]
            held += ["more by others"] * (len(holders) > HOLDERS_NAMED)
            return f"{needed}; {free} are available" + (f" (held: {', '.join(held)})" if held else "")
        room = ticket.in_reach(self.room(1))
        if ticket.keeps_processor and self._of_one_kind(ticket, room) != room:
            kind = (
                "the kind of processor that the run has had" if ticket.processor else "one kind of processor"
            )
            return f"{needed}, on {kind}"
        if (in_reach := sum(slots for _, slots in room)) < ticket.slots:
            return f"{needed}; only {in_reach} of the {free} available are on nodes that it can reach"
        if (fitting := sum(slots // each for _, slots in room)) < ticket.awaited_workers:
            spread = f"the {free} available are so spread over nodes that {fitting} of its workers fit"
            return f"{needed}, {each} on one node for each worker; {spread}"
        ahead = f"run {self._reserving.run}" if self._reserving else self._ahead
        return f"its turn for {needed}, behind {ahead}"

    def refusal(self, ticket: Ticket) -> str | None:
        """A gang with a timeout waits that long, since the cluster may grow."""
        if ticket.request.queue_timeout_s is not None:
            return None
        return ticket.misfit(self._membership.could_return())

    def overdue(self) -> list[tuple[Ticket, str]]:
        """The tickets to refuse, and why. Call it as time passes."""
        now, refusals = self._outbox.now, []
        self._places_kept = {run: kept for run, kept in self._places_kept.items() if kept[0] > now}
        self._claims = {run: claim for run, claim in self._claims.items() if claim[0] > now}
        self._examined_firm = None
        if any(map(self._is_unresponsive, self._uncleared)):
            self._release()
        for ticket in self.tickets.values():
            if self._has_waited(ticket):
                ticket.awaited_workers = ticket.workers
                ticket.keeps_processor = ticket.keeps_processor and self._can_keep_processor(ticket)
            if self._nodes_changed:
                with Blame(ticket.request.caller.job):
                    self._assess(ticket)
                if ticket.lacking and (reason := self.refusal(ticket)):
                    refusals.append((ticket, reason))
                    continue
            timeout_s = ticket.request.queue_timeout_s
            if timeout_s is None or ticket.request.has_yielded:  # Then only the wait for nodes has an end.
                limit_s = max(NODE_RETURN_S, timeout_s or 0)
                if ticket.lacking and now - ticket.lacking_since > limit_s:
                    refusals.append((ticket, f"gave up after {limit_s:g} s of waiting for {ticket.lacking}"))
            elif not ticket.machines and now - max(ticket.since, ticket.starts_after) > timeout_s:
                waited = f"queue_timeout passed after {timeout_s:g} s"
                refusals.append((ticket, f"{waited} of waiting for {self.waiting_for(ticket)}"))
        self._nodes_changed = False
        return refusals or self._deadlocked()

    def _deadlocked(self) -> list[tuple[Ticket, str]]:
        """The last ticket of jobs that cannot go on unless one of them releases a group or an actor."""
        old = [each for each in self.in_order() if self._outbox.now - each.since > DEADLOCK_S]
        self._left = {
            id: left for id, left in self._left.items() if self._outbox.now - left[1] <= NODE_RETURN_S
        }
        if not old:
            return []
        away = self._away()
        old = [ticket for ticket in old if not (ticket.lacking or ticket.machines)]
        jobs = {ticket.request.caller.job for ticket in old}
        blocked = {ticket.request.caller.job for ticket in old if ticket.request.blocks_job}
        while len(jobs) > 1 or jobs & blocked:
            freed: Counter[Machine] = Counter()
            holders = set()
            for held in self._table.leases.values():
                job, is_actor = held.lease.caller.job, held.lease.kind == "actor" and held.slots
                if job in jobs and (held.lease.in_group or (is_actor and job in blocked)):
                    holders.add(job)
                elif held.lease.kind != "batch":
                    freed[held.machine] += held.slots
            for ticket in self.tickets.values():
                if self.would_fit(ticket, freed + self._pools.held_above(ticket.priority), away):
                    holders.discard(ticket.request.caller.job)
            if holders == jobs:
                last = [ticket for ticket in old if ticket.request.caller.job in jobs][-1]
                return [(last, _deadlock_of(sorted(jobs)))]
            jobs = holders
        return []

    def _away(self) -> list[NodeInfo]:
        """The nodes that a gang cannot use now, and may still wait for."""
        away = {id: node for id, (node, _) in self._left.items()}
        away |= {id: each.info for id, each in self._table.machines.items() if self._is_unresponsive(each)}
        kept = {node.id for node in self._membership.could_return()} - {node.id for node, _ in self.room(0)}
        return [node for id, node in away.items() if id in kept]

    def next_ready(self) -> tuple[Ticket, Counter[Machine]] | None:
        """A gang whose slots are all free now, and for how many workers on each node. It must take them."""
        if not self._reserving and self.tickets and self._examined_firm != self._table.firm:
            self._examined_firm = self._table.firm
            self._choose()
        if not (ticket := self._reserving):
            return None
        if self._outbox.now < ticket.starts_after:
            self._release()
            return None
        while self._uncleared and self._is_ready(ticket, self._uncleared[-1]):
            self._uncleared.pop()
        if self._uncleared:
            return None
        machines = Counter(ticket.machines)
        self.remove(ticket.run)
        return ticket, machines

    def reserved_slots(self, ticket: Ticket) -> int:
        """How much of its reservation a gang is keeping idle."""
        counts = Counter(ticket.machines).items()
        return sum(max(0, count * ticket.slots_per_worker + min(0, m.free)) for m, count in counts)

    def could_use(self, slots: int, priority: float = -math.inf) -> bool:
        """Whether a gang that has reserved nothing is waiting for no more than so many slots."""
        waiting = (ticket for ticket in self.tickets.values() if not (ticket.lacking or ticket.machines))
        return any(ticket.slots <= slots and ticket.priority >= priority for ticket in waiting)

    def room(self, at_least: int) -> list[tuple[NodeInfo, int]]:
        """The nodes that a gang could use, with their slots."""
        return [
            (machine.info, machine.firm)
            for machine in sorted(self._table.machines.values(), key=lambda m: (-m.firm, -m.free))
            if machine.firm >= at_least and not (machine.is_draining or self._is_unresponsive(machine))
        ]

    def in_order(self) -> list[Ticket]:
        return sorted(
            self.tickets.values(),
            key=lambda each: (-each.priority, not each.restarting, not each.request.has_yielded),
        )

    def would_fit(self, ticket: Ticket, freed: Counter[Machine], away: Iterable[NodeInfo] = ()) -> bool:
        room = self._room_for(ticket, freed) + [(node, node.slots) for node in away]
        return sum(slots // ticket.slots_per_worker for _, slots in room) >= ticket.awaited_workers

    def _room_for(self, ticket: Ticket, freed: Counter[Machine]) -> list[tuple[NodeInfo, int]]:
        """A gang may take the slots of batch work, unless that is a higher job's."""
        higher, machines = self._pools.held_above(ticket.priority), self._table.machines
        room = [
            (node, slots + freed[machines[node.id]] - higher[machines[node.id]])
            for node, slots in self.room(0)
        ]
        room = [each for each in room if each[1] >= ticket.slots_per_worker]
        return ticket.in_reach(self._of_one_kind(ticket, room) if ticket.keeps_processor else room)

    def _of_one_kind(self, ticket: Ticket, room: list[tuple[NodeInfo, int]]) -> list[tuple[NodeInfo, int]]:
        """Its own. For a new run, each that has room for all of it."""
        if ticket.processor is not None:
            return [each for each in room if self._is_of_kind(ticket.processor, each[0])]
        kinds = set(self._membership.measurements.processors.values())
        alike = ([each for each in room if self._is_of_kind(kind, each[0])] for kind in kinds)
        enough = (
            nodes
            for nodes in alike
            if sum(slots // ticket.slots_per_worker for _, slots in nodes) >= ticket.workers
        )
        ids = {node.id for nodes in enough for node, _ in nodes}
        return [each for each in room if each[0].id in ids]

    def _is_of_kind(self, kind: str | None, node: NodeInfo) -> bool:
        """A dead node may be."""
        return self._membership.measurements.processors.get(node.id, kind) == kind

    def _can_keep_processor(self, ticket: Ticket) -> bool:
        """Another kind gives other bits. So a run waits a while for its own, but not for its job's actors."""
        request = ticket.request
        timeout_s = math.inf if request.queue_timeout_s is None else request.queue_timeout_s
        nodes, waited_s = self._membership.could_return(), self._outbox.now - ticket.since
        if ticket.processor is not None:
            if waited_s >= min(NODE_RETURN_S, timeout_s / 2):
                return False
        elif ticket.previous or len(set(self._membership.measurements.processors.values())) < 2:
            return False
        elif waited_s >= NODE_RETURN_S:  # A new run mixes kinds only if the cluster has no other way.
            nodes = self._membership.infos()
        own: Counter[str] = Counter()
        for held in self._table.leases.values():
            if held.lease.caller.job == request.caller.job and (
                held.lease.kind == "actor" or held.lease.in_group
            ):
                own[held.machine.info.id] += held.slots
        serving = (node for node in nodes if node.id not in self._membership.draining)
        room = self._of_one_kind(ticket, [(node, node.slots - own[node.id]) for node in serving])
        return sum(slots // ticket.slots_per_worker for _, slots in ticket.in_reach(room)) >= ticket.workers

    def _is_ready(self, ticket: Ticket, machine: Machine) -> bool:
        return machine.asked_at is None and (ticket.request.lent or self._pools.is_clear(machine))

    def _is_unresponsive(self, machine: Machine) -> bool:
        return machine.asked_at is not None and self._outbox.now - machine.asked_at > ANSWER_WAIT_S

    def _has_waited(self, ticket: Ticket) -> bool:
        timeout_s = math.inf if ticket.request.queue_timeout_s is None else ticket.request.queue_timeout_s
        return self._outbox.now - ticket.since >= min(WHOLE_WAIT_S, timeout_s / 2)

    def _assess(self, ticket: Ticket) -> None:
        live, lacking = self._membership.infos(), None
        draining = self._membership.draining
        usable = [node for node, _ in ticket.in_reach([(node, node.slots) for node in live])]
        serving = [node for node in usable if node.id not in draining]
        # A new gang waits a while for all that the live nodes allow. Any other takes what is free.
        is_new = not (ticket.restarting or ticket.request.has_yielded or self._has_waited(ticket))
        held = sum(node.slots // ticket.slots_per_worker for node in serving) if is_new else 0
        ticket.awaited_workers = max(ticket.workers, min(ticket.ranks, held))
        if ticket.misfit(live):
            alive = sum(node.slots for node in live)
            lacking = f"dead nodes to return: the gang needs {ticket.slots} slots, and {alive} are alive"
        elif machine := self._membership.lacking_machine():
            lacking = machine
        elif ticket.misfit(usable) or len(usable) < self._membership.copies_required:
            links = [*ticket.request.links_down, *(("the program", id) for id in ticket.request.unreachable)]
            named = "; ".join(f"{one} cannot talk to {other}" for one, other in links[:LINKS_NAMED])
            lacking = f"links to be repaired: {named}"
        elif ticket.misfit(serving):
            lacking = f"drained nodes to serve again: {', '.join(sorted(draining)[:LINKS_NAMED])}"
        if not ticket.lacking:
            ticket.lacking_since = self._outbox.now
        ticket.lacking, ticket.keeps_processor = lacking, self._can_keep_processor(ticket)

    def _choose(self) -> None:
        now, waiting = self._outbox.now, None  # The highest that waits for running gangs to end.
        bar: ActorBar | None = None
        for ticket in self.in_order():
            if ticket.lacking:
                continue
            fits_since, ticket.fits_since = ticket.fits_since, None
            if ahead := self._run_ahead_of(ticket, waiting):
                self._ahead = ahead
                break
            if now < ticket.starts_after:  # It keeps its place, and holds no slot meanwhile.
                self._ahead = f"run {ticket.run}, which is restarting"
                if not ticket.restarting:  # A turn that is due begins, or a brief lease would pass for it.
                    self._is_batch_turn(ticket.priority)
                break
            if ticket.slots <= self._table.firm and self.would_fit(ticket, Counter()):
                ticket.fits_since = now if fits_since is None else fits_since
                with Blame(ticket.request.caller.job):
                    self._reserve_in_turn(ticket, now - ticket.fits_since)
                break
            is_overdue = ticket.restarting or now - ticket.since > OVERTAKING_S
            if waiting and not is_overdue:
                continue
            gangs, actors = self._coming_free(now - ticket.since)
            bar = bar or self._bar_for(ticket, actors, is_overdue)
            if (gangs or actors) and self.would_fit(ticket, gangs + actors):
                if is_overdue:
                    self._ahead = f"run {ticket.run}, which waits for {ticket.slots} slots"
                    break
                waiting = ticket
        self._pools.bar_actors(bar)

    def _run_ahead_of(self, ticket: Ticket, waiting: Ticket | None) -> str | None:
        if waiting and ticket.priority < waiting.priority:
            return f"run {waiting.run}, whose job has a higher priority"
        for run, (_, priority) in self._places_kept.items():
            if priority > ticket.priority or (priority == ticket.priority and not ticket.restarting):
                return f"run {run}, which is restarting"
        for run, (_, priority) in self._claims.items():
            if priority > ticket.priority:
                return f"run {run}, whose job has a higher priority"
        return None

    def _bar_for(self, ticket: Ticket, young: Counter[Machine], is_overdue: bool) -> ActorBar | None:
        """An older actor may be ending just as its successor is asked for, so that one waits a moment."""
        for actors, wait_s in (young, math.inf), (self._coming_free(math.inf)[1], SUCCESSOR_WAIT_S):
            if actors and self.would_fit(ticket, actors):
                return ActorBar(ticket.run, ticket.request.caller.job, ticket.priority + is_overdue, wait_s)
        return None

    def _coming_free(self, waited_s: float) -> tuple[Counter[Machine], Counter[Machine]]:
        queued: dict[str, bool] = {}
        for each in self.tickets.values():
            job = each.request.caller.job
            queued[job] = queued.get(job, False) or each.is_nested
        return coming_free(self._table.leases.values(), queued, waited_s, self._outbox.now)

    def _reserve_in_turn(self, ticket: Ticket, fitted_s: float) -> None:
        if ticket.request.has_yielded and fitted_s < LULL_S and self._pools.has_job_above(ticket.priority):
            self._ahead = "a job of higher priority"
            return
        if not ticket.restarting and self._is_batch_turn(ticket.priority):
            self._ahead = "batch work, which gangs have shut out for a while"
            return
        own_rows = ticket.request.caller.job if ticket.request.lent else None
        spared = [] if ticket.restarting else self._pools.owed_time(ticket.priority, fitted_s, own_rows)
        kept: Counter[Machine] = Counter()
        for held in spared:
            kept[held.machine] -= held.slots
        room = self._room_for(ticket, kept)
        if sum(slots // ticket.slots_per_worker for _, slots in room) >= ticket.awaited_workers:
            self._reserve(ticket, *self._place(ticket, room))
        else:
            self._pools.ask_back(spared)
            self._ahead = "long tasks, which were cut short before"

    def crowding_if_placed(self, ticket: Ticket, freed: Counter[Machine]) -> float:
        """For a running gang, which would free those slots. It leaves any to equal and higher gangs."""
        ticket.awaited_workers, ticket.keeps_processor = ticket.workers, ticket.processor is not None
        is_wanted = self.could_use(self._table.firm, ticket.priority)
        if self._reserving or is_wanted or not self.would_fit(ticket, freed):
            return math.inf
        placed, machines = self._place(ticket, self._room_for(ticket, freed))
        return crowding(Counter(placed), Counter(machines))

    def _place(self, ticket: Ticket, room: list[tuple[NodeInfo, int]]) -> tuple[list[Machine], list[Machine]]:
        """As the ticket's `placed` and `machines`."""
        request = ticket.request
        past = ticket.processor, ticket.previous, request.avoid, request.avoid_pairs
        troubled = {node.id for node, _ in room if self._membership.trouble(node.id)}
        room = self._ready_for(ticket, room, troubled) if ticket.restarting else room
        limits = request.replicas, troubled, ticket.workers, request.crashing
        needs = GangNeeds(ticket.ranks, TYPICAL_LOAD, *past, *limits, request.most_slots)
        candidates = self._membership.candidates(room, ticket.slots_per_worker)
        placed, machines = place(needs, candidates), self._table.machines
        assert len(placed) == ticket.ranks, "a gang is placed only where it fits"
        used = Counter({node: min(count, node.room) for node, count in Counter(placed).items()})
        return [machines[node.id] for node in placed], [machines[node.id] for node in used.elements()]

    def _ready_for(
        self, ticket: Ticket, room: list[tuple[NodeInfo, int]], troubled: set[str]
    ) -> list[tuple[NodeInfo, int]]:
        """If sound nodes suffice, without those that may be lost or are still loading the libraries."""
        unwell = {*troubled, *ticket.request.avoid, *ticket.request.crashing}
        if ticket.processor is not None:
            unwell.update(node.id for node, _ in room if not self._is_of_kind(ticket.processor, node))
        for unready in self._membership.quiet(), set(self._membership.newcomers()):
            rest = [each for each in room if each[0].id not in unready]
            fitting = sum(slots // ticket.slots_per_worker for node, slots in rest if node.id not in unwell)
            room = rest if fitting >= ticket.ranks else room
        return room

    def _is_batch_turn(self, priority: int) -> bool:
        """Batch work that gangs have shut out gets the slots for half as long as it waited."""
        now = self._outbox.now
        if now < self._batch_turn_ends and priority <= self._batch_turn_priority:
            return self._pools.is_busy()
        starved_s = min(self._pools.starved_s(priority), now - self._batch_turn_ends)
        if starved_s > TURN_S:
            self._batch_turn_ends = now + min(starved_s / 2, MAX_BATCH_TURN_S)
            self._batch_turn_priority = priority
            return True
        return False

    def _reserve(self, ticket: Ticket, placed: list[Machine], machines: list[Machine]) -> None:
        self._reserving, ticket.placed, ticket.machines = ticket, placed, machines
        for machine, count in Counter(machines).items():
            self._pools.drop_claims(machine)
            self._table.take(machine, count * ticket.slots_per_worker, firm=True)
            if not ticket.request.lent:
                self._pools.make_room(machine, GANG_GRACE_S)
            # A driver often learns of a node's death first. Its gang must not be put back there.
            self._table.ask_for_sign_of_life(machine, self._outbox.now)
            self._uncleared.append(machine)

    def _release(self) -> None:
        if ticket := self._reserving:
            for machine in ticket.machines:
                self._table.take(machine, -ticket.slots_per_worker, firm=True)
            self._reserving, self._uncleared, ticket.machines = None, [], []
            self._examined_firm = None


def _deadlock_of(jobs: list[str]) -> str:
    if len(jobs) == 1:
        why = f"job {jobs[0]} has waited {DEADLOCK_S:g} s for slots that its own group or actors hold"
    else:
        names = " and ".join(jobs)
        waited = f"have waited {DEADLOCK_S:g} s for the other's slots"
        why = f"jobs {names} each hold a group or actors, and {waited}"
    return f"{why}. Release them first, or reserve all of the slots in one call"


def misfit(workers: int, need: Need, nodes: list[NodeInfo]) -> str | None:
    """Why these nodes could not hold the gang even if they were idle."""
    slots_per_worker = need.slots
    if (fitting := sum(node.slots // need.slots for node in nodes if need.is_met_on(node))) >= workers:
        return None
    if need.memory:
        largest = megabytes(max((node.worker_bytes for node in nodes), default=0))
        return (
            f"a gang of {workers} workers with {megabytes(need.memory)} of memory each can never fit: the "
            f"cluster has room for {fitting}, and its largest node has {largest} for workers"
        )
    each = f" of {slots_per_worker} slots each" if slots_per_worker > 1 else ""
    return (
        f"a gang of {workers} workers{each} can never fit: it needs {workers * slots_per_worker} slots, "
        f"and the cluster has {sum(node.slots for node in nodes)} on {len(nodes)} nodes"
    )
