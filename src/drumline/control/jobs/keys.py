"""What stays of a keyed job for good, so that its work is not done again once the job is forgotten."""

import hashlib
from collections.abc import Iterable, Mapping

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
        # Their exit codes, by the names that the backup gives them.
        self.finished = {f"{each.id}-{each.work}": each.exit_code for each in records if each.has_finished}

    def keep(self, job: JobRecord) -> None:
        if job.user_key and job.program:
            record = KeyRecord(*digests_of(job.user_key, job.program), job.state == "finished")
            record.exit_code = (job.exit_code or 0) if record.has_finished else 0
            if not self.is_closed(job) or (
                record.exit_code and f"{record.id}-{record.work}" in self.finished
            ):
                self._add(record)

    def abandon(self, job: JobRecord) -> None:
        if not self.is_closed(job):
            self._add(KeyRecord(_digest(job.user_key), ABANDONED, has_finished=True))

    def is_closed(self, job: JobRecord) -> bool:
        """Whether its key has finished or been abandoned, here or on another cluster."""
        record = self._records.get(_digest(job.user_key))
        return bool(record and record.has_finished)

    def adopt(self, names: Iterable[str], exit_codes: Mapping[str, int]) -> None:
        for name in names:
            key, _, work = name.partition("-")
            if key not in self._records or (name in exit_codes and self.finished.get(name) == 0):
                self._add(KeyRecord(key, work, True, exit_codes.get(name, 0)))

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
            raise KeyFinishedError.of(key, record.exit_code)
        raise Error(
            f"a job with the key {key!r} did a part of its work, and ended so long ago that the cluster no "
            f"longer knows which part. {_ADVICE}"
        )

    def _add(self, record: KeyRecord) -> None:
        if self._records.get(record.id) != record:
            self._records[record.id] = record
            self._outbox.save(record)
            if record.has_finished:
                self.finished[f"{record.id}-{record.work}"] = record.exit_code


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
