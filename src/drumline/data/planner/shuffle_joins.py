"""Shuffles both sides of a join, and cuts the work into even tasks whatever the skew.

A task joins a run of buckets. Where the buckets' sizes suggest a hot key, the run's keys are counted. If it
is too much for one task, some tasks make its pairs, and others give its rows that have no partner.
"""

import math
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import polars as pl

from drumline.data.operators import blocks, exchange, joins, skewed_joins
from drumline.data.operators.exchange import BucketRange, Shuffled
from drumline.data.operators.joins import LEFT, RIGHT, SIDES
from drumline.data.planner import sizes
from drumline.data.planner.flow import Branch, Flow
from drumline.data.planner.node import NodePlanner
from drumline.data.planner.query import together
from drumline.data.planner.shuffles import Shuffle, reading, total_sizes
from drumline.data.scheduler.stage import Stage
from drumline.errors import PlanError

SUSPECT_GROWTH = 8  # A bucket's keys are counted if it may give this many rows for each that it has.
NOISE_DEVIATIONS = 5  # Median absolute ones, which make a little over three standard deviations.


async def shuffle_join(planner: NodePlanner, spec: joins.JoinSpec, flows: list[Flow]) -> Flow:
    routes = [exchange.ByHash("join", keys) for keys in spec.keys]
    shuffles = await planner.shuffles.by_hash({f"side {at}": (flows[at], routes[at]) for at in SIDES})
    left, right = (
        Shuffled(shuffle.stage.group, _without_salt(require_schema(shuffle.schema or flow.schema)), keys)
        for shuffle, flow, keys in zip(shuffles, flows, spec.keys, strict=True)
    )
    planner.check(left.schema, right.schema)
    return await _Reducers(planner, spec, shuffles, (left, right)).flow()


@dataclass(frozen=True)
class _Reducers:
    """Cuts two shuffled sides into reduce tasks, and gives skewed buckets several."""

    planner: NodePlanner
    spec: joins.JoinSpec
    shuffles: list[Shuffle]
    sides: tuple[Shuffled, Shuffled]

    async def flow(self) -> Flow:
        totals = total_sizes(self.shuffles)
        runs = list(sizes.runs(totals, self.planner.partition_bytes("shuffle", sum(totals))))
        skewed: dict[range, int] = {}
        branches: list[Branch] = []
        if suspects := self._suspects(runs):
            counts = await together([self._count_keys(side, suspects) for side in SIDES])
            pair_bytes = await self._pair_bytes(suspects, counts)
            task_bytes = self.planner.choose(
                "pair bytes", max(sizes.PAIR_BYTES, sum(pair_bytes) // sizes.MAX_PAIR_TASKS)
            )
            skewed = {
                run: size
                for run, size in zip(suspects, pair_bytes, strict=True)
                if size > task_bytes or self._is_lopsided(run)
            }
            branches = [self._pairs(skewed, task_bytes), *self._by_presence(list(skewed), counts)]
        # Without any run, an empty one gives the columns.
        plain = [run for run in runs if run not in skewed] or [range(0)]
        larger = max(self.shuffles, key=lambda shuffle: shuffle.size)
        inputs = [
            reading(pair, _bytes_of(*pair), self.shuffles, pair, larger.site_of(pair[LEFT]))
            for run in plain
            for pair in self._shared_out(run)
        ]
        branches.append(
            Branch(joins.ShuffleJoin(self.spec, self.sides), inputs, whole=_stages(self.shuffles))
        )
        used = tuple(branch for branch in branches if branch.inputs)
        return Flow(used, ("join",), sum(totals) + sum(skewed.values()), may_grow=True)

    # Runs that are joined whole, or with one side shared out.

    def _side_to_share(self, run: range) -> int | None:
        """A large side can go to several tasks if each can hold the other, which must give only pairs."""
        ranges = _ranges(self.shuffles, run)
        for side in SIDES:
            is_large = ranges[side].size > sizes.FRAME_BYTES >= ranges[1 - side].size
            if is_large and self.spec.how in joins.STREAMS[side]:
                return side
        return None

    def _shared_out(self, run: range) -> Iterator[skewed_joins.Ranges]:
        ranges = _ranges(self.shuffles, run)
        if (side := self._side_to_share(run)) is None:
            return iter([ranges])
        return _with_shares(ranges, side, sizes.ceil_div(ranges[side].size, sizes.BLOCK_BYTES))

    # Finding hot keys.

    def _suspects(self, runs: list[range]) -> list[range]:
        """A key with thousands of rows on both sides makes millions, but hardly shows in a bucket's size."""
        buckets = [shuffle.bucket_sizes for shuffle in self.shuffles]
        row_bytes = [shuffle.row_bytes for shuffle in self.shuffles]
        middles, deviations = zip(*map(_median_and_deviation, buckets), strict=True)

        def multiplies(key_bytes: Sequence[int], bucket_bytes: int) -> bool:
            pairs = math.prod(max(key_bytes[side], 0) / row_bytes[side] for side in SIDES)
            least = max(SUSPECT_GROWTH * bucket_bytes, sizes.PAIR_BYTES // len(buckets[LEFT]))
            return self.spec.makes_pairs and pairs * sum(row_bytes) > least

        def stands_out(bucket: int) -> bool:
            found = [buckets[side][bucket] for side in SIDES]
            excess = [found[side] - middles[side] - NOISE_DEVIATIONS * deviations[side] for side in SIDES]
            return multiplies(excess, sum(found))

        # With so many hot keys that no bucket stands out, the buckets differ by about a key's size.
        has_many = multiplies(deviations, sum(middles))
        chosen = [
            at
            for at, run in enumerate(runs)
            if has_many or self._is_lopsided(run) or any(map(stands_out, run))
        ]
        return [runs[at] for at in self.planner.choose("counted runs", chosen)]

    def _is_lopsided(self, run: range) -> bool:
        """One of its sides is too large for a task, and cannot simply be shared out."""
        is_large = len(run) == 1 and any(
            side.size > sizes.FRAME_BYTES for side in _ranges(self.shuffles, run)
        )
        return is_large and self._side_to_share(run) is None

    async def _count_keys(self, side: int, runs: list[range]) -> Shuffle:
        shuffle, keys = self.shuffles[side], self.spec.keys[side]
        parts = (part for run in runs for part in _blocks_of(shuffle.range_of(run)))
        inputs = [reading(part, _bytes_of(part), [shuffle], [part]) for part in parts]
        branch = Branch(self.sides[side].read, inputs, whole=(shuffle.stage,))
        flow = Flow((branch,), (), sum(each.size for each in inputs))
        flow = flow.then("count hot keys", skewed_joins.CountKeys(keys, self.spec.nulls_equal))
        return await self.planner.shuffles.beside(
            shuffle, f"keys {side}", flow, exchange.ByHash("join", keys)
        )

    def _counted(self, side: int, counts: list[Shuffle]) -> Shuffled:
        return Shuffled(counts[side].stage.group, require_schema(counts[side].schema), self.spec.keys[side])

    async def _pair_bytes(self, runs: list[range], counts: list[Shuffle]) -> list[int]:
        """How large each run's pairs are."""
        if not self.spec.makes_pairs:
            return [0] * len(runs)
        reader = skewed_joins.CountPairs((self._counted(LEFT, counts), self._counted(RIGHT, counts)))
        inputs = [
            reading(pair, _bytes_of(*pair), counts, pair) for pair in (_ranges(counts, run) for run in runs)
        ]
        flow, query = Flow((Branch(reader, inputs, whole=_stages(counts)),), (), 0), self.planner.query
        key = f"{self.planner.key}.pairs"
        stage = await query.add_stage(key, flow, blocks.count_rows, "count pairs", pack=False)
        await query.measure(stage, is_last_read=False)
        row_bytes = sum(shuffle.row_bytes for shuffle in self.shuffles)
        return [int(int(output.parts[0].layout) * row_bytes) for output in stage.outputs if output]

    # Runs with hot keys.

    def _pairs(self, pair_bytes: dict[range, int], task_bytes: int) -> Branch:
        """Each task joins a stripe of a share of the larger side with all of the smaller."""
        inputs = []
        for run, size in pair_bytes.items():
            if not size:
                continue
            ranges = _ranges(self.shuffles, run)
            side = max(SIDES, key=lambda side: ranges[side].size)
            larger, smaller = ranges[side].size, ranges[1 - side].size
            # Reading the smaller side for every share must not outweigh the work that is shared.
            shares = min(len(_blocks_of(ranges[side])), sizes.ceil_div(2 * (size + larger), smaller))
            stripes = sizes.ceil_div(size, shares * task_bytes)
            inputs += [
                reading(
                    (pair, stripe, stripes),
                    _bytes_of(*pair) + size // (shares * stripes),
                    self.shuffles,
                    pair,
                )
                for pair in _with_shares(ranges, side, shares)
                for stripe in range(stripes)
            ]
        return Branch(skewed_joins.JoinPairs(self.spec, self.sides), inputs, whole=_stages(self.shuffles))

    def _by_presence(self, runs: list[range], counts: list[Shuffle]) -> Iterator[Branch]:
        """Each task compares a share of one side with the other's distinct keys."""
        for side in filter(self.spec.goes_by_presence, SIDES):
            shuffle, others = self.shuffles[side], counts[1 - side]
            reader = skewed_joins.JoinByPresence(
                self.spec,
                side,
                self.sides[side],
                self._counted(1 - side, counts),
                self.sides[1 - side].schema,
            )
            inputs = [
                reading((part, keys), _bytes_of(part), [shuffle, others], [part, keys])
                for run in runs
                for keys in [others.range_of(run)]
                for part in _blocks_of(shuffle.range_of(run))
            ]
            yield Branch(reader, inputs, whole=_stages([shuffle, others]))


def _median_and_deviation(values: list[int]) -> tuple[int, int]:
    """The median absolute deviation, which a few outliers do not sway."""
    middle = statistics.median_low(values)
    return middle, statistics.median_low(abs(value - middle) for value in values)


def _ranges(shuffles: list[Shuffle], run: range) -> skewed_joins.Ranges:
    return shuffles[LEFT].range_of(run), shuffles[RIGHT].range_of(run)


def _stages(shuffles: list[Shuffle]) -> tuple[Stage, ...]:
    return tuple(shuffle.stage for shuffle in shuffles)


def _blocks_of(whole: BucketRange) -> list[BucketRange]:
    return whole.shared_out(
        sizes.ceil_div(whole.size, sizes.BLOCK_BYTES) if whole.size > sizes.FRAME_BYTES else 1
    )


def _with_shares(ranges: skewed_joins.Ranges, side: int, shares: int) -> Iterator[skewed_joins.Ranges]:
    for part in ranges[side].shared_out(shares):
        yield (part, ranges[RIGHT]) if side == LEFT else (ranges[LEFT], part)


def _bytes_of(*ranges: BucketRange) -> int:
    return sum(each.size // each.shares for each in ranges)


def _without_salt(schema: pl.Schema) -> pl.Schema:
    return pl.Schema({name: dtype for name, dtype in schema.items() if name != exchange.SALT})


def require_schema(schema: pl.Schema | None) -> pl.Schema:
    if schema is None:
        raise PlanError(
            "join: one side's map_batches made no frame at all, so its columns are not known. "
            "Pass schema= to map_batches."
        )
    return schema
