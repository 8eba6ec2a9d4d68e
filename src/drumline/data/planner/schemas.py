"""Learns the types of a function's rows, so that the steps after it treat every frame alike."""

from collections.abc import Mapping
from contextlib import suppress

import polars as pl

from drumline.data.logical.plan import Plan, walk
from drumline.data.operators import codec, steps
from drumline.data.operators.blocks import WriteBlocks
from drumline.data.planner.flow import Flow
from drumline.data.planner.query import Query
from drumline.data.planner.subsets import GROWTH, first_partitions
from drumline.errors import PlanError
from drumline.protocol.store_messages import Keep


async def learn_schema(query: Query, key: str, flow: Flow) -> pl.Schema | None:
    """Reads the flow from its start until each column has shown a type. None if it has no rows."""
    flow, count = flow.then(None, steps.rows_that_show_types), 1
    while True:
        sink = WriteBlocks(Keep.INTERMEDIATE, keep_frames=True)
        stage = await query.run(f"{key}.types {count}", first_partitions(flow, count), sink, "find types")
        shown = dict.fromkeys(part.schema for part in stage.parts if part.rows and part.schema)
        schema = codec.first_types(codec.codec_of(id).schema for id in shown) if shown else None
        if count >= flow.partitions or (schema is not None and codec.is_exact(schema)):
            return schema
        count *= GROWTH


def likely_schema(plan: Plan, shown: Mapping[Plan, pl.Schema | None]) -> pl.Schema | None:
    """What follows from the types that planned nodes have `shown`, if only in a function's first frames."""
    schemas = dict(shown)
    for node in () if shown[plan] else walk(plan):
        known = [schema for child in node.inputs if (schema := schemas[child])]
        if schemas[node] is None and len(known) == len(node.inputs):
            with suppress(PlanError):
                schemas[node] = node.output_schema(*known)
    return schemas[plan]
