"""Times `write_delta` against `write_parquet` of the same rows in alternate turns, and then a merge.

Usage: python -m benchmarks.preprocessing.delta_write ROWS DAYS
With 0 days the table has no partitions.
"""

import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

import polars as pl

import drumline as dl
from benchmarks.preprocessing.lake_scan import cpu_s

TURNS = 5


def timed(call, *arguments, **options):
    began, used = time.monotonic(), cpu_s()
    call(*arguments, **options)
    return time.monotonic() - began, cpu_s() - used


def main(folder, count, days):
    id, keys = pl.col("id"), ["day"] if days else []
    columns = {f"c{at}": (id.hash(at) % 10 ** (at + 1)).cast(pl.Int64) for at in range(5)}
    columns |= {
        "x": id.hash(9) / 2**64,
        "text": (id.hash(8) % 5000).cast(pl.String),
        "day": id * days // count,
    }
    rows = dl.range(count, 32).with_columns(**columns)
    late = rows.filter(id >= count * 0.95, id % 100 == 0).with_columns(c0=-1)
    taken = {"write_parquet": [], "write_delta": [], "merge": []}
    with dl.connect(nodes=2, slots=2):
        for _ in range(TURNS + 1):
            taken["write_parquet"].append(timed(rows.write_parquet, folder / "p", partition_by=keys))
            taken["write_delta"].append(timed(rows.write_delta, folder / "d", partition_by=keys))
            taken["merge"].append(timed(late.write_delta, folder / "d", mode="merge", on="id"))
            table = dl.read_delta(folder / "d")
            assert (table.count(), table.filter(c0=-1).count()) == (count, late.count())
            shutil.rmtree(folder / "p"), shutil.rmtree(folder / "d")
    for name, (_, *turns) in taken.items():
        both = zip(("wall", "CPU"), zip(*turns, strict=True), strict=True)
        print(
            name, *(f"| {what} {statistics.median(s):.2f} s ({min(s):.2f}-{max(s):.2f})" for what, s in both)
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
