"""The root, a block and the record of kept rows."""

from pathlib import Path

import msgspec
import polars as pl
from polars.testing import assert_frame_equal

from drumline.control.machine import schema
from drumline.data.kept.format import decode_block, decode_contents
from drumline.protocol.kept_messages import KeepOrder
from drumline.protocol.types import Artifact

ROWS = pl.DataFrame({"id": [1, None], "kind": pl.Series(["b", "a"], dtype=pl.Enum(["a", "b"]))})
ARTIFACT, ORDER = Artifact("kept-j1-1-ab", 0, 0, True, "root", 1), KeepOrder("rows", 7, "replace", "t", "v")
RECORD = schema.KeptRecord(ARTIFACT.owner, ORDER, ARTIFACT, 2, 99, "j1", 1.0, 2.0, ["j2"])


def test_kept_rows_are_read_as_they_were_written():
    stored = msgspec.msgpack.decode(Path(__file__).with_name("kept-rows-1.bin").read_bytes())
    contents = decode_contents(stored["root"])
    assert_frame_equal(decode_block(stored["block"], contents.blocks[0], contents.schemas), ROWS)
    assert contents.digest == stored["digest"]  # Saved runs hold it.
    assert schema.load(stored, schema.KeptRecord) == [RECORD]
