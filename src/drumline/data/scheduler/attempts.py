"""What the executors are doing, and what follows when one finishes, fails or is lost. No I/O."""

import math
from collections import Counter
from dataclasses import dataclass, field

from drumline.data.operators.work import Output, StashObject
from drumline.data.scheduler.effects import (
    Discard,
    DiscardStash,
    RunTask,
    Stop,
)
from drumline.data.scheduler.holdings import is_missing
from drumline.data.scheduler.ready_queue import ReadyQueue
from drumline.data.scheduler.spares import Spares
from drumline.data.scheduler.stage import NOWHERE, Stage, TaskId
from drumline.data.scheduler.stragglers import OVERDUE_FACTOR, Stragglers, patience_s
from drumline.errors import ClusterUnavailableError, DataLostError, WorkerCrashedError
from drumline.runtime.nodes.health import SETBACKS_TO_SHUN, NodeHealth, Setback, Trouble

MAX_CRASHES = 4
MAX_COPIES = 8
MOST_SPOILT, SPOILT_S = 16, 60.0  # Times that one output may be, each so soon after the last.
SPOILS = "its disk keeps losing or damaging what it spills"
# With no progress, lost machines may undo a stage so many times over, or so many runs of a small one.
MOST_UNDONE, FEWEST_UNDONE = 8, 16


@dataclass(slots=True)
class _Executor:
    node: str
    since: float  # When it became idle, or began its tasks.
    tasks: list[TaskId] = field(default_factory=list)
    promised: list[float] = field(default_factory=list)  # The bytes that each is likely to store.
    batch_size: int = 1
    backups: int = 0  # How many its task has had, with this attempt.
    needless_since: float | None = None
    revoked: bool = False
    alone_until: float = -math.inf  # Its tasks get no backup.
    queue: ReadyQueue | None = None  # While it fills a stash: the one that there was when it began.


class Attempts(Spares):
    """The scheduler's middle layer. It owns the executors' states. A remade output must equal its first."""

    def __init__(self, health: NodeHealth | None = None) -> None:
        super().__init__()
        self._health = health or NodeHealth()
        self._executors: dict[str, _Executor] = {}
        self._idle: dict[str, None] = {}
        self._stragglers = Stragglers()
        self._running: Counter[str] = Counter()  # Attempts, by node.
        self._staffed: Counter[str] = Counter()  # Executors, by each node that has any.
        self._is_queue_behind = False
        self._spoilt: dict[str | TaskId, list[float]] = {}  # When each node or output last lost or was lost.

    # What happened to executors.

    def executor_started(self, executor: str, node: str, now: float) -> None:
        self._executors[executor] = _Executor(node, now)
        self._staffed[node] += 1
        self._note_idle(executor)

    def executor_revoked(self, executor: str) -> None:
        if executor in self._idle:
            self._stop(executor)
        elif executor in self._executors:
            self._executors[executor].revoked = True

    def needed_tasks_of(self, executor: str) -> list[TaskId]:
        state = self._executors.get(executor)
        return [task for task in state.tasks if is_missing(task) and task[0] in self._stages] if state else []

    def executor_gone(self, executor: str, crash: str | None = None, now: float = 0.0) -> None:
        """Only a crash counts against the task. A lost lease or machine is no fault of its own."""
        if (state := self._executors.get(executor)) is None:
            return
        if crash is not None and (nodes := self._set_back(state, crash, now)):
            stage, task = state.tasks[0]
            what = f"task {task} of the stage {stage.name} killed its worker {MAX_CRASHES} times"
            self.fail(stage, WorkerCrashedError(f"{what}, on {nodes}: {crash}"))
        self._stop(executor)

    def lacked(self, executor: str, cause: str, error: BaseException, now: float) -> None:
        """The machine refused the attempt something. The error stands only if other nodes do so too."""
        if (state := self._executors.get(executor)) is not None:
            self.failed(executor, error if self._set_back(state, cause, now) else None, now)

    def _set_back(self, state: _Executor, cause: str, now: float) -> str | None:
        """If that was the task's last attempt, names the nodes on which it has failed."""
        for stage, task in filter(is_missing, state.tasks):
            self._health.note_setback(state.node, state.since, now)
            stage.runs_singly = True
            if state.batch_size == 1:
                (setbacks := stage.setbacks.setdefault(task, [])).append(Setback(state.node, cause, now))
                if len(setbacks) >= MAX_CRASHES:
                    return ", ".join(sorted({each.node for each in setbacks}))
        return None

    def finished(self, executor: str, output: Output, now: float) -> None:
        """Call it for each task of a batch, in their order."""
        if (state := self._executors.get(executor)) is None or not state.tasks:
            return
        stage, task = state.tasks[0]
        self._stragglers.finished(stage, state.node, (now - state.since) / state.batch_size)
        self._end_attempt(executor, now)
        setbacks = stage.setbacks.pop(task, [])
        if (stage, task) in self._attempts and task in stage.missing:
            setbacks += self._note_stalls((stage, task), stage.durations[-1], now)
        self._effects += self._health.note_success(state.node, setbacks)
        if stage not in self._stages:
            return
        if state.node in (stage.holders[task], stage.seconds.get(task)) and stage.is_named_alike(
            task, output
        ):
            return
        for side in stage.needs[task].whole:
            if side.is_broadcast and len(side.copies) < MAX_COPIES and state.node not in side.copies:
                side.copies.append(state.node)
        if is_first := stage.outputs[task] is None:
            self._undone.clear()
        if task not in stage.missing or not stage.suits(output):  # Perhaps deleted since.
            self._effects.append(Discard(state.node, stage, task, output))
            self._requeue([(stage, task)])
        elif stage.record(task, output):
            self._move(stage, task, state.node if output.size else NOWHERE)
            self._discard_abandoned(stage, task)
            if self._queue:
                self._queue.made(stage, task)
            for span in stage.needs[task].lazy_spans():
                if self._is_spent(span, is_first) and (not self._queue or self._queue.forget(span)):
                    for each in span.tasks:
                        self._delete(span.stage, each)
        else:
            self.fail(stage, _came_back_different(stage, task, output))

    def stashed(self, executor: str, objects: list[StashObject] | None, now: float) -> None:
        """None means that it has failed."""
        if executor not in self.stashes.begun:
            return
        ((stage, _), stash), state = self.stashes.begun[executor], self._executors[executor]
        if objects is None or stage not in self._stages:
            del self.stashes.begun[executor]
        elif self.stashes.end(executor, objects):
            # It may have outputs that have been lost since, for which the queue has its task wait.
            self._is_queue_behind |= state.queue is not self._queue
        else:
            self._effects.append(DiscardStash(stash.node, objects))
        state.since, state.queue = now, None
        self._note_idle(executor)

    def stop_rivals(self, executor: str, now: float) -> bool:
        """It has done its tasks, but they count only once the others have ended. False if it is gone."""
        if (state := self._executors.get(executor)) is None:
            return False
        state.alone_until = math.inf
        for stage, task in state.tasks:
            if stalls := self._note_stalls((stage, task), (now - state.since) / state.batch_size, now):
                stage.setbacks.setdefault(task, []).extend(stalls)
            for name in [each for each in self._attempts[stage, task] if each != executor]:
                loser = self._executors[name]
                self._stragglers.observe(stage, loser.node, (now - loser.since) / loser.batch_size)
                self._stop(name)
        return True

    def repeats(self, executor: str, now: float) -> None:
        """It does its tasks once more. They may be slow ones, so only its own time can make them late."""
        if state := self._executors.get(executor):
            wait_s = max(OVERDUE_FACTOR * (now - state.since), patience_s(state.tasks[0][0]))
            state.alone_until, state.since = now + wait_s, now

    def _note_stalls(self, task: TaskId, winners_s: float, now: float) -> list[Setback]:
        """Of the attempts that have just lost, and have taken far longer than the winner."""
        least_s = max(patience_s(task[0]), OVERDUE_FACTOR * winners_s)
        losers = (self._executors[each] for each in self._attempts[task])
        stalled = [state for state in losers if now - state.since > least_s * state.batch_size]
        for state in stalled:
            self._health.note_setback(state.node, state.since, now)
        return [Setback(state.node, "they stall", now) for state in stalled]

    def failed(self, executor: str, error: BaseException | None, now: float) -> None:
        """With no error, the attempt could not reach its inputs, and the task is tried again."""
        if (state := self._executors.get(executor)) is None or not state.tasks:
            return
        tasks = list(state.tasks)
        for _ in tasks:
            self._end_attempt(executor, now)
        self._requeue(tasks)
        if error is not None and any(map(is_missing, tasks)):
            self.fail(tasks[0][0], error)

    # What happened to nodes.

    def node_lost(self, node: str, is_awaited: bool = False) -> None:
        """If it `is_awaited`, its outputs are made again only after `stop_awaiting`, or for a gang."""
        self._stragglers.forget(node)
        for stage in self._stages:
            if node in stage.copies:
                stage.copies.remove(node)
            for site in (needs.site for needs in stage.needs if needs.site and needs.site.node == node):
                site.node = None  # Or its tasks would be scattered, and every later loss would take some.
        self.seconds_lost(node)
        self.outputs_lost(node, held := self.held_by(node))
        for stage, task in (lost := list(filter(is_missing, held))):
            stage.lost.add(task)
        for stage in {stage for stage, _ in lost}:
            stage.losses += 1
        self.drop_stashes(self.stashes.on(node))
        if is_awaited and held:
            self._awaited.setdefault(node, set()).update(held)
        self.stop_executors_on(node)
        stopped = [(stage, at) for stage in self._stages for at, on in stage.abandoned.items() if node in on]
        self._note_undone([*lost, *stopped])
        self._queue = None

    def _note_undone(self, tasks: list[TaskId]) -> None:
        self._undone.update(stage for stage, _ in filter(is_missing, tasks))
        for stage in {stage for stage, _ in tasks}:
            if (count := self._undone[stage]) >= max(MOST_UNDONE * len(stage.needs), FEWEST_UNDONE):
                text = (
                    f"machines are lost faster than the stage {stage.name} is made: they have undone {count} "
                    f"runs of its {len(stage.needs)} tasks. Use steadier machines, cut the input into more "
                    "blocks, or give the nodes room for second copies."
                )
                self.fail(stage, ClusterUnavailableError(text))

    def outputs_spoilt(self, node: str, outputs: list[TaskId], now: float) -> None:
        """A live node lacks these. If that goes on it is left, and if no other is left, the stage fails."""
        if not (lost := [(stage, task) for stage, task in outputs if stage.holders[task] == node]):
            return
        self.outputs_lost(node, lost)
        spoilt = self._spoilt = {each: at for each, at in self._spoilt.items() if now - at[-1] < SPOILT_S}
        spoilt.setdefault(node, []).append(now)
        if len(spoilt[node]) >= SETBACKS_TO_SHUN:
            self._effects.append(Trouble(node, SPOILS, False))
        for stage, task in lost:
            spoilt.setdefault((stage, task), []).append(now)
            if len(spoilt[stage, task]) >= MOST_SPOILT:
                what = f"the output of task {task} of the stage {stage.name} was lost {MOST_SPOILT} times"
                self.fail(stage, DataLostError(f"{what}, last on node {node}: {SPOILS}"))

    def node_quiet(self, node: str) -> None:
        """It may only be late, so nothing is given up. Second copies stand in, and its tasks get backups."""
        self._quiet[node] = [each for each in self.held_by(node) if self._swap(*each)]
        self._idle = {each: None for each in self._idle if self._executors[each].node != node}

    def node_heard(self, node: str) -> None:
        for stage, task in self._quiet.pop(node, ()):
            if stage.seconds.get(task) == node:
                self._swap(stage, task)
        for executor, state in list(self._executors.items()):
            if state.node == node and not (state.tasks or state.queue):
                self._note_idle(executor)

    def stop_executors_on(self, node: str) -> None:
        for executor in [name for name, state in self._executors.items() if state.node == node]:
            self._stop(executor)

    def copied(
        self, node: str, stage: Stage, task: int, output: Output, instead_of: str | None = None
    ) -> None:
        """The node has fetched the objects of `output`, which may since have been released or made again."""
        is_open = stage in self._stages
        if is_open and node in (stage.holders[task], stage.seconds.get(task)):
            return
        is_wanted = stage.seconds.get(task) in (None, instead_of)
        if is_open and stage.holders[task] and is_wanted and stage.outputs[task] == output:
            stage.seconds[task] = node
            self._changed[stage].append(task)
        elif not any(self._executors[each].node == node for each in self._attempts.get((stage, task), ())):
            self._effects.append(Discard(node, stage, task, output))

    def _start(self, executor: str, task: TaskId, now: float, backups: int = 0) -> None:
        self._idle.pop(executor, None)
        state = self._executors[executor]
        state.tasks.append(task)
        state.since, state.batch_size, state.backups = now, len(state.tasks), backups
        self._attempts.setdefault(task, []).append(executor)
        self._running[state.node] += 1
        state.promised.append(task[0].stored_bytes(task[1]))
        self.room.promise(state.node, state.promised[-1])
        self._note_visit(state.node, task)
        self._effects.append(RunTask(executor, *task))

    @staticmethod
    def _note_visit(node: str, task: TaskId) -> None:
        for stage in (task[0], *task[0].needs[task[1]].whole):
            stage.visited.add(node)

    def _end_attempt(self, executor: str, now: float) -> None:
        state = self._executors[executor]
        self._drop_attempt(executor)
        if state.tasks:
            return
        state.since, state.needless_since, state.alone_until = now, None, -math.inf
        self._note_idle(executor)

    def _note_idle(self, executor: str) -> None:
        if (state := self._executors[executor]).revoked:
            self._stop(executor)
        elif state.node not in self._quiet:
            self._idle[executor] = None

    def _drop_attempt(self, executor: str) -> None:
        state = self._executors[executor]
        self._attempts[task := state.tasks.pop(0)].remove(executor)
        self._running[state.node] -= 1
        self.room.promise(state.node, -state.promised.pop(0))
        if not self._attempts[task]:
            del self._attempts[task]

    def _stop(self, executor: str) -> None:
        self._effects.append(Stop(executor))
        self.stashes.begun.pop(executor, None)
        self._requeue(self._executors[executor].tasks)
        while tasks := self._executors[executor].tasks:
            stage, task = tasks[0]
            self._drop_attempt(executor)
            stage.abandoned.setdefault(task, set()).add(self._executors[executor].node)
            self._discard_abandoned(stage, task)
        self._staffed[node := self._executors.pop(executor).node] -= 1
        if not self._staffed[node]:
            del self._staffed[node]
        self._idle.pop(executor, None)


def _came_back_different(stage: Stage, task: int, output: Output) -> DataLostError:
    first = stage.outputs[task]
    assert first is not None
    how = "with other values or in another order"
    if first.rows != output.rows:
        how = f"with {output.rows:,} rows instead of {first.rows:,}"
    advice = "Its expressions must give the same values, in the same order, every time."
    if "map_batches" in stage.name:
        advice = (
            "A map_batches function must give the same rows, in the same order, every time: seed its random "
            "numbers from its input, and pass maintain_order=True to group_by and unique, and "
            "maintain_order='left_right' to join."
        )
    return DataLostError(
        f"task {task} of the stage {stage.name} was made again and came back {how}. {advice}"
    )
