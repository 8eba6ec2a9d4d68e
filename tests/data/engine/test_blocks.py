"""An executor keeps a decoded part from one task to the next, and gets its tasks in any order."""

import itertools
from collections import defaultdict
from types import SimpleNamespace

import polars as pl
import pytest

from drumline.data.operators.blocks import WriteBlocks
from drumline.data.operators.codec import codec_for, size_of
from drumline.data.operators.work import Output
from drumline.data.planner.flow import StoredBlocks
from drumline.data.scheduler.stage import Needs, Stage
from drumline.protocol.store_messages import Keep


def stored(heights):
    stage, parcels = Stage("g", "store", [Needs()] * len(heights)), {}
    for task, (start, stop) in enumerate(itertools.pairwise([0, *itertools.accumulate(heights)])):

        def emit_buckets(part, buckets, *_, task=task):
            stage.record(task, output := Output((part,), 0))
            [(key, _)] = output.objects(task)
            parcels[key] = [memoryview(b"".join(parts)) for parts in buckets.values()]

        frame = pl.DataFrame({"id": range(start, stop)})
        context = SimpleNamespace(emit_buckets=emit_buckets)
        WriteBlocks(Keep.INTERMEDIATE, False)(context, iter([frame]))
    return StoredBlocks(stage, frame.schema, keep_frames=False), parcels


@pytest.mark.parametrize("heights", [(20,), (10, 10), (7, 6, 7), (1, 2, 3, 14), (3,) * 6 + (2,)])
def test_even_partitions_have_the_same_rows_in_any_order_of_tasks(heights):
    blocks, parcels = stored(heights)
    [branch], reads = blocks.evenly(5).branches, []

    def read(_, keys, *__):
        reads.extend(keys)
        return {key: parcels[key] for key in keys}

    for order in itertools.permutations(range(5)):
        context = SimpleNamespace(
            cache={}, has_function=False, read=read, task=SimpleNamespace(holders=defaultdict(str))
        )
        for at in order:
            rows = pl.concat(branch.reader(context, branch.inputs[at].value))
            assert rows["id"].to_list() == list(range(4 * at, 4 * at + 4)), order
        if order == tuple(range(5)):
            assert len(reads) == len(heights), "in order, each part is read once"


def test_a_blocks_buffers_are_its_serialised_batch():
    frame = pl.DataFrame(
        {"n": [1, None, 3] * 9, "text": ["a", "bc", None] * 9, "list": [[1.5], [], None] * 9}
    )
    for rows in (frame, frame.slice(5, 11)):
        coder = codec_for(rows)
        assert b"".join(coder.buffers(rows)) == coder.batch(rows).serialize().to_pybytes()


@pytest.mark.parametrize(
    ("values", "row_bytes"),
    [
        (pl.Series([["a"] * 10]), 170),
        (pl.Series([{"in": {"words": ["a"] * 10}}]), 170),
        (pl.Series([[True] * 512], dtype=pl.Array(pl.Boolean, 512)), 512),
        (pl.Series(["x" * 100], dtype=pl.Categorical), 116),
        (pl.Series([["x" * 100] * 2], dtype=pl.List(pl.Enum(["x" * 100]))), 232),
    ],
)
def test_a_frame_is_sized_by_its_widest_form(values, row_bytes):
    assert row_bytes <= size_of(values.new_from_index(0, 1000).to_frame()) / 1000 <= 1.2 * row_bytes
