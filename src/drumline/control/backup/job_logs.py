"""Keeps the records of each unfinished keyed job in the backup, so that any cluster can retry it."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.control.backup.backups import Backups
from drumline.control.backup.failures import PATIENCE_S, SILENCE_S
from drumline.control.jobs.keys import digests_of
from drumline.control.machine.effects import NotYet, RequestId
from drumline.control.machine.schema import CallRecord, JobRecord, ProgressRecord, Record, dump, load
from drumline.control.machine.state import ClusterState
from drumline.errors import ClusterUnavailableError
from drumline.protocol.backup_messages import GetLogPiece, LogOrderDone, NoteLogPiece
from drumline.protocol.control_messages import Submit
from drumline.protocol.job_log_messages import (
    CheckClaims,
    CheckKey,
    ClaimsSeen,
    KeyFound,
    KeyLost,
    LogAhead,
    LogFailed,
    LogOrder,
    LogOutcome,
    LogWritten,
    TakeKey,
    WriteLog,
    WriteSeries,
    in_pieces,
)
from drumline.protocol.types import Caller
from drumline.rpc.frames import FencedError

LOGS = "logs of jobs"
MOST_PARTS, BYTES_PER_PART = 100, 256 * 2**10  # With one more for so many bytes. Then it is written anew.
CHECK_S = 2.0  # How often a running job's key is looked at.
FRESH_S, LOOK_PATIENCE_S = 0.5, 3.0  # Of a look at the backup's claims.
HANDOVER_S = 10.0  # For another cluster to notice a claim, and to end its job's processes.
_ABANDONED_S = 1.0  # A held `Submit` is asked again at every tick.
_ORDER, _KEYS = "order about logs", ""  # Topics.


@dataclass
class _Log:
    """What this leader has written of one job."""

    files: dict[str, int] = field(default_factory=dict)
    records: dict[str, CallRecord | bytes] = field(default_factory=dict)  # A call's record never changes.
    outline: object = None
    listings: int = 0  # How many there had been when it was last written.
    confirmed: int = 0  # These two are numbers of orders.
    wanted: int = 0
    checked_at: float = 0
    is_lost: bool = False


@dataclass
class _Taking:
    request: Submit
    began_at: float
    asked_at: float
    found: KeyFound | None = None
    due_at: float = 0


class JobLogs:
    """A program is told that a note is kept only once the backup has it, and acts only after that.

    So the backup's log is never behind the job's effects. `wake` has a topic's requests asked again.
    """

    def __init__(self, state: ClusterState, backups: Backups, wake: Callable[[str], None]) -> None:
        self._state, self._outbox, self._backups, self._wake = state, state.outbox, backups, wake
        self._logs: dict[str, _Log] = {}  # By job.
        self._series: dict[str, tuple[list[str], int]] = {}  # Its keys as written, and `listings` by then.
        self._takings: dict[str, _Taking] = {}  # By key.
        self._waiting: dict[RequestId, tuple[int, float]] = {}  # For which order, and since when.
        self._orders = 0
        self._pending: tuple[float, Callable[[LogOutcome], None]] | None = None  # The order under way.
        self._unsent: list[dict[str, CallRecord | bytes | None]] = []  # Its pieces.
        self._received: dict[str, bytes] = {}
        self._looked_at, self._look_wanted_at = -math.inf, math.inf
        self._listing_needed = 0  # To learn of a claim that a look has shown.
        backups.is_taking_key = lambda: bool(self._takings)

    @property
    def next_order(self) -> int:
        return self._orders + 1

    def take_key(self, key: str, request: Submit) -> KeyFound:
        """Raises `NotYet` until no other cluster can add to the key's log. Then call `end_taking`."""
        now = self._outbox.now
        self._drop_abandoned()
        if key not in self._takings:
            self._takings[key] = _Taking(request, now, now)
            self._wake_soon()
        if (taking := self._takings[key]).request.program != request.program:
            raise NotYet  # One at a time.
        taking.asked_at = now
        if taking.found is None:
            self._check("say what has been done under this key", SILENCE_S, taking.began_at)
            raise NotYet(_KEYS)
        return taking.found

    def await_look(self) -> None:
        """Raises `NotYet` until the claims have just been seen, unless the backup is away or slow."""
        now, backups = self._outbox.now, self._backups
        if not backups.view or backups.view.claim.absence or backups.refusal or backups.failures.get(LOGS):
            return
        if backups.listings < self._listing_needed and not backups.failures.problem("", SILENCE_S):
            raise NotYet
        if now - max(self._looked_at, backups.listed_at) > FRESH_S:
            if self._look_wanted_at > now:
                self._look_wanted_at = now
                self._wake_soon()
            if now - self._look_wanted_at < LOOK_PATIENCE_S:
                raise NotYet

    def is_taking(self, key: str) -> bool:
        return key in self._takings

    def end_taking(self, key: str) -> None:
        del self._takings[key]
        if job := self._state.jobs.with_key(key):
            self._logs.pop(job.record.id, None)

    def await_written(self, call: RequestId, caller: Caller, change: Callable[[], None]) -> None:
        """Makes the change once, and raises `NotYet` until the backup has the job's records with it."""
        waiting = self._waiting.pop(call, None)
        job = self._state.jobs.current(caller).record
        if not waiting:
            change()
        if not (job.user_key and self._backups.record):
            return
        log = self._logs.setdefault(job.id, _Log())
        if not waiting:
            log.wanted, waiting = self.next_order, (self.next_order, self._outbox.now)
            self._wake_soon()
        if log.confirmed < waiting[0]:
            self._check(f"record what job {job.id} does under its key", PATIENCE_S, waiting[1])
            self._waiting[call] = waiting
            raise NotYet(LOGS)

    def lacking(self, order: int) -> list[JobRecord]:
        """The jobs whose logs neither the last listing, nor that order or a later one, has shown whole."""
        self._note_silence()
        return [job for job, log in self._due() if log.confirmed < order]

    def _check(self, what: str, patience_s: float, since: float) -> None:
        self._note_silence()
        waited_s = self._outbox.now - since
        if problem := self._backups.refusal or (
            waited_s >= patience_s and self._backups.failures.problem(LOGS, patience_s, within_s=waited_s)
        ):
            raise ClusterUnavailableError(f"the backup cannot {what}: {problem}")

    def _note_silence(self) -> None:
        if self._pending and self._outbox.now - self._pending[0] > SILENCE_S:
            self._backups.failures.note(LOGS, f"it has not answered for {SILENCE_S:.0f} s")

    def _wake_soon(self) -> None:
        self._outbox.confirm_term()
        self._outbox.when_durable(lambda: self._wake(_ORDER))

    def _drop_abandoned(self) -> None:
        since = self._outbox.now - _ABANDONED_S
        self._takings = {key: each for key, each in self._takings.items() if each.asked_at >= since}

    # For the agent.

    def give_order(self, _: object) -> LogOrder:
        self._pending, backups, view = None, self._backups, self._backups.view
        self._unsent, self._received = [], {}
        self._drop_abandoned()
        if not view or view.claim.absence or not backups.failures.may_try(LOGS):
            raise NotYet(_ORDER)
        order: LogOrder
        untaken = (key for key, each in self._takings.items() if each.found is None and not backups.refusal)
        unwritten = () if backups.refusal else self._due()  # Its keys are still checked.
        if self._look_wanted_at <= self._outbox.now:
            order = self._order_to_look()
        elif key := next((key for key in untaken if self._takings[key].due_at <= self._outbox.now), None):
            order = self._order_to_take(view.listing.id, key, self._takings[key])
        elif due := min(unwritten, key=lambda e: (e[0].state != "running", e[1].confirmed), default=None):
            order = self._order_to_write(view.listing.id, *due)
        elif not backups.refusal and (series := self.unwritten_series()):
            order = self._order_to_arrange(view.listing.id, series[0])
        elif due := min(self._unchecked(), key=lambda each: each[1].checked_at, default=None):
            order = self._order_to_check(view.listing.id, *due)
        else:
            raise NotYet(_ORDER)
        self._orders += 1
        if not isinstance(order, CheckKey | CheckClaims):
            self._outbox.confirm_term()
        return order

    def give_piece(self, request: GetLogPiece) -> dict[str, bytes | None]:
        if not (self._pending and request.number < len(self._unsent)):
            raise FencedError("that order is over")
        self._pending = self._outbox.now, self._pending[1]
        piece = self._unsent[request.number].items()
        return {name: dump(each)[1] if isinstance(each, CallRecord) else each for name, each in piece}

    def take_piece(self, request: NoteLogPiece) -> None:
        self._received |= request.records

    def order_done(self, request: LogOrderDone) -> None:
        pending, self._pending = self._pending, None
        if isinstance(request.outcome, LogFailed):
            self._backups.failures.note(LOGS, request.outcome.problem)
            self._backups.ask_for_listing()  # It may have been begun anew.
        elif pending:
            self._backups.failures.clear(LOGS)
            pending[1](request.outcome)
            self._wake(_KEYS if isinstance(request.outcome, KeyFound | ClaimsSeen) else LOGS)

    def _claimant(self, epoch: int) -> str:
        """A copy of this cluster's folder has its id, but goes on only in an epoch of its own."""
        return f"{self._state.cluster.id}_{epoch}" if epoch else self._state.cluster.id

    def _order_to_look(self) -> CheckClaims:
        def take_in(outcome: LogOutcome) -> None:
            assert isinstance(outcome, ClaimsSeen) and self._backups.view
            self._looked_at, self._look_wanted_at = self._outbox.now, math.inf
            if outcome.claims != self._backups.view.listing.claims and outcome.claims:
                self._listing_needed = self._backups.ask_for_listing()

        self._pending = self._outbox.now, take_in
        return CheckClaims()

    def _order_to_arrange(self, backup_id: str, series: str) -> WriteSeries:
        known = self._state.series.open_keys(series)
        written = list(known), self._backups.listings
        self._pending = self._outbox.now, lambda _: self._series.update({series: written})
        return WriteSeries(backup_id, series, known)

    def _order_to_take(self, backup_id: str, key: str, taking: _Taking) -> TakeKey:
        def take_in(outcome: LogOutcome) -> None:
            assert isinstance(outcome, KeyFound)
            outcome.records = self._received | outcome.records
            may_run = any(job.state == "running" for job in load(outcome.records, JobRecord))
            # Another cluster may be running this key, or one that has just been abandoned.
            has_rival = (may_run and not outcome.is_own) or (taking.request.abandon and not outcome.is_behind)
            if has_rival and not taking.due_at:  # It may also finish meanwhile.
                taking.due_at = self._outbox.now + HANDOVER_S
            else:
                taking.found = outcome

        self._pending, request = (self._outbox.now, take_in), taking.request
        digests = digests_of(key, request.program)
        place = self._state.series.place_of(key, request.program.series, request.abandon)
        return TakeKey(
            backup_id, self._claimant(self._state.cluster.epoch), *digests, request.old_secret, place
        )

    def _order_to_check(self, backup_id: str, job: JobRecord, log: _Log) -> CheckKey:
        def take_in(outcome: LogOutcome) -> None:
            if isinstance(outcome, KeyLost):
                self._give_up(job, log)

        self._pending, log.checked_at = (self._outbox.now, take_in), self._outbox.now
        return CheckKey(backup_id, self._claimant(job.epoch), *_digests(job), job.follows)

    def _give_up(self, job: JobRecord, log: _Log) -> None:
        log.is_lost = True
        if (running := self._state.jobs.running.get(job.id)) and running.record is job:
            self._state.jobs.end(running, "failed", "another cluster has taken over its key")

    def _order_to_write(self, backup_id: str, job: JobRecord, log: _Log) -> WriteLog:
        def take_in(outcome: LogOutcome) -> None:
            if isinstance(outcome, KeyLost):
                self._give_up(job, log)
            elif isinstance(outcome, LogAhead):
                log.is_lost = True
                self._state.jobs.fail_for_lost_calls(job.id)
            elif isinstance(outcome, LogWritten) and outcome.files:
                log.files, log.outline, log.confirmed, log.listings = outcome.files, outline, number, listings
                log.records = records if job.state == "running" else {}
            else:
                log.records, log.outline = {}, None

        cluster, outline = self._state.cluster, self._outline(job)
        number, listings = self.next_order, self._backups.listings
        records = self._records_of(job)
        is_short = len(log.files) < MOST_PARTS + sum(log.files.values()) // BYTES_PER_PART
        files, held = (log.files, log.records) if log.records and is_short else ({}, {})
        changes = {
            name: each
            for name, each in records.items()
            if (old := held.get(name)) is not each and old != each
        }
        self._unsent = in_pieces(changes | dict.fromkeys(held.keys() - records.keys()), _size_of)
        self._pending = self._outbox.now, take_in
        first = self.give_piece(GetLogPiece(0))
        place = None if files else self._state.series.place_of(job.user_key or "", job.series)
        head = backup_id, self._claimant(job.epoch), *_digests(job), self._state.term
        return WriteLog(*head, cluster.runs, job.follows, files, first, place, pieces=len(self._unsent))

    def _due(self) -> Iterator[tuple[JobRecord, _Log]]:
        jobs, view = self._state.jobs, self._backups.view
        keyed = [job.record for job in jobs.all.values() if job.record.has_open_key]
        self._logs = {job.id: self._logs.get(job.id) or _Log() for job in keyed}
        for job in keyed:
            log = self._logs[job.id]
            listed = view.listing.logs.get(_digests(job)[0], {}) if view else {}
            may_be_older = not jobs.may_start(job.id) or (job.may_lack_calls and not log.wanted)
            if log.is_lost or (listed and may_be_older):
                continue
            is_damaged = log.listings < self._backups.listings and not log.files.items() <= listed.items()
            if is_damaged or log.wanted > log.confirmed or log.outline != self._outline(job):
                yield job, log

    def unwritten_series(self) -> list[str]:
        """Those that neither the last listing, nor an order since, has shown as the records have them."""
        if not (view := self._backups.view):
            return []
        series, unwritten = self._state.series, []
        for id in series.ids():
            known = series.open_keys(id)
            listed = [key for key in view.listing.series.get(id, ()) if key in known]
            if listed != list(known) and self._series.get(id) != (list(known), self._backups.listings):
                unwritten.append(id)
        return unwritten

    def _unchecked(self) -> Iterator[tuple[JobRecord, _Log]]:
        for id, job in self._state.jobs.running.items():
            log = self._logs.setdefault(id, _Log()) if job.record.user_key else None
            if log and (log.files or self._backups.refusal) and self._outbox.now >= log.checked_at + CHECK_S:
                yield job.record, log

    def _outline(self, job: JobRecord) -> object:
        """What a retry needs of the records that change without a note."""
        runs = self._state.runs.with_children(job.id) if job.state == "running" else []
        stages = [(each.record.id, each.record.state, each.checkpoint_owner) for each in runs]
        return job.attempt, job.state, job.ended_at, stages

    def _records_of(self, job: JobRecord) -> dict[str, CallRecord | bytes]:
        runs = [gang.record for gang in self._state.runs.with_children(job.id)]
        others: list[Record] = [replace(job, program=None, traceback=""), *runs]
        unnamed = (run.id for run in runs if run.name is None and run.state == "finished")
        others += [ProgressRecord(id, self._state.archive.outcome(id), has_ended=True) for id in unnamed]
        calls = {f"{each.folder}/{each.id}": each for each in self._state.calls.of_job(job.id)}
        return {**dict(map(dump, others)), **calls}


def _size_of(record: CallRecord | bytes | None) -> int:
    return len(record.note if isinstance(record, CallRecord) else record or b"")


def _digests(job: JobRecord) -> tuple[str, str]:
    assert job.user_key and job.program
    return digests_of(job.user_key, job.program)
