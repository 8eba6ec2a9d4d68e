"""CPU time of sessions, rolling windows and as-of joins beside one Polars process, with sums compared.

Logs span 60 days. `one` has a single key, `even` 5,000, and in `hot` one of those holds half of the rows.
Those three are in the order of time, and `mixed` is `hot` in no order.
"""

import argparse
import math
import os
import time
from pathlib import Path

from benchmarks.harness import local_cluster, print_figures, scratch_folder

HOUR_US = 3600 * 10**6
KINDS = "one", "even", "hot", "mixed"


def write_logs(pl, np, folder: Path, kind: str, rows: int) -> None:
    rng, files, span = np.random.default_rng(0), max(rows // 10**6, 4), 1440 * HOUR_US
    for at in range(files):
        count = rows // files
        times = np.sort(rng.integers(span * at // files, span * (at + 1) // files, count))
        is_hot = rng.random(count) < {"one": 1, "even": 0}.get(kind, 0.5)
        columns = {"at": rng.integers(0, span, count) if kind == "mixed" else times, "y": rng.random(count)}
        frame = pl.DataFrame(columns | {"key": np.where(is_hot, 0, rng.integers(0, 5000, count))})
        frame.cast({"at": pl.Datetime("us")}).write_parquet(folder / f"{at:03}.parquet")


def queries(pl, dl, is_mixed: bool) -> dict:
    at, y = pl.col("at"), pl.col("y")
    hourly = pl.select(at=(pl.int_range(1440) * HOUR_US).cast(pl.Datetime("us")), r=pl.int_range(1440) % 30)
    daily = hourly.gather_every(24).join(pl.select(key=pl.int_range(5000)), how="cross").sort("at")

    def as_of(rows, right, **options):
        if isinstance(rows, dl.Dataset):
            right = dl.from_polars(right) if isinstance(right, pl.DataFrame) else right
        else:
            rows, right = (each.lazy().sort("at") if is_mixed else each.lazy() for each in (rows, right))
        return rows.join_asof(right, on="at", check_sortedness=False, **options)

    windows = {
        "sessions": (at.diff() > pl.duration(minutes=30))
        .fill_null(True)
        .cum_sum()
        .over("key", order_by="at"),
        "rolling 1h": y.rolling_mean_by("at", "1h").over("key"),
        "rolling 28d": y.rolling_mean_by("at", "28d").over("key"),
        "ewm": y.ewm_mean_by("at", half_life="1h").over("key"),
    }
    return {name: lambda rows, each=each: rows.with_columns(r=each) for name, each in windows.items()} | {
        "no window": lambda rows: rows.with_columns(r=at.to_physical() + pl.col("key")),
        "as-of small": lambda rows: as_of(rows, hourly),
        "as-of small by key": lambda rows: as_of(rows, daily, by="key"),
        "as-of large": lambda rows: as_of(rows, rows.filter(y < 0.3).select("key", "at", r=y), by="key"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[4_000_000])
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--only", nargs="+", default=[""], help="parts of the queries' names")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    os.environ["POLARS_MAX_THREADS"] = "2"  # Read when Polars is imported.
    import numpy as np
    import polars as pl

    import drumline as dl
    from benchmarks.training.scattering import cpu_s

    systems = {"polars": (pl.scan_parquet, time.process_time), "drumline": (dl.read_parquet, cpu_s)}
    with local_cluster(2, 1, "1GB"), dl.connect():
        dl.range(100_000, blocks=8).group_by(pl.col("id") % 3).len().collect()  # Starts the executors.
        for kind, rows in ((kind, rows) for kind in args.kinds for rows in args.rows):
            with scratch_folder() as folder:
                write_logs(pl, np, Path(folder), kind, rows)
                for name, query in queries(pl, dl, kind == "mixed").items():
                    if not any(part in name for part in args.only):
                        continue
                    seconds, totals = {system: [] for system in systems}, []
                    for system, (read, clock) in [*systems.items()] * args.repeats:
                        before = clock()
                        totals.append(
                            query(read(folder)).select((pl.col("r") * pl.col("y")).sum()).collect().item()
                        )
                        seconds[system].append(clock() - before)
                    if not all(math.isclose(each, totals[0], rel_tol=1e-6) for each in totals):
                        raise SystemExit(f"{name} on {kind} logs differs from Polars: {totals}")
                    theirs, ours = (float(np.median(each)) for each in seconds.values())
                    figures = {"polars_cpu_s": theirs, "cpu_s": ours, "worst": max(seconds["drumline"])}
                    print_figures(
                        {"query": name, "logs": kind, "rows": rows, **figures, "ratio": ours / theirs}
                    )


if __name__ == "__main__":
    main()
