"""What a slow machine costs a gang. Every run must end with a clean run's bits.

`slow` throttles a node that has members, and `far` lengthens its round trips, which needs the right to make
network namespaces. `none` counts the moves of a run in which nothing is wrong.
"""

import argparse
import contextlib
import json
import sys
import time

import numpy as np

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import PROGRAMS, print_figures
from tests.faults.hosts import Hosts
from tests.support.cluster import Cluster
from tests.support.throttle import throttled

JOB = PROGRAMS / "gang_job.py"
PACE_WINDOW_S, NEAR_ENOUGH = 1.0, 1.1
MOVE_EVENTS = ("trial started", "trial ended", "gang moved", "gang stays")


def pace_figures(ends: np.ndarray, struck_at: float) -> dict:
    """The gang is back once a whole second's steps are within a tenth of their pace before the fault."""
    before, after = ends[ends < struck_at], ends[ends >= struck_at]
    before = before[len(before) // 4 :]
    step_s = np.diff(before).mean()
    steps_in_window = np.searchsorted(after, after + PACE_WINDOW_S) - np.arange(len(after))
    back = after[steps_in_window * step_s * NEAR_ENOUGH >= PACE_WINDOW_S]
    return {
        "step_before_ms": step_s * 1e3,
        "step_struck_ms": PACE_WINDOW_S / steps_in_window[0] * 1e3,
        "step_at_end_ms": np.diff(after[-len(after) // 3 :]).mean() * 1e3,
        "back_after_s": back[0] - struck_at if len(back) else None,
    }


def run(fault: str, args: argparse.Namespace, arguments: list[str]) -> dict:
    size = {"nodes": args.nodes, "slots": args.slots, "memory": "1GB"}
    in_namespaces = "far" in args.faults
    with (
        breakable_cluster(Hosts, **size) if in_namespaces else breakable_cluster(Cluster) as cluster,
        contextlib.ExitStack() as faults,
    ):
        if in_namespaces:
            cluster.delay(0)
        cluster.up() if in_namespaces else cluster.up(**size)
        job = cluster.start(JOB, *arguments)
        gang = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["step"]])[0]
        time.sleep(args.after_s)
        node, struck_at = gang["members"][args.rank]["node"], time.time()
        if fault == "slow":
            faults.enter_context(throttled(cluster.pid(node), args.slowness))
        elif fault == "far":
            cluster.move_away(node, args.farther_ms / 1e3)
        result = json.loads(job.wait(args.timeout_s).stdout.splitlines()[-1])
        faults.close()
        events = [event for event in cluster.json("events") if event["kind"] in MOVE_EVENTS]
    for event in events:
        print(f"{event['time'] - struck_at:6.2f} s  {event['kind']}: {event['text']}", file=sys.stderr)
    figures = {"fault": fault, "total_s": result["ended"] - result["began"], "weights": result["weights"]}
    figures["moves"] = sum(event["kind"] == "gang moved" for event in events)
    return figures | pace_figures(np.array(result["ends"]), struck_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to gang_job.py.")
    parser.add_argument("--faults", nargs="+", choices=["none", "slow", "far"], default=["none", "slow"])
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rank", type=int, default=-1, help="whose node is struck")
    parser.add_argument("--after-s", type=float, default=4)
    parser.add_argument("--slowness", type=float, default=3)
    parser.add_argument("--farther-ms", type=float, default=5)
    parser.add_argument("--timeout-s", type=float, default=7200)
    args, arguments = parser.parse_known_args()
    weights = set()
    for fault in args.faults * args.repeats:
        print_figures(figures := run(fault, args, arguments))
        weights.add(figures["weights"])
        if len(weights) > 1:
            sys.exit("the runs did not end with the same bits")


if __name__ == "__main__":
    main()
