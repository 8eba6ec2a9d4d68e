"""`partition-keys-1.parquet` is what `encode(ROWS, KEYS)` gave when keys were first noted in footers."""

from datetime import UTC, datetime
from pathlib import Path

import polars as pl
from polars.testing import assert_frame_equal

import drumline as dl
from tests.data.reading import read

KEYS = ["stop", "kind", "at"]
ROWS = pl.DataFrame({"stop": "007", "n": [1, 2], "kind": "bus", "at": datetime(2027, 1, 5, tzinfo=UTC)}).cast(
    {"kind": pl.Enum(["tram", "bus"])}
)


def test_a_kept_file_gets_its_keys_from_its_footer():
    path = Path(__file__).with_name("partition-keys-1.parquet")
    assert pl.read_parquet(path).columns == ["n"]
    assert_frame_equal(read(dl.read_parquet(path)), ROWS)
