"""What lost packets cost the step of a gang that sums the nightly model's 42 KB.

The members sleep in place of work, so one host can stand for many. Spells with and without losses take turns
in one run. It needs the right to make network namespaces.
"""

import argparse
import time

import numpy as np

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import print_figures
from tests.faults.hosts import Hosts

PROGRAM = """
import sys, time
import numpy as np
import drumline as dl

def fit(gang):
    while True:
        time.sleep(work_s)
        assert (gang.all_reduce(np.ones(10_499, np.float32)) == gang.size).all()
        if gang.rank == 0:
            print("step", time.time(), flush=True)

work_s = float(sys.argv[2]) / 1e3
dl.train(fit, workers=int(sys.argv[1]), max_restarts=0)
"""
LOSSES = """
table inet losses {{
    chain input {{
        type filter hook input priority 0
        iif eth0 numgen random mod {} 0 drop
    }}
}}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--one-in", type=int, default=1000, help="one packet in so many is lost")
    parser.add_argument("--work-ms", type=float, default=8)
    parser.add_argument("--seconds", type=float, default=8, help="of each spell")
    parser.add_argument("--rounds", type=int, default=3)
    args, spells = parser.parse_args(), []
    with breakable_cluster(Hosts, nodes=args.machines, slots=1, memory="64MB") as cluster:
        for node in cluster.machines[1:]:  # Or the filter would see a whole frame as one packet.
            cluster.namespace(node).ip("link set eth0 gso_max_segs 1")
        job = (
            cluster.up().start(cluster.write(PROGRAM), args.machines, args.work_ms).wait_for_output("] step")
        )
        for is_lossy in (True, False) * args.rounds:
            for node in cluster.machines[1:]:
                cluster.namespace(node).nft(LOSSES.format(args.one_in) if is_lossy else "flush ruleset")
            spells.append((is_lossy, time.time()))
            time.sleep(args.seconds)
        assert job.returncode is None, job.output
        ends = np.array([line.split()[-1] for line in job.stdout.splitlines()[:-1]], float)
    for is_lossy, began in spells:
        took = np.diff(ends[(began < ends) & (ends < began + args.seconds)]) * 1e3
        figures = {"mean_ms": took.mean(), "median_ms": np.median(took), "p99_ms": np.percentile(took, 99)}
        print_figures({"losses": is_lossy, **figures, "over_150_ms": int((took > 150).sum())})


if __name__ == "__main__":
    main()
