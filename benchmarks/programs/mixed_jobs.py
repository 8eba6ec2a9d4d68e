"""Small programs of every kind, each of which checks its own answer. `soak.py` and `many_jobs.py` start them.

The last line is JSON: a digest that must be the same for the same arguments, and when the work was asked
for, began and ended.
"""

import argparse
import hashlib
import json
import os
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import polars as pl

import drumline as dl

BATCH_ROWS = 500
EPOCHS = 2
KEYS = 1000


def fit(gang: dl.Gang, step_s: float) -> tuple[list[int], str, float]:
    began, totals, chain = time.time(), np.zeros(2, np.int64), np.zeros(4096)
    gang.track(totals=totals, chain=chain)
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(BATCH_ROWS):
            time.sleep(step_s)
            sums = gang.all_reduce(np.array([len(batch["id"]), batch["id"].sum()]))
            totals += sums
            chain[:] = np.sin(chain + sums[1])  # Depends on the order of the batches.
            gang.report(rows=int(totals[0]))
    return totals.tolist(), hashlib.sha256(chain).hexdigest()[:16], began


def begin_run(size: int, width: int, unit_s: float, train: Callable = dl.train) -> dl.Result:
    rows = dl.range(size * width * BATCH_ROWS // EPOCHS, blocks=4)
    rows = rows.with_columns(key=pl.col("id") % KEYS).repartition(by="key")
    return train(partial(fit, step_s=unit_s), rows, workers=width)


def check_run(size: int, width: int, result: dl.Result) -> tuple[str, float]:
    count = size * width * BATCH_ROWS // EPOCHS
    for totals, *_ in result.values:
        assert totals == [EPOCHS * count, EPOCHS * sum(range(count))], totals
    return result.values[0][1], max(began for *_, began in result.values)


def train(size: int, width: int, unit_s: float) -> tuple[str, float]:
    """`size` steps on `width` workers, on rows that come out of a shuffle."""
    return check_run(size, width, begin_run(size, width, unit_s))


def slowly(frame: pl.DataFrame, unit_s: float) -> pl.DataFrame:
    time.sleep(unit_s)
    return frame


def batch(size: int, width: int, unit_s: float) -> tuple[str, None]:
    """`size` blocks of `width` rows, through a shuffle, a join and an aggregate."""
    count = size * width
    rows = dl.range(count, blocks=size).map_batches(partial(slowly, unit_s=unit_s))
    rows = rows.with_columns(key=pl.col("id") ** 2 % KEYS).repartition(by="key")
    names = dl.range(KEYS).select(key=pl.col("id"), group=pl.col("id") % 7)
    sums = rows.join(names, on="key").group_by("group").agg(pl.col("id").sum()).collect().sort("group")
    ids = np.arange(count)
    assert all(total == ids[ids**2 % KEYS % 7 == group].sum() for group, total in sums.iter_rows()), sums
    assert sums["id"].sum() == ids.sum(), sums
    return str(sums["id"].to_list()), None


@dl.remote
def fill(number: int, width: int, unit_s: float) -> np.ndarray:
    time.sleep(unit_s)
    return np.full(width, number)


@dl.remote(max_restarts=100, max_retries=100)
class Adder:
    def add(self, values: np.ndarray) -> int:
        return int(values.sum())


def tasks(size: int, width: int, unit_s: float) -> tuple[str, None]:
    """`size` tasks that each make an array of `width` numbers, which an actor adds up."""
    adder = Adder.remote()
    total = sum(dl.get([adder.add.remote(fill.remote(number, width, unit_s)) for number in range(size)]))
    assert total == width * sum(range(size)), total
    return str(total), None


def broken(gang: dl.Gang) -> None:
    gang.barrier()
    raise ValueError("on purpose")


def failing(size: int, width: int, unit_s: float) -> tuple[str, None]:
    """A gang whose function raises."""
    try:
        dl.train(broken, dl.range(size), workers=width)
    except dl.TaskError as error:
        assert "on purpose" in str(error), error
        return "failed", None
    raise AssertionError("the error was lost")


KINDS = {kind.__name__: kind for kind in (train, batch, tasks, failing)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("size", type=int)
    parser.add_argument("width", type=int)
    parser.add_argument("unit_s", type=float, help="how long a step, block or task sleeps")
    args = parser.parse_args()
    job = dl.connect().caller.job
    asked = time.time()
    sizes = args.size, args.width, args.unit_s

    def report(digest: str, began: float | None) -> None:
        print(
            json.dumps({"job": job, "digest": digest, "asked": asked, "began": began, "ended": time.time()})
        )

    if "DRUMLINE_JOB" not in os.environ or args.kind == "failing":  # No step can catch a stored call's error.
        report(*KINDS[args.kind](*sizes))
    elif args.kind == "train":
        dl.step(lambda: begin_run(*sizes, partial(dl.later, dl.train)), repeatable=True, name="run")
        dl.step(lambda run: report(*check_run(args.size, args.width, run)), repeatable=True, name="check")
    else:
        dl.step(lambda: report(*KINDS[args.kind](*sizes)), repeatable=True, name=args.kind)
