"""Counts a query's rows."""

from drumline.data.operators.blocks import count_rows
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query


async def row_count(query: Query) -> int:
    flow = await plan_last_stage(query, frozenset())
    return (await query.run("last", flow, count_rows, "count")).rows
