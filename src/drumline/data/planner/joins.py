"""Plans a join: as a bitmap of keys, by broadcasting one side, or by shuffling both."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, partial

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Project, Read, operation
from drumline.data.logical.plan import Plan, walk
from drumline.data.operators import exchange, groups, joins, key_sets, steps
from drumline.data.operators.exchange import BucketRange, Shuffled
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.planner import join_sides, sizes
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks
from drumline.data.planner.node import NodePlanner
from drumline.data.planner.shuffles import total_sizes
from drumline.errors import PlanError

STAGE_BROADCAST_BYTES = 40 * sizes.MIB  # One side of the largest size, and any small ones.
STAGE_LESSER_BYTES = 16 * sizes.MIB  # Of the sides but the largest, since each has an index too.
STAGE_BROADCASTS = 8  # However small its side, a join may hold a frame while later steps work.


@dataclass(frozen=True)
class JoinPlanner:
    """Runs the stages of one join. Every choice goes into the query's record."""

    planner: NodePlanner
    node: nodes.Join

    @cached_property
    def spec(self) -> joins.JoinSpec:
        node = self.node
        return joins.JoinSpec(operation(node), node.how, (node.left_on, node.right_on), node.nulls_equal)

    async def broadcast_early(self, right: Flow) -> None:
        """`build` would begin with a tiny right side, so its stages need not wait for the left one's."""
        planner, is_tiny = self.planner, right.schema is not None and right.estimated_bytes <= sizes.MIB
        if self.node.how in joins.STREAMS[LEFT] and planner.choose("stores early", is_tiny):
            stored = await planner.store_input(RIGHT, right)
            if planner.choose(f"broadcasts {RIGHT}", stored.size <= sizes.BROADCAST_BYTES):
                await planner.broadcast(stored.as_one())

    async def build(self, left: Flow, right: Flow) -> Flow:
        planner, node, spec = self.planner, self.node, self.spec
        sides = join_sides.SideReducer(planner, spec)
        if words := await sides.key_set([left, right]):
            return await self._key_set_join(left, words)
        flows = await sides.reduce([left, right], list(map(keeps_all_rows, node.inputs)))
        for side in planner.choose("order", join_sides.order_to_try(node.how, flows)):
            if not planner.choose(f"measures {side}", _is_worth_measuring(node, flows, side)):
                continue
            stored = await planner.store_input(side, flows[side])
            flows[side] = planner.reread(stored, f"input {side}")
            if planner.choose(f"broadcasts {side}", stored.size <= sizes.BROADCAST_BYTES):
                return await self._broadcast_join(side, stored, flows[1 - side])
        return await self._shuffle_join([_pruned(spec, side, flow) for side, flow in enumerate(flows)])

    async def _key_set_join(self, left: Flow, stored: StoredBlocks) -> Flow:
        merged = stored.as_one().then(None, key_sets.merge_words)
        words, needs = await self.planner.broadcast(merged, "key set")
        in_set = key_sets.KeySetJoin(self.node.left_on[0], self.node.how == "semi", words)
        left = await self._with_room_for(stored.size, left)
        return left.then(self.node.operator, in_set, needs, unchanged=left.schema or ())

    async def _broadcast_join(self, side: int, stored: StoredBlocks, passing: Flow) -> Flow:
        node, spec = self.node, self.spec
        require_schema(stored.schema)
        rows, needs = await self.planner.broadcast(stored.as_one())
        step = joins.BroadcastJoin(spec, side, rows)
        passing = await self._with_room_for(stored.size, passing)
        # A whole table is likely to have a partner for every row.
        if not (node.how in joins.KEEPS_UNMATCHED[1 - side] or keeps_all_rows(node.inputs[side])):
            passing = join_sides.tested_in_scans(passing, step, spec.keys[1 - side])
        # Where both sides have a name, it stays with the left one's column.
        unchanged = set(passing.schema or ()).difference(stored.schema or () if side == LEFT else ())
        return passing.then(node.operator, step, needs, unchanged, may_grow=True)

    async def _with_room_for(self, side_bytes: int, flow: Flow) -> Flow:
        """Ends the flow's stage if its executors could not hold another broadcast side."""
        held = ([*branch.broadcast_sizes, side_bytes] for branch in flow.branches)
        is_full = any(
            sum(each) > min(STAGE_BROADCAST_BYTES, max(each) + STAGE_LESSER_BYTES)
            or len(each) > STAGE_BROADCASTS
            for each in held
        )
        if self.planner.choose("ends stage", is_full):
            return self.planner.reread(await self.planner.store("passing", flow), "passing")
        return flow

    async def _shuffle_join(self, flows: list[Flow]) -> Flow:
        planner, spec = self.planner, self.spec
        sides = {f"side {at}": (flows[at], exchange.ByHash("join", spec.keys[at])) for at in (LEFT, RIGHT)}
        shuffles = await planner.shuffles.by_hash(sides)
        left, right = (
            Shuffled(shuffle.stage.group, require_schema(shuffle.schema or flow.schema), keys)
            for shuffle, flow, keys in zip(shuffles, flows, spec.keys, strict=True)
        )
        planner.check(left.schema, right.schema)
        totals = total_sizes(shuffles)
        inputs = [
            Input(pair, sum(each.size // each.shares for each in pair))
            for run in sizes.runs(totals, planner.partition_bytes("shuffle", sum(totals)))
            for pair in _share_out(spec.how, [shuffle.range_of(run) for shuffle in shuffles])
        ]
        branch = Branch(
            joins.ShuffleJoin(spec, (left, right)), inputs, whole=tuple(s.stage for s in shuffles)
        )
        return Flow((branch,), ("join",), sum(totals), may_grow=True)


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


def _is_worth_measuring(node: nodes.Join, flows: list[Flow], side: int) -> bool:
    """Measuring a side means storing it, which is wasted unless it can then be broadcast."""
    estimate = flows[side].estimated_bytes
    if node.how not in joins.STREAMS[1 - side]:
        return False
    if flows[side].estimated_rows is not None:
        return join_sides.may_pay_to_broadcast(flows[side], flows[1 - side])
    if node.how == "inner" and side == LEFT and estimate > 4 * sizes.BROADCAST_BYTES:
        return False
    if node.how == "inner" and side == RIGHT and _is_much_smaller(flows[LEFT], flows[RIGHT]):
        return False
    return estimate <= 2 * sizes.BROADCAST_BYTES or not keeps_all_rows(node.inputs[side])


def _is_much_smaller(flow: Flow, other: Flow) -> bool:
    return not flow.may_grow and flow.estimated_bytes <= sizes.BROADCAST_BYTES < other.estimated_bytes // 4


def keeps_all_rows(plan: Plan) -> bool:
    """Then it cannot be far smaller than its estimate."""
    return all(
        node.predicate is None
        if isinstance(node, Read)
        else isinstance(node, nodes.Select | nodes.WithColumns | nodes.Concat | Project)
        for node in walk(plan)
    )


def require_schema(schema: pl.Schema | None) -> pl.Schema:
    if schema is None:
        raise PlanError(
            "join: one side's map_batches made no frame at all, so its columns are not known. "
            "Pass schema= to map_batches."
        )
    return schema
