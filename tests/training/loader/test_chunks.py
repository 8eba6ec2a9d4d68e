"""Compressed blocks give back any range of their records."""

import numpy as np
import polars as pl
import pytest

from drumline.data.operators.work import Chunking, Output, Part
from drumline.data.scheduler.stage import Needs, Stage
from drumline.training.loader import chunks
from drumline.training.loader.blocks import encode_with_labels
from drumline.training.loader.plan import Rules

RULES = Rules(1, 0, True, chunk_bytes=8192)
IDS = np.arange(10_001)


@pytest.mark.parametrize(
    ("columns", "is_compressed"),
    [
        ({"id": IDS, "x": np.stack([IDS % 7] * 5, axis=1).astype("f4")}, True),
        ({"id": IDS, "label": IDS // 5000}, True),
        ({"id": IDS, "label": IDS // 1000}, False),
        ({"x": np.tile(np.arange(700, dtype="f4"), (101, 1))}, True),
        ({"x": np.zeros((20, 9000), "u1")}, True),
        ({"noise": np.random.default_rng(0).integers(0, 2**64, len(IDS), "u8")}, False),
        ({"id": IDS, "text": ["a"] * len(IDS)}, True),
        ({"id": IDS[:100]}, False),
    ],
)
def test_any_range_comes_back(columns, is_compressed):
    buffers, note = encode_with_labels(pl.DataFrame(columns))
    stored, chunking = chunks.compress(RULES, buffers, note)
    records, data = bytes(buffers[0]), memoryview(b"".join(stored))
    assert (chunking is not None) == is_compressed == (len(data) < len(records))
    edge = (chunking or [8])[0]
    random_spans = np.sort(np.random.default_rng(1).choice(len(records), (50, 2), replace=False)).tolist()
    for start, stop in [(0, len(records)), (edge, 2 * edge), (edge - 1, edge + 1), *random_spans]:
        offset, length, skipped = chunks.locate(*(chunking or (1, 1)), start, stop - start)
        found = memoryview(bytearray(stop - start))
        chunks.unpack(data[offset : offset + length], chunks.Cut(chunking, skipped, stop - start), found)
        assert found == records[start:stop]


def test_a_block_may_be_made_again_in_another_form_but_not_with_other_rows():
    def output(digest, stride):
        return Output((Part(10, 800, digest, b"", chunking=Chunking(80, stride)),))

    stage = Stage("group", "name", [Needs()])
    assert stage.record(0, output("a", 50)) and stage.record(0, output("a", 40))
    assert not stage.record(0, output("b", 30))
    assert stage.outputs == [output("a", 40)]
