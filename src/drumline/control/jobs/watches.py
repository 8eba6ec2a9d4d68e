"""Jobs' due times, and the notices that `submit --notify` asks for. See journal/late-nights.md."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import cache

from msgspec.structs import replace

from drumline.control.jobs import forecast
from drumline.control.machine import schema
from drumline.control.machine.effects import Post, Posted
from drumline.control.machine.schema import JobRecord, WatchRecord
from drumline.control.machine.state import ClusterState
from drumline.errors import Error
from drumline.protocol.control_messages import Submit
from drumline.protocol.notices import Notice, NoticeKind
from drumline.protocol.timeline import Timeline

REVIEW_INTERVAL_S = 1.0
# A forecast must stay late for this share of the job's time, so that a slow first step wakes nobody.
STEADY_SHARE, LONGEST_STEADY_S = 0.01, 60.0
POSTS_AT_ONCE, UNSENT_KEPT = 8, 10
FIRST_PAUSE_S, LONGEST_PAUSE_S, GIVE_UP_S = 1.0, 300.0, 3600.0


@dataclass(slots=True)
class Watch:
    record: WatchRecord
    projected_at: float | None = None
    late_since: float | None = None
    post_after: float = 0.0
    failing_since: float | None = None


class Watches:
    """Owns the watches. A notice is stored before it is posted, so a new leader posts what is left."""

    def __init__(self, state: ClusterState, stored: Mapping[str, bytes]) -> None:
        self._state, self._outbox, self._jobs, self._events = state, state.outbox, state.jobs, state.events
        self.all = {record.id: Watch(record) for record in schema.load(stored, WatchRecord)}
        self._posting: set[str] = set()
        self._reviewed_at = 0.0
        state.jobs.on_accept, state.series.on_stuck = self._accept, self._turn_away
        state.events.on_add.append(lambda event: self._tell_end(event.subject))

    def review(self) -> None:
        if self._outbox.now - self._reviewed_at < REVIEW_INTERVAL_S:
            return
        self._reviewed_at = self._outbox.now
        self._project_all()
        for id, watch in list(self.all.items()):
            self._tell_end(id)  # An earlier leader may have stored only the job's end.
            self._post(watch)
            if id not in self._jobs.all and not watch.record.unsent:
                del self.all[id]
                self._outbox.delete(WatchRecord, id)

    def posted(self, outcome: Posted) -> None:
        self._posting.remove(outcome.job)
        watch, now = self.all[outcome.job], self._outbox.now
        if outcome.problem:
            about = f"{watch.record.unsent[0][1].event}: {outcome.problem}"
            if watch.failing_since is None:
                watch.failing_since = now
                self._events.add("notice failed", outcome.job, f"{about}. It is tried again for an hour")
            if (failing_s := now - watch.failing_since) < GIVE_UP_S:
                watch.post_after = now + min(max(failing_s, FIRST_PAUSE_S), LONGEST_PAUSE_S)
                return
            self._events.add("notice dropped", outcome.job, about)
        del watch.record.unsent[0]
        watch.failing_since = None
        self._outbox.save(watch.record)
        self._post(watch)

    def _accept(self, job: JobRecord, request: Submit) -> None:
        if job.state == "running":
            self._watch(job, request)

    def _turn_away(self, job: JobRecord, request: Submit, error: Error) -> None:
        """A retry. The notice is of this try, whatever became of the last."""
        self._watch(job, request)
        if watch := self.all.get(job.id):
            self._tell(watch, replace(job, exit_code=os.EX_TEMPFAIL), "failed", f"has failed: {error}")

    def _watch(self, job: JobRecord, request: Submit) -> None:
        """A key keeps its first due time, or a retry after 06:00 would be due the next day."""
        if request.due_at or request.notify or job.due_at:
            record = (watch := self.all.setdefault(job.id, Watch(WatchRecord(job.id)))).record
            if request.notify:  # Or a mistyped URL would hold up the notices for the right one.
                record.unsent, watch.post_after = [(request.notify, each) for _, each in record.unsent], 0
            record.due_at = job.due_at = record.due_at or job.due_at or request.due_at
            record.url = request.notify or record.url
            self._outbox.save(record)
            self._outbox.save(job)

    def _project_all(self) -> None:
        """A job of a series ends after those before it. Each is forecast once, since a backfill has many."""
        running = sorted((job.record for job in self._jobs.running.values()), key=lambda job: job.place)
        dues = {id: watch.record.due_at for id, watch in self.all.items()}
        if not (awaited := {job.series for job in running if dues.get(job.id)}):
            return
        succeeded = (job.record for job in self._jobs.all.values() if job.record.exit_code == 0)
        last = {_kind_of(job): job for job in sorted(succeeded, key=lambda job: job.ended_at or 0)}
        usual = cache(lambda kind: self._state.timelines.of(last[kind]) if kind in last else None)
        lefts: dict[str, float] = {}
        for job in (job for job in running if job.series in awaited):
            lefts.pop("", None)  # Jobs of no series wait for none.
            if (left_s := self._left_s(job, usual(_kind_of(job)))) is not None:
                lefts[job.series] = lefts.get(job.series, 0) + left_s
            if due_at := dues.get(job.id):
                self._project(self.all[job.id], job, due_at, lefts.get(job.series))

    def _project(self, watch: Watch, job: JobRecord, due_at: float, left_s: float | None) -> None:
        now = self._events.wall_clock()
        watch.projected_at = None if left_s is None else now + left_s
        watch.late_since = (watch.late_since or now) if now + (left_s or 0) > due_at else None
        steady_s = min(STEADY_SHARE * (due_at - (job.started_at or now)), LONGEST_STEADY_S)
        kind: NoticeKind = "overdue" if now > due_at else "late"
        is_sure = watch.late_since and (kind == "overdue" or now - watch.late_since >= steady_s)
        if is_sure and kind not in watch.record.told:
            watch.record.told.append(kind)
            text = f"{'was' if now > due_at else 'is'} due at {_clock(due_at)}, and "
            text += f"should end at {_clock(watch.projected_at)}" if watch.projected_at else "still runs"
            self._events.add(f"job {kind}", job.id, f"it {text}")
            self._tell(watch, job, kind, text)

    def _left_s(self, job: JobRecord, usual: Timeline | None) -> float | None:
        state = self._state
        runs = (gang.record for gang in state.runs.of_job(job.id))
        gangs = [state.archive.progress(run.id) for run in runs if run.state == "open" and not run.is_group]
        work_s = forecast.left_of_work(state.archive.stages(job.id), gangs)
        return forecast.left_of_job(state.timelines.of(job), usual, work_s)

    def _tell_end(self, id: str) -> None:
        watch, job = self.all.get(id), self._jobs.all.get(id)
        if not (watch and job and watch.record.url) or (state := job.record.state) == "running":
            return
        kind: NoticeKind = "failed" if state == "ended" or job.record.timed_out else state
        text = "was cancelled" if kind == "cancelled" else f"has {kind}"
        if kind == "finished" and job.record.exit_code:
            text = f"was stopped by one of its steps, with exit code {job.record.exit_code}"
        watch.projected_at = None
        self._tell(watch, job.record, kind, f"{text}: {job.record.error}" if job.record.error else text)

    def _tell(self, watch: Watch, job: JobRecord, kind: NoticeKind, text: str) -> None:
        record = watch.record
        if record.url:
            notice = Notice(
                event=kind,
                text=f"Job {job.id} ({job.user_key or job.name}) {text}",
                time=self._events.wall_clock(),
                job=job.id,
                name=job.name,
                key=job.user_key,
                series=job.series or None,
                due_at=record.due_at,
                projected_at=watch.projected_at,
                exit_code=job.exit_code,
            )
            record.unsent.append((record.url, notice))
            del record.unsent[1 : 1 - UNSENT_KEPT]  # The first may be on its way.
        if job.state != "running":
            record.url = ""
        self._outbox.save(record)
        self._post(watch)

    def _post(self, watch: Watch) -> None:
        id, outbox = watch.record.id, self._outbox
        is_free = id not in self._posting and len(self._posting) < POSTS_AT_ONCE
        if watch.record.unsent and is_free and outbox.now >= watch.post_after:
            self._posting.add(id)
            effect = Post(id, *watch.record.unsent[0])
            outbox.when_durable(lambda: outbox.at_once(effect))


def _kind_of(job: JobRecord) -> tuple[str, str]:
    """A job is expected to go like the last success of its series, or else of its script."""
    return (job.series, "") if job.series else ("", job.name)


def _clock(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC).astimezone():%F %T %Z}"
