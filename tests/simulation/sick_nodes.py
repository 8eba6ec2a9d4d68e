"""Drives the scheduler and the record of health with nodes that are sick, and at times a task that is bad."""

import itertools
from collections import Counter

from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as decisions
from drumline.data.scheduler.stage import Needs, Stage
from drumline.runtime.nodes.health import NodeHealth, Trouble
from tests.simulation.engine import OUTPUT
from tests.simulation.world import World, require

SLOTS, TASK_S, START_S, TICK_S = 2, 1.0, 0.05, 0.25
LONG_ENOUGH_S = 400.0
LOST_PER_STAGE_S = 20.0  # To backup attempts that stall too.
ILLNESSES = "kills", "kills some", "refuses", "stalls", "is full"


class SickNodes:
    """Leases go to the node with most free slots, as the controller's do, and so mostly to a sick one."""

    def __init__(self, seed):
        self.world = World(seed)
        self.random, self.health = self.world.random, NodeHealth()
        self.scheduler = decisions.Scheduler(self.health)
        self.nodes = self.scheduler.nodes = [f"n{at}" for at in range(self.random.randint(2, 12))]
        self.scheduler.slots = len(self.nodes) * SLOTS
        self.width = self.random.choice([1, 3, 20, 40])
        self.scan = Stage("scan", "scan", [Needs()] * self.width)
        self.last = Stage("last", "last", [Needs([self.scan])] * self.width)
        self.bad_task = (self.last, self.width - 1) if self.random.random() < 0.2 else None
        self.names, self.node_of, self.running, self.sick = itertools.count(), {}, {}, {}
        self.ended_at = self.error = None

    def run(self):
        for stage in self.scan, self.last:
            self.scheduler.open(stage)
        self.scheduler.demand("query", self.last, range(self.width))
        victims = self.random.sample(self.nodes, self.random.randint(0, max(len(self.nodes) // 3, 1)))
        for node in victims:
            onset_s = self.random.choice([0, self.random.uniform(0, 4)])
            self.world.after(onset_s, self.sick.__setitem__, node, self.random.choice(ILLNESSES))
        self.tick()
        self.world.run_until(LONG_ENOUGH_S)
        require(self.ended_at, "sick progress", f"the query hangs with {self.sick}")
        require(bool(self.error) == bool(self.bad_task), "sick verdict", f"{self.error!r} with {self.sick}")
        rounds = -(-self.width // (SLOTS * (len(self.nodes) - len(victims))))
        stalls = list(self.sick.values()).count("stalls")
        limit_s = 2 * (rounds * TASK_S + 4 + LOST_PER_STAGE_S * stalls)
        require(self.error or self.ended_at < limit_s, "sick pace", f"{self.ended_at} s with {self.sick}")

    def tick(self):
        if not self.ended_at:
            self.scheduler.tick(self.world.now)
            self.decide()
            self.world.after(TICK_S, self.tick)

    def decide(self):
        for effect in self.scheduler.decide(self.world.now):
            match effect:
                case effects.RunTask(executor, stage, task):
                    self.begin(executor, (stage, task))
                case effects.Stop(executor):
                    self.running.pop(executor, None)
                    del self.node_of[executor]
                case effects.Failed(_, error):
                    self.error = error
                case Trouble():
                    self.shun(effect)
        if self.error or not self.last.missing:
            self.ended_at = self.ended_at or self.world.now
        while len(self.node_of) < self.scheduler.executors_wanted and (node := self.roomiest()):
            self.node_of[name := f"e{next(self.names)}"] = node
            self.world.after(START_S, self.started, name)

    def roomiest(self):
        used = Counter(self.node_of.values())
        free = [node for node in self.nodes if used[node] < SLOTS and node not in self.health.avoided]
        return min(free, key=lambda node: (used[node], node not in self.sick), default=None)

    def started(self, executor):
        if self.node_of[executor] in self.health.shunned:
            del self.node_of[executor]
        else:
            self.scheduler.executor_started(executor, self.node_of[executor], self.world.now)
        self.decide()

    def begin(self, executor, task):
        illness = self.sick.get(self.node_of[executor])
        if illness == "kills some":
            illness = self.random.choice(["kills", None])
        self.running[executor] = illness = illness or ("kills" if task == self.bad_task else None)
        if illness != "stalls":
            self.world.after(
                TASK_S * self.random.uniform(*(0.05, 0.5) if illness else (0.8, 1)), self.end, executor
            )

    def end(self, executor):
        if executor not in self.running:
            return
        match self.running.pop(executor):
            case None:
                self.scheduler.finished(executor, OUTPUT, self.world.now)
            case "kills":
                self.scheduler.executor_gone(executor, "killed", self.world.now)
            case "refuses":
                self.scheduler.lacked(executor, "MemoryError", MemoryError(), self.world.now)
            case "is full":
                self.shun(Trouble(self.node_of[executor], "it is full", False, lacks_bytes=8))
        self.decide()

    def shun(self, trouble):
        require(trouble.node in self.sick, "sick blame", f"{trouble} of a healthy node")
        if trouble.node in self.health.shunned:
            return
        if (for_s := self.health.shun(trouble, self.nodes, self.world.now)) is not None:
            self.world.after(0, self.stop_work, trouble.node)
            self.world.after(for_s, self.health.take_back, trouble.node)

    def stop_work(self, node):
        self.scheduler.stop_executors_on(node)
        self.decide()
