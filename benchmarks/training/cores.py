"""Three ways to spend the same cores on the same global batch of the example model, on a running cluster.

The ways are more workers, more BLAS threads in each worker, and pieces of a batch on a worker's own threads.
A step is the arithmetic and the all-reduce. No rows move.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

import drumline as dl
from benchmarks.harness import print_figures
from examples.nightly.model import Model


def measure(gang: dl.Gang, rows: int, pieces: int, steps: int) -> dict:
    models, pool = [Model() for _ in range(pieces)], ThreadPoolExecutor(pieces)
    x = np.random.rand(rows, 16).astype(np.float32)
    xs, ys, times = np.array_split(x, pieces), np.array_split(x[:, 0].copy(), pieces), []
    if pieces > 1:
        threadpool_limits(1)
    for _ in range(steps):
        began = time.perf_counter()
        sums = sum(pool.map(Model.backward, models, xs, ys)) if pieces > 1 else models[0].backward(x, ys[0])
        times.append((began, time.perf_counter()))
        gang.all_reduce(sums)
    began, computed = np.array(times[steps // 10 :]).T * 1e3
    return {"step_ms": np.diff(began).mean(), "arithmetic_ms": (computed - began).mean()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--rows", type=int, default=2048, help="for each core")
    parser.add_argument("--slots", type=int, nargs="+", default=[2, 4], help="for each worker")
    parser.add_argument("--steps", type=int, default=150)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    ways = [("workers", 1)] + [(way, slots) for slots in args.slots for way in ("threads", "pieces")]
    with dl.connect():
        for way, slots in ways * args.turns:
            fit = partial(
                measure, rows=args.rows * slots, pieces=slots if way == "pieces" else 1, steps=args.steps
            )
            ranks = dl.train(fit, workers=args.cores // slots, slots_per_worker=slots).values
            print_figures(
                {"way": way, "slots": slots} | {key: np.mean([r[key] for r in ranks]) for key in ranks[0]}
            )
