"""The CPU time of the nightly job's preprocessing, from CSV and from Parquet, beside one Polars process.

python -m benchmarks.preprocessing.nightly_formats FOLDER [--gb 3] [--cores 4] [--times 3]

The engines take turns, after one turn that starts the executors. The rows end in memory.
"""

import argparse
import os
import statistics
import sys
from pathlib import Path

from benchmarks.harness import NIGHTLY, local_cluster, nightly_logs, print_figures


def measure(data: Path, format: str, times: int) -> dict[str, float]:
    import features as f
    import nightly
    import polars as pl

    import drumline as dl
    from benchmarks.training.scattering import cpu_s

    files = f"{data}/logs/*.csv" if format == "csv" else f"{data}/parquet/*.parquet"
    options = {"schema": f.LOG_SCHEMA} if format == "csv" else {}

    def on_polars() -> pl.DataFrame:
        arrivals = getattr(pl, f"scan_{format}")(files, **options).filter(f.IS_ARRIVAL)
        segments = f.segments(arrivals.select(f.ARRIVAL_COLUMNS).collect()).lazy()
        rows = segments.join(segments.group_by(f.HISTORY_KEYS).agg(f.HISTORY), on=f.HISTORY_KEYS)
        return rows.join(pl.scan_csv(data / "routes.csv"), on="route_id").select(f.ROW).collect()

    def on_drumline() -> dl.Dataset:
        return nightly.feature_rows(str(data), getattr(dl, f"read_{format}")(files, **options)).materialize()

    seconds, answers = {on_polars: [], on_drumline: []}, set()
    for _ in range(times + 1):
        for job, turns in seconds.items():
            started = cpu_s()
            rows = job()
            turns.append(cpu_s() - started)
            totals = rows.select(pl.len(), pl.col("row_id").sum())
            answers.add((totals if job is on_polars else totals.collect()).row(0))
            del rows
    assert len(answers) == 1, answers
    theirs, ours = (turns[1:] for turns in seconds.values())
    ratios = [one / other for one, other in zip(ours, theirs, strict=True)]
    figures = {"polars_s": statistics.median(theirs), "drumline_s": statistics.median(ours)}
    figures |= {"ratio": statistics.median(ratios), "worst_ratio": max(ratios)}
    return {f"{format}_{name}": value for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gb", type=float, default=3)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--times", type=int, default=3)
    args = parser.parse_args()
    data = nightly_logs(args.folder, args.gb, seed=0)
    os.environ["POLARS_MAX_THREADS"] = str(args.cores)  # Before Polars is imported.
    sys.path.insert(0, str(NIGHTLY))
    import features as f
    import polars as pl

    import drumline as dl

    for path in (data / "logs").glob("*.csv"):
        if not (copy := data / "parquet" / f"{path.stem}.parquet").exists():
            pl.read_csv(path, schema=f.LOG_SCHEMA).write_parquet(copy, mkdir=True)
    with local_cluster(1, args.cores, f"{max(round(2 * args.gb), 2)}GB"), dl.connect():
        print_figures(measure(data, "csv", args.times) | measure(data, "parquet", args.times))


if __name__ == "__main__":
    main()
