"""The tasks that current demands call for, most urgent first, found by following lineage."""

import heapq
import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Container, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from drumline.data.scheduler.stage import Rest, Site, Span, Stage, TaskId
from drumline.data.scheduler.stashes import LOSSES_TO_STASH

# Neighbouring tasks often suit one node, so a node may have to look this many windows ahead to find its own.
FARTHEST_WINDOWS = 32

Several = Span | Rest
Blocker = TaskId | Several


@dataclass(order=True, slots=True)
class _Entry:
    rank: int
    task: TaskId = field(compare=False)
    blockers: int = field(compare=False)
    taken: bool = field(default=False, compare=False)
    site: Site | None = field(default=None, compare=False)
    near: str | None = field(default=None, compare=False)


class ReadyQueue:
    """Valid until a demand changes, or an output or an attempt is lost. Then the scheduler makes another.

    It looks only `window` ready tasks ahead, so making one is cheap however much is demanded. It looks
    further only for a node that would otherwise take another's task.
    """

    def __init__(
        self,
        demands: Mapping[Hashable, tuple[Stage, Sequence[int]]],
        running: Container[TaskId],
        window: int,
        awaited: Container[TaskId] = (),
        staffed: Container[str] = (),
        is_urgent: bool = False,
        ahead: Sequence[tuple[Stage, Sequence[int]]] = (),
    ) -> None:
        """The `awaited` outputs may yet come back, so neither they nor their inputs are made.

        Tasks are left to the `staffed` nodes that they suit. If it `is_urgent`, they are not left far behind.
        What is made `ahead` of any demand comes last.
        """
        self._staffed, self._is_urgent = staffed, is_urgent
        self.failed: dict[Hashable, BaseException] = {}  # Demands that need a stage which has failed.
        self.outgrown: tuple[Stage, TaskId] | None = None  # A trimmed stage, and a reader that needs more.
        self.waiting = 0  # Tasks that have not started, ready or not.
        self.retries: list[TaskId] = []  # Ready tasks with setbacks. Not every node suits them.
        self._running, self._awaited, self._window = running, awaited, window
        self._cursors = deque((owner, stage, iter(tasks)) for owner, (stage, tasks) in demands.items())
        self._ahead = [(stage, task) for stage, tasks in ahead for task in tasks]
        self._seen: set[Blocker] = set()
        self._blocked: dict[Blocker, list[_Entry]] = defaultdict(list)
        self._gaps: Counter[Several] = Counter()  # How many outputs each blocker lacks.
        self._holed: list[Span] = []  # Those of them whose readers may stash the rest.
        self._lacked_by: dict[TaskId, list[Several]] = defaultdict(list)
        self._readers: dict[TaskId, list[TaskId]] = defaultdict(list)  # Of stored blocks.
        self._ranks = itertools.count()
        self._ready_count = 0
        self._ready: list[_Entry] = []
        self._ready_near: dict[str | None, list[_Entry]] = defaultdict(list)
        self._backlogs: Counter[str | None] = Counter()  # How many of those have not been taken.
        self._helped: dict[str, str | None] = {}  # By node: the one whose tasks it last took.
        self._lazy_reads: dict[Stage, Counter[range]] = defaultdict(Counter)  # By tasks not yet started.

    @property
    def has_ready(self) -> bool:
        return self._ready_count > 0

    @property
    def remakes(self) -> bool:
        """Whether the next task makes something again."""
        first = self._first(self._ready)
        return first is not None and first.task[0].outputs[first.task[1]] is not None

    @property
    def remakes_rows(self) -> bool:
        return self._is_urgent and self.remakes

    @property
    def next_bytes(self) -> float:
        """What the next task will store."""
        first = self._first(self._ready)
        return first.task[0].stored_bytes(first.task[1]) if first else 0

    @property
    def is_full(self) -> bool:
        return self._ready_count >= self._window

    def held_up_by_losses(self) -> Iterator[TaskId]:
        """The tasks that wait for at most half of a span, the others of which could be lost meanwhile."""
        for span in self._holed:
            if 2 * self._gaps[span] <= len(span.tasks):
                yield from (entry.task for entry in self._blocked.get(span, ()))

    def fill(self) -> None:
        while self._cursors and self._ready_count < self._window:
            self._advance()
        while self._ahead and not (self._cursors or self.outgrown):
            if (task := self._ahead.pop())[1] in task[0].missing and not blockers_of(task):
                self._visit(task)

    def take(self, node: str, may_steal: bool, only: Stage | None = None) -> TaskId | None:
        """A task whose input is on that node or nowhere in particular, unless another has waited long."""
        reach = (2 if self._is_urgent else FARTHEST_WINDOWS) * self._window
        while not (entry := self._suited(node)) and self._cursors and self._ready_count < reach:
            self._advance()
        if (first := self._first(self._ready)) is None:
            return None
        if entry is None:
            entry = self._to_steal(node, first) if may_steal else None
        elif self._has_waited_enough(first, entry.rank - first.rank):
            entry = first
        if entry is None or only not in (None, entry.task[0]):
            return None
        return self._give(entry, node)

    def take_other_than(self, stage: Stage, node: str, may_steal: bool) -> TaskId | None:
        heaps = self._ready_near[node], self._ready_near[None], self._ready if may_steal else []
        entries = self._suited(node), *map(self._first, heaps)
        entry = next((each for each in entries if each and each.task[0] is not stage), None)
        return self._give(entry, node) if entry else None

    def _give(self, entry: _Entry, node: str) -> TaskId:
        entry.taken = True
        if entry.site:
            entry.site.node = entry.site.node or node
        self._ready_count -= 1
        self._backlogs[entry.near] -= 1
        self._begin(entry.task)
        return entry.task

    def forget(self, span: Span) -> bool:
        """Whether no waiting task reads these lazy outputs. If so, they may go, and the queue stays valid."""
        start, stop = span.tasks.start, span.tasks.stop
        if [read for read in self._lazy_reads[span.stage] if read.start < stop and start < read.stop]:
            return False
        self._seen.difference_update((span.stage, task) for task in span.tasks)
        return True

    def take_retry(self, task: TaskId) -> None:
        self.retries.remove(task)
        self._begin(task)

    def _begin(self, task: TaskId) -> None:
        self.waiting -= 1
        for span in task[0].needs[task[1]].lazy_spans():
            (reads := self._lazy_reads[span.stage])[span.tasks] -= 1
            if reads[span.tasks] <= 0:
                del reads[span.tasks]

    def made(self, stage: Stage, task: int) -> None:
        unblocked = self._blocked.pop((stage, task), [])
        for span in self._lacked_by.pop((stage, task), ()):
            self._gaps[span] -= 1
            if not self._gaps[span]:
                self._seen.discard(span)
                unblocked += self._blocked.pop(span)
        for entry in unblocked:
            entry.blockers -= 1
            if not entry.blockers:
                self._queue(entry)

    def _advance(self) -> None:
        """Demands take turns, so that no query starves another."""
        owner, stage, tasks = self._cursors[0]
        task = next((task for task in tasks if task in stage.missing), None)
        if task is not None and (failure := self._visit((stage, task))):
            self.failed[owner] = failure
        if self.outgrown:
            self._cursors.clear()
        elif task is None or owner in self.failed:
            self._cursors.popleft()
        else:
            self._cursors.rotate(-1)

    def _suited(self, node: str) -> _Entry | None:
        anywhere = self._ready_near[None]
        while (entry := self._first(anywhere)) and entry.site and entry.site.node:
            self._backlogs[None] -= 1
            self._place(heapq.heappop(anywhere), entry.site.node)
        suited = (entry for near in (node, None) if (entry := self._first(self._ready_near[near])))
        return min(suited, default=None)

    def _has_waited_enough(self, first: _Entry, lead: int) -> bool:
        """A gang needs its rows in order, and the nodes that it fills will run no task."""
        is_far_behind, is_stranded = lead > 2 * self._window, first.near not in self._staffed
        return is_far_behind or is_stranded if self._is_urgent else is_far_behind and is_stranded

    def _to_steal(self, node: str, first: _Entry) -> _Entry | None:
        """From the node that is furthest behind. If all took the first, one store would serve them all.

        A node stays with the one that it helps, since its loss has each bucket that it touched split again.
        """
        if self._is_urgent or first.near not in self._staffed:
            return first
        if not self._backlogs[self._helped.get(node, node)]:
            helpers = Counter(self._helped.values())
            self._helped[node] = max(
                self._backlogs, key=lambda each: self._backlogs[each] / (1 + helpers[each])
            )
        return self._first(self._ready_near[self._helped[node]])

    def forget_output(self, output: TaskId) -> bool:
        """Whether none of the queue's tasks still needs it. If so, it may go, and the queue stays valid."""
        if any(task in stage.missing for stage, task in self._readers.get(output, ())):
            return False
        self._seen.discard(output)
        return True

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
                if maps := too_trimmed(needed):
                    self.outgrown, self.waiting = (maps, needed), self.waiting + 1
                    return None
                self._seen.add(needed)
                stack.append((needed, self._missing_inputs(needed)))
        return None

    def _missing_inputs(self, task: TaskId) -> Iterator[TaskId]:
        for blocker in blockers_of(task):
            if not isinstance(blocker, Several):
                yield blocker
            elif blocker not in self._seen:
                self._seen.add(blocker)
                missing = deque(blocker.missing())
                # Otherwise every node would read the same maps at the same time.
                if blocker.stage.is_lazy and isinstance(blocker, Span):
                    missing.rotate(blocker.tasks.start // len(blocker.tasks))
                yield from ((blocker.stage, index) for index in missing)

    def _add(self, task: TaskId) -> None:
        blockers = blockers_of(task)
        entry = _Entry(next(self._ranks), task, len(blockers))
        self.waiting += 1
        for span in task[0].needs[task[1]].lazy_spans():
            self._lazy_reads[span.stage][span.tasks] += 1
        for blocker in blockers:
            if isinstance(blocker, Several) and blocker not in self._blocked:
                if isinstance(blocker, Span) and blocker.stage.losses >= LOSSES_TO_STASH:
                    self._holed += [blocker] * bool(blocker.stage.object_bounds and not blocker.stage.trim)
                for index in blocker.missing():
                    self._gaps[blocker] += 1
                    self._lacked_by[blocker.stage, index].append(blocker)
            self._blocked[blocker].append(entry)
        for source in task[0].needs[task[1]].tasks:
            self._readers[source].append(task)
        if not blockers:
            self._queue(entry)

    def _queue(self, entry: _Entry) -> None:
        stage, index = entry.task
        if index in stage.setbacks:
            return self.retries.append(entry.task)
        near = next((source.holders[task] for source, task in stage.needs[index].tasks), None)
        if stash := stage.stashes.get(index):
            near = stash.node
        # Lost outputs are made again wherever is soonest. But with a bucket's parts on many nodes, any
        # further loss would have all of it split again.
        if stage.outputs[index] is None or (stage.needs[index].whole and not self._is_urgent):
            entry.site = stage.needs[index].site
        self._ready_count += 1
        heapq.heappush(self._ready, entry)
        self._place(entry, entry.site.node if entry.site and not stash else near)

    def _place(self, entry: _Entry, near: str | None) -> None:
        entry.near = near
        self._backlogs[near] += 1
        heapq.heappush(self._ready_near[near], entry)


def with_lineage(tasks: list[TaskId]) -> Iterator[TaskId]:
    """These tasks, and all that must run before them."""
    seen: set[Blocker] = set(tasks)
    pending = list(seen)
    while pending:
        found: list[Blocker]
        if isinstance(each := pending.pop(), Several):
            found = [(each.stage, task) for task in each.missing()]
        else:
            found = blockers_of(each)
            yield each
        pending += (new := set(found) - seen)
        seen |= new


def too_trimmed(task: TaskId) -> Stage | None:
    """A shuffle whose maps are made again without a bucket that the task reads."""
    needs = task[0].needs[task[1]]
    return next((e for e in needs.whole if e.trim and not e.trim.covers(needs.buckets_of(e))), None)


def blockers_of(task: TaskId) -> list[Blocker]:
    needs = task[0].needs[task[1]]
    spans = task[0].unfetched(task[1]) if any(stage.missing for stage in needs.whole) else ()
    return [
        *(needed for needed in needs.tasks if needed[1] in needed[0].missing),
        *(span for span in spans if next(span.missing(), None) is not None),
    ]
