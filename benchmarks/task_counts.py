"""A 40 TB job's counts with tiny rows: 160,000 splits, a shuffle, and 100,000 blocks into a gang of 64.

Each share of that size runs as a new program on one cluster, and prints what the driver and the controller
spent. Messages are counted by the kernel, as reads and writes, so the system's own counters play no part.
"""

import argparse
import json
import resource
import subprocess
import sys
import time

import numpy as np
import psutil
from harness import local_cluster, print_figures, status

import drumline as dl

SPLITS, BLOCKS, ROWS_PER_SPLIT = 160_000, 100_000, 16


def fit(gang: dl.Gang) -> list[int]:
    sums = np.zeros(3, np.int64)
    gang.track(sums=sums)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(512):
            ids = batch["id"]
            sums += gang.all_reduce(np.array([len(ids), ids.sum(), (ids * ids).sum()]))
    return sums.tolist()


def spent(process: psutil.Process) -> np.ndarray:
    io = process.io_counters()
    return np.array(
        [sum(process.cpu_times()[:2]), io.read_count + io.write_count, io.read_chars + io.write_chars]
    )


def run_job(args: argparse.Namespace, share: float) -> None:
    from drumline.data.engine import planner, sizes

    if args.tasks:  # Tiny rows share about 1,000 tasks in each stage, which hides how tasks scale.
        sizes.TINY_TASKS, planner.MAX_KEYED_TASKS = (int(count * share) for count in args.tasks)
    splits, blocks = int(SPLITS * share), int(BLOCKS * share)
    rows = dl.range(count := splits * ROWS_PER_SPLIT, blocks=splits).repartition(blocks, by="id")
    if args.task_per_block:
        rows = rows.repartition(blocks)
    dl.connect()
    watched = {"driver": psutil.Process(), "controller": psutil.Process(status()["controllers"][0]["pid"])}
    before, started = {name: spent(process) for name, process in watched.items()}, time.monotonic()
    result = dl.train(fit, rows, workers=args.workers)
    figures = {"share": share, "total_s": time.monotonic() - started}
    for name, process in watched.items():
        cpu_s, calls, size = spent(process) - before[name]
        figures |= {f"{name}_cpu_s": cpu_s, f"{name}_reads_and_writes": int(calls), f"{name}_mb": size / 1e6}
    figures["driver_peak_memory_mb"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    stages = max(status()["jobs"], key=lambda job: int(job["id"][1:]))["stages"]
    figures["tasks"] = [stage["tasks"] for stage in stages]
    figures["stages_s"] = [round(stage["seconds"], 1) for stage in stages]
    if result.values[0] != [count, count * (count - 1) // 2, (count - 1) * count * (2 * count - 1) // 6]:
        sys.exit("the gang did not get each row once")
    print(json.dumps(figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shares", type=float, nargs="+", default=[0.1, 1])
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--slots", type=int, default=5)
    parser.add_argument("--tasks", type=int, nargs=2, metavar=("MAPS", "REDUCERS"), help="at the whole size")
    parser.add_argument("--task-per-block", action="store_true", help="cut the shuffled rows once more")
    parser.add_argument("--job", type=float, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.job:
        return run_job(args, args.job)
    with local_cluster(args.nodes, args.slots, "256MB"):
        for share in args.shares:
            print_figures(json.loads(subprocess.check_output([sys.executable, *sys.argv, f"--job={share}"])))


if __name__ == "__main__":
    main()
