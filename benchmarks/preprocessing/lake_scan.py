"""Times scans of a Delta and an Iceberg table against `read_parquet` on the same files, in alternate turns.

Usage: python -m benchmarks.preprocessing.lake_scan FILES ROWS_PER_FILE
"""

import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import deltalake
import numpy as np
import polars as pl
import psutil
from pyiceberg.catalog.sql import SqlCatalog

import drumline as dl

TURNS = 7


def cpu_s():
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(each.cpu_times()[:4]) for each in processes)


def main(folder, files, rows):
    paths, rng = [str(folder / f"t/{at}.parquet") for at in range(files)], np.random.default_rng(0)
    for path in paths:
        frame = pl.DataFrame({f"c{at}": rng.integers(10 ** (at + 1), size=rows) for at in range(8)})
        frame.write_parquet(path, mkdir=True)
    deltalake.convert_to_deltalake(folder / "t")
    catalog = SqlCatalog("c", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("db")
    (table := catalog.create_table("db.t", frame.to_arrow().schema)).add_files(paths)
    readers = {
        "parquet": partial(dl.read_parquet, paths),
        "delta": partial(dl.read_delta, folder / "t"),
        "iceberg": partial(dl.read_iceberg, table),
    }
    taken, answers = {name: [] for name in readers}, set()
    with dl.connect(nodes=2, slots=2):
        for _ in range(TURNS + 1):
            for name, reader in readers.items():
                began, dataset = time.monotonic(), reader()
                opening_s, used, opened = time.monotonic() - began, cpu_s(), time.monotonic()
                answers.add(dataset.select(pl.all().sum()).collect().row(0))
                taken[name].append((opening_s, time.monotonic() - opened, cpu_s() - used))
    assert len(answers) == 1
    for name, (_, *turns) in taken.items():
        columns = zip(("open", "scan", "scan's CPU"), zip(*turns, strict=True), strict=True)
        print(
            name,
            *(f"| {what} {statistics.median(s):.2f} s ({min(s):.2f}-{max(s):.2f})" for what, s in columns),
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
