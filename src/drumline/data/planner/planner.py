"""Cuts an optimised plan into stages. It runs each as it goes, and makes its choices from measured sizes."""

import asyncio
import itertools
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.formats.parquet.reader import decoded_share
from drumline.data.logical import arithmetic, overflow
from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import depends_on_types
from drumline.data.logical.fingerprint import calls_function
from drumline.data.logical.lowered import (
    CheckedAggregate,
    Fence,
    Materialized,
    Project,
    Read,
    cut_loose,
    function_label,
    operation,
)
from drumline.data.logical.optimizer import Wanted, node_keys, optimize, planning
from drumline.data.logical.plan import Plan, consumers, walk
from drumline.data.logical.properties import Properties, may_widen, properties
from drumline.data.logical.selectors import columns_of
from drumline.data.logical.subsets import KeySplit, Limit, Sample, Split, Validated
from drumline.data.logical.window_nodes import AcrossRows
from drumline.data.operators import blocks, exchange, expansion, groups, sorting, steps
from drumline.data.operators.context import Reader, Step
from drumline.data.operators.joins import RIGHT
from drumline.data.operators.sums import Sums
from drumline.data.planner import aggregates, cuts, few_groups, functions, key_splits, sizes, sorts, subsets
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks
from drumline.data.planner.joins import JoinPlanner
from drumline.data.planner.node import NodePlanner
from drumline.data.planner.query import Query, together
from drumline.data.planner.schemas import learn_schema, likely_schema
from drumline.data.planner.windows import WindowPlanner
from drumline.data.sources.source import PLAIN_SCAN, ScanOptions
from drumline.errors import PlanError
from drumline.system.garbage import making_lasting_objects

T = TypeVar("T")

FILTER_GUESS = 3  # A filter is taken to keep one row in this many.
MAX_KEYED_TASKS = 1024  # For `repartition(n, by=)`: beyond it, a task makes several of the n blocks.


async def _in_thread(function: Callable[..., T], *arguments: Any) -> T:
    """A wide plan takes seconds, and the session's loop also serves the program's tasks and gangs."""

    def alone() -> T:
        with planning:
            return function(*arguments)

    return await asyncio.to_thread(alone)


async def plan_last_stage(
    query: Query, wanted: Wanted = None, limit: int | None = None, is_kept: bool = False
) -> Flow:
    """Runs all that must come before the last stage. With `limit`, only that many first rows matter."""
    key_splits.check_short_years(query.pinned.plan)
    plan = await _in_thread(optimize, query.pinned.plan, wanted, query.saved.version < 9)
    keys = node_keys(plan)
    uses, flows = consumers(plan), dict[Plan, asyncio.Task[Flow]]()
    known, limits = properties(plan, is_kept), {plan: limit}
    for node in reversed(list(walk(plan))):
        if isinstance(node, Limit | nodes.ComputedColumns | Project) and uses[node.inputs[0]] == 1:
            limits[node.inputs[0]] = node.rows if isinstance(node, Limit) else limits.get(node)
    coarse = cuts.coarse_nodes(plan)
    unseen = cuts.with_unseen_frames(plan) & coarse if query.saved.version > 7 else ()
    fenced = {node.inputs[0] for node in walk(plan) if isinstance(node, Fence)}
    calling = {node for node in walk(plan) if not isinstance(node, nodes.MapBatches) and calls_function(node)}
    query.has_function_in_expression |= bool(calling)
    in_expressions = fenced & calling
    trusting = (node for node in walk(plan) if isinstance(node, nodes.Select) and node.trusts_first_frames)
    trusted = {each for node in trusting for each in walk(node)}
    needs_types = _feeding_steps(plan)
    shown = dict[Plan, pl.Schema | None]()

    async def build(node: Plan) -> Flow:
        planner = _Operators(query, keys[node], node, limits.get(node), node in coarse)
        if isinstance(node, nodes.Join):
            await JoinPlanner(planner, node).broadcast_early(await flows[node.inputs[RIGHT]])
        inputs = [await flows[child] for child in node.inputs]
        schema = node.schema or planner.check(*(flow.schema for flow in inputs))
        if isinstance(node, KeySplit):
            types = likely_schema(node.inputs[0], shown)
            if types is None:
                types = await learn_schema(query, f"{keys[node]}.keys", inputs[0]) or pl.Schema()
            key_splits.check_keys(node, types)
        if isinstance(node, nodes.MapBatches):
            flow = _call(node, inputs[0])
        else:
            flow = await planner.build(inputs, schema)
        flow = replace(flow, schema=schema, properties=known[node])
        flow = flow if flow.keep_frames else flow.as_blocks(False)
        is_unknown = isinstance(node, nodes.MapBatches) and schema is None and node in needs_types
        if is_unknown and (learned := await learn_schema(query, keys[node], flow)):
            assert isinstance(node, nodes.MapBatches)
            flow = flow.then(None, steps.HoldTo(function_label(node), learned, node in trusted))
            shown[node] = learned
        if node in in_expressions:
            flow = flow.then(None, steps.AfterFunction())
        if (
            uses[node] > 1
            and node in fenced
            and (node in in_expressions or isinstance(node, nodes.MapBatches))
        ):
            flow = await functions.stored_as_it_is(
                query, keys[node], flow, functions.columns_used(plan, node)
            )
        elif uses[node] > 1 and node in fenced:  # Storing it for one part would recut the others.
            partitions = (each for branch in flow.branches for each in branch.inputs)
            query.read_once -= {stage for each in partitions for stage, _ in each.tasks}
        elif uses[node] > 1:
            if node in unseen:  # A function's small frames are read back several at a time.
                flow = replace(flow.as_blocks(False), properties=Properties())
            flow = planner.reread(await planner.store("shared", flow.noting_blocks()), "shared")
        shown.setdefault(node, flow.schema)
        return replace(flow, properties=known[node])

    for node in walk(plan):
        flows[node] = asyncio.create_task(build(node))
    flow = (await together(list(flows.values())))[-1]
    return flow if limit is None else flow.then(None, partial(steps.limit, limit))


async def sorted_by(query: Query, flow: Flow, keys: tuple[str, ...]) -> Flow:
    """The last stage's rows, sorted for a sink that needs them so."""
    node = nodes.Sort((query.pinned.plan,), keys, (False,) * len(keys), (False,) * len(keys))
    return await _Operators(query, "sink", node, None, is_coarse=True).build([flow], flow.schema)


def _feeding_steps(plan: Plan) -> set[Plan]:
    """The nodes whose frames may reach a step before they are stored, which would unify their types."""
    uses, feeding = consumers(plan), set[Plan]()
    for node in reversed(list(walk(plan))):
        if node in feeding if isinstance(node, Fence | Project) else not isinstance(node, nodes.Repartition):
            feeding.update(child for child in node.inputs if uses[child] == 1 or isinstance(node, Fence))
    return feeding


class _Operators(NodePlanner):
    """Plans a node of any kind, by itself or through the planner of that kind."""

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
            case Fence():
                return inputs[0]
            case nodes.ByRow():
                return _by_row(node, inputs[0], schema, self._row_wise_step(inputs[0], schema))
            case nodes.Concat():
                return Flow(
                    tuple(branch for flow in inputs for branch in flow.branches),
                    (*dict.fromkeys(label for flow in inputs for label in flow.labels), "concat"),
                    sum(flow.estimated_bytes for flow in inputs),
                    may_grow=any(flow.may_grow for flow in inputs),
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
                return await JoinPlanner(self, node).build(*inputs)
            case Limit():
                return await subsets.limit(self, node, *inputs)
            case Sample():
                return subsets.sample(node, *await self._counted(*inputs))
            case Validated():
                return await subsets.validate(self, node, *inputs)
            case AcrossRows():
                return await WindowPlanner(self, node).build(inputs)
        raise AssertionError(f"no way to run {node.operator}")

    async def _read(self, node: Read) -> Flow:
        source, pinned = node.source, self.query.pinned.pins[node.source]

        @making_lasting_objects()
        def cut() -> list[Input]:
            longest = sizes.LONG_SPLIT_BYTES if blocks.is_text(source) else sizes.MAX_SPLIT_BYTES
            if isinstance(source, FileSource):
                source.refuse_losses(pinned, node.predicate)
            pruned = (
                source.scanned_for(node.predicate, self.is_of_0_7)
                if isinstance(source, FileSource)
                else source
            )
            splits = pruned.splits(pinned, longest)
            total = sum(split.bytes for split in splits)
            is_huge = blocks.is_text(source) and total >= sizes.HUGE_INPUT_BYTES
            target = sizes.long_split_bytes(total) if is_huge else sizes.split_bytes(total)
            if self.is_coarse and source.is_columnar:
                target = sizes.columnar_split_bytes(
                    total, len(node.columns or source.schema), len(source.schema)
                )
            elif self.is_coarse and isinstance(source, FileSource) and not source.storage.is_local:
                target = target if self.is_of_0_7 else max(target, sizes.remote_split_bytes(total))
            target = self.choose("split bytes", target)
            if target != longest and not source.fixed_blocks:
                splits = pruned.splits(pinned, target)
            return [Input(split, split.bytes) for split in splits]

        inputs = await asyncio.to_thread(cut)
        total = sum(each.size for each in inputs)
        estimate = total * len(node.schema or ()) // max(len(source.schema), 1)
        if isinstance(source, FileSource) and source.is_columnar:
            middle, names = inputs[len(inputs) // 2].value, list(node.schema or ())
            if share := await asyncio.to_thread(decoded_share, middle, source.storage, names):
                estimate = int(total * share)
        scanned = frozenset(node.columns or source.schema if source.is_columnar else ())
        options = PLAIN_SCAN if self.is_of_0_7 else ScanOptions(decodes_remote=True, skips_unused=True)
        reader = blocks.ReadSplit(source, node.columns, node.predicate, options=options)
        branch = Branch(reader, inputs, is_raw=True, scanned=scanned)
        estimate //= 1 if node.predicate is None else FILTER_GUESS
        return Flow((branch,), (node.operator,), estimate).as_blocks(source.fixed_blocks)

    def _row_wise_step(self, flow: Flow, after: pl.Schema | None) -> Step:
        node, before = self.node, flow.schema
        applied = operation(node)
        awaits_types = node.inputs[0].schema is None
        if awaits_types and isinstance(node, nodes.Computation) and arithmetic.may_wrap(node.computed):
            applied = steps.Operation(node.operator, arithmetic.CheckedOnArrival(cut_loose(node)))
        keys = flow.properties.whole_keys if flow.keep_frames else ()
        if keys is not None:
            if node.operator == "explode":
                return expansion.Expand(applied, expansion.by_list_lengths, keys)
            if may_widen(node):
                return expansion.Expand(applied, expansion.by_any_sample, keys)
            may_add_lists = isinstance(node, nodes.ComputedColumns)
            if expansion.adds_lists(before, after) if before and after else may_add_lists:
                return expansion.Expand(applied, expansion.by_sample, keys)
        return steps.Fused((applied,))

    async def _counted(self, flow: Flow) -> tuple[Flow, list[int]]:
        """The same rows, and how many each partition has."""
        if narrow := self.scan_again(flow, ()):
            counting = narrow.then(None, steps.note_rows)
            stage = await self.run("count", counting, blocks.count_rows, "count")
            rows = [part.rows for output in stage.outputs if output for part in output.parts[:-1]]
        else:
            stored = await self.store_input(0, flow.noting_blocks())
            self.check(stored.schema)
            rows = _rows_by_partition(flow := self.reread(stored))
        return flow, rows

    async def _with_row_index(self, node: nodes.WithRowIndex, flow: Flow) -> Flow:
        flow, rows = await self._counted(flow)
        if node.offset + sum(rows) > 2**32 and pl.get_index_type() == pl.UInt32:
            raise PlanError(
                f"with_row_index: {node.offset + sum(rows):,} rows overflow a UInt32. For numbers from 1, "
                "use pl.col(any_column).is_null().cum_count().cast(pl.Int64)."
            )
        offsets = list(itertools.accumulate(rows, initial=node.offset))
        return flow.then(node.operator, steps.AddRowIndex(node.name, offsets, pl.get_index_type()))

    async def _by_key(
        self, flow: Flow, keys: exchange.Keys, reader_of: Callable[..., Reader], combine: Step | None = None
    ) -> Flow:
        route = exchange.ByHash(self.node.operator, keys)
        return await replace(self.shuffles, combine=combine).by_key(flow, route, reader_of)

    async def _repartition(self, node: nodes.Repartition, flow: Flow) -> Flow:
        read_keys = partial(exchange.ReadKeys, key_limit_bytes=sizes.KEY_BYTES)
        if not node.by:
            stored = await self.store_input(0, flow)
            size = stored.size
            flow = stored.evenly(
                node.partitions or sizes.ceil_div(size, self.partition_bytes("input 0", size))
            ).as_blocks(True)
        elif node.partitions is None:
            flow = await self._by_key(flow, node.by, read_keys)
        else:
            count = self.choose("buckets", min(node.partitions, MAX_KEYED_TASKS))
            route = exchange.ByHash(node.operator, node.by, node.partitions)
            finer = node.partitions if node.partitions > count else None
            reader = partial(read_keys, partitions=finer)
            shuffle = await self.shuffles.into(count, flow, route)
            flow = shuffle.reduce((range(at, at + 1) for at in range(count)), node.by, reader)
        return replace(flow, labels=(node.operator,))

    async def _unique(self, node: nodes.Unique, flow: Flow) -> Flow:
        shrink = operation(node)
        if node.keep == "none":
            shrink = steps.Operation(node.operator, partial(groups.first_and_last, node.subset))
        combine = groups.Combine(node.subset, steps.Fused((shrink,)), steps.Fused(()))
        flow, again = flow.then(None, combine), groups.Recombine(combine)
        flow = await self._by_key(flow, node.subset, groups.ReadCandidates, again)
        return flow.fuse(node.operator, operation(node))

    async def _aggregate(self, node: nodes.Aggregate, flow: Flow) -> Flow:
        schema = flow.schema

        def split(schema: pl.Schema | None) -> tuple[tuple[pl.Expr, ...], aggregates.Halves | None]:
            whole = node.aggregates
            if schema is not None:
                whole = tuple(one for each in whole for one in columns_of(each, schema, node.keys))
                if not isinstance(node, CheckedAggregate):
                    whole = arithmetic.checked(whole, schema, node.keys)
            elif arithmetic.may_wrap(whole):
                return whole, None
            if schema is None and any(map(overflow.needs_types, whole)):
                return whole, None
            whole = aggregates.checked(whole, node.keys, schema)
            return whole, aggregates.split(node.keys, whole, schema, combines_more=True)

        whole, halves = await _in_thread(split, schema)
        if halves is None and schema is None:
            stored = await self.store_input(0, flow)
            self.check(stored.schema)
            flow, (whole, halves) = self.reread(stored), await _in_thread(split, stored.schema)
        elif schema is None and any(map(depends_on_types, node.aggregates)):
            flow = flow.then(None, partial(groups.check_types, node.aggregates))
        again, reader = None, partial(groups.ReadAggregates, expressions=whole)
        if halves is not None:
            partials, shrink = halves.partial, None
            if recombining := aggregates.recombining(partials):
                partials, merges = recombining
                shrink = await self._grouping(node, merges)
                again = groups.Recombine(groups.Combine(node.keys, shrink, steps.Fused(())))
            each_row = _by_group(node, groups.aggregate_each_row, partials)
            combine = groups.Combine(node.keys, await self._grouping(node, partials), each_row)
            flow = flow.then(node.operator, combine)
            if shrink:
                flow = await few_groups.merged_early(self, flow, groups.Accumulate(shrink))
            sums = (await self._grouping(node, halves.merge)).sums
            reader = partial(groups.ReadAggregates, expressions=halves.merge, sums=sums)
        return replace(await self._by_key(flow, node.keys, reader, again), labels=(node.operator,))

    async def _grouping(self, node: nodes.Aggregate, expressions: tuple[pl.Expr, ...]) -> groups.Grouping:
        sums = await _in_thread(Sums.of, node.keys, expressions)
        return groups.Grouping(sums, _by_group(node, steps.aggregate, expressions))

    async def _sort(self, node: nodes.Sort, flow: Flow) -> Flow:
        sort = operation(node)
        if self.limit is not None:
            flow = flow.fuse(
                node.operator, steps.Operation(node.operator, partial(steps.first_rows, sort, self.limit))
            )
        stored = await self.store_input(0, flow)
        self.check(stored.schema)
        if self.choose("in one task", stored.size <= sizes.BLOCK_BYTES // 2):
            return stored.as_one().then(None, sorting.merge_all).fuse(node.operator, sort)
        flow = self.reread(stored)
        return await sorts.by_ranges(self, node, flow, _rows_by_partition(flow), stored.size)


def _call(node: nodes.MapBatches, flow: Flow) -> Flow:
    label, is_whole = function_label(node), flow.keep_frames
    step = steps.CallFunction(label, node.fn, node.declared, is_whole, node.memory)
    return flow.with_whole_blocks(label).then(label, step, may_grow=True)


def _by_row(node: Plan, flow: Flow, after: pl.Schema | None, step: Step) -> Flow:
    before = flow.schema
    estimate = flow.estimated_bytes * len(after) // len(before) if before and after else flow.estimated_bytes
    if isinstance(node, Split):
        estimate = int(estimate * (node.high - node.low))
    if node.operator == "explode" or (before and after and expansion.adds_lists(before, after)):
        flow = flow.as_blocks(False)  # They may grow without bound, so they are cut.
    return flow.then(
        None if isinstance(node, Project) else node.operator,
        step,
        unchanged=(after or ()) if isinstance(node, Project | nodes.Filter | Split) else (),
        estimated_bytes=estimate // FILTER_GUESS if isinstance(node, nodes.Filter) else estimate,
        may_grow=flow.may_grow or node.operator in ("explode", "with_columns", "select"),
        widening=flow.widening * (_mean_width(after) / _mean_width(before) if before and after else 1),
    )


def _mean_width(schema: pl.Schema) -> float:
    """An array counts as the bytes of its items, and any other column as 8."""
    arrays = [dtype for dtype in schema.values() if isinstance(dtype, pl.Array)]
    of_arrays = sum(max(pl.Series([None], dtype=dtype).estimated_size(), 8) for dtype in arrays)
    return (of_arrays + 8 * (len(schema) - len(arrays))) / len(schema)


def _by_group(
    node: nodes.Aggregate, aggregate: Callable[..., pl.LazyFrame], expressions: tuple[pl.Expr, ...]
) -> steps.Fused:
    return steps.Fused((steps.Operation(node.operator, partial(aggregate, node.keys, expressions)),))


def _rows_by_partition(stored: Flow) -> list[int]:
    return [
        sum(ref.rows[1] if ref.rows else ref.part.rows for ref in each.value)
        for each in stored.branches[0].inputs
    ]
