"""Rows that are made once and stay in the stores, with the query that can make lost ones again."""

import secrets
import weakref
from dataclasses import dataclass, replace
from typing import NoReturn

import polars as pl

from drumline.data.logical.lowered import Materialized
from drumline.data.logical.optimizer import rebuild
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.properties import Properties
from drumline.data.logical.regrouping import Grouping, pending_groupings
from drumline.data.operators.blocks import WriteBlocks
from drumline.data.planner.flow import StoredBlocks, schema_of
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query, open_query, version_of
from drumline.data.planner.record import QueryRecord
from drumline.data.scheduler.stores import prefix_of_attempt
from drumline.protocol.store_messages import Keep
from drumline.runtime.session.session import Session


@dataclass(eq=False)
class StoredResult:
    query: Query
    stored: StoredBlocks
    properties: Properties
    groupings: tuple[Grouping, ...]
    prefix: str

    def __reduce__(self) -> NoReturn:
        raise TypeError("a materialized dataset stays in its process, so use threads or write it out")


class _Hold:
    """Keeps a result's rows in the stores while a plan of the program refers to it."""


def new_prefix(session: Session) -> str:
    """For one query's groups in the stores. A later attempt deletes them, unless a stored call names it."""
    return f"{prefix_of_attempt(session.caller.attempt)}{secrets.token_hex(8)}-"


def materialize_pinned(
    session: Session, pinned: Pinned, saved: QueryRecord | None = None, prefix: str = ""
) -> Materialized:
    """It adopts what an earlier query of that prefix has left. What `saved` knows is made only on demand."""
    prefix = prefix or new_prefix(session)
    query, groupings = open_query(session, pinned, saved, prefix), pending_groupings(pinned.plan)

    async def work() -> StoredResult:
        flow = (await plan_last_stage(query, is_kept=True)).noting_blocks()
        # They must not push their own inputs to disk, which are about to be read and freed.
        sink = WriteBlocks(Keep.INTERMEDIATE, flow.keep_frames)
        query.free_spent_inputs(stage := await query.add_stage("last", flow, sink, "materialize"))
        await query.measure(stage)
        query.keep_whole(stage)
        query.warn_of_bad_records()
        stored = StoredBlocks(stage, schema_of(stage) or pinned.plan.schema, flow.keep_frames)
        return StoredResult(query, stored, flow.properties, groupings, prefix)

    try:
        result = session.run(work())
    except BaseException:
        session.thread.call_soon(query.close)
        raise
    weakref.finalize(result, session.thread.call_soon, query.close).atexit = False
    weakref.finalize(hold := _Hold(), session.thread.call_soon, query.keep_only_lineage).atexit = False
    # Lost rows are made again from the inputs, so those stay. The inputs' own inputs need not.
    if inputs := [node for node in walk(pinned.plan) if isinstance(node, Materialized)]:
        query.pinned = replace(pinned, plan=rebuild(pinned.plan, _without_holds))
    holds = hold, *(each for node in inputs for each in node.holds[:1])
    schema = result.stored.schema or pl.Schema()
    return Materialized((), schema, version_of(result.stored.stage), result, holds)


def _without_holds(old: Plan, node: Plan) -> Plan:
    return replace(node, holds=()) if isinstance(node, Materialized) else node
