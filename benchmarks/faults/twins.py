"""What second copies cost each step of a gang whose machines are some milliseconds apart.

The members sleep in place of work, so one host can stand for many. `--short-of-rows` throttles the spare
nodes' own processes, which fetch the rows. `slow` triples a node's work, and `silent` pauses it for good.
It needs the right to make network namespaces.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import threading
import time
from collections.abc import Iterator

import numpy as np

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import print_figures
from tests.faults.hosts import Hosts
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl

def widen(frame):
    return frame.with_columns(x=np.random.default_rng(0).random((len(frame), 8)))

def fit(gang):
    gang.track(total=(total := np.zeros(2000)))
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(512):
            time.sleep(0.012 if os.path.exists(f"{folder}/slow-{os.getpgrp()}") else 0.004)
            total += gang.all_reduce(np.full(2000, float(batch["id"].sum())))
            if gang.rank == 0:
                print("step", gang.step, time.time(), flush=gang.step % 16 == 0)
    return int(total[0])

folder, (workers, replicas, epochs, steps) = sys.argv[1], map(int, sys.argv[2:])
rows = dl.range(workers * steps * 512).map_batches(widen).materialize()
result = dl.train(fit, rows, workers=workers, replicas=replicas, max_restarts=0)
print(json.dumps(result.values[0] == epochs * sum(range(workers * steps * 512))))
"""


@contextlib.contextmanager
def short_of_rows(pids: list[int], stopped_s: float) -> Iterator[None]:
    def throttle() -> None:
        while not done.wait(0.003):
            for sign, pause_s in (signal.SIGSTOP, stopped_s), (signal.SIGCONT, 0):
                for pid in pids:
                    os.kill(pid, sign)
                time.sleep(pause_s)

    done = threading.Event()
    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def run(args: argparse.Namespace) -> dict:
    nodes = 2 * args.workers + 1
    with (
        breakable_cluster(Hosts, nodes=nodes, slots=1, memory="512MB") as cluster,
        contextlib.ExitStack() as faults,
    ):
        cluster.delay(args.round_trip_ms / 2e3)
        cluster.up()
        options = args.workers, args.replicas, args.epochs, args.steps
        job = cluster.start(cluster.write(PROGRAM), cluster.work, *options).wait_for_output("step 16 ")
        held = [member["node"] for member in cluster.status()["gangs"][0]["members"]]
        if args.short_of_rows:
            spares = [cluster.pid(f"n{i}") for i in range(nodes) if f"n{i}" not in held]
            faults.enter_context(short_of_rows(spares, args.short_of_rows / 1e3))
        wait_for(lambda: f"step {args.at_step} " in job.stdout, "the step of the fault", 120)
        node, struck_at = cluster.status()["gangs"][0]["members"][args.rank]["node"], time.time()
        if args.fault == "slow":
            (cluster.work / f"slow-{cluster.pid(node)}").touch()
        elif args.fault == "silent":
            cluster.pause(node)
        *lines, is_right = job.wait(600).stdout.splitlines()
        faults.close()
        events = [e for e in cluster.json("events") if e["kind"].startswith(("copy", "replica", "gang m"))]
    if not json.loads(is_right):
        sys.exit("the sum is wrong")
    for event in events:
        print(f"{event['time'] - struck_at:6.2f} s  {event['kind']}: {event['text']}", file=sys.stderr)
    # A leader that is lost takes its last lines along.
    steps, at = np.array([line.split()[-2:] for line in lines if "step " in line], float).T
    is_next = np.diff(steps) == 1
    step_ms, ends = np.diff(at)[is_next] * 1e3, at[1:][is_next] - struck_at
    print(
        "long steps:",
        *(f"{ms:.0f} ms at {s:.2f} s," for ms, s in zip(step_ms, ends, strict=True) if ms > 150),
    )
    moves = [event["time"] - struck_at for event in events if event["kind"] == "gang moved"]
    figures = {"mean_ms": step_ms.mean(), "median_ms": np.median(step_ms), "worst_ms": step_ms.max()}
    return figures | {"p99_ms": np.percentile(step_ms, 99), "moved_after_s": min(moves, default=None)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["none", "slow", "silent"], default="none")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=1000, help="in each epoch")
    parser.add_argument("--at-step", type=int, default=1200)
    parser.add_argument("--rank", type=int, default=-1, help="whose node is struck")
    parser.add_argument("--round-trip-ms", type=float, default=8)
    parser.add_argument("--short-of-rows", type=float, default=0, help="ms stopped, for each 3 ms of running")
    print_figures(run(parser.parse_args()))


if __name__ == "__main__":
    main()
