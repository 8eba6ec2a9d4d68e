"""Draws a `random_split` without keys as releases up to 0.5.0 did, for their runs and models.

A row's side goes by its place, so a function that gives other rows in each query would put some on both
sides. Tasks therefore note the rows that they saw, and the driver compares the queries' notes.
"""

import asyncio
from collections.abc import Set
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from weakref import WeakKeyDictionary

import xxhash

from drumline.data.logical.lowered import DRAW, Draw, Fence, Read
from drumline.data.logical.optimizer import stored_before
from drumline.data.logical.plan import (
    ByRow,
    Concat,
    MapBatches,
    Plan,
    RandomSplit,
    Repartition,
    WithRowIndex,
    walk,
)
from drumline.data.logical.subsets import ByPlace
from drumline.data.operators.draws import add_draw, add_draw_by_values, note_first_rows, note_order
from drumline.data.operators.steps import CallFunction
from drumline.data.planner.flow import Flow
from drumline.data.planner.functions import runs_differ
from drumline.data.planner.query import Query
from drumline.data.planner.record import QueryRecord
from drumline.data.scheduler.stage import Stage
from drumline.errors import DataLostError, PlanError

_REMEDY = (
    "Pass maintain_order=True to group_by, unique and join inside the function, or call materialize() "
    "before random_split."
)
_OVERLAP = (
    "random_split: a map_batches before it gave other rows, or another order, than last time, so the sides "
    f"would overlap. {_REMEDY}"
)

# For each dataset that was split: by version of its input and partition, the digest of its order.
_orders: "WeakKeyDictionary[Plan, dict[tuple[int, bytes], str]]" = WeakKeyDictionary()


async def has_no_fixed_order(query: Query, key: str, flow: Flow) -> bool:
    """Whether a function, run twice on the flow's start, gives the same rows in two orders."""
    return await runs_differ(query, key, flow.then(None, note_first_rows), "no fixed order", "order")


class StoredOrder:
    """Whether the functions of a `materialize` would give its rows in another order in another program."""

    def __init__(self, query: Query, flow: Flow) -> None:
        calls = any(isinstance(step, CallFunction) for each in flow.branches for step in each.steps)
        self._query, self._flow = query, flow if calls else None
        self._learning: asyncio.Task[None] | None = None
        self.is_unfixed = False

    async def learn(self) -> None:
        """Only once, so that all sides of a split draw alike."""
        if self._flow is not None:
            self._learning = self._learning or asyncio.create_task(self._compare(self._flow))
            await asyncio.shield(self._learning)

    async def _compare(self, flow: Flow) -> None:
        own = self._query
        probe = Query(own.engine.session, own.pinned, f"order of {own.name}", QueryRecord(own.version))
        # The stored rows stay usable though their input, or something that a function needs, has gone.
        with closing(probe), suppress(Exception):
            self.is_unfixed = await has_no_fixed_order(probe, "last", flow)


async def learn_stored_orders(query: Query) -> None:
    """Of the materialized rows that the query splits by place."""
    splits = (node for node in walk(query.pinned.plan) if isinstance(node, RandomSplit))
    for node in dict.fromkeys(each for split in splits for each in stored_before(split)):
        if node.result.query.engine is query.engine:
            await node.result.order.learn()


def refuse_if_cut_by_order(draw: Draw, unordered: Set[Plan]) -> None:
    """No draw can mend a step that has chosen, numbered or cut up the rows by such a function's order."""
    pending = [(draw.inputs[0], False)]
    seen = set(pending)
    while pending:
        node, is_cut = pending.pop()
        if is_cut and node in unordered:
            raise PlanError(
                "random_split: a map_batches before it orders its rows differently each time, and a limit, "
                "sample, with_row_index or repartition goes by that order, so the sides would overlap. "
                f"{_REMEDY}"
            )
        cuts = isinstance(node, ByPlace | WithRowIndex) or (isinstance(node, Repartition) and not node.by)
        if cuts or isinstance(node, ByRow | Fence | Concat | Draw):
            pending += (inputs := {(child, is_cut or cuts) for child in node.inputs} - seen)
            seen |= inputs


def with_draws(query: Query, draw: Draw, key: str, flow: Flow, by_values: bool) -> Flow:
    """Adds each row's random number."""
    prefix, branches = _watch_order(query, draw, key), []
    sorted_by = [name for name, *_ in flow.properties.sorted_by]
    for at, branch in enumerate(flow.branches):
        if prefix and by_values:
            step = partial(add_draw_by_values, DRAW, draw.seed, at, prefix + b"%d." % at, sorted_by)
            branches.append(branch.then(step))
            continue
        noted = branch.then(partial(note_order, prefix + b"%d." % at)) if prefix else branch
        branches.append(noted.then(partial(add_draw, DRAW, draw.seed, at)))
    return replace(flow, branches=tuple(branches), labels=(*flow.labels, draw.operator), stored=None)


def _watch_order(query: Query, draw: Draw, key: str) -> bytes | None:
    """The prefix of the notes that are compared, or None if no function comes before the split."""
    nodes = list(walk(draw))
    if not any(isinstance(node, MapBatches) for node in nodes) and not draw.may_go_by_values:
        return None
    pins = b"".join(query.pinned.pins[node.source] for node in nodes if isinstance(node, Read))
    prefix = f"order at {key}:".encode()
    seen = _orders.setdefault(draw.origin, {})
    version = xxhash.xxh3_64_intdigest(pins, seed=query.version)

    def compare(stage: Stage, tasks: list[int]) -> None:
        parts = (part for task in tasks if (output := stage.outputs[task]) for part in output.parts)
        for note in (part for part in parts if not part.size and part.layout.startswith(prefix)):
            if seen.setdefault((version, note.layout.removeprefix(prefix)), note.digest) != note.digest:
                query.fail(DataLostError(_OVERLAP))

    query.watchers.append(compare)
    return prefix
