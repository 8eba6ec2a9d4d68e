"""Tasks and shuffles beside the job, with known answers, until the record has a file named `done`."""

import itertools
import sys
import time
from pathlib import Path

import polars as pl

import drumline as dl
from tests.faults.record import Computed, Failed, Recorder

TASKS = 24
ROWS = 200_000


@dl.remote
def square(number):
    time.sleep(0.05)
    return number * number


@dl.remote
def total(refs):
    return sum(dl.get(refs))


def main():
    record = Path(sys.argv[1])
    recorder = Recorder(record, "load")
    try:
        dl.connect()
        for turn in itertools.takewhile(lambda _: not (record / "done").exists(), itertools.count()):
            numbers = range(turn, turn + TASKS)
            answer = dl.get(total.remote([square.remote(number) for number in numbers]))
            recorder.add(Computed("tasks", answer, sum(number * number for number in numbers)))
            rows = dl.range(ROWS + turn, blocks=8).with_columns(key=pl.col("id") % 1000)
            answer = rows.group_by("key").agg(pl.col("id").sum()).collect()["id"].sum()
            recorder.add(Computed("shuffle", answer, sum(range(ROWS + turn))))
    except dl.Error as error:
        recorder.add(Failed("load", f"{type(error).__name__}: {error}"))
        raise
