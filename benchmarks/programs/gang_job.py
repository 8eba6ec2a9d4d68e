"""A training job of any model size on generated rows, for `checkpoints.py` and `recovery.py`.

It prints `mark GENERATION STEP TIME` as it trains, and then one JSON line.
"""

import argparse
import json
import time
from datetime import timedelta
from functools import partial

import numpy as np
import polars as pl
import xxhash

import drumline as dl

BATCH, FEATURES, HIDDEN = 512, 16, 512
MARK_S = 0.02


class SnapshotClock:
    """Tracked only to learn, as a user could, when snapshots are taken."""

    def __init__(self) -> None:
        self.times = []

    def state_dict(self) -> dict:
        self.times.append(time.time())
        return {}

    def load_state_dict(self, state: dict) -> None:
        pass


def fit(gang: dl.Gang, args: argparse.Namespace) -> dict:
    weights = np.full(max(int(args.model_mb * 1e6) // 4, FEATURES * HIDDEN), 0.01, np.float32)
    weights += np.arange(len(weights), dtype=np.float32) / len(weights) / 100
    sums, snapshots, ends, marked_at = np.zeros_like(weights), SnapshotClock(), [], 0.0
    layer, gradient = (flat[: FEATURES * HIDDEN].reshape(FEATURES, HIDDEN) for flat in (weights, sums))
    gang.track(weights=weights, snapshots=snapshots)
    if args.torch:
        import torch

        gang.track(optimiser=torch.optim.SGD([torch.from_numpy(weights)]))
    for epoch in gang.epochs(args.epochs):
        for batch in epoch.batches(BATCH):
            np.multiply(weights, 1e-3, out=sums)  # Weight decay, so that every byte changes in every step.
            gradient += batch["x"].T @ np.tanh(batch["x"] @ layer) * 1e-6
            weights -= gang.all_reduce(sums, "mean", out=sums)
            ends.append(time.time())
            if gang.rank == 0 and args.marks and ends[-1] > marked_at + MARK_S:
                print("mark", gang.generation, gang.step, marked_at := ends[-1], flush=True)
    digest = xxhash.xxh3_64_hexdigest(weights)
    return {"weights": digest} | ({} if gang.rank else {"ends": ends, "snapshots": snapshots.times[1:]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--model-mb", type=float, default=0.084)
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--epoch-steps", type=int, default=500)
    parser.add_argument("--every", type=float, help="seconds between checkpoints, instead of the default")
    parser.add_argument("--marks", action="store_true")
    parser.add_argument("--torch", action="store_true", help="import PyTorch and build an optimiser")
    args = parser.parse_args()
    if args.torch:
        import torch  # noqa: F401

    x = pl.concat_arr(
        pl.col("id").hash(seed).mod(2001).cast(pl.Float32) / 1000 - 1 for seed in range(FEATURES)
    )
    rows = dl.range(args.epoch_steps * args.workers * BATCH).select(x=x).materialize()
    every = None if args.every is None else timedelta(seconds=args.every)
    began = time.time()
    result = dl.train(partial(fit, args=args), rows, workers=args.workers, checkpoint_every=every)
    if len({rank["weights"] for rank in result.values}) > 1:
        raise SystemExit("the ranks hold different weights")
    figures = {"began": began, "ended": time.time(), "steps": result.steps, "generations": result.generations}
    print(json.dumps(figures | result.values[0]))


if __name__ == "__main__":
    main()
