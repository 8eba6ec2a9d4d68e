"""A gang that reads rows far larger than the stores, a quarter as fast as they can be made."""

import argparse
import os
import signal
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl
from tests.faults.scenarios.gates import Gates

WIDTH = 256  # Of uint32, so a row takes a kibibyte.
BLOCK_ROWS = 4000
BLOCK_S = 0.02
BATCH_ROWS = 1000
NOISE = np.random.default_rng(0).integers(0, 2**32, (4096, WIDTH), np.uint32)


def widen(frame, gates, doomed_row):
    ids = frame["id"].to_numpy()
    gates.pass_through("block")
    gates.pass_through(f"row {ids[0]}")
    if doomed_row in ids and not gates.passes("killed"):
        gates.pass_through("killed")
        os.kill(os.getpid(), signal.SIGKILL)  # As the kernel does when memory runs out.
    time.sleep(BLOCK_S)
    return frame.with_columns(x=pl.Series(expected_x(ids)))


def expected_x(ids):
    """Noise, so that the rows take their full size in the stores."""
    return NOISE[ids % len(NOISE)] ^ NOISE[ids // len(NOISE) + 1][:, ::-1]


def fit(gang, gates, rows, epochs, step_s):
    seen = np.zeros((epochs, rows), np.int8)
    gang.track(seen=seen)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(BATCH_ROWS):
            assert np.array_equal(batch["x"], expected_x(batch["id"]))
            np.add.at(seen[epoch.index], batch["id"], 1)
            if gang.rank == 0:
                gates.pass_through("step")
            time.sleep(step_s)
    return seen


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gates", type=lambda folder: Gates(Path(folder)))
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--epochs", type=int, required=True)
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--doomed-row", type=int, default=-1)
    parser.add_argument("--shuffled", action="store_true")
    parser.add_argument("--scattered", dest="shuffle", action="store_const", const=True, default="blocks")
    args = parser.parse_args()

    producers = sum(node.slots for node in dl.connect().nodes.values()) - args.workers
    step_s = 4 * BLOCK_S * (args.workers * BATCH_ROWS) / (max(producers, 1) * BLOCK_ROWS)
    data = dl.range(args.rows, blocks=args.rows // BLOCK_ROWS)
    data = data.map_batches(lambda frame: widen(frame, args.gates, args.doomed_row))
    data = data.repartition(by="id") if args.shuffled else data
    reader = partial(fit, gates=args.gates, rows=args.rows, epochs=args.epochs, step_s=step_s)
    result = dl.train(reader, data, workers=args.workers, shuffle=args.shuffle)
    assert (sum(result.values) == 1).all(), "some epoch did not have every row exactly once"
    print(f"exact in {result.generations} generations")
