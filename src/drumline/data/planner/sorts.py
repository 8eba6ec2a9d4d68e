"""Plans the range shuffle behind `sort`, windows and as-of joins."""

import itertools
from dataclasses import replace
from functools import partial

import polars as pl

from drumline.data.logical.lowered import operation
from drumline.data.logical.plan import Sort
from drumline.data.operators import sorting, steps
from drumline.data.planner import sizes
from drumline.data.planner.flow import Flow
from drumline.data.planner.node import NodePlanner


async def by_ranges(planner: NodePlanner, node: Sort, flow: Flow, heights: list[int], size: int) -> Flow:
    """The flow is read twice, so it should come from stored rows. `heights` counts each partition's."""
    order = sorting.SortOrder(node.by, node.descending, node.nulls_last)
    range_bytes = max(sizes.partition_bytes(size, planner.is_coarse), sizes.BLOCK_BYTES // 2)
    count = planner.choose("buckets", sizes.ceil_div(size, range_bytes))
    offsets = list(itertools.accumulate(heights, initial=0))
    flow = flow.then(node.operator, steps.AddRowIndex(sorting.ROW_NUMBER, offsets, pl.Int64))
    step = planner.choose("sample step", max(offsets[-1] // (count * sorting.SAMPLES_PER_BUCKET), 1))
    sample = partial(sorting.sample_keys, order, step)
    samples = await planner.store("samples", flow.then("sample", sample, schema=None))
    bounds, needs = await planner.broadcast(
        samples.as_one().then("sort", partial(sorting.choose_bounds, order, count))
    )
    if needs is not None:
        flow = replace(flow, branches=tuple(replace(branch, whole=(needs,)) for branch in flow.branches))
    shuffle = await planner.shuffles.into(count, flow, partial(sorting.by_range, order, bounds))
    ranges = sizes.runs(shuffle.bucket_sizes, planner.choose("range bytes", sizes.BLOCK_BYTES // 2))
    reader = partial(sorting.ReadRange, order=order)
    return shuffle.reduce(ranges, node.by, reader).fuse(node.operator, operation(node))
