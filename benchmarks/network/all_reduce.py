"""Latency of a float32 `gang.all_reduce` in a tight loop, measured as in peers/allreduce.py."""

import argparse
import contextlib
import time
from functools import partial

import numpy as np

import drumline as dl
from benchmarks.harness import local_cluster, print_figures


def measure(gang: dl.Gang, sizes: list[int], seconds: float) -> list[dict]:
    cases = []
    for size in sizes:
        mine = np.full(size // 4, gang.rank, np.float32)
        mine[0], took = 0, []
        for _ in range(5):
            total = gang.all_reduce(mine)
        deadline = time.perf_counter() + seconds
        while not total[0]:  # The vector carries the signal to stop, so all ranks stop together.
            started = time.perf_counter()
            mine[0] = started > deadline
            gang.all_reduce(mine, out=total)
            took.append(time.perf_counter() - started)
        assert (total[1:] == sum(range(gang.size))).all()
        median, p99 = np.percentile(took, [50, 99]) * 1e6
        cases.append(
            {"ranks": gang.size, "bytes": size, "calls": len(took), "median_us": median, "p99_us": p99}
        )
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="+", default=[16, 11, 64])
    parser.add_argument("--bytes", type=int, nargs="+", default=[41_996, 2**20, 2**24])
    parser.add_argument("--seconds", type=float, default=2, help="for each case")
    parser.add_argument("--per-node", type=int, default=1, help="ranks on each node of the local cluster")
    parser.add_argument("--running", action="store_true", help="use the cluster that is already running")
    args = parser.parse_args()
    for ranks in args.ranks:
        nodes = -(-ranks // args.per_node)
        cluster = contextlib.nullcontext() if args.running else local_cluster(nodes, args.per_node, "64MB")
        with cluster, dl.connect():
            for case in dl.train(
                partial(measure, sizes=args.bytes, seconds=args.seconds), workers=ranks
            ).values[0]:
                print_figures(case)


if __name__ == "__main__":
    main()
