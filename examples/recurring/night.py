"""One night of a recurring job, in steps that outlast a lost machine.

drumline submit --series minutes --key minutes-DAY night.py -- DAY LOGS MODELS
"""

import argparse
import json
import os
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl

TOLERANCE = 1.05  # Tonight's error may be this many times that of the model in service.
REJECTED = 3

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("day", type=date.fromisoformat)  # Not the clock's: a retry may come after midnight.
parser.add_argument("logs", type=Path)
parser.add_argument("models", type=Path)
parser.add_argument("--window", type=int, default=7, help="in days")
parser.add_argument("--workers", type=int, default=2)
args = parser.parse_args()
name = f"minutes-{args.day}"


def trips(held_out: bool) -> dl.Dataset:
    # A day that is missing stops the night, where a glob would train on less.
    days = [args.day - timedelta(back) for back in reversed(range(args.window))]
    rows = dl.read_csv([str(args.logs / f"{day}.csv") for day in days])
    # By trip, so that no model of any night has trained on a row that judges it.
    return rows.filter((pl.col("trip") % 5 == 0) == held_out)


def error_of(state: dict, rows: dl.Dataset) -> float:
    """Each model is judged with its own encoders."""
    scaler, stops = dl.Scaler.from_state_dict(state["scaler"]), dl.Vocabulary.from_state_dict(state["stops"])

    def errors(batch: pl.DataFrame) -> pl.DataFrame:
        x = stops.transform(scaler.transform(batch))
        guess = state["slope"] * x["km"].to_numpy() + state["offsets"][x["stop"].to_numpy()]
        return pl.DataFrame({"error": np.abs(guess - batch["minutes"].to_numpy())})

    return rows.map_batches(errors).select(pl.col("error").mean()).collect().item()


@dl.step(repeatable=True)
def serving():
    """The day of the model in service, if there is one."""
    published = [path.stem for path in args.models.iterdir() if path.suffix == ".json"]
    return max((day for day in published if day < str(args.day)), default=None)


@dl.step(repeatable=True)
def train(serving):
    rows, last = trips(held_out=False), serving and dl.load_checkpoint(f"minutes-{serving}")
    # The weights that carry over keep their meaning: old stops keep their codes, and km keeps its scale.
    known = dl.Vocabulary.from_state_dict(last.state["stops"]) if last else None
    stops = dl.Vocabulary.fit(rows, "stop", extends=known)
    scaler = dl.Scaler.from_state_dict(last.state["scaler"]) if last else dl.Scaler.fit(rows, "km")

    def fit(gang: dl.Gang):
        slope, offsets = np.zeros(1), np.zeros(stops.sizes["stop"])
        gang.track(slope=slope, offsets=offsets, scaler=scaler, stops=stops)
        for epoch in gang.epochs(5):
            for batch in epoch.batches(16):
                error = slope * batch["km"] + offsets[batch["stop"]] - batch["minutes"]
                by_stop = np.bincount(batch["stop"], error, len(offsets))
                sums = gang.all_reduce(np.array([len(error), error @ error, error @ batch["km"], *by_stop]))
                slope -= 0.1 * sums[2] / sums[0]
                offsets -= 0.5 * sums[3:] / sums[0]
                gang.report(loss=sums[1] / sums[0])

    encoded = stops.transform(scaler.transform(rows))
    return dl.later(dl.train, fit, encoded, workers=args.workers, name=name, init_from=last and last.run)


@dl.step(repeatable=True)
def judge(serving):
    held_out = trips(held_out=True)
    error = error_of(dl.load_checkpoint(name).state, held_out)
    if serving:
        bar = error_of(dl.load_checkpoint(f"minutes-{serving}").state, held_out)
        if not error <= TOLERANCE * bar:  # NaN fails too.
            print(f"{args.day}: rejected, with error {error:.3f} against {bar:.3f} for {serving}")
            return dl.stop(REJECTED)
    return error


@dl.step(repeatable=True)
def publish(judge):
    """A server sees the whole file or none, and writing it again changes nothing."""
    state, path = dl.load_checkpoint(name).state, args.models / f"{args.day}.json"
    with (draft := path.with_suffix(".draft")).open("w") as file:
        json.dump(state, file, default=np.ndarray.tolist, sort_keys=True)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    os.fsync(os.open(args.models, os.O_RDONLY))
    print(f"{args.day}: published, with error {judge:.3f} on {len(state['offsets']) - 1} stops")
