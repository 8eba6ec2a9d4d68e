"""A submitted program that does a whole night's work, and is killed once on the way.

It updates a table in place, sweeps over learning rates, improves an earlier model, and trains on recent rows.
"""

import argparse
import functools
import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
from program import connect, note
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
        threading.Thread(target=wait_and_die, daemon=True).start()


def fit_with(rate, name=None):
    return dl.train(lambda gang: quick(gang, rate), table(), workers=2, name=name)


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


def day_by_day(folder):
    """Two loops that use one staging folder for every day. The second skips the days that it has done."""
    totals = []
    for day in 1, 2, 3:
        dl.range(100).select(pl.col("id") * day).write_parquet(folder / "read", overwrite=True)
        totals.append(pl.read_parquet(folder / "read" / "*.parquet")["id"].sum())
    for day in 1, 2, 3:
        if not (done := folder / f"day{day}").exists():
            dl.range(100).select(pl.col("id") * day).write_parquet(folder / "stage", overwrite=True)
            result = dl.train(total, dl.read_parquet(folder / "stage"), workers=1)
            (folder / "draft").write_text(str(result.values[0]))
            (folder / "draft").rename(done)
        totals.append(int(done.read_text()))
        if day == 2:
            die_once()
    note(record, "days", run=run, totals=totals)


def compare_regions(folder):
    """Trains a model for each region that has none, and then loads them all."""
    for region in REGIONS:
        if not (done := folder / region).exists():
            fit_with(RATES[0], f"{run}-{region}")
            done.touch()
            die_once(region)
    note(
        record, "regions", run=run, outcomes=[dl.load_checkpoint(f"{run}-{each}").outcome for each in REGIONS]
    )


def double_daily(folder):
    """Three loops that each double a table in place on three days, and skip the days that they have done."""
    progress = folder / "doubled"

    def done():
        return json.loads(progress.read_text()) if progress.exists() else {"days": 0}

    def double(days):
        table = dl.read_parquet(folder / "doubling").with_columns(pl.col("id") * 2)
        dl.once(f"double {days}", lambda: table.write_parquet(folder / "doubling", overwrite=True))
        (folder / "draft").write_text(json.dumps({"days": days}))
        (folder / "draft").rename(progress)
        if days % 3 == 1:
            die_once(f"day{days}")

    def by_target():
        for day in 1, 2, 3:
            if day > done()["days"]:
                double(day)

    def by_counter():
        day = done()["days"]
        while day < 6:
            day += 1
            double(day)

    def by_dict():
        state = done()
        while state["days"] < 9:
            state["days"] += 1
            double(state["days"])

    dl.range(100).write_parquet(folder / "doubling")
    by_target()
    by_counter()
    by_dict()
    note(record, "doubled", run=run, total=pl.read_parquet(folder / "doubling" / "*.parquet")["id"].sum())


connect()
note(record, "attempt", run=run)
if options.shared:
    folder = options.shared / run
    dl.range(5000, blocks=5).with_columns(nights=0).write_parquet(folder / "ledger")
    for night in range(2):
        ledger = dl.read_parquet(folder / "ledger").with_columns(pl.col("nights") + 1)
        dl.once(f"night {night}", functools.partial(ledger.write_parquet, folder / "ledger", overwrite=True))
    if options.die_in == "days":
        day_by_day(folder)
    if options.die_in == "in place":
        double_daily(folder)
    if options.die_in == "regions":
        compare_regions(folder)

kill_me_in("sweep", f"{run}-{RATES[1]}")
for rate in RATES:
    note_result(record, f"rate {rate}", f"{run}-{rate}", fit_with(rate, f"{run}-{rate}"))
with ThreadPoolExecutor(2) as threads:  # These have no name, and differ only in a variable that `fn` uses.
    for rate, result in zip(RATES[:2], threads.map(fit_with, RATES[:2]), strict=True):
        note_result(record, f"rate {rate}", f"{run}-unnamed", result)

model = f"{run}-{RATES[0]}"
yesterday = dl.load_checkpoint(model).state["weights"]
kill_me_in("warm start", model)
warm = dl.train(lambda gang: quick(gang, start=yesterday), table(), workers=2, name=model)
note_result(record, "warm start", model, warm)

larger = dl.train(quick, table(), workers=3, init_from=f"{run}-{RATES[2]}")
note_result(record, "init_from", f"{run}-unnamed", larger)

cutoff = datetime.now() - timedelta(minutes=1)
note(record, "cutoff", run=run, first_row=(cutoff - began + timedelta(minutes=1)) // TICK + 1)
events = dl.range(RECENT_ROWS, blocks=4).with_columns(at=began - timedelta(minutes=1) + pl.col("id") * TICK)
kill_me_in("recent", f"{run}-recent")
recent = dl.train(rows_seen, events.filter(pl.col("at") > cutoff), workers=2, name=f"{run}-recent")
note(record, "recent", run=run, epochs=recent.values[0], rows=RECENT_ROWS)

if options.shared:
    written = pl.read_parquet(folder / "ledger" / "*.parquet").sort("id")
    note(
        record,
        "ledger",
        run=run,
        ids=written["id"].to_list() == list(range(5000)),
        nights=written["nights"].unique().to_list(),
    )
