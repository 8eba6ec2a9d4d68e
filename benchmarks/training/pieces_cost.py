"""What `map_reduce` costs a member beyond `all_reduce`: python -m benchmarks.training.pieces_cost.

Four members on two nodes sum through relays, and do not poll. The ways take turns on batches of 2,048 rows.
"by hand" cuts the batch and adds the pieces' results in the function, which is the least that pieces cost.
Prints the median CPU time of a call, in microseconds.
"""

import sys
import time
from functools import partial
from threading import main_thread

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import NIGHTLY, print_figures
from drumline.training.driver import generation

sys.path.append(str(NIGHTLY))
from model import Model

WAYS = ("all_reduce", 0), ("by hand", 512), ("map_reduce", 256), ("map_reduce", 512), ("map_reduce", 1024)
WORKERS, BATCH, STEPS, ROUNDS = 4, 2048, 30, 10


def backward(model, rows):
    return model.backward(rows["x"], rows["y"])


def by_hand(model, batch, rows):
    total = np.zeros_like(model.sums)
    for at in range(0, BATCH, rows):
        total += model.backward(batch["x"][at : at + rows], batch["y"][at : at + rows])
    return total


def fit(gang):
    model, waiting, main_thread().took = Model(), gang._group.waiting, []
    gang.track(weights=model.weights, velocity=model.velocity)
    waiting.expect_slow_network, waiting.spin_s = lambda _: None, 0
    sums_of = partial(backward, model)
    for epoch in gang.epochs(len(WAYS) * ROUNDS):
        way, rows = WAYS[epoch.index % len(WAYS)]
        for batch in epoch.batches(BATCH):
            began = time.thread_time()
            if way == "map_reduce":
                sums = gang.map_reduce(sums_of, batch, rows)
            else:
                sums = gang.all_reduce(by_hand(model, batch, rows) if rows else backward(model, batch))
            main_thread().took.append(time.thread_time() - began)
            model.update(sums, 0.001)
    return np.median(np.reshape(main_thread().took, (ROUNDS, len(WAYS), STEPS))[..., 3:], axis=2)


if __name__ == "__main__":
    generation.spans_machines = lambda _: True
    x = np.random.default_rng(0).normal(size=(BATCH * WORKERS * STEPS, 16)).astype(np.float32)
    with dl.connect(nodes=2, slots=WORKERS // 2, memory="512MB"):
        data = dl.from_polars(pl.DataFrame({"x": x, "y": x[:, 0] * x[:, 1]})).materialize()
        turns = np.mean(dl.train(fit, data, workers=WORKERS).values, axis=0) * 1e6
    for (way, rows), times in zip(WAYS, turns.T, strict=True):
        print_figures(
            {"way": way, "rows": rows, "us": np.median(times), "ratio": np.median(times / turns[:, 0])}
        )
