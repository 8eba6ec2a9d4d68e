"""Runs a shuffle's map side: in one pass, or in two where one would make too many small parcels.

One pass makes a parcel for each map and reducer. With two, maps write at most `MAX_FAN_OUT` buckets, and then
each task of the second pass splits one bucket of a run of maps. Rows keep their order in both.

One node splits a bucket and reduces it, so the rows cross the network once. Where the reducers can be planned
from the first pass alone, the second is lazy: a bucket is split when its reducers are due, and deleted after
them. The widest first passes are also merged on the maps' nodes. See journal/shuffle-by-bucket.md.
"""

import bisect
import itertools
import statistics
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import polars as pl

from drumline.data.operators import exchange, scattering
from drumline.data.operators.blocks import count_rows
from drumline.data.operators.context import Reader, Step
from drumline.data.operators.exchange import BucketRange, Route, Shuffled
from drumline.data.operators.merging import Merged, MergeMaps
from drumline.data.planner import sizes
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks, schema_of
from drumline.data.planner.query import Query, together
from drumline.data.scheduler.stage import Site, Span, Stage
from drumline.protocol.store_messages import Keep

# Neighbouring maps that one node takes. A reader goes in map order, and so gets a megabyte for each request.
MAPS_IN_A_RUN, MERGES_IN_A_RUN = 64, 4
HOT_BUCKET = 4  # Times the mean size. A larger one is too much for one node.


@dataclass(frozen=True)
class Shuffle:
    """A map stage that has run."""

    stage: Stage
    schema: pl.Schema | None
    bucket_sizes: list[int]
    # Each run of `span` buckets lies only in the map outputs between two of these positions.
    map_bounds: list[int]
    span: int
    sites: Sequence[Site | None] = ()  # With two passes: where each bucket of the first is split.
    kind: type[Shuffled] = Shuffled

    @property
    def size(self) -> int:
        return sum(self.bucket_sizes)

    @property
    def row_bytes(self) -> float:
        rows = sum(output.rows for output in self.stage.outputs if output)
        return self.size / rows if rows else 1

    def range_of(self, run: range) -> BucketRange:
        maps = self.map_bounds[run.start // self.span], self.map_bounds[sizes.ceil_div(run.stop, self.span)]
        return BucketRange(run.start, run.stop, sum(self.bucket_sizes[run.start : run.stop]), maps)

    def span_of(self, wanted: BucketRange) -> Span:
        """The tasks whose outputs a reader of the range asks for."""
        (first, last), bounds = wanted.own_maps, self.stage.object_bounds
        return Span(
            self.stage, range(bisect.bisect_right(bounds, first) - 1, bisect.bisect_left(bounds, last))
        )

    def reduce(self, runs: Iterable[range], keys: exchange.Keys, reader_of: Any) -> Flow:
        """A partition for each run of buckets."""
        if self.schema is None:
            return StoredBlocks(self.stage, None, keep_frames=False).as_one()
        reader: Reader = reader_of(Shuffled(self.stage.group, self.schema, keys))
        inputs = [
            reading(wanted, wanted.size, [self], [wanted], self.site_of(wanted))
            for wanted in map(self.range_of, runs)
        ]
        return Flow((Branch(reader, inputs, whole=(self.stage,)),), (), self.size)

    def site_of(self, wanted: BucketRange) -> Site | None:
        return self.sites[wanted.start // self.span] if self.sites else None


@dataclass(frozen=True)
class ShufflePlanner:
    """Runs the map stages of one node's shuffles. Their bucket counts go into the query's record."""

    query: Query
    key: str  # Of the node that shuffles.
    is_coarse: bool
    follows_function: bool
    combine: Step | None = None  # For the maps of both passes.
    frees_inputs: bool = False  # Its first pass stays stored, so the blocks that it was made from may go.
    most_rows: int | None = None  # That a map of either pass routes at once.

    async def by_key(self, flow: Flow, route: exchange.ByHash, reader_of: Any) -> Flow:
        """Shuffles the rows, and gives partitions that each have all rows of their keys."""
        # How far a second pass combines the rows is known only once it has run.
        is_lazy = self.combine is None
        [shuffle], factor = await self._first_passes({"shuffle": (flow, route)}, is_lazy)
        if is_lazy and shuffle.sites and shuffle.size:
            return await self._split_lazily(shuffle, route, route.keys, factor, reader_of)
        if factor > 1:
            shuffle = await self._second_pass("shuffle", shuffle, route, factor)
        return shuffle.reduce(
            sizes.runs(shuffle.bucket_sizes, self._partition_bytes(shuffle)), route.keys, reader_of
        )

    async def scatter(self, flow: Flow, seed: int) -> Flow:
        """The same rows in a random order, so that any run of them is a fair sample of all."""
        route, reader_of = partial(scattering.to_any_bucket, seed), partial(scattering.ReadMixed, seed)
        flow = replace(flow, estimated_bytes=int(flow.estimated_bytes * max(flow.widening, 1)))
        # A second pass is a second copy, so rows of an unknown size get a bucket for each partition.
        fewest = 1 if self.is_coarse else min(flow.partitions, sizes.MAX_FAN_OUT)
        [shuffle], factor = await self._first_passes({"shuffle": (flow, route)}, True, fewest)
        if shuffle.sites and shuffle.size:
            finer = partial(scattering.within_bucket, seed, factor)
            return await self._split_lazily(shuffle, finer, None, factor, reader_of)
        return shuffle.reduce(
            sizes.runs(shuffle.bucket_sizes, self._partition_bytes(shuffle)), None, reader_of
        )

    async def by_hash(self, sides: dict[str, tuple[Flow, exchange.ByHash]]) -> list[Shuffle]:
        """Shuffles the sides, which are given by role, into the same buckets, and measures those."""
        firsts, factor = await self._first_passes(sides, is_lazy=False)
        if factor == 1:
            return firsts
        passes = zip(sides.items(), firsts, strict=True)
        return await together(
            [self._second_pass(role, first, route, factor) for (role, (_, route)), first in passes]
        )

    async def into(self, count: int, flow: Flow, route: Route) -> Shuffle:
        """Shuffles into exactly this many buckets."""
        first_count = sizes.first_pass_buckets(count, flow.partitions, flow.estimated_bytes)
        if (factor := self._choose("split factor", sizes.ceil_div(count, first_count))) == 1:
            return await self._first_pass("shuffle", flow, route, count)
        coarsely = partial(exchange.coarsely, route, count, factor)
        first = await self._first_pass("shuffle", flow, coarsely, sizes.ceil_div(count, factor), in_runs=True)
        [first] = _with_sites([first])
        second = await self._second_pass("shuffle", first, exchange.by_fine_bucket, factor)
        return replace(second, bucket_sizes=second.bucket_sizes[:count])

    async def beside(self, rows: Shuffle, role: str, flow: Flow, route: Route) -> Shuffle:
        """Shuffles a summary of a few of the buckets of `rows` into the same ones, and keeps the rows."""
        return await self._first_pass(role, flow, route, len(rows.bucket_sizes), is_last_read=False)

    def _sink(self, count: int, route: Route, keep: Keep = Keep.INTERMEDIATE) -> exchange.WriteBuckets:
        return exchange.WriteBuckets(count, route, self.combine, keep, self.most_rows)

    def _choose(self, name: str, value: int) -> int:
        return self.query.choose(f"{self.key}.{name}", value)

    def _partition_bytes(self, shuffle: Shuffle) -> int:
        return self._choose("shuffle.partition bytes", sizes.partition_bytes(shuffle.size, self.is_coarse))

    async def _first_passes(
        self, sides: Mapping[str, tuple[Flow, Route]], is_lazy: bool, fewest: int = 1
    ) -> tuple[list[Shuffle], int]:
        """The number of buckets is guessed. Also gives how many a second pass must make of each."""
        flows = [flow for flow, _ in sides.values()]
        estimate, maps = sum(flow.estimated_bytes for flow in flows), sum(flow.partitions for flow in flows)
        guess = sizes.bucket_count(estimate, maps, any(flow.may_grow for flow in flows), self.is_coarse)
        count = max(sizes.first_pass_buckets(guess, maps, estimate), fewest)
        count = self._choose("buckets", max(count, sizes.node_buckets(estimate)) if is_lazy else count)
        first_pass = partial(self._first_pass, in_runs=count < guess)
        if is_lazy and count < guess and (length := self._merged_maps(flows[0], count)) > 1:
            first_pass = partial(self._merged_pass, length)
        firsts = await together([first_pass(role, *side, count) for role, side in sides.items()])
        totals = total_sizes(firsts)
        usual_bytes = statistics.median_low(totals)  # Not the mean, since no pass splits a hot key.
        factor = sizes.split_factor(usual_bytes, sum(totals))
        if is_lazy and factor > 1:  # A large partition has several buckets, so that no third pass splits it.
            factor = max(factor, sizes.ceil_div(usual_bytes, sizes.BLOCK_BYTES))
        factor = self._choose("split factor", factor)
        is_split = factor > 1 or firsts[0].kind is Merged
        return _with_sites(firsts) if is_split else firsts, factor

    async def _first_pass(
        self,
        role: str,
        flow: Flow,
        route: Route,
        count: int,
        is_last_read: bool = True,
        in_runs: bool = False,
    ) -> Shuffle:
        key, sink = f"{self.key}.{role}", self._sink(count, route)
        stage = await self.query.add_stage(key, flow, sink, "shuffle")
        if self.frees_inputs:
            self.query.free_spent_inputs(stage)
        if in_runs:
            stage.keep_in_runs(maps_in_a_run(len(stage.needs), self.query.engine.scheduler.slots))
        return await self._run(key, stage, [len(stage.needs)], count, is_last_read)

    def _merged_maps(self, flow: Flow, count: int) -> int:
        """Only a scan's maps can all run on one node. A successor would not learn what a function loaded."""
        is_scan = all(branch.is_raw for branch in flow.branches) and not self.follows_function
        longest = max((each.size for branch in flow.branches for each in branch.inputs), default=0)
        length = sizes.ceil_div(sizes.merged_maps(count), 2 if longest > sizes.LONG_SPLIT_BYTES else 1)
        return self._choose("merged maps", length if is_scan else 1)

    async def _merged_pass(self, length: int, role: str, flow: Flow, route: Route, count: int) -> Shuffle:
        """The maps are lazy: a node merges each run of them while the scan goes on, and deletes it."""
        key = f"{self.key}.{role}"
        maps = await self.query.add_stage(
            key, flow, exchange.WriteBuckets(count, route, None, Keep.PASSING, self.most_rows), "shuffle"
        )
        maps.is_lazy = True
        tasks = range(len(maps.needs))
        maps.keep_in_runs(maps_in_a_run(len(tasks), self.query.engine.scheduler.slots, length))
        inputs = [
            Input(None, 0, (), maps.needs[at].site, [Span(maps, tasks[at : at + length])])
            for at in tasks[::length]
        ]
        flow = Flow((Branch(MergeMaps(maps.group, count), inputs, whole=(maps,)),), flow.labels[:1], 0)
        stage = await self.query.add_stage(f"{key}.merge", flow, count_rows, "merge maps", pack=False)
        merged = replace(await self._run(key, stage, [len(inputs)], count), kind=Merged)
        return merged if merged.size else replace(merged, schema=schema_of(maps))

    async def _second_pass(self, role: str, first: Shuffle, route: Route, factor: int) -> Shuffle:
        if first.schema is None or not first.size:
            count = len(first.bucket_sizes) * factor
            return replace(first, bucket_sizes=[0] * count, span=count, sites=())
        stage, tasks = await self._add_split(role, first, route, factor, is_lazy=False)
        return replace(await self._run(f"{self.key}.{role}.split", stage, tasks, factor), sites=first.sites)

    async def _split_lazily(
        self, first: Shuffle, route: Route, keys: exchange.Keys, factor: int, reader_of: Any
    ) -> Flow:
        """Takes the parts of a bucket to be of one size. A reducer learns their real sizes."""
        assert first.schema is not None
        partition_bytes = self._partition_bytes(first)
        stage, tasks = await self._add_split("shuffle", first, route, factor, is_lazy=True)
        inputs: list[Input] = []
        for bucket, bounds in enumerate(itertools.pairwise(itertools.accumulate(tasks, initial=0))):
            if size := sizes.ceil_div(first.bucket_sizes[bucket], factor):
                parts, spans = range(bucket * factor, (bucket + 1) * factor), [Span(stage, range(*bounds))]
                runs = sizes.even_runs(parts, max(round(partition_bytes / size), 1))
                ranges = (BucketRange(run.start, run.stop, size * len(run), (0, 0)) for run in runs)
                inputs += (Input(each, each.size, (), first.sites[bucket], spans) for each in ranges)
        reader = reader_of(exchange.Unmeasured(stage.group, first.schema, keys))
        return Flow((Branch(reader, inputs, whole=(stage,)),), (), first.size)

    async def _add_split(
        self, role: str, first: Shuffle, route: Route, factor: int, is_lazy: bool
    ) -> tuple[Stage, list[int]]:
        """The route's buckets must nest in the first pass's, `factor` in each.

        For each of the first pass's, this also gives how many tasks split it.
        """
        assert first.schema is not None
        task_bytes = (sizes.lazy_pass_bytes if is_lazy else sizes.second_pass_bytes)(first.size)
        task_bytes = self._choose(f"{role}.split bytes", task_bytes)
        tasks = [sizes.ceil_div(size, task_bytes) for size in first.bucket_sizes]
        inputs = [
            reading(part, part.size // shares, [first], [part], first.sites[bucket])
            for bucket, shares in enumerate(tasks)
            for part in first.range_of(range(bucket, bucket + 1)).shared_out(shares)
        ]
        reader = first.kind(first.stage.group, first.schema, None).read
        flow = Flow((Branch(reader, inputs, whole=(first.stage,)),), ("split buckets",), first.size)
        keep = Keep.PASSING if is_lazy else Keep.INTERMEDIATE
        sink = self._sink(len(tasks) * factor, route, keep)
        stage = await self.query.add_stage(f"{self.key}.{role}.split", flow, sink, "shuffle", pack=False)
        stage.is_lazy = is_lazy
        return stage, tasks

    async def _run(
        self, key: str, stage: Stage, tasks: Sequence[int], span: int, is_last_read: bool = True
    ) -> Shuffle:
        """Each run of `span` buckets is written by the next so many `tasks`."""
        count = span * len(tasks)
        self.query.pass_inputs(stage)
        summed = await self.query.sum_buckets(key, stage, count, span) if count > 1 else None
        await self.query.measure(stage, is_last_read)
        outputs = [output for output in stage.outputs if output]
        bucket_sizes = summed or [sum(output.size for output in outputs)]
        self.query.release_inputs(stage)
        objects = [0, *itertools.accumulate(sum(part.size > 0 for part in each.parts) for each in outputs)]
        bounds = [objects[task] for task in itertools.accumulate(tasks, initial=0)]
        stage.object_bounds = objects
        return Shuffle(stage, schema_of(stage), bucket_sizes, bounds, span)


def reading(
    value: Any,
    size: int,
    shuffles: Sequence[Shuffle],
    ranges: Sequence[BucketRange],
    site: Site | None = None,
) -> Input:
    """A partition that reads a range of each shuffle. All of them are of the same buckets."""
    spans = list(map(Shuffle.span_of, shuffles, ranges))
    return Input(value, size, (), site, spans, range(ranges[0].start, ranges[0].stop))


def maps_in_a_run(maps: int, slots: int, merged: int = 1) -> int:
    """It may depend on the cluster, since it decides only where outputs lie."""
    most = MAPS_IN_A_RUN if merged == 1 else MERGES_IN_A_RUN * merged
    return max(min(maps // slots, most) // merged, 1) * merged


def _with_sites(firsts: list[Shuffle]) -> list[Shuffle]:
    """All sides of a bucket meet on one node."""
    totals = total_sizes(firsts)
    most = HOT_BUCKET * sum(totals) / len(totals)
    sites = [Site() if size <= most else None for size in totals]
    return [replace(first, sites=sites) for first in firsts]


def total_sizes(shuffles: Sequence[Shuffle]) -> list[int]:
    """Of each bucket, over sides that were shuffled alike."""
    return list(map(sum, zip(*(shuffle.bucket_sizes for shuffle in shuffles), strict=True)))
