"""Plans a join: as a bitmap of keys, by broadcasting one side, or by shuffling both."""

import itertools
from dataclasses import dataclass, replace
from functools import cached_property, partial

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Project, Read, operation
from drumline.data.logical.plan import Plan, walk
from drumline.data.operators import blocks, exchange, groups, joins, key_sets, skewed_joins, steps
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.planner import join_sides, sizes
from drumline.data.planner.flow import Flow, StoredBlocks, schema_of
from drumline.data.planner.node import NodePlanner, as_broadcast
from drumline.data.planner.shuffle_joins import require_schema, shuffle_join
from drumline.data.scheduler.stage import Stage

HOT_REPEATS = 64  # With fewer rows for each key, a broadcast side never has the other's pairs counted.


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
        """`build` would likely begin with a tiny right side, so its stages need not wait for the left's."""
        left_has_stages = not all(
            isinstance(node, Read | nodes.ByRow) for node in walk(self.node.inputs[LEFT])
        )
        limit = join_sides.TINY_BYTES if left_has_stages else sizes.MIB
        is_tiny = right.schema is not None and right.estimated_bytes <= limit
        if self.node.how in joins.STREAMS[LEFT] and self.planner.choose("stores early", is_tiny):
            stored = await self._measure(RIGHT, right)
            if self._broadcasts(RIGHT, stored):
                await self._broadcast(stored, RIGHT)

    async def build(self, left: Flow, right: Flow) -> Flow:
        planner, node, spec = self.planner, self.node, self.spec
        sides = join_sides.SideReducer(planner, spec)
        if words := await sides.key_set([left, right]):
            return await self._key_set_join(left, words)
        flows = await sides.reduce([left, right], list(map(keeps_all_rows, node.inputs)))
        for side in planner.choose("order", join_sides.order_to_try(node.how, flows)):
            if not planner.choose(f"measures {side}", _is_worth_measuring(node, flows, side)):
                continue
            stored = await self._measure(side, flows[side])
            if self._broadcasts(side, stored):
                return await self._broadcast_join(side, stored, flows[1 - side])
            flows[side] = planner.reread(stored, f"input {side}")
        return await self._shuffle_join(flows)

    async def _measure(self, side: int, flow: Flow) -> StoredBlocks:
        """Stores the side. If one task makes it and it is as tiny as expected, that is its broadcast too."""
        is_tiny = flow.partitions == 1 and flow.estimated_bytes <= sizes.MIB and not flow.stored
        may_run_twice = bool(flow.schema) and all(map(join_sides.can_be_sampled, flow.branches))
        if self.planner.choose(f"writes {side} whole", is_tiny and may_run_twice):
            limit = self.planner.choose("whole bytes", min(sizes.BLOCK_BYTES, sizes.BROADCAST_BYTES))
            whole = self._noting_repeats(flow.then(None, partial(steps.all_or_none, limit)), side)
            stage = await self.planner.run(f"whole {side}", whole, blocks.write_whole, "broadcast")
            if schema := schema_of(stage):
                return StoredBlocks(stage, schema, keep_frames=False)
        return await self.planner.store_input(side, flow)

    def _broadcasts(self, side: int, stored: StoredBlocks) -> bool:
        fits = stored.size <= sizes.BROADCAST_BYTES
        return stored.stage.is_broadcast or self.planner.choose(f"broadcasts {side}", fits)

    def _noting_repeats(self, flow: Flow, side: int) -> Flow:
        return flow.then(None, skewed_joins.NoteRepeats(self.spec.keys[side], self.spec.nulls_equal))

    async def _broadcast(self, stored: StoredBlocks, side: int) -> tuple[blocks.Broadcast, Stage | None]:
        if stored.stage.is_broadcast:
            return as_broadcast(stored.stage)
        require_schema(stored.schema)
        return await self.planner.broadcast(self._noting_repeats(stored.as_one(), side), f"broadcast {side}")

    async def _shuffle_join(self, flows: list[Flow]) -> Flow:
        flows = [_for_shuffle(self.spec, side, flow) for side, flow in enumerate(flows)]
        if self.node.how == "full":
            # Small sides then get many buckets too, among which a hot key's stands out.
            flows = [replace(flow, may_grow=True) for flow in flows]
        return await shuffle_join(self.planner, self.spec, flows)

    async def _key_set_join(self, left: Flow, stored: StoredBlocks) -> Flow:
        merged = stored.as_one().then(None, key_sets.merge_words)
        words, needs = await self.planner.broadcast(merged, "key set")
        in_set = key_sets.KeySetJoin(self.node.left_on[0], self.node.how == "semi", words)
        left = await self.planner.with_room_for(stored.size, left)
        return left.then(self.node.operator, in_set, needs, unchanged=left.schema or ())

    async def _broadcast_join(self, side: int, stored: StoredBlocks, passing: Flow) -> Flow:
        node, spec = self.node, self.spec
        rows, needs = await self._broadcast(stored, side)
        step = joins.BroadcastJoin(spec, side, rows)
        passing = await self.planner.with_room_for(stored.size, passing)
        if passing.stored and self.planner.is_coarse and not passing.branches[0].is_by_task:
            # Each executor that takes part indexes the whole side, so it should have as much to pass.
            least = sizes.partition_bytes(passing.stored.size, is_coarse=True)
            wanted = self.planner.choose(
                "passing bytes", max(least, min(stored.size // 2, sizes.BLOCK_BYTES))
            )
            passing = replace(passing, branches=passing.stored.flow(wanted).branches)
        # A whole table is likely to have a partner for every row.
        if not (node.how in joins.KEEPS_UNMATCHED[1 - side] or keeps_all_rows(node.inputs[side])):
            passing = join_sides.tested_in_scans(passing, step, spec.keys[1 - side])
        if self.planner.choose("multiplies", spec.makes_pairs and _may_multiply(needs, stored, passing)):
            passing = await self._cut_by_pairs(passing, step, needs)
            # Keys of the wrong type would all have been dropped, and never reach the join.
            self.planner.check(*(stored.schema if at == side else passing.schema for at in joins.SIDES))
        left = stored.schema if side == LEFT else passing.schema
        # A key that is merged into the other side's may leave its name to another column.
        unchanged = {name for name in passing.schema or () if node.output_name(1 - side, name, left) == name}
        unchanged.difference_update(left or () if side == LEFT else ())
        return passing.then(node.operator, step, needs, unchanged, may_grow=True)

    async def _cut_by_pairs(self, passing: Flow, join: joins.BroadcastJoin, needs: Stage | None) -> Flow:
        """The same rows in the same order, in partitions that each make a task's worth of pairs at most."""
        planner = self.planner
        if self.node.how not in joins.KEEPS_UNMATCHED[1 - join.side]:
            passing = passing.then(None, skewed_joins.DropUnmatched(join), needs)
        stored = await planner.store("to cut", passing)
        note = skewed_joins.NoteCuts(join, planner.choose("pair bytes", sizes.PAIR_BYTES))
        counting = planner.reread(stored, "to cut").then(None, note, needs)
        stage = await planner.run("cuts", counting, blocks.count_rows, "count pairs")
        notes = (part.layout for part in stage.parts)
        ends = itertools.accumulate((int(rows) for note in notes for rows in note.split()), initial=0)
        return stored.between(list(itertools.pairwise(ends)))


def _for_shuffle(spec: joins.JoinSpec, side: int, flow: Flow) -> Flow:
    """Leaves a key that makes no pairs large on one side at most, so that several tasks can share it."""
    keys = spec.keys[side]
    if not spec.nulls_equal and spec.how not in joins.KEEPS_UNMATCHED[side]:
        flow = flow.then(None, steps.DropNullKeys(keys))
    if not spec.nulls_equal and spec.how == "full":
        flow = flow.then(None, exchange.SaltNullKeys(keys))
    if side == RIGHT and not spec.makes_pairs:
        distinct = partial(pl.LazyFrame.unique, subset=keys, keep="first", maintain_order=True)
        shrink = steps.Fused((steps.Operation("join", distinct),))
        flow = flow.then(None, groups.Combine(keys, shrink, steps.Fused(())))
    return flow


def _may_multiply(broadcast: Stage | None, held: StoredBlocks, passing: Flow) -> bool:
    """Whether one partition could make so many pairs that they outweigh storing all of the passing side."""
    output = broadcast.outputs[0] if broadcast else None
    repeats = int(output.parts[0].layout) if output else 0
    if repeats < max(HOT_REPEATS, passing.partitions):
        return False
    rows = passing.estimated_rows or passing.estimated_bytes // (8 * len(passing.schema or ()) or 8)
    return repeats * (passing.estimated_bytes + rows * held.size // held.rows) > 2 * sizes.PAIR_BYTES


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
