"""Decides what runs where, and what to make again. No I/O: events come in, and `decide` gives effects."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from drumline.data.operators.work import Output, StashObject
from drumline.data.scheduler.placement import PlacementPolicy
from drumline.data.scheduler.ready_queue import ReadyQueue, blockers_of, stages_read_by
from drumline.data.scheduler.stage import NOWHERE, Span, Stage, TaskId
from drumline.data.scheduler.stashes import Stashes
from drumline.data.scheduler.stragglers import OVERDUE_FACTOR, Stragglers, is_long, patience_s
from drumline.errors import DataLostError, WorkerCrashedError
from drumline.runtime.nodes.health import NodeHealth, Setback, Trouble

IDLE_S = 1.0  # An executor waits this long for the next stage or query.
# In a large cluster, a stage's last tasks and the next one's planning take longer than that, and a new
# executor must shake hands with every node. So it waits up to this many times as long.
MOST_IDLE_SPELLS = 4
MOST_SPELLS_IN_A_TAIL = 30  # While a stage's last tasks run, unless they make a gang's rows.
NEEDLESS_S = 0.25  # An attempt that nobody waits for may take this long to end by itself.
MAX_CRASHES = 4
RACING_SHARE = 8  # Up to one slot in this many runs backup attempts ahead of tasks that have not started.
# Unless a gang waits. More late tasks than this wait for one busy store, which their backups would read too.
MOST_RACING = 16
MOST_ATTEMPTS = 3  # At once. Another backup then replaces the oldest, and each is given twice as long.
FREE_SHARE = 4  # One slot in this many is kept from doubled tasks, for the work that follows.
MAX_COPIES = 8
NEIGHBOUR_COST = 0.2  # Tasks on one node share its link, its disk and its store's process.
# A driver can hand single short tasks to about this many executors. More of them get several in one call.
EXECUTORS_FED_SINGLY = 64
LONGEST_BATCH_S = 1.5
CALLS_PER_S = 250  # About a quarter of a core. Batches grow longer than that to stay below this.


class RunTask(NamedTuple):
    """Several for one executor are a batch of one stage. They all finish together, or all fail."""

    executor: str
    stage: Stage
    task: int


class FillStash(NamedTuple):
    """Fetch what is stored now of the task's spans."""

    executor: str
    stage: Stage
    task: int


class DiscardStash(NamedTuple):
    node: str
    objects: list[StashObject]


class Stop(NamedTuple):
    executor: str


class Discard(NamedTuple):
    node: str
    stage: Stage
    task: int
    output: Output


class Changed(NamedTuple):
    """These outputs were made, moved or lost, or they gained or lost a second copy."""

    stage: Stage
    tasks: list[int]


class Failed(NamedTuple):
    owner: Hashable
    error: BaseException


Effect = RunTask | FillStash | Stop | Discard | DiscardStash | Changed | Failed | Trouble


@dataclass(slots=True)
class _Executor:
    node: str
    since: float  # When it became idle, or began its tasks.
    tasks: list[TaskId] = field(default_factory=list)
    batch_size: int = 1
    backups: int = 0  # How many its task has had, with this attempt.
    needless_since: float | None = None
    revoked: bool = False
    alone_until: float = -math.inf  # Its tasks get no backup.
    queue: ReadyQueue | None = None  # While it fills a stash: the one that there was when it began.


class Scheduler:
    """Owns the demands, the executors' states, and the holder of each output.

    A demanded output is made, after any lost inputs, or its demand fails. An output that is made again must
    equal its first. Nothing is made that no demand needs.
    """

    def __init__(self, health: NodeHealth | None = None) -> None:
        self._health = health or NodeHealth()
        self.nodes: Collection[str] = ()  # Those with slots.
        self.slots = 1  # In the whole cluster. It bounds the look-ahead, and never changes a result.
        self.cramped: set[str] = set()  # Nearly full nodes, which leave a recovery to the others.
        self.stashes = Stashes()
        self._may_stash = self._is_queue_behind = False
        self._demands: dict[Hashable, tuple[Stage, Sequence[int]]] = {}
        self._queue: ReadyQueue | None = None
        self._executors: dict[str, _Executor] = {}
        self._idle: dict[str, None] = {}
        self._attempts: dict[TaskId, list[str]] = {}
        self._stages: set[Stage] = set()
        self._stragglers = Stragglers()
        self._policies: dict[Stage, PlacementPolicy] = {}
        self._running: Counter[str] = Counter()  # Attempts, by node.
        self._staffed: Counter[str] = Counter()  # Executors, by each node that has any.
        self._held_back = 0  # Idle executors whose nodes have no room.
        self._seeks_other_node = False  # A task waits for an executor on a node that has none.
        self._measured_at = 0.0  # When a stage last ran that others may follow.
        self._overdue: list[TaskId] = []
        self._at_risk: list[TaskId] = []  # Tasks that idle slots run a second time, without being late.
        self._stalled: set[str] = set()  # Nodes with an attempt that is overdue, or has been given a backup.
        self._awaited: dict[str, set[TaskId]] = {}  # By lost node: the outputs that it may bring back.
        self._quiet: dict[str, list[TaskId]] = {}  # By node: its outputs whose second copies stand in.
        self._changed: dict[Stage, list[int]] = defaultdict(list)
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
        stage.copies, stage.seconds = [], {}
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

    def drop_spares(self, node: str, leaving: Collection[str]) -> None:
        """Delete what the node keeps only in case of a loss, but for its copies from `leaving` nodes."""
        self.drop_stashes(self.stashes.on(node))
        to_be_read = stages_read_by(self._to_be_made())
        held = [(stage, task) for stage, task in self.held_by(node) if stage not in to_be_read]
        # What is left of a second pass is far cheaper to make again than the first.
        leftovers = [each for each in held if each[0].is_lazy]
        for stage, task in leftovers or [each for each in held if each[0].is_spare]:
            self.release(stage, task)
        for stage, task in self.seconds_lost(node, leaving):
            if output := stage.outputs[task]:
                self._effects.append(Discard(node, stage, task, output))

    def drop_seconds(self, stage: Stage, unless_held_by: Collection[str]) -> None:
        for task in list(stage.seconds):
            if (output := stage.outputs[task]) and stage.holders[task] not in unless_held_by:
                self._effects.append(Discard(stage.seconds.pop(task), stage, task, output))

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
        return (
            [task for task in state.tasks if _is_missing(task) and task[0] in self._stages] if state else []
        )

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
        for stage, task in filter(_is_missing, state.tasks):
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
        if stage not in self._stages or state.node in (stage.holders[task], stage.seconds.get(task)):
            return
        for side in stage.needs[task].whole:
            if side.is_broadcast and len(side.copies) < MAX_COPIES and state.node not in side.copies:
                side.copies.append(state.node)
        is_first = stage.outputs[task] is None
        if task not in stage.missing:
            self._effects.append(Discard(state.node, stage, task, output))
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
        if error is not None and any(map(_is_missing, tasks)):
            self.fail(tasks[0][0], error)

    def fail(self, stage: Stage, error: BaseException) -> None:
        stage.failure = stage.failure or error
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
        for stage in {stage for stage, task in held if task in stage.missing}:
            stage.losses += 1
        self.drop_stashes(self.stashes.on(node))
        if is_awaited and held:
            self._awaited.setdefault(node, set()).update(held)
        self.stop_executors_on(node)
        self._queue = None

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

    def stop_executors_on(self, node: str) -> None:
        for executor in [name for name, state in self._executors.items() if state.node == node]:
            self._stop(executor)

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
        if stage in self._stages and task in stage.missing and stage.record(task, output):
            self._move(stage, task, node)
            self._queue = None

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

    # Decisions.

    @property
    def executors_wanted(self) -> int:
        unsuited = len(self._idle) if self._seeks_other_node else self._held_back
        busy = len(self._executors) - len(self._idle) + unsuited
        waiting = self._queue.waiting if self._queue else 0
        return max(
            min(busy + waiting + len(self._overdue) + len(self._at_risk), self.slots), len(self._executors)
        )

    @property
    def is_idle(self) -> bool:
        """As of the last `decide`."""
        return not (self._attempts or self._awaited) and self._queue is not None and not self._queue.waiting

    @property
    def is_remaking(self) -> bool:
        return any(stage.outputs[task] for stage, task in self._attempts)

    @property
    def has_executors(self) -> bool:
        return bool(self._executors)

    def tick(self, now: float) -> None:
        """Call several times a second while there are executors."""
        if self._is_queue_behind:
            self._queue, self._is_queue_behind = None, False
        self._may_stash = True
        # One that waiting tasks call for would only be started again. A backup may need one on another node.
        wanted = self._queue.waiting if self._queue and not self._overdue else 0
        idle_s = self._longest_idle_s(running := {stage for stage, _ in self._attempts}, now)
        may_stop = not (self._held_back or self._seeks_other_node)
        for executor, state in list(self._executors.items()):
            if not state.tasks:
                if now - state.since > idle_s and may_stop and len(self._idle) > wanted and not state.queue:
                    self._stop(executor)
            elif (stage := state.tasks[0][0]) not in self._stages or not any(map(_is_missing, state.tasks)):
                state.needless_since = state.needless_since or now
                if now - state.needless_since > NEEDLESS_S:
                    self._stragglers.observe(stage, state.node, (now - state.since) / state.batch_size)
                    self._stop(executor)
        for policy in self._policies.values():
            policy.tick(self._held_back > 0 and not self._attempts, now)
        patience = {each: patience_s(each) for each in running}
        # Batches shrink in time to end before their stage does. One that outlasts it is late, however long.
        ending = {each for each in running if each.unknown < len(self._idle)}
        behind = {
            executor
            for executor, state in self._executors.items()
            if state.tasks
            and now > state.alone_until
            and now - state.since > patience[own := state.tasks[0][0]]
            and now - state.since > (usual_s := patience[own] * (1 if own in ending else state.batch_size))
            and now - state.since > usual_s * 2 ** (state.backups - 1)
        }
        if self._quiet:
            behind.update(each for each, state in self._executors.items() if state.node in self._quiet)
        self._overdue = [task for task, by in self._attempts.items() if by[-1] in behind] if behind else []
        late = [self._attempts[task][-1] for task in self._overdue]
        late += [each for attempts in self._attempts.values() if len(attempts) > 1 for each in attempts[:-1]]
        self._stalled = {self._executors[each].node for each in late}
        self._at_risk = self._worth_doubling(running, now)

    def _worth_doubling(self, running: set[Stage], now: float) -> list[TaskId]:
        """A loss would have a long task begin again, and a gang waits for a repair's slowest tasks."""
        is_churning = self._health.is_churning(now)
        if self.cramped or not (is_churning or self._feeds_gang()):
            return []
        long = set(filter(is_long, running))
        alone = (task for task, by in self._attempts.items() if task[0] in long and len(by) == 1)
        return [(stage, task) for stage, task in alone if is_churning or stage.outputs[task]]

    def _longest_idle_s(self, running: set[Stage], now: float) -> float:
        if any(stage.unknown and not stage.is_urgent for stage in running & self._stages):
            self._measured_at = now
        spells = self.slots // EXECUTORS_FED_SINGLY + 1
        is_between_stages = now - self._measured_at <= IDLE_S * MOST_IDLE_SPELLS
        return IDLE_S * min(spells, MOST_SPELLS_IN_A_TAIL if is_between_stages else MOST_IDLE_SPELLS)

    def decide(self, now: float) -> list[Effect]:
        queue, self._seeks_other_node = self._current_queue(), False
        if queue.retries and self._idle:
            self._retry(queue, now)
        if self._overdue and self._idle:  # A few backups go before new tasks, since a gang may wait for one.
            racing = self._running.total() - len(self._attempts)
            most = self.slots // RACING_SHARE + 1
            more = max((most if self._feeds_gang() else min(most, MOST_RACING)) - racing, 0)
            self._overdue[:more] = self._race(self._overdue[:more], now)
        policy = self._policy_in_force() if queue.has_ready and self._idle else None
        resting = policy.resting(self._staffed) if policy and policy.spared else set()
        at_work = (
            self._nodes_at_work() - self._stragglers.slow - resting if policy and policy.evenly else set()
        )
        for may_steal in (False, True):
            self._held_back = 0
            for executor in self._idle_by_pace() if queue.has_ready else ():
                node = self._executors[executor].node
                if queue.retries and self._health.keeps_failing(node):
                    self._held_back += 1  # Failing is quick, so it would take one task after another.
                elif node in resting:
                    self._held_back += 1
                elif task := self._take(executor, queue, may_steal, policy, at_work):
                    self._start(executor, task, now)
                    queue.fill()
                    self._add_to_batch(executor, task[0], queue, policy, now)
                if not queue.has_ready:
                    break
        self._overdue = self._race(self._overdue, now)
        if self._overdue and self._idle:
            self._seeks_other_node |= bool(set(self.nodes) - self._health.avoided - self._nodes_at_work())
        if self._stragglers.slow and self._idle:
            slow = (state for state in self._executors.values() if state.node in self._stragglers.slow)
            alone = [task for state in slow for task in state.tasks if len(self._attempts[task]) == 1]
            self._race(alone, now)
        self._fill_stashes(self._current_queue())
        if self._at_risk and not queue.has_ready:
            self._double(now)
        effects = [*self._effects, *(Changed(*change) for change in self._changed.items())]
        self._changed, self._effects = defaultdict(list), []
        return effects

    def _double(self, now: float) -> None:
        """The newest first, since those have the longest to go."""
        free = self.slots - self._running.total() - self.slots // FREE_SHARE
        alone = [task for task in self._at_risk if len(self._attempts.get(task, ())) == 1]
        self._at_risk = self._race(alone[::-1][: max(free, 0)], now)[::-1]

    def _fill_stashes(self, queue: ReadyQueue) -> None:
        """Once for each tick, and only with executors that have nothing else to do."""
        if self.is_idle:
            self.drop_stashes(self.stashes.on())
        if not (self._may_stash and self._idle and queue.waiting):
            return
        self._may_stash, idle = False, defaultdict(list)
        for executor in self._idle:
            if (node := self._executors[executor].node) not in self.cramped:
                idle[node].append(executor)
        for executor, task in self.stashes.begin(queue.held_up_by_losses(), idle, self._staffed):
            del self._idle[executor]
            self._executors[executor].queue = queue
            self._note_visit(self._executors[executor].node, task)
            self._effects.append(FillStash(executor, *task))

    def _take(
        self,
        executor: str,
        queue: ReadyQueue,
        may_steal: bool,
        policy: PlacementPolicy | None,
        at_work: set[str],
    ) -> TaskId | None:
        """A policy limits only its own stage. Otherwise a few nodes would do a whole recovery."""
        node = self._executors[executor].node
        is_cramped = node in self.cramped and not self._staffed.keys() <= self.cramped
        if policy and (
            self._lacks_room(executor, policy) or policy.has_its_share(node, self._running, at_work)
        ):
            task = None if is_cramped else queue.take_other_than(policy.stage, node, may_steal)
        elif is_cramped:
            task = queue.take(node, may_steal, only=policy.stage) if policy else None
        else:
            return queue.take(node, may_steal)
        self._held_back += task is None
        return task

    def _add_to_batch(
        self, executor: str, stage: Stage, queue: ReadyQueue, policy: PlacementPolicy | None, now: float
    ) -> None:
        """Only far from the end of the stage and of the demand, so that no executor is left without work."""
        wanted = min(len(self._executors) // EXECUTORS_FED_SINGLY + 1, stage.unknown // (2 * self.slots))
        if wanted < 2 or not stage.durations or stage.runs_singly:
            return
        state, usual_s = self._executors[executor], statistics.median(stage.durations)
        longest_s = max(LONGEST_BATCH_S, len(self._executors) / CALLS_PER_S)
        while len(state.tasks) < wanted and (len(state.tasks) + 1) * usual_s <= longest_s:
            if not queue.is_full or (policy and self._lacks_room(executor, policy)):
                return
            if (task := queue.take(state.node, may_steal=False, only=stage)) is None:
                return
            self._start(executor, task, now)
            queue.fill()

    def _current_queue(self) -> ReadyQueue:
        while True:
            self._queue = queue = self._queue or self._new_queue()
            queue.fill()
            if not queue.failed:
                return queue
            for owner, error in queue.failed.items():
                self._effects.append(Failed(owner, error))
                self.withdraw(owner)

    def _feeds_gang(self) -> bool:
        return any(stage.is_urgent for stage, _ in self._demands.values())

    def _new_queue(self) -> ReadyQueue:
        is_urgent = self._feeds_gang()
        awaited = () if is_urgent else set().union(*self._awaited.values())
        return ReadyQueue(self._demands, self._attempts, 2 * self.slots, awaited, self._staffed, is_urgent)

    def _policy_in_force(self) -> PlacementPolicy | None:
        """A policy leaves executors idle, so it applies only while no other demand has work for them."""
        for policy in self._policies.values():
            others = [demand for demand in self._demands.values() if demand[0] is not policy.stage]
            if (policy.limits or policy.evenly) and all(
                stage.missing.isdisjoint(tasks) for stage, tasks in others
            ):
                return policy
        return None

    def _nodes_at_work(self) -> set[str]:
        return {state.node for state in self._executors.values() if not state.revoked} - self._quiet.keys()

    def _lacks_room(self, executor: str, policy: PlacementPolicy) -> bool:
        node = self._executors[executor].node
        return policy.is_better_elsewhere(node, self._running[node])

    def _idle_for_recovery(self) -> list[str]:
        """A recovery lasts as long as a chain of single tasks, so the first go where they end soonest."""
        busy, costs = self._running.copy(), {}
        for executor in self._idle:
            node = self._executors[executor].node
            costs[executor] = self._stragglers.paces.get(node, 1) * (1 + NEIGHBOUR_COST * busy[node])
            busy[node] += 1
        return sorted(costs, key=costs.__getitem__)

    def _idle_by_pace(self) -> list[str]:
        if self._queue and self._queue.remakes_rows:
            return self._idle_for_recovery()
        return sorted(
            self._idle, key=lambda executor: self._executors[executor].node in self._stragglers.slow
        )

    def _retry(self, queue: ReadyQueue, now: float) -> None:
        at_work = self._nodes_at_work()
        for task in list(queue.retries):
            nodes = self._health.next_for(task[0].setbacks.get(task[1], ()), at_work, self.nodes, now)
            if executor := next((each for each in self._idle if self._executors[each].node in nodes), None):
                queue.take_retry(task)
                self._start(executor, task, now)
            self._seeks_other_node |= nodes.isdisjoint(at_work)
            if not self._idle:
                return

    def _race(self, tasks: list[TaskId], now: float) -> list[TaskId]:
        """Give each one more attempt, on another node. Returns those that still wait for one."""
        waiting = []
        for task in tasks:
            stage, index = task
            attempts = self._attempts.get(task, [])
            if not attempts or index not in stage.missing or stage not in self._stages:
                continue
            if any(now <= self._executors[each].alone_until for each in attempts):
                continue
            if not self._idle or (rival := self._rival_for(task)) is None:
                waiting.append(task)
            elif not blockers_of(task):
                self._start(rival, task, now, self._executors[attempts[-1]].backups + 1)
                if len(attempts) > MOST_ATTEMPTS:
                    oldest = self._executors[attempts[1]]
                    self._health.note_setback(oldest.node, oldest.since, now)
                    self._stop(attempts[1])
        return waiting

    def _rival_for(self, task: TaskId) -> str | None:
        stage, index = task
        barred = {self._executors[each].node for each in self._attempts[task]}
        failed_on = {each.node for each in stage.setbacks.get(index, ())}
        if failed_on and set(self.nodes) - self._health.avoided - barred - failed_on:
            barred |= failed_on
        if not barred.isdisjoint(self._stragglers.slow):
            barred |= self._stragglers.slow
        rivals = (each for each in self._idle if self._executors[each].node not in barred)
        if policy := self._policies.get(stage):
            rivals = (rival for rival in rivals if not self._lacks_room(rival, policy))
        doubtful = None
        for rival in rivals:
            node = self._executors[rival].node
            if node not in self._stalled and not self._health.has_just_failed(node):
                return rival
            doubtful = doubtful or rival
        return doubtful

    def _start(self, executor: str, task: TaskId, now: float, backups: int = 0) -> None:
        self._idle.pop(executor, None)
        state = self._executors[executor]
        state.tasks.append(task)
        state.since, state.batch_size, state.backups = now, len(state.tasks), backups
        self._attempts.setdefault(task, []).append(executor)
        self._running[state.node] += 1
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

    def _requeue(self, tasks: list[TaskId]) -> None:
        """In a large shuffle a new queue takes a third of a second, which a backup's loser is not worth."""
        if any(map(_is_missing, tasks)):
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
        stage.move(task, holder)
        self._changed[stage].append(task)
        if task in stage.stashes and holder is not None:
            self.drop_stashes([(stage, task)])


def _is_missing(task: TaskId) -> bool:
    return task[1] in task[0].missing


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
