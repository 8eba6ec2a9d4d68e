"""Programs' requests that depend on the backup: each is held until it can be answered, or is refused."""

import os
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from drumline.control.backup.adopted_jobs import adopt_job
from drumline.control.backup.backups import OLD_COPIES, STRAY, Backups, View
from drumline.control.backup.confirmations import LISTING, Confirmations
from drumline.control.backup.descriptions import NO_JOB
from drumline.control.backup.failures import LONGEST_RETRY_S, PATIENCE_S, RETRY_S, SILENCE_S, SYNC_PATIENCE_S
from drumline.control.backup.job_logs import JobLogs
from drumline.control.jobs.keys import digest_of
from drumline.control.machine.effects import NotYet, RequestId
from drumline.control.machine.schema import BackupRecord, RunRecord, load, number_of
from drumline.control.machine.state import ClusterState
from drumline.control.machine.vouching import Vouching
from drumline.control.runs import resuming
from drumline.errors import ClusterUnavailableError, DataLostError, Error
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupState, RunVersion
from drumline.protocol.call_messages import ListCalls, NoteCall
from drumline.protocol.control_messages import (
    Commit,
    DeleteCheckpoint,
    FindCheckpoint,
    GetRun,
    KeepPlace,
    OpenRun,
    Submit,
)
from drumline.protocol.status_messages import GetMetrics
from drumline.system.encryption import KEPT_TOKEN_VARIABLE

FRESH_S = 0.5
SAVES_HELD_S = 30.0  # After a sync for `down`. They go on if the cluster is not stopped after all.


class BackupService:
    """Asks `Backups` for listings, claims and restores. `awaited` says what the records are waiting for."""

    def __init__(
        self,
        state: ClusterState,
        backups: Backups,
        vouching: Vouching,
        awaited: Callable[[], str | None],
        wake: Callable[[str], None],
    ) -> None:
        self._state, self._outbox, self._runs, self._awaited = state, state.outbox, state.runs, awaited
        self._backups, self._failures = backups, backups.failures
        self._vouching = vouching
        self._saves_held_until = 0.0
        self._removed: dict[str, str] = {}  # The names of the runs that were deleted in this term.
        self._logs = JobLogs(state, backups, wake)
        self._confirmations = Confirmations(state, backups, self._logs)
        backups.on_listing = lambda: wake(LISTING)

        answers: dict[type, Callable[[Any], object]] = {
            messages.AwaitRemoval: self._await_removal,
            messages.CheckBackup: self._describe,
            messages.RestoreRun: self._go_back,
            messages.NextLogOrder: self._logs.give_order,
            messages.GetLogPiece: self._logs.give_piece,
            messages.NoteLogPiece: self._logs.take_piece,
            messages.LogOrderDone: self._logs.order_done,
        }
        self.handlers = {
            kind: state.outbox.answering(decide) for kind, decide in (backups.answers | answers).items()
        }
        self.handlers |= {messages.SyncBackup: self._sync, NoteCall: self._note, ListCalls: self._list_notes}
        self.handlers |= dict.fromkeys(
            [messages.AwaitBackup, messages.AwaitKeys], self._confirmations.confirm
        )
        state.runs.is_reading = lambda: bool(backups.record and not backups.record.is_closed)
        state.confirming.is_in_backup = self._has_commit

    def prepare_for(self, request: object) -> None:
        """Hold a request for a run until the backup's runs are known, and its checkpoint is on nodes."""
        if isinstance(request, Commit) and self._outbox.now < self._saves_held_until:
            raise NotYet
        if self._backups.record:
            self._await_runs(self._backups.record, request)
        if isinstance(request, OpenRun | FindCheckpoint | GetRun | GetMetrics):
            self._await_checkpoint(request)

    def _has_commit(self, run: RunRecord) -> bool:
        record, view, saved = self._backups.record, self._backups.view, run.saved
        if not (record and saved) or run.name is None:
            return False
        if record.needs_listing:
            self._check_usable(is_known=False)
        copy = view.contents.whole.get(run.id) if view else None
        return bool(copy and copy.version >= RunVersion(saved.generation, saved.step, saved.final))

    def _await_runs(self, record: BackupRecord, request: object) -> None:
        if isinstance(request, Submit) and request.key:
            # It may hold that key.
            if not record.was_read or (record.needs_listing and not self._vouching.can_answer(request)):
                self._check_usable(is_known=False)
            if not self._logs.is_taking(request.key):
                self._await_listing(record)
            self._take_key(record, request.key, request)
        if isinstance(request, KeepPlace) and not record.was_read:  # It may have keys that come first.
            self._check_usable(is_known=False)
        if isinstance(request, OpenRun) and not request.is_group:
            if not (record.is_closed or self._backups.wants_claim):  # A call that is refused claims nothing.
                self._check_usable(record.was_read and not self._backups.to_adopt())
                self._await_listing(record)
                self._runs.check_new(request)
            self._take_over(record, request)
        if isinstance(request, DeleteCheckpoint):
            self._take_over(record, request)
        if isinstance(request, OpenRun | FindCheckpoint):
            if record.is_closed and self._is_by_name(request):
                self._logs.await_look()
            # The backup may know more than records that an operator has just confirmed.
            is_listed = self._backups.view and not self._backups.view.claim.absence
            is_trusted = record.epoch == self._state.cluster.epoch
            is_read = record.was_read and not self._backups.to_adopt()
            self._check_usable(is_read and bool(is_listed or is_trusted))
            if record.needs_listing and not self._vouching.can_answer(request):
                if isinstance(request, OpenRun) and not request.resume:
                    raise NotYet  # A job that has started again waits for it as it would for a leader.
                self._check_usable(is_known=False)
            self._await_listing(record, is_needed=isinstance(request, FindCheckpoint) and not request.is_id)
        if isinstance(request, DeleteCheckpoint):
            gang = self._runs.all.get(request.run)
            if gang and gang.record.name is not None:
                self._removed[request.run] = gang.record.name
                record.unmarked.append(number_of(request.run))
                self._outbox.save(record)

    def _is_by_name(self, request: OpenRun | FindCheckpoint) -> bool:
        """Whether the answer would be another if a newer cluster had the backup."""
        if isinstance(request, FindCheckpoint):
            return not request.is_id
        return not (request.is_group or self._runs.of_call(request.caller.job, request.index))

    def _take_key(self, record: BackupRecord, key: str, request: Submit) -> None:
        """Learn what other clusters have done under it, so that the submit goes on from there."""
        state = self._state
        if (job := state.jobs.with_key(key)) and not job.record.may_go_on:
            return
        state.series.check(request)
        found = self._logs.take_key(key, request)
        # Only the backup's owner has their last word.
        if not found.is_own and load(found.records, RunRecord):
            self._logs.await_look()
            self._check_usable(is_known=True)
            self._take_over(record, request)
        self._logs.end_taking(key)
        state.keys.adopt(found.finished, found.exit_codes)
        state.series.learn(digest_of(request.program.series), found.series)
        state.keys.check_new(key, request.program)
        adopt_job(state, key, request.program, found)
        if found.old_tokens and found.writer:
            given = {KEPT_TOKEN_VARIABLE: os.fsdecode(b"\n".join(found.old_tokens))}
            request.program = replace(request.program, variables=request.program.variables | given)

    def _note(self, call: RequestId, request: NoteCall) -> None:
        self._logs.await_written(call, request.caller, lambda: self._state.calls.note(request))
        self._outbox.reply(call)

    def _list_notes(self, call: RequestId, request: ListCalls) -> None:
        """A new attempt acts only once the backup has its number, which no other may then get."""
        self._logs.await_written(call, request.caller, lambda: None)
        self._outbox.reply(call, self._state.calls.list(request))

    def _await_checkpoint(self, request: OpenRun | FindCheckpoint | GetRun | GetMetrics) -> None:
        runs, gang, record = self._runs.all, None, None
        if isinstance(request, GetRun | GetMetrics):
            gang = runs.get(request.run)
        elif isinstance(request, FindCheckpoint):
            gang = resuming.find(runs, request)
            if gang and gang.record.job == NO_JOB and gang.record.name is None:
                raise DataLostError(
                    f"run {gang.record.id} has no name, so its model was lost with its cluster. "
                    "To train it again, submit the key with --redo and the name of its step"
                )
        elif own := self._runs.of_call(request.caller.job, request.index):
            gang = own if own.record.restored else None
        elif request.resume:
            record = resuming.to_resume(runs, self._state.jobs, request)
        if (record := gang.record if gang else record) and record.saved:
            owner = runs[record.saved.owner].record
            if not isinstance(request, GetMetrics) or (owner.restored and not owner.restored.was_fetched):
                self._restore(owner)

    def _take_over(self, record: BackupRecord, request: object) -> None:
        if record.is_closed and record.epoch == self._state.cluster.epoch:
            return
        if self._state.membership.records:
            # A claim that fails is given up with its request, or it would hold up every restore.
            self._backups.wants_claim = not self._failures.problem("", SILENCE_S)
            self._check_usable(is_known=False)
        if isinstance(request, DeleteCheckpoint):  # A gang is refused anyway.
            raise ClusterUnavailableError("a new cluster changes its backup only once a node has joined it")

    def _await_listing(self, record: BackupRecord, is_needed: bool = False) -> None:
        """Another cluster may be changing it. Unless one `is_needed`, a failure lets the request go on."""
        view = self._backups.view
        is_fresh = view and not view.claim.absence and self._outbox.now - self._backups.listed_at <= FRESH_S
        if record.is_closed or is_fresh:
            return
        if not (problem := self._failures.problem("", SILENCE_S, SYNC_PATIENCE_S * is_needed)):
            self._backups.wants_listing = True
            raise NotYet
        if is_needed:
            raise ClusterUnavailableError(f"the backup cannot be read: {problem}")

    def _check_usable(self, is_known: bool) -> None:
        if self._backups.refusal:
            raise ClusterUnavailableError(self._backups.refusal)
        if not is_known:
            if problem := self._failures.problem("", SILENCE_S):
                raise ClusterUnavailableError(f"the backup cannot be read: {problem}")
            raise NotYet

    def _describe(self, _: object) -> BackupState | None:
        if not (record := self._backups.record):
            return None
        view, awaited = self._backups.view, self._awaited()
        notes = [f"The controller is waiting for {awaited}."] if awaited else []
        if awaited and (self._state.cluster.doubt or (not view and self._outbox.now > LONGEST_RETRY_S)):
            return BackupState(record.place, None, notes)
        self._check_usable(
            bool(view and not view.claim.absence and not next(self._backups.first_orders(view), None))
        )
        assert view
        notes += [
            f"It lacks run {each.id} of {each.name!r}, which no live node holds."
            for each in filter(self._backups.is_lost, (gang.record for gang in self._runs.all.values()))
        ]
        notes += [f"It also has {copy.folder}, which {STRAY}." for copy in view.contents.strays]
        if lost := [key for key in self._state.keys.elsewhere if key not in view.listing.begun]:
            notes.append(f"It lacks the logs of {len(lost)} unfinished job(s) of other clusters.")
        if due := [each.id for each in self._uncopied(view, self._runs.all.names())]:
            notes.append(
                f"It does not yet hold {', '.join(due)}. Keep the cluster up until `up` no longer says so."
            )
        return BackupState(record.place, len(view.contents.whole), notes, self._backups.left_out())

    def _restore(self, record: RunRecord) -> None:
        lacks_history = record.restored and not record.restored.was_fetched and self._backups.holds(record)
        if self._backups.has_holders(record) and not lacks_history:
            return
        failure, now = self._failures.get(record.id), self._outbox.now
        if not record.restored:  # Its nodes may return, so the request goes on without the backup's help.
            if (
                self._backups.refusal
                or not self._backups.holds(record)
                or self._failures.problem(record.id, SILENCE_S, 0, SILENCE_S)
            ):
                return
        elif not self._backups.record:
            raise DataLostError(self._unrestored(record, "the cluster no longer has a backup"))
        elif self._backups.is_lost(record):
            raise DataLostError(self._unrestored(record, f"{self._backups.place} does not hold it"))
        elif failure and failure.is_damage and now - failure.last_at < RETRY_S:
            raise DataLostError(self._unrestored(record, failure.problem))
        elif problem := self._backups.refusal or self._failures.problem(
            record.id, SILENCE_S, PATIENCE_S, RETRY_S
        ):
            raise ClusterUnavailableError(self._unrestored(record, problem))
        self._backups.requested[record.id] = None
        raise NotYet

    def _go_back(self, request: messages.RestoreRun) -> int:
        backups, gang = self._backups, self._runs.get(request.run)
        if not (saved := gang.record.saved):
            raise Error(f"run {request.run} has no checkpoint")
        record = self._runs.get(saved.owner).record
        if self._state.copies.is_saved(saved):
            return saved.step
        if self._state.copies.recorded(record.id) != saved or backups.has_holders(record):
            raise NotYet
        if not backups.record:
            raise Error("the cluster has no backup")
        if going := [each.record for each in self._runs.sharing(record.id) if each.record.state == "open"]:
            raise Error(f"run {going[0].id} is still going. First end it: drumline cancel {going[0].job}")
        self._check_usable(is_known=bool(backups.view and not backups.view.claim.absence))
        assert backups.view
        if not (copy := backups.view.contents.whole.get(record.id)) or copy.version.step < 0:
            raise DataLostError(self._unrestored(record, f"{backups.place} has no checkpoint of it"))
        if (failure := self._failures.get(record.id)) and record.id in backups.requested:
            backups.given_up.discard(saved)
            raise DataLostError(self._unrestored(record, failure.problem))
        self._failures.clear(record.id)
        backups.given_up.add(saved)
        backups.requested[record.id] = None
        raise NotYet

    def _unrestored(self, record: RunRecord, problem: str) -> str:
        self._backups.requested.pop(record.id, None)
        return f"run {record.id} of {record.name!r} could not be restored from the backup: {problem}"

    def _sync(self, call: RequestId, request: messages.SyncBackup) -> None:
        if self._backups.record and request.holds_saves:
            self._saves_held_until = self._outbox.now + SAVES_HELD_S
        if self._backups.record and self._state.cluster.doubt:
            raise ClusterUnavailableError(
                f"the backup could not be checked: the controller is waiting for {self._awaited()}"
            )
        self._confirmations.confirm(call, request)

    def _await_removal(self, request: messages.AwaitRemoval) -> None:
        view, run = self._backups.view, request.run
        is_gone = (
            view
            and not view.claim.absence
            and run not in view.contents.known
            and run not in self._backups.ordered
        )
        if not self._backups.record:
            return
        is_marked = number_of(run) not in self._backups.record.unmarked
        if view and is_gone and is_marked and not self._backups.refusal and not self._failures.get(""):
            return self._await_successors(run, view)
        if problem := self._backups.refusal or self._failures.problem(
            OLD_COPIES, PATIENCE_S, LONGEST_RETRY_S, SILENCE_S
        ):
            raise ClusterUnavailableError(
                f"the checkpoint of {run} is deleted from the nodes, but may still be in the backup, where a "
                f"new cluster would find it. The controller goes on trying: {problem}"
            )
        raise NotYet

    def _await_successors(self, run: str, view: View) -> None:
        """Its name may now mean a run that had left the backup."""
        name = self._removed.get(run)
        for each in self._uncopied(view, self._runs.all.names() if name is None else [name]):
            self._backups.hurry(each.id)
            if each.state != "open":
                if problem := self._failures.problem(each.id, PATIENCE_S, LONGEST_RETRY_S, SILENCE_S):
                    raise ClusterUnavailableError(
                        f"the checkpoint of {run} is deleted, but the backup lacks run {each.id} of "
                        f"{each.name!r}. The controller goes on trying: {problem}"
                    )
                raise NotYet

    def _uncopied(self, view: View, names: list[str]) -> list[RunRecord]:
        wanted = (each for records in self._backups.wanted(names).values() for each in records)
        return [
            each
            for each in wanted
            if self._backups.has_holders(each) and not view.contents.can_stand_in(each)
        ]
