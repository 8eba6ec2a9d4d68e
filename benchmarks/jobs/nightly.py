"""Time the nightly job on a fresh local cluster, check its answer, and print one JSON line for each run.

With a fault, a clean run goes first, and the faulty one must end with the same bits. Each gets a cluster of
its own, since a second run finds the stores' pages already touched.
"""

import argparse
import contextlib
import json
import shutil
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.harness import PROGRAMS, local_cluster, nightly_logs, print_figures, status
from benchmarks.marks import follow_job
from tests.support.machines import signal_machines

JOB = PROGRAMS / "nightly_job.py"
PAUSE_S = 10


class Size(NamedTuple):
    gb: float
    nodes: int
    slots: int
    memory: str
    workers: int


SIZES = {
    "small": Size(0.25, 4, 2, "512MB", 4),
    "host": Size(8, 8, 4, "2GB", 16),
    "lake": Size(8, 8, 4, "2GB", 16),  # As the last 28 of 365 daily Parquet partitions on a local S3.
    "tight": Size(8, 8, 4, "256MB", 16),
    "rough": Size(8, 8, 4, "256MB", 20),
}


def strike(fault: str) -> float:
    """Kill or pause a machine that holds trainers, and so feature rows too. Returns when that was."""
    now = status()
    members = next(gang for gang in now["gangs"] if gang["state"] == "running")["members"]
    node = next(node for node in now["nodes"] if node["id"] == members[len(members) // 2]["node"])
    struck = time.time()
    signal_machines([node["pid"]], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    if fault == "kill":
        threading.Thread(target=shutil.rmtree, args=(node["dir"], True)).start()
    else:
        waking = threading.Timer(PAUSE_S, signal_machines, ([node["pid"]], signal.SIGCONT))
        waking.daemon = True  # A short run is over by then, and its cluster gone.
        waking.start()
    return struck


def run_job(arguments: list[str], fault: str | None = None, at_step: int = 0, job: tuple = (JOB,)) -> dict:
    """`job` is the words that name the program to Python."""
    started = time.time()
    figures, marks, recovery = follow_job(
        [*job, *arguments], partial(strike, fault) if fault else None, at_step
    )
    for key in ("started_at", "first_step_at", "first_step_s", "total_s"):  # Here they count from the launch.
        figures.pop(key, None)
    figures = {"total_s": figures.pop("ended_at") - started} | figures
    ready = figures.pop("rows_ready_at", None)
    if marks:
        figures["first_step_s"] = marks[0].at - started
    if marks and ready:
        figures["rows_to_first_step_s"] = marks[0].at - ready
    return figures | recovery


@contextlib.contextmanager
def peak_bytes(figures: dict) -> Iterator[None]:
    """Samples what the stores and their spill files hold. It takes a core, so times are then not fair."""
    has_ended = threading.Event()

    def sample() -> None:
        while not has_ended.wait(0.1):
            held = sum(node["store_bytes"] + node["spilled_bytes"] for node in status()["nodes"])
            figures["peak_gb"] = max(figures.get("peak_gb", 0), held / 1e9)

    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(sample)
        try:
            yield
        finally:
            has_ended.set()
        sampling.result()


def stage_figures() -> dict:
    stages = max(status()["jobs"], key=lambda job: int(job["id"][1:]))["stages"]
    return {
        "stages_s": sum(stage["seconds"] for stage in stages),
        "input_bytes_read_again": sum(stage["redone_input_bytes"] for stage in stages),
    }


def main(stack: contextlib.ExitStack) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--fault", choices=["kill", "pause"], help="strikes one machine halfway through")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--epochs", type=int, default=20, help="0 only preprocesses")
    parser.add_argument("--materialize", action="store_true", help="finish preprocessing before training")
    parser.add_argument("--scatter", action="store_true", help="shuffle=True in place of blocks")
    parser.add_argument("--pieces", type=int, default=0, help="call map_reduce, with pieces of so many rows")
    parser.add_argument("--worker-slots", type=int, default=1)
    parser.add_argument("--peak", action="store_true", help="also report the most bytes stored or spilled")
    for field, kind in Size.__annotations__.items():
        parser.add_argument(f"--{field}", type=kind, help="instead of the size's")
    args = parser.parse_args()
    size = SIZES[args.size]._replace(**{f: getattr(args, f) for f in Size._fields if getattr(args, f)})
    logs = nightly_logs(args.data, size.gb, args.seed)
    arguments = [str(logs), f"--workers={size.workers}", f"--epochs={args.epochs}"]
    arguments += ["--materialize"] * args.materialize + ["--scatter"] * args.scatter
    arguments += [f"--pieces={args.pieces}", f"--slots={args.worker_slots}"]
    if args.size == "lake":
        from benchmarks.local_s3 import FIRST_DAY, TABLE, daily_files, local_s3  # It loads Polars.

        options = stack.enter_context(local_s3(daily_files(logs)))
        arguments += [f"--logs={TABLE}", f"--since={FIRST_DAY}", f"--storage-options={json.dumps(options)}"]

    @contextlib.contextmanager
    def used_cluster() -> Iterator[float]:
        with local_cluster(size.nodes, size.slots, size.memory) as up_s:
            # As for the peers, the cluster has run something before the clock starts.
            run_job([str(nightly_logs(args.data, 0.25, args.seed)), "--epochs=0"])
            yield up_s

    with used_cluster() as up_s:
        peak = {}
        with peak_bytes(peak) if args.peak else contextlib.nullcontext():
            clean, runs = run_job(arguments), []
        print_figures({"size": args.size, "up_s": up_s} | clean | peak | stage_figures())
    if args.size == "rough":
        with used_cluster(), ThreadPoolExecutor(2) as pool:
            started = time.time()
            runs = list(pool.map(run_job, [arguments] * 2, ["pause", None], [clean["steps"] // 2] * 2))
            both_s = time.time() - started
        for run in runs:
            print_figures(run)
        print_figures({"both_s": both_s, "over_clean": both_s / (2 * clean["total_s"])})
    elif args.fault:
        with used_cluster():
            runs = [run_job(arguments, args.fault, clean["steps"] // 2)]
            over_clean = runs[0]["total_s"] / clean["total_s"]
            print_figures({"fault": args.fault, "over_clean": over_clean} | runs[0] | stage_figures())
    if any(run["weights"] != clean["weights"] for run in runs):
        sys.exit("a run with a fault did not end with the clean run's bits")


if __name__ == "__main__":
    with contextlib.ExitStack() as cleanup:
        main(cleanup)
