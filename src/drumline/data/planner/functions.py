"""Runs a function once for all parts of a query that use its rows."""

from dataclasses import replace
from functools import partial

import polars as pl

from drumline.data.logical.lowered import Fence, Project
from drumline.data.logical.optimizer import Wanted
from drumline.data.logical.plan import MapBatches, Plan, walk
from drumline.data.operators.blocks import BlockRef, ReadFrames, WriteBlocks
from drumline.data.operators.context import Context, Frames
from drumline.data.planner.flow import Flow, Input, schema_of
from drumline.data.planner.query import Query
from drumline.errors import PlanError
from drumline.protocol.store_messages import Keep

_HAS_OBJECTS = b"has objects"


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
        raise PlanError(
            "Several parts of this query use a function's rows, which must then be stored, and a "
            "column of Python objects cannot be. Drop it inside the function, or call "
            "materialize() after the last step that reads it."
        )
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
