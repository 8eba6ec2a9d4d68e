"""The controller's dealings with nodes: registration, their reports, their deaths and their orders."""

from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from drumline.control.machine import staleness
from drumline.control.machine.effects import EndProcesses, HangUp, Notify, Order, RequestId
from drumline.control.machine.schema import is_run_id
from drumline.control.machine.state import ClusterState
from drumline.control.nodes.membership import MemberNode
from drumline.control.runs.old_holders import line_of, line_of_job
from drumline.control.scheduling.slots import HeldLease, Machine
from drumline.errors import ClusterUnavailableError
from drumline.protocol import control_messages as messages
from drumline.protocol.control_messages import HeldCopy, NodesChanged, NotLeaderError, Register
from drumline.protocol.health_messages import NodesQuiet
from drumline.protocol.insight_messages import NoteOutput, NoteStacks
from drumline.protocol.kept_messages import is_kept
from drumline.protocol.node_messages import Assign, UnnotedCopies

NODES_TOLD_PER_TICK = 100
SPLIT_LOOK_S = 0.25  # Outlasts the time until the next review.
STUCK = "its work waits for a disk that does not answer"


class NodeService:
    """Owns the handlers for nodes' requests, and sends each node its leases and drivers when they change.

    A node gets orders only once its incarnation is durable. One that knows of a commit that the records
    lack marks them as stale, and is refused.
    `retry_waiting` is called when a held request may have an answer.
    """

    def __init__(self, state: ClusterState, retry_waiting: Callable[[], None]) -> None:
        self._state, self._outbox, self._retry_waiting = state, state.outbox, retry_waiting
        self._membership, self._allocator, self._copies = state.membership, state.allocator, state.copies
        self._cluster, self._jobs, self._runs = state.cluster, state.jobs, state.runs
        self.handlers: dict[type, Callable[[MemberNode, Any], None]] = {
            UnnotedCopies: self._unnoted_copies,
            NoteOutput: self._note_output,
            NoteStacks: lambda _, note: state.jobs.note_stacks(note),
            messages.LeaseEnded: self._lease_ended,
            messages.DriverEnded: lambda _, request: state.jobs.driver_ended(request),
            messages.CopyLost: lambda node, request: state.copies.copy_lost(node.info.id, request.artifact),
        }
        self.unwritten_deaths: list[str] = []
        self._quiet: list[str] = []  # As programs were last told.
        self._unowned: list[tuple[MemberNode, HeldCopy]] = []
        self._uninformed: list[str] = []
        self._old_holders = state.generations.old_holders
        if until := self._membership.ward_leases.silent_until:  # The records do not say whose they were.
            self._old_holders.hold_back(self._all_lines(), until)

    def register(self, call: RequestId, request: Register) -> None:
        membership, id = self._membership, request.node.id
        if member := membership.by_peer.get(call.peer):
            return self._outbox.reply(call, member.info.incarnation)
        holder = membership.live.get(id)
        if (
            holder
            and request.node.address != holder.info.address
            and 0 < request.node.incarnation < holder.info.incarnation
        ):
            where = f"at {holder.info.address}, which took it while this one was away"
            raise ClusterUnavailableError(f"another node has the id {id}, {where}. Stop one of the two")
        self._check_records(request)
        self._state.confirming.node_reported(request.copies)
        is_continuing = membership.is_continuing(request.node)
        if previous := membership.live.get(id):
            self._outbox.at_once(HangUp(previous.peer))
        if not is_continuing and (previous or id in membership.expected):
            was_stopped = request.was_stopped and not previous
            cause = "it was shut down before this leader began" if was_stopped else "it has started again"
            self.node_died(id, cause, was_stopped)
        if not is_continuing:
            if membership.does_without(id, request.ailments):
                raise ClusterUnavailableError(f"node {id} is kept out while {STUCK}")
            self._jobs.check_newcomer(id, request.versions)
            if (former := membership.former_id(request)) and former in membership.expected:
                self.node_died(former, "it has started again under another id")
        info = request.node if is_continuing else membership.join(request)
        member = membership.connect(info, call.peer, request.processor)
        membership.note_ailments(member, request.ailments)
        self._outbox.reply(call, info.incarnation)
        if not is_continuing:
            self._jobs.tell_all(NodesChanged([info], []))
        self._outbox.when_durable(lambda: self._accept_report(member, request, is_continuing))

    def give_up(self, id: str, cause: str) -> None:
        """On a node that may still run."""
        self.hold_successors_back(id)
        self.node_died(id, cause, ends_processes=True)  # On a lone host, tasks have no lease.

    def tell_of_quiet(self) -> None:
        if (quiet := self._membership.quiet()) != self._quiet:
            self._quiet = quiet
            self._jobs.tell_all(NodesQuiet(quiet))

    def give_up_stuck(self) -> None:
        """An actor's state cannot be made again, so its node gets as long as a dead one has to return."""
        for id in self._membership.stuck():
            machine = self._allocator.table.machines.get(id)
            leases = [held.lease for held in machine.leases.values()] if machine else []
            is_young = self._outbox.now - self._membership.live[id].health.unstuck_at < messages.NODE_RETURN_S
            if not (is_young and any(lease.kind == "actor" or lease.in_group for lease in leases)):
                self.give_up(id, STUCK)

    def hold_successors_back(self, id: str) -> None:
        """It may be paused or cut off, so what takes over from its processes waits until those have ended."""
        quiet_at = self._membership.quiet_at(id)
        self._membership.ward_leases.note_silent(id, quiet_at)
        self._old_holders.note_silent(id, quiet_at)
        if not (machine := self._allocator.table.machines.get(id)):  # It never told this leader what it runs.
            self._old_holders.hold_back(self._all_lines(), quiet_at)
        leased = {held.lease.caller.job for held in machine.leases.values()} if machine else set()
        jobs = [
            job.record
            for job in self._jobs.running.values()
            if id == job.record.node or job.record.id in leased
        ]
        self._old_holders.hold_back(map(line_of_job, jobs), quiet_at)
        if not machine or machine.leases or jobs or self._old_holders.is_awaited(id):
            self._membership.doubt_silence(id, quiet_at)

    def review_splits(self) -> None:
        """Call it as time passes, before anything is started."""
        splits = self._membership.splits
        splits.review(self._membership.heard_since)
        if splits.may_be_at_work:
            self._old_holders.hold_back(self._all_lines(), self._outbox.now + SPLIT_LOOK_S, may_prepare=False)

    def _all_lines(self) -> set[str]:
        runs = (line_of(gang.record) for gang in self._runs.all.values())
        return {*runs, *(line_of_job(job.record) for job in self._jobs.all.values())}

    def node_died(self, id: str, cause: str, was_stopped: bool = False, ends_processes: bool = False) -> None:
        self._membership.declare_dead(id, cause, was_stopped)
        if ends_processes:  # Before anyone hears of it, and never by a leader that has been replaced.
            record = self._membership.records[id]
            self._outbox.when_durable(partial(self._outbox.at_once, EndProcesses(record.dir, record.pid)))
        self.unwritten_deaths.append(id)
        self._outbox.when_durable(self.unwritten_deaths.pop)
        self._jobs.tell_all(NodesChanged([], [id]))
        self._copies.node_died(id)
        if machine := self._allocator.table.machines.get(id):
            self._end_leases(machine, f"was lost with its node: {cause}", lambda held: True)
            self._allocator.remove_machine(machine)
        self._old_holders.note_obeyed(id)
        self._jobs.node_died(id)

    def drop_unowned(self) -> None:
        """Have nodes delete what ended or was deleted while they were away."""
        unowned, self._unowned = self._unowned, []
        for member, copy in unowned:
            owner = copy.artifact.run
            if gang := self._runs.all.get(owner):
                is_over = gang.record.state != "open" and not gang.owns_checkpoint
            elif is_run_id(owner):
                is_over = self._runs.is_deleted(owner)
            elif is_kept(copy.artifact):
                is_over = self._state.kept.is_abandoned(copy.artifact)
            else:
                is_over = self._jobs.is_abandoned(owner, noted=copy.revision is not None)
            if is_over:
                self._outbox.when_durable(partial(self._copies.drop_on, member, owner))

    def send_assignments(self) -> None:
        table, jobs = self._allocator.table, self._jobs
        if not (table.outdated or jobs.outdated):
            return
        table.version += 1
        attempts = dict(jobs.attempts)
        for id in table.outdated | jobs.outdated:
            if (machine := table.machines.get(id)) and (member := self._membership.live[id]).is_ready:
                leases = [held.lease for held in machine.leases.values() if held.visible]
                drivers, reasons, machine.abort_reasons = jobs.orders_for(id), machine.abort_reasons, {}
                assign = Assign(self._state.term, table.version, leases, drivers, attempts, reasons)
                self._outbox.at_once((Order if id in table.to_ask else Notify)(member.peer, assign))
        table.outdated.clear()
        table.to_ask.clear()
        jobs.outdated.clear()

    def spread_attempts(self) -> None:
        """Every node must hear when a job starts or ends, but not at once, and not once for each job."""
        table = self._allocator.table
        if self._jobs.attempts_changed and not self._uninformed:
            self._jobs.attempts_changed, self._uninformed = False, list(table.machines)
        table.outdated |= dict.fromkeys(self._uninformed[-NODES_TOLD_PER_TICK:])
        del self._uninformed[-NODES_TOLD_PER_TICK:]

    def _check_records(self, report: Register) -> None:
        state, id = self._state, report.node.id
        is_given_up = staleness.is_given_up(report, state)
        # Then only that node is refused.
        is_in_use = (self._cluster.jobs or self._cluster.runs) and self._membership.records
        if (is_in_use or is_given_up) and report.cluster not in (None, self._cluster.id):
            if held := staleness.copy_past_backup(report, state):
                staleness.doubt_records(
                    f"they are from the backup, and node {id} of the old cluster {held}", state
                )
            raise ClusterUnavailableError(f"the folder of node {id} belongs to another cluster")
        if not is_given_up and (proof := staleness.newer_commit(report, state)):
            self._condemn(report, proof)
        if held := staleness.newer_copy(report, state) or staleness.foreign_copy(report, state):
            if not is_given_up:
                staleness.doubt_records(f"node {id} knows more than they do, as {held}", state)
            raise ClusterUnavailableError(
                f"node {id} is kept out, as {held}, which the controller's records lack. Take what you need "
                "from its folder with `drumline checkpoints salvage`, and start it with an empty one"
            )
        is_ahead = report.highest_term > state.term
        staleness.catch_up(report, state)
        if is_ahead:
            raise NotLeaderError("the controller has moved on to a higher term")

    def _condemn(self, report: Register, proof: str) -> NoReturn:
        # If this leader has merely been replaced, the write below fails and the refusal is never sent.
        verdict = staleness.condemn(report.node.id, proof, self._state)
        self._retry_waiting()
        raise NotLeaderError(verdict)

    def _accept_report(self, member: MemberNode, report: Register, is_continuing: bool) -> None:
        """The node now knows its incarnation. Learn its leases and copies, and start giving it orders."""
        id, table = member.info.id, self._allocator.table
        if self._membership.live.get(id) is not member or self._cluster.stale:
            return
        if machine := table.machines.get(id):
            machine.asked_at = None
            reported = {lease.id for lease in report.leases}
            self._end_leases(machine, "ended", lambda held: held.visible and held.lease.id not in reported)
        else:
            self._allocator.set_draining(table.add_machine(member.info), id in self._membership.draining)
            for lease in report.leases if is_continuing else ():
                if self._jobs.is_current(lease.caller) and lease.kind != "gang":
                    self._allocator.pools.adopt(lease)
                elif self._jobs.is_current(lease.caller) and (gang := self._runs.all.get(lease.pool)):
                    self._state.generations.adopt(gang, lease)
        table.outdated[id] = None
        self._old_holders.note_report(id, report.leases)
        for caller in {*report.drivers, *(lease.caller for lease in report.leases)}:
            if not self._jobs.is_current(caller) and (job := self._jobs.all.get(caller.job)):
                self._old_holders.note_attempt_over(line_of_job(job.record), [id])
        self._unowned += [(member, copy) for copy in self._copies.node_reported(member, report.copies)]
        self._membership.mark_ready(member)
        self._retry_waiting()

    def _unnoted_copies(self, member: MemberNode, request: UnnotedCopies) -> None:
        artifacts = request.artifacts + self._copies.doubted(member, request.doubted)
        if unsaved := list(filter(self._runs.is_never_saved, artifacts)):
            self._outbox.when_durable(partial(self._copies.drop_unsound, member, unsaved))
        copies = [HeldCopy(artifact, None) for artifact in artifacts]
        self._unowned += [(member, copy) for copy in self._copies.found(member, copies)]

    def _note_output(self, _: MemberNode, note: NoteOutput) -> None:
        if note.caller.job in self._jobs.all:
            self._state.logs.note(note)

    def _lease_ended(self, member: MemberNode, request: messages.LeaseEnded) -> None:
        if request.ailments:
            self._membership.note_ailments(member, request.ailments)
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
            self._state.generations.end_lease(self._runs.all[lease.pool], held, reason)
        else:
            self._allocator.pools.end(held)
