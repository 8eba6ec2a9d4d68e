"""The notes that submitted programs keep of their calls, for as long as their jobs can go on."""

from collections import Counter
from collections.abc import Callable, Collection

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import CallRecord, JobRecord
from drumline.control.runs.runs import Runs
from drumline.errors import Error
from drumline.protocol.call_messages import LISTED_BYTES, ListCalls, LoggedCall, NoteCall

MAX_JOB_BYTES = 2**30
SMALL_NOTE_BYTES = 16 * 2**10  # Never refused, so that a job at the limit can still say how it has ended.


class CallNotes:
    def __init__(self, outbox: Outbox, jobs: Jobs, runs: Runs, records: list[CallRecord]) -> None:
        self._outbox, self._jobs, self._runs = outbox, jobs, runs
        self.on_note: Callable[[], None] = lambda: None
        self.on_step: Callable[[JobRecord, str, bool], None] = lambda job, step, runs_code: None
        self._by_job: dict[str, dict[int, CallRecord]] = {}
        self._sizes: Counter[str] = Counter()
        for record in records:
            self._by_job.setdefault(record.job, {})[record.index] = record
            self._sizes[record.job] += len(record.note)

    def note(self, request: NoteCall) -> None:
        job = self._jobs.current(request.caller).record
        size = self._sizes[job.id] + self._growth(job.id, request.index, request.note)
        if size > MAX_JOB_BYTES and len(request.note) > SMALL_NOTE_BYTES:
            raise Error(
                f"a job's steps, results and stored calls may take {MAX_JOB_BYTES >> 20:,} MiB in all. "
                "Write large data to files, and return their paths"
            )
        if request.exit_means not in (None, job.exit_means):  # First, as a crash may keep only one write.
            job.exit_means = request.exit_means
            self._outbox.save(job)
        if request.pins not in (None, job.is_pinned):
            job.is_pinned = bool(request.pins)
            self._outbox.save(job)
        self._keep(job.id, request.index, request.note)
        self.on_note()
        if request.runs_code is not None:
            self.on_step(job, request.step, request.runs_code)

    def _growth(self, job: str, index: int, note: bytes) -> int:
        old = self._by_job.get(job, {}).get(index)
        return len(note) - (len(old.note) if old else 0)

    def _keep(self, job: str, index: int, note: bytes) -> None:
        self._sizes[job] += self._growth(job, index, note)
        record = CallRecord(f"{job}-{index}", job, index, note)
        self._by_job.setdefault(job, {})[record.index] = record
        self._outbox.save(record)

    def list(self, request: ListCalls) -> list[LoggedCall]:
        self._jobs.confirm(request.caller)
        notes = self._by_job.get(job := request.caller.job, {})
        runs = {gang.record.index: gang.record for gang in self._runs.of_job(job)}
        listed, size = [], 0
        for index in sorted(each for each in notes.keys() | runs if request.start <= each < request.stop):
            call = LoggedCall(index, notes[index].note if index in notes else None)
            if run := runs.get(index):
                call = LoggedCall(index, call.note, run.id, run.name, "open" if run.may_reopen else run.state)
            listed.append(call)
            if (size := size + len(call.note or b"")) >= LISTED_BYTES:
                break
        return listed

    def of_job(self, job: str) -> Collection[CallRecord]:
        return self._by_job.get(job, {}).values()

    def adopt(self, job: str, records: Collection[CallRecord]) -> None:
        """Give it the notes that it made on another cluster."""
        self.forget(job)
        for record in records:
            self._keep(job, record.index, record.note)

    def indices(self, job: str) -> Collection[int]:
        return self._by_job.get(job, {}).keys()

    def forget(self, job: str) -> None:
        del self._sizes[job]
        for record in self._by_job.pop(job, {}).values():
            self._outbox.delete(CallRecord, record.id)
