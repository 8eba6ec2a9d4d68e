"""Decides how to run a join: which side to broadcast, or failing that, which rows need not be shuffled."""

import asyncio
from dataclasses import dataclass, replace
from functools import partial

import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.formats.parquet.reader import one_group_of
from drumline.data.operators import blocks, joins, key_sets, steps
from drumline.data.operators.context import Sink
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.data.planner.flow import Branch, Flow, Input, StoredBlocks
from drumline.data.planner.node import NodePlanner
from drumline.data.planner.query import together

SAMPLED_PARTITIONS = 4
# A side that is guessed to be this small is stored at once, since a sample would take as long.
TINY_BYTES = 4 * sizes.MIB
MAX_FILTER_KEYS = 2**23  # Their filter has 16 MiB.
FEW_ROWS = 2**19  # An executor indexes so many in about the time that one more stage takes.
USELESS_SHARE = 0.9  # A filter that passes more of a sample's rows is not applied.


@dataclass(frozen=True)
class SideReducer:
    """Learns the sizes of a join's sides from samples, and filters the larger by the smaller one's keys."""

    planner: NodePlanner
    spec: joins.JoinSpec

    async def reduce(self, flows: list[Flow], keep_all_rows: list[bool]) -> list[Flow]:
        if not self.planner.choose("samples", self._is_in_doubt(flows, keep_all_rows)):
            return flows
        flows = await self._sample_both(flows)
        small = min((RIGHT, LEFT), key=lambda side: flows[side].estimated_bytes)
        if not self.planner.choose("stores keys", self._should_filter(flows, small)):
            return flows
        side = self.planner.choose("keys of", small)
        stored = await self.planner.store(f"input {side}", flows[side])
        flows[side] = self.planner.reread(stored, f"input {side}")
        if self.planner.choose("filters", stored.rows <= MAX_FILTER_KEYS):
            before = flows[1 - side].estimated_rows
            filtered = await self._sampled("filtered sample", await self._filtered(flows, side, stored))
            after = filtered.estimated_rows
            if self.planner.choose("keeps filter", not (before and after and after > USELESS_SHARE * before)):
                flows[1 - side] = filtered
        return flows

    async def _sample_both(self, flows: list[Flow]) -> list[Flow]:
        """A scan's sample is quicker than a reducer's, and may settle the matter alone."""
        scans = [side for side, flow in enumerate(flows) if all(each.is_raw for each in flow.branches)]
        if len(scans) == 1 and self._can_hold(side := scans[0]):
            flows = [*flows]
            flows[side] = await self._sampled(f"sample {side}", flows[side])
            if flows[side].estimated_bytes <= TINY_BYTES:
                return flows
        return await together([self._sampled(f"sample {side}", flow) for side, flow in enumerate(flows)])

    def _can_hold(self, side: int) -> bool:
        return self.spec.how in joins.STREAMS[1 - side]

    def _is_in_doubt(self, flows: list[Flow], keep_all_rows: list[bool]) -> bool:
        if self.spec.how == "full" or not all(flow.schema for flow in flows):
            return False
        return not any(self._is_surely_held(flows, keep_all_rows, side) for side in (LEFT, RIGHT))

    def _is_surely_held(self, flows: list[Flow], keep_all_rows: list[bool], side: int) -> bool:
        """The guess for a side that keeps all rows is seldom too high, and for any other seldom too low."""
        guess, other = flows[side].estimated_bytes, flows[1 - side].estimated_bytes
        if not self._can_hold(side):
            return False
        if keep_all_rows[side]:
            return guess <= max(TINY_BYTES, min(other // 64, sizes.BROADCAST_BYTES))
        if keep_all_rows[1 - side]:
            return guess <= max(TINY_BYTES, min(other // 4, 4 * sizes.BROADCAST_BYTES))
        return guess <= max(TINY_BYTES, min(other // 8, sizes.BROADCAST_BYTES))

    def _should_filter(self, flows: list[Flow], small: int) -> bool:
        source, target = flows[small], flows[1 - small]
        if self.spec.how in joins.KEEPS_UNMATCHED[1 - small] or source.estimated_rows is None:
            return False
        if self._can_hold(small) and may_pay_to_broadcast(source, target):
            return False
        # Keys that are as many as the other side's rows are likely to match most of them.
        most_keys = min(MAX_FILTER_KEYS, (target.estimated_rows or MAX_FILTER_KEYS) // 2)
        return source.estimated_rows <= most_keys and target.estimated_bytes > 2 * TINY_BYTES

    async def _filtered(self, flows: list[Flow], side: int, stored: StoredBlocks) -> Flow:
        keys = self.spec.keys[side]
        key_bytes = stored.rows * 8 * len(keys)  # One task reads all that is left here.
        is_wide = stored.size > min(sizes.BROADCAST_BYTES, max(sizes.BLOCK_BYTES, 2 * key_bytes))
        if self.planner.choose("narrows keys", is_wide and key_bytes < sizes.BROADCAST_BYTES):
            only_keys = steps.Operation("join", partial(steps.select_names, keys))
            stored = await self.planner.store("keys", flows[side].fuse(None, only_keys, schema=None))
        making = stored.as_one().then("key filter", partial(key_sets.make_key_filter, keys, stored.rows))
        words, needs = await self.planner.broadcast(making, "key filter")
        step = key_sets.ApplyKeyFilter(self.spec.keys[1 - side], words)
        tested = tested_in_scans(flows[1 - side], step, step.keys)
        return tested.then("key filter", step, needs, unchanged=tested.schema or ())

    async def _sampled(self, role: str, flow: Flow) -> Flow:
        """The flow, with its size estimated by running a few of its partitions."""
        if flow.estimated_rows is not None or not all(map(can_be_sampled, flow.branches)):
            return flow
        parts = await self._sample(role, flow, steps.weigh_rows)
        return replace(flow, estimated_bytes=_bytes(parts), estimated_rows=_rows(parts))

    async def _sample(self, role: str, flow: Flow, sink: Sink) -> list[tuple[Part, float]]:
        """The sink's part for each sampled partition, and how many of its kind the whole flow would give."""
        samples = await asyncio.to_thread(list, map(_spread_sample, flow.branches))
        query, key = self.planner.query, f"{self.planner.key}.{role}"
        stage = await query.add_stage(key, replace(flow, branches=tuple(samples)), sink, "sample", pack=False)
        await query.measure(stage, is_last_read=False)
        shares = [
            _input_bytes(branch) / _input_bytes(taken)
            for branch, taken in zip(flow.branches, samples, strict=True)
            for _ in taken.inputs
        ]
        return list(zip((output.parts[-1] for output in stage.outputs if output), shares, strict=True))

    async def key_set(self, flows: list[Flow]) -> StoredBlocks | None:
        """The right side's keys as the words of a bitmap, if this join can use one and it is small."""
        right = flows[RIGHT]
        if not self.planner.choose("samples range", self._may_use_key_set(flows)):
            return None
        [key] = self.spec.keys[RIGHT]
        parts = await self._sample("range sample", right, partial(key_sets.note_range, key))
        ends, rows = [int(end) for part, _ in parts for end in part.layout.split()] or [0], _rows(parts)
        if self.planner.choose("has few keys", 8 * rows <= sizes.MIB):
            return None
        # At worst, every frame has keys from the whole range.
        frames = right.partitions * (1 + 8 * rows // right.partitions // sizes.FRAME_BYTES)
        merged_bytes = (max(ends) - min(ends)) // key_sets.WORD_BITS * key_sets.ROW_BYTES
        size, limit = frames * merged_bytes, min(2 * rows, sizes.BROADCAST_BYTES)
        words = right.then("key set", partial(key_sets.to_words, key), schema=None)
        if self.planner.choose(
            "samples words", merged_bytes < min(limit, sizes.BLOCK_BYTES) and size >= limit
        ):
            # Keys often come in order, and then each frame has few of the words.
            size = _bytes(await self._sample("words sample", words, steps.weigh_rows))
        if not self.planner.choose("packs keys", size < limit):
            return None
        stored = await self.planner.store("words", words)
        return stored if self.planner.choose("has key set", stored.size <= sizes.BROADCAST_BYTES) else None

    def _may_use_key_set(self, flows: list[Flow]) -> bool:
        spec, right = self.spec, flows[RIGHT]
        if spec.makes_pairs or spec.nulls_equal or right.estimated_bytes <= sizes.BLOCK_BYTES:
            return False
        types = [
            (flow.schema or pl.Schema()).get(key)
            for flow, keys in zip(flows, spec.keys, strict=True)
            for key in keys
        ]
        return (
            len(types) == 2 and set(types) <= key_sets.KEY_TYPES and all(map(can_be_sampled, right.branches))
        )


def _bytes(parts: list[tuple[Part, float]]) -> int:
    return int(sum(int(part.layout) * share for part, share in parts))


def _rows(parts: list[tuple[Part, float]]) -> int:
    return int(sum(part.rows * share for part, share in parts))


def may_pay_to_broadcast(held: Flow, passing: Flow) -> bool:
    """One task gathers the held side and every executor indexes it, whereas they all share a shuffle."""
    size = held.estimated_bytes
    has_few_rows = held.estimated_rows is not None and held.estimated_rows <= FEW_ROWS
    cheap_bytes = sizes.FRAME_BYTES if has_few_rows else sizes.BLOCK_BYTES
    if size > cheap_bytes and passing.estimated_rows is not None and passing.estimated_bytes < 8 * size:
        return False
    return size <= sizes.BROADCAST_BYTES * (4 if held.stored else 5) // 4  # A sample may be off.


def tested_in_scans(flow: Flow, join: blocks.KeyTests, keys: tuple[str, ...]) -> Flow:
    """Has the columnar scans that the keys come from test them. The join must be the flow's next step."""
    if not all(pl.col(key).meta.is_column() for key in keys):
        return flow

    def tested(branch: Branch) -> Branch:
        scan = branch.reader
        if isinstance(scan, blocks.ReadSplit) and branch.scanned.issuperset(keys):
            return replace(branch, reader=replace(scan, joins=(*scan.joins, join)))
        return branch

    return replace(flow, branches=tuple(map(tested, flow.branches)))


def can_be_sampled(branch: Branch) -> bool:
    """Text is slow to read, a function may have side effects, and row numbers need all partitions."""
    is_text = isinstance(branch.reader, blocks.ReadSplit) and not branch.reader.source.is_columnar
    kinds = blocks.ReadFrames | steps.CallFunction | steps.AfterFunction | steps.AddRowIndex
    return not is_text and not any(isinstance(each, kinds) for each in (branch.reader, *branch.steps))


def _spread_sample(branch: Branch) -> Branch:
    count, scan = min(len(branch.inputs), SAMPLED_PARTITIONS), branch.reader
    inputs = [branch.inputs[len(branch.inputs) * (2 * at + 1) // (2 * count)] for at in range(count)]
    if isinstance(scan, blocks.ReadSplit) and isinstance(scan.source, FileSource):
        groups = [one_group_of(each.value, scan.source.storage) for each in inputs]
        inputs = [Input(group, group.bytes) for group in groups]
    return replace(branch, inputs=inputs)


def _input_bytes(branch: Branch) -> int:
    return sum(each.size + 1 for each in branch.inputs)


def order_to_try(how: str, flows: list[Flow]) -> list[int]:
    """Which side to try to broadcast first. If the right is tiny, the result keeps the left one's order."""
    left, right = (flow.estimated_bytes for flow in flows)
    is_left_smaller = left < right and (
        flows[LEFT].estimated_rows is not None or left <= max(TINY_BYTES, right // 4)
    )
    return [LEFT, RIGHT] if how == "inner" and is_left_smaller and right > sizes.MIB else [RIGHT, LEFT]
