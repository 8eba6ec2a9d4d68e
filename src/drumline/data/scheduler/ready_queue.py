"""The tasks that current demands call for, most urgent first, found by following lineage."""

import heapq
import itertools
from collections import defaultdict, deque
from collections.abc import Container, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from drumline.data.scheduler.stage import Site, Span, Stage, TaskId


@dataclass(order=True, slots=True)
class _Entry:
    rank: int
    task: TaskId = field(compare=False)
    blockers: int = field(compare=False)
    taken: bool = field(default=False, compare=False)
    site: Site | None = field(default=None, compare=False)


class ReadyQueue:
    """Valid until a demand changes, or an output or an attempt is lost. Then the scheduler makes another.

    It looks only `window` ready tasks ahead, so making one is cheap however much is demanded.
    """

    def __init__(
        self,
        demands: Mapping[Hashable, tuple[Stage, Sequence[int]]],
        running: Container[TaskId],
        window: int,
        awaited: Container[TaskId] = (),
    ) -> None:
        """The `awaited` outputs may yet come back, so neither they nor their inputs are made."""
        self.failed: dict[Hashable, BaseException] = {}  # Demands that need a stage which has failed.
        self.waiting = 0  # Tasks that have not started, ready or not.
        self._running, self._awaited, self._window = running, awaited, window
        self._cursors = deque((owner, stage, iter(tasks)) for owner, (stage, tasks) in demands.items())
        self._seen: set[TaskId | Span] = set()
        self._blocked: dict[TaskId | Span, list[_Entry]] = defaultdict(list)
        self._gaps: dict[Stage, dict[Span, int]] = defaultdict(dict)  # How many outputs each blocker lacks.
        self._ranks = itertools.count()
        self._ready_count = 0
        self._ready: list[_Entry] = []
        self._ready_near: dict[str | None, list[_Entry]] = defaultdict(list)

    @property
    def has_ready(self) -> bool:
        return self._ready_count > 0

    @property
    def is_full(self) -> bool:
        return self._ready_count >= self._window

    def fill(self) -> None:
        """Demands take turns, so that no query starves another."""
        while self._cursors and self._ready_count < self._window:
            owner, stage, tasks = self._cursors[0]
            task = next((task for task in tasks if task in stage.missing), None)
            if task is not None and (failure := self._visit((stage, task))):
                self.failed[owner] = failure
            if task is None or owner in self.failed:
                self._cursors.popleft()
            else:
                self._cursors.rotate(-1)

    def take(self, node: str, may_steal: bool, only: Stage | None = None) -> TaskId | None:
        """A task whose input is on that node or nowhere in particular, unless another has waited long."""
        first, anywhere = self._first(self._ready), self._ready_near[None]
        while (entry := self._first(anywhere)) and entry.site and entry.site.node:
            heapq.heappush(self._ready_near[entry.site.node], heapq.heappop(anywhere))
        suited = [entry for near in (node, None) if (entry := self._first(self._ready_near[near]))]
        entry = min(suited, default=first if may_steal else None)
        if entry is None or first is None:
            return None
        if entry.rank > first.rank + 2 * self._window:
            entry = first
        if only not in (None, entry.task[0]):
            return None
        entry.taken = True
        if entry.site:
            entry.site.node = entry.site.node or node
        self._ready_count -= 1
        self.waiting -= 1
        return entry.task

    def made(self, stage: Stage, task: int) -> None:
        unblocked = self._blocked.pop((stage, task), [])
        gaps = self._gaps.get(stage, {})
        for span in [span for span in gaps if task in span.tasks]:
            gaps[span] -= 1
            if not gaps[span]:
                del gaps[span]
                unblocked += self._blocked.pop(span)
        for entry in unblocked:
            entry.blockers -= 1
            if not entry.blockers:
                self._queue(entry)

    @staticmethod
    def _first(heap: list[_Entry]) -> _Entry | None:
        while heap and heap[0].taken:
            heapq.heappop(heap)
        return heap[0] if heap else None

    def _visit(self, goal: TaskId) -> BaseException | None:
        """Add the task after the missing tasks that it needs. Lineage can be deeper than Python's stack."""
        stack: list[tuple[TaskId | None, Iterator[TaskId]]] = [(None, iter([goal]))]
        while stack:
            task, inputs = stack[-1]
            if (needed := next(inputs, None)) is None:
                stack.pop()
                if task is not None:
                    self._add(task)
            elif needed[0].failure is not None:
                return needed[0].failure
            elif needed not in self._seen and needed not in self._running and needed not in self._awaited:
                self._seen.add(needed)
                stack.append((needed, self._missing_inputs(needed)))
        return None

    def _missing_inputs(self, task: TaskId) -> Iterator[TaskId]:
        for blocker in blockers_of(task):
            if not isinstance(blocker, Span):
                yield blocker
            elif blocker not in self._seen:
                self._seen.add(blocker)
                yield from ((blocker.stage, index) for index in blocker.missing())

    def _add(self, task: TaskId) -> None:
        blockers = blockers_of(task)
        entry = _Entry(next(self._ranks), task, len(blockers))
        self.waiting += 1
        for blocker in blockers:
            if isinstance(blocker, Span) and blocker not in self._blocked:
                self._gaps[blocker.stage][blocker] = len(list(blocker.missing()))
            self._blocked[blocker].append(entry)
        if not blockers:
            self._queue(entry)

    def _queue(self, entry: _Entry) -> None:
        stage, index = entry.task
        near = next((source.holders[task] for source, task in stage.needs[index].tasks), None)
        if stage.outputs[index] is None:  # Lost outputs are made again wherever is soonest.
            entry.site = stage.needs[index].site
        near = entry.site.node if entry.site else near
        self._ready_count += 1
        heapq.heappush(self._ready, entry)
        heapq.heappush(self._ready_near[near], entry)


def blockers_of(task: TaskId) -> list[TaskId | Span]:
    needs = task[0].needs[task[1]]
    spans = needs.all_spans() if any(stage.missing for stage in needs.whole) else ()
    return [
        *(needed for needed in needs.tasks if needed[1] in needed[0].missing),
        *(span for span in spans if next(span.missing(), None) is not None),
    ]
