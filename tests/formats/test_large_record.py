"""A record's choices for terabytes: merged maps, a lazy second pass, reads by task, and early merges.

`python -m tests.formats.test_large_record` wrote `dataset-record-7-large.bin`, with a planner that took these
few rows for terabytes. Release 0.7.0 wrote it, so never write it again.
"""

from pathlib import Path
from unittest import mock

import polars as pl

import drumline as dl
from drumline.data.planner import few_groups, record, sizes
from tests.formats.recorded import record_of

c = pl.col
KEPT = Path(__file__).with_name("dataset-record-7-large.bin")
LARGE = {
    "first_pass_buckets": lambda count, maps, size: min(count, 2),
    "merged_maps": lambda buckets: 4,
    "split_factor": lambda bucket_bytes, total_bytes: 16,
    "partition_bytes": lambda size, is_coarse=False: 2**17,
    "rereading_bytes": lambda tasks, size: sizes.MIB if tasks >= 16 else 0,
}


def rows():
    """The nightly job's shape. Sums of floats show the order in which they were merged."""
    logs = dl.range(200_000, 24).with_columns(trip=c("id") % 9973, key=c("id") % 50, x=1 / (c("id") + 3))
    paired = logs.repartition(by="trip").map_batches(lambda frame: frame.reverse(), schema=logs.schema)
    history = paired.group_by("key").agg(total=c("x").sum())
    return paired.join(history, on="key").select(id=c("id") + (c("total") * 2.0**55).cast(pl.Int64))


def test_a_planner_that_would_make_none_of_them_follows_the_record(connected):
    saved = record.decode(KEPT.read_bytes())
    choices = {(name.rpartition(".")[2], str(value)) for name, value in saved.choices.items()}
    assert saved.version == 7
    assert choices >= {
        ("merged maps", "4"),
        ("split factor", "16"),
        ("task bytes", str(sizes.MIB)),
        ("merges early", "True"),
        ("fan-in 1", "3"),
        ("shrinks 1", "True"),
    }
    assert record.decode(record_of(rows().plan)).outputs["last"] != saved.outputs["last"]
    assert record.decode(record_of(rows().plan, KEPT.read_bytes())).outputs == saved.outputs


def total_bits(groups):
    values = dl.range(6000, 1).with_columns(key=c("id") % groups, x=1 / (c("id") + 3))
    return values.group_by("key").agg(c("x").sum()).collect().sort("key")["x"].to_numpy().tobytes().hex()


def test_sums_of_few_groups_have_the_same_bits_every_time(connected):
    assert len({total_bits(50) for _ in range(5)}) == 1


def test_so_do_those_of_a_functions_lazy_query(connected):
    def totals(frame):
        groups = frame.lazy().group_by(key=c("id") % 50, maintain_order=True)
        return groups.agg(x=(1 / (c("id") + 3)).sum()).collect()

    assert len({tuple(dl.range(6000, 1).map_batches(totals).collect()["x"]) for _ in range(5)}) == 1


if __name__ == "__main__":
    with (
        dl.connect(nodes=1, slots=2),
        mock.patch.multiple(sizes, **LARGE),
        mock.patch.multiple(few_groups, FIRST_FAN_IN=3, FAN_IN=2),
    ):
        KEPT.write_bytes(record_of(rows().plan))
