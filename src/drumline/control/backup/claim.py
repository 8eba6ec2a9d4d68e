"""Whether the backup is this cluster's, judged from its record and a listing."""

from collections.abc import Mapping

from msgspec.structs import replace

from drumline.control.machine.schema import AdoptedRecord, BackupRecord, load, number_of
from drumline.control.machine.state import ClusterState
from drumline.protocol.backup_messages import UNCLAIMED, BackupListing, ClaimBackup, RunVersion

ADVICE = "Start this cluster with another --backup, or start a new cluster from this backup"
_FOREIGN = f"the backup holds another cluster's runs, and this one has runs of its own. {ADVICE}"


class Adoptions(dict[int, tuple[int, RunVersion]]):
    """By run: the claim and version of the copy that it was adopted from."""

    def __init__(self, state: ClusterState, stored: Mapping[str, bytes], record: BackupRecord | None) -> None:
        super().__init__((number_of(e.id), (e.claim, e.version)) for e in load(stored, AdoptedRecord))
        self._outbox = state.outbox
        if record and record.adopted:
            for run, (claim, version) in record.adopted.items():
                self.add(run, claim, version)
            record.adopted = {}
            self._outbox.save(record)

    def add(self, run: int, claim: int, version: RunVersion) -> None:
        self[run] = claim, version
        self._outbox.save(AdoptedRecord(f"r{run}", claim, version))

    def forget_all(self) -> None:
        while self:
            self._outbox.delete(AdoptedRecord, f"r{self.popitem()[0]}")


def new_record(
    state: ClusterState, adopted: Adoptions, place: str, last: BackupRecord | None
) -> BackupRecord:
    """A cluster that has only read its last backup only reads this one, which another may fill."""
    adopted.forget_all()
    has_runs = state.cluster.runs > 0 and (not last or last.is_closed)
    return BackupRecord("place", place, state.cluster.epoch, was_read=has_runs, is_closed=has_runs)


def with_lost_id(record: BackupRecord, adopted: Adoptions, listing: BackupListing) -> BackupListing:
    """A purge by age takes the id and the claims first. Its owner then knows the backup by its copies."""
    if listing.id != UNCLAIMED or not record.was_claimed or not record.backup_id or record.has_moved:
        return listing
    known = {(run, claim) for run, (claim, _) in adopted.items()}
    is_own = all(copy.claim == record.claim or (copy.run, copy.claim) in known for copy in listing.copies)
    return replace(listing, id=record.backup_id) if is_own else listing


def recognise(
    state: ClusterState, record: BackupRecord, adopted: Adoptions, listing: BackupListing
) -> BackupRecord:
    """The record for the backup that has been listed. It stays as it was if that is none, or another's."""
    is_passed = listing.id == record.backup_id and any(number > record.claim for number, _ in listing.claims)
    if is_passed and record.was_claimed and not state.cluster.runs:  # It may have been started to score.
        record.yielded, record.claim = record.claim, 0
        record.was_claimed = record.was_read = record.is_closed = False
        state.outbox.save(record)
    if not listing.id or (listing.id == record.backup_id and not record.has_moved):
        return record
    is_claimed = any(cluster == state.cluster.id for _, cluster in listing.claims)
    if not record.backup_id and (listing.claims or listing.copies):  # `Claim` judges by those.
        record.backup_id = listing.id
    elif listing.id == record.backup_id:
        if not record.is_closed and _has_diverged(adopted, listing):
            return record
    elif is_claimed or not listing.copies or not state.cluster.runs:
        record = new_record(state, adopted, record.place, record)
        record.backup_id = listing.id
    else:
        return record
    record.has_moved = False
    state.outbox.save(record)
    return record


def _has_diverged(adopted: Adoptions, listing: BackupListing) -> bool:
    """In a copy of the backup, another cluster has given the ids of runs that this one has read."""
    writers = {copy.run: copy.claim for copy in sorted(listing.copies, key=lambda copy: copy.claim)}
    return any(writers.get(run, claim) != claim for run, (claim, _) in adopted.items())


class Claim:
    """A cluster changes the backup only while it has the highest claim.

    Records that an operator has confirmed need a new one, since they may be a copy of a cluster that lives.
    """

    def __init__(self, state: ClusterState, record: BackupRecord, listing: BackupListing) -> None:
        self._cluster, self._record, self._listing = state.cluster, record, listing
        listed = [
            number
            for number, cluster in listing.claims
            if cluster == state.cluster.id and number > record.yielded
        ]
        if listed and not record.was_claimed and listing.id == record.backup_id:
            record.claim, record.was_claimed = record.claim or listed[-1], True
            state.outbox.save(record)
        self.own = record.claim, state.cluster.id
        self.numbers = (
            {record.claim, *(n for n in listed if n < record.claim)} if record.was_claimed else set()
        )
        completed = (copy.claim for copy in listing.copies if copy.was_completed)
        spent = (number for _, number in listing.deleted)
        self._highest = max([0, *(number for number, _ in listing.claims), *completed, *spent])
        self._is_highest = listing.claims[-1:] == [self.own] and self._highest == record.claim

    @property
    def is_held(self) -> bool:
        return self._is_highest and self._record.epoch == self._cluster.epoch

    @property
    def refusal(self) -> str | None:
        record, claims = self._record, self._listing.claims
        if not self._listing.id:
            return None
        if record.has_moved or self._listing.id != record.backup_id:  # `recognise` has not accepted it.
            return _FOREIGN
        is_outranked = self._highest > record.claim or any(number == record.claim for number, _ in claims)
        if record.was_claimed and is_outranked and not self._is_highest:
            if any(cluster == self._cluster.id for _, cluster in claims):
                return f"a newer cluster has taken over this cluster's backup. {ADVICE}"
        elif record.was_claimed or not (record.is_closed and self._listing.copies):
            return None
        return _FOREIGN

    @property
    def absence(self) -> str | None:
        """Set if the place holds no backup, as a mount point with nothing mounted does not."""
        if self._listing.id:
            return None
        place = self._record.place
        return (
            f"{place} holds no backup. If its disk is not mounted, mount it. To begin a new backup there, "
            f"run `drumline backup init {place}`"
        )

    @property
    def is_uncontested(self) -> bool:
        """Whether the next claim would take the backup from no other cluster."""
        return not self._listing.claims or (self._record.was_claimed and not self._is_highest)

    def next(self) -> ClaimBackup:
        is_lost = self._record.was_claimed and not self._is_highest
        return ClaimBackup(self._record.claim if is_lost else self._highest + 1, self._cluster.id)
