"""Decides what the backup holds, and when a run comes back from it. The backup agent does the copying."""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from msgspec.structs import replace

from drumline.control import resuming, schema
from drumline.control.backup_claim import ADVICE, Claim
from drumline.control.backup_contents import Contents, by_name, version_of, wanted_of
from drumline.control.effects import NotYet, RequestId
from drumline.control.schema import BackupRecord, Restored, RunRecord, number_of
from drumline.control.state import ClusterState
from drumline.errors import ClusterUnavailableError, DataLostError
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupListing, BackupOrder, BackupState, RunDescription
from drumline.protocol.control_messages import (
    DeleteCheckpoint,
    FindCheckpoint,
    GetRun,
    OpenRun,
    Submit,
    has_raised,
)
from drumline.protocol.status_messages import GetMetrics

COPY_INTERVAL_S = 300.0  # Of a running run, and of looking at an idle backup.
CHECK_INTERVAL_S = 24 * 3600.0  # Of reading a copy back.
FRESH_S = 0.5
PATIENCE_S, KEYS_PATIENCE_S = 300.0, 10.0
FIRST_LISTING_S = 10.0  # For which a new leader waits for a backup that is silent.
SILENCE_S = 60.0  # Longer than any one request of the agent to the backup should take.
RETRY_S, LONGEST_RETRY_S = 2.0, 30.0
NO_JOB = "-"
OLD_COPIES, KEYS, NAME = "old copies", "keys", "name"
_STRAY = "is of no run that this cluster knows, and is left alone"


@dataclass(frozen=True)
class _Failure:
    problem: str
    first_at: float
    last_at: float
    is_damage: bool = False


class _View(NamedTuple):
    """The last listing, and what it means."""

    listing: BackupListing
    claim: Claim
    contents: Contents


class Backups:
    """Compares the runs' records with the backup's last listing, and gives the agent one order at a time.

    Copies are never overwritten, and an order is sent only after a write has proved that this controller
    still leads. A new cluster only reads another's backup until it begins or deletes a run. It then claims
    the backup, and reads it once more. `awaited` says what the records are waiting for, if anything.
    """

    def __init__(
        self, state: ClusterState, stored: Mapping[str, bytes], awaited: Callable[[], str | None]
    ) -> None:
        self._state, self._outbox, self._runs, self._awaited = state, state.outbox, state.runs, awaited
        self._record = next(iter(schema.load(stored, BackupRecord)), None)
        self._view: _View | None = None
        self._refusal: str | None = None  # Why this cluster must not use the backup.
        self._wants_claim = self._wants_listing = False
        self._listed_at, self._heard_at = -math.inf, state.outbox.now
        self._checked = 0, 0
        self._copied_at: dict[str, float] = {}
        self._verified_at: dict[str, float] = {}  # By folder.
        self._damaged: set[str] = set()  # Folders.
        self._named_strays: set[str] = set()
        self._requested: dict[str, None] = {}  # Runs to restore.
        self._order: BackupOrder | None = None
        self._subject = ""  # The run that the last order is about.
        self._failures: dict[str, _Failure] = {}  # By subject.

        def answering(decide: Callable[[Any], object]) -> Callable[[RequestId, Any], None]:
            return lambda call, request: state.outbox.reply(call, decide(request))

        self.handlers: dict[type, Callable[[RequestId, Any], None]] = {
            messages.GetBackupPlace: answering(lambda _: self.place),
            messages.NextBackupOrder: answering(self._next_order),
            messages.AwaitBackupWork: answering(self._await_work),
            messages.AdoptRuns: answering(self._adopt),
            messages.CopyRestored: answering(self._restored),
            messages.BackupProgress: answering(self._progress),
            messages.AwaitBackup: answering(self._await_copy),
            messages.AwaitKeys: answering(self._await_keys),
            messages.AwaitRemoval: answering(self._await_removal),
            messages.CheckBackup: answering(self._describe),
        }

    @property
    def place(self) -> str | None:
        return self._record.place if self._record else None

    def use(self, place: str | None, is_inherited: bool = False) -> None:
        """The controller's option, at the start of its term. None keeps the place, and "" gives it up."""
        cluster, before = self._state.cluster, self.place
        if place is None or place == (before or ""):
            return
        if place:
            last, has_runs = self._record, cluster.runs > 0
            self._record = BackupRecord("place", place, cluster.epoch, was_read=has_runs, is_closed=has_runs)
            self._record.was_inherited = is_inherited and has_runs and not last
            if last and has_runs:
                is_reader = not (last.is_closed or last.claim)
                self._record.left_off = (cluster.runs, last.adopted) if is_reader else last.left_off
                self._record.name_read = last.name_read
            self._outbox.save(self._record)
        else:
            self._record = None
            self._outbox.delete(BackupRecord, "place")
        if before:
            self._state.events.add("backup changed", cluster.id, f"from {before} to {place or 'none'}")

    def note_copied_records(self) -> None:
        if self._record:
            self._record.needs_listing = True
            self._outbox.save(self._record)

    def holds(self, record: RunRecord) -> bool:
        """Whether a run's checkpoint could be restored, as far as is known."""
        if self._view:
            return self._view.contents.is_copied(record)
        return bool(self._record and record.restored)

    def prepare_for(self, request: object) -> None:
        """Hold a request for a run until the backup's runs are known, and its checkpoint is on nodes."""
        if self._record and isinstance(request, Submit) and request.key:
            if not self._record.was_read:  # It may hold that key.
                self._check_usable(is_known=False)
            self._await_listing(self._record)
        if not isinstance(request, OpenRun | FindCheckpoint | GetRun | GetMetrics | DeleteCheckpoint):
            return
        if self._record and isinstance(request, OpenRun | DeleteCheckpoint):
            self._take_over(self._record, request)
        if self._record and isinstance(request, OpenRun | FindCheckpoint):
            # The backup may know more than records that an operator has just confirmed.
            is_listed = self._view and not self._view.claim.absence
            is_trusted = self._record.epoch == self._state.cluster.epoch and not self._record.needs_listing
            self._check_usable(
                self._record.was_read and bool(is_listed or is_trusted) and not self._to_adopt()
            )
            self._await_listing(self._record)
        if self._record and isinstance(request, DeleteCheckpoint):
            gang = self._runs.all.get(request.run)
            if gang and gang.record.name is not None:
                self._record.unmarked.append(number_of(request.run))
                self._outbox.save(self._record)
        runs, gang, record = self._runs.all, None, None
        if isinstance(request, GetRun | GetMetrics):
            gang = runs.get(request.run)
        elif isinstance(request, FindCheckpoint):
            gang = resuming.find(runs, request)
        elif (
            isinstance(request, OpenRun)
            and request.resume
            and all(each.record.index != request.index for each in self._runs.of_job(request.caller.job))
        ):
            record = resuming.to_resume(runs, self._state.jobs, request)
        if (record := gang.record if gang else record) and record.saved:
            owner = runs[record.saved.owner].record
            if not isinstance(request, GetMetrics) or (owner.restored and not owner.restored.was_fetched):
                self._restore(owner)

    # For programs.

    def _take_over(self, record: BackupRecord, request: OpenRun | DeleteCheckpoint) -> None:
        if record.is_closed and record.epoch == self._state.cluster.epoch:
            return
        if self._state.membership.records:
            self._wants_claim = True
            self._check_usable(is_known=False)
        if isinstance(request, DeleteCheckpoint):  # A gang is refused anyway.
            raise ClusterUnavailableError("a new cluster changes its backup only once a node has joined it")

    def _await_listing(self, record: BackupRecord) -> None:
        """Another cluster may be changing it, or it may show that the records were rolled back."""
        now = self._outbox.now
        if record.is_closed:
            is_fresh = bool(self._view) or now > FIRST_LISTING_S
        else:
            is_fresh = now - self._listed_at <= FRESH_S
        if not is_fresh and not self._problem("", SILENCE_S):
            self._wants_listing = True
            raise NotYet

    def _check_usable(self, is_known: bool) -> None:
        if self._refusal:
            raise ClusterUnavailableError(self._refusal)
        if not is_known:
            if problem := self._problem("", SILENCE_S):
                raise ClusterUnavailableError(f"the backup cannot be read: {problem}")
            raise NotYet

    def _describe(self, _: object) -> BackupState | None:
        if not (record := self._record):
            return None
        if (awaited := self._awaited()) and (self._state.cluster.doubt or self._outbox.now > LONGEST_RETRY_S):
            return BackupState(record.place, None, [f"The controller is waiting for {awaited}."])
        view = self._view
        self._check_usable(bool(view and not view.claim.absence and not next(self._first_orders(view), None)))
        assert view
        notes = [
            f"It lacks run {each.id} of {each.name!r}, which no live node holds." for each in self._lost()
        ]
        notes += [f"It also has {copy.folder}, which {_STRAY}." for copy in view.contents.strays]
        if due := [each.id for each in self._uncopied(view)]:
            notes.append(
                f"It does not yet hold {', '.join(due)}. Keep the cluster up until `up` no longer says so."
            )
        return BackupState(record.place, len(view.contents.whole), notes)

    def _restore(self, record: RunRecord) -> None:
        lacks_history = record.restored and not record.restored.was_fetched and self.holds(record)
        if self._has_holders(record) and not lacks_history:
            return
        failure, now = self._failures.get(record.id), self._outbox.now
        if not record.restored:  # Its nodes may return, so the request goes on without the backup's help.
            if self._refusal or not self.holds(record) or self._problem(record.id, SILENCE_S, 0, SILENCE_S):
                return
        elif not self._record:
            raise DataLostError(self._unrestored(record, "the cluster no longer has a backup"))
        elif record in self._lost():
            raise DataLostError(self._unrestored(record, f"{self.place} does not hold it"))
        elif failure and failure.is_damage and now - failure.last_at < RETRY_S:
            raise DataLostError(self._unrestored(record, failure.problem))
        elif problem := self._refusal or self._problem(record.id, SILENCE_S, PATIENCE_S, RETRY_S):
            raise ClusterUnavailableError(self._unrestored(record, problem))
        self._requested[record.id] = None
        raise NotYet

    def _unrestored(self, record: RunRecord, problem: str) -> str:
        self._requested.pop(record.id, None)
        return f"run {record.id} of {record.name!r} could not be restored from the backup: {problem}"

    def _await_copy(self, request: messages.AwaitBackup) -> None:
        gang = next(
            (each for each in self._runs.of_job(request.job) if each.record.index == request.index), None
        )
        if not (self._record and gang):
            return
        if (record := self._runs.get(gang.checkpoint_owner).record).name is None or record.deleted:
            return
        wanted = wanted_of(by_name(self._runs.all)[record.name])
        # Newer runs may have taken its place already.
        awaited = [record] if record in wanted else [each for each in wanted if each.state == "finished"]
        for each in awaited:
            contents = self._view.contents if self._view else None
            if self._refusal or not (contents and contents.is_copied(each)) or contents.unranked(each):
                if problem := self._refusal or self._problem(each.id, PATIENCE_S, for_s=PATIENCE_S):
                    raise ClusterUnavailableError(
                        f"run {record.name!r} has ended and is saved on the cluster, but is not in the "
                        f"backup: {problem}"
                    )
                raise NotYet

    def _await_keys(self, _: object) -> None:
        if not self._record or (self._view and not self._missing_keys(self._view)):
            return
        if not self._record.is_closed and self._view and not self._view.claim.is_uncontested:
            raise ClusterUnavailableError("this cluster only reads it until it begins or deletes a run")
        if problem := self._refusal or self._problem(KEYS, SILENCE_S, for_s=KEYS_PATIENCE_S):
            raise ClusterUnavailableError(problem)
        raise NotYet

    def _missing_keys(self, view: _View) -> list[str]:
        return sorted(self._state.keys.finished - view.listing.keys)

    def _await_removal(self, request: messages.AwaitRemoval) -> None:
        view, run = self._view, request.run
        is_gone = view and not view.claim.absence and run not in view.contents.known and self._subject != run
        if not self._record:
            return
        is_marked = number_of(run) not in self._record.unmarked
        if view and is_gone and is_marked and not self._refusal and not self._failures.get(""):
            return self._await_successors(run, view)
        if problem := self._refusal or self._problem(OLD_COPIES, PATIENCE_S, LONGEST_RETRY_S, SILENCE_S):
            raise ClusterUnavailableError(
                f"the checkpoint of {run} is deleted from the nodes, but may still be in the backup, where a "
                f"new cluster would find it. The controller goes on trying: {problem}"
            )
        raise NotYet

    def _await_successors(self, run: str, view: _View) -> None:
        """Its name may now mean a run that had left the backup."""
        for each in self._uncopied(view):
            if each.state != "open":
                if problem := self._problem(each.id, PATIENCE_S, LONGEST_RETRY_S, SILENCE_S):
                    raise ClusterUnavailableError(
                        f"the checkpoint of {run} is deleted, but the backup lacks run {each.id} of "
                        f"{each.name!r}. The controller goes on trying: {problem}"
                    )
                raise NotYet

    def _uncopied(self, view: _View) -> list[RunRecord]:
        wanted = (each for runs in by_name(self._runs.all).values() for each in wanted_of(runs))
        return [each for each in wanted if self._has_holders(each) and not view.contents.can_stand_in(each)]

    def _problem(self, subject: str, silence_s: float, for_s: float = 0, within_s: float = 1e9) -> str | None:
        """A failure of the subject or of the whole backup, which has lasted `for_s` and is recent."""
        now = self._outbox.now
        for failure in filter(None, map(self._failures.get, (subject, ""))):
            if now - failure.first_at >= for_s and now - failure.last_at < within_s:
                return failure.problem
        return f"it has not answered for {silence_s:.0f} s" if now - self._heard_at > silence_s else None

    # For the agent.

    def _next_order(self, request: messages.NextBackupOrder) -> BackupOrder | None:
        if not (record := self._record):
            return None
        self._heard_at = self._listed_at = self._outbox.now
        self._wants_listing = False
        view = self._take_in(record, request.listing)
        self._check_last_order(view)
        self._state.copies.spare(None)
        ahead = view.contents.run_ahead()
        refusal = view.claim.refusal or (
            ahead and f"the backup knows more of run {ahead} than the controller's records do. {ADVICE}"
        )
        if refusal and refusal != self._refusal:
            self._state.events.add("backup refused", self._state.cluster.id, refusal)
        self._refusal = refusal
        if not refusal:
            self._state.keys.adopt(request.listing.keys)
        if record.needs_listing and not refusal and not view.claim.absence:
            record.needs_listing = False
            self._outbox.save(record)
        self._subject, order = next(self._orders(), ("", None))
        if view.claim.absence:
            self._note_failure("", view.claim.absence)
        elif self._subject or not order:
            self._failures.pop("", None)
        self._order = order
        if isinstance(order, messages.ClaimBackup):
            record.claim, record.epoch = order.number, self._state.cluster.epoch
            self._outbox.save(record)
        elif isinstance(order, messages.WriteCopy):
            self._copied_at[self._subject] = self._outbox.now
            self._state.copies.spare(order.run.artifact)
        if view.claim.is_held and record.is_closed and not refusal:
            self._forget_superseded(view.contents)
            self._name_strays(view.contents)
        self._outbox.confirm_term()
        return order

    def _take_in(self, record: BackupRecord, listing: BackupListing) -> _View:
        self._damaged &= (folders := {copy.folder for copy in listing.copies})
        self._verified_at = {folder: at for folder, at in self._verified_at.items() if folder in folders}
        copies = [
            replace(each, is_whole=False) if each.folder in self._damaged else each for each in listing.copies
        ]
        self._follow_move(record, listing)
        deleted_under = dict(sorted(listing.deleted))  # The highest claim, by run.
        for run, (number, _) in () if record.is_closed else record.adopted.items():
            if deleted_under.get(run, 0) >= number and f"r{run}" in self._runs.all:  # By the backup's owner.
                self._runs.delete_checkpoint(f"r{run}")
        unmarked = [
            run
            for run in record.unmarked
            if self._runs.is_deleted(f"r{run}") and (run, record.claim) not in listing.deleted
        ]
        if unmarked != record.unmarked:
            record.unmarked = unmarked
            self._outbox.save(record)
        claim = Claim(self._state, record, listing)
        self._view = _View(listing, claim, Contents(self._state, record, copies, claim.numbers))
        for id, known in self._view.contents.known.items():
            if (gang := self._runs.all.get(id)) and gang.record.restored:
                self._runs.follow_rank(gang.record, max((copy.ranked_at for copy in known), default=0))
        return self._view

    def _follow_move(self, record: BackupRecord, listing: BackupListing) -> None:
        """A cluster that has begun no run goes on reading its backup, once that shows at the new place."""
        cluster, owners = self._state.cluster, {id for _, id in listing.claims}
        # Only random names tell. An owner that is given a new place makes the same claim there.
        originals = {each.record.restored.folder for each in self._runs.all.values() if each.record.restored}
        has_original = any(copy.folder in originals for copy in listing.copies)
        is_same = has_original or (listing.name and listing.name == record.name_read)
        if is_same and cluster.id not in owners and record.left_off and record.left_off[0] == cluster.runs:
            record.adopted, record.left_off = record.left_off[1], None
            record.claim, record.was_claimed, record.was_read, record.is_closed = 0, False, False, False
            self._outbox.save(record)
        if not record.is_closed and listing.name and listing.name != record.name_read:
            record.name_read = listing.name
            self._outbox.save(record)

    def _check_last_order(self, view: _View) -> None:
        copy, order = view.contents.whole.get(self._subject), self._order
        if isinstance(order, messages.WriteCopy) and not (copy and copy.version >= order.version):
            self._note_failure(self._subject, "its copy was written, but the backup does not list it whole")
        elif isinstance(order, messages.RankCopy) and not (copy and copy.ranked_at >= order.ranked_at):
            self._note_failure(self._subject, "its new rank was written, but the backup does not list it")
        elif isinstance(order, messages.NameBackup) and not view.listing.name:
            self._note_failure(NAME, "its name was written, but the backup does not list it")
        elif isinstance(order, messages.WriteKeys) and not view.listing.keys.issuperset(order.keys):
            self._note_failure(KEYS, "jobs' keys were written, but the backup does not list them")
        elif isinstance(order, messages.DeleteCopies) and set(order.deleted) - set(view.listing.deleted):
            self._note_failure(OLD_COPIES, "a run's mark in deleted/ could not be written")
        elif order:
            self._failures.pop(self._subject, None)
            if isinstance(order, messages.CheckCopy | messages.RestoreCopy):
                self._verified_at[order.folder] = self._outbox.now
            elif copy and isinstance(order, messages.WriteCopy):
                self._verified_at[copy.folder] = self._outbox.now

    def _await_work(self, _: object) -> None:
        """It is asked again at every tick, so it goes through the runs only after a write or each second."""
        now = self._heard_at = self._outbox.now
        last, self._checked = self._checked, (self._outbox.revision, int(now))
        is_unchanged = last == self._checked and not (self._requested or self._wants_claim)
        interval_s = RETRY_S if self._view and self._view.claim.absence else COPY_INTERVAL_S
        interval_s = 0 if self._wants_listing else interval_s
        if now - self._listed_at < interval_s and (is_unchanged or not next(self._orders(), None)):
            raise NotYet

    def _progress(self, request: messages.BackupProgress) -> None:
        self._heard_at = self._outbox.now
        if request.problem:
            if request.is_damage and isinstance(self._order, messages.CheckCopy):
                self._damaged.add(self._order.folder)
            if (
                request.is_damage
                and isinstance(self._order, messages.RestoreCopy)
                and self._has_twin(self._order.folder)
            ):
                self._damaged.add(self._order.folder)
            else:
                self._note_failure(self._subject, request.problem, request.is_damage)
            self._subject, self._order = "", None
            self._state.copies.spare(None)

    def _has_twin(self, folder: str) -> bool:
        """A cluster may have been lost between a damaged copy's repair and its removal."""
        copies = self._view.contents.known.get(self._subject, []) if self._view else []
        versions = [each.version for each in copies if each.folder == folder]
        return any(each.is_whole and each.version in versions and each.folder != folder for each in copies)

    def _note_failure(self, subject: str, problem: str, is_damage: bool = False) -> None:
        now, last = self._outbox.now, self._failures.get(subject)
        self._copied_at.pop(subject, None)
        self._failures[subject] = _Failure(problem, last.first_at if last else now, now, is_damage)
        if not last:
            self._state.events.add("backup failed", subject or self._state.cluster.id, problem)

    def _adopt(self, request: messages.AdoptRuns) -> None:
        record, view, cluster = self._record, self._view, self._state.cluster
        if not record or not view or record.is_closed:
            return
        for copy in sorted(view.contents.to_adopt(), key=lambda copy: copy.run):
            self._runs.adopt(_record_of(request.runs[copy.folder], copy))
            record.adopted[copy.run] = copy.claim, copy.version
        listed = [*(copy.run for copy in view.listing.copies), *(run for run, _ in view.listing.deleted)]
        cluster.runs = max([cluster.runs, *listed])
        self._outbox.save(cluster)
        if request.runs or not record.was_read:
            self._state.events.add("backup read", cluster.id, f"it holds {len(record.adopted)} run(s)")
        record.was_read, record.is_closed = True, view.claim.is_held
        self._outbox.save(record)
        self._take_in(record, view.listing)

    def _restored(self, request: messages.CopyRestored) -> None:
        record, state = self._runs.get(request.artifact.owner).record, self._state
        self._requested.pop(record.id, None)
        if record.saved != request.artifact:
            return self._progress(messages.BackupProgress("its copy is of another checkpoint", True))
        if record.restored:
            record.restored.was_fetched = True
            self._outbox.save(record)
            state.archive.store_summaries(record.id, request.history.summaries)
            state.archive.note_metrics(record.id, request.history.metrics, has_ended=True)
        state.copies.keep(request.artifact, request.holders)
        state.events.add("run restored", record.id, f"step {request.artifact.step}, from the backup")

    # The decisions.

    def _to_adopt(self) -> list[str]:
        if not self._view or not self._record or self._record.is_closed:
            return []
        return [copy.folder for copy in self._view.contents.to_adopt()]

    def _first_orders(self, view: _View) -> Iterator[BackupOrder]:
        """Those that come before any other."""
        record, claim = self._record, view.claim
        assert record
        is_vouched_for = bool(self._state.membership.records)  # An emptied controller has met no node.
        self._wants_claim |= bool(record.unmarked)
        has_read = record.was_read and not self._to_adopt()
        is_wanted = self._wants_claim or claim.is_uncontested or (record.is_closed and not record.was_claimed)
        if not claim.is_held and is_vouched_for and is_wanted and (has_read or claim.is_uncontested):
            yield claim.next()
        if not record.is_closed and (claim.is_held or not has_read):
            yield messages.DescribeRuns(self._to_adopt())

    def _orders(self) -> Iterator[tuple[str, BackupOrder]]:
        """What is to be done, each after its subject, the most urgent first."""
        view, state = self._view, self._state
        if not view or self._refusal or view.claim.absence:
            return
        if first := next(self._first_orders(view), None):
            yield "", first
            return
        self._wants_claim, contents = False, view.contents
        for id in filter(self._runs.all.__contains__, self._requested):
            folder = contents.folder_to_restore(self._runs.all[id].record)
            if folder and state.membership.live and self._may_try(id):
                yield id, messages.RestoreCopy(folder, state.membership.infos())
        for order in self._changes(view):
            if view.claim.is_held:
                yield order
            elif self._record and self._record.is_closed:  # Its records have been confirmed.
                yield "", view.claim.next()

    def _changes(self, view: _View) -> Iterator[tuple[str, BackupOrder]]:
        contents, now = view.contents, self._outbox.now
        wanted = {name: wanted_of(runs) for name, runs in by_name(self._runs.all).items()}
        if (keys := self._missing_keys(view)) and self._may_try(KEYS):
            yield KEYS, messages.WriteKeys(keys)
        records = [record for records in wanted.values() for record in records]
        for record in records:
            if (folder := contents.unranked(record)) and self._may_try(record.id):
                yield record.id, messages.RankCopy(folder, record.ranked_at)
        folders, marks = contents.surplus(wanted), contents.marks()
        if (folders or marks) and self._may_try(OLD_COPIES):
            yield OLD_COPIES, messages.DeleteCopies(folders, marks)
        # Newest first, or a cluster that is lost meanwhile would leave a name with only its older run.
        due = [record for record in reversed(records) if self._is_due(record, contents)]
        for record in sorted(
            due, key=lambda record: (record.state == "open", self._copied_at.get(record.id, 0))
        ):
            if not record.saved or self._has_holders(record):
                yield record.id, self._order_to_copy(record, view.claim.own)
            # Holders count once a commit is durable.
            elif self._outbox.is_idle and not (record.restored and contents.is_listed(record.id)):
                self._note_failure(record.id, "no live node holds its checkpoint")
        if view.claim.is_held and not view.listing.name and self._may_try(NAME):
            yield NAME, messages.NameBackup(view.claim.own[0])
        # Only while it could be copied again.
        for record in filter(self._has_holders, records if view.claim.is_held else ()):
            copy = contents.whole.get(record.id)
            is_due = copy and now - self._verified_at.get(copy.folder, -CHECK_INTERVAL_S) >= CHECK_INTERVAL_S
            if copy and is_due and self._may_try(record.id):
                yield record.id, messages.CheckCopy(copy.folder)

    def _lost(self) -> list[RunRecord]:
        """Adopted runs that are neither on nodes nor in the backup, as after a change of its place."""
        if not (view := self._view) or view.claim.absence:
            return []
        adopted = (gang.record for gang in self._runs.all.values() if gang.record.restored)
        unlisted = (each for each in adopted if each.saved and each.id not in view.contents.known)
        return [each for each in unlisted if not self._has_holders(each)]

    def _forget_superseded(self, contents: Contents) -> None:
        """Runs that were only ever in the backup, and have left it for newer ones."""
        for runs in by_name(self._runs.all).values():
            wanted = wanted_of(runs)
            for record in (gang.record for gang in runs.values() if gang.record not in wanted):
                is_unused = record.restored and not record.restored.was_fetched
                if is_unused and record.id not in contents.known and all(map(contents.can_stand_in, wanted)):
                    self._runs.delete_checkpoint(record.id, with_users=True)

    def _name_strays(self, contents: Contents) -> None:
        cluster = self._state.cluster
        for copy in (each for each in contents.strays if each.folder not in self._named_strays):
            self._named_strays.add(copy.folder)
            cluster.runs = max(cluster.runs, copy.run)  # So that a later cluster can adopt it.
            self._state.events.add("backup has more", cluster.id, f"{copy.folder} {_STRAY}")

    def _is_due(self, record: RunRecord, contents: Contents) -> bool:
        if contents.is_copied(record) or not self._may_try(record.id):
            return False
        waited_s = self._outbox.now - self._copied_at.get(record.id, -COPY_INTERVAL_S)
        return waited_s >= COPY_INTERVAL_S or not contents.can_stand_in(record)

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
            ranked_at=record.ranked_at,
            copied_at=self._state.events.wall_clock(),
        )
        history = messages.RunHistory(archive.metrics(record.id), archive.summaries(record.id))
        holders = self._state.copies.holders(saved) if saved else []
        return messages.WriteCopy(claim, version_of(self._runs.all[record.id]), run, history, holders)


def _record_of(run: RunDescription, copy: messages.RunCopy) -> RunRecord:
    """A run that was going has failed, as it does on a live cluster when its job is lost."""
    shape = run.workers, run.slots_per_worker, run.terms
    record = RunRecord(run.id, NO_JOB, number_of(run.id), run.name, *shape, run.artifact, "finished")
    if not (run.artifact and run.artifact.final):
        kind = "TaskError: its function raised" if run.has_raised else "it had not finished"
        record.state, record.error = "failed", f"{kind}, on the cluster that wrote the backup"
    record.generations, record.processor = run.generations, run.processor
    record.started_at, record.ended_at = run.started_at, run.copied_at
    record.ranked_at = run.ranked_at
    record.restored = Restored(copy.folder, run.copied_at, was_running=not copy.version.has_ended)
    return record
