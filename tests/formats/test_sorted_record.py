"""A function after a repartition and a sort gets sorted rows since version 7.

`dataset-record-N-sorted.bin` is what `record_of(rows().plan)` gave in the first release with version N.
"""

from pathlib import Path

import polars as pl

import drumline as dl
from drumline.data.planner import record
from tests.formats.test_dataset_record import record_of


def rows():
    keyed = dl.range(2000, 4).with_columns(user=pl.col("id") % 10).repartition(3, by="user")
    return keyed.sort("id", descending=True).map_batches(lambda frame: frame, schema=keyed.schema)


def kept(version):
    return Path(__file__).with_name(f"dataset-record-{version}-sorted.bin")


def test_each_version_keeps_its_own_order(connected):
    old, new = (kept(version).read_bytes() for version in (6, 7))
    assert record.decode(old).outputs["last"] != record.decode(new).outputs["last"]
    for saved in old, new:
        assert record.decode(record_of(rows().plan, saved)).outputs == record.decode(saved).outputs


if __name__ == "__main__":
    with dl.connect(nodes=1, slots=2):
        kept(record.VERSION).write_bytes(record_of(rows().plan))
