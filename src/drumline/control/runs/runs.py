"""Runs and their commits. A commit and an abort change one record, so they have one order."""

from collections.abc import Callable, Collection, Container
from functools import partial

from msgspec.structs import replace

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.effects import RequestId
from drumline.control.machine.history import EventLog, shortened, summary_of
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import ForgottenRecord, JobRecord, RunRecord, is_run_id, number_of
from drumline.control.nodes.membership import Membership
from drumline.control.runs import resuming
from drumline.control.runs.archive import Archive
from drumline.control.runs.copies import Copies
from drumline.control.runs.generations import GangRun, Generations
from drumline.control.runs.index import RunIndex
from drumline.control.scheduling.gang_queue import misfit
from drumline.errors import Error, GangRefusedError
from drumline.protocol.control_messages import (
    Commit,
    FindCheckpoint,
    NotRecordedError,
    OpenRun,
    Run,
    StoreFileNotes,
    StoreSummaries,
)
from drumline.protocol.needs import Need
from drumline.protocol.status_messages import GangProgress
from drumline.protocol.types import Artifact, Caller
from drumline.rpc.frames import FencedError


class Runs:
    """Owns the runs' records. Only a run's live generation can commit, and a confirmed step stands."""

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        membership: Membership,
        generations: Generations,
        copies: Copies,
        jobs: Jobs,
        archive: Archive,
        records: list[RunRecord],
        forgotten: ForgottenRecord,
    ) -> None:
        self._outbox, self._events, self._membership = outbox, events, membership
        self._cluster, self._forgotten = outbox.cluster, forgotten
        self._generations, self._copies, self._jobs, self._archive = generations, copies, jobs, archive
        self.is_reading: Callable[[], bool] = lambda: False  # Another cluster may be numbering runs.
        self.all = RunIndex(records)
        outbox.on_run = self.all.note
        self._of_workers = [gang for gang in self.all.values() if gang.record.opener]
        self._last_rank = max((record.ranked_at for record in records), default=0.0)
        self._by_job: dict[str, dict[int, GangRun]] = {}
        for gang in self.all.values():
            self._by_job.setdefault(gang.record.job, {})[gang.record.index] = gang
            if gang.record.saved and gang.owns_checkpoint:
                copies.keep(gang.record.saved)
                if gang.record.state != "open":
                    copies.end(gang.record.id)

    def of_job(self, job: str) -> list[GangRun]:
        return list(self._by_job.get(job, {}).values())

    def of_call(self, job: str, index: int) -> GangRun | None:
        return self._by_job.get(job, {}).get(index)

    def with_children(self, job: str) -> list[GangRun]:
        """Its own runs, and those that its child processes began."""
        return list(dict.fromkeys([*self.of_job(job), *self.all.children_of(job)]))

    def has_group(self, job: str) -> bool:
        return any(gang.record.live and gang.record.is_group for gang in self.of_job(job))

    def is_unissued(self, owner: str) -> bool:
        """Whether this is a run's id that these records have not given out yet."""
        return is_run_id(owner) and number_of(owner) > (self._cluster.doubt or self._cluster).runs

    def is_deleted(self, run: str) -> bool:
        """Whether the records say so. That they lack a run does not."""
        return self.all[run].record.deleted if run in self.all else self._forgotten.has(number_of(run))

    def is_never_saved(self, artifact: Artifact) -> bool:
        """Whether its generation is over, and did not commit it."""
        if not (gang := self.all.get(artifact.run)) or gang.is_live(artifact.generation):
            return False
        saved = gang.record.saved if gang.owns_checkpoint else None
        return artifact.generation < gang.record.generations and (not saved or artifact.order > saved.order)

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
        self._outbox.confirm_term()
        record = gang.record
        run = Run(
            record.id, record.name, record.state, record.generations, None, record.error, cause=record.cause
        )
        if restored := self.all.get(gang.checkpoint_owner, gang).record.restored:
            run = replace(run, backed_up_at=restored.copied_at)
        run = replace(run, lives=self._lives_before(gang))
        self._generations.reply_with_saved(call, gang, lambda saved: replace(run, saved=saved))

    def _kin_of(self, gang: GangRun) -> list[GangRun]:
        """The runs that may have trained past its checkpoint."""
        if gang.record.saved and not gang.owns_checkpoint:
            return self.sharing(gang.checkpoint_owner)
        return [gang]

    def _lives_before(self, gang: GangRun) -> tuple[tuple[float, float | None], ...]:
        """A backup does not know when its run ended."""
        return tuple(
            (record.started_at or 0, None if record.restored else record.ended_at)
            for record in (each.record for each in self._kin_of(gang))
            if record.generations or record.restored
        )

    def reply_checkpoint(self, call: RequestId, request: FindCheckpoint) -> None:
        self._outbox.confirm_term()
        gang = resuming.find(self.all, request)
        self._generations.reply_with_saved(call, gang, lambda saved: saved)

    def open(self, request: OpenRun) -> GangRun:
        job = self._jobs.current(request.caller).record.id
        if (gang := self.of_call(job, request.index)) and gang.record.may_reopen:
            self._reopen(gang)
        if gang := self.of_call(job, request.index):
            resuming.check_reopening(gang.record, request)
            if gang.record.memory != request.memory and not gang.record.live:
                gang.record.slots_per_worker, gang.record.memory = self._need_of(request)
                self._outbox.save(gang.record)
                self._generations.leave_queue(gang.record.id, FencedError("its memory has changed"))
            given = request.terms, request.params
            if not gang.record.saved and (gang.record.terms, gang.record.params) != given:
                gang.record.terms, gang.record.params = given
                self._outbox.save(gang.record)
            return gang
        resumed = self.check_new(request)
        saved, processor = (resumed.saved, resumed.processor) if resumed else (None, None)
        need = self._need_of(request)
        shape = request.workers, need.slots, request.terms
        record = RunRecord(self._new_id(request), job, request.index, request.name, *shape, saved)
        record.memory, record.slots_asked = need.memory, request.slots_per_worker
        record.processor, record.started_at = processor, self._events.wall_clock()
        self._rank(record)
        gang = self.all[record.id] = self._by_job.setdefault(job, {})[request.index] = GangRun(record)
        record.parent = request.parent
        record.is_group, record.params = request.is_group, request.params
        if request.opener:
            record.opener = request.opener
            self._of_workers.append(gang)
        self._outbox.save(self._cluster)
        self._outbox.save(record)
        start = f"resumes {saved.owner} at step {saved.step}" if saved else "starts at step 0"
        self._events.add("run opened", record.id, f"{request.name or 'a run'} of job {job} {start}")
        return gang

    def check_new(self, request: OpenRun) -> RunRecord | None:
        """Raises if no run could begin. Returns the one that it would resume."""
        if request.workers < 1 or request.slots_per_worker < 1:
            raise GangRefusedError("a gang needs at least one worker, and each worker at least one slot")
        resumed = resuming.to_resume(self.all, self._jobs, request) if request.resume else None
        fewest = request.min_workers or request.workers
        if reason := misfit(fewest, self._need_of(request), self._membership.could_return()):
            raise GangRefusedError(reason)
        return resumed

    def _new_id(self, request: OpenRun) -> str:
        if request.is_group and self.is_reading():
            self._cluster.groups += 1
            return f"g{self._cluster.groups}"
        self._cluster.runs += 1
        return f"r{self._cluster.runs}"

    def _need_of(self, request: OpenRun) -> Need:
        asked = Need(request.slots_per_worker, request.memory)
        return asked._replace(slots=asked.slots_everywhere(self._membership.could_return()))

    def note_returned(self, gang: GangRun) -> None:
        """It passes its own job's other runs of the name, but no run that another job saved after those."""
        record = gang.record
        named = resuming.oldest_first(
            each for each in self.of_job(record.job) if each.record.name == record.name
        )
        if named[-1] is not gang and not self._is_passed_at_rank_0(named[-1].record):
            record.ranked_at = record.returned_rank = named[-1].record.ranked_at + 1e-5
            self._outbox.save(record)

    def _is_passed_at_rank_0(self, record: RunRecord) -> bool:
        """Release 0.4.0 ordered runs by their ids, so no rank lies between one of those and a later one."""
        return not record.ranked_at and any(
            (each.name, each.state, each.ranked_at) == (record.name, "finished", 0)
            and number_of(each.id) > number_of(record.id)
            for each in (gang.record for gang in self.all.named(record.name))
        )

    def follow_rank(self, record: RunRecord, ranked_at: float) -> None:
        """Of an adopted run, to which a retry has gone back on the cluster that wrote it."""
        if ranked_at > record.ranked_at:
            record.ranked_at, self._last_rank = ranked_at, max(self._last_rank, ranked_at)
            self._outbox.save(record)

    def next_rank(self, above: float = 0) -> float:
        """Higher than all before it, even if the clock has gone back."""
        self._last_rank = max(self._events.wall_clock(), max(self._last_rank, above) + 1e-3)
        return self._last_rank

    def _rank(self, record: RunRecord) -> None:
        """Make it the newest of its name."""
        record.ranked_at = self.next_rank()

    def adopt(self, record: RunRecord, outcome: GangProgress) -> None:
        """Take in an ended run from the backup. No node holds its checkpoint yet."""
        self._archive.note_progress(outcome, has_ended=True)
        self._last_rank = max(self._last_rank, record.ranked_at)
        self.all[record.id] = self._by_job.setdefault(record.job, {})[record.index] = GangRun(record)
        self._outbox.save(record)
        if record.saved:
            self._copies.keep(record.saved)

    def give_to_job(self, record: RunRecord, job: str, index: int) -> None:
        """The job of an adopted run has been adopted too."""
        gang = self.all.setdefault(record.id, GangRun(record))
        if self.of_call(record.job, record.index) is gang:
            del self._by_job[record.job][record.index]
        record.job, record.index = job, index
        self._by_job.setdefault(job, {})[index] = gang

    def commit(self, call: RequestId, request: Commit) -> None:
        artifact = request.artifact
        gang = self.checked(request.caller, artifact.owner)
        record, last = gang.record, gang.record.saved
        self._membership.note_full(request.full)
        if artifact != last:
            if not gang.is_live(artifact.generation):
                raise FencedError(f"generation {artifact.generation} of run {record.id} is over")
            if not (last and gang.owns_checkpoint and artifact.order <= last.order):  # Else it came late.
                self._record_commit(gang, request)
        self._outbox.when_durable(lambda: self._copies.reply_when_saved(record.id, call))

    def store_summaries(self, request: StoreSummaries) -> None:
        if self.checked(request.caller, request.run).record.saved == request.artifact:
            self._archive.store_summaries(request.artifact.owner, request.summaries)

    def store_file_notes(self, request: StoreFileNotes) -> None:
        if self.checked(request.caller, request.run).record.state == "open":
            self._archive.store_file_notes(request.run, request.page, request.notes)

    def file_notes(self, gang: GangRun) -> tuple[list[bytes], list[bytes]]:
        others = (each.record.id for each in self._kin_of(gang) if each is not gang)
        inherited = [page for run in others for page in self._archive.file_notes(run)]
        return self._archive.file_notes(gang.record.id), inherited

    def fail(self, gang: GangRun, error: str, cancelled: bool = False, cause: bytes | None = None) -> None:
        if gang.record.state == "open":
            gang.record.state, gang.record.error = "failed", shortened(error)
            gang.record.cancelled, gang.record.cause = cancelled, cause
            self._close(gang, summary_of(error))

    def finish_unchanged(self, gang: GangRun) -> None:
        """End a run that saved nothing: a plain group, or one whose resumed checkpoint stays its result."""
        record = gang.record
        if record.saved and not record.saved.final:
            raise Error(f"run {record.id} did not resume a finished run")
        if record.state == "open":
            record.state = "finished"
            self._close(gang, f"with nothing to add to {record.saved.owner}" if record.saved else "released")

    def unfinish(self, gang: GangRun, reason: str) -> None:
        """Its final commit has been withdrawn."""
        record = gang.record
        record.state, record.ended_at, gang.abort_reason = "open", None, reason
        if record.job not in self._jobs.running:
            return self.fail(gang, reason)
        self._archive.store_run(record.id, has_ended=False)
        if record.opener:
            self._of_workers.append(gang)

    def sharing(self, run: str) -> list[GangRun]:
        """Those whose checkpoint is this run's."""
        owner = self.all.get(run)  # Only a run of its name can have resumed it.
        kin = (self.all.named(owner.record.name) or [owner]) if owner else self.all.values()
        return [gang for gang in kin if gang.checkpoint_owner == run]

    def go_back(
        self, older: Artifact, holders: list[str], volumes: list[list[str]], summaries: bytes
    ) -> None:
        """On an operator's word. A holder of the lost checkpoint may still return, and is then ignored."""
        owner = self.all[older.owner].record
        assert owner.saved
        reason = (
            f"its checkpoint of step {owner.saved.step} was given up for the backup's of step {older.step}"
        )
        owner.withdrawn += range(older.generation, owner.saved.generation + 1)
        for record in (gang.record for gang in self.sharing(owner.id)):
            record.settle_on(older)
            if record.state == "finished":
                record.state, record.error = "failed", reason
            self._outbox.save(record)
        self._archive.store_summaries(owner.id, summaries)
        self._archive.go_back(owner.id, older.step)
        self._events.add("run restored", owner.id, reason)
        self._outbox.when_durable(partial(self._copies.keep, older, holders, volumes))
        self._outbox.when_durable(partial(self._copies.end, owner.id))

    def delete_checkpoint(self, run: str, with_users: bool = False) -> None:
        gang = self.get(run)
        users = self.sharing(run)
        for user in [gang, *users]:
            if user.record.state == "open":
                raise Error(f"run {user.record.id} is still going, and needs that checkpoint")
        if not with_users and (others := " ".join(user.record.id for user in users if user is not gang)):
            raise Error(
                f"the checkpoint of {run} is also that of {others}, which resumed it and saved no other. "
                f"To give them all up: drumline checkpoints delete {run} {others}"
            )
        for user in dict.fromkeys([*users, gang]):
            self._lose_checkpoint(user)
        self._archive.store_summaries(run, b"")
        self._events.add("checkpoint deleted", run, gang.record.name or "")
        self._outbox.when_durable(lambda: self._copies.drop(run))

    def finish_rebuilding(self) -> None:
        """Every node has reported or is dead. Whole gangs carry on, and the rest start again."""
        for gang in self.all.values():
            record = gang.record
            if record.job not in self._jobs.running:
                self.fail(gang, f"job {record.job} has ended")
            elif len(gang.members) < record.size:
                self._generations.abort(gang, record.current, "a member was lost while no controller led")

    def end_orphans(self, leases: Container[str | None]) -> None:
        """Fail the runs whose task or actor has gone. A task that runs again begins or resumes its own."""
        self._of_workers = [gang for gang in self._of_workers if gang.record.state == "open"]
        for gang in self._of_workers:
            if gang.record.opener not in leases:
                self.fail(gang, "the task or actor that called train was lost")

    def driver_attached(self, job: str) -> None:
        for gang in self.of_job(job):
            if gang.record.state == "open" and gang.record.generations and not gang.record.live:
                self._generations.tell_aborted(gang, gang.record.current, gang.abort_reason)

    def attempt_over(self, job: JobRecord, reason: str) -> None:
        for gang in self.of_job(job.id):
            if job.state != "running":
                self.fail(gang, reason, cancelled=job.state == "cancelled")
            elif gang.record.state == "open":
                self._generations.leave_queue(gang.record.id, FencedError(reason))
                self._generations.abort(gang, gang.record.current, reason)
                if gang.record.is_group:
                    self.finish_unchanged(gang)

    def check_retry(self, job: str, calls: Collection[int]) -> None:
        self._users_of(self._failed_among(job, calls), job)

    def _failed_among(self, job: str, calls: Collection[int]) -> list[GangRun]:
        return [
            each for each in self.of_job(job) if each.record.state == "failed" and each.record.index in calls
        ]

    def prepare_retry(self, job: str, calls: Collection[int]) -> None:
        """The failed runs of these calls may go on. Until one does, it stays failed for all who ask."""
        failed = self._failed_among(job, calls)
        for gang in self.of_job(job):
            if gang.record.deleted and (gang in failed or gang.record.state == "finished"):
                self._forget(gang)  # The call begins a new run.
            elif gang in failed:
                gang.record.may_reopen = True
                self._outbox.save(gang.record)

    def _users_of(self, failed: list[GangRun], job: str) -> list[GangRun]:
        """The runs that have resumed from these, whose next commits would prune that checkpoint."""
        users = [user for each in failed for user in self.sharing(each.record.id) if user is not each]
        for user in users:
            if user.record.state == "open":
                raise Error(
                    f"job {job} cannot be retried now: run {user.record.id} is going on from its checkpoint"
                )
        return users

    def _reopen(self, gang: GangRun) -> None:
        """As a lost machine would have left it."""
        record = gang.record
        for user in self._users_of([gang], record.job):
            self._lose_checkpoint(user)
        if record.deleted:
            return self._forget(gang)
        record.state, record.error, record.cancelled, record.ended_at = "open", None, False, None
        record.may_reopen, record.cause = False, None
        if record.ended_by == "loss":
            record.ended_by = "retry"
        self.note_returned(gang)  # The retry has returned the stages before it.
        self._outbox.save(record)
        self._outbox.when_durable(partial(self._copies.reopen, record.id))

    def forget_job(self, job: str) -> None:
        self._archive.forget_job(job)
        for gang in self.of_job(job):
            self._archive.forget_members(gang.record.id)
        unsaved = (gang for gang in self.all.values() if not (gang.owns_checkpoint or gang.record.restored))
        for gang in [g for g in unsaved if self._jobs.all.keys().isdisjoint((g.record.job, g.record.parent))]:
            trained = resuming.trained(self.all, gang.record.name)
            # Without a newest run that saved nothing, `resume=True` would take an older run's model for its.
            if gang.record.saved or trained[-1:] != [gang] or not any(g.owns_checkpoint for g in trained):
                self._forget(gang)

    def _lose_checkpoint(self, gang: GangRun) -> None:
        gang.record.settle_on(None)
        gang.record.deleted = True
        self._outbox.save(gang.record)
        if gang.record.job not in self._jobs.all:
            self._forget(gang)

    def _record_commit(self, gang: GangRun, request: Commit) -> None:
        record, artifact = gang.record, request.artifact
        if record.saved and artifact.step < record.saved.step:
            raise Error(
                f"run {record.id} cannot save step {artifact.step}: step {record.saved.step} is saved"
            )
        holders, *volumes = (
            self._membership.unbroken(each, request.incarnations)
            for each in (request.holders, *request.volumes)
        )
        if len(volumes) != artifact.volumes or not all(map(self._copies.are_enough, (holders, *volumes))):
            # Recording it would give up a checkpoint that has two copies for one that has not.
            away = f", and it needs {lacking}" if (lacking := self._membership.lacking_machine()) else ""
            raise NotRecordedError(
                f"the checkpoint of step {artifact.step} is on too few live machines{away}"
            )
        self._archive.store_run(record.id, has_ended=False)
        self._archive.store_summaries(record.id, request.summaries)
        if artifact.final:
            self._archive.drop_file_notes(record.id)
        if not record.may_be_withdrawn:
            record.is_unconfirmed, record.confirmed, record.stands = True, record.saved, False
        record.saved, record.restored = artifact, None
        if len(gang.members) == record.size:  # A new leader may not have heard from all of them yet.
            record.processor = self._membership.measurements.kind_of(gang.nodes)
        self._rank(record)
        if artifact.final:  # One write both saves the result and ends the run.
            record.state, record.live = "finished", False
        self._outbox.save(record)

        def announce() -> None:
            self._membership.saved_revision = self._outbox.revision
            self._copies.keep(artifact, holders, volumes)

        self._outbox.when_durable(announce)
        self._jobs.note_checkpoint(self._jobs.running[record.job])
        if artifact.final:
            self._close(gang, f"at step {artifact.step}")

    def _close(self, gang: GangRun, summary: str) -> None:
        record = gang.record
        record.ended_at = self._events.wall_clock()
        self._archive.store_run(record.id, has_ended=True)
        self._generations.end(gang)
        self._generations.leave_queue(record.id, FencedError(f"run {record.id} has {record.state}"))
        self._events.add("run cancelled" if record.cancelled else f"run {record.state}", record.id, summary)
        self._outbox.when_durable(lambda: self._copies.end(record.id))

    def _forget(self, gang: GangRun) -> None:
        record = gang.record
        self._archive.forget_run(record.id)
        if is_run_id(record.id):
            self._forgotten.add(number_of(record.id))
            self._outbox.save(self._forgotten)
        self._outbox.delete(RunRecord, record.id)
        self.all.remove(record)
        del self._by_job[record.job][record.index]
        if not self._by_job[record.job]:
            del self._by_job[record.job]
