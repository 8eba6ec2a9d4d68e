"""Requests that ask whether something is in the backup. One function says what it lacks, for all of them."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from drumline.control.backup.backups import KEYS, Backups, View
from drumline.control.backup.contents import version_of
from drumline.control.backup.failures import PATIENCE_S, SILENCE_S, SYNC_PATIENCE_S
from drumline.control.backup.job_logs import LOGS, JobLogs
from drumline.control.backup.keys import orders_about_keys
from drumline.control.machine.effects import NotYet, RequestId
from drumline.control.machine.schema import RunRecord
from drumline.control.machine.state import ClusterState
from drumline.errors import ClusterUnavailableError
from drumline.protocol.backup_messages import AwaitBackup, AwaitKeys, RunVersion, SyncBackup

Request = SyncBackup | AwaitBackup | AwaitKeys
LISTING = "listing"  # A topic.
NAMES_AT_ONCE = 500


@dataclass(frozen=True)
class _Question:
    request: Request
    asked_at: float
    listing: int  # The number of the first that begins after it.
    log_order: int  # Likewise.
    versions: dict[str, RunVersion]  # How far each run had come.
    names: list[str]  # That a sync has yet to find whole.


class _Lack(NamedTuple):
    subject: str  # In `Failures`.
    what: str
    hopeless: str | None = None  # Why it cannot be copied.


class Confirmations:
    """Holds each request until a listing that began after it shows nothing lacking, or copying has failed."""

    def __init__(self, state: ClusterState, backups: Backups, logs: JobLogs) -> None:
        self._logs = logs
        self._state, self._outbox, self._runs, self._backups = state, state.outbox, state.runs, backups
        self._questions: dict[RequestId, _Question] = {}

    def confirm(self, call: RequestId, request: Request) -> None:
        backups = self._backups
        if backups.record and not (isinstance(request, AwaitBackup) and not self._run_of(request)):
            question = self._questions.pop(call, None) or self._question(request)
            backups.failures.hurried_at = max(backups.failures.hurried_at, question.asked_at)
            lacking = list(self._lacking(question))
            for lack in lacking:
                self._check(question, lack)
                backups.hurry(lack.subject)
            if not lacking:
                del question.names[-NAMES_AT_ONCE:]
            if lacking or question.names:
                self._questions[call] = question
                raise NotYet(LISTING)
        self._outbox.reply(call, backups.place if isinstance(request, SyncBackup) else None)

    def _question(self, request: Request) -> _Question:
        runs, is_sync = self._runs.all, isinstance(request, SyncBackup)
        run = self._run_of(request) if isinstance(request, AwaitBackup) else None
        meant = runs.values() if is_sync else runs.named(run.name if run else None)
        versions = {gang.record.id: version_of(gang) for gang in meant}
        firsts = self._backups.ask_for_listing(), self._logs.next_order
        return _Question(request, self._outbox.now, *firsts, versions, runs.names() if is_sync else [])

    def _lacking(self, question: _Question) -> Iterator[_Lack]:
        backups, view, request = self._backups, self._backups.view, question.request
        is_known = bool(
            view
            and backups.listings >= question.listing
            and not (backups.refusal or view.claim.absence or next(backups.first_orders(view), None))
        )
        is_unclaimed = bool(is_known and view and not view.listing.claims and self._state.membership.records)
        if is_unclaimed and isinstance(request, SyncBackup) and not request.holds_saves:  # By an operator.
            backups.wants_claim, is_known = True, False
        for record in self._runs_meant(question):
            if not (view and self._has_run(view, record, question)):
                step = f"step {record.saved.step} of " if record.saved else ""
                is_lost = is_known and record.saved and record.restored and not backups.has_holders(record)
                why = (
                    "its copy is missing or damaged, and no live node holds it. Put the copy back, or give "
                    f"the run up with `drumline checkpoints delete {record.id}`"
                )
                if is_read_only := is_unclaimed and not (is_lost or backups.wants_claim):
                    why = "this cluster only reads it. If no other is to fill it, run `drumline backup sync`"
                yield _Lack(
                    record.id, f"lacks {step}run {record.name!r}", why if is_lost or is_read_only else None
                )
                if isinstance(request, AwaitBackup):  # A sweep has many, so the rest is looked at last.
                    return
        if not isinstance(request, AwaitBackup) and (
            any(orders_about_keys(self._state, view.listing, view.claim.is_held))
            if view
            else self._state.keys.finished
        ):
            yield _Lack(KEYS, "lacks keys of jobs, or tokens")
        if isinstance(request, SyncBackup) and self._logs.unwritten_series():
            yield _Lack(LOGS, "lacks the order of a series")
        if isinstance(request, SyncBackup) or (isinstance(request, AwaitBackup) and is_known):
            for job in self._logs.lacking(question.log_order):
                if isinstance(request, SyncBackup) or request.job == job.id:
                    yield _Lack(LOGS, f"lacks the log of job {job.id}")
        if not is_known:
            yield _Lack("", "could not be checked")

    def _runs_meant(self, question: _Question) -> list[RunRecord]:
        request = question.request
        if isinstance(request, SyncBackup):
            named = self._backups.wanted(question.names[-NAMES_AT_ONCE:])
            wanted = [each for records in named.values() for each in records]
            return [each for each in wanted if each.saved and (each.id in question.versions or each.restored)]
        if isinstance(request, AwaitKeys) or not (record := self._run_of(request)):
            return []
        (wanted,) = self._backups.wanted([record.name or ""]).values()
        # Newer runs may have taken its place already.
        return [record] if record in wanted else [each for each in wanted if each.state == "finished"]

    def _run_of(self, request: AwaitBackup) -> RunRecord | None:
        if not (gang := self._runs.of_call(request.job, request.index)):
            return None
        record = self._runs.get(gang.checkpoint_owner).record
        return None if record.name is None or record.deleted else record

    def _has_run(self, view: View, record: RunRecord, question: _Question) -> bool:
        contents = view.contents
        if not (copy := contents.whole.get(record.id)):
            return contents.was_replaced_by_owner(record)
        asked = question.versions.get(record.id)
        is_recent = contents.is_copied(record) or (asked is not None and copy.version >= asked)
        return is_recent and not contents.unranked(record)

    def _check(self, question: _Question, lack: _Lack) -> None:
        """Only what has gone wrong since the question counts, as the operator may just have mended it."""
        backups, request = self._backups, question.request
        run = self._run_of(request) if isinstance(request, AwaitBackup) else None
        silence_s, patience_s = (PATIENCE_S, PATIENCE_S) if run else (SILENCE_S, SYNC_PATIENCE_S)
        if problem := (
            lack.hopeless
            or (backups.listings >= question.listing and backups.refusal)
            or backups.failures.problem(
                lack.subject, silence_s, patience_s, within_s=self._outbox.now - question.asked_at
            )
        ):
            what = f"the backup {lack.what}"
            if run:
                what = f"run {run.name!r} has ended and is saved on the cluster, but is not in the backup"
            raise ClusterUnavailableError(f"{what}: {problem}")
