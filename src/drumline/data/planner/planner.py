"""Cuts an optimised plan into stages. It runs each as it goes, and makes its choices from measured sizes."""

import asyncio
import itertools
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, TypeVar

import polars as pl

from drumline.data.io.files import FileSource
from drumline.data.io.parquet import decoded_share
from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import depends_on_types
from drumline.data.logical.lowered import DRAW, Draw, Materialized, Project, Read, function_label, operation
from drumline.data.logical.optimizer import Wanted, node_keys, optimize
from drumline.data.logical.plan import Plan, consumers, walk
from drumline.data.logical.properties import may_widen, order_depends_on_sizes, properties
from drumline.data.logical.subsets import ByPlace, Limit, Sample, Validated
from drumline.data.logical.window_nodes import AcrossRows
from drumline.data.old_records import old_node_keys
from drumline.data.operators import blocks, exchange, expansion, groups, joins, key_sets, sorting, steps
from drumline.data.operators.context import Reader, Sink, Step
from drumline.data.operators.exchange import BucketRange, Shuffled
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.planner import aggregates, join_sides, random_split, sizes, subsets
from drumline.data.planner.features import Feature
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks, schema_of
from drumline.data.planner.query import Query, together
from drumline.data.planner.shuffles import ShufflePlanner, total_sizes
from drumline.data.planner.windows import WindowPlanner
from drumline.data.scheduler.stage import Stage
from drumline.errors import PlanError
from drumline.protocol.store_messages import Keep

T = TypeVar("T")

FILTER_GUESS = 3  # A filter is taken to keep one row in this many.
STAGE_BROADCAST_BYTES = 40 * sizes.MIB  # One side of the largest size, and any small ones.
STAGE_LESSER_BYTES = 16 * sizes.MIB  # Of the sides but the largest, since each has an index too.
STAGE_BROADCASTS = 8  # However small its side, a join may hold a frame while later steps work.
MAX_KEYED_TASKS = 1024  # For `repartition(n, by=)`: beyond it, a task makes several of the n blocks.


_planning = threading.Lock()  # Checks raise the process's recursion limit, which must not sway another plan.


async def _in_thread(function: Callable[..., T], *arguments: Any) -> T:
    """A wide plan takes seconds, and the session's loop also serves the program's tasks and gangs."""

    def alone() -> T:
        with _planning:
            return function(*arguments)

    return await asyncio.to_thread(alone)


async def plan_last_stage(
    query: Query, wanted: Wanted = None, limit: int | None = None, is_kept: bool = False
) -> Flow:
    """Runs all that must come before the last stage. With `limit`, only that many first rows matter."""
    plan = await _in_thread(optimize, query.pinned.plan, wanted, query.features)
    keys = old_node_keys(plan) if query.saved.is_old else node_keys(plan)
    uses, flows = consumers(plan), dict[Plan, asyncio.Task[Flow]]()
    known, limits = properties(plan, is_kept), {plan: limit}
    for node in reversed(list(walk(plan))):
        if isinstance(node, Limit | nodes.Select | nodes.WithColumns | Project) and uses[node.inputs[0]] == 1:
            limits[node.inputs[0]] = node.rows if isinstance(node, Limit) else limits.get(node)
    is_coarse = Feature.COARSE_PARTITIONS in query.features and not any(map(_needs_fine_cuts, walk(plan)))

    async def build(node: Plan) -> Flow:
        planner = _NodePlanner(query, keys[node], node, limits.get(node), is_coarse)
        if isinstance(node, nodes.Join):
            await planner.broadcast_early(node, await flows[node.inputs[RIGHT]])
        inputs = [await flows[child] for child in node.inputs]
        schema = node.schema or planner.check(*(flow.schema for flow in inputs))
        flow = replace(await planner.build(inputs, schema), schema=schema, properties=known[node])
        if uses[node] > 1:
            flow = replace(
                planner.reread(await planner.store("shared", flow), "shared"), properties=known[node]
            )
        return flow

    for node in walk(plan):
        flows[node] = asyncio.create_task(build(node))
    flow = (await together(list(flows.values())))[-1]
    return flow if limit is None else flow.then(None, steps.Limit(limit))


async def sorted_by(query: Query, flow: Flow, keys: tuple[str, ...]) -> Flow:
    """The last stage's rows, sorted for a sink that needs them so."""
    node = nodes.Sort((query.pinned.plan,), keys, (False,) * len(keys), (False,) * len(keys))
    return await _NodePlanner(query, "sink", node, None, is_coarse=True).build([flow], flow.schema)


def _needs_fine_cuts(node: Plan) -> bool:
    """A function may be slow. And a row's draw or number must not depend on whether one follows it."""
    if isinstance(node, nodes.WithRowIndex | ByPlace):
        return order_depends_on_sizes(node)
    return isinstance(node, nodes.MapBatches | nodes.Repartition | Draw)


@dataclass(frozen=True)
class _NodePlanner:
    """Runs the stages that one node needs, and gives its rows as a flow.

    Whatever it picks from sizes or estimates goes through `choose`, so a resumed run picks the same.
    """

    query: Query
    key: str
    node: Plan
    limit: int | None
    is_coarse: bool

    @property
    def _is_bounded(self) -> bool:
        return Feature.BOUNDED_FRAMES in self.query.features

    @property
    def _recombines(self) -> bool:
        return Feature.RECOMBINED in self.query.features

    @property
    def shuffles(self) -> ShufflePlanner:
        return ShufflePlanner(self.query, self.key, self.is_coarse)

    def choose(self, name: str, value: T) -> T:
        return self.query.choose(f"{self.key}.{name}", value)

    def part(self, role: str, node: Plan) -> "_NodePlanner":
        """For a node that is run as a step of this one."""
        return replace(self, key=f"{self.key}.{role}", node=node, limit=None)

    def _partition_bytes(self, role: str, total_bytes: int) -> int:
        return self.choose(f"{role}.partition bytes", sizes.partition_bytes(total_bytes, self.is_coarse))

    def reread(self, stored: StoredBlocks, role: str = "input 0") -> Flow:
        return stored.flow(self._partition_bytes(role, stored.size))

    async def build(self, inputs: list[Flow], schema: pl.Schema | None) -> Flow:
        match node := self.node:
            case Read():
                return await self._read(node)
            case Materialized():
                stored: StoredBlocks = node.result.stored
                if node.result.query.engine is not self.query.engine:
                    raise PlanError(
                        "this dataset was materialized in a session that has ended, or in another"
                    )
                return self.reread(stored)
            case nodes.ByRow():
                return _by_row(node, inputs[0], schema, self._row_wise_step(inputs[0], schema))
            case nodes.MapBatches():
                [flow] = inputs
                label = function_label(node)
                step = steps.CallFunction(label, node.fn, node.declared, flow.keep_frames)
                return flow.then(label, step, may_grow=True)
            case nodes.Concat():
                return Flow(
                    tuple(branch for flow in inputs for branch in flow.branches),
                    (*dict.fromkeys(label for flow in inputs for label in flow.labels), "concat"),
                    sum(flow.estimated_bytes for flow in inputs),
                    may_grow=any(flow.may_grow for flow in inputs),
                )
            case Draw():
                [flow] = inputs
                branches = list(flow.branches)
                if notes := random_split.watch_order(self.query, node, self.key, len(branches)):
                    branches = [branch.then(note) for branch, note in zip(branches, notes, strict=True)]
                branches = [b.then(steps.AddDraw(DRAW, node.seed, at)) for at, b in enumerate(branches)]
                return replace(
                    flow, branches=tuple(branches), labels=(*flow.labels, node.operator), stored=None
                )
            case nodes.WithRowIndex():
                return await self._with_row_index(node, *inputs)
            case nodes.Repartition():
                return await self._repartition(node, *inputs)
            case nodes.Aggregate():
                return await self._aggregate(node, *inputs)
            case nodes.Unique():
                return await self._unique(node, *inputs)
            case nodes.Sort():
                return await self._sort(node, *inputs)
            case nodes.Join():
                return await self._join(node, *inputs)
            case Limit():
                return await subsets.limit(self, node, *inputs)
            case Sample():
                return subsets.sample(node, *await self._counted(*inputs))
            case Validated():
                return await subsets.validate(self, node, *inputs)
            case AcrossRows():
                return await WindowPlanner(self, node).build(inputs)
        raise AssertionError(f"no way to run {node.operator}")

    # Stages.

    async def run(self, role: str, flow: Flow, sink: Sink, label: str) -> Stage:
        key = f"{self.key}.{role}"
        stage = self.query.stages.get(key) or await self.query.add_stage(key, flow, sink, label)
        await self.query.measure(stage)
        return stage

    async def store(self, role: str, flow: Flow) -> StoredBlocks:
        if flow.stored is not None:
            return flow.stored
        stage = await self.run(role, flow, blocks.WriteBlocks(Keep.INTERMEDIATE, flow.keep_frames), "store")
        return StoredBlocks(stage, schema_of(stage) or flow.schema, flow.keep_frames)

    async def _store_input(self, side: int, flow: Flow) -> StoredBlocks:
        stored = await self.store(f"input {side}", flow)
        if flow.stored is None:
            self.query.read_once.add(stored.stage)
        return stored

    async def broadcast(self, flow: Flow, role: str = "broadcast") -> tuple[blocks.Broadcast, Stage | None]:
        stage = await self.run(role, flow, blocks.write_whole, "broadcast")
        [output] = stage.outputs
        assert output is not None
        rows = blocks.Broadcast(stage.group if output.size else None, output.parts[0].schema)
        return rows, stage if output.size else None

    def check(self, *schemas: pl.Schema | None) -> pl.Schema | None:
        """What could not be checked when the plan was built, because a function had not run."""
        known = [schema for schema in schemas if schema is not None]
        return self.node.output_schema(*known) if len(known) == len(schemas) else None

    # Operators.

    async def _read(self, node: Read) -> Flow:
        source, pinned = node.source, self.query.pinned.pins[node.source]

        def cut() -> list[Input]:
            splits = source.splits(pinned, sizes.MAX_SPLIT_BYTES)
            target = sizes.split_bytes(total := sum(split.bytes for split in splits))
            if self.is_coarse and source.is_columnar:
                target = sizes.columnar_split_bytes(
                    total, len(node.columns or source.schema), len(source.schema)
                )
            target = self.choose("split bytes", target)
            if target != sizes.MAX_SPLIT_BYTES and not source.fixed_blocks:
                splits = source.splits(pinned, target)
            return [Input(split, split.bytes) for split in splits]

        inputs = await asyncio.to_thread(cut)
        total = sum(each.size for each in inputs)
        estimate = total * len(node.schema or ()) // max(len(source.schema), 1)
        if (
            Feature.DECODED_SIZES in self.query.features
            and isinstance(source, FileSource)
            and source.is_columnar
        ):
            middle, names = inputs[len(inputs) // 2].value, list(node.schema or ())
            if share := await asyncio.to_thread(decoded_share, middle, source.storage, names):
                estimate = int(total * share)
        scanned = frozenset(node.columns or source.schema if source.is_columnar else ())
        branch = Branch(
            blocks.ReadSplit(source, node.columns, node.predicate), inputs, is_raw=True, scanned=scanned
        )
        estimate //= 1 if node.predicate is None else FILTER_GUESS
        return Flow((branch,), (node.operator,), estimate)

    def _row_wise_step(self, flow: Flow, after: pl.Schema | None) -> Step:
        node, before = self.node, flow.schema
        keys = flow.properties.whole_keys if flow.keep_frames else ()
        if keys is not None and (self._is_bounded or not flow.keep_frames):
            if node.operator == "explode":
                return expansion.Expand(operation(node), expansion.by_list_lengths, keys)
            if Feature.BOUNDED_STAGES in self.query.features and may_widen(node):
                return expansion.Expand(operation(node), expansion.by_any_sample, keys)
            may_add_lists = self._is_bounded and isinstance(node, nodes.Select | nodes.WithColumns)
            if expansion.adds_lists(before, after) if before and after else may_add_lists:
                return expansion.Expand(operation(node), expansion.by_sample, keys)
        return steps.Fused((operation(node),))

    async def _counted(self, flow: Flow) -> tuple[Flow, list[int]]:
        """The same rows, and how many each partition has."""
        read = self.node.inputs[0]
        if isinstance(read, Read) and self.choose("reads twice", read.source.is_columnar and not flow.stored):
            # Reading one column twice costs less than storing them all.
            [branch], first = flow.branches, (next(iter(flow.schema or ())),)
            narrow = replace(branch, reader=blocks.ReadSplit(read.source, first, read.predicate))
            counting = replace(flow, branches=(narrow,)).then(None, steps.note_rows)
            stage = await self.run("count", counting, blocks.count_rows, "count")
            rows = [part.rows for output in stage.outputs if output for part in output.parts[:-1]]
        else:
            stored = await self._store_input(0, flow)
            self.check(stored.schema)
            rows = _rows_by_partition(flow := self.reread(stored))
        return flow, rows

    async def _with_row_index(self, node: nodes.WithRowIndex, flow: Flow) -> Flow:
        flow, rows = await self._counted(flow)
        if node.offset + sum(rows) > 2**32 and pl.get_index_type() == pl.UInt32:
            raise PlanError(f"with_row_index: {node.offset + sum(rows):,} rows overflow a UInt32")
        offsets = list(itertools.accumulate(rows, initial=node.offset))
        return flow.then(node.operator, steps.AddRowIndex(node.name, offsets, pl.get_index_type()))

    async def _by_key(
        self,
        flow: Flow,
        keys: exchange.Keys,
        reader_of: Callable[[Shuffled], Reader],
        combine: Step | None = None,
    ) -> Flow:
        [shuffle] = await replace(self.shuffles, combine=combine).by_hash(
            {"shuffle": (flow, exchange.ByHash(self.node.operator, keys))}
        )
        runs = sizes.runs(shuffle.bucket_sizes, self._partition_bytes("shuffle", shuffle.size))
        return shuffle.reduce(runs, keys, reader_of)

    async def _repartition(self, node: nodes.Repartition, flow: Flow) -> Flow:
        if not node.by:
            stored = await self._store_input(0, flow)
            count = node.partitions or sizes.ceil_div(
                stored.size, self._partition_bytes("input 0", stored.size)
            )
            flow = stored.evenly(count)
        elif node.partitions is None:
            flow = await self._by_key(
                flow, node.by, partial(exchange.ReadKeys, key_limit_bytes=sizes.KEY_BYTES)
            )
        else:
            count = self.choose("buckets", min(node.partitions, MAX_KEYED_TASKS))
            route = exchange.ByHash(node.operator, node.by, node.partitions)
            finer = node.partitions if node.partitions > count else None
            reader = partial(exchange.ReadKeys, key_limit_bytes=sizes.KEY_BYTES, partitions=finer)
            shuffle = await self.shuffles.into(count, flow, route)
            flow = shuffle.reduce((range(at, at + 1) for at in range(count)), node.by, reader)
        return replace(flow, labels=(node.operator,))

    async def _unique(self, node: nodes.Unique, flow: Flow) -> Flow:
        again = None
        if node.keep != "none":
            combine = groups.Combine(node.subset, steps.Fused((operation(node),)), steps.Fused(()))
            flow, again = flow.then(None, combine), groups.Recombine(combine) if self._recombines else None
        flow = await self._by_key(flow, node.subset, groups.ReadCandidates, again)
        return flow.fuse(node.operator, operation(node))

    async def _aggregate(self, node: nodes.Aggregate, flow: Flow) -> Flow:
        schema = flow.schema
        combines_more = Feature.MORE_PARTIAL_AGGREGATES in self.query.features
        split = partial(aggregates.split, node.keys, node.aggregates, combines_more=combines_more)
        halves = await _in_thread(split, schema)
        if halves is None and schema is None:
            stored = await self._store_input(0, flow)
            self.check(stored.schema)
            flow, halves = self.reread(stored), await _in_thread(split, stored.schema)
        elif schema is None and any(map(depends_on_types, node.aggregates)):
            flow = flow.then(None, groups.CheckTypes(node.aggregates))
        again = None
        if halves is not None:
            partials = halves.partial
            if self._recombines and (recombining := aggregates.recombining(partials)):
                partials, merges = recombining
                shrink = _by_group(node, steps.aggregate, merges)
                again = groups.Recombine(groups.Combine(node.keys, shrink, steps.Fused(())))
            ways = (_by_group(node, each, partials) for each in (steps.aggregate, groups.aggregate_each_row))
            flow = flow.then(node.operator, groups.Combine(node.keys, *ways))
        reader = partial(
            groups.ReadAggregates, expressions=node.aggregates if halves is None else halves.merge
        )
        return replace(await self._by_key(flow, node.keys, reader, again), labels=(node.operator,))

    async def _sort(self, node: nodes.Sort, flow: Flow) -> Flow:
        sort = operation(node)
        if self.limit is not None:
            flow = flow.fuse(
                node.operator, steps.Operation(node.operator, partial(steps.first_rows, sort, self.limit))
            )
        stored = await self._store_input(0, flow)
        self.check(stored.schema)
        if self.choose("in one task", stored.size <= sizes.BLOCK_BYTES // 2):
            return stored.as_one().then(None, sorting.merge_all).fuse(node.operator, sort)
        order = sorting.SortOrder(node.by, node.descending, node.nulls_last)
        range_bytes = max(sizes.partition_bytes(stored.size, self.is_coarse), sizes.BLOCK_BYTES // 2)
        count = self.choose("buckets", sizes.ceil_div(stored.size, range_bytes))
        offsets = list(itertools.accumulate(_rows_by_partition(flow := self.reread(stored)), initial=0))
        flow = flow.then(node.operator, steps.AddRowIndex(sorting.ROW_NUMBER, offsets, pl.Int64))
        step = self.choose("sample step", max(stored.rows // (count * sorting.SAMPLES_PER_BUCKET), 1))
        sample = sorting.Sample(order, step)
        samples = await self.store("samples", flow.then("sample", sample, schema=None))
        bounds, needs = await self.broadcast(
            samples.as_one().then("sort", sorting.ChooseBounds(order, count))
        )
        if needs is not None:
            flow = replace(flow, branches=tuple(replace(branch, whole=(needs,)) for branch in flow.branches))
        shuffle = await self.shuffles.into(count, flow, sorting.ByRange(order, bounds))
        ranges = sizes.runs(shuffle.bucket_sizes, self.choose("range bytes", sizes.BLOCK_BYTES // 2))
        reader = partial(sorting.ReadRange, order=order)
        return shuffle.reduce(ranges, node.by, reader).fuse(node.operator, sort)

    async def broadcast_early(self, node: nodes.Join, right: Flow) -> None:
        """`_join` would begin with a tiny right side, so its stages need not wait for the left one's."""
        is_tiny = right.schema is not None and right.estimated_bytes <= sizes.MIB
        is_tried_first = Feature.SAMPLED_JOINS in self.query.features and node.how in joins.STREAMS[LEFT]
        if is_tried_first and self.choose("stores early", is_tiny):
            stored = await self._store_input(RIGHT, right)
            if self.choose(f"broadcasts {RIGHT}", stored.size <= sizes.BROADCAST_BYTES):
                await self.broadcast(stored.as_one())

    async def _join(self, node: nodes.Join, left: Flow, right: Flow) -> Flow:
        spec = joins.JoinSpec(operation(node), node.how, (node.left_on, node.right_on), node.nulls_equal)
        flows, order = [left, right], [RIGHT, LEFT]  # The right one is likelier to be small.
        sides = join_sides.SideReducer(self, spec)
        if Feature.KEY_SETS in self.query.features and (stored_words := await sides.key_set(flows)):
            words, needs = await self.broadcast(
                stored_words.as_one().then(None, key_sets.merge_words), "key set"
            )
            in_set = key_sets.KeySetJoin(node.left_on[0], node.how == "semi", words)
            left = await self._with_room_for(stored_words.size, left)
            return left.then(node.operator, in_set, needs, unchanged=left.schema or ())
        if is_sampled := Feature.SAMPLED_JOINS in self.query.features:
            flows = await sides.reduce(flows, list(map(_keeps_all_rows, node.inputs)))
            order = self.choose("order", join_sides.order_to_try(node.how, flows))
        for side in order:
            if not self.choose(f"measures {side}", _is_worth_measuring(node, flows, side, is_sampled)):
                continue
            stored = await self._store_input(side, flows[side])
            flows[side] = self.reread(stored, f"input {side}")
            if self.choose(f"broadcasts {side}", stored.size <= sizes.BROADCAST_BYTES):
                _require_schema(stored.schema)
                rows, needs = await self.broadcast(stored.as_one())
                step = joins.BroadcastJoin(spec, side, rows)
                passing = await self._with_room_for(stored.size, flows[1 - side])
                # A whole table is likely to have a partner for every row.
                if not (node.how in joins.KEEPS_UNMATCHED[1 - side] or _keeps_all_rows(node.inputs[side])):
                    passing = join_sides.tested_in_scans(self.query, passing, step, spec.keys[1 - side])
                # Where both sides have a name, it stays with the left one's column.
                unchanged = set(passing.schema or ()).difference(stored.schema or () if side == LEFT else ())
                return passing.then(node.operator, step, needs, unchanged, may_grow=True)
        return await self._shuffle_join(spec, flows)

    async def _with_room_for(self, side_bytes: int, flow: Flow) -> Flow:
        """Ends the flow's stage if its executors could not hold another broadcast side."""
        held = ([*branch.broadcast_sizes, side_bytes] for branch in flow.branches)
        is_full = any(
            sum(each) > min(STAGE_BROADCAST_BYTES, max(each) + STAGE_LESSER_BYTES)
            or len(each) > STAGE_BROADCASTS
            for each in held
        )
        if self.choose("ends stage", is_full and Feature.BOUNDED_STAGES in self.query.features):
            return self.reread(await self.store("passing", flow), "passing")
        return flow

    async def _shuffle_join(self, spec: joins.JoinSpec, flows: list[Flow]) -> Flow:
        if Feature.PRUNED_JOIN_SIDES in self.query.features:
            flows = [_pruned(spec, side, flow) for side, flow in enumerate(flows)]
        sides = {f"side {at}": (flows[at], exchange.ByHash("join", spec.keys[at])) for at in (LEFT, RIGHT)}
        shuffles = await self.shuffles.by_hash(sides)
        left, right = (
            Shuffled(shuffle.stage.group, _require_schema(shuffle.schema or flow.schema), keys)
            for shuffle, flow, keys in zip(shuffles, flows, spec.keys, strict=True)
        )
        self.check(left.schema, right.schema)
        totals = total_sizes(shuffles)
        inputs = [
            Input(pair, sum(each.size // each.shares for each in pair))
            for run in sizes.runs(totals, self._partition_bytes("shuffle", sum(totals)))
            for pair in _share_out(spec.how, [shuffle.range_of(run) for shuffle in shuffles])
        ]
        branch = Branch(
            joins.ShuffleJoin(spec, (left, right)), inputs, whole=tuple(s.stage for s in shuffles)
        )
        return Flow((branch,), ("join",), sum(totals), may_grow=True)


def _by_row(node: Plan, flow: Flow, after: pl.Schema | None, step: Step) -> Flow:
    before = flow.schema
    estimate = flow.estimated_bytes * len(after) // len(before) if before and after else flow.estimated_bytes
    return flow.then(
        None if isinstance(node, Project) else node.operator,
        step,
        unchanged=(after or ()) if isinstance(node, Project | nodes.Filter) else (),
        estimated_bytes=estimate // FILTER_GUESS if isinstance(node, nodes.Filter) else estimate,
        may_grow=flow.may_grow or node.operator in ("explode", "with_columns", "select"),
    )


def _by_group(
    node: nodes.Aggregate, aggregate: Callable[..., pl.LazyFrame], expressions: tuple[pl.Expr, ...]
) -> steps.Fused:
    return steps.Fused((steps.Operation(node.operator, partial(aggregate, node.keys, expressions)),))


def _rows_by_partition(stored: Flow) -> list[int]:
    return [sum(ref.part.rows for ref in each.value) for each in stored.branches[0].inputs]


def _pruned(spec: joins.JoinSpec, side: int, flow: Flow) -> Flow:
    """Leaves a null or hot key large on one side at most, so that several tasks can share it."""
    keys = spec.keys[side]
    if not spec.nulls_equal and spec.how not in joins.KEEPS_UNMATCHED[side]:
        flow = flow.then(None, steps.DropNullKeys(keys))
    if side == RIGHT and spec.how in ("semi", "anti"):
        distinct = partial(pl.LazyFrame.unique, subset=keys, keep="first", maintain_order=True)
        shrink = steps.Fused((steps.Operation("join", distinct),))
        flow = flow.then(None, groups.Combine(keys, shrink, steps.Fused(())))
    return flow


def _share_out(how: str, ranges: list[BucketRange]) -> Iterator[tuple[BucketRange, ...]]:
    """A hot range of one side goes to several tasks, each of which reads all of the other side's."""
    for side in (LEFT, RIGHT):
        hot, other = ranges[side], ranges[1 - side]
        if how in joins.STREAMS[side] and hot.size > sizes.FRAME_BYTES >= other.size:
            for part in hot.shared_out(sizes.ceil_div(hot.size, sizes.BLOCK_BYTES)):
                yield (part, other) if side == LEFT else (other, part)
            return
    yield tuple(ranges)


def _is_worth_measuring(node: nodes.Join, flows: list[Flow], side: int, is_sampled: bool) -> bool:
    """Measuring a side means storing it, which is wasted unless it can then be broadcast."""
    estimate = flows[side].estimated_bytes
    if node.how not in joins.STREAMS[1 - side]:
        return False
    if is_sampled and flows[side].estimated_rows is not None:
        return join_sides.may_pay_to_broadcast(flows[side], flows[1 - side])
    if node.how == "inner" and side == LEFT and estimate > 4 * sizes.BROADCAST_BYTES:
        return False
    if node.how == "inner" and side == RIGHT and _is_much_smaller(flows[LEFT], flows[RIGHT]):
        return False
    return estimate <= 2 * sizes.BROADCAST_BYTES or not _keeps_all_rows(node.inputs[side])


def _is_much_smaller(flow: Flow, other: Flow) -> bool:
    return not flow.may_grow and flow.estimated_bytes <= sizes.BROADCAST_BYTES < other.estimated_bytes // 4


def _keeps_all_rows(plan: Plan) -> bool:
    """Then it cannot be far smaller than its estimate."""
    return all(
        node.predicate is None
        if isinstance(node, Read)
        else isinstance(node, nodes.Select | nodes.WithColumns | nodes.Concat | Project)
        for node in walk(plan)
    )


def _require_schema(schema: pl.Schema | None) -> pl.Schema:
    if schema is None:
        raise PlanError(
            "join: one side's map_batches made no frame at all, so its columns are not known. "
            "Pass schema= to map_batches."
        )
    return schema
