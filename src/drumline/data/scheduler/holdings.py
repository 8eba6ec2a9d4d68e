"""Which outputs are demanded, and which node holds each. No I/O."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence, Set

from drumline.data.operators.work import Output
from drumline.data.scheduler.effects import (
    Discard,
    DiscardStash,
    Effect,
    Failed,
)
from drumline.data.scheduler.placement import PlacementPolicy
from drumline.data.scheduler.ready_queue import ReadyQueue
from drumline.data.scheduler.room import Room
from drumline.data.scheduler.stage import NOWHERE, Span, Stage, TaskId
from drumline.data.scheduler.stashes import Stashes


class Holdings:
    """The scheduler's lowest layer. It owns the demands, and the holders and second copies of outputs."""

    def __init__(self) -> None:
        self.stashes, self.room = Stashes(), Room()
        self._demands: dict[Hashable, tuple[Stage, Sequence[int]]] = {}
        self._queue: ReadyQueue | None = None
        self._attempts: dict[TaskId, list[str]] = {}
        self._stages: set[Stage] = set()
        self._policies: dict[Stage, PlacementPolicy] = {}
        self._awaited: dict[str, set[TaskId]] = {}  # By lost node: the outputs that it may bring back.
        self._quiet: dict[str, list[TaskId]] = {}  # By node: its outputs whose second copies stand in.
        self._changed: dict[Stage, list[int]] = defaultdict(list)
        # Runs of its tasks that were lost since a task last ran for the first time, or a demand moved on.
        self._undone: Counter[Stage] = Counter()
        self._failed: set[Stage] = set()
        self._effects: list[Effect] = []

    # Stages and demands.

    def open(self, stage: Stage) -> None:
        self._stages.add(stage)

    def close(self, stage: Stage) -> None:
        """Its demands must be withdrawn, and the caller deletes its objects."""
        self._stages.discard(stage)
        self._policies.pop(stage, None)
        for task in list(stage.stashes):
            self.stashes.drop(stage, task)

    def demand(self, owner: Hashable, stage: Stage, tasks: Sequence[int]) -> None:
        """Keep these outputs stored, making the first ones first, until the owner's next demand."""
        self._demands[owner] = stage, tasks
        self._queue = None
        self._undone.clear()

    def confine(self, stage: Stage, limits: Mapping[str, int], is_awaited: bool) -> None:
        """Let tasks wait for an executor on another node, rather than put more bytes than this on one."""
        if stage in self._stages:
            policy = self._policies.setdefault(stage, PlacementPolicy(stage))
            policy.limits, policy.is_awaited = limits, is_awaited

    def even_out(self, stage: Stage, evenly: bool) -> None:
        """Let tasks wait for an executor on a node that has less than its share of the stage's outputs."""
        if stage in self._stages:
            self._policies.setdefault(stage, PlacementPolicy(stage)).evenly = evenly

    def spare(self, nodes_for: Callable[[float], Set[str]]) -> None:
        """`nodes_for` gives the nodes that should not make a gang's rows, if those have so many bytes."""
        for stage, policy in self._policies.items():
            policy.spared = nodes_for(stage.usual_bytes * len(stage.needs))

    def withdraw(self, owner: Hashable) -> None:
        if self._demands.pop(owner, None):
            self._queue = None

    def release(self, stage: Stage, task: int) -> None:
        """Delete an output that no task needs. Its record stays, and a demand makes it again."""
        if stage.holders[task]:
            self._delete(stage, task)
            self._queue = None

    def release_unless_needed(self, output: TaskId) -> None:
        """Unlike `release`, it leaves the queue as it is, which is costly to make again."""
        if (queue := self._queue) is None or queue.forget_output(output):
            self.release(*output)
            self._queue = queue

    def drop_outputs(self, stage: Stage) -> None:
        """Like `release` for all its tasks, but the caller deletes the objects."""
        stage.copies, stage.seconds, stage.lost, stage.trim = [], {}, set(), None
        self.drop_stashes([(stage, task) for task in stage.stashes])
        for task, holder in enumerate(stage.holders):
            if holder:
                self._move(stage, task, None)
        self._queue = None

    def retire(self, stage: Stage, task: int) -> None:
        """Delete an output that has been used for good. No demand makes it again."""
        holder, output = stage.holders[task], stage.outputs[task]
        if task in stage.missing:
            self._queue = None
        self._move(stage, task, NOWHERE)
        if holder and output:
            self._effects.append(Discard(holder, stage, task, output))

    def drop_seconds(self, stage: Stage, unless_held_by: Collection[str], kept: Collection[int] = ()) -> None:
        for task in [task for task in stage.seconds if task not in kept]:
            if (output := stage.outputs[task]) and stage.holders[task] not in unless_held_by:
                self._effects.append(Discard(stage.seconds.pop(task), stage, task, output))
                self._changed[stage].append(task)

    def drop_stashes(self, tasks: Iterable[TaskId]) -> None:
        for task in tasks:
            if stash := self.stashes.drop(*task):
                self._effects.append(DiscardStash(stash.node, stash.objects))
                self._requeue([task])

    def _to_be_made(self) -> list[TaskId]:
        """A gang demands its rows a few at a time, so the rest of a demanded stage counts too."""
        found = list(self._attempts)
        for stage, tasks in self._demands.values():
            unmade = (task for task in stage.missing if stage.outputs[task] is None)
            found += ((stage, task) for task in stage.missing.intersection(tasks).union(unmade))
        return found

    def hand_over(self, node: str, stage: Stage, task: int) -> None:
        """If the node's output has a second copy, that takes its place."""
        if stage.holders[task] == node and task in stage.seconds and (output := stage.outputs[task]):
            stage.copies = [other for other in stage.copies if other != node]
            self._move(stage, task, stage.seconds.pop(task))
            self._effects.append(Discard(node, stage, task, output))

    def fail(self, stage: Stage, error: BaseException) -> None:
        stage.failure = stage.failure or error
        self._failed.add(stage)
        self._queue = None

    def _forget_failures(self) -> None:
        """Once they have ended the demands that they reach. A later query tries again."""
        while self._failed:
            stage = self._failed.pop()
            stage.failure, stage.setbacks = None, {}
        self._undone.clear()
        self._queue = None

    def fail_demands(self, error: BaseException) -> None:
        for owner in list(self._demands):
            self._effects.append(Failed(owner, error))
            self.withdraw(owner)

    # What happened to stores.

    def held_by(self, node: str) -> list[TaskId]:
        stages = (stage for stage in self._stages if stage.bytes_on[node])
        return [
            (stage, task) for stage in stages for task, holder in enumerate(stage.holders) if holder == node
        ]

    def by_worth(self, outputs: Iterable[TaskId]) -> list[TaskId]:
        """The least first: spares, then what nobody has asked for yet, and last what is wanted soonest."""
        places = {
            (stage, task): at for stage, tasks in self._demands.values() for at, task in enumerate(tasks)
        }
        return sorted(outputs, key=lambda each: (not each[0].is_spare, -places.get(each, math.inf), each[1]))

    def _swap(self, stage: Stage, task: int) -> bool:
        holder = stage.holders[task]
        others = (each for each in (stage.seconds.get(task), *stage.copies) if each not in self._quiet)
        if holder and (other := next((each for each in others if each and each != holder), None)):
            stage.seconds[task] = holder
            self._move(stage, task, other)
        return stage.holders[task] != holder

    def stop_awaiting(self, node: str) -> None:
        if self._awaited.pop(node, None):
            self._queue = None

    def seconds_lost(self, node: str, unless_held_by: Collection[str] = ()) -> list[TaskId]:
        lost = [
            (stage, task)
            for stage in self._stages
            for task, second in stage.seconds.items()
            if second == node and stage.holders[task] not in unless_held_by
        ]
        for stage, task in lost:
            del stage.seconds[task]
            self._changed[stage].append(task)
        return lost

    def outputs_lost(self, node: str, tasks: Iterable[TaskId]) -> None:
        for stage, task in tasks:
            if stage.holders[task] == node and stage in self._stages:
                stage.copies = [other for other in stage.copies if other != node]
                self._move(stage, task, stage.seconds.pop(task, None) or next(iter(stage.copies), None))
                self._queue = None

    def found(self, node: str, stage: Stage, task: int, output: Output) -> None:
        """An output that an earlier driver left, or that a node brought back."""
        if stage.writes_files and (stage, task) in self._attempts:  # That attempt must not be cut short.
            return
        if (
            stage in self._stages
            and task in stage.missing
            and stage.suits(output)
            and stage.record(task, output)
        ):
            self._move(stage, task, node)
            self._queue = None

    def _requeue(self, tasks: list[TaskId]) -> None:
        """In a large shuffle a new queue takes a third of a second, which a backup's loser is not worth."""
        if any(map(is_missing, tasks)):
            self._queue = None

    def _is_spent(self, span: Span, is_first: bool) -> bool:
        """Whether the readers of these lazy outputs are done, given if the latest ran for the first time."""
        for stage in self._stages:
            readers = stage.lazy_readers.get(span, ())
            if readers and stage.is_urgent:  # A gang's lost rows would need some of every bucket.
                return False
            for task in stage.missing.intersection(readers) - stage.used_up:
                if not (is_first and stage.outputs[task]) or (stage, task) in self._attempts:
                    return False
        return any(span in stage.lazy_readers for stage in self._stages)

    def _delete(self, stage: Stage, task: int) -> None:
        holder, output = stage.holders[task], stage.outputs[task]
        if holder and output:
            self._discard_abandoned(stage, task)
            stage.abandoned.pop(task, None)
            self.drop_stashes([(stage, task)])
            self._move(stage, task, None)
            self._effects.append(Discard(holder, stage, task, output))
            if second := stage.seconds.pop(task, None):
                self._effects.append(Discard(second, stage, task, output))

    def _discard_abandoned(self, stage: Stage, task: int) -> None:
        """A stopped attempt may have stored its output, under the names of the one that counts."""
        holder, output = stage.holders[task], stage.outputs[task]
        if holder and output and (nodes := stage.abandoned.get(task)):
            spare = sorted(nodes - {holder, stage.seconds.get(task)})
            self._effects += (Discard(node, stage, task, output) for node in spare)

    def _move(self, stage: Stage, task: int, holder: str | None) -> None:
        self.room.note_stored(stage.holders[task], -stage.stored_bytes(task))
        stage.move(task, holder)
        self.room.note_stored(holder, stage.stored_bytes(task))
        self._changed[stage].append(task)
        if task in stage.stashes and holder is not None:
            self.drop_stashes([(stage, task)])


def is_missing(task: TaskId) -> bool:
    return task[1] in task[0].missing
