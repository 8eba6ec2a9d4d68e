"""The real scheduler makes a gang's rows on small, unequal disks, and then machines are lost."""

import itertools
from collections import Counter

from drumline.data.operators.work import Output, Part
from drumline.data.planner.sizes import even_runs
from drumline.data.scheduler import effects
from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stage import Buckets, Needs, Site, Span, Stage
from drumline.protocol.store_messages import NodeRoom
from tests.simulation.engine import check_queue
from tests.simulation.world import World, require

TICK_S, SHARES, MAPS_EACH, BUCKETS_EACH = 0.5, 3, 12, 4
COMPRESSION = 3
SCAN_BYTES, ROW_BYTES = 10**9, 12 * 10**8  # For each node, as stored.


class TightNight:
    """Keeps its own picture of each disk. One node in nine has twice the slots, and no more disk."""

    def __init__(self, nodes, disk_bytes, seed):
        self.world, self.scheduler, self.names = World(seed), Scheduler(), itertools.count()
        self.random = self.world.random
        self.slots = {f"n{at}": 4 if at % 9 == 0 else 2 for at in range(nodes)}
        self.disks = {node: disk_bytes * self.random.uniform(0.8, 1.2) for node in self.slots}
        self.held = {node: {} for node in self.slots}  # By name: the bytes, and the buckets if trimmed.
        self.scheduler.slots, self.scheduler.nodes = sum(self.slots.values()), self.slots.keys()
        self.node_of, self.calls, self.runs, self.bytes, self.refusals = {}, {}, [], {}, 0
        buckets, scan_bytes = nodes * BUCKETS_EACH, nodes * SCAN_BYTES
        self.scan = self.stage("scan", [Needs()] * nodes * MAPS_EACH, scan_bytes)
        spans = [
            Span(self.scan, run) for run in even_runs(range(nodes * MAPS_EACH), nodes * MAPS_EACH // SHARES)
        ]
        sites, size = [Site() for _ in range(buckets)], COMPRESSION * scan_bytes // buckets // SHARES
        needs = [
            Needs([self.scan], (), site, [span], Buckets(at, at + 1, size))
            for at, site in enumerate(sites)
            for span in spans
        ]
        split = self.stage("split", needs, scan_bytes)
        split.is_lazy, runs = True, even_runs(range(len(needs)), SHARES)
        needs = [Needs([split], (), site, [Span(split, run)]) for site, run in zip(sites, runs, strict=True)]
        self.rows = self.stage("rows", [each for each in needs for _ in range(SHARES)], nodes * ROW_BYTES)

    def stage(self, name, needs, size):
        self.scheduler.open(stage := Stage(name, name, needs))
        self.bytes[stage], stage.runs_singly = size // len(needs), True
        return stage

    def make_rows(self):
        self.make(self.scan)
        self.scan.object_bounds = range(len(self.scan.needs) + 1)
        self.make(self.rows, at_start=lambda: setattr(self.scan, "is_spare", True))

    def lose_a_node(self):
        """Returns the lost node's share of the scan. `runs` then has the repair."""
        node = max(self.slots, key=self.rows.bytes_on.__getitem__)
        share, self.runs = self.scan.holders.count(node), []
        del self.slots[node], self.held[node]
        self.scheduler.node_lost(node)
        self.make(self.rows)
        return share

    def make(self, stage, at_start=lambda: None):
        self.scheduler.demand("gang", stage, range(len(stage.needs)))
        at_start()
        began = self.world.now
        while stage.missing:
            require(self.world.now - began < 300, "engine progress", f"{len(stage.missing)} are missing")
            self.tick()
            self.world.run_until(self.world.now + TICK_S)
        self.took_s = self.world.now - began

    def free(self, node):
        return int(self.disks[node] - sum(size for size, _ in self.held[node].values()))

    def tick(self):
        for node in self.slots:
            spare = max(self.free(node) - int(self.disks[node] / 10), 0)
            self.scheduler.room.note_measure(node, NodeRoom(self.free(node), 0, spare))
        self.scheduler.room.is_fresh = True
        self.scheduler.tick(self.world.now)
        self.decide()
        staffed, lacking = Counter(self.node_of.values()), self.scheduler.executors_wanted - len(self.node_of)
        places = [
            node for at in range(4) for node, slots in self.slots.items() if staffed[node] <= at < slots
        ]
        for node in places[:lacking]:
            self.node_of[name := f"e{next(self.names)}"] = node
            self.scheduler.executor_started(name, node, self.world.now)
        self.decide()
        check_queue(self.scheduler)

    def decide(self):
        for effect in self.scheduler.decide(self.world.now):
            match effect:
                case effects.RunTask(executor, stage):
                    self.check_inputs(stage.needs[effect.task])
                    self.calls[executor] = effect
                    self.world.after(2 * self.random.lognormvariate(0, 0.2), self.end, effect, stage.trim)
                case effects.FillStash(executor):
                    self.scheduler.stashed(executor, None, self.world.now)
                case effects.Stop(executor):
                    self.calls.pop(executor, None)
                    del self.node_of[executor]
                case effects.Discard(node, stage, task, output) if node in self.held:
                    self.held[node].pop((stage, task, output.trim), None)
                case effects.Failed(_, error):
                    require(False, "engine failure", repr(error))

    def check_inputs(self, needs):
        for stage, tasks in needs.all_spans():
            for task in self.random.sample(tasks, min(len(tasks), 30)):
                found = self.held.get(stage.holders[task], {}).get((stage, task, stage.outputs[task].trim))
                require(found, "inputs", f"{stage.name} {task} is not stored")
                require(found[1] is None or needs.buckets.start in found[1], "inputs", "a bucket was trimmed")

    def end(self, effect, trim):
        executor, stage, task = effect
        if self.calls.get(executor) is not effect:
            return
        del self.calls[executor]
        size, node = self.bytes[stage], self.node_of[executor]
        output = Output((Part(1, size * COMPRESSION, "same", b"", trim=trim.name if trim else ""),))
        size *= len(trim.buckets) / (len(self.rows.needs) / SHARES) if trim else 1
        if size > self.free(node):
            self.refusals += 1
            self.scheduler.stop_executors_on(node)
            self.scheduler.give_up([node], only_cheap=True)
        else:
            self.held[node][stage, task, output.trim] = size, trim and trim.buckets
            self.runs += [(stage.name, node)] * (task in stage.missing)
            stage.note_stored([output], size)
            self.scheduler.finished(executor, output, self.world.now)
        self.decide()
