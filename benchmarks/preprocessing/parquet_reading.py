"""Times the Parquet reader alone, on one thread, as an executor runs it.

python -m benchmarks.preprocessing.parquet_reading FOLDER [PYTHON ...]

It needs the right to make a network namespace, in which it serves the S3 inputs itself.
Each PYTHON is the interpreter of an installation to compare. They take turns, each read in a new process.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

ROWS, REPEATS = 8_000_000, 3
SPARK = {"use_deprecated_int96_timestamps": True, "store_schema": False}
# By name: files, rows in all, and options for the writer.
INPUTS = {
    "ordinary": (8, ROWS, {"row_group_size": 120_000}),
    "one large row group": (1, ROWS, {"row_group_size": ROWS}),
    "tiny row groups": (1, ROWS // 4, {"row_group_size": 1_000}),
    "tiny files": (5_000, 50_000, {}),
    "checksums": (8, ROWS, {"row_group_size": 120_000, "write_page_checksum": True}),
    "INT96": (8, ROWS, {"row_group_size": 120_000, **SPARK}),
    "INT96, large row group": (1, ROWS, {"row_group_size": ROWS, **SPARK}),
    "S3 ordinary": (8, ROWS, {"row_group_size": 120_000}),
    "S3 tiny row groups": (1, ROWS // 4, {"row_group_size": 1_000}),
    "S3 one large row group": (1, ROWS, {"row_group_size": ROWS}),
}


def generate(folder: Path, files: int, rows: int, options: dict[str, object]) -> None:
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    rng = np.random.default_rng(0)
    table = pa.table(
        {
            "id": np.arange(rows),
            "key": rng.zipf(1.3, rows) % 10_000,
            "value": rng.random(rows),
            "at": pa.array(rng.integers(0, 2 * 10**15, rows), pa.timestamp("us")),
            "name": pa.array([f"stop number {at}" for at in range(500)]).take(rng.integers(0, 500, rows)),
        }
    )
    folder.mkdir(parents=True)
    for at in range(files):
        pq.write_table(table.slice(at * rows // files, rows // files), folder / f"{at}.parquet", **options)


def measure(folder: str, storage_options: dict[str, str] | None) -> None:
    import pyarrow.parquet  # noqa: F401  # Imports are not timed.

    import drumline as dl
    from drumline.data.sources.source import Tally

    source, total = dl.read_parquet(folder, storage_options=storage_options).plan.source, 0
    splits, start = source.splits(source.pin(), 32 << 20), time.process_time()
    for split in splits:
        total += sum(frame["id"].sum() for frame in source.read([split], None, None, Tally()))
    peak_kib = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
    print(json.dumps([time.process_time() - start, peak_kib / 1024, total]))


def main(root: Path, pythons: list[str]) -> None:
    # Not at the top, since other installations run this file to measure.
    from tests.support import fake_s3, network

    with network.only_loopback(), fake_s3.serve() as s3:
        for name in INPUTS:
            compare(root, name, pythons, s3)


def compare(root: Path, name: str, pythons: list[str], s3: Any) -> None:
    environment = os.environ | {"POLARS_MAX_THREADS": "1"}
    files, rows, options = INPUTS[name]
    if not (folder := root / name.removeprefix("S3 ").replace(" ", "-")).exists():
        generate(folder, files, rows, options)
    source = [str(folder), None]
    if name.startswith("S3 "):
        s3.objects = {f"in/{path.name}": path.read_bytes() for path in folder.iterdir()}
        source = ["s3://bucket/in", s3.options()]
    runs: dict[str, list[list[float]]] = {python: [] for python in pythons}
    for python in pythons * REPEATS:
        s3.requests.clear()
        output = subprocess.check_output([python, __file__, "--measure", json.dumps(source)], env=environment)
        runs[python].append([*json.loads(output), len(s3.requests)])
    for python, results in runs.items():
        seconds, mib, totals, requests = map(sorted, zip(*results, strict=True))
        assert set(totals) == {rows * (rows - 1) // 2}
        print(
            f"{name:24} {seconds[REPEATS // 2]:.2f} CPU s (worst {seconds[-1]:.2f}), {mib[-1]:.0f} MiB, "
            f"{requests[-1]} requests  {python}",
            flush=True,
        )


if __name__ == "__main__":
    if sys.argv[1] == "--measure":
        measure(*json.loads(sys.argv[2]))
    else:
        main(Path(sys.argv[1]), sys.argv[2:] or [sys.executable])
