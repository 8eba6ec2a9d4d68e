"""The nightly job's preprocessing with every machine healthy, with one throttled, and without that one.

Each node gets cores of its own. The throttled one, store and all, shares one core with busy loops.
"""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from benchmarks.harness import local_cluster, nightly_logs, print_figures, status
from benchmarks.jobs.nightly import run_job, stage_figures


def pin(node: dict, cores: list[int]) -> None:
    leader = psutil.Process(node["pid"])
    for process in (leader, *leader.children(recursive=True)):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--gb", type=float, default=4)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--busy-loops", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    logs, cores = nightly_logs(args.data, args.gb, 0), sorted(os.sched_getaffinity(0))
    slots = len(cores) // args.nodes

    def measure(case: str) -> None:
        times = [round(run_job([str(logs), "--epochs=0"])["prep_s"], 2) for _ in range(args.repeats)]
        print_figures({"case": case, "prep_s": times, "last_stages_s": stage_figures()["stages_s"]})

    with local_cluster(args.nodes, slots, "2GB"):
        run_job([str(logs), "--epochs=0"])
        nodes = status()["nodes"]
        for at, node in enumerate(nodes):
            pin(node, cores[at * slots : (at + 1) * slots])
        measure("healthy")
        pin(nodes[0], cores[:1])
        loops = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(args.busy_loops)]
        try:
            for loop in loops:
                os.sched_setaffinity(loop.pid, cores[:1])
            measure("throttled")
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()
        os.killpg(nodes[0]["pid"], signal.SIGKILL)
        measure("without")


if __name__ == "__main__":
    main()
