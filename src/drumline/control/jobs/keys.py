"""What stays of a keyed job for good, so that its work is not done again once the job is forgotten."""

import hashlib
from collections.abc import Iterable

import msgspec

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, KeyRecord
from drumline.errors import Error
from drumline.protocol.call_messages import KeyFinishedError
from drumline.protocol.job_log_messages import ABANDONED, SeriesPlace
from drumline.protocol.types import Program


class Keys:
    """A key is kept as a digest, and so are its script's name and arguments."""

    def __init__(self, outbox: Outbox, records: list[KeyRecord]) -> None:
        self._outbox, self._records = outbox, {record.id: record for record in records}

    @property
    def finished(self) -> set[str]:
        """As the backup names them."""
        return {f"{each.id}-{each.work}" for each in self._records.values() if each.has_finished}

    def keep(self, job: JobRecord) -> None:
        if job.user_key and job.program and not self.is_closed(job):
            self._add(KeyRecord(*digests_of(job.user_key, job.program), job.state == "finished"))

    def abandon(self, job: JobRecord) -> None:
        if not self.is_closed(job):
            self._add(KeyRecord(_digest(job.user_key), ABANDONED, has_finished=True))

    def is_closed(self, job: JobRecord) -> bool:
        """Whether its key has finished or been abandoned, here or on another cluster."""
        record = self._records.get(_digest(job.user_key))
        return bool(record and record.has_finished)

    def adopt(self, names: Iterable[str]) -> None:
        for key, _, work in (name.partition("-") for name in names):
            if key not in self._records:
                self._add(KeyRecord(key, work, has_finished=True))

    def check_new(self, key: str, program: Program) -> None:
        """For a key whose job is forgotten or unfinished here."""
        if not (record := self._records.get(_digest(key))):
            return
        if record.work == ABANDONED:
            raise Error(f"the key {key!r} was abandoned, and never goes on. {_ADVICE}")
        if record.work != _work_of(program):
            raise Error(
                f"the key {key!r} belongs to a job with another program, series or arguments. {_ADVICE}"
            )
        if record.has_finished:
            raise KeyFinishedError(f"a job with the key {key!r} has finished, and its output is gone")
        raise Error(
            f"a job with the key {key!r} did a part of its work, and ended so long ago that the cluster no "
            f"longer knows which part. {_ADVICE}"
        )

    def _add(self, record: KeyRecord) -> None:
        if self._records.get(record.id) != record:
            self._records[record.id] = record
            self._outbox.save(record)


_ADVICE = "To run this one, give it another key"


def digests_of(key: str, program: Program) -> tuple[str, str]:
    return _digest(key), _work_of(program)


def place_of(
    key: str, series: str, passable: Iterable[str] = (), abandon: Iterable[str] = ()
) -> SeriesPlace | None:
    if not series:
        return None
    return SeriesPlace(_digest(series), key, list(map(_digest, passable)), list(map(_digest, abandon)))


def _work_of(program: Program) -> str:
    return _digest([program.script, program.arguments, *filter(None, [program.series])])


def _digest(value: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:24]
