"""The one record of where a run's steps go, made from the members' reports. See journal/step-times.md."""

from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from drumline.protocol.metric_history import MetricHistory, Series, TimesOverSteps
from drumline.protocol.status_messages import GangProgress, NodeTimes, StepTimes
from drumline.training.messages import MemberProgress

RECENT_S = 5.0
POINTS_KEPT = 200


class _Spent(NamedTuple):
    """Sums over some steps. Those of several ranks add up, and `per_step` is then their mean."""

    steps: float = 0
    rows_s: float = 0
    work_s: float = 0
    exchange_s: float = 0

    def plus(self, other: "_Spent", times: float = 1) -> "_Spent":
        return _Spent(
            self.steps + times * other.steps,
            self.rows_s + times * other.rows_s,
            self.work_s + times * other.work_s,
            self.exchange_s + times * other.exchange_s,
        )

    def per_step(self) -> StepTimes | None:
        return StepTimes(*(each / self.steps for each in self[1:])) if self.steps else None


@dataclass(slots=True)
class _Member:
    """One process's running sums. They begin at its first report, since that includes its set-up."""

    node: str
    step: int
    steps: int = 0
    rows_s: float = 0
    work_s: float = 0
    exchange_s: float = 0
    # The seconds spent and the sums so far, at each recent report that ended a step.
    marks: deque[tuple[float, _Spent]] = field(default_factory=lambda: deque([(0.0, _Spent())]))
    summarised: _Spent = field(default_factory=_Spent)

    def add(self, step: int, report: MemberProgress) -> None:
        self.rows_s += report.data_s
        self.work_s += report.compute_s
        self.exchange_s += report.all_reduce_s
        if step > self.step:
            self.steps += step - self.step
            marks, now_s = self.marks, self.rows_s + self.work_s + self.exchange_s
            marks.append((now_s, _Spent(self.steps, self.rows_s, self.work_s, self.exchange_s)))
            while marks[1][0] <= now_s - RECENT_S:
                marks.popleft()
        self.step = step

    def recent(self) -> _Spent:
        return self.marks[-1][1].plus(self.marks[0][1], -1)

    def take_new(self) -> _Spent:
        before, self.summarised = self.summarised, self.marks[-1][1]
        return self.summarised.plus(before, -1)


class StepTimesRecord:
    """A report costs a few additions. `summarise` visits every rank, so call it about once a second."""

    def __init__(self, progress: GangProgress) -> None:
        self._progress = progress
        self._members: dict[int, _Member] = {}
        self._nodes: dict[str, _Spent] = {}  # Over the run, with those that it has left.

    def begin_generation(self) -> None:
        self._members.clear()

    def add(self, report: MemberProgress) -> None:
        rank, step = report.sender.rank, report.step or report.epoch  # A loop may have no batches.
        node, member = self._progress.members[rank].node, self._members.get(rank)
        if member and member.node == node:
            member.add(step, report)
        else:
            self._members[rank] = _Member(node, step)

    def summarise(self, history: MetricHistory) -> int | None:
        """Bring the run's progress up to date. Returns the step of the point that the history gained."""
        progress, gang_new, gang_recent = self._progress, _Spent(), _Spent()
        recent_of: dict[str, _Spent] = {}
        slowest_s, step = 0.0, 0
        for rank, member in self._members.items():
            new, recent, node = member.take_new(), member.recent(), member.node
            gang_new, gang_recent = gang_new.plus(new), gang_recent.plus(recent)
            self._nodes[node] = self._nodes.get(node, _Spent()).plus(new)
            recent_of[node] = recent_of.get(node, _Spent()).plus(recent)
            progress.members[rank].recent = recent.per_step()
            if new.steps:
                slowest_s, step = (
                    max(slowest_s, (new.rows_s + new.work_s) / new.steps),
                    max(step, member.step),
                )
        nodes = [
            NodeTimes(node, recent_of.get(node, _Spent()).per_step(), overall)
            for node, spent in self._nodes.items()
            if (overall := spent.per_step())
        ]
        progress.nodes = sorted(nodes, key=lambda each: -(each.recent or each.overall).own_s)
        progress.recent = gang_recent.per_step()
        if gang_new.steps:
            mean = _Spent().plus(gang_new, 1 / len(self._members))
            _extend(history, step, TimesOverSteps(*mean, slowest_s * mean.steps))
        progress.overall = _Spent(*history.last_times()[:4]).per_step()
        return step if gang_new.steps else None


def _extend(history: MetricHistory, step: int, new: TimesOverSteps) -> None:
    """The history holds running sums, so dropping a point merges two spans and loses none of their time."""
    for name, before, more in zip(new._fields, history.last_times(), new, strict=True):
        series = history.times.setdefault(name, Series())
        series.extend([(step, before + more)])
        while len(series.steps) > POINTS_KEPT:
            series.thin(2 * series.stride)
