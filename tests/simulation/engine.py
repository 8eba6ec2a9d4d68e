"""Drives the batch engine's scheduler with executors and nodes that come and go."""

import itertools

from drumline.data.operators.work import Output, Part
from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as decisions
from drumline.data.scheduler.holdings import is_missing
from drumline.data.scheduler.ready_queue import blockers_of
from drumline.data.scheduler.stage import Needs, Stage
from tests.simulation.world import World, require

NODES, SLOTS, WIDTH = 3, 2, 6
TICK_S, FAULTS_UNTIL_S, LONG_ENOUGH_S = 0.1, 2.0, 60.0
OUTPUT = Output((Part(1, 8, "digest", b""),))


def check_queue(scheduler):
    """Events mend the queue or void it by hand. One that forgot to would leave a query hanging."""
    if (kept := scheduler._queue) is None or scheduler._is_queue_behind or kept.outgrown:
        return
    ready = {entry.task for entry in kept._ready if not entry.taken} | set(kept.retries)
    wrong = [
        each for each in ready if not is_missing(each) or each in scheduler._attempts or blockers_of(each)
    ]
    require(not wrong, "kept queue", f"{[(stage.name, task) for stage, task in wrong]} are not ready")
    exposed, fresh = scheduler._exposed, scheduler._new_queue()
    scheduler._exposed, fresh._ahead = exposed, []
    fresh.fill()
    due = {entry.task for entry in fresh._ready} | set(fresh.retries)
    is_alike = bool(ready) >= bool(due) if kept._cursors else ready >= due
    require(is_alike, "kept queue", f"it lacks {[(stage.name, task) for stage, task in due - ready]}")


class Engine:
    """Keeps its own picture of what each node holds, from the scheduler's effects alone."""

    def __init__(self, seed):
        self.world = World(seed)
        self.random = self.world.random
        self.scheduler = decisions.Scheduler()
        self.scheduler.slots = NODES * SLOTS
        scan = self.stage("scan", [Needs()] * WIDTH)
        reduced = self.stage("reduce", [Needs([scan])] * WIDTH)
        self.last = self.stage("last", [Needs((), [(reduced, task)]) for task in range(WIDTH)])
        self.held = {f"n{node}": set() for node in range(NODES)}
        self.names, self.node_of, self.running, self.wanted = itertools.count(), {}, {}, []

    def stage(self, name, needs):
        self.scheduler.open(stage := Stage(name, name, needs))
        return stage

    def run(self):
        self.demand()
        for _ in range(self.random.randrange(8)):
            fault = self.random.choice(
                [self.lose_node, self.lose_executor, self.revoke, self.demand, self.release]
            )
            self.world.after(self.random.uniform(0, FAULTS_UNTIL_S), self.then_decide, fault)
        self.tick()
        self.world.run_until(LONG_ENOUGH_S)
        absent = [task for task in self.wanted if not self.exists(self.last, task)]
        require(not absent, "engine progress", f"the outputs {absent} were never made")
        require(not self.node_of, "idle executors", f"{list(self.node_of)} still hold slots")

    def tick(self):
        self.scheduler.tick(self.world.now)
        self.decide()
        if self.node_of or self.world.now < FAULTS_UNTIL_S:
            self.world.after(TICK_S, self.tick)

    def then_decide(self, action, *arguments):
        action(*arguments)
        self.decide()

    def decide(self):
        for effect in self.scheduler.decide(self.world.now):
            match effect:
                case effects.RunTask(executor, stage, task):
                    self.begin(executor, stage, task)
                case effects.Stop(executor):
                    self.running.pop(executor, None)
                    del self.node_of[executor]
                case effects.Discard(node, stage, task):
                    self.held[node].discard((stage, task))
                case effects.Failed(_, error):
                    require(False, "engine failure", repr(error))
        check_queue(self.scheduler)
        if len(self.node_of) < self.scheduler.executors_wanted:
            self.node_of[name := f"e{next(self.names)}"] = self.random.choice(list(self.held))
            self.scheduler.executor_started(name, self.node_of[name], self.world.now)
            self.decide()

    def begin(self, executor, stage, task):
        require(executor not in self.running, "one task each", f"{executor} got a second task")
        needs = stage.needs[task]
        for source, at in [*needs.tasks, *itertools.product(needs.whole, range(WIDTH))]:
            is_there = (source, at) in self.held.get(source.holders[at], ())
            require(is_there, "inputs", f"{stage.name} {task} began without {source.name} {at}")
        self.running[executor] = stage, task
        self.world.after(self.random.choice([0.02] * 8 + [0.2, 3]), self.then_decide, self.finish, executor)

    def finish(self, executor):
        if made := self.running.pop(executor, None):
            self.held[self.node_of[executor]].add(made)
            self.scheduler.finished(executor, OUTPUT, self.world.now)

    def exists(self, stage, task):
        return any((stage, task) in outputs for outputs in self.held.values())

    def demand(self):
        self.wanted = self.random.sample(range(WIDTH), self.random.randint(1, WIDTH))
        self.scheduler.demand("query", self.last, self.wanted)

    def release(self):
        self.scheduler.release(self.last, self.random.randrange(WIDTH))

    def lose_node(self):
        self.held[node := self.random.choice(list(self.held))].clear()
        self.scheduler.node_lost(node)

    def lose_executor(self):
        if self.node_of:
            self.scheduler.executor_gone(self.random.choice(list(self.node_of)))

    def revoke(self):
        if self.node_of:
            self.scheduler.executor_revoked(self.random.choice(list(self.node_of)))


class EngineWithCopies(Engine):
    """Nodes also fetch second copies of the last stage, which may end after anything has happened."""

    def __init__(self, seed):
        super().__init__(seed)
        self.losses = dict.fromkeys(self.held, 0)

    def tick(self):
        for task, holder in enumerate(self.last.holders):
            if holder and task not in self.last.seconds and self.world.now < FAULTS_UNTIL_S:
                node = self.random.choice([node for node in self.held if node != holder])
                copy = self.end_copy, node, task, self.losses[node]
                self.world.after(self.random.choice([0.02, 0.2, 1]), self.then_decide, *copy)
        super().tick()

    def end_copy(self, node, task, losses):
        if self.losses[node] == losses:
            self.held[node].add((self.last, task))
            self.scheduler.copied(node, self.last, task, OUTPUT)

    def lose_node(self):
        self.losses[node := self.random.choice(list(self.held))] += 1
        self.held[node].clear()
        self.scheduler.node_lost(node)

    def decide(self):
        super().decide()
        for task, holder in enumerate(self.last.holders):
            second = self.last.seconds.get(task)
            is_there = all((self.last, task) in self.held[node] for node in (holder, second) if node)
            require(
                is_there and (not second or holder not in (None, second)), "copies", f"of {task} are amiss"
            )
