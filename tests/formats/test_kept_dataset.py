"""A kept dataset's root, block and records."""

from pathlib import Path

import msgspec
import polars as pl
from polars.testing import assert_frame_equal

from drumline.control import schema
from drumline.data.kept.format import decode_block, decode_contents
from drumline.protocol.types import Artifact

ROWS = pl.DataFrame({"id": [1, None], "kind": pl.Series(["b", "a"], dtype=pl.Enum(["a", "b"]))})
ARTIFACT = Artifact("kept-j1-1-ab", 0, 0, True, "root", 1)
RECORD = schema.KeptDatasetRecord(ARTIFACT.owner, "rows", ARTIFACT, 2, 99, "j1", 1.0, 2.0, {"j2": 1})


def test_a_kept_dataset_is_read_as_it_was_written():
    stored = msgspec.msgpack.decode(Path(__file__).with_name("kept-dataset-1.bin").read_bytes())
    contents = decode_contents(stored["root"])
    assert_frame_equal(decode_block(stored["block"], contents.blocks[0], contents.schemas), ROWS)
    assert schema.load(stored, schema.KeptDatasetRecord) == [RECORD]
    assert [each.id for each in schema.load(stored, schema.DroppedDatasetRecord)] == ["kept-j1-1-cd"]
