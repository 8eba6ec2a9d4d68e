"""What a slow machine costs the nightly job. Every run must end with the same bits.

`slow` throttles a node that has members, and `far` lengthens its round trips, which needs the right to make
network namespaces. `none` is the clean run, and shows any move that was made for nothing.
"""

import argparse
import contextlib
import json
import sys
import time
from itertools import pairwise
from pathlib import Path

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import nightly_logs, print_figures
from benchmarks.jobs.nightly import JOB, SIZES
from benchmarks.marks import marks_in, pace_figures
from tests.faults.hosts import Hosts
from tests.support.cluster import Cluster
from tests.support.throttle import throttled

MOVE_EVENTS = ("copy", "replica", "trial", "gang moved", "gang stays")  # 0.3.0 has trials.
LONGEST_RUN_S = 7200


def run(fault: str, logs: Path, args: argparse.Namespace) -> dict:
    size, in_namespaces = SIZES[args.size], "far" in args.faults
    shape = {"nodes": size.nodes, "slots": size.slots, "memory": size.memory}
    with (
        breakable_cluster(Hosts, **shape) if in_namespaces else breakable_cluster(Cluster) as cluster,
        contextlib.ExitStack() as faults,
    ):
        if in_namespaces:
            cluster.delay(0)
        cluster.up() if in_namespaces else cluster.up(**shape)
        options = [f"--workers={size.workers}", f"--epochs={args.epochs}"]
        job = cluster.start(JOB, logs.absolute(), *options, *["--replicas=2"] * args.replicas)
        job.wait_for_output("mark")
        time.sleep(args.after_s)
        node, struck_at = cluster.status()["gangs"][0]["members"][args.rank]["node"], time.time()
        if fault == "slow":
            faults.enter_context(throttled(cluster.pid(node), args.slowness))
        elif fault == "far":
            cluster.move_away(node, args.farther_ms / 1e3)
        result = json.loads(job.wait(LONGEST_RUN_S).stdout.splitlines()[-1])
        faults.close()
        marks = marks_in(job.stdout)
        events = [event for event in cluster.json("events") if event["kind"].startswith(MOVE_EVENTS)]
    for event in events:
        print(f"{event['time'] - struck_at:6.2f} s  {event['kind']}: {event['text']}", file=sys.stderr)
    figures = {"fault": fault, "total_s": result["total_s"], "weights": result["weights"]}
    figures["moves"] = sum(event["kind"] in ("gang moved", "copy took over") for event in events)
    later = [mark.at for mark in marks if mark.at > struck_at]
    figures["longest_between_marks_s"] = max(end - start for start, end in pairwise(later))
    return figures | pace_figures(marks, struck_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=["none", "slow", "far"], default=["none", "slow"])
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--replicas", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rank", type=int, default=-1, help="whose node is struck")
    parser.add_argument("--after-s", type=float, default=6, help="from the first step")
    parser.add_argument("--slowness", type=float, default=3)
    parser.add_argument("--farther-ms", type=float, default=5)
    args = parser.parse_args()
    logs, weights = nightly_logs(args.data, SIZES[args.size].gb, 0), set()
    for fault in args.faults * args.repeats:
        print_figures(figures := run(fault, logs, args))
        weights.add(figures["weights"])
        if len(weights) > 1:
            sys.exit("the runs did not end with the same bits")


if __name__ == "__main__":
    main()
