"""Keeps the sides of a `random_split` disjoint when each is made by a query of its own.

A row's side goes by its place, so a function that gives other rows in each query would put some on both
sides. Tasks therefore note the rows that they saw, and the driver compares the queries' notes.
"""

from dataclasses import replace
from functools import partial
from weakref import WeakKeyDictionary

import xxhash

from drumline.data.logical.lowered import DRAW, Draw, Read
from drumline.data.logical.plan import MapBatches, Plan, RandomSplit, walk
from drumline.data.operators.draws import add_draw, add_draw_by_values, note_order
from drumline.data.planner.flow import Flow
from drumline.data.planner.query import Query
from drumline.data.scheduler.stage import Stage
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE

_OVERLAP = (
    "random_split: a map_batches before it gave other rows, or another order, than last time, so the sides "
    "would overlap. Pass maintain_order=True to group_by, unique and join inside the function, or call "
    "materialize() before random_split."
)

# For each dataset that was split: by version of its input and partition, the digest of its order.
_orders: "WeakKeyDictionary[Plan, dict[tuple[int, bytes], str]]" = WeakKeyDictionary()


def with_draws(query: Query, draw: Draw, key: str, flow: Flow) -> Flow:
    """Adds each row's random number."""
    prefix, branches = _watch_order(query, draw, key), []
    for at, branch in enumerate(flow.branches):
        if prefix and draw.by_values:
            branches.append(
                branch.then(partial(add_draw_by_values, DRAW, draw.seed, at, prefix + b"%d." % at))
            )
            continue
        noted = branch.then(partial(note_order, prefix + b"%d." % at)) if prefix else branch
        branches.append(noted.then(partial(add_draw, DRAW, draw.seed, at)))
    return replace(flow, branches=tuple(branches), labels=(*flow.labels, draw.operator), stored=None)


def check_ways(query: Query) -> None:
    """A resumed run draws as its release did, so the other sides of its split must too."""
    for node in walk(query.pinned.plan):
        if isinstance(node, RandomSplit) and any(isinstance(each, MapBatches) for each in walk(node)):
            by_values, ways = query.version.draws_by_values, node.inputs_seen.ways
            if any(low != node.low and other != by_values for low, other in ways):
                raise ResumeError(
                    "random_split: one side is that of a run which an earlier release began, and that "
                    "release drew otherwise after a map_batches, so the sides would overlap. Until the "
                    f"run has ended, set {DATASET_VERSION_VARIABLE} to 4 for 0.4.0, or to 3 for 0.3.0."
                )
            ways.add((node.low, by_values))


def _watch_order(query: Query, draw: Draw, key: str) -> bytes | None:
    """The prefix of the notes that are compared, or None if no function comes before the split."""
    nodes = list(walk(draw))
    if not any(isinstance(node, MapBatches) for node in nodes):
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
