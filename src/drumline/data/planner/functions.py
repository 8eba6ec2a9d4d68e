"""Runs a function once for all parts of a query that use its rows."""

import asyncio
from collections import defaultdict
from dataclasses import replace
from functools import partial

import polars as pl

from drumline.data.logical.lowered import Draw, Fence, Project
from drumline.data.logical.optimizer import Wanted
from drumline.data.logical.plan import MapBatches, Plan, walk
from drumline.data.operators.blocks import BlockRef, ReadFrames, WriteBlocks, count_rows
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.draws import note_first_values
from drumline.data.operators.work import Part
from drumline.data.planner.flow import Flow, Input, schema_of
from drumline.data.planner.query import Query, together
from drumline.data.planner.subsets import GROWTH, first_partitions
from drumline.data.versions import Version
from drumline.errors import PlanError
from drumline.protocol.store_messages import Keep

ENOUGH_ROWS = 200  # Chance gives so many in the same order twice only if each frame has one or two.

_HAS_OBJECTS = b"has objects"


async def runs_differ(query: Query, key: str, noting: Flow, choice: str, what: str) -> bool:
    """Whether two runs of the flow's start note other digests for the same layout. The record keeps that."""

    async def notes(count: int, turn: int) -> list[Part]:
        start = first_partitions(noting, count)
        stage = await query.run(f"{key}.{what} {count}.{turn}", start, count_rows, f"compare {what}s")
        return [part for part in stage.parts if part.digest]

    name, count = f"{key}.{choice}", 1
    while name not in query.saved.choices:
        one, other = await together([notes(count, turn) for turn in range(2)])
        differs = any(a.layout == b.layout and a.digest != b.digest for a, b in zip(one, other, strict=False))
        if differs or count >= noting.partitions or sum(part.rows for part in one) >= ENOUGH_ROWS:
            query.choose(name, differs)
        count *= GROWTH
    return bool(query.saved.choices[name])


class Copies:
    """For version 5: the copies of a function that `share_functions` left apart, which cut rows otherwise.

    If its values differ from run to run, they all take one copy's rows even so. Only a copy before a split
    never does, since that would move rows between its sides.
    """

    def __init__(self, query: Query, plan: Plan) -> None:
        self._query, self._plan = query, plan
        self._leaders: dict[Plan, Plan] = {}
        self._flows: dict[Plan, asyncio.Future[Flow | None]] = {}
        copies = defaultdict[int | None, list[Plan]](list)
        for node in walk(plan) if query.version == Version.V0_5 else ():
            if isinstance(node, MapBatches):
                copies[node.position].append(node)
        several = [each for each in copies.values() if len(each) > 1]
        drawn = {each for node in walk(plan) if several and isinstance(node, Draw) for each in walk(node)}
        for same in several:
            leader = next((node for node in same if node in drawn), same[0])
            if followers := [node for node in same if node is not leader and node not in drawn]:
                self._leaders |= dict.fromkeys(followers, leader)
                self._flows[leader] = asyncio.get_running_loop().create_future()

    async def with_one_value(self, node: Plan, key: str, flow: Flow) -> Flow:
        if node in self._flows:
            noting, stored = flow.then(None, note_first_values), None
            if await runs_differ(self._query, key, noting, "no fixed values", "value"):
                stored = await stored_as_it_is(
                    self._query, f"{key}.values", flow, columns_used(self._plan, node)
                )
            self._flows[node].set_result(stored)
        shared = self._flows.get(self._leaders.get(node, node))
        return (shared and await asyncio.shield(shared)) or flow


def columns_used(plan: Plan, function: Plan) -> Wanted:
    """Those that the rest of the optimised plan takes of the rows of a function, or of any copy of it."""
    same, used = set[Plan](), frozenset[str]()
    for node in walk(plan):
        is_copy = node is function or (isinstance(node, MapBatches) and node.position == function.position)
        if same.isdisjoint(node.inputs):
            same |= {node} if is_copy else set()
        elif isinstance(node, Fence):
            same.add(node)
        elif isinstance(node, Project):
            used |= set(node.names)
        else:
            return None
    return None if plan in same else used


def _unless_objects(used: Wanted, context: Context, frames: Frames) -> Frames:
    """Python objects cannot be stored, though later steps may use and drop them."""
    for frame in frames:
        if objects := {name for name, dtype in frame.schema.items() if dtype == pl.Object}:
            if used is None or objects & used or len(objects) == frame.width:
                context.note(layout=_HAS_OBJECTS)
                return
            frame = frame.select(~pl.selectors.object())
        yield frame
        del frame


async def stored_as_it_is(query: Query, key: str, flow: Flow, used: Wanted) -> Flow:
    """The same partitions, frames and estimates, so that later steps are planned as without the store."""
    sink = WriteBlocks(Keep.INTERMEDIATE, keep_frames=True)
    storable = flow.then(None, partial(_unless_objects, used))
    await query.measure(stage := await query.add_stage(f"{key}.once", storable, sink, "store", pack=False))
    if any(part.layout == _HAS_OBJECTS for part in stage.parts):
        if query.version.calls_functions_once:
            raise PlanError(
                "Several parts of this query use a function's rows, which must then be stored, and a "
                "column of Python objects cannot be. Drop it inside the function, or call "
                "materialize() after the last step that reads it."
            )
        return flow  # Each use calls the function anew.
    refs: list[list[BlockRef]] = [[] for _ in range(flow.partitions)]
    for task, name, part in stage.objects():
        refs[task].append(BlockRef(task, name, part))
    schema = flow.schema and pl.Schema(
        {name: each for name, each in flow.schema.items() if each != pl.Object}
    )
    reader = ReadFrames(stage.group, schema if stage.rows else schema_of(stage) or schema, True)
    tasks = iter(enumerate(refs))
    branches = []
    for branch in flow.branches:
        inputs = [
            Input(own, each.size, [(stage, task)] if own else ())
            for each, (task, own) in zip(branch.inputs, tasks, strict=False)
        ]
        branches.append(replace(branch, reader=reader, inputs=inputs, steps=()))
    return replace(flow, branches=tuple(branches), labels=())
