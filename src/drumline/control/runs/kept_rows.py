"""The names of kept rows, who reads them, and when their copies go. See journal/kept-rows.md."""

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.clock import Clock
from drumline.control.machine.effects import RequestId
from drumline.control.machine.history import EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import KeptRecord
from drumline.control.nodes.membership import Membership
from drumline.control.runs.copies import Copies
from drumline.errors import DataLostError, InputError
from drumline.protocol import kept_messages as messages
from drumline.protocol.control_messages import SavedCheckpoint, TooFewHoldersError
from drumline.protocol.types import Artifact

DAY_S = 86_400
REVIEW_S = 1.0


class KeptRows:
    """A version never changes. Its copies go once it has neither its name nor a reader that can go on."""

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        clock: Clock,
        membership: Membership,
        copies: Copies,
        jobs: Jobs,
        records: list[KeptRecord],
    ) -> None:
        self._outbox, self._events, self._membership = outbox, events, membership
        self._copies, self._jobs, self._next_review_at = copies, jobs, 0.0
        self._records = {each.id: each for each in records}
        self._clock, self._inherited = clock, set(self._records)
        replaced = {each.order.replaces for each in records}  # A crash may have kept only one of two writes.
        self._named: dict[str, KeptRecord] = {}
        for record in records:
            copies.keep(record.artifact)
            if record.expires_at is not None and record.id in replaced:
                record.expires_at = None
                outbox.save(record)
            elif record.expires_at is not None:
                self._named[record.order.name] = record

    def __contains__(self, artifact: Artifact) -> bool:
        return artifact.run in self._records

    def open(self, request: messages.OpenKept) -> Artifact:
        self._jobs.confirm(request.caller)
        if not (record := self._named.get(request.name)):
            raise InputError(f"kept: no rows have the name {request.name!r}. `drumline kept` lists the names")
        return self._read(record, request.caller.job)

    def keep(self, call: RequestId, request: messages.KeepRows) -> None:
        self._jobs.confirm(request.caller)
        order, job, named = request.order, request.caller.job, self._named.get(request.order.name)
        if not (own := next((each for each in self._records.values() if each.order.tag == order.tag), None)):
            if named and order.exists == "reuse":
                named.expires_at = max(named.expires_at or 0, self._events.wall_clock() + order.days * DAY_S)
                self._outbox.save(named)
                return self._outbox.reply(call, self._read(named, job))
            if named and named.id != order.replaces:
                raise InputError(messages.refusal(order, named.job))
            if not request.stored:
                return self._outbox.reply(call, None)
            own = self._add(order, job, request.stored)
        artifact = self._read(own, job)
        self._outbox.when_durable(lambda: self._copies.reply_when_saved(artifact.owner, call, artifact))

    def abandon(self, request: messages.AbandonKept) -> None:
        if request.artifact not in self:
            self._drop(request.artifact.owner)

    def locate(self, request: messages.LocateKept) -> SavedCheckpoint:
        self._jobs.current(request.caller)
        if not (record := self._records.get(request.artifact.run)):
            raise DataLostError("this cluster does not have that version")
        self._read(record, request.caller.job)
        found, live = self._copies.located(request.artifact), self._membership.live
        awaited = (n for n in self._membership.could_return() if not (n.id in live and live[n.id].is_ready))
        if not found.holders and not any(awaited):
            raise DataLostError("no node has a sound copy of some")
        return found

    def listed(self, request: messages.ListKept) -> list[messages.KeptVersion]:
        self._outbox.confirm_term()
        records = (each for each in self._records.values() if request.name in (None, each.order.name))
        return [
            messages.KeptVersion(
                *(each.order.name, each.id, each.rows, each.size, each.job, each.order.tag),
                *(each.kept_at, each.expires_at, self._copies.fewest(each.artifact), list(each.readers)),
            )
            for each in sorted(records, key=lambda each: (each.order.name, each.kept_at))
        ]

    def delete(self, request: messages.DeleteKept) -> None:
        """An operator's word outweighs a job that only might be retried."""
        for record in filter(None, map(self._records.get, request.versions)):
            record.readers = [job for job in record.readers if job in self._jobs.running]
            self._take_name(record, "an operator deleted them")
        self._next_review_at = 0

    def shift_expiries(self, seconds: float, inherited_s: float) -> None:
        for record in self._named.values():
            record.expires_at = (record.expires_at or 0) + (
                inherited_s if record.id in self._inherited else seconds
            )
            self._outbox.save(record)

    def review(self) -> None:
        """Call it as time passes, while the records are known to be current."""
        if self._outbox.now < self._next_review_at:
            return
        self._next_review_at = self._outbox.now + REVIEW_S
        for record in list(self._records.values()):
            record.readers = list(filter(self._may_read, record.readers))
            is_overdue = record.expires_at is not None and record.expires_at <= self._events.wall_clock()
            if is_overdue and (self._clock.is_trusted or record.id not in self._inherited):
                self._take_name(record, "their days are over")
            if record.expires_at is None and not record.readers:
                del self._records[record.id]
                self._outbox.delete(KeptRecord, record.id)
                self._drop(record.id)

    def is_abandoned(self, artifact: Artifact) -> bool:
        """Ask only while the records are current. `staleness` refuses a node whose copy old ones lack."""
        return artifact not in self and not self._jobs.is_current(messages.writer_of(artifact))

    def _may_read(self, job: str) -> bool:
        return job in self._jobs.running or (job in self._jobs.all and self._jobs.all[job].record.may_go_on)

    def _read(self, record: KeptRecord, job: str) -> Artifact:
        if job not in record.readers:
            record.readers.append(job)
            self._outbox.save(record)
        return record.artifact

    def _add(self, order: messages.KeepOrder, job: str, stored: messages.StoredRows) -> KeptRecord:
        holders = [self._membership.unbroken(each, stored.incarnations) for each in stored.holders]
        if not all(map(self._copies.are_enough, holders)):
            raise TooFewHoldersError("they are on too few live machines")
        artifact, now = stored.artifact, self._events.wall_clock()
        times = now, now + order.days * DAY_S
        record = KeptRecord(artifact.owner, order, artifact, stored.rows, stored.size, job, *times, [job])
        self._outbox.save(record)
        if old := self._named.get(order.name):
            self._take_name(old, f"job {job} replaced them")
        self._records[record.id] = self._named[order.name] = record
        self._membership.note_deed()
        self._outbox.when_durable(lambda: self._copies.keep(artifact, holders[0], holders[1:]))
        self._events.add("rows kept", job, f"{order.name}, with {stored.rows:,} rows")
        return record

    def _take_name(self, record: KeptRecord, why: str) -> None:
        if record.expires_at is not None:
            del self._named[record.order.name]
            self._events.add("kept rows dropped", record.job, f"{record.order.name}: {why}")
        record.expires_at = None
        self._outbox.save(record)

    def _drop(self, owner: str) -> None:
        self._outbox.when_durable(lambda: self._copies.drop(owner))
