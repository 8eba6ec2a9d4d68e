"""Keeps what programs report in the records, so that it outlasts this leader.

A run's metrics are stored as a log of changes, so that a checkpoint adds only the points since the last.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import (
    FileNotesRecord,
    MetricsRecord,
    ProgressRecord,
    StagesRecord,
    SummariesRecord,
)
from drumline.control.runs.old_progress import load_progress
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GangProgress, StageProgress

STORE_INTERVAL_S = 10.0
CHANGES_PER_LOG = 60  # Then the log is written anew, as one record.
POINTS_OF_ENDED_RUNS = 500_000
STAGES_KEPT, MAX_STAGE_NAME_LENGTH = 200, 200
MEMBERS_KEPT, NODES_KEPT = 2048, 256
MAX_SUMMARIES_BYTES = 512 * 2**10  # More than a driver sends, and less than one write takes.


@dataclass(slots=True)
class _ArchivedRun:
    progress: GangProgress
    metrics: MetricHistory = field(default_factory=MetricHistory)
    log: list[str] = field(default_factory=list)  # The ids of its stored changes.
    changed_from: int | None = None  # The lowest step at which `metrics` differs from the log.
    stored_at: float = 0
    has_ended: bool = False


class Archive:
    """Owns each run's metrics, last progress and summaries of steps, and each job's stages.

    A run's are stored with each of its checkpoints and at its end, so a resumed run has no gap. Running work
    is also stored every `STORE_INTERVAL_S`. The oldest ended runs lose their metrics first.
    """

    def __init__(self, outbox: Outbox, stored: Mapping[str, bytes], wall_clock: Callable[[], float]) -> None:
        self._outbox, self._wall_clock = outbox, wall_clock
        progress = load_progress(stored)
        self.last_loaded_at = max((each.time for each in progress), default=0)
        self._runs = {each.id: _ArchivedRun(each.progress, has_ended=each.has_ended) for each in progress}
        for record in schema.load(stored, MetricsRecord):
            run = self._run(record.run)
            run.metrics.apply(record.change)
            run.log.append(record.id)
        self._points: dict[str, int] = {}  # Of the ended runs that have any, the oldest first.
        self._all_points = 0
        for id, run in self._runs.items():
            self._count_points(id, run)
        self._stages = {record.id: record.stages for record in schema.load(stored, StagesRecord)}
        self._unstored_stages: dict[str, float] = {}  # Since when, by job.
        self._summaries = {record.id: record.summaries for record in schema.load(stored, SummariesRecord)}
        self._file_notes: dict[str, dict[int, bytes]] = {}  # By run and page.
        for notes in schema.load(stored, FileNotesRecord):
            id, _, page = notes.id.partition(".")
            self._file_notes.setdefault(id, {})[int(page)] = notes.notes

    def progress(self, run: str) -> GangProgress:
        return self._runs[run].progress if run in self._runs else GangProgress(run)

    def outcome(self, run: str) -> GangProgress:
        """What another cluster is to show of it."""
        last = self.progress(run)
        metrics = last.metrics | self.metrics(run).latest()
        return GangProgress(run, None, last.generation, last.epoch, last.epochs, last.step, metrics=metrics)

    def metrics(self, run: str) -> MetricHistory:
        return self._runs[run].metrics if run in self._runs else MetricHistory()

    def stages(self, job: str) -> list[StageProgress]:
        return self._stages.get(job, [])

    def summaries(self, run: str) -> bytes:
        return self._summaries.get(run, b"")

    def store_summaries(self, run: str, summaries: bytes) -> None:
        if 0 < len(summaries) <= MAX_SUMMARIES_BYTES:
            self._summaries[run] = summaries
            self._outbox.save(SummariesRecord(run, summaries))
        elif self._summaries.pop(run, None):
            self._outbox.delete(SummariesRecord, run)

    def file_notes(self, run: str) -> list[bytes]:
        pages = self._file_notes.get(run, {})
        return [pages.get(page, b"") for page in range(max(pages, default=-1) + 1)]

    def store_file_notes(self, run: str, page: int, notes: bytes) -> None:
        if notes:
            self._file_notes.setdefault(run, {})[page] = notes
            self._outbox.save(FileNotesRecord(f"{run}.{page}", notes))
        elif self._file_notes.get(run, {}).pop(page, None):
            self._outbox.delete(FileNotesRecord, f"{run}.{page}")

    def drop_file_notes(self, run: str) -> None:
        for page in self._file_notes.pop(run, {}):
            self._outbox.delete(FileNotesRecord, f"{run}.{page}")

    def note_progress(self, progress: GangProgress, has_ended: bool) -> None:
        run = self._run(progress.run)
        is_news, run.progress = run.progress != progress, progress
        if is_news and (has_ended or self._outbox.now - run.stored_at > STORE_INTERVAL_S):
            self.store_run(progress.run, has_ended)

    def note_metrics(self, id: str, change: MetricHistory, has_ended: bool) -> None:
        run = self._run(id)
        run.metrics.apply(change)
        run.changed_from = change.start if run.changed_from is None else min(run.changed_from, change.start)
        if has_ended:
            self.store_run(id, has_ended)

    def go_back(self, id: str, step: int) -> None:
        """Drop what an ended run reported after this step. A resume does not report the step itself again."""
        run = self._run(id)
        run.progress = replace(run.progress, step=step, saved_step=step, metrics={})
        self.note_metrics(id, MetricHistory(step + 1), has_ended=True)

    def note_stages(self, job: str, stages: list[StageProgress]) -> None:
        now = self._outbox.now
        if stages != self.stages(job):
            self._stages[job] = stages
            self._unstored_stages.setdefault(job, now)
        if now - self._unstored_stages.get(job, now) > STORE_INTERVAL_S:
            self.store_stages(job)

    def clear_running_tasks(self, job: str) -> None:
        self.note_stages(job, [replace(stage, running=0, oldest=[]) for stage in self.stages(job)])

    def store_run(self, id: str, has_ended: bool) -> None:
        if not (run := self._runs.get(id)):
            return
        run.stored_at, run.has_ended = self._outbox.now, has_ended
        latest = run.metrics.latest()
        if has_ended:  # The history may be ahead of the last report.
            step = max([run.progress.step, *(run.metrics.series[name].steps[-1] for name in latest)])
            run.progress = replace(run.progress, step=step, metrics=run.progress.metrics | latest)
        brief = replace(
            run.progress,
            members=run.progress.members[:MEMBERS_KEPT] if has_ended else [],
            nodes=run.progress.nodes[:NODES_KEPT] if has_ended else [],
            metrics=latest if run.metrics.series else run.progress.metrics,
            name=None,
        )
        self._outbox.save(ProgressRecord(id, brief, has_ended, self._wall_clock()))
        if len(run.log) >= (2 if has_ended else CHANGES_PER_LOG):
            run.changed_from = 0
        if run.changed_from is not None:
            self._store_change(id, run, run.metrics.since(run.changed_from))
        self._count_points(id, run)
        if has_ended:
            self._drop_oldest_metrics()

    def store_stages(self, job: str) -> None:
        if self._unstored_stages.pop(job, None) is not None:
            kept = [replace(s, name=s.name[:MAX_STAGE_NAME_LENGTH]) for s in self._stages[job][-STAGES_KEPT:]]
            self._outbox.save(StagesRecord(job, kept))

    def forget_run(self, id: str) -> None:
        self.store_summaries(id, b"")
        self.drop_file_notes(id)
        if run := self._runs.pop(id, None):
            self._delete_log(run)
            self._count_points(id, run)
            self._outbox.delete(ProgressRecord, id)

    def forget_members(self, id: str) -> None:
        """Of a run that outlasts its job, for its checkpoint."""
        if (run := self._runs.get(id)) and run.progress.members:
            run.progress = replace(run.progress, members=[], nodes=[], slow_steps=[])
            self.store_run(id, has_ended=True)

    def forget_job(self, job: str) -> None:
        self._unstored_stages.pop(job, None)
        if self._stages.pop(job, None) is not None:
            self._outbox.delete(StagesRecord, job)

    def _run(self, id: str) -> _ArchivedRun:
        if id not in self._runs:
            self._runs[id] = _ArchivedRun(GangProgress(id), stored_at=self._outbox.now)
        return self._runs[id]

    def _store_change(self, id: str, run: _ArchivedRun, change: MetricHistory) -> None:
        number = int(run.log[-1].partition(".")[2]) + 1 if run.log else 0
        record = MetricsRecord(f"{id}.{number}", id, change)
        self._outbox.save(record)
        if not change.start:  # Delete after saving, since a crash may keep only the first writes.
            self._delete_log(run)
        run.log.append(record.id)
        run.changed_from = None

    def _delete_log(self, run: _ArchivedRun) -> None:
        while run.log:
            self._outbox.delete(MetricsRecord, run.log.pop(0))

    def _count_points(self, id: str, run: _ArchivedRun) -> None:
        points = run.metrics.count_points() if run.has_ended and run.log else 0
        self._all_points += points - self._points.get(id, 0)
        self._points[id] = points
        if not points:
            del self._points[id]

    def _drop_oldest_metrics(self) -> None:
        while self._all_points > POINTS_OF_ENDED_RUNS:
            run = self._runs[id := next(iter(self._points))]
            run.metrics = MetricHistory()
            self._delete_log(run)
            self._count_points(id, run)
