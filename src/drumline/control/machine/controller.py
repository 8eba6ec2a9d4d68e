"""The leading controller, for one term: inputs go in, effects come out, and there is no I/O."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial

from drumline.control.backup.backups import Backups
from drumline.control.backup.service import BackupService
from drumline.control.jobs.stalls import Stalls
from drumline.control.jobs.watches import Watches
from drumline.control.machine import blame, effects, schema, staleness
from drumline.control.machine.effects import Effect, Input, NotYet, Received, Reply, RequestId
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import ClusterRecord
from drumline.control.machine.service import NEEDS_CURRENT_RECORDS, ProgramService, check_size
from drumline.control.machine.state import ClusterState
from drumline.control.machine.status import StatusBoard
from drumline.control.machine.vouching import Vouching
from drumline.control.nodes.draining import Draining
from drumline.control.nodes.node_service import NodeService
from drumline.control.records.interface import RESTORED_KEY
from drumline.control.runs import resuming
from drumline.control.runs.moves import Moves
from drumline.control.scheduling.preemption import Preemption
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import control_messages as messages
from drumline.protocol.backup_messages import NextBackupOrder, RestoreRun
from drumline.protocol.build import BUILD
from drumline.protocol.control_messages import Leader, NotLeaderError, Register
from drumline.protocol.drain_messages import Drain, Vacating
from drumline.protocol.health_messages import NoteHealth, StillAlive
from drumline.protocol.kept_messages import BY_NAME
from drumline.protocol.leader_link import PING_TIMEOUT_S
from drumline.protocol.node_messages import Assign, CopyArtifact, NoteCommit
from drumline.protocol.status_messages import GetStatus
from drumline.rpc.frames import FencedError

TICK_S = 0.1
MAX_TICK_S = 0.2  # A longer gap means that this process was paused or overloaded, and does not count.
NEWCOMERS_WAIT_S = 20.0
OUTAGE_S = 5.0
ASKED_PER_TICK = 20  # Of the requests that wait for one topic, so that they notice the time.
_NEWCOMERS = messages.OpenJob, messages.Submit, messages.FindCheckpoint, messages.DeleteCheckpoint, RestoreRun


class Controller:
    """Owns one term's state, routes each input to a part of it, and holds the requests that must wait.

    Programs wait until every node has reported or been declared dead. The records may be old on a lone
    controller, and after three have lost their quorum. Then the requests that `Vouching` cannot answer wait
    until all nodes but one have reported, dead ones too, and the backup has been listed. Records from a
    backup, and those that a node has put in doubt, also wait for `drumline confirm-records`, since nodes that
    they never knew may hold newer checkpoints.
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
        self._cluster = cluster = next(iter(schema.load(stored, ClusterRecord)), ClusterRecord(nonce))
        self._outbox = outbox = Outbox(revision, cluster)
        self._is_lone = lone
        may_be_old = lone or not restarts <= cluster.checked_restarts
        self._state = state = ClusterState(term, outbox, stored, may_be_old, nonce, wall_clock)
        self._membership, self._allocator, self._restarts = state.membership, state.allocator, restarts
        self._vouching = Vouching(state)
        state.jobs.may_start = lambda job: self._is_current or self._vouching.knows_job(job)
        self._preemption, self._draining = Preemption(state), Draining(state)
        self._watches = Watches(state, stored)
        self.board, self._moves = StatusBoard(state, self._watches), Moves(state, self._preemption)
        self._stalls = Stalls(state, lambda job: self.board.waiting_for(job, self._awaited_by))
        self._nodes = NodeService(state, self._retry_waiting)
        self._program_handlers = ProgramService(state, self._moves, self.board).handlers | {
            GetStatus: lambda call, request: self.board.reply_status(call, request, self._awaited_by),
            Drain: lambda call, request: outbox.reply(call, self._draining.drain(request)),
            Vacating: self._draining.report,
            NoteHealth: lambda _, note: state.membership.note_health(note),
            messages.ConfirmRecords: self._confirm_records,
        }
        self.backups = Backups(state, stored)
        self._backup_service = BackupService(state, self.backups, self._vouching, self._awaited, self._wake)
        self.board.is_in_backup = self.backups.holds
        self._program_handlers |= self._backup_service.handlers
        self._faults = blame.Faults(stored)
        self._lifted: str | None = None  # A verdict. It holds for this term, which has ignored much.
        self._is_announced = False
        self._rebuilt_at: float | None = None
        self._is_current = False  # The records are known to be the newest.
        self._waiting: dict[str, list[Received]] = defaultdict(list)  # By topic.
        self._silent_since = max(state.events.last_loaded_at, state.archive.last_loaded_at) or None
        state.events.add("leader elected", cluster.id, f"term {state.term}", self._silent_since)
        if RESTORED_KEY in stored:
            staleness.doubt_records("they were copied or restored from a backup", state)
        if may_be_old:
            self.backups.await_listing()
        staleness.lift_old_verdict(state)
        outbox.when_durable(self._announce)

    @property
    def stale(self) -> str | None:
        return self._cluster.stale or self._lifted

    @property
    def is_settled(self) -> bool:
        """Whether everything that it has decided is durable."""
        return self._outbox.is_idle

    @property
    def is_spent(self) -> bool:
        """Whether a new term must begin."""
        return bool(self._lifted) and self.is_settled

    def address_of_node(self, peer: int) -> str | None:
        member = self._membership.by_peer.get(peer)
        return member.info.address if member else None

    def nodes_heard(self) -> list[str]:
        now, live = self._outbox.now, self._membership.live
        return [id for id, each in live.items() if now - each.heard_at < PING_TIMEOUT_S + each.rest_s]

    def see_neighbours_with(self, is_held_up: Callable[[int], bool]) -> None:
        self._membership.is_held_up = is_held_up

    def lead_alone_on(self, host: str) -> None:
        self._membership.splits.lone_host = host

    def see_links_with(self, crosses_link: Callable[[int], bool]) -> None:
        self._membership.crosses_link = crosses_link

    def last_words(self, error: Exception) -> dict[str, bytes | None]:
        """What to write once `handle` has raised this. Nothing, if it was at work for nobody."""
        record = blame.record_of(error, self._state.term)
        return dict([schema.dump(record)]) if record else {}

    def handle(self, event: Input) -> list[Effect]:
        match event:
            case Received(call, request):
                if quick := self._answer_quickly(call, request):
                    return [quick]
                self._receive(event)
            case effects.Written(revision):
                self._outbox.written(revision)
            case effects.TimePassed(elapsed_s) if self.stale:
                self._outbox.now += min(elapsed_s, MAX_TICK_S)
                self._retry_waiting()
            case _ if self.stale:
                pass
            case effects.Answered(peer, NoteCommit() | CopyArtifact() as order, succeeded):
                if member := self._membership.by_peer.get(peer):
                    self._state.copies.answered(member, order, succeeded)
            case effects.Answered(peer, Assign() as order, succeeded):
                if (member := self._membership.by_peer.get(peer)) and member.is_ready:
                    self._allocator.table.machines[member.info.id].asked_at = None
                    if succeeded:
                        self._state.generations.old_holders.note_obeyed(member.info.id, order.version)
                        self._place_drivers()
                    else:
                        self._state.generations.old_holders.note_refused(member.info.id)
            case effects.Posted():
                self._watches.posted(event)
            case effects.ClockSet(forward_s):
                inherited_s = self._state.clock.note_jump(forward_s)
                self._state.jobs.shift_deadlines(forward_s, inherited_s)
                self._state.kept.shift_expiries(forward_s, inherited_s)
            case effects.Disconnected(peer, may_run):
                self._disconnect(peer, may_run)
            case effects.TimePassed(elapsed_s):
                if elapsed_s > OUTAGE_S:
                    events, text = self._state.events, f"it stood still for {elapsed_s:.0f} s"
                    events.add("leader paused", self._cluster.id, text, events.wall_clock() - elapsed_s)
                self._tick(min(elapsed_s, MAX_TICK_S))
        if not self.stale:
            self._advance()
        return self._outbox.drain()

    def _announce(self) -> None:
        self._is_announced = True

    def _leader(self) -> Leader:
        return Leader(self._cluster.id, self._state.term, BUILD, self._state.term_id, self._is_lone)

    def _answer_quickly(self, call: RequestId, request: object) -> Reply | None:
        """Pings and heartbeats are most of the traffic, and lead to nothing else."""
        if isinstance(request, messages.Heartbeat) and (member := self._membership.by_peer.get(call.peer)):
            return Reply(call, self._membership.hear(member, request))
        if isinstance(request, StillAlive):
            return Reply(call, self._membership.hear_pulse(request))
        if isinstance(request, messages.FindLeader) and self._is_announced:
            return Reply(call, self._leader())
        return None

    def _receive(self, event: Received) -> None:
        with blame.Blame.of(event.request):
            self._route(event)

    def _route(self, event: Received) -> None:
        call, request = event.call, event.request
        try:
            self._faults.check(request, self._outbox.now)
            if isinstance(request, messages.FindLeader):
                self._outbox.reply(call, self._leader())
            elif self.stale:
                self._answer_condemned(call, request)
            elif isinstance(request, Register):
                self._nodes.register(call, request)
            elif handler := self._program_handlers.get(type(request)):
                self._check_ready(request)
                check_size(request)
                self._state.confirming.prepare_for(request, self._is_current)
                self._backup_service.prepare_for(request)
                handler(call, request)
            elif type(request) not in self._nodes.handlers and not isinstance(request, messages.Heartbeat):
                raise Error(f"a controller does not serve {type(request).__name__}")
            elif member := self._membership.by_peer.get(call.peer):
                if not member.is_ready:  # Its registration is older, and must be applied first.
                    raise NotYet
                self._nodes.handlers[type(request)](member, request)
                self._outbox.reply(call)
            else:
                raise FencedError("this node was declared dead, and must register again")
        except NotYet as held:
            self._waiting[held.topic].append(event)
        except Error as error:
            if call.id and not self.stale:  # A job that is unknown here may be known to a successor.
                self._outbox.confirm_term()
            self._outbox.refuse(call, error)

    def _answer_condemned(self, call: RequestId, request: object) -> None:
        """Nodes go on trying, and leave their workers and copies alone."""
        if self._lifted:
            raise NotLeaderError("the controller is beginning a new term")
        if isinstance(request, Register):
            staleness.bear_out(request, self._state)
        elif isinstance(request, messages.ConfirmRecords) and staleness.lone_witness(self._state):
            if not self._membership.has_waited_for_reports:
                raise NotYet
            self._lifted = staleness.lift_verdict(self._state)
            return self._confirm_records(call, request)
        is_program = type(request) in self._program_handlers
        raise (ClusterUnavailableError if is_program else NotLeaderError)(self.stale)

    def _check_ready(self, request: object) -> None:
        if self._rebuilt_at is None:
            raise NotYet
        self._vouching.note(request)
        if self._is_current or not isinstance(request, NEEDS_CURRENT_RECORDS) or self._may_answer(request):
            return
        waited_s = self._outbox.now - self._rebuilt_at
        is_overdue = self._cluster.doubt or waited_s > NEWCOMERS_WAIT_S
        if is_overdue and isinstance(request, (*_NEWCOMERS, *BY_NAME)):
            raise ClusterUnavailableError(
                f"the controller has restarted, and is waiting for {self._awaited()}"
            )
        raise NotYet

    def _may_answer(self, request: object) -> bool:
        """While the records may be old. Nothing new begins before some node has had its say about them."""
        is_suspect = self._cluster.doubt or not self._membership.live
        if is_suspect and isinstance(request, (*_NEWCOMERS, NextBackupOrder)):
            if not isinstance(request, messages.FindCheckpoint):
                return False
            return self._vouching.knows_run(resuming.find(self._state.runs.all, request))
        return self._vouching.can_answer(request) or (
            not is_suspect and self.backups.is_witness and self._vouching.is_about_finished_work(request)
        )

    def _awaited_by(self, job: str) -> str | None:
        requests = (event.request for event in self._waiting[""])
        is_held = any(
            each.caller.job == job and not self._vouching.can_answer(each)
            for each in requests
            if isinstance(each, messages.OpenRun | messages.AdmitGang)
        )
        if self._vouching.knows_job(job) and not is_held:
            return None
        awaited = self._awaited() if self._cluster.doubt or not self._membership.complete else None
        return awaited or (self.backups.awaited if is_held else None)

    def _awaited(self) -> str | None:
        if self._is_current:
            return None
        if doubt := self._cluster.doubt:
            return (
                f"`drumline confirm-records`. Its records may be old, since {doubt.reason}, and nodes that "
                "are away may hold newer checkpoints. Start every node first"
            )
        nodes = ", ".join(sorted(self._membership.unheard)[:10])
        return (
            f"all but one of the nodes {nodes} to return or be removed: they may know of newer checkpoints. "
            "`drumline remove-node` gives one up"
        )

    def _confirm_records(self, call: RequestId, _: object) -> None:
        cluster = self._cluster
        if doubt := cluster.doubt:
            # The clock keeps it apart from any earlier confirmation of the same copy.
            cluster.epoch = max(cluster.epoch + 1, doubt.epoch + 1, int(self._state.events.wall_clock()))
            cluster.doubt, cluster.predecessors = None, []
            self._outbox.store(RESTORED_KEY, None)
            self._outbox.save(cluster)
            self._outbox.when_durable(partial(setattr, self._membership, "epoch", cluster.epoch))
            self._state.events.add("records confirmed", cluster.id, "an operator chose to go on from them")
        self._outbox.reply(call, doubt is not None)

    def _retry_waiting(self) -> None:
        for topic in list(self._waiting):
            self._wake(topic, ASKED_PER_TICK if topic and not self.stale else None)

    def _wake(self, topic: str, most: int | None = None) -> None:
        woken = self._waiting[topic][:most]
        del self._waiting[topic][:most]
        for event in woken:
            self._receive(event)

    def _disconnect(self, peer: int, may_run: bool) -> None:
        if member := self._membership.by_peer.get(peer):
            if may_run:
                self._nodes.hold_successors_back(member.info.id)
            self._nodes.node_died(member.info.id, "its connection closed")
        for held in self._waiting.values():
            held[:] = [event for event in held if event.call.peer != peer]
        self.board.forget(peer)
        self._allocator.pools.disown(peer)
        self._state.jobs.detach(peer)

    def _tick(self, elapsed_s: float) -> None:
        self._outbox.now += elapsed_s
        for id in self._membership.silent(elapsed_s):
            self._nodes.give_up(id, "it fell silent")
        self._nodes.tell_of_quiet()
        self._nodes.give_up_stuck()
        self._membership.ward_leases.expire()
        self._nodes.review_splits()
        self._state.generations.old_holders.ask_again()
        if self._rebuilt_at is None:
            return
        self._retry_waiting()
        pools = self._allocator.pools
        pools.take_overdue()
        pools.close_unclaimed(elapsed_s, self._state.jobs.is_attached)
        self._allocator.fit_adopted(waited_s=self._outbox.now - self._rebuilt_at)
        self._state.jobs.end_overdue(self._rebuilt_at, self._silent_since, self._has_actors)
        self._stalls.ask_for_stacks()
        self._watches.review()
        self._state.generations.refuse_overdue(self._state.runs.all)
        self._moves.give_way()
        self._draining.review()
        self._state.jobs.place_drivers()
        if self._is_current:
            self._state.kept.review()
            self._membership.note_long_dead()
        self._state.copies.repair()
        self._state.generations.start_ready(self._state.runs.all)
        pools.grant()
        pools.rebalance()
        self._preemption.review()
        self._nodes.spread_attempts()

    def _place_drivers(self) -> None:
        if self._rebuilt_at is not None:
            self._state.jobs.place_drivers()

    def _has_actors(self, job: str) -> bool:
        return self._allocator.pools.has_actors(job) or self._state.runs.has_group(job)

    def _fail_culprits(self) -> None:
        for fault in self._faults.records:
            self._state.events.add("controller failed", fault.job or self._cluster.id, fault.text)
            if job := self._state.jobs.running.get(fault.job or ""):
                self._state.jobs.end(job, "failed", fault.text)
            self._outbox.delete(schema.FaultRecord, fault.id)

    def _advance(self) -> None:
        """Do whatever the last input has made possible."""
        if self._rebuilt_at is None and not self._membership.expected and self._outbox.is_idle:
            self._rebuilt_at = self._outbox.now
            self._fail_culprits()
            self._state.runs.finish_rebuilding()
            self._retry_waiting()
        if self._rebuilt_at is None:
            return
        if self._cluster.doubt:
            self._is_current = False
            self._state.copies.stop_pruning()
        elif not self._is_current and self._membership.complete:
            self._is_current = True
            self._membership.stop_awaiting()
            if not self._restarts <= self._cluster.checked_restarts:
                self._cluster.checked_restarts = self._restarts
                self._outbox.save(self._cluster)
            self._state.copies.start_pruning()
            self._retry_waiting()
        if self._is_current:
            self._nodes.drop_unowned()
        self._state.runs.end_orphans(self._allocator.table.leases)
        self._state.generations.start_ready(self._state.runs.all)
        self._allocator.pools.grant()
        self._nodes.send_assignments()
        # A leader that is cut off takes every node for dead. Programs hear of that only once it is written.
        if not self._nodes.unwritten_deaths:
            self._allocator.pools.publish()
