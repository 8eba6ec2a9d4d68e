"""Runs a function once for all parts of a query that use its rows."""

from dataclasses import replace

import polars as pl

from drumline.data.operators.blocks import BlockRef, ReadFrames, WriteBlocks
from drumline.data.operators.context import Context, Frames
from drumline.data.planner.flow import Flow, Input, schema_of
from drumline.data.planner.query import Query
from drumline.protocol.store_messages import Keep

_HAS_OBJECTS = b"has objects"


def _unless_objects(context: Context, frames: Frames) -> Frames:
    """Python objects cannot be stored, though later steps may use and drop them. Each use then calls anew."""
    for frame in frames:
        if pl.Object in frame.dtypes:
            context.note(layout=_HAS_OBJECTS)
            return
        yield frame
        del frame


async def stored_as_it_is(query: Query, key: str, flow: Flow) -> Flow:
    """The same partitions, frames and estimates, so that later steps are planned as without the store."""
    sink = WriteBlocks(Keep.INTERMEDIATE, keep_frames=True)
    storable = flow.then(None, _unless_objects)
    await query.measure(stage := await query.add_stage(f"{key}.once", storable, sink, "store", pack=False))
    if any(part.layout == _HAS_OBJECTS for part in stage.parts):
        return flow
    refs: list[list[BlockRef]] = [[] for _ in range(flow.partitions)]
    for task, name, part in stage.objects():
        refs[task].append(BlockRef(task, name, part))
    reader = ReadFrames(stage.group, flow.schema if stage.rows else schema_of(stage) or flow.schema, True)
    tasks = iter(enumerate(refs))
    branches = []
    for branch in flow.branches:
        inputs = [
            Input(own, each.size, [(stage, task)] if own else ())
            for each, (task, own) in zip(branch.inputs, tasks, strict=False)
        ]
        branches.append(replace(branch, reader=reader, inputs=inputs, steps=()))
    return replace(flow, branches=tuple(branches), labels=())
