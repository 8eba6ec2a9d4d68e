"""A submitted program that does a whole night's work, and is killed once on the way.

It updates a table in place, sweeps over learning rates, improves an earlier model, and trains on recent rows.
"""

import argparse
import functools
import os
import signal
import threading
import time
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
from program import connect, declare, note, with_its_calls
from trainers import note_result, plain, table

import drumline as dl

RATES = 0.01, 0.03, 0.1
REGIONS = "north", "south"
TICK = timedelta(milliseconds=100)
RECENT_ROWS = 10_000

parser = argparse.ArgumentParser()
parser.add_argument("record")
parser.add_argument("run")
parser.add_argument("began", type=datetime.fromisoformat, help="when the job was submitted")
parser.add_argument("--shared", type=Path)
parser.add_argument("--die-in", help="the part in which to be killed, once on each host")
options = parser.parse_args()
record, run, began = options.record, options.run, options.began
quick = functools.partial(plain, batch_rows=64, work=20)


def die_once(place=""):
    """Stands for the loss of this program's machine."""
    if not (marker := Path(record, f"{run}{place}.killed")).exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)


def kill_me_in(part, name):
    def wait_and_die():
        while True:
            try:
                saved = dl.load_checkpoint(name, running=True)
            except dl.Error:
                time.sleep(0.1)
                continue
            if saved.outcome == "running":
                return die_once()
            time.sleep(0.1)

    if part == options.die_in:
        with_its_calls(lambda: threading.Thread(target=wait_and_die, daemon=True).start())


def fit_with(rate, name=None):
    return dl.later(dl.train, lambda gang: quick(gang, rate), table(), workers=2, name=name)


def step(name, fn, *arguments):
    declare(record, name, functools.partial(fn, *arguments))


def rows_seen(gang):
    seen = np.zeros((3, RECENT_ROWS), np.int64)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(32):
            np.add.at(seen[epoch.index], batch["id"], 1)
            time.sleep(0.003)
    seen = gang.all_reduce(seen)
    return [[int(row.argmax()), int(row.sum()), int(row.max())] for row in seen]


def total(gang):
    return sum(int(batch["id"].sum()) for epoch in gang.epochs(1) for batch in epoch.batches(50))


def write_day(day, folder):
    return dl.later(dl.range(100).select(pl.col("id") * day).write_parquet, folder, overwrite=True)


def day_by_day(folder):
    """Two loops that use one staging folder for every day."""
    for day in 1, 2, 3:
        step(f"write {day}", write_day, day, folder / "read")
        step(f"read {day}", lambda: pl.read_parquet(folder / "read" / "*.parquet")["id"].sum())
    for day in 1, 2, 3:
        step(f"stage {day}", write_day, day, folder / "stage")
        step(f"total {day}", lambda: dl.later(dl.train, total, dl.read_parquet(folder / "stage"), workers=1))
        if day == 2:
            step("die", die_once)

    @dl.step(repeatable=True)
    def days(done):
        totals = [done[f"read {day}"] for day in (1, 2, 3)]
        note(record, "days", run=run, totals=totals + [done[f"total {day}"].values[0] for day in (1, 2, 3)])


def compare_regions():
    """Trains a model for each region, and then loads them all."""
    for region in REGIONS:
        step(region, fit_with, RATES[0], f"{run}-{region}")
        step(f"die after {region}", die_once, region)

    @dl.step(repeatable=True)
    def regions():
        outcomes = [dl.load_checkpoint(f"{run}-{each}").outcome for each in REGIONS]
        note(record, "regions", run=run, outcomes=outcomes)


def rewrite(folder, column):
    return dl.later(dl.read_parquet(folder).with_columns(column).write_parquet, folder, overwrite=True)


def double_daily(folder):
    """Doubles a table in place on nine days."""
    step("doubling", lambda: dl.later(dl.range(100).write_parquet, folder))
    for day in range(1, 10):
        step(f"double {day}", rewrite, folder, pl.col("id") * 2)
        if day % 3 == 1:
            step(f"die after {day}", die_once, f"day{day}")

    @dl.step(repeatable=True)
    def doubled():
        note(record, "doubled", run=run, total=pl.read_parquet(folder / "*.parquet")["id"].sum())


def try_rate(rate):
    if rate == RATES[1]:
        kill_me_in("sweep", f"{run}-{rate}")
    return fit_with(rate, f"{run}-{rate}")


connect()
note(record, "attempt", run=run)
if options.shared:
    folder = options.shared / run
    ledger = folder / "ledger"
    step("ledger", lambda: dl.later(dl.range(5000, blocks=5).with_columns(nights=0).write_parquet, ledger))
    for night in range(2):
        step(f"night {night}", rewrite, ledger, pl.col("nights") + 1)
    if options.die_in == "days":
        day_by_day(folder)
    if options.die_in == "in place":
        double_daily(folder / "doubling")
    if options.die_in == "regions":
        compare_regions()

for rate in RATES:
    step(f"rate {rate}", try_rate, rate)
model = f"{run}-{RATES[0]}"


@dl.step(repeatable=True)
def unnamed():
    """These have no name, and differ only in a variable that `fn` uses."""
    return {str(rate): fit_with(rate) for rate in RATES[:2]}


@dl.step(repeatable=True)
def warm():
    yesterday = dl.load_checkpoint(model).state["weights"]
    kill_me_in("warm start", model)
    return dl.later(dl.train, lambda gang: quick(gang, start=yesterday), table(), workers=2, name=model)


@dl.step(repeatable=True)
def larger():
    return dl.later(dl.train, quick, table(), workers=3, init_from=f"{run}-{RATES[2]}")


@dl.step(repeatable=True)
def recent():
    cutoff = datetime.now() - timedelta(minutes=1)
    note(record, "cutoff", run=run, first_row=(cutoff - began + timedelta(minutes=1)) // TICK + 1)
    events = dl.range(RECENT_ROWS, blocks=4)
    events = events.with_columns(at=began - timedelta(minutes=1) + pl.col("id") * TICK)
    kill_me_in("recent", f"{run}-recent")
    return dl.later(
        dl.train, rows_seen, events.filter(pl.col("at") > cutoff), workers=2, name=f"{run}-recent"
    )


@dl.step(repeatable=True)
def report(done, unnamed, warm, larger, recent):
    for rate in RATES:
        note_result(record, f"rate {rate}", f"{run}-{rate}", done[f"rate {rate}"])
    for rate, result in unnamed.items():
        note_result(record, f"rate {rate}", f"{run}-unnamed", result)
    note_result(record, "warm start", model, warm)
    note_result(record, "init_from", f"{run}-unnamed", larger)
    note(record, "recent", run=run, epochs=recent.values[0], rows=RECENT_ROWS)
    if options.shared:
        written = pl.read_parquet(ledger / "*.parquet").sort("id")
        has_all, nights = written["id"].to_list() == list(range(5000)), written["nights"].unique().to_list()
        note(record, "ledger", run=run, ids=has_all, nights=nights)
