"""Plans `limit`, `sample` and the check of a join's keys."""

import itertools
from dataclasses import replace
from functools import partial

from drumline.data.logical.subsets import Limit, Sample, Validated
from drumline.data.operators import steps
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.sampling import TakeSample
from drumline.data.planner import sizes
from drumline.data.planner.flow import Flow
from drumline.data.planner.node import NodePlanner
from drumline.errors import PlanError

GROWTH = 16  # Each try at a limit reads at most this many times the partitions of the one before.


def first_partitions(flow: Flow, count: int) -> Flow:
    """Steps go by a partition's position, so only the end of a flow can be cut off."""
    branches = []
    for branch in flow.branches:
        if count > 0:
            branches.append(replace(branch, inputs=branch.inputs[:count]))
        count -= len(branch.inputs)
    return replace(flow, branches=tuple(branches), stored=None)


async def limit(planner: NodePlanner, node: Limit, flow: Flow) -> Flow:
    """Stores more and more of the first partitions, until they have enough rows."""
    flow, count = flow.then(node.operator, partial(steps.limit, max(node.rows, 1))), 1
    while True:
        stored = await planner.store(f"first {count}", first_partitions(flow, count))
        if stored.rows >= node.rows or count >= flow.partitions:
            break
        likely = sizes.ceil_div(count * node.rows * 5, 4 * stored.rows) if stored.rows else flow.partitions
        count = planner.choose(f"after {count}", min(max(likely, 2 * count), GROWTH * count))
    rows = min(node.rows, stored.rows)
    step = planner.choose(
        "rows per partition", max(sizes.BLOCK_BYTES * stored.rows // max(stored.size, 1), 1)
    )
    return stored.between(list(itertools.pairwise([*range(0, rows, step), rows])))


def sample(node: Sample, flow: Flow, rows_by_partition: list[int]) -> Flow:
    offsets = list(itertools.accumulate(rows_by_partition, initial=0))
    total = offsets[-1]
    rows = int(total * (node.fraction or 0)) if node.rows is None else node.rows
    if rows > total:
        raise PlanError(f"sample: cannot take {rows:,} rows of {total:,}. Use limit(n) for at most n rows.")
    step = TakeSample(rows, offsets, node.seed, node.rank)
    return flow.then(node.operator, step, estimated_bytes=flow.estimated_bytes * rows // max(total, 1))


async def validate(planner: NodePlanner, node: Validated, flow: Flow, repeated: Flow) -> Flow:
    await planner.run("validate", repeated, partial(_refuse_repeats, node.side, node.validate), "validate")
    return flow


def _refuse_repeats(side: str, validate: str, context: Context, frames: Frames) -> None:
    for frame in frames:
        *key, count = frame.row(0)
        raise PlanError(
            f"join: validate={validate!r} failed, because the {side} side has {count:,} rows "
            f"with the key {', '.join(map(repr, key))}. Remove the repeats with unique(), or add a key."
        )
