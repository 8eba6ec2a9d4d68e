"""Decides what the backup holds, and when a run comes back from it. The backup agent does the copying."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from drumline.control import resuming
from drumline.control.effects import NotYet, RequestId
from drumline.control.generations import GangRun
from drumline.control.schema import Restored, RunRecord, number_of
from drumline.control.state import ClusterState
from drumline.errors import ClusterUnavailableError, DataLostError
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupListing, BackupOrder, RunCopy, RunDescription, RunVersion
from drumline.protocol.control_messages import FindCheckpoint, GetRun, OpenRun, has_raised

COPY_INTERVAL_S = 300.0  # Of a running run, and of looking at an idle backup.
PATIENCE_S = 300.0
SILENCE_S = 60.0  # Longer than any one request of the agent to the backup should take.
RETRY_S, LONGEST_RETRY_S = 2.0, 30.0
FINISHED_RUNS_KEPT = 2  # The older one is there in case the newer is damaged, or is deleted as a bad model.
NO_JOB = "-"


@dataclass(frozen=True)
class _Failure:
    problem: str
    first_at: float
    last_at: float


class Backups:
    """Compares the runs' records with the backup's last listing, and gives the agent one order at a time.

    Copies are never overwritten. One is deleted only when a listing has shown its replacement whole, and an
    order is sent only after a write has proved that this controller still leads.
    """

    def __init__(self, state: ClusterState) -> None:
        self._state, self._outbox, self._runs = state, state.outbox, state.runs
        self.is_on = False
        self._listing: BackupListing | None = None
        self._whole: dict[str, RunCopy] = {}  # The newest of each run.
        self._has_adopted = state.cluster.runs > 0  # A cluster with runs of its own adopts none.
        self._refusal: str | None = None  # Why this cluster must not use the backup.
        self._listed_at = self._heard_at = state.outbox.now
        self._checked = 0, 0
        self._copied_at: dict[str, float] = {}
        self._requested: dict[str, None] = {}  # Runs to restore.
        self._order: BackupOrder | None = None
        self._subject = ""  # The run that the last order is about.
        self._failures: dict[str, _Failure] = {}  # By subject.

        def answering(decide: Callable[[Any], object]) -> Callable[[RequestId, Any], None]:
            return lambda call, request: state.outbox.reply(call, decide(request))

        self.handlers: dict[type, Callable[[RequestId, Any], None]] = {
            messages.NextBackupOrder: answering(self._next_order),
            messages.AwaitBackupWork: answering(self._await_work),
            messages.AdoptRuns: answering(self._adopt),
            messages.CopyRestored: answering(self._restored),
            messages.BackupProgress: answering(self._progress),
            messages.AwaitBackup: answering(self._await_copy),
            messages.CheckBackup: answering(self._count_runs),
        }

    def prepare_for(self, request: object) -> None:
        """Hold a request for a run until the backup's runs are known, and its checkpoint is on nodes."""
        if not isinstance(request, OpenRun | FindCheckpoint | GetRun):
            return
        if not isinstance(request, GetRun) and self.is_on:
            self._check_usable(is_known=self._has_adopted)
        runs, record = self._runs.all, None
        if not isinstance(request, OpenRun):
            gang = runs.get(request.run) if isinstance(request, GetRun) else resuming.find(runs, request)
            record = gang.record if gang else None
        elif request.resume and all(
            gang.record.index != request.index for gang in self._runs.of_job(request.caller.job)
        ):
            record = resuming.to_resume(runs, self._state.jobs, request)
        if record and record.saved and (owner := runs[record.saved.owner].record).restored:
            self._restore(owner)

    # For programs.

    def _check_usable(self, is_known: bool) -> None:
        if self._refusal:
            raise ClusterUnavailableError(self._refusal)
        if not is_known:
            if problem := self._problem("", SILENCE_S):
                raise ClusterUnavailableError(f"the backup cannot be read: {problem}")
            raise NotYet

    def _count_runs(self, _: object) -> int:
        self._check_usable(is_known=self._has_adopted and self._claim is not None)
        return len(self._whole)

    def _restore(self, record: RunRecord) -> None:
        if self._has_holders(record):
            return
        problem = self._refusal or self._problem(record.id, SILENCE_S, within_s=RETRY_S)
        if problem or not self.is_on:
            self._requested.pop(record.id, None)
            raise DataLostError(
                f"run {record.id} of {record.name!r} could not be restored from the backup: "
                f"{problem or 'the controller was started without --backup'}"
            )
        self._requested[record.id] = None
        raise NotYet

    def _await_copy(self, request: messages.AwaitBackup) -> None:
        gang = next(
            (each for each in self._runs.of_job(request.job) if each.record.index == request.index), None
        )
        if not (self.is_on and gang):
            return
        if (record := self._runs.get(gang.checkpoint_owner).record).name is None or record.deleted:
            return
        wanted = self._wanted(self._by_name()[record.name])
        # Newer runs may have taken its place already.
        awaited = [record] if record in wanted else [each for each in wanted if each.state == "finished"]
        for each in awaited:
            if self._refusal or not self._is_copied(each):
                if problem := self._refusal or self._problem(each.id, PATIENCE_S, for_s=PATIENCE_S):
                    raise ClusterUnavailableError(
                        f"run {record.name!r} has ended and is saved on the cluster, but is not in the "
                        f"backup: {problem}"
                    )
                raise NotYet

    def _problem(self, subject: str, silence_s: float, for_s: float = 0, within_s: float = 1e9) -> str | None:
        """A failure of the subject or of the whole backup, which has lasted `for_s` and is recent."""
        now = self._outbox.now
        for failure in filter(None, map(self._failures.get, (subject, ""))):
            if now - failure.first_at >= for_s and now - failure.last_at < within_s:
                return failure.problem
        return f"it has not answered for {silence_s:.0f} s" if now - self._heard_at > silence_s else None

    # For the agent.

    def _next_order(self, request: messages.NextBackupOrder) -> BackupOrder | None:
        self._listing, self._listed_at = request.listing, self._outbox.now
        self._heard_at = self._outbox.now
        self._find_whole_copies(request.listing)
        self._check_last_order()
        self._state.copies.spare(None)
        if (refusal := self._find_refusal(request.listing)) and refusal != self._refusal:
            self._state.events.add("backup refused", self._state.cluster.id, refusal)
        self._refusal = refusal
        self._subject, order = next(self._orders(), ("", None))
        if self._subject or not order:
            self._failures.pop("", None)
        self._order = order
        if isinstance(order, messages.WriteCopy):
            self._copied_at[self._subject] = self._outbox.now
            self._state.copies.spare(order.run.artifact)
        self._forget_superseded()
        self._outbox.confirm_term()
        return order

    def _check_last_order(self) -> None:
        copy, order = self._whole.get(self._subject), self._order
        if isinstance(order, messages.WriteCopy) and not (copy and copy.version >= order.version):
            self._note_failure(self._subject, "its copy was written, but the backup does not list it whole")
        elif order:
            self._failures.pop(self._subject, None)

    def _await_work(self, _: object) -> None:
        """It is asked again at every tick, so it goes through the runs only after a write or each second."""
        now = self._heard_at = self._outbox.now
        last, self._checked = self._checked, (self._outbox.revision, int(now))
        is_unchanged = last == self._checked and not self._requested
        if now - self._listed_at < COPY_INTERVAL_S and (is_unchanged or not next(self._orders(), None)):
            raise NotYet

    def _progress(self, request: messages.BackupProgress) -> None:
        self._heard_at = self._outbox.now
        if request.problem:
            self._note_failure(self._subject, request.problem)
            self._subject, self._order = "", None
            self._state.copies.spare(None)

    def _note_failure(self, subject: str, problem: str) -> None:
        now, last = self._outbox.now, self._failures.get(subject)
        self._copied_at.pop(subject, None)
        self._failures[subject] = _Failure(problem, last.first_at if last else now, now)
        if not last:
            self._state.events.add("backup failed", subject or self._state.cluster.id, problem)

    def _adopt(self, request: messages.AdoptRuns) -> None:
        if self._has_adopted or not self._listing:
            return
        for folder, run in sorted(request.runs.items(), key=lambda item: number_of(item[1].id)):
            if run.id not in self._runs.all:  # An earlier leader may have recorded some.
                self._runs.adopt(_record_of(run, folder))
        self._state.cluster.runs = max((copy.run for copy in self._listing.copies), default=0)
        self._outbox.save(self._state.cluster)
        self._has_adopted = True
        self._find_whole_copies(self._listing)
        self._state.events.add("backup read", self._state.cluster.id, f"it holds {len(request.runs)} run(s)")

    def _restored(self, request: messages.CopyRestored) -> None:
        record, state = self._runs.get(request.run).record, self._state
        self._requested.pop(record.id, None)
        if record.saved and record.restored:
            record.restored.was_fetched = True
            self._outbox.save(record)
            state.archive.store_summaries(record.id, request.history.summaries)
            state.archive.note_metrics(record.id, request.history.metrics, has_ended=True)
            state.copies.keep(record.saved, request.holders)
            state.events.add("run restored", record.id, f"step {record.saved.step}, from the backup")

    # The decisions.

    @property
    def _claim(self) -> tuple[int, str] | None:
        claims = self._listing.claims if self._listing else []
        return claims[-1] if claims and claims[-1][1] == self._state.cluster.id else None

    def _find_whole_copies(self, listing: BackupListing) -> None:
        """Pass over what an earlier cluster wrote too late: its run's number may have been given again."""
        self._whole = {}
        for copy in sorted(listing.copies, key=_rank):
            gang, is_own = self._runs.all.get(f"r{copy.run}"), self._claim and copy.claim == self._claim[0]
            if gang and copy.is_whole and (is_own or _is_original(copy, gang.record)):
                self._whole[gang.record.id] = copy

    def _find_refusal(self, listing: BackupListing) -> str | None:
        advice = "Start this cluster with another --backup, or start a new cluster from this backup"
        if not (claim := self._claim):
            if any(cluster == self._state.cluster.id for _, cluster in listing.claims):
                return f"a newer cluster has taken over this cluster's backup. {advice}"
            if self._has_adopted and listing.copies:
                return f"the backup holds another cluster's runs, and this one has runs of its own. {advice}"
            return None
        for copy in (copy for copy in listing.copies if copy.claim == claim[0]):
            gang = self._runs.all.get(id := f"r{copy.run}")
            saved = replace(copy.version, has_ended=False)
            is_ahead = gang and not gang.record.deleted and saved > _version(gang)
            if is_ahead or self._runs.is_unissued(id):
                return f"the backup knows more of run {id} than the controller's records do. {advice}"
        return None

    def _orders(self) -> Iterator[tuple[str, BackupOrder]]:
        """What is to be done, each after its subject, the most urgent first."""
        listing, state = self._listing, self._state
        if not listing or self._refusal:
            return
        if not (claim := self._claim):
            yield (
                "",
                messages.ClaimBackup(listing.claims[-1][0] + 1 if listing.claims else 1, state.cluster.id),
            )
            return
        if not self._has_adopted:
            # A copy that has lost files counts too, or its name would silently mean an older checkpoint.
            newest = {
                copy.run: copy.folder for copy in sorted(listing.copies, key=_rank) if copy.was_completed
            }
            yield "", messages.DescribeRuns(list(newest.values()))
            return
        for id in filter(self._runs.all.__contains__, self._requested):
            if (
                (restored := self._runs.all[id].record.restored)
                and state.membership.live
                and self._may_try(id)
            ):
                folder = self._whole[id].folder if id in self._whole else restored.folder
                yield id, messages.RestoreCopy(folder, state.membership.infos())
        wanted = {name: self._wanted(runs) for name, runs in self._by_name().items()}
        if (folders := self._surplus(listing, wanted)) and self._may_try("old copies"):
            yield "old copies", messages.DeleteCopies(folders)
        due = [record for records in wanted.values() for record in records if self._is_due(record)]
        for record in sorted(
            due, key=lambda record: (record.state == "open", self._copied_at.get(record.id, 0))
        ):
            if not record.saved or self._has_holders(record):
                yield record.id, self._order_to_copy(record, claim)
            elif self._outbox.is_idle and not record.restored:  # Holders count once a commit is durable.
                self._note_failure(record.id, "no live node holds its checkpoint")

    def _by_name(self) -> dict[str, dict[str, GangRun]]:
        named: dict[str, dict[str, GangRun]] = defaultdict(dict)
        for id, gang in self._runs.all.items():
            if gang.record.name is not None:
                named[gang.record.name][id] = gang
        return named

    def _wanted(self, runs: dict[str, GangRun]) -> list[RunRecord]:
        """The runs that a name can mean, now or once its running ones have ended.

        A run without a checkpoint is among them if it is the newest, since it makes `resume=True` refuse.
        """
        trained = [gang for gang in runs.values() if gang.record.generations and not gang.record.deleted]
        saved = [gang for gang in trained if gang.owns_checkpoint]
        finished = [gang for gang in saved if gang.record.state == "finished"]
        running = [gang for gang in trained if gang.record.state == "open"]
        chosen = [*(finished[-FINISHED_RUNS_KEPT:] or saved[-1:]), *running, *trained[-1:]]
        return [
            runs[id].record for id in dict.fromkeys(gang.checkpoint_owner for gang in chosen) if id in runs
        ]

    def _surplus(self, listing: BackupListing, wanted: dict[str, list[RunRecord]]) -> list[str]:
        kept = set()
        for copy in listing.copies:
            if not (gang := self._runs.all.get(id := f"r{copy.run}")) or gang.record.deleted:
                continue
            record, others = gang.record, wanted.get(gang.record.name or "", [])
            # A damaged copy stays if it is the only one, so that a later cluster notices the loss too.
            is_best = copy == self._whole[id] if id in self._whole else _is_original(copy, record)
            if is_best and (record in others or not all(map(self._can_stand_in, others))):
                kept.add(copy.folder)
        return [copy.folder for copy in listing.copies if copy.folder not in kept]

    def _forget_superseded(self) -> None:
        """Runs that were only ever in the backup, and have left it for newer ones."""
        listed = {copy.run for copy in self._listing.copies} if self._listing else set()
        for runs in self._by_name().values():
            wanted = self._wanted(runs)
            for record in (gang.record for gang in runs.values() if gang.record not in wanted):
                if record.restored and not record.restored.was_fetched and number_of(record.id) not in listed:
                    self._runs.delete_checkpoint(record.id, with_users=True)

    def _is_copied(self, record: RunRecord) -> bool:
        if not (copy := self._whole.get(record.id)):
            return False
        return _is_original(copy, record) or copy.version >= _version(self._runs.all[record.id])

    def _can_stand_in(self, record: RunRecord) -> bool:
        if record.state == "open" and (copy := self._whole.get(record.id)):
            return copy.version.step >= 0 or not record.saved
        return self._is_copied(record)

    def _is_due(self, record: RunRecord) -> bool:
        if self._is_copied(record) or not self._may_try(record.id):
            return False
        waited_s = self._outbox.now - self._copied_at.get(record.id, -COPY_INTERVAL_S)
        return waited_s >= COPY_INTERVAL_S or not self._can_stand_in(record)

    def _may_try(self, subject: str) -> bool:
        if not (failure := self._failures.get(subject)):
            return True
        pause_s = min(RETRY_S + (failure.last_at - failure.first_at) / 4, LONGEST_RETRY_S)
        return self._outbox.now - failure.last_at >= pause_s

    def _has_holders(self, record: RunRecord) -> bool:
        return bool(record.saved and self._state.copies.holders(record.saved))

    def _order_to_copy(self, record: RunRecord, claim: tuple[int, str]) -> messages.WriteCopy:
        archive, saved = self._state.archive, record.saved
        run = RunDescription(
            id=record.id,
            name=record.name or "",
            workers=record.workers,
            slots_per_worker=record.slots_per_worker,
            terms=record.terms,
            generations=record.generations,
            processor=record.processor,
            has_raised=has_raised(record.error),
            artifact=saved,
            started_at=record.started_at,
            copied_at=self._state.events.wall_clock(),
        )
        history = messages.RunHistory(archive.metrics(record.id), archive.summaries(record.id))
        holders = self._state.copies.holders(saved) if saved else []
        return messages.WriteCopy(claim, _version(self._runs.all[record.id]), run, history, holders)


def _version(gang: GangRun) -> RunVersion:
    saved, has_ended = gang.record.saved, gang.record.state != "open"
    return RunVersion(saved.generation, saved.step, has_ended) if saved else RunVersion(-1, -1, has_ended)


def _is_original(copy: RunCopy, record: RunRecord) -> bool:
    return record.restored is not None and copy.folder == record.restored.folder


def _rank(copy: RunCopy) -> tuple[int, RunVersion, bool, str]:
    return copy.claim, copy.version, copy.is_whole, copy.folder


def _record_of(run: RunDescription, folder: str) -> RunRecord:
    """A run that was going has failed, as it does on a live cluster when its job is lost."""
    shape = run.workers, run.slots_per_worker, run.terms
    record = RunRecord(run.id, NO_JOB, number_of(run.id), run.name, *shape, run.artifact, "finished")
    if not (run.artifact and run.artifact.final):
        kind = "TaskError: its function raised" if run.has_raised else "it had not finished"
        record.state, record.error = "failed", f"{kind}, on the cluster that wrote the backup"
    record.generations, record.processor = run.generations, run.processor
    record.started_at, record.ended_at = run.started_at, run.copied_at
    record.restored = Restored(folder, run.copied_at)
    return record
