"""The real scheduler runs the night's shuffles, with no second copies, while machines keep being lost.

`python -m tests.simulation.shuffles` compares the designs of journal/stashes.md.
"""

import contextlib
import itertools
import statistics
import sys
from collections import Counter
from typing import NamedTuple
from unittest import mock

from drumline.data.operators.work import Output, Part, StashObject
from drumline.data.planner.shuffles import maps_in_a_run
from drumline.data.planner.sizes import even_runs
from drumline.data.scheduler import effects, ready_queue, stashes, stragglers
from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.stage import Buckets, Needs, Site, Span, Stage
from drumline.runtime.nodes.health import NodeHealth
from tests.simulation.engine import check_queue
from tests.simulation.world import World, require

OUTPUT = Output((Part(1, 8, "same", b""),))
TICK_S, JOIN_S, STASH_SHARE_OF_TASK = 0.25, 1.0, 0.3
SHUFFLE_BYTES = 10**9


class Shape(NamedTuple):
    nodes: int
    slots: int  # Of each.
    stores: float  # Their capacity, in sizes of the first shuffle.
    maps: int
    map_s: float
    buckets: int
    reduce_s: float
    shares: int = 0  # With two passes: the tasks that split each bucket, and as many reduce it.


STORM = Shape(24, 2, 1.1, 162, 7.1, 32, 0.5)
# A sixth of the 40 TB night's machines, each with its real share. A map stands for a merged run of 16.
SIXTH = Shape(50, 4, 0.5, 1600, 11.0, 166, 1.5, shares=29)


class Night:
    """Keeps its own picture of what each node holds, from the scheduler's effects alone."""

    def __init__(self, shape, seed, every_s=None, notice_s=0.8):
        self.shape, self.every_s, self.notice_s = shape, every_s, notice_s
        self.world = World(seed)
        self.random, self.names = self.world.random, itertools.count()
        self.health = NodeHealth()
        self.scheduler = s.Scheduler(self.health)
        self.scheduler.slots = shape.nodes * shape.slots
        self.held, self.stashed, self.silent = {}, {}, set()  # The first two are by node.
        self.node_of, self.calls, self.seconds = {}, {}, {}
        self.runs, self.most_stashed = Counter(), 0
        for _ in range(shape.nodes):
            self.add_node()
        self.scan = self.stage("scan", [Needs()] * shape.maps, shape.map_s)
        self.scan.keep_in_runs(maps_in_a_run(shape.maps, self.scheduler.slots) // 2 or 1)
        pairs = self.reducers()
        partial = self.stage("partial", [Needs((), [(pairs, at)]) for at in range(len(pairs.needs))], 0.2)
        whole = [Span(partial, range(len(partial.needs)))]
        side = self.stage("side", [Needs([partial], spans=whole, buckets=Buckets(0, 1, 1))], 0.2, True)
        rows = self.stage("rows", [Needs([side], [(pairs, at)]) for at in range(len(pairs.needs))], 0.2)
        self.to_measure = [self.scan, partial, side, rows]

    def stage(self, name, needs, seconds, is_broadcast=False):
        self.scheduler.open(stage := Stage(name, name, needs, is_broadcast))
        self.seconds[stage], stage.runs_singly = seconds, True
        return stage

    def reducers(self):
        shape, scan = self.shape, self.scan
        runs = list(even_runs(range(shape.maps), -(-shape.maps // (shape.shares or 1))))
        sites = [Site() if shape.shares else None for _ in range(shape.buckets)]
        size = SHUFFLE_BYTES // shape.buckets // len(runs)
        needs = [
            Needs([scan], (), site, [Span(scan, run)], Buckets(at, at + 1, size))
            for at, site in enumerate(sites)
            for run in runs
        ]
        first = self.stage("split" if shape.shares else "pairs", needs, shape.reduce_s)
        if not shape.shares:
            return first
        first.is_lazy, spans = True, (Span(first, run) for run in even_runs(range(len(needs)), len(runs)))
        needs = [Needs([first], (), site, [span]) for site, span in zip(sites, spans, strict=True)]
        return self.stage("pairs", [each for each in needs for _ in runs], shape.reduce_s)

    def run(self, longest_s):
        """Returns the seconds until each row has been made once, or None."""
        self.measure()
        self.tick()
        if self.every_s:
            self.world.after(self.every_s, self.lose_node)
        while self.to_measure and self.world.now < longest_s:
            self.world.run_until(self.world.now + TICK_S)
        return None if self.to_measure else self.world.now

    def measure(self):
        stage = self.to_measure[0]
        self.scheduler.demand("query", stage, range(len(stage.needs)))

    def add_node(self):
        self.held[node := f"n{next(self.names)}"], self.stashed[node] = set(), {}
        capacity = self.shape.stores * SHUFFLE_BYTES / self.shape.nodes
        self.scheduler.nodes = self.scheduler.stashes.capacities = dict.fromkeys(self.held, capacity)

    def lose_node(self):
        self.silent.add(node := self.random.choice(sorted(self.held.keys() - self.silent)))
        self.world.after(self.notice_s, self.notice, node)
        self.world.after(JOIN_S, self.add_node)
        self.world.after(self.every_s, self.lose_node)

    def notice(self, node):
        del self.held[node], self.stashed[node]
        self.health.note_absence(node, self.world.now)
        self.scheduler.node_lost(node)
        for executor, (effect, sources) in list(self.calls.items()):
            if node in sources and self.node_of[executor] != node:
                del self.calls[executor]
                if isinstance(effect, effects.RunTask):
                    self.scheduler.failed(executor, None, self.world.now)
                else:
                    self.scheduler.stashed(executor, None, self.world.now)
        self.decide()

    def tick(self):
        self.scheduler.tick(self.world.now)
        self.decide()
        staffed, room = Counter(self.node_of.values()), self.scheduler.executors_wanted - len(self.node_of)
        free = [node for at in range(self.shape.slots) for node in self.held if staffed[node] <= at]
        for node in free[:room]:
            self.node_of[name := f"e{next(self.names)}"] = node
            self.scheduler.executor_started(name, node, self.world.now)
        self.decide()
        check_queue(self.scheduler)
        stashed = (
            stage.needs[task].buckets.size * len(maps) / len(stage.needs[task].spans[0].tasks)
            for stage, task in self.scheduler.stashes.on()
            for each in stage.stashes[task].objects
            if (maps := self.stashed[each.source][each.name])
        )
        self.most_stashed = max(self.most_stashed, sum(stashed) / SHUFFLE_BYTES)
        self.world.after(TICK_S, self.tick)

    def decide(self):
        while self.to_measure and not self.to_measure[0].unknown:
            stage = self.to_measure.pop(0)
            stage.object_bounds = range(len(stage.needs) + 1)
            if self.to_measure:
                self.measure()
        for effect in self.scheduler.decide(self.world.now):
            match effect:
                case effects.RunTask(executor) | effects.FillStash(executor):
                    require(executor not in self.calls, "one call each", executor)
                    self.begin(effect)
                case effects.Stop(executor):
                    self.calls.pop(executor, None)
                    del self.node_of[executor]
                case effects.Discard(node, stage, task) if node in self.held:
                    self.held[node].discard((stage, task))
                case effects.DiscardStash(node, objects) if node in self.held:
                    for each in objects:
                        del self.stashed[node][each.name]
                case effects.Failed(_, error):
                    require(False, "engine failure", repr(error))

    def begin(self, effect):
        executor, stage, task, *only_from = effect
        needs, stash, is_run = stage.needs[task], stage.stashes.get(task), isinstance(effect, effects.RunTask)
        spans = needs.all_spans() if is_run else needs.spans
        wanted = {(span.stage, at) for span in spans for at in span.tasks} | set(
            needs.tasks if is_run else ()
        )
        for each in stash.objects if stash else ():
            wanted -= self.stashed[each.source][each.name]
        found = {each for each in wanted if each in self.held.get(each[0].holders[each[1]], ())}
        found = {each for each in found if not any(only_from) or each[0].holders[each[1]] in only_from}
        copied = {each for each in wanted if each[0].is_broadcast and each[0].holders[0] in self.held}
        require(not is_run or found | copied == wanted, "inputs", f"{stage.name} {task} began without some")
        sources = {source.holders[at] for source, at in found} | ({stash.node} if stash else set())
        seconds = self.seconds[stage] * self.random.uniform(0.9, 1.1)
        seconds *= 1 if is_run else STASH_SHARE_OF_TASK
        sources.add(self.node_of[executor])
        self.calls[executor] = call = effect, sources
        self.world.after(seconds, self.end, call, found)

    def end(self, call, found):
        executor, stage, task, *_ = effect = call[0]
        if self.calls.get(executor) is not call or call[1] & self.silent:
            return
        del self.calls[executor]
        self.runs[stage.name if isinstance(effect, effects.RunTask) else "stash"] += 1
        if isinstance(effect, effects.FillStash):
            node, name = self.node_of[executor], f"s{next(self.names)}"
            self.stashed[node][name] = found
            self.scheduler.stashed(executor, [StashObject("", node, name, 0, 0)], self.world.now)
        else:
            self.held[self.node_of[executor]].add((stage, task))
            self.scheduler.finished(executor, OUTPUT, self.world.now)
            if stage.name == "rows" and task not in stage.missing:  # It gets a second copy.
                self.scheduler.retire(stage, task)
        self.decide()


def without_stashes():
    return mock.patch.object(ready_queue, "LOSSES_TO_STASH", sys.maxsize)


def without_doubling():
    return mock.patch.object(stragglers, "LONG_S", sys.maxsize)


def without_reserves():
    return mock.patch.object(stashes, "MOST_PAIRS", 0)


def with_any_room():
    return mock.patch.object(stashes, "STORE_SHARE", sys.maxsize)


DESIGNS = {  # What each lacks, and when it learns of a loss.
    "as in 0.7.0": ([without_stashes, without_doubling], 3.3),
    "only early notice": ([without_stashes, without_doubling], 0.8),
    "only stashes": ([without_doubling], 3.3),
    "only doubling": ([without_stashes], 3.3),
    "notice and stashes": ([without_doubling], 0.8),
    "all three": ([], 0.8),
    "all three, and stashes of any size": ([with_any_room], 0.8),
}
DESIGNS = {
    name: ([without_reserves, *patches], notice_s) for name, (patches, notice_s) in DESIGNS.items()
} | {"all three, and reserves": ([], 0.8)}


def compare(shape, intervals_s, seeds):
    clean_s = Night(shape, 0).run(10_000)
    print(f"{shape}: {clean_s:.0f} s when clean")
    for every_s, (name, (patches, notice_s)) in itertools.product(intervals_s, DESIGNS.items()):
        with contextlib.ExitStack() as design:
            for patch in patches:
                design.enter_context(patch())
            nights = [Night(shape, seed, every_s, notice_s) for seed in seeds]
            times = sorted(night.run(max(600, 6 * clean_s)) or float("inf") for night in nights)
        maps = statistics.median(night.runs["scan"] for night in nights) / shape.maps
        print(
            f"every {every_s} s, {name}: {statistics.median(times):.0f} s, and {times[-1]:.0f} at worst. "
            f"Maps ran {maps:.1f} times, and {max(each.most_stashed for each in nights):.0%} was stashed",
            flush=True,
        )


if __name__ == "__main__":
    compare(STORM, (10, 5, 3), range(11))
    compare(SIXTH, (30, 10), range(3))
