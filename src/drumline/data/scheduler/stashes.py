"""Which reducers fetch what there is of their input, while the rest is made again. No I/O.

A reducer would otherwise need all its maps at one moment, which never comes while machines are lost faster
than their maps are made. A *reserve* is a stash of the parcels that a finished reducer read from its own
node, whose loss would otherwise call for maps first. See journal/stashes.md.
"""

from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from functools import cache

from drumline.data.operators.work import StashObject
from drumline.data.scheduler.stage import Rest, Span, Stage, Stash, TaskId

LOSSES_TO_STASH = 2  # Of one stage's outputs. After a lone loss, the extra copy would only delay its repair.
STORE_SHARE = 1 / 4
RESERVE_SHARE = 1 / 4  # Of a reducer's maps.
MOST_PAIRS = 2**16  # Of a reducer and a map, in a stage with reserves. Each look goes through them.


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
        taken = {(stage, task): stage.stashes[task] for stage, task in self._tasks}
        taken |= dict(self.begun.values())
        used: Counter[str] = Counter()
        for task, stash in taken.items():
            used[stash.node] += 0 if stash.only_from else _size(task)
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
            may_grow = not stash.only_from or task[1] in task[0].lost
            if idle.get(stash.node) and task not in under_way and may_grow:
                yield from start(stash.node, task, stash.rests)
        for task in (each for each in blocked if each not in taken):
            needs = task[0].needs[task[1]]
            if not needs.buckets or any(each.trim for each in needs.whole):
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

    def begin_reserves(self, stage: Stage, idle: dict[str, list[str]]) -> Iterator[tuple[str, TaskId]]:
        under_way = {task for task, _ in self.begun.values()}
        for task, (needs, home) in enumerate(zip(stage.needs, stage.holders, strict=True)):
            if not (home and needs.buckets) or task in stage.seconds or (stage, task) in under_way:
                continue
            before = stage.stashes.get(task)
            lacking: Sequence[Span | Rest] = before.rests if before else needs.spans
            rests = [
                Rest(each.stage, frozenset(at for at in each.tasks if each.stage.holders[at] != home))
                for each in lacking
            ]
            # A node with much of the input is one of a few, and its reserves would be most of a copy.
            count = sum(len(old.tasks) - len(new.tasks) for old, new in zip(lacking, rests, strict=True))
            if not 0 < count <= RESERVE_SHARE * sum(len(span.tasks) for span in needs.spans):
                continue
            nodes = (node for node in ([before.node] if before else idle) if node != home and idle.get(node))
            if node := max(nodes, key=lambda each: len(idle[each]), default=None):
                stash = Stash(node, rests, before.objects if before else [], home)
                self.begun[executor := idle[node].pop()] = (stage, task), stash
                yield executor, (stage, task)

    def end(self, executor: str, objects: list[StashObject]) -> bool:
        """Whether they are kept. They are not if the task has been made, or its stash has gone."""
        (stage, task), stash = self.begun.pop(executor)
        before = stage.stashes.get(task)
        if any(each.trim for each in stage.inputs):  # A map's name may change when it is made again.
            return False
        if stage.holders[task] not in (None, stash.only_from) or stash.objects != (
            before.objects if before else []
        ):
            return False
        stage.stashes[task], self._tasks[stage, task] = stash._replace(objects=stash.objects + objects), None
        return True

    def drop(self, stage: Stage, task: int) -> Stash | None:
        self._tasks.pop((stage, task), None)
        return stage.stashes.pop(task, None)

    def _fits(self, task: TaskId, node: str, used: int) -> bool:
        return not used or used + _size(task) <= STORE_SHARE * self.capacities.get(node, 0)


def at_risk(demanded: Iterable[Stage]) -> Iterator[Stage]:
    """These stages and those before them that read a shuffle which keeps losing its only copies."""
    found = dict.fromkeys(pending := list(demanded))
    while pending:
        inputs = (stage := pending.pop()).inputs
        pending += sorted((each for each in inputs if each not in found), key=lambda each: each.group)
        found |= dict.fromkeys(inputs)
        maps = [each for each in inputs if each.object_bounds and each.losses >= LOSSES_TO_STASH]
        if any(each.trim for each in inputs):
            continue
        if not stage.is_lazy and 0 < len(stage.needs) * sum(len(each.needs) for each in maps) <= MOST_PAIRS:
            yield stage


def _size(task: TaskId) -> int:
    buckets = task[0].needs[task[1]].buckets
    return buckets.size if buckets else 0
