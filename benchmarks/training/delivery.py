"""How fast a running cluster delivers the nightly job's rows to a gang that does no arithmetic.

Each step still has an all-reduce of the gradient's size, and each epoch's rows are checked.
"""

import argparse
import json
import time
from functools import partial
from pathlib import Path

import numpy as np

import drumline as dl
from benchmarks.harness import print_figures
from benchmarks.programs.nightly_job import MIXER, SHIFT, feature_rows


def consume(gang: dl.Gang, epochs: int, batch_size: int, gradient_bytes: int) -> list[dict]:
    gradient, figures = np.zeros(gradient_bytes // 4, np.float32), []
    for epoch in gang.epochs(epochs):
        started, size, fingerprint = time.perf_counter(), 0, 0
        for batch in epoch.batches(batch_size):
            mixed = batch["row_id"].view(np.uint64) * MIXER
            fingerprint += int((mixed ^ (mixed >> SHIFT)).sum())
            size += sum(column.nbytes for column in batch.values())
            gang.all_reduce(gradient)
        figures.append({"seconds": time.perf_counter() - started, "bytes": size, "fingerprint": fingerprint})
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="as for nightly_job.py")
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--epochs", type=int, default=12, help="the first is not counted")
    parser.add_argument("--batch", type=int, default=8192)
    parser.add_argument("--gradient-bytes", type=int, default=41_996)
    args = parser.parse_args()
    expected = json.loads(Path(args.data, "reference.json").read_text())["fingerprint"]

    dl.connect()
    fit = partial(consume, epochs=args.epochs, batch_size=args.batch, gradient_bytes=args.gradient_bytes)
    result = dl.train(fit, feature_rows(args.data), workers=args.workers)
    epochs = list(zip(*result.values, strict=True))
    assert result.generations == 1
    assert all(sum(rank["fingerprint"] for rank in ranks) % 2**64 == expected for ranks in epochs)
    sizes = np.array([np.mean([rank["bytes"] for rank in ranks]) for ranks in epochs[1:]]) / 1e6
    seconds = np.array([ranks[0]["seconds"] for ranks in epochs[1:]])
    print_figures({"mb_s_a_worker": sizes.sum() / seconds.sum(), "slowest_epoch": min(sizes / seconds)})


if __name__ == "__main__":
    main()
