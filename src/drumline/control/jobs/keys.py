"""What stays of a keyed job for good, so that its work is not done again once the job is forgotten."""

import hashlib
from collections.abc import Iterable, Mapping

import msgspec

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, KeyRecord
from drumline.errors import Error
from drumline.protocol.call_messages import KeyFinishedError
from drumline.protocol.job_log_messages import ABANDONED
from drumline.protocol.types import Program


class Keys:
    """A key is kept as a digest, and so are its script's name and arguments."""

    def __init__(self, outbox: Outbox, records: list[KeyRecord]) -> None:
        self._outbox, self._records = outbox, {record.id: record for record in records}
        # Their exit codes, by the names that the backup gives them.
        self.finished = {f"{each.id}-{each.work}": each.exit_code for each in records if each.has_finished}
        self.elsewhere = {each.id: each.work for each in records if each.is_elsewhere}

    def keep(self, job: JobRecord) -> None:
        if job.user_key and job.program:
            record = KeyRecord(*digests_of(job.user_key, job.program), job.state == "finished")
            record.exit_code = (job.exit_code or 0) if record.has_finished else 0
            if not self.is_closed(job) or (
                record.exit_code and f"{record.id}-{record.work}" in self.finished
            ):
                self._add(record)

    def abandon(self, digest: str) -> None:
        self._add(KeyRecord(digest, ABANDONED, has_finished=True))

    def is_closed(self, job: JobRecord) -> bool:
        return self.has_closed(digest_of(job.user_key))

    def has_closed(self, digest: str) -> bool:
        """Whether that key has finished or been abandoned, here or on another cluster."""
        return digest in self._records and self._records[digest].has_finished

    def note_elsewhere(self, digest: str, work: str) -> None:
        if digest not in self._records:
            self._add(KeyRecord(digest, work, has_finished=False, is_elsewhere=True))

    def note_adopted(self, key: str) -> None:
        if self.elsewhere.pop(digest := digest_of(key), None):
            del self._records[digest]
            self._outbox.delete(KeyRecord, digest)

    def check_not_elsewhere(self, key: str) -> None:
        if digest_of(key) in self.elsewhere:
            raise Error(
                f"the key {key!r} belongs to an unfinished job of another cluster, whose log is in a backup "
                "that this cluster no longer has. Submit it on a cluster with that backup. Or take out what "
                "must not be done again, and give it another key"
            )

    def adopt(self, names: Iterable[str], exit_codes: Mapping[str, int]) -> None:
        for name in names:
            key, _, work = name.partition("-")
            if not self.has_closed(key) or (name in exit_codes and self.finished.get(name) == 0):
                self._add(KeyRecord(key, work, True, exit_codes.get(name, 0)))

    def check_new(self, key: str, program: Program) -> None:
        """For a key whose job is forgotten or unfinished here."""
        if not (record := self._records.get(digest_of(key))):
            return
        if record.work == ABANDONED:
            raise Error(f"the key {key!r} was abandoned, and never goes on. {_ADVICE}")
        if record.work != _work_of(program):
            raise Error(
                f"the key {key!r} belongs to a job with another program, series or arguments. {_ADVICE}"
            )
        if record.is_elsewhere:
            return
        if record.has_finished:
            raise KeyFinishedError.of(key, record.exit_code)
        raise Error(
            f"a job with the key {key!r} did a part of its work, and ended so long ago that the cluster no "
            f"longer knows which part. {_ADVICE}"
        )

    def _add(self, record: KeyRecord) -> None:
        if self._records.get(record.id) != record:
            self._records[record.id] = record
            self._outbox.save(record)
            self.elsewhere.pop(record.id, None)
            if record.is_elsewhere:
                self.elsewhere[record.id] = record.work
            if record.has_finished:
                self.finished[f"{record.id}-{record.work}"] = record.exit_code


_ADVICE = "To run this one, give it another key"


def digests_of(key: str, program: Program) -> tuple[str, str]:
    return digest_of(key), _work_of(program)


def _work_of(program: Program) -> str:
    return digest_of([program.script, program.arguments, *filter(None, [program.series])])


def digest_of(value: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:24]
