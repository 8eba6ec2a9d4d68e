"""The leading controller, for one term: inputs go in, effects come out, and there is no I/O."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from drumline.control import schema
from drumline.control.allocator import Allocator
from drumline.control.archive import Archive
from drumline.control.calls import CallNotes
from drumline.control.copies import Copies
from drumline.control.effects import (
    Answered,
    Disconnected,
    Effect,
    HangUp,
    Input,
    Notify,
    NotYet,
    Order,
    Received,
    Reply,
    RequestId,
    Ticked,
    Written,
)
from drumline.control.history import EventLog
from drumline.control.jobs import Jobs
from drumline.control.membership import MemberNode, Membership
from drumline.control.moves import Moves
from drumline.control.outbox import Outbox
from drumline.control.records import RESTORED_KEY
from drumline.control.runs import Runs, is_run_id
from drumline.control.schema import CallRecord, ClusterRecord, EventRecord, JobRecord, NodeRecord, RunRecord
from drumline.control.service import NEEDS_CURRENT_RECORDS, ProgramService, check_size
from drumline.control.slots import HeldLease, Machine
from drumline.control.staleness import newer_knowledge
from drumline.control.status import StatusBoard
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import control_messages as messages
from drumline.protocol.build import BUILD
from drumline.protocol.control_messages import Leader, NodesChanged, NotLeaderError, Register, Replica
from drumline.protocol.node_messages import Assign, CopyArtifact, NoteCommit, UnnotedCopies
from drumline.protocol.status_messages import GetStatus
from drumline.rpc.frames import FencedError

TICK_S = 0.1
MAX_TICK_S = 0.2  # A longer gap means that this process was paused or overloaded, and does not count.
NODES_TOLD_PER_TICK = 100
NEWCOMERS_WAIT_S = 20.0
CONFIRMATION = (
    "`drumline confirm-records`, since its records were copied or restored from a backup, and nodes that "
    "are away may hold newer checkpoints. Start every node first"
)


class Controller:
    """Begins by rebuilding. Programs wait until every node has reported or been given up on. If the records
    may be old, whatever touches runs waits until all nodes but one have reported: so on a lone controller,
    and when three have lost their quorum and formed it again from their disks. Records from a backup also
    wait for an operator's word, since nodes that they never knew may hold newer checkpoints.
    """

    def __init__(
        self,
        term: int,
        revision: int,
        stored: Mapping[str, bytes],
        lone: bool,
        nonce: str,
        wall_clock: Callable[[], float],
        restarts: frozenset[str] = frozenset(),
    ) -> None:
        self._term, self._restarts = term, restarts
        self._outbox = outbox = Outbox(revision)
        self._cluster = cluster = next(iter(schema.load(stored, ClusterRecord)), ClusterRecord(nonce))
        schema.save(outbox, cluster)
        self._events = events = EventLog(outbox, schema.load(stored, EventRecord), wall_clock)
        lost_quorum = not restarts <= cluster.checked_restarts
        node_records = schema.load(stored, NodeRecord)
        self._membership = membership = Membership(outbox, events, node_records, lone or lost_quorum)
        if lost_quorum:
            membership.await_the_dead()
        self._allocator = allocator = Allocator(outbox, membership, lease_prefix=f"{term}.{nonce[:6]}")
        self._copies = copies = Copies(outbox, membership, allocator.table, term)
        job_records = schema.load(stored, JobRecord)
        self._jobs = jobs = Jobs(outbox, events, cluster, membership, copies, job_records)
        run_records = schema.load(stored, RunRecord)
        self._archive = archive = Archive(outbox, stored)
        self._runs = runs = Runs(
            outbox, events, cluster, membership, allocator, copies, jobs, archive, run_records
        )
        self._moves = Moves(outbox, events, membership, allocator, runs)
        self._calls = CallNotes(outbox, jobs, runs, schema.load(stored, CallRecord))
        jobs.on_attempt_over, jobs.on_forgotten = self._attempt_over, runs.forget_job
        self.board = StatusBoard(membership, allocator, copies, jobs, runs, archive)
        self._program_handlers = ProgramService(
            outbox, events, membership, allocator, jobs, runs, self._moves, self._calls, self.board
        ).handlers
        self._program_handlers[GetStatus] = lambda call, _: outbox.reply(
            call, self.board.status(self._awaited())
        )
        self._program_handlers[messages.ConfirmRecords] = self._confirm_records
        self._node_handlers: dict[type, Callable[[MemberNode, Any], None]] = {
            UnnotedCopies: self._unnoted_copies,
            messages.LeaseEnded: self._lease_ended,
            messages.DriverEnded: lambda _, request: jobs.driver_ended(request),
            messages.CopyLost: lambda member, request: copies.copy_lost(member.info.id, request.artifact),
        }
        self._is_announced = False
        self._rebuilt_at: float | None = None
        self._is_current = False  # The records are known to be the newest.
        self._is_restored = RESTORED_KEY in stored  # Until an operator confirms them.
        self._waiting: list[Received] = []
        self._unowned: list[tuple[MemberNode, Replica]] = []
        self._uninformed: list[str] = []
        self._assign_version = 0
        self._unwritten_deaths: list[str] = []
        events.add("leader elected", cluster.id, f"term {term}")
        if self._is_restored:
            events.add("records restored", cluster.id, f"the controller is waiting for {CONFIRMATION}")
        outbox.when_durable(self._announce)

    @property
    def stale(self) -> str | None:
        return self._cluster.stale

    @property
    def is_settled(self) -> bool:
        """Whether everything that it has decided is durable."""
        return self._outbox.is_idle

    def handle(self, event: Input) -> list[Effect]:
        match event:
            case Received(call, request):
                if quick := self._answer_quickly(call, request):
                    return [quick]
                self._receive(event)
            case Written(revision):
                self._outbox.written(revision)
            case _ if self.stale:
                pass
            case Answered(peer, NoteCommit() | CopyArtifact() as order, succeeded):
                if member := self._membership.by_peer.get(peer):
                    self._copies.answered(member, order, succeeded)
            case Answered(peer, Assign()):
                if (member := self._membership.by_peer.get(peer)) and member.is_ready:
                    self._allocator.table.machines[member.info.id].asked_at = None
            case Disconnected(peer):
                self._disconnect(peer)
            case Ticked(elapsed_s):
                self._tick(min(elapsed_s, MAX_TICK_S))
        if not self.stale:
            self._advance()
        return self._outbox.drain()

    def _announce(self) -> None:
        self._is_announced = True

    def _answer_quickly(self, call: RequestId, request: object) -> Reply | None:
        """Pings and heartbeats are most of the traffic, and lead to nothing else."""
        if isinstance(request, messages.Heartbeat) and (member := self._membership.by_peer.get(call.peer)):
            return Reply(call, self._membership.hear(member, request))
        if isinstance(request, messages.FindLeader) and self._is_announced:
            return Reply(call, Leader(self._cluster.id, self._term, BUILD))
        return None

    def _receive(self, event: Received) -> None:
        call, request = event.call, event.request
        try:
            if isinstance(request, messages.FindLeader):
                self._outbox.reply(call, Leader(self._cluster.id, self._term, BUILD))
            elif self.stale:  # Nodes go on trying, and leave their workers and copies alone.
                is_program = type(request) in self._program_handlers
                raise (ClusterUnavailableError if is_program else NotLeaderError)(self.stale)
            elif isinstance(request, Register):
                self._register(call, request)
            elif handler := self._program_handlers.get(type(request)):
                self._check_ready(request)
                check_size(request)
                handler(call, request)
            elif type(request) not in self._node_handlers and not isinstance(request, messages.Heartbeat):
                raise Error(f"a controller does not serve {type(request).__name__}")
            elif member := self._membership.by_peer.get(call.peer):
                if not member.is_ready:  # Its news must not be undone by its older report.
                    raise NotYet
                self._node_handlers[type(request)](member, request)
                self._outbox.reply(call)
            else:
                raise FencedError("this node was declared dead, and must register again")
        except NotYet:
            self._waiting.append(event)
        except Error as error:
            if call.id and not self.stale:  # A job that is unknown here may be known to a successor.
                schema.confirm_term(self._outbox, self._cluster)
            self._outbox.refuse(call, error)

    def _check_ready(self, request: object) -> None:
        if self._rebuilt_at is None:
            raise NotYet
        if not self._is_current and isinstance(request, NEEDS_CURRENT_RECORDS):
            is_newcomer = isinstance(request, messages.OpenJob | messages.Submit | messages.FindCheckpoint)
            if is_newcomer and (self._is_restored or self._outbox.now - self._rebuilt_at > NEWCOMERS_WAIT_S):
                raise ClusterUnavailableError(
                    f"the controller has restarted, and is waiting for {self._awaited()}"
                )
            raise NotYet

    def _awaited(self) -> str | None:
        if self._is_current:
            return None
        if self._is_restored:
            return CONFIRMATION
        nodes = ", ".join(sorted(self._membership.awaited)[:10])
        return f"all but one of the nodes {nodes} to return or be removed: they may know of newer checkpoints"

    def _confirm_records(self, call: RequestId, _: object) -> None:
        was_restored, self._is_restored = self._is_restored, False
        if was_restored:
            self._outbox.store(RESTORED_KEY, None)
            self._events.add("records confirmed", self._cluster.id, "an operator chose to go on from them")
        self._outbox.reply(call, was_restored)

    def _retry_waiting(self) -> None:
        waiting, self._waiting = self._waiting, []
        for event in waiting:
            self._receive(event)

    def _register(self, call: RequestId, request: Register) -> None:
        membership, id = self._membership, request.node.id
        if member := membership.by_peer.get(call.peer):
            return self._outbox.reply(call, member.info.incarnation)
        self._check_records(request)
        is_continuing = membership.is_continuing(request.node)
        if previous := membership.live.get(id):
            self._outbox.at_once(HangUp(previous.peer))
        if not is_continuing and (previous or id in membership.expected):
            was_stopped = request.was_stopped and not previous
            self._node_died(id, "it was shut down" if was_stopped else "it has started again", was_stopped)
        if not is_continuing:
            self._jobs.check_newcomer(id, request.versions)
        info = request.node if is_continuing else membership.join(request)
        member = membership.connect(info, call.peer, request.processor)
        self._outbox.reply(call, info.incarnation)
        if not is_continuing:
            self._jobs.tell_all(NodesChanged([info], []))
        self._outbox.when_durable(lambda: self._take_stock(member, request, is_continuing))

    def _check_records(self, report: Register) -> None:
        is_in_use = self._cluster.jobs and self._membership.records
        if is_in_use and report.cluster not in (
            None,
            self._cluster.id,
        ):  # Refuse only that node.
            raise ClusterUnavailableError(f"the folder of node {report.node.id} belongs to another cluster")
        parts = self._cluster, self._membership, self._jobs, self._runs
        proof = newer_knowledge(report, self._outbox.revision, *parts)
        if not proof and report.highest_term > self._term:
            proof = f"it has seen term {report.highest_term}"
        if not proof:
            return
        # A leader that has merely been replaced gets no further: its write fails, and it says nothing.
        self._cluster.stale = (
            f"the controller's disk is old or was emptied: node {report.node.id} knows more, as {proof}. "
            "It serves nothing, lest it go back on a saved checkpoint. Put its newest folder back, "
            "or take models out of the nodes' folders with `drumline checkpoints salvage`, and start a new "
            "cluster in another folder"
        )
        schema.save(self._outbox, self._cluster)
        self._retry_waiting()
        raise NotLeaderError(self._cluster.stale)

    def _take_stock(self, member: MemberNode, report: Register, is_continuing: bool) -> None:
        """The node now knows its incarnation. Learn its leases and copies, and start giving it orders."""
        id, table = member.info.id, self._allocator.table
        if self._membership.live.get(id) is not member or self.stale:
            return
        if machine := table.machines.get(id):
            machine.asked_at = None
            reported = {lease.id for lease in report.leases}
            self._end_leases(machine, "ended", lambda held: held.visible and held.lease.id not in reported)
        else:
            table.add_machine(member.info)
            self._allocator.queue.note_nodes_changed()
            for lease in report.leases if is_continuing else ():
                if self._jobs.is_current(lease.caller):
                    (self._runs.adopt if lease.kind == "gang" else self._allocator.pools.adopt)(lease)
        table.outdated[id] = None
        self._unowned += [(member, copy) for copy in self._copies.node_reported(member, report.copies)]
        self._membership.mark_ready(member)
        self._retry_waiting()

    def _unnoted_copies(self, member: MemberNode, request: UnnotedCopies) -> None:
        copies = [Replica(artifact, None) for artifact in request.artifacts]
        self._unowned += [(member, copy) for copy in self._copies.found(member, copies)]

    def _lease_ended(self, member: MemberNode, request: messages.LeaseEnded) -> None:
        if held := self._allocator.table.leases.get(request.lease):
            self._end_lease(held, "ended")

    def _end_leases(self, machine: Machine, how: str, is_over: Callable[[HeldLease], bool]) -> None:
        for held in list(machine.leases.values()):
            if held.lease.id in machine.leases and is_over(held):  # One member's end aborts its gang.
                self._end_lease(held, how)

    def _end_lease(self, held: HeldLease, how: str) -> None:
        lease = held.lease
        if lease.kind == "gang":
            reason = f"rank {lease.rank} on node {lease.node} {how}"
            self._runs.abort(self._runs.all[lease.pool], lease.generation, reason)
        else:
            self._allocator.pools.end(held)

    def _node_died(self, id: str, cause: str, was_stopped: bool = False) -> None:
        self._membership.declare_dead(id, cause, was_stopped)
        self._unwritten_deaths.append(id)
        self._outbox.when_durable(self._unwritten_deaths.pop)
        self._jobs.tell_all(NodesChanged([], [id]))
        self._copies.node_died(id)
        if machine := self._allocator.table.machines.get(id):
            self._end_leases(machine, f"was lost with its node: {cause}", lambda held: True)
            self._allocator.remove_machine(machine)
        self._jobs.node_died(id)

    def _attempt_over(self, job: JobRecord, reason: str) -> None:
        self._allocator.pools.close_job(job.id)
        self._runs.attempt_over(job, reason)
        if job.state != "running":
            self._calls.forget(job.id)
            self._archive.store_stages(job.id)

    def _disconnect(self, peer: int) -> None:
        if member := self._membership.by_peer.get(peer):
            self._node_died(member.info.id, "its connection closed")
        self._waiting = [event for event in self._waiting if event.call.peer != peer]
        self._allocator.pools.close_peer(peer)
        self._jobs.detach(peer)

    def _tick(self, elapsed_s: float) -> None:
        self._outbox.now += elapsed_s
        for id in self._membership.silent(elapsed_s):
            self._node_died(id, "it fell silent")
        if self._rebuilt_at is None:
            return
        self._retry_waiting()
        pools = self._allocator.pools
        pools.take_overdue()
        self._allocator.drop_unclaimed(waited_s=self._outbox.now - self._rebuilt_at)
        self._jobs.end_unattached(since=self._rebuilt_at)
        self._runs.refuse_overdue()
        self._moves.end_overdue()
        if self._is_current:
            self._jobs.place_drivers()
            self._copies.repair()
        self._runs.start_ready()
        pools.grant()
        pools.rebalance()
        self._spread_attempts()

    def _advance(self) -> None:
        """Do whatever the last input has made possible."""
        if self._rebuilt_at is None and not self._membership.expected and self._outbox.is_idle:
            self._rebuilt_at = self._outbox.now
            self._runs.finish_rebuilding()
            self._retry_waiting()
        if self._rebuilt_at is None:
            return
        if not (self._is_current or self._is_restored) and self._membership.complete:
            self._is_current = True
            self._membership.stop_awaiting()
            if not self._restarts <= self._cluster.checked_restarts:
                self._cluster.checked_restarts = self._restarts
                schema.save(self._outbox, self._cluster)
            self._copies.start_pruning()
            self._retry_waiting()
        if self._is_current and self._unowned:
            self._drop_unowned()
        self._runs.start_ready()
        self._allocator.pools.grant()
        self._send_assignments()
        # To a leader that is cut off, every node seems dead. Only the write shows that it still leads.
        if not self._unwritten_deaths:
            self._allocator.pools.publish()

    def _drop_unowned(self) -> None:
        """Have nodes delete what ended or was deleted while they were away."""
        unowned, self._unowned = self._unowned, []
        for member, copy in unowned:
            owner = copy.artifact.owner
            if gang := self._runs.all.get(owner):
                is_over = gang.record.state != "open" and not gang.owns_checkpoint
            else:
                is_over = is_run_id(owner) or self._jobs.is_abandoned(owner, noted=copy.revision is not None)
            if is_over:
                self._outbox.when_durable(partial(self._copies.drop_on, member, owner))

    def _send_assignments(self) -> None:
        table, jobs = self._allocator.table, self._jobs
        if not (table.outdated or jobs.outdated):
            return
        self._assign_version += 1
        attempts = dict(jobs.attempts)
        for id in table.outdated | jobs.outdated:
            if (machine := table.machines.get(id)) and (member := self._membership.live[id]).is_ready:
                leases = [held.lease for held in machine.leases.values() if held.visible]
                drivers, reasons, machine.abort_reasons = jobs.orders_for(id), machine.abort_reasons, {}
                assign = Assign(self._term, self._assign_version, leases, drivers, attempts, reasons)
                self._outbox.at_once((Order if id in table.to_ask else Notify)(member.peer, assign))
        table.outdated.clear()
        table.to_ask.clear()
        jobs.outdated.clear()

    def _spread_attempts(self) -> None:
        """Every node must hear when a job starts or ends, but not at once, and not once for each job."""
        table = self._allocator.table
        if self._jobs.attempts_changed and not self._uninformed:
            self._jobs.attempts_changed, self._uninformed = False, list(table.machines)
        table.outdated |= dict.fromkeys(self._uninformed[-NODES_TOLD_PER_TICK:])
        del self._uninformed[-NODES_TOLD_PER_TICK:]
