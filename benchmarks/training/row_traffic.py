"""What each way of moving fewer row bytes does to the nightly model's step, on a running cluster.

The designs take turns on the same materialized rows, and every epoch's rows are checked.
"""

import argparse
import contextlib
import json
import time
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np

import drumline as dl
from benchmarks.programs.nightly_job import MIXER, SHIFT, Model, feature_rows, rows_of_copies
from drumline.data.block_stream import BlockStream, open_block_stream
from drumline.training.loader import service
from drumline.training.loader.assignment import ChunkAssignment, WindowAssignment
from drumline.training.loader.plan import MB, Rules

FLOOR_STEPS = 600
RAW = mock.patch.object(service, "open_block_stream", lambda *given: open_block_stream(*given[:5]))
UNKEPT = mock.patch.object(ChunkAssignment, "_are_at_home", WindowAssignment._are_at_home)
ONE_COPY = mock.patch.object(BlockStream, "keep_second_copies")  # Only a run with replicas keeps any.


def are_in_a_fifth(self, ranks, blocks, rows, are_at_home=ChunkAssignment._are_at_home) -> np.ndarray:
    """As at 40 TB, where all rows fit in the cluster's stores, but few on the members' own machines."""
    return (self._blocks[blocks, 0] % 5 == 0) & are_at_home(self, ranks, blocks, rows)


A_FIFTH = mock.patch.object(ChunkAssignment, "_are_at_home", are_in_a_fifth)


def chunks_of(size: int) -> contextlib.AbstractContextManager:
    return mock.patch.object(service, "Rules", partial(Rules, chunk_bytes=size))


DESIGNS = {
    "no rows": [],
    "strips": [chunks_of(0)],
    "chunks": [RAW, UNKEPT],
    "compressed": [UNKEPT],
    "kept": [RAW],
    "default": [],
    "fifth": [A_FIFTH],
    "one copy": [ONE_COPY],
    "larger": [chunks_of(MB // 4)],
    "smaller": [chunks_of(MB // 16)],
}


def fit(gang: dl.Gang, epochs: int, batch_size: int) -> list[tuple[int, np.ndarray]]:
    """For each epoch, the rows' fingerprint and the steps' seconds."""
    model, figures = Model(), []
    for epoch in gang.epochs(epochs):
        fingerprint, times = 0, []
        for batch in epoch.batches(batch_size):
            model.update(gang.all_reduce(model.backward(batch["x"], batch["y"])))
            mixed = batch["row_id"].view(np.uint64) * MIXER
            fingerprint += int((mixed ^ (mixed >> SHIFT)).sum())
            times.append(time.perf_counter())
        figures.append((fingerprint, np.diff(times)))
    return figures


def fit_one_batch(gang: dl.Gang, batch_size: int) -> np.ndarray:
    """The floor: no rows move."""
    model, times = Model(), []
    x = np.random.default_rng(0).random((batch_size, 16), np.float32)
    for _ in range(FLOOR_STEPS):
        model.update(gang.all_reduce(model.backward(x, x[:, 0])))
        times.append(time.perf_counter())
    return np.diff(times)


def summary(steps_s: np.ndarray) -> str:
    return " ".join(f"{1e3 * ms:6.2f}" for ms in (steps_s.mean(), *np.percentile(steps_s, [50, 99])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="as for nightly_job.py")
    parser.add_argument("--copies", type=int, help="likewise")
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--batch", type=int, default=8192)
    parser.add_argument("--epochs", type=int, default=4)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS)
    args = parser.parse_args()
    designs = args.designs or [each for each in DESIGNS if each != "one copy" or args.replicas > 1]
    answer = Path(args.data, f"reference-{args.copies}.json" if args.copies else "reference.json")
    expected = json.loads(answer.read_text())["fingerprint"]

    options = {"workers": args.workers} | ({"replicas": args.replicas} if args.replicas > 1 else {})

    dl.connect()
    rows = (rows_of_copies(args.data, args.copies) if args.copies else feature_rows(args.data)).materialize()
    print("Mean, median and p99 step in ms: of the first epoch, and of the others.")
    for design in designs * args.turns:
        if design == "no rows":
            ranks = dl.train(partial(fit_one_batch, batch_size=args.batch), **options).values
            print(f"{design:12}", summary(ranks[0]), flush=True)
            continue
        with contextlib.ExitStack() as patches:
            for patch in DESIGNS[design]:
                patches.enter_context(patch)
            function = partial(fit, epochs=args.epochs, batch_size=args.batch)
            ranks = dl.train(function, rows, **options).values
        assert all(sum(each for each, _ in epoch) % 2**64 == expected for epoch in zip(*ranks, strict=True))
        first, *later = (steps_s for _, steps_s in ranks[0])
        print(f"{design:12}", summary(first), "|", summary(np.concatenate(later)), flush=True)


if __name__ == "__main__":
    main()
