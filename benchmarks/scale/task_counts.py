"""A 40 TB job's counts with tiny rows: 160,000 splits, a shuffle, and 100,000 blocks into a gang of 64.

Each share of that size runs on a new cluster, and prints what the driver, the controller, the nodes and their
workers spent. Everything is counted by the kernel, messages as reads and writes.
"""

import argparse
import contextlib
import json
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status

SPLITS, BLOCKS, ROWS_PER_SPLIT = 160_000, 100_000, 16
SAMPLE_S = 0.25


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
    from drumline.data.planner import planner, sizes

    if args.tasks:  # Tiny rows share about 1,000 tasks in each stage, which hides how tasks scale.
        sizes.TINY_TASKS, planner.MAX_KEYED_TASKS = (int(count * share) for count in args.tasks)
        sizes.MANY_TASKS = sizes.TINY_TASKS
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


def store_bytes(node: dict) -> int:
    """Every page of the arena that was ever used, and what is on disk now."""
    files = [
        path for path in Path(f"/proc/{node['pid']}/fd").iterdir() if "memfd:drumline" in str(path.resolve())
    ]
    files = [*files[:1], *Path(node["dir"]).glob("**/spill/*")]
    return sum(path.stat().st_blocks * 512 for path in files)


def watch_cluster(job: subprocess.Popen, nodes: list[dict]) -> dict:
    """CPU time, and the peak of the memory that processes do not share, until the job ends."""
    daemons = [psutil.Process(node["pid"]) for node in nodes]
    before, cpu_s, peaks = None, {}, np.zeros(4)
    while job.poll() is None:
        own = {}
        for process in (each for daemon in daemons for each in (daemon, *daemon.children(recursive=True))):
            with contextlib.suppress(psutil.Error):
                cpu_s[process], memory = sum(process.cpu_times()[:2]), process.memory_info()
                own[process] = memory.rss - memory.shared
        before = before or dict(cpu_s)
        with contextlib.suppress(OSError):  # A spill file may go while it is counted.
            of_nodes = [own.pop(daemon) for daemon in daemons]
            now = max(of_nodes), sum(of_nodes), sum(own.values()), sum(map(store_bytes, nodes))
            peaks = np.maximum(peaks, now)
        time.sleep(SAMPLE_S)
    used = {process: seconds - (before or {}).get(process, 0) for process, seconds in cpu_s.items()}
    figures = {"nodes_cpu_s": sum(map(used.pop, daemons)), "workers_cpu_s": sum(used.values())}
    return figures | dict(
        zip(("largest_node_mb", "nodes_mb", "workers_mb", "stores_mb"), peaks / 2**20, strict=True)
    )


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
    for share in args.shares:
        with local_cluster(args.nodes, args.slots, "256MB"):
            nodes = status()["nodes"]
            job = subprocess.Popen(
                [sys.executable, *sys.orig_argv[1:], f"--job={share}"], stdout=subprocess.PIPE
            )
            cluster = watch_cluster(job, nodes)
            if job.returncode:
                sys.exit(job.returncode)
            print_figures(json.loads(job.communicate()[0]) | cluster)


if __name__ == "__main__":
    main()
