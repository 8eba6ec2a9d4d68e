"""Whether the backup is this cluster's, judged from its record and a listing."""

from drumline.control.schema import BackupRecord
from drumline.control.state import ClusterState
from drumline.protocol.backup_messages import BackupListing, ClaimBackup

ADVICE = "Start this cluster with another --backup, or start a new cluster from this backup"


class Claim:
    """A cluster changes the backup only while it has the highest claim.

    Records that an operator has confirmed need a new one, since they may be a copy of a cluster that lives.
    """

    def __init__(self, state: ClusterState, record: BackupRecord, listing: BackupListing) -> None:
        self._cluster, self._record, self._listing = state.cluster, record, listing
        listed = [number for number, cluster in listing.claims if cluster == state.cluster.id]
        if listed and not record.was_claimed:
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
        is_outranked = self._highest > record.claim or any(number == record.claim for number, _ in claims)
        if record.was_claimed and is_outranked and not self._is_highest:
            if any(cluster == self._cluster.id for _, cluster in claims):
                return f"a newer cluster has taken over this cluster's backup. {ADVICE}"
        elif record.was_claimed or not (record.is_closed and self._listing.copies):
            return None
        return f"the backup holds another cluster's runs, and this one has runs of its own. {ADVICE}"

    @property
    def absence(self) -> str | None:
        """Set if the place shows nothing of what it has held, as a mount point with nothing mounted does."""
        record, listing = self._record, self._listing
        has_trace = listing.claims or any(copy.is_whole for copy in listing.copies)
        if has_trace or not (record.was_claimed or record.adopted or record.was_inherited):
            return None
        return (
            f"{record.place} no longer holds this cluster's backup. Mount it again. If it is lost for good, "
            'give another place, or start once with --backup "" and then with this place again'
        )

    @property
    def is_uncontested(self) -> bool:
        """Whether the next claim would take the backup from no other cluster."""
        return not self._listing.claims or (self._record.was_claimed and not self._is_highest)

    def next(self) -> ClaimBackup:
        is_lost = self._record.was_claimed and not self._is_highest
        return ClaimBackup(self._record.claim if is_lost else self._highest + 1, self._cluster.id)
