"""The newest output of submitted programs, in the records, for when their nodes are gone."""

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import OutputRecord, number_of
from drumline.protocol.insight_messages import NoteOutput
from drumline.protocol.node_messages import LogChunk, ReadLog

RECORD_BYTES = 8 * 2**10  # A smaller record is written again with what follows it.
BYTES_PER_JOB, BYTES_IN_ALL = 2**20, 8 * 2**20


class KeptLogs:
    """Beyond its limits, the oldest output goes first."""

    def __init__(self, outbox: Outbox, records: list[OutputRecord]) -> None:
        self._outbox, self._records = outbox, records
        self._serial = number_of(records[-1].id) if records else 0

    def note(self, note: NoteOutput) -> None:
        last = next((each for each in reversed(self._records) if each.caller == note.caller), None)
        offset = max(note.chunk.offset, last.end if last else 0)  # A node may send a part again.
        if not (data := note.chunk.data[offset - note.chunk.offset :]):
            return
        if last and last.end == offset and len(last.data) < RECORD_BYTES:
            last.data += data
        else:
            self._serial += 1
            self._records.append(last := OutputRecord(f"o{self._serial}", note.caller, offset, data))
        self._outbox.save(last)
        self._trim(self._of_job(note.caller.job), BYTES_PER_JOB)
        self._trim(list(self._records), BYTES_IN_ALL)

    def read(self, request: ReadLog) -> LogChunk:
        for record in self._records:
            if record.caller == request.caller and record.end > request.offset:
                offset = max(request.offset, record.offset)
                return LogChunk(offset, record.data[offset - record.offset :])
        return LogChunk(request.offset, b"")

    def forget(self, job: str) -> None:
        self._trim(self._of_job(job), 0)

    def _of_job(self, job: str) -> list[OutputRecord]:
        return [record for record in self._records if record.caller.job == job]

    def _trim(self, records: list[OutputRecord], limit_bytes: int) -> None:
        excess = sum(len(record.data) for record in records) - limit_bytes
        for record in records:
            if excess <= 0:
                return
            excess -= len(record.data)
            self._records.remove(record)
            self._outbox.delete(OutputRecord, record.id)
