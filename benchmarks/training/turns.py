"""Designs of a step take short turns on one running cluster, since shared machines drift within minutes.

A design is a list of the settings in `Design`, such as `workers=168,pieces,replicas=2`. One that begins with
`!` is a command that prints its own line, such as a peer or another release:

    python -m benchmarks.training.turns workers=256 workers=256,pieces \\
        '!mpiexec -n 256 python benchmarks/peers/mpi_step.py'

Each turn prints one JSON line, in milliseconds. It fails unless all rows were summed and the ranks agree.
"""

import argparse
import contextlib
import hashlib
import subprocess
import sys
import time
from dataclasses import dataclass
from functools import partial

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import NIGHTLY, PROGRAMS, print_figures
from benchmarks.training.row_traffic import A_FIFTH
from drumline.training.collectives.pieces import MOST_PIECES

sys.path[:0] = [str(NIGHTLY), str(PROGRAMS)]


@dataclass(frozen=True)
class Design:
    workers: int = 256
    pieces: int = 0  # Whether it calls `map_reduce`.
    slots: int | tuple[int, ...] = 1  # For each worker, or a range such as 1-8.
    replicas: int = 1
    min_workers: int = 0  # For a cluster with fewer slots than workers.
    rows: int = 0  # Whether it trains on the logs. If not, a row is one byte, and the inputs are constant.
    fifth: int = 0  # Whether only a fifth of those stay on the members' machines, as at 40 TB.
    floats: int = 0  # Added to the gradient.
    step_rows: int = 524_288
    steps: int = 400
    warm: int = 60  # Steps that are not timed.
    series: int = 0  # Whether it also gives each second's mean and longest step, to show a fault's course.

    @classmethod
    def parse(cls, text: str) -> "Design":
        from nightly_job import slots_of

        settings = (setting.partition("=") for setting in text.split(","))
        return cls(**{name: slots_of(value or "1") for name, _, value in settings})


def fit(gang: dl.Gang, design: Design) -> dict:
    from model import Model

    model, size = Model(), design.step_rows // gang.size
    # Helpers get a copy of it in each step, which real rows never need. So it has only a piece's length.
    longest = max(-(-size // MOST_PIECES), 512) if design.pieces else size
    x = np.random.default_rng(0).normal(size=(longest, 16)).astype(np.float32)
    y, padded = x[:, 0] * x[:, 1], np.zeros(len(model.sums) + design.floats, np.float32)
    gang.track(weights=model.weights, velocity=model.velocity)

    def backward(rows):
        count = len(rows["y"])
        sums = model.backward(rows["x"], rows["y"]) if design.rows else model.backward(x[:count], y[:count])
        if design.floats:
            padded[: len(sums)] = sums
        return padded if design.floats else sums

    ends, summed, seen = np.zeros(design.steps), 0, 0
    for epoch in gang.epochs(10**6 if design.rows else 1):
        for batch in epoch.batches(size):
            sums = gang.map_reduce(backward, batch) if design.pieces else gang.all_reduce(backward(batch))
            model.update(sums := sums[: len(model.sums)])
            summed, seen = summed + int(sums[-1]), seen + gang.batch_rows
            ends[gang.step] = time.time()
            if gang.step + 1 == design.steps:
                weights = hashlib.sha256(model.weights.tobytes()).hexdigest()[:8]
                return {
                    "ends": ends if gang.rank == 0 else None,
                    "weights": weights,
                    "rows": (summed, seen),
                    "cpu_s": time.thread_time(),
                }
    raise AssertionError("the rows ran out")


def take_turn(design: Design, rows: dl.Dataset | None) -> dict:
    if not design.rows:
        rows = dl.range(design.step_rows * (design.steps + 4)).select(
            y=pl.col("id").cast(pl.UInt8, wrap_numerical=True)
        )
    options = {"replicas": design.replicas} if design.replicas > 1 else {}
    options |= {"min_workers": design.min_workers} if design.min_workers else {}
    options["slots_per_worker"] = design.slots
    options["shuffle"] = "blocks" if design.rows else False
    began = time.time()
    with A_FIFTH if design.fifth else contextlib.nullcontext():
        result = dl.train(partial(fit, design=design), rows, workers=design.workers, **options)
    first = result.values[0]
    assert {each["weights"] for each in result.values} == {first["weights"]}
    assert sum(each["rows"][1] for each in result.values) == first["rows"][0]
    took = np.diff(first["ends"][design.warm :]) * 1e3
    figures = {
        "mean": took.mean(),
        "median": np.median(took),
        "p99": np.percentile(took, 99),
        "worst": took.max(),
    }
    figures["member_cpu"] = np.mean([each["cpu_s"] for each in result.values]) / design.steps * 1e3
    figures["last_half"] = took[len(took) // 2 :].mean()
    if design.series:
        seconds = first["ends"][design.warm + 1 :].astype(int)
        parts = [took[seconds == second] for second in range(seconds[0], seconds[-1] + 1)]
        texts = [f"{part.mean():.0f}/{part.max():.0f}" if len(part) else "-" for part in parts]
        figures["series"] = f"from {seconds[0]} " + " ".join(texts)
    return figures | {
        "start_s": first["ends"][0] - began,
        "generations": result.generations,
        "weights": first["weights"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("designs", nargs="+")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--data", help="a folder from generate.py, for designs with rows")
    parser.add_argument("--copies", type=int, help="read this many copies, from link_copies.py")
    args = parser.parse_args()
    from nightly_job import feature_rows, rows_of_copies

    rows = None
    if args.data:
        rows = rows_of_copies(args.data, args.copies) if args.copies else feature_rows(args.data)
    with dl.connect():
        if rows is not None:
            rows = rows.materialize()  # Once, so that no turn's steps share their cores with the making.
        for text in args.designs * args.rounds:
            if text.startswith("!"):
                subprocess.run(text[1:], shell=True, check=True)
            else:
                print_figures({"design": text} | take_turn(Design.parse(text), rows))


if __name__ == "__main__":
    main()
