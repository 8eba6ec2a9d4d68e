"""A pipeline of another shape than the nightly job's, so that no gain is special to that one.

Clicks and sessions, both too large to broadcast, are joined on a key of which one value has a third of the
clicks. The result is aggregated by user and page, and a gang fits a table of 4 MB, whose whole gradient is
summed in every step. Each epoch's rows are checked against one Polars process, which is also timed.
"""

import argparse
import hashlib
import json
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import local_cluster, print_figures
from benchmarks.jobs import nightly

CLICKS_PER_FILE, CLICKS_PER_SESSION, SESSIONS_PER_USER = 1_000_000, 4, 4
PAGES, PAGES_PER_SESSION, AREAS = 1024, 3, 512
HOT_SESSION = 0  # Where a logger puts clicks that have none.
BATCH_SIZE = 4096
JOB = "-m", __spec__.name
c = pl.col


def generate(folder: Path, files: int, seed: int) -> None:
    sessions_per_file = CLICKS_PER_FILE // CLICKS_PER_SESSION
    count, random = files * sessions_per_file, np.random.default_rng(seed)
    users = random.integers(0, count // SESSIONS_PER_USER, count)
    dwell_by_cell = random.uniform(1_000, 9_000, (AREAS, PAGES))
    for name in ("clicks", "sessions"):
        (folder / name).mkdir(parents=True, exist_ok=True)
    for at, ids in enumerate(random.permutation(count).reshape(files, -1)):
        sessions = {"session": ids, "user": users[ids], "area": users[ids] % AREAS, "bytes": ids * 7 % 10_007}
        pl.DataFrame(sessions).write_parquet(folder / "sessions" / f"{at:04}.parquet")
        session = random.integers(0, count, CLICKS_PER_FILE)
        session[random.random(CLICKS_PER_FILE) < 1 / 3] = HOT_SESSION
        page = (session * 31 + random.integers(0, PAGES_PER_SESSION, CLICKS_PER_FILE)) % PAGES
        dwell = dwell_by_cell[users[session] % AREAS, page] + random.normal(0, 200, CLICKS_PER_FILE)
        clicks = {"session": session, "page": page, "dwell_ms": dwell.astype(np.int64)}
        pl.DataFrame(clicks).write_parquet(folder / "clicks" / f"{at:04}.parquet")


def feature_rows(read, folder: Path):
    """`read` is Drumline's or Polars'."""
    clicks, sessions = (read(f"{folder}/{name}/*.parquet") for name in ("clicks", "sessions"))
    return (
        clicks.join(sessions, on="session")
        .group_by("user", "page")
        .agg(c("area").first(), c("dwell_ms").mean(), c("bytes").sum(), pl.len().alias("clicks"))
        .select(
            key=c("user") * PAGES + c("page"),
            cell=c("area") * PAGES + c("page"),
            clicks=c("clicks").cast(pl.Int64),
            bytes=c("bytes"),
            y=(c("dwell_ms") / 10_000).cast(pl.Float32),
        )
    )


def checksums(rows) -> np.ndarray:
    """They wrap around, so they add up in any order."""
    mixed = (rows["key"] * 0x2545F4914F6CDD1D + rows["clicks"]) * 0x61C8864680B583EB + rows["bytes"]
    return np.array([len(mixed), rows["clicks"].sum(), (mixed ^ (mixed >> 29)).sum()])


def fit(gang: dl.Gang, epochs: int) -> dict:
    weights = np.zeros(AREAS * PAGES, np.float64)
    sums, floats = np.zeros((epochs, 3), np.int64), np.zeros((epochs, 2))
    gang.track(weights=weights, sums=sums, floats=floats)
    gradient, steps = np.empty_like(weights), []
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(BATCH_SIZE):
            errors = weights[batch["cell"]] - batch["y"]
            gang.all_reduce(np.bincount(batch["cell"], errors, len(weights)), out=gradient)
            weights -= np.multiply(gradient, 0.3, out=gradient)
            sums[epoch.index] += checksums(batch)
            floats[epoch.index] += batch["y"].sum(dtype=np.float64), errors @ errors
            if gang.rank == 0 and len(steps) % 16 == 0:
                print("mark", gang.generation, gang.step, time.time(), flush=True)
            steps.append(time.perf_counter())
    digest = hashlib.sha256(weights).hexdigest()[:16]
    return {"weights": digest, "sums": sums, "floats": floats, "steps_ms": np.diff(steps) * 1e3}


def run_job(args: argparse.Namespace) -> None:
    expected, started = json.loads((args.job / "reference.json").read_text()), time.time()
    dl.connect()
    rows = feature_rows(dl.read_parquet, args.job)
    if not args.epochs:
        rows = rows.materialize()
        figures = {"started_at": started, "ended_at": time.time(), "prep_s": time.time() - started}
        frame = rows.collect()
        sums, y_sums = (
            [checksums({key.name: key.to_numpy() for key in frame})],
            [frame["y"].cast(float).sum()],
        )
    else:
        result = dl.train(partial(fit, epochs=args.epochs), rows, workers=args.workers)
        figures, first = {"started_at": started, "ended_at": time.time()}, result.values[0]
        sums, floats = (sum(rank[key] for rank in result.values) for key in ("sums", "floats"))
        y_sums, loss = floats[:, 0], floats[-1, 1] / expected["sums"][0]
        figures |= {"steps": result.steps, "generations": result.generations, "weights": first["weights"]}
        figures |= {"loss": loss, "median_step_ms": np.median(first["steps_ms"])}
        figures["p99_step_ms"] = np.percentile(first["steps_ms"], 99)
        if len({rank["weights"] for rank in result.values}) > 1 or loss > 0.05:
            sys.exit(f"the ranks hold different weights, or the loss of {loss} is too high")
    if not (np.array(sums) == expected["sums"]).all() or not np.allclose(
        y_sums, expected["y_sum"], rtol=1e-6
    ):
        sys.exit(f"the rows gave {sums} and {y_sums}, not {expected}")
    print(json.dumps(figures), flush=True)


def write_reference(folder: Path) -> float:
    """Returns the seconds that Polars took."""
    started = time.monotonic()
    rows = feature_rows(pl.scan_parquet, folder).collect()
    seconds = time.monotonic() - started
    sums = checksums({column.name: column.to_numpy() for column in rows}).tolist()
    (folder / "reference.json").write_text(json.dumps({"sums": sums, "y_sum": rows["y"].cast(float).sum()}))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--million-clicks", type=int, default=48)
    parser.add_argument("--fault", choices=["kill", "pause"], help="strikes one machine halfway through")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated input is kept")
    parser.add_argument("--epochs", type=int, default=2, help="0 only preprocesses")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--memory", default="2GB")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--job", type=Path, help="only run the program on this input, on a running cluster")
    args = parser.parse_args()
    if args.job:
        return run_job(args)
    folder = (args.data / f"{args.million_clicks}m-clicks-seed{args.seed}").resolve()
    if not (folder / "reference.json").exists():
        generate(folder, args.million_clicks, args.seed)
    polars_s = write_reference(folder)
    arguments = [f"--job={folder}", f"--workers={args.workers}", f"--epochs={args.epochs}"]
    with local_cluster(args.nodes, args.slots, args.memory):
        nightly.run_job([*arguments, "--epochs=0"], job=JOB)  # As for the nightly job, the stores are warm.
        clean = nightly.run_job(arguments, job=JOB)
        print_figures({"polars_s": polars_s} | clean | nightly.stage_figures())
        if args.fault:
            run = nightly.run_job(arguments, args.fault, clean["steps"] // 2, job=JOB)
            over_clean = run["total_s"] / clean["total_s"]
            print_figures({"fault": args.fault, "over_clean": over_clean} | run | nightly.stage_figures())
            if run["weights"] != clean["weights"]:
                sys.exit("the run with a fault did not end with the clean run's bits")


if __name__ == "__main__":
    main()
