"""The names of kept datasets, who reads them, and when their copies go."""

from collections.abc import Callable

from drumline.control.copies import Copies
from drumline.control.effects import RequestId
from drumline.control.history import EventLog
from drumline.control.jobs import Jobs
from drumline.control.membership import Membership
from drumline.control.outbox import Outbox
from drumline.control.schema import DroppedDatasetRecord, KeptDatasetRecord
from drumline.errors import DataLostError
from drumline.protocol import kept_messages as messages
from drumline.protocol.control_messages import TooFewHoldersError
from drumline.protocol.types import NodeInfo

DAY_S = 86_400


class KeptDatasets:
    """Deleting a dataset frees its name at once. Its copies go once no running job has opened it."""

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        membership: Membership,
        copies: Copies,
        jobs: Jobs,
        records: list[KeptDatasetRecord],
        dropped: list[DroppedDatasetRecord],
    ) -> None:
        self._outbox, self._events, self._membership = outbox, events, membership
        self._copies, self._jobs = copies, jobs
        self._clock: Callable[[], float] = events.wall_clock
        self._records = {each.id: each for each in sorted(records, key=lambda each: each.kept_at)}
        self._dropped = {each.id for each in dropped}
        for record in records:
            copies.keep(record.artifact)

    def open(self, call: RequestId, request: messages.OpenKept) -> None:
        self._jobs.confirm(caller := request.caller)
        # A job stays with the rows that it has read, unless this attempt now keeps others in their place.
        latest = caller.attempt - (request.days is not None)
        named = [each for each in self._records.values() if each.name == request.name]
        read = [each for each in named if each.readers.get(caller.job, latest + 1) <= latest]
        if not (record := read[-1] if read else self._named(request.name)):
            return self._outbox.reply(call, None)
        self._use(record, request)
        self._outbox.when_durable(lambda: self._outbox.reply(call, self._copies.located(record.artifact)))

    def commit(self, call: RequestId, request: messages.CommitKept) -> None:
        self._jobs.current(request.caller)
        owner = request.artifact.owner
        if owner not in self._records:
            if first := self._named(request.name):
                self._use(first, request)
                self._drop(owner)
            elif owner not in self._dropped:
                self._add(request)
        self._outbox.when_durable(lambda: self._copies.reply_when_saved(owner, call))

    def abandon(self, request: messages.AbandonKept) -> None:
        if request.artifact.owner not in self._records:
            self._drop(request.artifact.owner)

    def locate(self, request: messages.LocateKept) -> list[NodeInfo]:
        if holders := self._copies.own_holders(request.artifact):
            return holders
        live = self._membership.live
        if all(node.id in live and live[node.id].is_ready for node in self._membership.could_return()):
            raise DataLostError("no node has a sound copy")
        return []

    def listed(self, _: messages.ListKept) -> list[messages.KeptDataset]:
        return [
            messages.KeptDataset(
                *(each.name, each.rows, each.size, each.job, each.kept_at, each.expires_at),
                min(len(self._copies.own_holders(volume)) for volume in each.artifact.with_volumes()),
                list(each.readers),
                each.is_deleted,
            )
            for each in sorted(self._records.values(), key=lambda each: each.name)
        ]

    def delete(self, request: messages.DeleteKept) -> None:
        if (record := self._named(request.name)) and record.kept_at == request.kept_at:
            self._delete(record, "an operator deleted it")

    def review(self) -> None:
        """Call it as time passes, while the records are known to be current."""
        for record in list(self._records.values()):
            if not record.is_deleted and record.expires_at <= self._clock():
                self._delete(record, "its days are over")
            record.readers = {job: at for job, at in record.readers.items() if job in self._jobs.running}
            if record.is_deleted and not record.readers:
                self._drop(record.id)

    def is_abandoned(self, owner: str, noted: bool) -> bool:
        """A committed copy goes only if the records say so. That they lack it may mean that they are old."""
        if owner in self._records:
            return False
        writer = messages.writer_of(owner)
        return owner in self._dropped or not (noted or (writer and self._jobs.is_current(writer)))

    def _named(self, name: str) -> KeptDatasetRecord | None:
        return next((r for r in self._records.values() if r.name == name and not r.is_deleted), None)

    def _use(self, record: KeptDatasetRecord, request: messages.OpenKept | messages.CommitKept) -> None:
        record.readers.setdefault(request.caller.job, request.caller.attempt)
        if request.days is not None:
            record.expires_at = max(record.expires_at, self._clock() + request.days * DAY_S)
        self._outbox.save(record)

    def _add(self, request: messages.CommitKept) -> None:
        live, artifact, caller, now = self._membership.live, request.artifact, request.caller, self._clock()
        holders = [
            [id for id, at in each.items() if id in live and live[id].info.incarnation == at]
            for each in request.holders
        ]
        if not all(map(self._copies.are_enough, holders)):
            raise TooFewHoldersError("its rows are on too few live machines")
        self._records[artifact.owner] = record = KeptDatasetRecord(
            *(artifact.owner, request.name, artifact, request.rows, request.bytes, caller.job),
            kept_at=now,
            expires_at=now + request.days * DAY_S,
            readers={caller.job: caller.attempt},
        )
        self._outbox.save(record)
        self._outbox.when_durable(lambda: self._copies.keep(artifact, holders[0], holders[1:]))
        self._events.add("dataset kept", caller.job, f"{record.name}, with {record.rows:,} rows")

    def _delete(self, record: KeptDatasetRecord, why: str) -> None:
        record.is_deleted = True
        self._outbox.save(record)
        self._events.add("dataset deleted", record.job, f"{record.name}: {why}")

    def _drop(self, owner: str) -> None:
        self._dropped.add(owner)
        self._outbox.save(DroppedDatasetRecord(owner))
        if self._records.pop(owner, None):
            self._outbox.delete(KeptDatasetRecord, owner)
        self._outbox.when_durable(lambda: self._copies.drop(owner))
