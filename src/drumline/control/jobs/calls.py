"""The notes that submitted programs keep of their calls, for as long as their jobs can go on."""

from collections.abc import Callable, Collection

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import CallRecord, JobRecord
from drumline.control.runs.runs import Runs
from drumline.protocol.call_messages import LISTED_BYTES, ListCalls, LoggedCall, NoteCall


class CallNotes:
    def __init__(self, outbox: Outbox, jobs: Jobs, runs: Runs, records: list[CallRecord]) -> None:
        self._outbox, self._jobs, self._runs = outbox, jobs, runs
        self.on_note: Callable[[], None] = lambda: None
        self.on_step: Callable[[JobRecord, str, bool], None] = lambda job, step, runs_code: None
        self._by_job: dict[str, dict[int, CallRecord]] = {}
        for record in records:
            self._by_job.setdefault(record.job, {})[record.index] = record

    def note(self, request: NoteCall) -> None:
        job = self._jobs.current(request.caller).record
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

    def _keep(self, job: str, index: int, note: bytes) -> None:
        record = CallRecord(f"{job}-{index}", job, index, note)
        self._by_job.setdefault(job, {})[record.index] = record
        self._outbox.save(record)

    def list(self, request: ListCalls) -> list[LoggedCall]:
        self._jobs.confirm(request.caller)
        notes = {index: record.note for index, record in self._by_job.get(request.caller.job, {}).items()}
        calls = {index: LoggedCall(index, note) for index, note in notes.items()}
        for run in (gang.record for gang in self._runs.of_job(request.caller.job)):
            state = "open" if run.may_reopen else run.state
            calls[run.index] = LoggedCall(run.index, notes.get(run.index), run.id, run.name, state)
        listed, size = [], 0
        for index in sorted(calls):
            if request.start <= index < request.stop and size < LISTED_BYTES:
                listed.append(calls[index])
                size += len(calls[index].note or b"")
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
        for record in self._by_job.pop(job, {}).values():
            self._outbox.delete(CallRecord, record.id)
