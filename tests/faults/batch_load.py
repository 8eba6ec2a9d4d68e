"""Tasks and shuffles beside the job, with known answers, until the record has a file named `done`."""

import itertools
import sys
import time
from pathlib import Path

import polars as pl

import drumline as dl
from tests.faults.record import Computed, Failed, Recorder
from tests.faults.workload import connect_when_up

TASKS = 24
ROWS, KEYS = 200_000, 1000
NAP_S = 0.25  # The work holds its slots, and so is in flight when a fault comes, at little cost in CPU.


@dl.remote
def square(number):
    time.sleep(NAP_S)
    return number * number


@dl.remote
def total(refs):
    return sum(dl.get(refs))


def slowly(frame):
    time.sleep(NAP_S)
    return frame


def main():
    record = Path(sys.argv[1])
    recorder = Recorder(record, "load")
    try:
        connect_when_up()
        for turn in itertools.takewhile(lambda _: not (record / "done").exists(), itertools.count()):
            numbers = range(turn, turn + TASKS)
            answer = dl.get(total.remote([square.remote(number) for number in numbers]))
            recorder.add(Computed("tasks", answer, sum(number * number for number in numbers)))
            rows = dl.range(ROWS + turn, blocks=12).map_batches(slowly).with_columns(key=pl.col("id") % KEYS)
            sums = rows.group_by("key").agg(pl.col("id").sum()).map_batches(slowly).collect()
            expected = [(key, sum(range(key, ROWS + turn, KEYS))) for key in range(KEYS)]
            recorder.add(Computed("shuffle", hash(tuple(sorted(sums.rows()))), hash(tuple(expected))))
    except dl.Error as error:
        recorder.add(Failed("load", f"{type(error).__name__}: {error}"))
        raise
