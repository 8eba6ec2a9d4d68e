"""How much of a 4 MB exchange `all_reduce_async` hides behind a backward pass, on a running cluster."""

import argparse
import time
from functools import partial

import numpy as np

import drumline as dl
from benchmarks.harness import print_figures

LAYERS, WIDTH = 4, 512


def step(gang: dl.Gang, way: str, x: np.ndarray, weights: np.ndarray, gradients: np.ndarray) -> None:
    delta, calls = x, []
    for layer, gradient in zip(weights, gradients, strict=True):
        np.matmul(x.T, delta, out=gradient)
        if way == "overlapped":
            calls.append(gang.all_reduce_async(gradient, out=gradient))
        delta = delta @ layer.T
    if way == "blocking":
        gang.all_reduce(gradients, out=gradients)
    elif way == "no exchange":
        gang.barrier()
    for call in calls:
        call.wait()


def measure(gang: dl.Gang, rows: int, steps: int, turns: int) -> list[dict]:
    x = np.random.rand(rows, WIDTH).astype(np.float32)
    weights = np.random.rand(LAYERS, WIDTH, WIDTH).astype(np.float32) / WIDTH
    gradients, cases = np.empty_like(weights), []
    for way in ("no exchange", "blocking", "overlapped") * turns:
        ends = []
        for _ in range(steps + 2):
            step(gang, way, x, weights, gradients)
            ends.append(time.perf_counter())
        cases.append({"way": way, "step_ms": np.diff(ends[1:]).mean() * 1e3})
    return cases


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rows", type=int, default=1024, help="for each worker")
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    with dl.connect():
        fit = partial(measure, rows=args.rows, steps=args.steps, turns=args.turns)
        for case in dl.train(fit, workers=args.workers).values[0]:
            print_figures(case)
