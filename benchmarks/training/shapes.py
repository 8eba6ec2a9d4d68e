"""Whether a gang finds its best shape among logical machines that differ fivefold, and change in mid-run.

Each phase throttles other nodes. The gang's step in the phase's last seconds is compared with the best of
some fixed shapes, which run on only that phase's fast nodes. All runs must have the same bits at one step.
"""

import argparse
import contextlib
import json
import re
import sys
import time

import numpy as np

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import NIGHTLY, print_figures
from tests.support.cluster import Cluster
from tests.support.throttle import throttled

PROGRAM = """
import hashlib, json, os, sys, time
import numpy as np
import drumline as dl

folder, workers, rows, slots, naps = json.loads(sys.argv[1])
sys.path.insert(0, folder)

def fit(gang):
    from model import Model

    model = Model()
    x = np.random.default_rng(gang.rank).normal(size=(rows, 16)).astype(np.float32)
    batch = {"x": x, "y": x[:, 0] * x[:, 1]}
    gang.track(weights=model.weights, velocity=model.velocity)

    def backward(piece):
        if naps:
            time.sleep(naps[os.path.exists(dl.runtime.context.current_worker().node.id)])
            piece = {name: rows[:8] for name, rows in piece.items()}
        return model.backward(piece["x"], piece["y"])

    for epoch in gang.epochs(10_000):
        for _ in epoch.batches(1):
            model.update(gang.map_reduce(backward, batch))
            if not gang.rank and not gang.step % 20:
                digest = hashlib.sha256(model.weights).hexdigest()[:8]
                print("mark", gang.step, time.time(), digest, flush=True)

dl.train(fit, dl.range(workers * 1000), workers=workers, slots_per_worker=slots)
"""
EVENTS = "shape", "copy", "gang moved", "gang stays"
TIMED_S = 15


def step_ms(job, seconds):
    """The mean of the next seconds, with any pause in them."""
    began = time.time()
    time.sleep(seconds)
    assert marks_of(job), job.stderr
    steps, times = np.array([mark[:2] for mark in marks_of(job)]).T
    first = max(np.searchsorted(times, began) - 1, 0)
    return 1e3 * (times[-1] - times[first]) / (steps[-1] - steps[first])


def marks_of(job):
    found = re.findall(r"mark (\d+) (\S+) (\w{8})", job.stdout)
    return [(int(step), float(at), digest) for step, at, digest in found]


@contextlib.contextmanager
def training(args, nodes, slots, bits):
    with breakable_cluster(Cluster) as cluster:
        cluster.up(nodes=nodes, slots=args.slots)
        naps = [args.nap_s, args.nap_s * args.slowness] if args.nap_s else None
        job = cluster.start(PROGRAM, json.dumps([str(NIGHTLY), args.workers, args.rows, slots, naps]))
        job.wait_for_output("mark 0 ")
        yield cluster, job
        if any(bits.setdefault(step, digest) != digest for step, _, digest in marks_of(job)):
            sys.exit("the runs did not have the same bits")


def fixed_ms(args, nodes, bits):
    """As many slots for each worker as those nodes hold, half as many, and so on."""
    steps_ms, slots = [], nodes * args.slots // args.workers
    for slots in {slots, max(slots // 2, 1)}:  # noqa: B020
        with training(args, nodes, slots, bits) as (_, job):
            job.wait_for_output("mark 40 ")
            steps_ms.append(step_ms(job, TIMED_S / 2))
    return min(steps_ms)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4, help="of a node")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--rows", type=int, default=8192, help="in a worker's batch")
    parser.add_argument("--slow", nargs="+", default=["0,1", "2,3", "0,1,2"], help="the nodes, in each phase")
    parser.add_argument("--slowness", type=float, default=5)
    parser.add_argument("--nap-s", type=float, help="a piece sleeps so long, for a host with no idle cores")
    parser.add_argument("--settle-s", type=float, default=60)
    parser.add_argument("--one-width", type=int, help="and no range, as for a release that has none")
    args = parser.parse_args()
    phases, bits, found_ms = [[f"n{n}" for n in each.split(",") if n] for each in args.slow], {}, []
    with training(args, args.nodes, args.one_width or [1, args.slots], bits) as (cluster, job):
        began = time.time()
        for slow in phases:
            with contextlib.ExitStack() as faults:
                for node in slow:
                    if args.nap_s:
                        (cluster.work / node).touch()
                        faults.callback((cluster.work / node).unlink)
                    else:
                        faults.enter_context(throttled(cluster.pid(node), args.slowness))
                print(f"{time.time() - began:6.1f} s  slow: {' '.join(slow)}", file=sys.stderr)
                time.sleep(args.settle_s)
                found_ms.append(step_ms(job, TIMED_S))
        for event in (each for each in cluster.json("events") if each["kind"].startswith(EVENTS)):
            print(f"{event['time'] - began:6.1f} s  {event['kind']}: {event['text']}", file=sys.stderr)
    best_ms = {fast: fixed_ms(args, fast, bits) for fast in {args.nodes - len(slow) for slow in phases}}
    ratios = [ms / best_ms[args.nodes - len(slow)] for slow, ms in zip(phases, found_ms, strict=True)]
    for slow, ms, ratio in zip(args.slow, found_ms, ratios, strict=True):
        print_figures({"slow": slow, "step_ms": ms, "best_fixed_ms": ms / ratio, "ratio": ratio})
    print(f"worst ratio {max(ratios):.2f}")


if __name__ == "__main__":
    main()
