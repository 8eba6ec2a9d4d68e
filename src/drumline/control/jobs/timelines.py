"""Each job's timeline: what its sessions have measured, and between them what its events say."""

import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, TimelineRecord
from drumline.control.runs.archive import STORE_INTERVAL_S
from drumline.protocol.timeline import MAX_TEXT_LENGTH, Activity, Kind, SessionTimeline, Timeline

SHORTEST_GAP_S = 0.005
# The events that begin or end a stretch of a job's life.
TURNS = {
    *(f"job {each}" for each in ("started", "retried", "finished", "failed", "cancelled", "ended")),
    *("driver started", "driver lost", "driver moved", "step started"),
}
_PROCESSES = "the program's processes"


class Timelines:
    """Owns the timelines. A gap that no session has measured is named by the event that ends it."""

    def __init__(self, outbox: Outbox, stored: Mapping[str, bytes], wall_clock: Callable[[], float]) -> None:
        self._outbox, self._wall_clock = outbox, wall_clock
        self._records = {record.id: record for record in schema.load(stored, TimelineRecord)}
        self._stored_at: dict[str, float] = {}

    def of(self, job: JobRecord) -> Timeline:
        """A copy, up to now. A job of 0.7.0 or from the backup has no activities."""
        own = self._records.get(job.id) or TimelineRecord(job.id, Timeline())
        record = replace(own, closed=Timeline(own.closed.seconds))
        for activity in own.closed.activities:
            record.closed.add(activity)
        if record.session:
            _close_session(record)
        elif job.state == "running":
            self._fill_as_it_stands(record, job, self._age_s(job))
        return replace(record.closed, seconds=self._age_s(job))

    def note_session(self, job: JobRecord, session: SessionTimeline) -> None:
        if not (record := self._records.get(job.id)):
            return
        began_s = self._age_s(job) - session.timeline.seconds
        if not record.session or record.session.id != session.id:
            _close_session(record)
            self._fill_process(record, began_s)
        record.session = session
        if self._outbox.now - self._stored_at.setdefault(job.id, self._outbox.now) > STORE_INTERVAL_S:
            self._store(record)

    def note_step(self, job: JobRecord, step: str, runs_code: bool) -> None:
        if record := self._records.get(job.id):
            now_s = self._age_s(job)
            record.step, record.code_from_s = step[:MAX_TEXT_LENGTH], min(record.code_from_s, now_s)
            record.code_until_s = math.inf if runs_code else now_s
            self._store(record)

    def note_event(self, job: JobRecord, kind: str, text: str) -> None:
        if kind == "job started":
            self._records[job.id] = TimelineRecord(job.id, Timeline())
        if not (record := self._records.get(job.id)):
            return
        _close_session(record)
        now_s = self._age_s(job)
        if kind in ("driver lost", "driver moved"):
            record.fault = text
            self._fill(record, now_s, "fault", text, "until that was noticed")
        elif kind == "job retried":
            self._fill(record, now_s, "fault", "it had failed or was cancelled", "until its retry")
        elif kind == "job failed" and not job.program and not job.traceback:
            self._fill(record, now_s, "fault", text, "until that was noticed")
        elif (job.state != "running" and record.is_placed) or kind == "step started":
            self._fill_process(record, now_s)
        elif kind in ("driver started", "job failed", "job cancelled"):
            self._fill_as_it_stands(record, job, now_s)
        record.code_from_s, record.code_until_s = math.inf if job.program else 0, math.inf
        record.is_placed = kind in ("driver started", "step started") or not job.program
        record.fault = record.fault if job.state == "running" and not record.is_placed else ""
        self._store(record)

    def forget(self, job: str) -> None:
        self._stored_at.pop(job, None)
        if self._records.pop(job, None):
            self._outbox.delete(TimelineRecord, job)

    def _age_s(self, job: JobRecord) -> float:
        end = job.last_heard_at or job.ended_at or self._wall_clock()
        return max(end - (job.started_at or end), 0)

    def _fill_as_it_stands(self, record: TimelineRecord, job: JobRecord, until_s: float) -> None:
        if record.is_placed:
            self._fill_process(record, until_s)
        elif record.fault:
            self._fill(record, until_s, "fault", record.fault, "until it had another machine")
        else:
            wait = "its turn in its series, and a machine" if job.series else "a machine"
            self._fill(record, until_s, "queue", "", wait)

    def _fill_process(self, record: TimelineRecord, until_s: float) -> None:
        self._fill(record, min(record.code_from_s, until_s), "set-up", _PROCESSES, "starting, with imports")
        self._fill(record, min(record.code_until_s, until_s), "code", "", "")
        self._fill(record, until_s, "set-up", _PROCESSES, "ending")

    def _fill(self, record: TimelineRecord, until_s: float, kind: Kind, what: str, part: str) -> None:
        if (seconds := until_s - (from_s := record.closed.seconds)) > SHORTEST_GAP_S:
            where = _step_of(record) or "the script" if kind == "code" else ""
            record.closed.add(Activity(kind, where, what, "", {part: seconds}, [(from_s, until_s)]))
            record.closed.seconds = until_s

    def _store(self, record: TimelineRecord) -> None:
        self._stored_at[record.id] = self._outbox.now
        self._outbox.save(record)


def _step_of(record: TimelineRecord) -> str:
    return record.step and f"step {record.step}"


def _close_session(record: TimelineRecord) -> None:
    """It began where the closed part ends. Seconds that it still held back are left to the next gap."""
    if session := record.session:
        for activity in session.timeline.activities:
            record.closed.add(
                replace(activity, where=activity.where or _step_of(record)), record.closed.seconds
            )
        record.closed.seconds += sum(activity.seconds for activity in session.timeline.activities)
        record.session = None
