"""Version 4 hashes all bits of a 128-bit key. A run of 0.3.0 keeps the blocks that the low half gave.

`dataset-record-N-wide-keys.bin` is what `record_of(rows().plan)` gave in the first release with version N.
"""

from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def keyed(count, blocks):
    key = (c("id") % 100_000).cast(pl.Int128) * pl.lit(2**64, pl.Int128) + c("id") % 500
    return dl.range(count, blocks).with_columns(key=key)


def rows():
    base, few = keyed(200_000, 2), keyed(3000, 1)
    parts = [
        base.random_split([0.8, 0.2], by="key")[1],
        base.repartition(5, by="key"),
        base.repartition(3, by=pl.struct("key")),
        base.unique("key"),
        base.group_by("key").agg(c("id").sum()),
        base.join(few, on="key"),
        base.join(few, on="key", how="semi"),
        base.join(few, on="key", how="full").drop_nulls("id"),
    ]
    return dl.concat(part.select("id") for part in parts)


@pytest.mark.parametrize("version", [3, 4])
def test_a_record_gets_its_own_blocks(version):
    saved = Path(__file__).with_name(f"dataset-record-{version}-wide-keys.bin").read_bytes()
    assert record.decode(saved).version == version
    assert record.decode(record_of(rows().plan, saved)).outputs == record.decode(saved).outputs
