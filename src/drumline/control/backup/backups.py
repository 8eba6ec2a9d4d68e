"""Decides what the backup holds, and when a run comes back from it. The backup agent does the copying."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from drumline.control.backup.claim import ADVICE, Adoptions, Claim, new_record, recognise, with_lost_id
from drumline.control.backup.contents import Contents, wanted_of
from drumline.control.backup.descriptions import NO_JOB, order_to_copy, record_of
from drumline.control.backup.failures import RETRY_S, Failures
from drumline.control.backup.keys import learn_keys, orders_about_keys, spent_logs
from drumline.control.jobs.keys import digests_of
from drumline.control.machine import schema
from drumline.control.machine.effects import NotYet
from drumline.control.machine.schema import BackupRecord, RunRecord
from drumline.control.machine.state import ClusterState
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupListing, BackupOrder
from drumline.protocol.types import Artifact

COPY_INTERVAL_S = 300.0  # Of a running run, and of looking at an idle backup.
CHECK_INTERVAL_S = 24 * 3600.0  # Of reading a copy back.
NAMES_AT_ONCE = 32  # A look takes so many that have changed, and as many of all the rest in turn.
LOOKS_AT_ONCE = 4
PREDECESSORS_KEPT = 8
_ABOUT_KEYS = messages.WriteKeys, messages.WriteTokens, messages.MarkLostLogs
OLD_COPIES, KEYS, ID = "old copies", "keys", "id"
STRAY = "is of no run that this cluster knows, and is left alone"


class View(NamedTuple):
    """The last listing, and what it means."""

    listing: BackupListing
    claim: Claim
    contents: Contents


class Backups:
    """Compares the runs' records with the backup's last listing, and gives the agent one order at a time.

    Copies are never overwritten, and an order is sent only after a write has proved that this controller
    still leads. A new cluster only reads another's backup until it begins or deletes a run. It then claims
    the backup, and reads it once more.
    """

    def __init__(self, state: ClusterState, stored: Mapping[str, bytes]) -> None:
        self._state, self._outbox, self._runs = state, state.outbox, state.runs
        record = next(iter(schema.load(stored, BackupRecord)), None)
        self.record: BackupRecord | None = record if record and record.place else None
        self._left: BackupRecord | None = None if self.record else record
        self._adopted = Adoptions(state, stored, record)
        self.view: View | None = None
        self.refusal: str | None = None  # Why this cluster must not use the backup.
        self.wants_claim = self.wants_listing = False
        self.listed_at = -math.inf
        self.listings = self._listings_wanted = 0
        self._is_agent_idle = False  # It will not list the backup until it is told to.
        self._unsurveyed: list[str] = []  # Names.
        self._copied_at: dict[str, float] = {}
        self._verified_at: dict[str, float] = {}  # By folder.
        self._damaged: set[str] = set()  # Folders.
        self._named_strays: set[str] = set()
        self.requested: dict[str, None] = {}  # Runs to restore.
        self.given_up: set[Artifact] = set()  # Lost checkpoints that older ones may replace.
        self._order: BackupOrder | None = None
        self._subject = ""  # The run that the last order is about.
        self.ordered: dict[str, BackupOrder] = {}  # Since the last listing, by subject.
        self.failures = Failures(state)
        self.is_taking_key: Callable[[], bool] = lambda: False  # Its job may need runs that seem superseded.

        self.on_listing: Callable[[], None] = lambda: None

        self.answers: dict[type, Callable[[Any], object]] = {
            messages.GetBackupPlace: self._greet_agent,
            messages.NextBackupOrder: self._next_order,
            messages.AwaitBackupWork: self._await_work,
            messages.AdoptRuns: self._adopt,
            messages.CopyRestored: self._restored,
            messages.BackupProgress: self._progress,
        }

    @property
    def place(self) -> str | None:
        return self.record.place if self.record else None

    def use(self, place: str | None) -> None:
        """The controller's option, at the start of its term. None keeps the place, and "" gives it up."""
        cluster, before = self._state.cluster, self.place
        if place is None or place == (before or ""):
            return
        if place:
            if left := self._left:
                left.is_closed |= cluster.runs > left.runs_when_left
                left.needs_listing, left.runs_listed = True, cluster.runs
                self.record, self._left = left, None
            if self.record and self.record.backup_id:  # Its listing will show whether it is the same.
                self.record.place, self.record.has_moved = place, True
            else:
                self.record = new_record(self._state, self._adopted, place, self.record)
            self._outbox.save(self.record)
        elif self.record:  # It says which copies are whose, should the cluster be given that backup again.
            self.record.place, self.record.runs_when_left = "", cluster.runs
            self._outbox.save(self.record)
            self.record, self._left = None, self.record
        if before:
            self._state.events.add("backup changed", cluster.id, f"from {before} to {place or 'none'}")

    def await_listing(self) -> None:
        """The records may be old, which the backup would show."""
        if self.record and not self.record.needs_listing:
            self.record.needs_listing, self.record.runs_listed = True, self._state.cluster.runs
            self._outbox.save(self.record)

    @property
    def is_witness(self) -> bool:
        """Whether the backup is this cluster's, and has shown nothing that the records lack."""
        view, record = self.view, self.record
        return bool(view and record and view.claim.is_held and not self.refusal and not record.needs_listing)

    @property
    def awaited(self) -> str | None:
        if self.record and self.record.needs_listing:
            return f"the backup in {self.record.place} to be read: it may know of newer checkpoints"
        return None

    def ask_for_listing(self) -> int:
        """Returns what `listings` will be once one has come that began after now."""
        wanted = self.listings + (1 if self._is_agent_idle else 2)
        self._listings_wanted = max(self._listings_wanted, wanted)
        return wanted

    def wanted(self, names: Iterable[str]) -> dict[str, list[RunRecord]]:
        """The runs that belong in the backup, by name."""
        return {name: wanted_of(self._runs.all.named(name), self._open_key) for name in names}

    def _open_key(self, record: RunRecord) -> str:
        """The digest of the unfinished key under which a run was trained, on any cluster. Empty if none."""
        if job := self._state.jobs.all.get(record.parent or record.job):
            key, program = job.record.user_key, job.record.program
            return digests_of(key, program)[0] if key and program and job.record.has_open_key else ""
        key = record.restored.key if record.restored else ""
        return key if self.view and key in self.view.listing.logs else ""

    def left_out(self) -> list[str]:
        kept = {record.id for records in self.wanted(self._runs.all.names()).values() for record in records}
        saved = (gang.record for gang in self._runs.all.values() if gang.owns_checkpoint)
        return [each.id for each in saved if each.name and each.job != NO_JOB and each.id not in kept]

    def hurry(self, run: str) -> None:
        """Copy a running run's newest checkpoint without waiting for its turn."""
        self._copied_at.pop(run, None)
        self._look_again_at(run)

    def _look_again_at(self, run: str) -> None:
        if (gang := self._runs.all.get(run)) and gang.record.name is not None:
            self._runs.all.touch(gang.record.name)

    def holds(self, record: RunRecord) -> bool:
        """Whether a run's checkpoint could be restored, as far as is known."""
        if self.view:
            return self.view.contents.is_copied(record)
        return bool(self.record and record.restored)

    # For the agent.

    def _greet_agent(self, _: object) -> str | None:
        self._is_agent_idle = False
        return self.place

    def _next_order(self, request: messages.NextBackupOrder) -> BackupOrder | None:
        if not self.record:
            return None
        self._state.copies.spare(None)
        if request.listing:
            self._compare(self.record, request.listing)
        record, view = self.record, self.view
        assert view
        self._subject, order = self._most_urgent() or ("", None)
        if not request.listing:
            order = order if isinstance(order, messages.WITHOUT_LISTING) else None
        elif view.claim.absence:
            self._note_failure("", view.claim.absence)
        elif self._subject or not order:
            self.failures.clear("")
        self._order, self._is_agent_idle = order, bool(request.listing) and order is None
        if order:
            self.ordered[self._subject] = order
        if isinstance(order, messages.ClaimBackup):
            record.claim, record.epoch = order.number, self._state.cluster.epoch
            self._outbox.save(record)
        elif isinstance(order, messages.WriteCopy):
            self._copied_at[self._subject] = self._outbox.now
            self._state.copies.spare(order.run.artifact)
        self._outbox.confirm_term()
        if request.listing:
            self._outbox.when_durable(self.on_listing)
        return order

    def _compare(self, record: BackupRecord, found: BackupListing) -> None:
        listing = with_lost_id(record, self._adopted, found)
        record = self.record = recognise(self._state, record, self._adopted, listing)
        self.failures.heard_at = self.listed_at = self._outbox.now
        self.wants_listing, self.listings = False, self.listings + 1
        view = self._take_in(record, listing)
        for subject, order in self.ordered.items():
            self._check_order(view, subject, order)
            if not isinstance(order, messages.CheckCopy):
                self._look_again_at(subject)
        self.ordered = {}
        ahead = view.contents.run_ahead()
        refusal = view.claim.refusal or (
            ahead and f"the backup knows more of run {ahead} than the controller's records do. {ADVICE}"
        )
        if refusal and refusal != self.refusal:
            self._state.events.add("backup refused", self._state.cluster.id, refusal)
        self.refusal = refusal
        if not refusal:
            learn_keys(self._state, found)
        if record.needs_listing and not refusal and not view.claim.absence:
            record.needs_listing, record.runs_listed = False, None
            self._outbox.save(record)
        if view.claim.is_held and record.is_closed and not refusal:
            self._forget_superseded(view.contents)
            self._name_strays(view.contents)

    def _take_in(self, record: BackupRecord, listing: BackupListing) -> View:
        self._damaged &= (folders := {copy.folder for copy in listing.copies})
        self._verified_at = {folder: at for folder, at in self._verified_at.items() if folder in folders}
        copies = [
            replace(each, is_whole=False) if each.folder in self._damaged else each for each in listing.copies
        ]
        if record.has_moved or listing.id != record.backup_id:  # Nothing in it is about this cluster's runs.
            copies, listing = [], BackupListing([], [], id=listing.id)
        deleted_under = dict(sorted(listing.deleted))  # The highest claim, by run.
        for run, (number, _) in () if record.is_closed else self._adopted.items():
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
        self.view = View(listing, claim, Contents(self._state, record, self._adopted, copies, claim.numbers))
        for id, known in self.view.contents.known.items():
            if (gang := self._runs.all.get(id)) and gang.record.restored:
                self._runs.follow_rank(gang.record, max((copy.ranked_at for copy in known), default=0))
        return self.view

    def _check_order(self, view: View, subject: str, order: BackupOrder) -> None:
        copy = view.contents.whole.get(subject)
        if isinstance(order, messages.WriteCopy) and not (copy and copy.version >= order.version):
            self._note_failure(subject, "its copy was written, but the backup does not list it whole")
        elif isinstance(order, messages.RankCopy) and not (copy and copy.ranked_at >= order.ranked_at):
            self._note_failure(subject, "its new rank was written, but the backup does not list it")
        elif isinstance(order, messages.WriteId) and view.listing.lacks_id_file:
            self._note_failure(ID, "its id was written, but the backup does not list it")
        elif isinstance(order, _ABOUT_KEYS) and order in orders_about_keys(
            self._state, view.listing, view.claim.is_held
        ):
            self._note_failure(KEYS, "jobs' keys or tokens were written, but the backup does not list them")
        elif isinstance(order, messages.DeleteLogs) and set(order.files) & set(spent_logs(view.listing)):
            self._note_failure(KEYS, "a finished job's log was removed, but the backup still lists it")
        elif isinstance(order, messages.DeleteCopies) and set(order.deleted) - set(view.listing.deleted):
            self._note_failure(OLD_COPIES, "a run's mark in deleted/ could not be written")
        else:
            self.failures.clear(subject)
            if isinstance(order, messages.CheckCopy | messages.RestoreCopy):
                self._verified_at[order.folder] = self._outbox.now
            elif copy and isinstance(order, messages.WriteCopy):
                self._verified_at[copy.folder] = self._outbox.now

    def _await_work(self, _: object) -> None:
        now = self.failures.heard_at = self._outbox.now
        interval_s = RETRY_S if self.view and self.view.listing.id != self._known_id else COPY_INTERVAL_S
        interval_s = 0 if self.wants_listing or self.listings < self._listings_wanted else interval_s
        if now - self.listed_at < interval_s and not self._most_urgent():
            raise NotYet
        self._is_agent_idle = False

    @property
    def _known_id(self) -> str | None:
        return (self.record.backup_id or None) if self.record else None

    def _progress(self, request: messages.BackupProgress) -> None:
        self.failures.heard_at = self._outbox.now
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
            self.ordered.pop(self._subject, None)
            self._subject, self._order = "", None
            self._state.copies.spare(None)

    def _has_twin(self, folder: str) -> bool:
        """A cluster may have been lost between a damaged copy's repair and its removal."""
        copies = self.view.contents.known.get(self._subject, []) if self.view else []
        versions = [each.version for each in copies if each.folder == folder]
        return any(each.is_whole and each.version in versions and each.folder != folder for each in copies)

    def _note_failure(self, subject: str, problem: str, is_damage: bool = False) -> None:
        self._copied_at.pop(subject, None)
        self.failures.note(subject, problem, is_damage)

    def _adopt(self, request: messages.AdoptRuns) -> None:
        record, view, cluster = self.record, self.view, self._state.cluster
        if not record or not view or record.is_closed:
            return
        for folder, run in request.runs.items():
            copy = view.contents.to_adopt[folder]
            outcome = msgspec.msgpack.decode(run.outcome, type=messages.RunOutcome)
            self._runs.adopt(record_of(run, outcome, copy), outcome.progress)
            self._adopted.add(copy.run, copy.claim, copy.version)
        if not request.is_last:
            return
        if request.runs and not record.was_read:
            cluster.predecessors = [
                id for _, id in view.listing.claims[-PREDECESSORS_KEPT:] if id != cluster.id
            ]
        listed = [*(copy.run for copy in view.listing.copies), *(run for run, _ in view.listing.deleted)]
        cluster.runs = max([cluster.runs, view.listing.last_logged_run, *listed])
        self._outbox.save(cluster)
        if request.runs or not record.was_read:
            self._state.events.add("backup read", cluster.id, f"it holds {len(self._adopted)} run(s)")
        record.was_read, record.is_closed = True, view.claim.is_held
        self._outbox.save(record)
        self._take_in(record, view.listing)

    def _restored(self, request: messages.CopyRestored) -> None:
        record, state = self._runs.get(request.artifact.owner).record, self._state
        self.requested.pop(record.id, None)
        if record.saved != request.artifact and self._may_go_back(record):
            return self._runs.go_back(
                request.artifact, request.holders, request.volumes, request.history.summaries
            )
        if record.saved != request.artifact:
            return self._progress(messages.BackupProgress("its copy is of another checkpoint", True))
        if record.restored:
            record.restored.was_fetched = True
            self._outbox.save(record)
            state.archive.store_summaries(record.id, request.history.summaries)
            state.archive.note_metrics(record.id, request.history.metrics, has_ended=True)
        state.copies.keep(request.artifact, request.holders, request.volumes)
        state.events.add("run restored", record.id, f"step {request.artifact.step}, from the backup")

    def _may_go_back(self, record: RunRecord) -> bool:
        is_in_use = any(each.record.state == "open" for each in self._runs.sharing(record.id))
        return record.saved in self.given_up and not is_in_use and not self.has_holders(record)

    # The decisions.

    def to_adopt(self) -> list[str]:
        if not self.view or not self.record or self.record.is_closed:
            return []
        return list(self.view.contents.to_adopt)

    def first_orders(self, view: View) -> Iterator[BackupOrder]:
        """Those that come before any other."""
        record, claim = self.record, view.claim
        assert record
        is_vouched_for = bool(self._state.membership.records)  # An emptied controller has met no node.
        self.wants_claim |= bool(record.unmarked)
        has_read = record.was_read and not self.to_adopt()
        is_reader = self._state.cluster.runs > 0 and not (record.is_closed or record.was_claimed)
        is_wanted = (
            self.wants_claim
            or (claim.is_uncontested and not is_reader)
            or (record.is_closed and not record.was_claimed)
        )
        if not claim.is_held and is_vouched_for and is_wanted and (has_read or claim.is_uncontested):
            yield claim.next()
        if not record.is_closed and (claim.is_held or not has_read):
            yield messages.DescribeRuns(self.to_adopt())

    def _most_urgent(self) -> tuple[str, BackupOrder] | None:
        for _ in range(LOOKS_AT_ONCE):
            if (found := self._look()) or not self._runs.all.changed_names:
                break
        return found

    def _look(self) -> tuple[str, BackupOrder] | None:
        """At a few names, so that a decision costs the same however old the cluster is.

        Changes only hasten it: every name is looked at again and again.
        """
        runs = self._runs.all
        self._unsurveyed = self._unsurveyed or runs.names()
        changed = list(itertools.islice(reversed(runs.changed_names), NAMES_AT_ONCE))
        names = list(dict.fromkeys([*self._unsurveyed[-NAMES_AT_ONCE:], *reversed(changed)]))
        found = next((each for each in self._orders(names) if each[0] not in self.ordered), None)
        if not found or isinstance(found[1], messages.CheckCopy):
            for name in changed:
                del runs.changed_names[name]
        if not found:
            del self._unsurveyed[-NAMES_AT_ONCE:]
        return found

    def _orders(self, names: list[str]) -> Iterator[tuple[str, BackupOrder]]:
        """What is to be done, each after its subject, the most urgent first."""
        view, state = self.view, self._state
        if not view or self.refusal or view.claim.absence:
            return
        if first := next(self.first_orders(view), None):
            yield "", first
            return
        self.wants_claim, contents = False, view.contents
        for id in filter(self._runs.all.__contains__, self.requested):
            folder = contents.folder_to_restore(self._runs.all[id].record)
            if folder and state.membership.live and self.failures.may_try(id):
                yield id, messages.RestoreCopy(folder, state.membership.infos())
        for order in self._changes(view, self.wanted(names)):
            if view.claim.is_held:
                yield order
            elif self.record and self.record.is_closed:  # Its records have been confirmed.
                yield "", view.claim.next()
            elif order[0] == KEYS:  # They conflict with nothing, so they need no claim.
                yield order

    def _changes(self, view: View, wanted: dict[str, list[RunRecord]]) -> Iterator[tuple[str, BackupOrder]]:
        contents, now = view.contents, self._outbox.now
        for order in (
            orders_about_keys(self._state, view.listing, view.claim.is_held)
            if self.failures.may_try(KEYS)
            else ()
        ):
            yield KEYS, order
        if (spent := spent_logs(view.listing)) and self.failures.may_try(KEYS):
            yield KEYS, messages.DeleteLogs(spent)
        records = [record for records in wanted.values() for record in records]
        for record in records:
            if (folder := contents.unranked(record)) and self.failures.may_try(record.id):
                yield record.id, messages.RankCopy(folder, record.returned_rank)
        folders, marks = (
            contents.surplus({name: [] for name in wanted} if self.is_taking_key() else wanted),
            contents.marks(wanted),
        )
        if (folders or marks) and self.failures.may_try(OLD_COPIES):
            yield OLD_COPIES, messages.DeleteCopies(folders, marks)
        # Newest first, or a cluster that is lost meanwhile would leave a name with only its older run.
        due = [
            record
            for record in reversed(records)
            if record.id not in self.ordered and self._is_due(record, contents)
        ]
        for record in sorted(
            due, key=lambda record: (record.state == "open", self._copied_at.get(record.id, 0))
        ):
            if not record.saved or self.has_holders(record):
                yield record.id, order_to_copy(self._state, record, self._open_key(record), view.claim.own)
            elif record.id in self.requested:
                continue
            # Holders count once a commit is durable.
            elif self._outbox.is_idle and not (record.restored and contents.is_listed(record.id)):
                self._note_failure(record.id, "no live node holds its checkpoint")
        if view.claim.is_held and view.listing.lacks_id_file and self.failures.may_try(ID):
            yield ID, messages.WriteId(view.listing.id)
        if self.listings < self._listings_wanted:  # The rest may take long, and can wait.
            return
        for record in (
            contents.to_move_out(wanted) if view.claim.is_held and self._state.membership.live else ()
        ):
            failure = self.failures.get(record.id)
            if self.failures.may_try(record.id) and not (failure and failure.is_damage):
                folder = contents.whole[record.id].folder
                yield record.id, messages.RestoreCopy(folder, self._state.membership.infos())
        # Only while it could be copied again.
        for record in filter(self.has_holders, records if view.claim.is_held else ()):
            copy = contents.whole.get(record.id)
            is_due = copy and now - self._verified_at.get(copy.folder, -CHECK_INTERVAL_S) >= CHECK_INTERVAL_S
            if copy and is_due and self.failures.may_try(record.id):
                yield record.id, messages.CheckCopy(copy.folder)

    def is_lost(self, record: RunRecord) -> bool:
        """Whether an adopted run is neither on nodes nor in the backup, as after a change of its place."""
        if not (view := self.view) or view.claim.absence or self.refusal or not record.restored:
            return False
        return bool(record.saved) and record.id not in view.contents.known and not self.has_holders(record)

    def _forget_superseded(self, contents: Contents) -> None:
        """Runs that were only ever in the backup, and have left it for newer ones."""
        adopted = (gang.record for gang in self._runs.all.values() if gang.record.restored)
        for record in [each for each in adopted if each.id not in contents.known and each.name]:
            wanted = wanted_of(self._runs.all.named(record.name), self._open_key)
            is_unused = record.restored and not record.restored.was_fetched and not record.deleted
            if is_unused and record not in wanted and all(map(contents.can_stand_in, wanted)):
                self._runs.delete_checkpoint(record.id, with_users=True)

    def _name_strays(self, contents: Contents) -> None:
        cluster = self._state.cluster
        for copy in (each for each in contents.strays if each.folder not in self._named_strays):
            self._named_strays.add(copy.folder)
            cluster.runs = max(cluster.runs, copy.run)  # So that a later cluster can adopt it.
            self._state.events.add("backup has more", cluster.id, f"{copy.folder} {STRAY}")

    def _is_due(self, record: RunRecord, contents: Contents) -> bool:
        if record.may_be_withdrawn or contents.is_copied(record) or not self.failures.may_try(record.id):
            return False
        waited_s = self._outbox.now - self._copied_at.get(record.id, -COPY_INTERVAL_S)
        return waited_s >= COPY_INTERVAL_S or not contents.can_stand_in(record)

    def has_holders(self, record: RunRecord) -> bool:
        return bool(record.saved and self._state.copies.holders(record.saved))
