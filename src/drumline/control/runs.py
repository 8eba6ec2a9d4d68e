"""Runs: their generations and commits. Both change one record, so a commit and an abort have one order."""

from collections import Counter
from collections.abc import Callable, Container
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.control import schema
from drumline.control.allocator import Allocator
from drumline.control.archive import Archive
from drumline.control.copies import Copies
from drumline.control.effects import NotYet, Reply, RequestId
from drumline.control.gang_queue import Ticket, misfit
from drumline.control.history import CHECKPOINT_SAVED, EventLog, shortened, summary_of
from drumline.control.jobs import Jobs
from drumline.control.membership import Membership
from drumline.control.outbox import Outbox
from drumline.control.schema import ClusterRecord, JobRecord, RunRecord, number_of
from drumline.control.slots import HeldLease, Machine
from drumline.errors import ClusterUnavailableError, Error, GangRefusedError, ResumeError
from drumline.protocol.control_messages import (
    DATA_TERM,
    DATASET_VERSION_VARIABLE,
    FILES_TERM,
    FINGERPRINT_TERM,
    MISREAD_ADVICE,
    AdmitGang,
    Commit,
    FindCheckpoint,
    GenerationAborted,
    OldRunError,
    OpenRun,
    OtherDataError,
    Placement,
    Run,
    SavedCheckpoint,
    has_raised,
)
from drumline.protocol.types import Artifact, Caller, Lease
from drumline.rpc.frames import FencedError


@dataclass(eq=False, slots=True)
class Standby:
    """A generation that has members and may not commit: it is on trial, or has just been replaced."""

    generation: int
    members: dict[int, HeldLease]
    start: Artifact | None
    ends_at: float

    @property
    def slots(self) -> int:
        return sum(held.slots for held in self.members.values())


@dataclass(eq=False, slots=True)
class GangRun:
    record: RunRecord
    members: dict[int, HeldLease] = field(default_factory=dict)  # By rank, of the live generation.
    nodes: frozenset[str] = frozenset()  # Of the newest generation that this leader has started.
    standby: Standby | None = None
    abort_reason: str = "it was aborted while another controller led"
    resumed: str = field(init=False)  # The run whose checkpoint stands until its own first commit is durable.

    def __post_init__(self) -> None:
        self.resumed = self.record.saved.owner if self.record.saved else self.record.id

    @property
    def owns_checkpoint(self) -> bool:
        return self.record.saved is not None and self.record.saved.owner == self.record.id

    @property
    def trial(self) -> Standby | None:
        return self.standby if self.standby and self.standby.generation > self.record.current else None

    @property
    def slots(self) -> int:
        return sum(held.slots for held in self.members.values()) + (self.standby.slots if self.standby else 0)

    def is_live(self, generation: int) -> bool:
        return self.record.live and generation == self.record.current


class Runs:
    """Owns the runs' records. A run has at most one live generation, and only that one can commit."""

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        cluster: ClusterRecord,
        membership: Membership,
        allocator: Allocator,
        copies: Copies,
        jobs: Jobs,
        archive: Archive,
        records: list[RunRecord],
    ) -> None:
        self._outbox, self._events, self._cluster, self._membership = outbox, events, cluster, membership
        self._table, self._queue, self._copies, self._jobs = allocator.table, allocator.queue, copies, jobs
        self._archive = archive
        self.all = {record.id: GangRun(record) for record in records}
        self._by_job: dict[str, dict[int, GangRun]] = {}
        for gang in self.all.values():
            self._by_job.setdefault(gang.record.job, {})[gang.record.index] = gang
            if gang.record.saved and gang.owns_checkpoint:
                copies.keep(gang.record.saved)
                if gang.record.state != "open":
                    copies.end(gang.record.id)

    def of_job(self, job: str) -> list[GangRun]:
        return list(self._by_job.get(job, {}).values())

    def is_unissued(self, owner: str) -> bool:
        """Whether this is a run's id that these records have not given out yet."""
        return is_run_id(owner) and number_of(owner) > self._cluster.runs

    def get(self, run: str) -> GangRun:
        if run not in self.all:
            raise Error(f"this cluster has no run {run}")
        return self.all[run]

    def checked(self, caller: Caller, run: str) -> GangRun:
        self._jobs.current(caller)
        if (gang := self.get(run)).record.job != caller.job:
            raise FencedError(f"run {run} belongs to job {gang.record.job}")
        return gang

    def reply_run(self, call: RequestId, gang: GangRun) -> None:
        schema.confirm_term(self._outbox, self._cluster)
        record = gang.record
        run = Run(record.id, record.name, record.state, record.generations, None, record.error)
        self._reply_with_saved(call, gang, lambda saved: replace(run, saved=saved))

    def reply_checkpoint(self, call: RequestId, request: FindCheckpoint) -> None:
        schema.confirm_term(self._outbox, self._cluster)
        self._reply_with_saved(call, self.find(request.name, request.without), lambda saved: saved)

    def find(self, name: str, without: Container[str] = ()) -> GangRun | None:
        """The newest run of a name that has a checkpoint, or else the run with that id.

        A run whose code raised may have saved a ruined model, so it yields to an earlier one that finished.
        """
        named = [
            gang
            for gang in reversed(self.all.values())
            if gang.record.name == name and gang.record.saved and gang.record.id not in without
        ]
        while named and self._has_raised(named[0]) and any(g.record.state == "finished" for g in named):
            del named[0]
        return named[0] if named else self.all.get(name)

    def open(self, request: OpenRun) -> GangRun:
        job = self._jobs.current(request.caller).record.id
        if gang := self._by_job.get(job, {}).get(request.index):
            refusal = f"job {job} was started again, and its call to train differs"
            # The program has matched the call, unless an old release began it. Only its rows can differ.
            if _is_old(gang.record, request) or (gang.record.saved and gang.record.state == "open"):
                _check_terms(gang.record, request, refusal, ignored=FILES_TERM)
            if not gang.record.saved and gang.record.terms != request.terms:
                gang.record.terms = request.terms
                schema.save(self._outbox, gang.record)
            return gang
        if request.workers < 1 or request.slots_per_worker < 1:
            raise GangRefusedError("a gang needs at least one worker, and each worker at least one slot")
        resumed = self._to_resume(request).record if request.resume else None
        saved, processor = (resumed.saved, resumed.processor) if resumed else (None, None)
        if reason := misfit(
            request.min_workers or request.workers, request.slots_per_worker, self._membership.could_return()
        ):
            raise GangRefusedError(reason)
        self._cluster.runs += 1
        shape = request.workers, request.slots_per_worker, request.terms
        record = RunRecord(f"r{self._cluster.runs}", job, request.index, request.name, *shape, saved)
        record.processor, record.started_at = processor, self._events.wall_clock()
        gang = self.all[record.id] = self._by_job.setdefault(job, {})[request.index] = GangRun(record)
        schema.save(self._outbox, self._cluster)
        schema.save(self._outbox, record)
        start = f"resumes {saved.owner} at step {saved.step}" if saved else "starts at step 0"
        self._events.add("run opened", record.id, f"{request.name or 'a run'} of job {job} {start}")
        return gang

    def admit(self, call: RequestId, request: AdmitGang) -> None:
        gang = self.checked(request.caller, request.run)
        record = gang.record
        if record.state != "open":
            raise FencedError(f"run {record.id} has {record.state}")
        if record.current <= request.after:
            self.abort(gang, record.current, "its driver asked for a new generation")
        if record.live:
            return self.reply_placement(gang, [call], record.current, gang.members)
        if not (ticket := self._queue.tickets.get(record.id)):
            sizes = request.sizes or (record.workers, record.workers)
            shape = *sizes, record.slots_per_worker, record.generations > 0
            ticket = Ticket(record.id, *shape, self._outbox.now, request, record.processor, gang.nodes)
            if reason := ticket.misfit(self._membership.could_return()):
                raise GangRefusedError(reason)
            self._queue.add(ticket)
        ticket.calls.append(call)

    def grant(self, gang: GangRun, machines: list[Machine], lent: bool) -> tuple[int, dict[int, HeldLease]]:
        """Number a new generation and give it leases, which share the slots of any members on their nodes."""
        record, generation, members = gang.record, gang.record.generations, {}
        record.generations += 1
        schema.save(self._outbox, record)
        shape = self._jobs.running[record.job].record.caller, record.id, record.slots_per_worker
        sharable = Counter(held.machine for held in gang.members.values())
        for rank, machine in enumerate(machines):
            held = members[rank] = self._table.grant(
                machine, self._outbox.now, *shape, "gang", generation, rank
            )
            held.visible = False
            self._table.share(held, sharable[machine] > 0)
            self._table.lend(held, lent)
            sharable[machine] -= 1

        def publish() -> None:
            for held in members.values():
                held.visible = True
                self._table.outdated[held.lease.node] = None

        self._outbox.when_durable(publish)
        return generation, members

    def reply_placement(
        self, gang: GangRun, calls: list[RequestId], generation: int, members: dict[int, HeldLease]
    ) -> None:
        leases = [members[rank].lease for rank in range(len(members))]
        for call in calls:
            self._reply_with_saved(call, gang, lambda saved: Placement(generation, leases, saved))

    def start_ready(self) -> None:
        while ready := self._queue.next_ready():
            self._start(*ready)

    def refuse_overdue(self) -> None:
        for ticket, reason in self._queue.overdue():
            self._leave_queue(ticket.run, GangRefusedError(reason))
            self._events.add("gang refused", ticket.run, reason)

    def abort(self, gang: GangRun, generation: int, reason: str) -> None:
        if gang.standby and gang.standby.generation == generation:
            self._end_standby(gang, reason)
        if not gang.is_live(generation):
            return
        for held in gang.members.values():
            held.machine.abort_reasons[held.lease.id] = reason
        self._end_generation(gang)
        gang.abort_reason = reason
        self._queue.keep_place(gang.record.id)
        self._events.add("generation aborted", gang.record.id, f"generation {generation}: {reason}")
        self._tell_aborted(gang)

    def commit(self, call: RequestId, request: Commit) -> None:
        artifact = request.artifact
        gang = self.checked(request.caller, artifact.owner)
        record, last = gang.record, gang.record.saved
        if artifact != last:
            if not gang.is_live(artifact.generation):
                raise FencedError(f"generation {artifact.generation} of run {record.id} is over")
            if not (last and gang.owns_checkpoint and artifact.order <= last.order):  # Else it came late.
                self._record_commit(gang, request)
        self._outbox.when_durable(lambda: self._copies.reply_when_saved(record.id, call))

    def fail(self, gang: GangRun, error: str, cancelled: bool = False) -> None:
        if gang.record.state == "open":
            gang.record.state, gang.record.error = "failed", shortened(error)
            gang.record.cancelled = cancelled
            self._close(gang, summary_of(error))

    def finish_unchanged(self, gang: GangRun) -> None:
        """End a run that saved nothing: a plain group, or one whose resumed checkpoint stays its result."""
        record = gang.record
        if record.saved and not record.saved.final:
            raise Error(f"run {record.id} did not resume a finished run")
        if record.state == "open":
            record.state = "finished"
            self._close(gang, f"with nothing to add to {record.saved.owner}" if record.saved else "released")

    def delete_checkpoint(self, run: str) -> None:
        gang = self.get(run)
        users = [
            other for other in self.all.values() if other.record.saved and other.record.saved.owner == run
        ]
        for user in [gang, *users]:
            if user.record.state == "open":
                raise Error(f"run {user.record.id} is still going, and needs that checkpoint")
        for user in dict.fromkeys([*users, gang]):
            user.record.saved, user.record.deleted = None, True
            schema.save(self._outbox, user.record)
            if user.record.job not in self._jobs.all:
                self._forget(user)
        self._events.add("checkpoint deleted", run, gang.record.name or "")
        self._outbox.when_durable(lambda: self._copies.drop(run))

    def adopt(self, lease: Lease) -> None:
        """Take over a member's lease that an earlier leader granted."""
        if (gang := self.all.get(lease.pool)) and gang.is_live(lease.generation):
            gang.members[lease.rank] = self._table.add(lease, self._outbox.now)

    def finish_rebuilding(self) -> None:
        """Every node has reported or is dead. Whole gangs carry on, and the rest start again."""
        for gang in self.all.values():
            record = gang.record
            if record.job not in self._jobs.running:
                self.fail(gang, f"job {record.job} has ended")
            elif len(gang.members) < record.size:
                self.abort(gang, record.current, "a member was lost while no controller led")

    def driver_attached(self, job: str) -> None:
        for gang in self.of_job(job):
            if gang.record.state == "open" and gang.record.generations and not gang.record.live:
                self._tell_aborted(gang)

    def attempt_over(self, job: JobRecord, reason: str) -> None:
        for gang in self.of_job(job.id):
            if job.state != "running":
                self.fail(gang, reason, cancelled=job.state == "cancelled")
            elif gang.record.state == "open":
                self._leave_queue(gang.record.id, FencedError(reason))
                self.abort(gang, gang.record.current, reason)

    def forget_job(self, job: str) -> None:
        self._archive.forget_job(job)
        for gang in self.of_job(job):
            if not gang.owns_checkpoint:
                self._forget(gang)

    def _has_raised(self, gang: GangRun) -> bool:
        """Of the run that saved this run's checkpoint."""
        owner = self.all.get(gang.record.saved.owner, gang) if gang.record.saved else gang
        return has_raised(owner.record.error)

    def _to_resume(self, request: OpenRun) -> GangRun:
        if request.name is None:
            raise ResumeError("resume=True needs the name of the run to continue")
        for gang in self.all.values():
            if gang.record.name == request.name and gang.record.state == "open":
                job = self._jobs.running[gang.record.job]
                if job.driver is None and not job.record.program:
                    raise NotYet  # Its program may have gone while no controller led.
                raise ResumeError(f"{request.name!r} is still running, in job {gang.record.job}")
        trained = (
            gang
            for gang in reversed(self.all.values())
            if gang.record.name == request.name and gang.record.generations and not gang.record.deleted
        )
        if not (found := next(trained, None)):
            raise ResumeError(f"there is no saved checkpoint named {request.name!r} to resume")
        if not found.record.saved:  # Going back to an older run would pass its model off as this one's.
            raise ResumeError(f"the newest run named {request.name!r} ended before it saved a checkpoint")
        _check_terms(found.record, request, f"cannot resume {request.name!r}", ignored="workers")
        return found

    def _start(self, ticket: Ticket, machines: list[Machine]) -> None:
        gang = self.all[ticket.run]
        record = gang.record
        record.live, record.running = True, None
        record.members = len(machines) if len(machines) != record.workers else None
        gang.nodes = frozenset(machine.info.id for machine in machines)
        kinds = {self._membership.measurements.processors[node] for node in gang.nodes}
        if record.processor is None and len(kinds) == 1:
            record.processor = kinds.pop()
        generation, gang.members = self.grant(gang, machines, ticket.request.lent)
        step = record.saved.step if record.saved else 0
        where = f"{len(machines)} members on {len(gang.nodes)} nodes"
        self._events.add(
            "generation started", record.id, f"generation {generation} from step {step}: {where}"
        )
        self.reply_placement(gang, ticket.calls, generation, gang.members)

    def _reply_with_saved(
        self, call: RequestId, gang: GangRun | None, build: Callable[[SavedCheckpoint | None], object]
    ) -> None:
        artifact = gang.record.saved if gang else None

        def reply() -> None:  # An artifact's holders are known only once its commit is durable.
            saved = SavedCheckpoint(artifact, self._copies.holders(artifact)) if artifact else None
            self._outbox.at_once(Reply(call, build(saved)))

        self._outbox.when_durable(reply)

    def _record_commit(self, gang: GangRun, request: Commit) -> None:
        record, artifact = gang.record, request.artifact
        if record.saved and artifact.step < record.saved.step:
            raise Error(
                f"run {record.id} cannot save step {artifact.step}: step {record.saved.step} is saved"
            )
        if not self._copies.are_enough(request.holders):
            # Recording it would give up a checkpoint that has two copies for one that has not.
            raise ClusterUnavailableError(
                f"the checkpoint of step {artifact.step} is on too few live machines"
            )
        self._archive.store_run(record.id, has_ended=False)
        record.saved = artifact
        if artifact.final:  # One write both saves the result and ends the run.
            record.state, record.live = "finished", False
        schema.save(self._outbox, record)

        def announce() -> None:
            self._membership.saved_revision = self._outbox.revision
            self._copies.keep(artifact, request.holders)

        self._outbox.when_durable(announce)
        self._events.add(
            CHECKPOINT_SAVED, record.id, f"step {artifact.step}, on {', '.join(request.holders)}"
        )
        self._jobs.note_checkpoint(self._jobs.running[record.job])
        if artifact.final:
            self._close(gang, f"at step {artifact.step}")

    def _close(self, gang: GangRun, summary: str) -> None:
        record = gang.record
        record.ended_at = self._events.wall_clock()
        self._archive.store_run(record.id, has_ended=True)
        self._end_generation(gang)
        self._leave_queue(record.id, FencedError(f"run {record.id} has {record.state}"))
        self._events.add("run cancelled" if record.cancelled else f"run {record.state}", record.id, summary)
        self._outbox.when_durable(lambda: self._copies.end(record.id))

    def _end_standby(self, gang: GangRun, reason: str) -> None:
        if trial := gang.trial:
            self._events.add("trial ended", gang.record.id, f"generation {trial.generation}: {reason}")
            self._notify_driver(gang, GenerationAborted(gang.record.id, trial.generation, reason))
        for held in gang.standby.members.values() if gang.standby else ():
            held.machine.abort_reasons[held.lease.id] = reason
            self._table.remove(held)
        gang.standby = None
        for held in gang.members.values():
            self._table.share(held, False)

    def _end_generation(self, gang: GangRun) -> None:
        self._end_standby(gang, "the running generation has ended")
        gang.record.live = False
        schema.save(self._outbox, gang.record)
        for held in gang.members.values():
            self._table.remove(held)
        gang.members.clear()

    def _leave_queue(self, run: str, error: Error) -> None:
        if ticket := self._queue.remove(run):
            for call in ticket.calls:
                self._outbox.refuse(call, error)

    def _tell_aborted(self, gang: GangRun) -> None:
        self._notify_driver(gang, GenerationAborted(gang.record.id, gang.record.current, gang.abort_reason))

    def _notify_driver(self, gang: GangRun, notice: GenerationAborted) -> None:
        if (job := self._jobs.running.get(gang.record.job)) and job.driver is not None:
            self._outbox.notify(job.driver, notice)

    def _forget(self, gang: GangRun) -> None:
        record = gang.record
        self._archive.forget_run(record.id)
        schema.delete(self._outbox, record)
        del self.all[record.id], self._by_job[record.job][record.index]
        if not self._by_job[record.job]:
            del self._by_job[record.job]


def is_run_id(owner: str) -> bool:
    return owner.startswith("r") and owner[1:].isdecimal()


def _is_old(record: RunRecord, request: OpenRun) -> bool:
    return FINGERPRINT_TERM in request.terms and FINGERPRINT_TERM not in record.terms


def _check_terms(record: RunRecord, request: OpenRun, refusal: str, ignored: str | None = None) -> None:
    terms = request.old_terms if _is_old(record, request) else request.terms
    if terms is None:
        raise OldRunError(f"run {record.id} has the terms of an earlier release")
    before = {"workers": str(record.workers)} | record.terms
    after = {"workers": str(request.workers)} | terms
    changed = [name for name in before | after if name != ignored and before.get(name) != after.get(name)]
    changes = "; ".join(f"{name} was {before.get(name)} and is now {after.get(name)}" for name in changed)
    if DATA_TERM in changed or FILES_TERM in changed:
        changes += (
            ". If Drumline 0.1.0 began the run, and the program builds its data from the results of earlier "
            f"queries, run it with {DATASET_VERSION_VARIABLE}=1, and if 0.2.0 did, with 2"
        )
        if _is_old(record, request):
            changes += f". {MISREAD_ADVICE}"
    if changed:
        raise (OtherDataError if DATA_TERM in changed else ResumeError)(f"{refusal}: {changes}")
