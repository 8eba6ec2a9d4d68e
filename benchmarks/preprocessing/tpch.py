"""Times the TPC-H queries beside one Polars process on the same cores, and checks every answer.

    python -m benchmarks.preprocessing.tpch [--scale 10] [--nodes 4] [--slots 4] [--only 1 6] [--data FOLDER]

`tpchgen-cli`, from the `benchmarks` extra, writes the tables as Parquet with decimals. Both systems read
those files, and Polars uses its default engine. One JSON line for each query, and one for all.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from benchmarks.harness import local_cluster, print_figures, scratch_folder

TABLES = ("region", "nation", "supplier", "customer", "part", "partsupp", "orders", "lineitem")


def generate(root: Path, scale: float, files: int) -> Path:
    """A folder for each table, unless an earlier run made them."""
    folder = root / f"scale{scale:g}-files{files}"
    if not (done := folder / "done").exists():
        generator = Path(sys.executable).with_name("tpchgen-cli")
        options = [f"--scale-factor={scale}", f"--parts={files}", f"--output-dir={folder}", "--overwrite"]
        subprocess.run([generator, "parquet", "--quiet", *options], check=True)
        done.touch()
        os.sync()  # Or the kernel writes the tables out during the timed runs.
    return folder


def answer(query, limit: int | None):
    """A dataset's `head` gives a frame, and a lazy frame's gives a lazy one."""
    rows = query if limit is None else query.head(limit)
    return rows.collect() if hasattr(rows, "collect") else rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--files", type=int, default=16, help="for each table")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", type=int, nargs="+", default=range(1, 23), help="queries' numbers")
    parser.add_argument("--data", type=Path, help="a folder in which to keep the tables for later runs")
    args = parser.parse_args()
    cores = args.nodes * args.slots
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])  # The cluster inherits it.
    os.environ["POLARS_MAX_THREADS"] = str(cores)  # Read when Polars is imported.
    import polars as pl
    from polars.testing import assert_frame_equal

    import drumline as dl
    from benchmarks.preprocessing.tpch_queries import LIMITS, QUERIES

    with scratch_folder() as scratch, local_cluster(args.nodes, args.slots, "2GB"), dl.connect():
        folder = generate(args.data or Path(scratch), args.scale, args.files)
        systems = [
            SimpleNamespace(scale=args.scale, **{name: read(folder / name) for name in TABLES})
            for read in (dl.read_parquet, pl.scan_parquet)
        ]
        ratios = {}
        for number in args.only:
            ours, theirs = [], []
            for _ in range(args.repeats):
                answers = []
                for tables, seconds in zip(systems, (ours, theirs), strict=True):
                    started = time.perf_counter()
                    answers.append(answer(QUERIES[number](tables), LIMITS.get(number)))
                    seconds.append(time.perf_counter() - started)
                assert_frame_equal(*answers, rel_tol=1e-9, abs_tol=0)
            times = {"drumline_s": statistics.median(ours), "polars_s": statistics.median(theirs)}
            ratios[number] = times["drumline_s"] / times["polars_s"]
            print_figures({"query": number, **times, "ratio": ratios[number], "worst_s": max(ours)})
        print_figures(
            {"geometric_mean": statistics.geometric_mean(ratios.values()), "largest": max(ratios.values())}
        )


if __name__ == "__main__":
    main()
