"""The real scheduler on a simulated fleet, with the stages of a large shuffle. It counts what would move."""

import heapq
import itertools
import random
from collections import Counter

from drumline.data.operators.work import Output, Part
from drumline.data.planner.shuffles import maps_in_a_run
from drumline.data.planner.sizes import WIDEST_FAN_OUT, ceil_div, even_runs, merged_maps
from drumline.data.scheduler import effects
from drumline.data.scheduler import scheduler as s
from drumline.data.scheduler.stage import Needs, Site, Span, Stage

OUTPUT = Output((Part(1, 8, "same", b""),))
MERGED = merged_maps(WIDEST_FAN_OUT)
WORK = {
    "scan": 2.8,
    "merge": 0.08,
    "split": 1.0,
    "reduce": 1.3,
    "after": 0.5,
}  # Core-seconds for a GB of logs.


class Fleet:
    """Each bucket has `shares` tasks that split it and `reducers`. The last stage reads their blocks."""

    def __init__(self, slots, maps, buckets, shares, reducers):
        self.slots = {f"n{node}": count for node, count in enumerate(slots)}
        self.scheduler, self.now, self._draw = s.Scheduler(), 1.0, random.Random(1)
        self.scheduler.slots = sum(slots)
        self._pace = {node: self._draw.uniform(1, 1.3) for node in self.slots}
        self._gb, self._ends = maps / 4, []
        self.scan = scan = self._stage("scan", [Needs()] * maps)
        scan.keep_in_runs(maps_in_a_run(maps, sum(slots), MERGED))
        scan.is_lazy = True
        runs = [range(maps)[at : at + MERGED] for at in range(0, maps, MERGED)]
        needs = [Needs([scan], (), scan.needs[run.start].site, [Span(scan, run)]) for run in runs]
        self.merge = merge = self._stage("merge", needs)
        sites = [Site() for _ in range(buckets)]
        spans = [Span(merge, run) for run in even_runs(range(len(runs)), ceil_div(len(runs), shares))]
        needs = [Needs([merge], (), site, [span]) for site in sites for span in spans]
        self.split = split = self._stage("split", needs)
        split.is_lazy = True
        spans = [Span(split, run) for run in even_runs(range(len(needs)), len(spans))]
        needs = [Needs([split], (), site, [span]) for site, span in zip(sites, spans, strict=True)]
        self.reduce = reduce = self._stage("reduce", [each for each in needs for _ in range(reducers)])
        self.after = self._stage("after", [Needs((), [(reduce, task)]) for task in range(len(reduce.needs))])
        # By the reader's stage: its tasks' runs, their shares of input from other nodes, and their time.
        self.runs, self.remote, self.busy_s = Counter(), Counter(), Counter()
        self.served = Counter()  # By node: such shares of reducers' input.
        self.most_split = 0  # Outputs of the second pass that were stored at once.
        for node, count in self.slots.items():
            for slot in range(count):
                self.scheduler.executor_started(f"{node}/{slot}", node, self.now)

    def run(self, stage, until=lambda: False):
        """Returns the share of the slots' time that was idle."""
        began, busy_s = self.now, self.busy_s.total()
        self.scheduler.demand("query", stage, range(len(stage.needs)))
        self._decide()
        while stage.missing and not until():
            self.now, executor, count = heapq.heappop(self._ends)
            for _ in range(count):
                self.scheduler.finished(executor, OUTPUT, self.now)
            self.most_split = max(self.most_split, len(self.split.needs) - len(self.split.missing))
            self._decide()
        return 1 - (self.busy_s.total() - busy_s) / sum(self.slots.values()) / (self.now - began)

    def remote_share(self, stage):
        return self.remote[stage] / self.runs[stage]

    def maps_for_a_request(self, at_once):
        """For a reader that fetches the parcels of so many neighbouring maps at once."""
        holders = [holder for holder in self.merge.holders for _ in range(MERGED)]
        return len(holders) / sum(
            len(set(holders[at : at + at_once])) for at in range(0, len(holders), at_once)
        )

    def _stage(self, name, needs):
        self.scheduler.open(stage := Stage(name, name, needs))
        return stage

    def _decide(self):
        runs = (effect for effect in self.scheduler.decide(self.now) if isinstance(effect, effects.RunTask))
        for executor, batch in itertools.groupby(runs, lambda run: run.executor):
            seconds = [self._start(executor.partition("/")[0], stage, task) for _, stage, task in batch]
            heapq.heappush(self._ends, (self.now + sum(seconds), executor, len(seconds)))

    def _start(self, node, stage, task):
        needs = stage.needs[task]
        assert not any(next(span.missing(), None) is not None for span in needs.spans)
        sources = [source.holders[at] for source, at in needs.tasks]
        sources += [span.stage.holders[at] for span in needs.lazy_spans() for at in span.tasks]
        assert all(sources)
        for source in sources:
            self.remote[stage] += (source != node) / len(sources)
            self.served[source] += (source != node and stage is self.reduce) / len(sources)
        seconds = (
            WORK[stage.name] * self._gb / len(stage.needs) * self._pace[node] * self._draw.uniform(1, 1.2)
        )
        self.runs[stage] += 1
        self.busy_s[stage] += seconds
        return seconds
