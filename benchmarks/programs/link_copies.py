"""Make far more logs than a disk holds: hard-linked copies, for `nightly_job.py --copies`.

Run it on every machine. With `--reference`, on the one that runs the job, it also writes the right answer.
"""

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "examples" / "nightly"))

import features as f
import numpy as np
import polars as pl
import reference

TRIPS_APART = 10**7  # Each copy gets trip ids of its own.


def link(data: Path, copies: int) -> None:
    for copy in range(copies):
        folder = data / f"copies-{copies}" / f"copy={copy}"
        folder.mkdir(parents=True, exist_ok=True)
        for file in (data / "logs").iterdir():
            if not (folder / file.name).exists():
                os.link(file, folder / file.name)


def answer(data: Path, copies: int) -> dict:
    """Every copy has the same rows, apart from their ids and a history that is `copies` times as long."""
    logs = pl.scan_csv(data / "logs" / "*.csv", schema=f.LOG_SCHEMA)
    segments = f.segments(logs.filter(f.IS_ARRIVAL).select(f.ARRIVAL_COLUMNS).collect())
    history = segments.group_by(f.HISTORY_KEYS).agg(total * copies for total in f.HISTORY)
    rows = segments.join(history, on=f.HISTORY_KEYS)
    rows = rows.join(pl.read_csv(data / "routes.csv"), on="route_id").select(f.ROW)
    ids = rows["row_id"].to_numpy()
    with ThreadPoolExecutor() as pool:
        prints = pool.map(lambda copy: reference.fingerprint(ids + copy * TRIPS_APART * 128), range(copies))
    return {
        "rows": rows.height * copies,
        "fingerprint": sum(prints) % 2**64,
        "x_sum": float(rows["x"].to_numpy().sum(dtype=np.float64)) * copies,
        "y_sum": float(rows["y"].to_numpy().sum(dtype=np.float64)) * copies,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a folder from generate.py")
    parser.add_argument("copies", type=int)
    parser.add_argument("--reference", action="store_true")
    args = parser.parse_args()
    link(args.data, args.copies)
    if args.reference:
        (args.data / f"reference-{args.copies}.json").write_text(json.dumps(answer(args.data, args.copies)))
