"""Version 4 checks sums and gives nested splits their own draws. A run of 0.3.0 keeps its blocks.

`dataset-record-N-totals.bin` is what `record_of(rows().plan)` gave in the first release with version N.
"""

from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col


def rows():
    base = dl.range(600_000).with_columns(key=c("id") % 5000, narrow=c("id").cast(pl.Int32) % 7)
    parts = [
        base.group_by("key").agg(c("id").sum() + c("narrow").sum() + pl.len()),
        base.map_batches(lambda frame: frame).group_by("key").agg(c("id").sum()),
        base.with_columns(c("id").cum_sum() + c("narrow").rank("min") + pl.len().over("key")),
        base.random_split([0.8, 0.2], by="key")[0].random_split([0.5, 0.5], by="key")[1],
        base.random_split([0.8, 0.2])[0].random_split([0.5, 0.5])[1].sample(1000, seed=0).sample(100, seed=0),
    ]
    return dl.concat(part.select("id") for part in parts)


@pytest.mark.parametrize("version", [3, 4])
def test_a_record_gets_its_own_blocks(version):
    saved = Path(__file__).with_name(f"dataset-record-{version}-totals.bin").read_bytes()
    assert record.decode(saved).version == version
    assert record.decode(record_of(rows().plan, saved)).outputs == record.decode(saved).outputs
