"""Which reducers fetch what there is of their input, while the rest is made again. No I/O.

A reducer would otherwise need all its maps at one moment, which never comes while machines are lost faster
than their maps are made. See journal/stashes.md.
"""

from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from functools import cache

from drumline.data.operators.work import StashObject
from drumline.data.scheduler.stage import Rest, Span, Stage, Stash, TaskId

LOSSES_TO_STASH = 2  # Of one stage's outputs. After a lone loss, the extra copy would only delay its repair.
STORE_SHARE = 1 / 4


class Stashes:
    """Owns the stages' `stashes`. A stash is only a shortcut, and may be dropped at any time."""

    def __init__(self) -> None:
        self.capacities: Mapping[str, int] = {}  # Of the nodes' stores.
        self.begun: dict[str, tuple[TaskId, Stash]] = {}  # By executor, with the stash that will result.
        self._tasks: dict[TaskId, None] = {}

    def on(self, node: str | None = None) -> list[TaskId]:
        return [(stage, task) for stage, task in self._tasks if node in (None, stage.stashes[task].node)]

    def begin(
        self, blocked: Iterable[TaskId], idle: dict[str, list[str]], staffed: Container[str]
    ) -> Iterator[tuple[str, TaskId]]:
        """Gives work to the `idle` executors, which are by node. Existing stashes are added to first."""
        rest_of = cache(lambda span: Rest(span.stage, frozenset(span.missing())))  # Shared by many tasks.
        taken = {(stage, task): stage.stashes[task] for stage, task in self._tasks} | dict(
            self.begun.values()
        )
        used: Counter[str] = Counter()
        for task, stash in taken.items():
            used[stash.node] += _size(task)
        under_way = {task for task, _ in self.begun.values()}

        def start(node: str, task: TaskId, spans: Iterable[Span | Rest]) -> Iterator[tuple[str, TaskId]]:
            """Only if that halves what it lacks, so a stash has few objects."""
            rests = {span: rest_of(span) for span in spans}
            if (
                0
                < 2 * sum(len(each.tasks) for each in rests.values())
                <= sum(len(each.tasks) for each in rests)
            ):
                before = task[0].stashes.get(task[1])
                taken[task] = Stash(node, list(rests.values()), before.objects if before else [])
                self.begun[executor := idle[node].pop()] = task, taken[task]
                used[node] += 0 if before else _size(task)
                yield executor, task

        for task, stash in list(taken.items()):
            if idle.get(stash.node) and task not in under_way:
                yield from start(stash.node, task, stash.rests)
        for task in (each for each in blocked if each not in taken):
            needs = task[0].needs[task[1]]
            if not needs.buckets:
                continue
            free = (
                node for node, executors in idle.items() if executors and self._fits(task, node, used[node])
            )
            if (node := min(free, key=used.__getitem__, default=None)) is None:
                return
            if needs.site and (own := needs.site.node) in staffed and own:
                node = own if idle.get(own) and self._fits(task, own, used[own]) else None
            if node:
                yield from start(node, task, needs.spans)

    def end(self, executor: str, objects: list[StashObject]) -> bool:
        """Whether they are kept. They are not if the task has been made, or its stash has gone."""
        (stage, task), stash = self.begun.pop(executor)
        before = stage.stashes.get(task)
        if task not in stage.missing or stash.objects != (before.objects if before else []):
            return False
        stage.stashes[task], self._tasks[stage, task] = stash._replace(objects=stash.objects + objects), None
        return True

    def drop(self, stage: Stage, task: int) -> Stash | None:
        self._tasks.pop((stage, task), None)
        return stage.stashes.pop(task, None)

    def _fits(self, task: TaskId, node: str, used: int) -> bool:
        return not used or used + _size(task) <= STORE_SHARE * self.capacities.get(node, 0)


def _size(task: TaskId) -> int:
    buckets = task[0].needs[task[1]].buckets
    return buckets.size if buckets else 0
