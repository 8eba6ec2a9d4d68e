"""A shuffle under a burst of load: stores that crawl, a node that stalls, or a network that drops everything.

The scheduler, each store's queue and the program's record of health are the real ones.
"""

import itertools
from collections import Counter
from dataclasses import dataclass

from drumline.control.nodes.membership import SILENCE_S
from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as decisions
from drumline.data.scheduler.stage import Needs, Stage
from drumline.node.store import lanes
from drumline.node.store.read_queue import ReadQueue
from drumline.protocol import store_messages
from drumline.runtime.nodes import health as node_health
from tests.simulation.engine import OUTPUT
from tests.simulation.world import World, require

NODES, SLOTS, WIDTH = 12, 3, 48
TICK_S, TASK_S, TURN_S = 0.1, 0.2, 0.02
CLEAN_S = 3.0  # What the whole job takes without a burst.
BURSTS = "slow stores", "stall", "congestion"


@dataclass(eq=False)
class Read:
    executor: str
    attempt: tuple
    sources: list  # The last is being read.
    asked_at: float
    failures: int = 0
    heard_at: float = 0
    is_over: bool = False


class Overload:
    def __init__(self, seed):
        self.world = World(seed)
        self.random, self.burst = self.world.random, BURSTS[seed % len(BURSTS)]
        self.scheduler, self.health = decisions.Scheduler(), node_health.NodeHealth()
        self.scheduler.slots = NODES * SLOTS
        self.scheduler.open(maps := Stage("maps", "maps", [Needs()] * WIDTH))
        self.scheduler.open(last := Stage("last", "last", [Needs([maps])] * WIDTH))
        self.maps, self.last = maps, last
        self.held = {f"n{node}": set() for node in range(NODES)}
        self.live, self.silent, self.slowness = set(self.held), set(), {}
        self.is_heard_by_driver = True  # Even if it is silent to other nodes.
        self.queues = {node: ReadQueue(lanes.DISK_READS_AT_ONCE) for node in self.held}
        self.names, self.node_of, self.running, self.made = itertools.count(), {}, {}, Counter()

    def run(self):
        self.scheduler.demand("query", self.last, range(WIDTH))
        began_at = self.random.uniform(2.2, 3) * TASK_S  # The first reducers are reading.
        lasts_s = self.random.uniform(2.5, 5) if self.burst == "stall" else self.random.uniform(5, 60)
        self.world.after(began_at, self.begin_burst, lasts_s)
        self.world.after(began_at + lasts_s, self.end_burst)
        self.tick()
        # A turn or a timeout that began in the burst must end first.
        self.world.run_until(began_at + lasts_s + lanes.STUCK_S + 2 * CLEAN_S)
        require(not self.last.missing, "recovery from load", f"{len(self.last.missing)} tasks are left")
        if self.burst != "congestion":
            redone = sum(count - 1 for (stage, _), count in self.made.items() if stage is self.maps)
            require(not redone, "slow is not lost", f"{redone} maps were made again after {self.burst}")

    # The bursts.

    def begin_burst(self, lasts_s):
        nodes = self.random.sample(sorted(self.held), self.random.randint(1, NODES))
        if self.burst == "slow stores":  # Up to a disk that takes seconds for one piece.
            self.slowness = {node: self.random.uniform(20, 400) for node in nodes}
        elif self.burst == "congestion":
            self.silent, self.is_heard_by_driver = set(nodes), self.random.random() < 0.5
        else:
            self.silent, self.is_heard_by_driver = {nodes[0]}, False
            self.world.after(SILENCE_S, self.declare_dead, nodes[0])

    def end_burst(self):
        stalled, self.silent, self.slowness = self.silent, set(), {}
        for node in sorted(stalled):
            if node not in self.live or (node in self.health.shunned and self.health.shunned[node].is_silent):
                self.live.add(node)
                self.take_back(node)

    def declare_dead(self, node):
        self.live.remove(node)
        self.health.note_death(node)
        self.await_return(node)

    # The driver.

    def tick(self):
        self.scheduler.tick(self.world.now)
        self.decide()
        if self.last.missing:
            self.world.after(TICK_S, self.tick)

    def decide(self):
        nodes = sorted(self.live - self.health.avoided)
        while len(self.node_of) < self.scheduler.executors_wanted:
            load = Counter(self.node_of.values())
            if load[node := min(nodes, key=load.__getitem__)] >= SLOTS:
                break
            self.node_of[name := f"e{next(self.names)}"] = node
            self.scheduler.executor_started(name, node, self.world.now)
        for effect in self.scheduler.decide(self.world.now):
            match effect:
                case effects.RunTask(executor, stage, task):
                    self.begin(executor, (stage, task, next(self.names)))
                case effects.Stop(executor):
                    self.running.pop(executor, None)
                    del self.node_of[executor]
                case effects.Discard(node, stage, task):
                    self.held[node].discard((stage, task))

    def is_in_use(self, node):
        return node in self.live and not self.health.is_unreadable(node)

    def should_retry(self, reader, source, failures):
        trouble = None
        if self.is_in_use(source) and source in self.silent and not self.is_heard_by_driver:
            trouble = node_health.Trouble(source, "silent", True, is_silent=True)
        elif self.is_in_use(source) and failures > 1:
            trouble = self.health.blame(reader, source, self.world.now)
        if trouble and (for_s := self.health.shun(trouble, self.live, self.world.now)) is not None:
            self.shun(trouble, for_s)
        return self.is_in_use(source)

    def shun(self, trouble, for_s):
        most = node_health.FEW_SHUNNED + self.world.now / 10
        require(len(self.health.shunned) <= most, "few shunned", f"{sorted(self.health.shunned)} are")
        if trouble.is_silent:
            return self.await_return(trouble.node)
        (self.scheduler.node_lost if trouble.is_unreadable else self.scheduler.stop_executors_on)(
            trouble.node
        )
        self.world.after(for_s, self.take_back, trouble.node)

    def await_return(self, node):
        self.scheduler.node_lost(node, is_awaited=True)
        self.world.after(node_health.RETURN_S, self.scheduler.stop_awaiting, node)

    def take_back(self, node):
        self.health.take_back(node)
        for stage, task in sorted(self.held[node], key=lambda each: (each[0].name, each[1])):
            self.scheduler.found(node, stage, task, OUTPUT)
        self.scheduler.stop_awaiting(node)

    # Executors.

    def begin(self, executor, attempt):
        self.running[executor] = attempt
        sources = sorted(set(self.maps.holders)) if attempt[0] is self.last else []
        self.random.shuffle(sources)
        self.ask(executor, attempt, sources)

    def ask(self, executor, attempt, sources, failures=0):
        if not sources:
            return self.world.after(TASK_S, self.finish, executor, attempt)
        now = self.world.now
        read = Read(executor, attempt, sources, now, failures, heard_at=now)
        self.world.after(
            min(store_messages.QUEUED_EVERY_S, store_messages.SILENT_SOURCE_S), self.listen, read
        )
        if sources[-1] not in self.silent:
            self.work(sources[-1], self.queues[sources[-1]].ask(read, now))

    def listen(self, read):
        source, now = read.sources[-1], self.world.now
        if read.is_over:
            return
        if self.running.get(read.executor) != read.attempt:
            return self.hang_up(read)
        says_queued = read in self.queues[source].running or read in self.queues[source]._waiting
        if says_queued and source not in self.silent and now - read.heard_at >= store_messages.QUEUED_EVERY_S:
            read.heard_at = now
        if now - read.heard_at < store_messages.SILENT_SOURCE_S:
            return self.world.after(lanes.LOOK_S, self.listen, read)
        self.hang_up(read)
        if self.should_retry(self.node_of[read.executor], source, read.failures + 1):
            self.ask(read.executor, read.attempt, read.sources, read.failures + 1)
        else:
            del self.running[read.executor]
            self.scheduler.failed(read.executor, None, now)
        self.decide()

    def hang_up(self, read):
        read.is_over, queue = True, self.queues[source := read.sources[-1]]
        if read not in queue.running:
            self.work(source, queue.leave(read))

    def finish(self, executor, attempt):
        if self.running.get(executor) != attempt:
            return
        stage, task, _ = self.running.pop(executor)
        self.made[stage, task] += task in stage.missing
        self.held[self.node_of[executor]].add((stage, task))
        self.scheduler.finished(executor, OUTPUT, self.world.now)
        self.decide()

    # Stores.

    def work(self, node, reads):
        running = len(self.queues[node].running)
        require(running <= lanes.DISK_READS_AT_ONCE, "bounded reads", f"{node} works on {running}")
        for read in reads:
            require(not read.is_over, "abandoned reads", f"{node} works for a reader that has gone")
            self.world.after(TURN_S * self.slowness.get(node, 1), self.answer, node, read)

    def answer(self, node, read):
        self.work(node, self.queues[node].leave(read))
        if not read.is_over and node not in self.silent and self.running.get(read.executor) == read.attempt:
            read.is_over = True
            self.ask(read.executor, read.attempt, read.sources[:-1])
