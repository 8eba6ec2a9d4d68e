"""What the members report, as the run's history, its step times, its rate and its time left."""

import time
from array import array
from collections import deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

from drumline.protocol.control_messages import Run
from drumline.protocol.metric_history import MAX_NAME_LENGTH, NAMES_KEPT, MetricHistory, Series
from drumline.protocol.status_messages import GangProgress, GetMetrics, RecordMetrics
from drumline.runtime.session.session import Session
from drumline.training.driver.inputs import Inputs
from drumline.training.driver.run_clock import RunClock
from drumline.training.driver.slow_steps import SlowStepRecord
from drumline.training.driver.step_times import StepTimesRecord
from drumline.training.messages import MemberProgress

RATE_WINDOW_S = 30.0
# A gang is idle once no step has ended for this long, and for this many times the usual gap.
LEAST_IDLE_S, IDLE_GAPS = 2.0, 3


class Recorder:
    """Owns the run's history, and tells the leader of each change before any later checkpoint's commit."""

    def __init__(
        self, session: Session, progress: GangProgress, inputs: Inputs, warn: Callable[[str, str], None]
    ) -> None:
        self.history, self.slow_steps = MetricHistory(), SlowStepRecord(progress)
        self._session, self._progress, self._inputs, self._warn = session, progress, inputs, warn
        self._speedometer, self._times = Speedometer(), StepTimesRecord(progress)
        self.clock = RunClock(progress)
        self._ranks: dict[str, int] = {}  # Each name comes from the lowest rank that reports it.

    async def load(self, run: Run) -> None:
        """Go on from what an earlier attempt of the job left, or else the run that this one resumes."""
        source = run.id if run.generations else run.saved and run.saved.artifact.owner
        if source:
            self.history = await self._session.leader.call(GetMetrics(source))
        if run.state == "open" and run.generations:
            reached = max(
                (step for each in self.history.times.values() for step in each.steps[-1:]), default=0
            )
            self.clock.lose("its program was lost or retried", reached)
        if run.state == "open" and source:
            self.rewind(run.saved.artifact.step if run.saved else None)
            self.tell_leader()

    def rewind(self, saved_step: int | None) -> None:
        """Drop what a restart undoes."""
        start = 0 if saved_step is None else saved_step + 1
        self.history.apply(MetricHistory(start))
        self._progress.metrics = self.history.latest()
        self.tell_leader(start)

    def begin_generation(self) -> None:
        self._speedometer = Speedometer()
        self._times.begin_generation()
        self.clock.begin_generation()
        progress = self._progress
        progress.rows_per_s = progress.left_s = progress.idle_s = progress.recent = None

    def measure_speed(self, report: MemberProgress) -> None:
        """Call it with each report of every rank, from one replica of each."""
        self._times.add(report)
        self.slow_steps.add(report)
        self.clock.add(report)
        if report.sender.rank == 0:
            rows_per_epoch = None if report.epoch else self._inputs.estimate_rows()
            self._speedometer.update(self._progress, report, rows_per_epoch)

    def tick(self, is_last: bool = False) -> None:
        """Call it about once a second while a generation runs, and as it ends."""
        self.slow_steps.tick(is_last)
        if is_last:
            self.clock.end_steps()
        self._speedometer.notice_idling(self._progress)
        if step := self._times.summarise(self.history):
            self.tell_leader(step)

    def add(self, rank: int, reported: Mapping[str, bytes]) -> None:
        starts = []
        for name, packed in reported.items():
            if rank > self._ranks.get(name, rank):
                continue
            numbers = array("d", packed)
            self._ranks[name], self._progress.metrics[name] = rank, numbers[-1]
            if self.history.has_room_for(name):
                steps = list(map(int, numbers[::2]))
                self.history.series.setdefault(name, Series()).extend(zip(steps, numbers[1::2], strict=True))
                starts.append(min(steps))
            else:
                limit = f"only {NAMES_KEPT} names of up to {MAX_NAME_LENGTH} characters have one"
                self._warn("metrics", f"keeps no history of {name[:MAX_NAME_LENGTH]!r}: {limit}")
        if starts:
            self.tell_leader(min(starts))

    def tell_leader(self, start: int = 0) -> None:
        change = self.history.since(start)
        self._session.tell_leader(RecordMetrics(self._session.caller, self._progress.run, change))


class _Mark(NamedTuple):
    time: float
    rows: int
    step: int
    epoch: int


class Speedometer:
    """One generation's rate over the last half minute, and the time that the rest takes at that rate."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._marks: deque[_Mark] = deque()

    def update(self, progress: GangProgress, report: MemberProgress, rows_per_epoch: int | None) -> None:
        """Call it for one rank's reports. `rows_per_epoch` is an estimate, for the first epoch."""
        marks = self._marks
        if marks and (report.step, report.epoch) == (marks[-1].step, marks[-1].epoch):
            return
        progress.idle_s = None
        marks.append(now := _Mark(self._clock(), progress.rows, report.step, report.epoch))
        while len(marks) > 2 and marks[1].time < now.time - RATE_WINDOW_S:
            marks.popleft()
        if (seconds := now.time - (then := marks[0]).time) <= 0:
            return
        progress.rows_per_s = (now.rows - then.rows) / seconds or None
        if report.epoch and report.step > report.batch:
            steps_per_epoch = (report.step - report.batch) / report.epoch
        elif rows_per_epoch and report.batch_size:
            steps_per_epoch = rows_per_epoch / (report.batch_size * len(progress.members))
        else:
            steps_per_epoch = 0
        left: float
        if report.limit and not 0 < steps_per_epoch < report.limit:  # Later epochs are taken to have it too.
            done, left = now.step - then.step, (report.epochs - report.epoch) * report.limit - report.batch
        elif steps_per_epoch:
            done, left = now.step - then.step, report.epochs * steps_per_epoch - report.step
        else:
            done, left = now.epoch - then.epoch, report.epochs - report.epoch
        ends = [(done, left)]
        if report.max_steps is not None:
            ends.append((now.step - then.step, report.max_steps - report.step))
        progress.left_s = min((max(left, 0) * seconds / done for done, left in ends if done), default=None)

    def notice_idling(self, progress: GangProgress) -> None:
        """Members that wait send no reports, so the last rate would stay."""
        if len(marks := self._marks) < 2:
            return
        idle_s, usual_s = self._clock() - marks[-1].time, (marks[-1].time - marks[0].time) / (len(marks) - 1)
        if idle_s > max(LEAST_IDLE_S, IDLE_GAPS * usual_s):
            progress.idle_s, progress.left_s = idle_s, None
            progress.rows_per_s = progress.rows_per_s and 0
