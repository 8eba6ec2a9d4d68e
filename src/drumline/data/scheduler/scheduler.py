"""Decides what runs where, and what to make again. No I/O: events come in, and `decide` gives effects."""

import itertools
import statistics
from collections import defaultdict

from drumline.data.operators.work import SMALL_STORE
from drumline.data.scheduler.attempts import Attempts
from drumline.data.scheduler.effects import Changed, Effect, Failed, FillStash
from drumline.data.scheduler.holdings import is_missing
from drumline.data.scheduler.placement import PlacementPolicy
from drumline.data.scheduler.ready_queue import ReadyQueue, blockers_of, too_trimmed
from drumline.data.scheduler.stage import Stage, TaskId
from drumline.data.scheduler.stashes import at_risk
from drumline.data.scheduler.stragglers import is_long, patience_s
from drumline.runtime.nodes.health import NodeHealth, is_patient

IDLE_S = 1.0  # An executor waits this long for the next stage or query.
# In a large cluster, a stage's last tasks and the next one's planning take longer than that, and a new
# executor must shake hands with every node. So it waits up to this many times as long.
MOST_IDLE_SPELLS = 4
MOST_SPELLS_IN_A_TAIL = 30  # While a stage's last tasks run, unless they make a gang's rows.
NEEDLESS_S = 0.25  # An attempt that nobody waits for may take this long to end by itself.
RACING_SHARE = 8  # Up to one slot in this many runs backup attempts ahead of tasks that have not started.
# Unless a gang waits. More late tasks than this wait for one busy store, which their backups would read too.
MOST_RACING = 16
MOST_ATTEMPTS = 3  # At once. Another backup then replaces the oldest, and each is given twice as long.
FREE_SHARE = 4  # One slot in this many is kept from doubled tasks, for the work that follows.
MOST_FULL = 3 / 4  # Of the nodes. The others would be too few for the work.
NEIGHBOUR_COST = 0.2  # Tasks on one node share its link, its disk and its store's process.
# A driver can hand single short tasks to about this many executors. More of them get several in one call.
EXECUTORS_FED_SINGLY = 64
LONGEST_BATCH_S = 1.5
CALLS_PER_S = 250  # About a quarter of a core. Batches grow longer than that to stay below this.


class Scheduler(Attempts):
    """Gives tasks to idle executors, and backups to late tasks.

    A demanded output is made, after any lost inputs, or its demand fails. Nothing else is made.
    """

    def __init__(self, health: NodeHealth | None = None) -> None:
        super().__init__(health)
        self.slots = 1  # In the whole cluster. It bounds the look-ahead, and never changes a result.
        self._cramped: set[str] = set()  # Nodes with no room for the next task, as of the last tick.
        self._may_stash = False
        self._held_back = 0  # Idle executors whose nodes have no room.
        self._seeks_other_node = False  # A task waits for an executor on a node that has none.
        self._measured_at = 0.0  # When a stage last ran that others may follow.
        self._overdue: list[TaskId] = []
        self._at_risk: list[TaskId] = []  # Tasks that idle slots run a second time, without being late.
        self._exposed: list[Stage] = []  # They get reserves, and their lost maps are made ahead of demand.
        self._stalled: set[str] = set()  # Nodes with an attempt that is overdue, or has been given a backup.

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
    def has_executors(self) -> bool:
        return bool(self._executors)

    def tick(self, now: float) -> None:
        """Call several times a second while there are executors."""
        if self._is_queue_behind:
            self._queue, self._is_queue_behind = None, False
        self._may_stash = True
        if self._queue:
            self._compare_room(self._queue.next_bytes)
        # One that waiting tasks call for would only be started again. A backup may need one on another node.
        wanted = self._queue.waiting if self._queue and not self._overdue else 0
        idle_s = self._longest_idle_s(running := {stage for stage, _ in self._attempts}, now)
        may_stop = not (self._held_back or self._seeks_other_node)
        for executor, state in list(self._executors.items()):
            if not state.tasks:
                if now - state.since > idle_s and may_stop and len(self._idle) > wanted and not state.queue:
                    self._stop(executor)
            elif (stage := state.tasks[0][0]) not in self._stages or not any(map(is_missing, state.tasks)):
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

    def _compare_room(self, size: float) -> None:
        self.room.compare(self._staffed, size)
        self._cramped = {node for node in self._staffed if not self.room.fits(node, size)}

    def demanded_bytes(self) -> float:
        """About what the demanded outputs that are not stored will take."""
        demanded = {(stage, task) for stage, tasks in self._demands.values() for task in tasks}
        return sum(stage.stored_bytes(task) for stage, task in demanded if task in stage.missing)

    def _make_room(self, size: float, is_repair: bool) -> None:
        """Nodes give up what a recovery needs only if the others cannot take their work."""
        self.room.is_fresh, usable = False, set(self.nodes) - (self._health.avoided - self._health.full)
        full = {node for node in usable if node in self._health.full or not self.room.holds(node, size)}
        # A repair is short, and would have to make again whatever went for its sake.
        most_full = len(usable) - 1 if is_repair else MOST_FULL * len(usable)
        if full and (len(full) > most_full or self.demanded_bytes() > self.room.free_on(usable)):
            self.give_up(full, size * 2 * self.slots / max(len(self.nodes), 1))  # For two rounds of tasks.

    def _worth_doubling(self, running: set[Stage], now: float) -> list[TaskId]:
        """A loss would have a long task begin again, and a gang waits for a repair's slowest tasks."""
        is_churning = self._health.is_churning(now)
        if self._cramped or not (is_churning or self._feeds_gang()):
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
        # Outputs are deleted only before tasks start, since those are told where their inputs are.
        queue, self._seeks_other_node = self._widened_queue(), False
        if self.room.is_fresh and (size := queue.next_bytes):
            self._make_room(size, queue.remakes)
            self._compare_room((queue := self._widened_queue()).next_bytes)
        if queue.retries and self._idle:
            self._retry(queue, now)
        if self._overdue and self._idle:  # A few backups go before new tasks, since a gang may wait for one.
            racing = self._running.total() - len(self._attempts)
            most = self.slots // RACING_SHARE + 1
            more = max((most if self._feeds_gang() else min(most, MOST_RACING)) - racing, 0)
            self._overdue[:more] = self._race(self._overdue[:more], now)
        policy = self._policy_in_force() if queue.has_ready and self._idle else None
        resting = policy.resting(self._staffed) if policy and policy.spared else set()
        at_work = set[str]()
        if policy and policy.evenly:
            at_work = self._nodes_at_work() - self._stragglers.slow - resting - self._cramped
        for may_steal, is_last_resort in (False, False), (True, False), (True, True):
            # The account is only an estimate, so it never stops all work. A node then refuses, or finds room.
            if is_last_resort and (not self._held_back or self._attempts):
                break
            self._held_back = 0
            for executor in self._idle_by_pace() if queue.has_ready else ():
                node = self._executors[executor].node
                if queue.retries and self._health.keeps_failing(node):
                    self._held_back += 1  # Failing is quick, so it would take one task after another.
                elif node in resting or not (is_last_resort or self.room.fits(node, queue.next_bytes)):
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
        if self._undone and self.is_idle:
            self._undone.clear()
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
            self.drop_stashes(each for each in self.stashes.on() if not each[0].stashes[each[1]].only_from)
        if not (self._may_stash and self._idle and (queue.waiting or self._exposed)):
            return
        self._may_stash, idle = False, defaultdict(list)
        for executor in self._idle:
            if (node := self._executors[executor].node) not in self._cramped:
                idle[node].append(executor)
        stashes = self.stashes.begin(queue.held_up_by_losses(), idle, self._staffed) if queue.waiting else ()
        reserves = (
            self.stashes.begin_reserves(stage, idle) for stage in self._exposed if stage in self._stages
        )
        for executor, task in itertools.chain(stashes, *reserves):
            del self._idle[executor]
            self._executors[executor].queue = queue
            self._note_visit(self._executors[executor].node, task)
            self._effects.append(FillStash(executor, *task, self.stashes.begun[executor][1].only_from))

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
        if not policy or not (
            self._lacks_room(executor, policy) or policy.has_its_share(node, self._running, at_work)
        ):
            return queue.take(node, may_steal)
        task = queue.take_other_than(policy.stage, node, may_steal)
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
            if not self.room.fits(state.node, queue.next_bytes):
                return
            if (task := queue.take(state.node, may_steal=False, only=stage)) is None:
                return
            self._start(executor, task, now)
            queue.fill()

    def _widened_queue(self) -> ReadyQueue:
        while outgrown := (queue := self._current_queue()).outgrown:
            self._widen(*outgrown)
        return queue

    def _current_queue(self) -> ReadyQueue:
        has_told = False
        while True:
            self._queue = queue = self._queue or self._new_queue()
            queue.fill()
            for owner, error in queue.failed.items():
                self._effects.append(Failed(owner, error))
                self.withdraw(owner)
            if queue.failed:
                has_told = True
            elif self._failed and (has_told or self.is_idle):
                self._forget_failures()
            else:
                return queue

    def _feeds_gang(self) -> bool:
        return any(stage.is_urgent for stage, _ in self._demands.values())

    def _new_queue(self) -> ReadyQueue:
        is_urgent = self._feeds_gang()
        awaited = () if is_urgent else set().union(*self._awaited.values())
        unfinished = (stage for stage, _ in self._demands.values() if stage.unknown or stage.lost)
        self._exposed = [] if self._cramped else list(at_risk(unfinished))
        maps = (each for stage in self._exposed for each in stage.inputs if each.object_bounds and each.lost)
        ahead = [(each, sorted(each.lost)) for each in sorted(set(maps), key=lambda each: each.group)]
        window = 2 * self.slots
        return ReadyQueue(self._demands, self._attempts, window, awaited, self._staffed, is_urgent, ahead)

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
            setbacks, fit = task[0].setbacks.get(task[1], ()), set(self.nodes) | at_work
            if setbacks and setbacks[-1].cause == SMALL_STORE:
                largest = self._largest_stores()
                fit = largest if is_patient(setbacks, now) or largest & at_work else fit
            nodes = self._health.next_for(setbacks, at_work & fit, fit.intersection(self.nodes), now)
            if executor := next((each for each in self._idle if self._executors[each].node in nodes), None):
                queue.take_retry(task)
                self._start(executor, task, now)
            self._seeks_other_node |= nodes.isdisjoint(at_work)
            if not self._idle:
                return

    def _largest_stores(self) -> set[str]:
        usable = set(self.nodes) - self._health.avoided
        sizes = {node: self.stashes.capacities.get(node, 0) for node in usable}
        largest = max(sizes.values(), default=0)
        return {node for node, size in sizes.items() if size == largest}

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
            elif not (blockers_of(task) or too_trimmed(task)):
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
        size = stage.stored_bytes(index)
        if any(self.room.holds(node, size) for node in self._staffed if node not in barred):
            rivals = (rival for rival in rivals if self.room.left(self._executors[rival].node) > size)
        if policy := self._policies.get(stage):
            rivals = (rival for rival in rivals if not self._lacks_room(rival, policy))
        doubtful = None
        for rival in rivals:
            node = self._executors[rival].node
            if node not in self._stalled and not self._health.has_just_failed(node):
                return rival
            doubtful = doubtful or rival
        return doubtful
