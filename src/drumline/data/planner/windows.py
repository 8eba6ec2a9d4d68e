"""Plans windows, whole-dataset aggregates and as-of joins.

The input is stored once, and only the columns that a window reads are shuffled, with each row's place. The
results go back to the rows by place, so the input's order is kept.
"""

import itertools
import json
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial, reduce
from operator import methodcaller

import msgspec
import numpy as np
import polars as pl

from drumline.data.logical import arithmetic, overflow
from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import column_names
from drumline.data.logical.lowered import CheckedAggregate, Materialized, cut_loose, operation
from drumline.data.logical.plan import Plan, without_rows
from drumline.data.logical.properties import Properties
from drumline.data.logical.selectors import with_all_children
from drumline.data.logical.trees import Tree, from_tree, rewrite, to_tree
from drumline.data.logical.window_functions import Decay, Rows, Running, Span, reach_of, tick_ns
from drumline.data.logical.window_nodes import (
    PLACE,
    AcrossRows,
    GroupWindow,
    JoinAsof,
    OrderedWindow,
    Totals,
    Window,
    call_of,
    is_rolling,
    name_of,
)
from drumline.data.operators import asof, blocks, joins, sorting, steps, windows
from drumline.data.operators.context import Context, Frames, Step
from drumline.data.operators.decays import DecayingMean
from drumline.data.operators.exchange import ByHash, Shuffled
from drumline.data.operators.long_windows import LongCall, LongWindows
from drumline.data.operators.rolling import copies_windows
from drumline.data.planner import sizes, sorts
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks
from drumline.data.planner.joins import keeps_all_rows
from drumline.data.planner.node import NodePlanner
from drumline.data.planner.shuffles import reading
from drumline.data.scheduler.stage import Stage
from drumline.errors import OutOfSpaceError, PlanError

Names = tuple[str, ...]

_RESULT_BYTES = 16  # A guess for each row and result, which only sizes partitions.
_SAMPLED_ROWS = 2**15


@dataclass(frozen=True)
class _Cut:
    """Stored rows, in partitions that each have some."""

    stored: StoredBlocks
    bounds: list[int]  # Row numbers, from 0 to the number of rows.

    @property
    def flow(self) -> Flow:
        return self.stored.between(list(itertools.pairwise(self.bounds)))

    @property
    def numbered(self) -> Flow:
        schema = pl.Schema({PLACE: pl.Int64(), **_schema(self.stored)})
        return self.flow.then(None, steps.AddRowIndex(PLACE, self.bounds, pl.Int64), schema=schema)


@dataclass(frozen=True)
class WindowPlanner:
    """Runs the stages of one node. Its cuts go by stored sizes, and its choices into the query's record."""

    planner: NodePlanner
    node: AcrossRows

    async def build(self, inputs: list[Flow]) -> Flow:
        node, flow = self.node, inputs[0]
        if isinstance(node, Window) and not node.outputs:
            return flow
        if not isinstance(node, Window | Totals):
            return await self._build(inputs)
        keys = (*node.keys, *node.order_by) if isinstance(node, Window) else ()
        if not arithmetic.may_wrap((*keys, *node.expressions)):
            return await self._build(inputs)
        if (schema := flow.schema) is None:
            stored = await self.planner.store("input 0", flow)
            node.output_schema(schema := _schema(stored))
            flow = self.planner.reread(stored)
        if isinstance(node, Totals):
            return await replace(self, node=arithmetic.with_checks(node, schema))._build([flow])
        window, results = arithmetic.window_with_checks(node, schema)
        flow = await replace(self, node=window)._build([flow])
        return flow.fuse(None, steps.Operation(node.operator, methodcaller("select", results)))

    async def _build(self, inputs: list[Flow]) -> Flow:
        node, flow = self.node, inputs[0]
        if isinstance(node, Totals) and flow.schema is not None:
            return await self._totals(node, flow)
        if isinstance(node, GroupWindow) and flow.schema is not None:
            used = _read_by([*node.keys, *node.order_by, *node.expressions], flow)
            if operands := self.planner.scan_again(flow, used):
                return await self._group_window(node, flow, operands)
        if isinstance(node, JoinAsof):
            return await self._join_asof(node, *inputs)
        stored = await self.planner.store("input 0", flow)
        node.output_schema(_schema(stored))  # Checks what had to wait for a function's columns.
        is_greedy = (
            isinstance(node, OrderedWindow) and stored.rows and any(map(copies_windows, node.expressions))
        )
        if self.planner.choose("in one task", stored.size <= sizes.BLOCK_BYTES // 2 and not is_greedy):
            assert isinstance(node, Window | Totals)
            alone = cut_loose(node)
            object.__setattr__(alone, "expressions", self._checked(node.expressions, _schema(stored)))
            return stored.as_one().then(None, sorting.merge_all).fuse(node.operator, operation(alone))
        if isinstance(node, OrderedWindow):
            return await self._ordered_window(node, stored)
        flow = self.planner.reread(stored)
        if isinstance(node, GroupWindow):
            return await self._group_window(node, flow, flow)
        assert isinstance(node, Totals)
        return await self._totals(node, flow)

    # Shared steps.

    def _checked(self, calls: Sequence[pl.Expr], schema: pl.Schema) -> tuple[pl.Expr, ...]:
        """So that no count or sum wraps round. A `group_by` does this for itself."""
        if not any(map(overflow.has_totals, calls)):
            return tuple(calls)
        if isinstance(self.node, OrderedWindow):  # Its calls may read earlier ones.
            schema = reduce(pl.LazyFrame.with_columns, calls, without_rows(schema)).collect_schema()
        return tuple((_checked_within if is_rolling(e) else overflow.checked)(e, schema) for e in calls)

    async def _run(self, role: str, node: Plan, *flows: Flow) -> Flow:
        """Plans an ordinary node as a part of this one."""
        flow = await self.planner.part(role, node).build(list(flows), node.schema)
        return replace(flow, schema=node.schema, properties=Properties())

    async def _sorted(self, flow: Flow, keys: Sequence[str], window: Window | None = None) -> Flow:
        by, descending, nulls_last = tuple(keys), (False,) * len(keys), (False,) * len(keys)
        if window is not None:
            by += tuple(window.named_order)
            descending, nulls_last = descending + window.descending, nulls_last + window.nulls_last
        if not by:
            return flow
        return await self._run(
            "sort", windows.SortKeyByKey((_source(flow),), by, descending, nulls_last), flow
        )

    def _cut(self, role: str, stored: StoredBlocks, added_row_bytes: int) -> _Cut:
        """At the ends of blocks, and within those that the added columns would make too large."""
        heights = [ref.part.rows for ref in stored.refs]
        weights = [ref.part.size + ref.part.rows * added_row_bytes for ref in stored.refs]
        least = self.planner.choose(f"{role}.partition bytes", sizes.partition_bytes(sum(weights), True))
        most = self.planner.choose(f"{role}.frame bytes", max(2 * sizes.BLOCK_BYTES, least))
        bounds = [0]
        for run in sizes.runs(weights, least):
            start, rows = bounds[-1], sum(heights[run.start : run.stop])
            count = min(sizes.ceil_div(sum(weights[run.start : run.stop]), most), rows)
            bounds += [start + rows * (at + 1) // count for at in range(count)]
        return _Cut(stored, bounds)

    async def _with_results(self, rows: _Cut, results: Flow) -> Flow:
        """`results` has one row for each place, in any order."""
        [own] = rows.flow.branches
        route = partial(windows.by_place, np.array(rows.bounds[:-1]))
        shuffle = await self.planner.shuffles.into(len(own.inputs), results, route)
        assert shuffle.schema is not None
        ranges = (shuffle.range_of(range(at, at + 1)) for at in range(len(own.inputs)))
        inputs = [
            reading((each.value, wanted), each.size + wanted.size, [shuffle], [wanted])._replace(
                tasks=each.tasks
            )
            for each, wanted in zip(own.inputs, ranges, strict=True)
        ]
        reader = partial(
            windows.read_with_results, own.reader, Shuffled(shuffle.stage.group, shuffle.schema, None)
        )
        branch = Branch(reader, inputs, whole=(shuffle.stage,))
        return Flow((branch,), (self.node.operator,), rows.stored.size + shuffle.size)

    async def _summary(
        self, role: str, flow: Flow, of_partition: Step, of_all: Step
    ) -> tuple[blocks.Broadcast, Stage | None]:
        """Broadcasts what one task makes of a few rows from each partition."""
        stored = await self.planner.store(f"{role} ends", flow.then("ends", of_partition, schema=None))
        return await self.planner.broadcast(stored.as_one().then(None, of_all), role)

    # Aggregates.

    async def _aggregated(self, flow: Flow, expressions: tuple[pl.Expr, ...], window: Window | None) -> Flow:
        keys = (window and window.named_keys) or {steps.ALL_ROWS: pl.lit(True)}
        names = _read_by(expressions, flow)
        flow = _with_columns(flow, keys | (window.named_order if window else {}))
        flow = _select(flow, [*keys, *(window.named_order if window else ()), *names])
        flow = await self._sorted(flow, (), window)
        return await self._run(
            "aggregate", CheckedAggregate((_source(flow),), tuple(keys), expressions), flow
        )

    async def _totals(self, node: Totals, flow: Flow) -> Flow:
        stored = await self.planner.store("totals", await self._aggregated(flow, node.expressions, None))
        if stored.rows:
            return _select(stored.as_one(), list(map(name_of, node.expressions)))
        of_nothing = steps.collect(node.apply(pl.LazyFrame(schema=flow.schema)))
        return stored.as_one().then(node.operator, partial(_instead, of_nothing))

    async def _group_window(self, node: GroupWindow, flow: Flow, operands: Flow) -> Flow:
        if await self._has_many_small_groups(node, operands):
            return await self._over_whole_keys(node, flow)
        groups = await self.planner.store("groups", await self._aggregated(operands, node.expressions, node))
        if not groups.rows:
            return flow.fuse(node.operator, operation(node))
        keys, is_small = tuple(node.named_keys), groups.size <= sizes.BROADCAST_BYTES
        if not keys:
            row, needs = await self.planner.broadcast(groups.as_one())
            return flow.then(node.operator, partial(windows.add_constants, row, node.outputs), needs)
        if self.planner.choose("broadcasts", is_small):
            held, needs = await self.planner.broadcast(groups.as_one())
            keyed = _with_columns(flow, node.named_keys)
            join = _left_join(keyed, groups.as_one(), keys)
            spec = joins.JoinSpec(operation(join), "left", (keys, keys), True)
            joined = keyed.then(
                node.operator, joins.BroadcastJoin(spec, joins.RIGHT, held), needs, schema=join.schema
            )
            return _select(joined, [*_schema(flow), *node.outputs])
        stored = await self.planner.store("input 0", flow)
        rows = self._cut("input", stored, groups.size // groups.rows)
        places = _select(_with_columns(rows.numbered, node.named_keys), [PLACE, *keys])
        values = self.planner.reread(groups, "groups")
        joined = await self._run("join", _left_join(places, values, keys), places, values)
        return await self._with_results(rows, _select(joined, [PLACE, *node.outputs]))

    async def _has_many_small_groups(self, node: GroupWindow, operands: Flow) -> bool:
        """Whether aggregating first would hardly shrink the rows. Two partitions' first keys decide."""
        schema = node.output_schema(_schema(operands))
        assert schema is not None
        are_narrow = all(schema[name].is_numeric() or schema[name].is_temporal() for name in node.outputs)
        [branch, *others] = operands.branches
        may_sample = bool(node.keys) and are_narrow and not (node.order_by or others or branch.steps)
        is_large = operands.estimated_bytes > sizes.BROADCAST_BYTES
        if not self.planner.choose("samples keys", may_sample and is_large):
            return False
        two = replace(branch, inputs=branch.inputs[:: sizes.ceil_div(len(branch.inputs), 2)])
        sample = replace(operands, branches=(two,)).then(None, partial(steps.limit, _SAMPLED_ROWS))
        keys = _select(_with_columns(sample, node.named_keys), tuple(node.named_keys))
        stored = await self.planner.store("key sample", keys)
        stage = await self.planner.run("key repeats", stored.as_one(), windows.count_repeats, "sample")
        repeats = stage.rows
        groups = stored.rows**2 // (2 * repeats + 1)  # As in the birthday problem.
        is_too_large = groups * _RESULT_BYTES * len(node.outputs) > sizes.BROADCAST_BYTES
        return self.planner.choose("has many groups", 2 * repeats < stored.rows and is_too_large)

    async def _over_whole_keys(self, node: GroupWindow, flow: Flow) -> Flow:
        stored = await self.planner.store("input 0", flow)
        rows, keys = self._cut("input", stored, _RESULT_BYTES * len(node.outputs)), tuple(node.named_keys)
        operands = _with_columns(rows.numbered, node.named_keys)
        operands = _select(operands, [PLACE, *keys, *_read_by(node.expressions, operands)])
        planner = self.planner.part("keys", node)
        expressions = self._checked(node.expressions, _schema(operands))
        reader = partial(windows.ReadOverKeys, expressions=expressions, outputs=node.outputs)
        results = await planner.shuffles.by_key(operands, ByHash(node.operator, keys), reader)
        return await self._with_results(rows, results)

    # Functions that go along a key's rows.

    async def _ordered_window(self, node: OrderedWindow, stored: StoredBlocks) -> Flow:
        rows = self._cut("input", stored, _RESULT_BYTES * len(node.outputs))
        keys, flow, rounds = tuple(node.named_keys), rows.flow, _rounds(node.expressions)
        if (needs_sort := bool(node.keys or node.order_by)) and await self._is_in_order(node, rows):
            needs_sort, keys = False, tuple(map(name_of, node.keys))
        elif needs_sort:
            keys, flow = await self._sorted_operands(node, rows)
        for at, calls in enumerate(rounds):
            role = f"round {at}"
            if needs_sort and not self.planner.is_of_0_7:
                wanted = {PLACE, *keys, *node.outputs, *_read_by([*itertools.chain(*rounds[at:])], flow)}
                flow = _select(flow, [name for name in _schema(flow) if name in wanted])
            if at or needs_sort:
                stored = await self.planner.store(role, flow)
            flow = await self._round(role, self._cut(role, stored, _RESULT_BYTES * len(calls)), keys, calls)
        if needs_sort:
            return await self._with_results(rows, _select(flow, [PLACE, *node.outputs]))
        return _select(flow, [*_schema(rows.stored), *node.outputs])

    async def _is_in_order(self, node: OrderedWindow, rows: _Cut) -> bool:
        """Whether the keys and the order are plain columns by which the rows ascend, so none need move."""
        by = tuple(name_of(each) if each.meta.is_column() else "" for each in (*node.keys, *node.order_by))
        is_plain = all(name.isidentifier() and windows.is_plain(_schema(rows.stored)[name]) for name in by)
        if self.planner.is_of_0_7 or not is_plain or any(node.descending) or len(set(by)) < len(by):
            return False
        for role, some in ("first rows", replace(rows, bounds=rows.bounds[:2])), ("all rows", rows):
            ends = await self.planner.store(role, some.flow.then("ends", partial(windows.ends_in_order, by)))
            if ends.rows < 2 * (len(some.bounds) - 1):
                return False
        joined = ends.as_one().then(None, partial(windows.ends_in_order, by))
        return bool((await self.planner.store("all ends", joined)).rows)

    async def _sorted_operands(self, node: OrderedWindow, rows: _Cut) -> tuple[Names, Flow]:
        """The names of the keys, and each row's place with the columns that the window reads."""
        named, read = node.named_keys | node.named_order, _read_by(node.expressions, rows.flow)
        if self.planner.is_of_0_7:
            flow = _select(_with_columns(rows.numbered, named), [PLACE, *named, *read])
            return tuple(node.named_keys), await self._sorted(flow, tuple(node.named_keys), node)
        by: dict[str, pl.Expr] = {}
        for name, key in named.items():  # A key that is also an operand is shuffled once.
            own = name_of(key) if key.meta.is_column() else ""
            by[own if own.isidentifier() and own not in by else name] = key
        flow = _select(_with_columns(rows.numbered, by), [*dict.fromkeys([PLACE, *by, *read])])
        plain = (False,) * len(node.keys)
        sort = windows.SortKeyByKey(
            (_source(flow),), tuple(by), plain + node.descending, plain + node.nulls_last
        )
        heights = np.diff(rows.bounds).tolist()
        size = _likely_bytes(_schema(flow), rows.stored)
        ranges = await sorts.by_ranges(self.planner.part("sort", sort), sort, flow, heights, size)
        return tuple(by)[: len(node.keys)], replace(ranges, schema=flow.schema)

    async def _round(self, role: str, rows: _Cut, keys: Names, calls: list[pl.Expr]) -> Flow:
        typed = without_rows(_schema(rows.stored))
        for call in calls:
            typed = typed.with_columns(call)
        schema, overlapping, decays = typed.collect_schema(), list[pl.Expr](), list[pl.Expr]()
        running: dict[bool, dict[str, tuple[Running, pl.Expr]]] = defaultdict(dict)
        finishing: list[pl.Expr] = []
        for call in calls:
            if not isinstance(reach := call_of(call)[0], Running):
                (decays if isinstance(reach, Decay) else overlapping).append(call)
                continue
            parts, finish = _running_parts(self._checked([call], schema)[0], call)
            finishing += finish
            for part in parts:
                reach, operands = call_of(part)
                assert isinstance(reach, Running)
                [dtype] = typed.select(part).collect_schema().dtypes()
                running[reach.reverse][name_of(part)] = reach, operands[0].cast(dtype)
        flow = await self._overlapped(role, rows, keys, overlapping) if overlapping else rows.flow
        for reverse, named in running.items():
            run = windows.RunningCalls(keys, reverse, named)
            name = f"{role} {'backward' if reverse else 'forward'}"
            states, needs = await self._summary(name, rows.flow, run.last_states, run.accumulate)
            flow = flow.then(self.node.operator, partial(run.resume, states), needs)
        for at, call in enumerate(decays):
            mean = DecayingMean.of(keys, call, typed, rows.bounds)
            pasts, needs = await self._summary(f"{role} mean {at}", rows.flow, mean.ends, mean.accumulate)
            flow = flow.then(self.node.operator, partial(mean.resume, pasts), needs)
        if finishing:
            flow = flow.fuse(None, steps.Operation(self.node.operator, partial(_finish, finishing, schema)))
        return replace(flow, schema=schema)

    async def _overlapped(self, role: str, rows: _Cut, keys: Names, calls: list[pl.Expr]) -> Flow:
        stored, own, span = rows.stored, list(itertools.pairwise(rows.bounds)), _span(calls, rows.flow)
        if span is None:
            reach = _reach_in_rows(calls)
            around = [(max(a - reach.before, 0), min(b + reach.after, stored.rows)) for a, b in own]
        else:
            ends = await self.planner.store(f"{role} ends", rows.flow.then("ends", windows.first_and_last))
            sink = partial(span.note_neighbours, keys)
            stage = await self.planner.run(f"{role} overlap", ends.as_one(), sink, "overlap")
            runs = msgspec.msgpack.decode(stage.parts[0].layout)
            is_long = any(start < at - 1 or stop > at + 2 for at, (start, stop) in enumerate(runs))
            if is_long and not self.planner.is_of_0_7:
                found = [LongCall.of(call, without_rows(_schema(stored))) for call in calls]
                if long := [each for each in found if each]:
                    others = [call for call, each in zip(calls, found, strict=True) if not each]
                    flow = await self._overlapped(f"{role} rest", rows, keys, others) if others else rows.flow
                    return await self._long(role, rows, LongWindows(keys, long), flow)
            around = [(rows.bounds[start], rows.bounds[stop]) for start, stop in runs]
        before = stored.between([(wide[0], mine[0]) for wide, mine in zip(around, own, strict=True)])
        after = stored.between([(mine[1], wide[1]) for wide, mine in zip(around, own, strict=True)])
        inputs = []
        for parts in zip(*(flow.branches[0].inputs for flow in (before, rows.flow, after)), strict=True):
            _check_overlap(parts[0].size + parts[2].size)
            tasks = [task for part in parts for task in part.tasks]
            inputs.append(Input([part.value for part in parts], parts[1].size, tasks))
        calls = [self._checked([e], _schema(stored))[0] if is_rolling(e) else e for e in calls]
        reader = partial(windows.read_with_overlap, before.branches[0].reader, keys, tuple(calls), span)
        return Flow((Branch(reader, inputs),), (self.node.operator,), stored.size)

    async def _long(self, role: str, rows: _Cut, calls: LongWindows, flow: Flow) -> Flow:
        index, needs = await self._summary(f"{role} long", rows.flow, calls.pieces, calls.index)
        assert needs is not None
        noted = msgspec.msgpack.decode(needs.parts[0].layout)
        places = {
            number: (rows.bounds[partition] + offset, rows.bounds[partition] + offset + height)
            for each in noted.values()
            for number, partition, offset, height in each
        }
        [edges], [own], inputs = rows.stored.between([*places.values()]).branches, flow.branches, []
        pieces = dict(zip(places, edges.inputs, strict=False))
        for at, each in enumerate(own.inputs):
            wanted = {number: pieces[number] for number, *_ in noted.get(at, ())}
            refs = {number: piece.value for number, piece in wanted.items()}
            tasks = [task for part in (each, *wanted.values()) for task in part.tasks]
            inputs.append(Input((each.value, refs), each.size, tasks))
        reader = partial(calls.read, own.reader, edges.reader, index)
        return Flow((Branch(reader, inputs, whole=(needs,)),), (self.node.operator,), rows.stored.size)

    # As-of joins.

    async def _join_asof(self, node: JoinAsof, left: Flow, right: Flow) -> Flow:
        planner = self.planner
        if left.schema is None or planner.is_of_0_7:
            left = planner.reread(await planner.store("input 0", left))
        may_be_small = right.estimated_bytes <= sizes.BROADCAST_BYTES or not keeps_all_rows(node.inputs[1])
        if right.schema is None or planner.choose("measures", may_be_small and not planner.is_of_0_7):
            right = planner.reread(await planner.store("input 1", right), "input 1")
        schema = node.output_schema(_schema(left), _schema(right))
        assert schema is not None
        added = {name: dtype for name, dtype in schema.items() if name not in _schema(left)}
        nulls = {name: pl.lit(None, dtype) for name, dtype in added.items()}
        if not added:
            return _with_columns(left, nulls)
        keys = (*node.right_by, node.right_on)
        types = _schema(left)[node.left_on], _schema(right)[node.right_on]
        times = [pl.DataFrame(schema={"": each}) for each in types]
        [time_type] = pl.concat(times, how="vertical_relaxed").dtypes
        typed = {node.right_on: pl.col(node.right_on).cast(time_type)}
        left_keys = {}
        for name, key in zip(node.left_by, node.right_by, strict=True):
            left_keys[name] = same = pl.col(name).cast(_schema(right)[key])
            if (dtype := _schema(left)[name]) != _schema(right)[
                key
            ]:  # A key that the cast rounds has no match.
                left_keys[name] = pl.when(same.cast(dtype) == pl.col(name)).then(same)
        left_keys[node.left_on] = pl.col(node.left_on).cast(time_type)
        join = asof.AsofJoin(
            steps.Operation(node.operator, cut_loose(node).of_sorted), keys, left_keys, added
        )
        # It grows by two times for each row.
        is_small = right.stored is not None and right.stored.size <= sizes.BROADCAST_BYTES // 2
        if planner.choose("broadcasts", is_small and not planner.is_of_0_7) and right.stored:
            in_order = _with_columns(right.stored.as_one(), typed).then(None, join.sort_whole_side)
            side, needs = await planner.broadcast(in_order)
            left = await planner.with_room_for(2 * right.stored.size, left)
            estimate = left.estimated_bytes * len(schema) // len(_schema(left))
            step = partial(join.match_whole_side, side)
            return left.then(node.operator, step, needs, estimated_bytes=estimate, may_grow=True)
        if not (stored := await planner.store("input 0", left)).rows:
            return _with_columns(planner.reread(stored), nulls)
        rows = self._cut("input", stored, _RESULT_BYTES * len(added))
        return await self._sort_both(node, join, rows, _with_columns(right, typed))

    async def _sort_both(self, node: JoinAsof, join: asof.AsofJoin, rows: _Cut, right: Flow) -> Flow:
        keys = join.keys
        as_right = {name: pl.lit(None, dtype).alias(name) for name, dtype in _schema(right).items()}
        as_right |= {key: each.alias(key) for key, each in zip(keys, join.left_keys.values(), strict=True)}
        candidates = right.then(None, steps.DropNullKeys(keys))
        sides = [
            _select(rows.numbered, [PLACE, *as_right.values()]),
            _select(candidates, [pl.lit(None, pl.Int64).alias(PLACE), *_schema(right)]),
        ]
        both = await self._run("concat", nodes.Concat(tuple(map(_source, sides))), *sides)
        stored = await self.planner.store("sorted", await self._sorted(both, keys))
        flow = self._cut("sorted", stored, 0).flow
        outer, needs = await self._summary("outer rows", flow, join.outer_rows, join.merge_outer_rows)
        return await self._with_results(rows, flow.then(node.operator, partial(join.match, outer), needs))


def _rounds(calls: Sequence[pl.Expr]) -> list[list[pl.Expr]]:
    """Groups calls into passes over stored rows. Only `Rows` calls share one with their operands."""
    rounds: list[list[pl.Expr]] = []
    round_of: dict[str, int] = {}
    kinds = {name_of(call): type(call_of(call)[0]) for call in calls}
    for call in calls:
        kind, read = kinds[name_of(call)], [name for name in call.meta.root_names() if name in kinds]
        at = max((round_of[name] + (not kind is kinds[name] is Rows) for name in read), default=0)
        while at < len(rounds) and {kind, *(kinds[name_of(each)] for each in rounds[at])} >= {Rows, Span}:
            at += 1
        if at == len(rounds):
            rounds.append([])
        rounds[at].append(call)
        round_of[name_of(call)] = at
    return rounds


def _running_parts(checked: pl.Expr, call: pl.Expr) -> tuple[list[pl.Expr], list[pl.Expr]]:
    """The running sums that a checked call is made of, and what is then done with them row by row."""
    if checked is call:
        return [call], []
    names: dict[str, str] = {}

    def as_column(node: Tree) -> Tree:
        if reach_of(node) is None:
            return node
        return {"Column": names.setdefault(json.dumps(node), f"{name_of(call)}_{len(names)}")}

    finish = from_tree(rewrite(to_tree(checked), as_column))
    return [from_tree(json.loads(text)).alias(name) for text, name in names.items()], [finish]


def _checked_within(call: pl.Expr, schema: pl.Schema) -> pl.Expr:
    def checked(function: Tree) -> Tree:
        return to_tree(overflow.checked(from_tree(function), schema))

    return from_tree(with_all_children(to_tree(call)["Alias"][0], checked)).alias(name_of(call))


def _finish(expressions: list[pl.Expr], schema: pl.Schema, rows: pl.LazyFrame) -> pl.LazyFrame:
    return steps.select_names(schema.names(), rows.with_columns(expressions))


def _reach_in_rows(calls: Sequence[pl.Expr]) -> Rows:
    totals: dict[str, Rows] = {}

    def widest(reaches: Sequence[Rows]) -> Rows:
        return Rows(max([0, *(r.before for r in reaches)]), max([0, *(r.after for r in reaches)]))

    for call in calls:
        own, inner = call_of(call)[0], widest([totals[n] for n in call.meta.root_names() if n in totals])
        assert isinstance(own, Rows)
        totals[name_of(call)] = Rows(own.before + inner.before, own.after + inner.after)
    return widest(list(totals.values()))


def _span(calls: Sequence[pl.Expr], flow: Flow) -> windows.TimeSpan | None:
    """None if the round's calls count rows. Otherwise they all use the time that the rows are sorted by."""
    found = list(map(call_of, calls))
    if not (spans := [reach for reach, _ in found if isinstance(reach, Span)]):
        return None
    [dtype] = without_rows(_schema(flow)).select(time := found[0][1][-1]).collect_schema().dtypes()
    longest = max(each.length for each in spans), max(each.ahead for each in spans)
    return windows.TimeSpan(time.to_physical(), *(sizes.ceil_div(each, tick_ns(dtype)) for each in longest))


def _likely_bytes(schema: pl.Schema, stored: StoredBlocks) -> int:
    """Of these columns for the stored rows, whose texts and lists are taken to be of one size."""

    def sizes_of(schema: pl.Schema) -> tuple[int, int]:
        fixed = {name: dtype for name, dtype in schema.items() if dtype.is_numeric() or dtype.is_temporal()}
        row_bytes = int(pl.DataFrame(schema=fixed).clear(64).estimated_size()) // 64
        return stored.rows * row_bytes, len(schema) - len(fixed)

    (fixed, others), (all_fixed, all_others) = sizes_of(schema), sizes_of(_schema(stored))
    return fixed + others * max((stored.size - all_fixed) // max(all_others, 1), 8 * stored.rows)


def _check_overlap(size: int) -> None:
    if size > sizes.KEY_BYTES:
        raise OutOfSpaceError(
            f"over: one row's window reaches across {size / sizes.MIB:,.0f} MiB of rows, and at most "
            f"{sizes.KEY_BYTES // sizes.MIB} MiB are held. Use a shorter window, or aggregate to coarser "
            "times with group_by first."
        )


def _schema(rows: Flow | StoredBlocks) -> pl.Schema:
    if rows.schema is None:
        raise PlanError(
            "map_batches made no frame at all, so the columns of a window or as-of join are not known. "
            "Pass schema= to map_batches."
        )
    return rows.schema


def _source(flow: Flow) -> Plan:
    """Stands for the flow as the input of a node."""
    return Materialized((), _schema(flow), "", None)


def _left_join(left: Flow, right: Flow, keys: Names) -> nodes.Join:
    return nodes.Join((_source(left), _source(right)), keys, keys, "left", nulls_equal=True)


def _read_by(expressions: Sequence[pl.Expr], flow: Flow) -> Names:
    names = column_names(expressions)
    return tuple(name for name in _schema(flow) if names is None or name in names)


def _then(flow: Flow, node: Plan) -> Flow:
    estimate = flow.estimated_bytes * len(node.schema or ()) // len(_schema(flow))
    return flow.fuse(
        None, operation(node), schema=node.schema, estimated_bytes=estimate, properties=Properties()
    )


def _select(flow: Flow, columns: Sequence[str | pl.Expr]) -> Flow:
    expressions = tuple(pl.selectors.by_name(each) if isinstance(each, str) else each for each in columns)
    return _then(flow, nodes.Select((_source(flow),), expressions))


def _with_columns(flow: Flow, named: dict[str, pl.Expr]) -> Flow:
    return _then(flow, nodes.WithColumns((_source(flow),), tuple(e.alias(name) for name, e in named.items())))


def _instead(frame: pl.DataFrame, context: Context, frames: Frames) -> Frames:
    yield frame
