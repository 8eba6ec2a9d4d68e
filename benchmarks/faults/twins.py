"""What second copies cost each step of a gang whose machines are some milliseconds apart.

The members sleep in place of work, so one host can stand for many. `--spare-kb-s` limits the rows that
each spare node can fetch. `slow` triples a node's work, and `silent` pauses it for good.
It needs the right to make network namespaces.
"""

import argparse
import json
import sys
import time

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
    gang.track(total=(total := np.zeros(100)))
    print("placed", flush=True)
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.01)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(512):
            time.sleep(0.012 if os.path.exists(f"{folder}/slow-{os.getsid(0)}") else 0.004)
            total += gang.all_reduce(np.full(100, float(batch["id"].sum())))
            if gang.rank == 0:
                print("step", gang.step, time.time(), flush=gang.step % 16 == 0)
    return int(total[0])

folder, (workers, replicas, epochs, steps) = sys.argv[1], map(int, sys.argv[2:])
rows = dl.range(workers * steps * 512).map_batches(widen).materialize()
result = dl.train(fit, rows, workers=workers, replicas=replicas, max_restarts=2 - replicas)
print(json.dumps(result.values[0] == epochs * sum(range(workers * steps * 512))))
"""
# Only rows fill a packet, since the sums are short.
POLICER = """
table inet rows {{
    chain input {{
        type filter hook input priority 0
        meta length > 1200 limit rate over {} kbytes/second burst 100 kbytes drop
    }}
}}
"""


def run(args: argparse.Namespace) -> dict:
    nodes = 2 * args.workers + 1
    with breakable_cluster(Hosts, nodes=nodes, slots=1, memory="512MB") as cluster:
        cluster.delay(args.round_trip_ms / 2e3)
        cluster.up()
        options = args.workers, args.replicas, args.epochs, args.steps
        job = cluster.start(cluster.write(PROGRAM), cluster.work, *options).wait_for_output("placed")
        held = [member["node"] for member in cluster.status()["gangs"][0]["members"]]
        for spare in {f"n{i}" for i in range(nodes)} - set(held) if args.spare_kb_s else ():
            cluster.namespace(spare).nft(POLICER.format(args.spare_kb_s))
        (cluster.work / "go").touch()
        wait_for(lambda: f"step {args.at_step} " in job.stdout, "the step of the fault", 120)
        node, struck_at = cluster.status()["gangs"][0]["members"][args.rank]["node"], time.time()
        if args.fault == "slow":
            (cluster.work / f"slow-{cluster.pid(node)}").touch()
        elif args.fault == "silent":
            cluster.pause(node)
        *lines, is_right = job.wait(600).stdout.splitlines()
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
    figures |= {"training_s": at[-1] - at[0], "longest_gap_s": np.diff(at).max()}  # With any restart.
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
    parser.add_argument("--spare-kb-s", type=int, help="a member reads about 3,500 kB a second")
    print_figures(run(parser.parse_args()))


if __name__ == "__main__":
    main()
