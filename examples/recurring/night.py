"""One night of a recurring job, in steps that outlast a lost machine. See docs/night.md.

drumline submit --repeatable --series minutes --key minutes-DAY night.py -- DAY LOGS TABLE MODELS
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
FEATURES = "minutes/v1"  # Raise the number whenever `features_of` changes.
NUMBERS = ["km", "busy"]
COLUMNS = {"trip": int, "stop": str, "km": float, "minutes": float, "at": pl.Datetime("us")}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("day", type=date.fromisoformat)  # Not the clock's: a retry may come after midnight.
parser.add_argument("logs", type=Path)
parser.add_argument("table", help="a folder or an S3 URL")
parser.add_argument("models", type=Path)
parser.add_argument("--window", type=int, default=28, help="in days")
parser.add_argument("--workers", type=int, default=2)
# It saves most of the features' cost. It is off since kept rows are in no backup, so a night that loses its
# whole cluster needs --redo. Pass it where features are dear. See journal/recurring-night.md.
parser.add_argument("--keep", action="store_true", help="make only the changed days' features")
args = parser.parse_args()
name = f"minutes-{args.day}"


def days_from(first: date) -> list[date]:
    return [first + timedelta(ahead) for ahead in range((args.day - first).days + 1)]


def features_of(trips: dl.Dataset) -> dl.Dataset:
    """Of one day. The sort makes them independent of how the table's files are laid out."""
    busy = pl.col("km").rolling_sum_by("at", "1h").over("stop")
    return trips.sort("at", "trip").select("trip", "stop", "km", "minutes", busy=busy)


def part_of(features: dict, held_out: bool) -> dl.Dataset:
    # By trip, so that no model of any night has trained on a row that judges it.
    return dl.concat(list(features.values())).filter((pl.col("trip") % 5 == 0) == held_out)


def error_of(state: dict, rows: dl.Dataset) -> float:
    """Each model is judged with its own encoders."""
    scaler, stops = dl.Scaler.from_state_dict(state["scaler"]), dl.Vocabulary.from_state_dict(state["stops"])

    def errors(batch: pl.DataFrame) -> pl.DataFrame:
        x = stops.transform(scaler.transform(batch))
        guess = x[NUMBERS].to_numpy() @ state["slopes"] + state["offsets"][x["stop"].to_numpy()]
        return pl.DataFrame({"error": np.abs(guess - batch["minutes"].to_numpy())})

    return rows.map_batches(errors).select(pl.col("error").mean()).collect().item()


@dl.step(repeatable=True)
def merge():
    """Takes each file that the table lacks: all on the first night, and two after a night that was missed."""
    try:
        last = dl.read_delta(args.table).select(pl.col("sent").max()).collect().item()
    except FileNotFoundError:
        last = None
    if last is None:
        last = min([args.day, *(date.fromisoformat(e.stem) for e in args.logs.glob("*.csv"))]) - timedelta(1)
    if last > args.day:  # Tonight's file would undo later corrections.
        print(f"{args.day}: nothing to do, since the table has got to {last}")
        return dl.stop(0)
    if not (missing := days_from(last + timedelta(1))):
        return None
    # A file that is missing stops the night, where a glob would train on less.
    files = [dl.read_csv(args.logs / f"{day}.csv", schema=COLUMNS).with_columns(sent=day) for day in missing]
    rows = dl.concat(files).with_columns(day=pl.col("at").dt.date())
    if len(files) > 1:
        rows = rows.filter(pl.col("sent") == pl.col("sent").max().over("trip"))
    # On the trip alone, since a correction may move it to another day.
    return dl.later(rows.write_delta, args.table, mode="merge", on="trip", partition_by="day")


@dl.step(repeatable=True)
def features():
    """Only changed days are made: a name has the day's newest file, and its count in case a trip left."""
    trips, made = dl.read_delta(args.table), {}
    window = trips.filter(pl.col("day").is_between(args.day - timedelta(args.window - 1), args.day))
    for day, sent, count in sorted(
        window.group_by("day").agg(pl.col("sent").max(), pl.len()).collect().rows()
    ):
        rows, kept = features_of(trips.filter(day=day)), f"{FEATURES}/{day}/{sent}/{count}"
        made[day] = dl.later(rows.keep, kept, days=3, exists="reuse") if args.keep else rows
    return made


@dl.step(repeatable=True)
def serving():
    """The day of the model in service, if there is one."""
    published = [path.stem for path in args.models.iterdir() if path.suffix == ".json"]
    return max((day for day in published if day < str(args.day)), default=None)


@dl.step(repeatable=True)
def train(features, serving):
    rows, last = part_of(features, held_out=False), serving and dl.load_checkpoint(f"minutes-{serving}")
    # The weights that carry over keep their meaning: old stops keep their codes, and numbers their scale.
    known = dl.Vocabulary.from_state_dict(last.state["stops"]) if last else None
    stops = dl.Vocabulary.fit(rows, "stop", extends=known)
    scaler = dl.Scaler.from_state_dict(last.state["scaler"]) if last else dl.Scaler.fit(rows, NUMBERS)

    def fit(gang: dl.Gang):
        slopes, offsets = np.zeros(len(NUMBERS)), np.zeros(stops.sizes["stop"])
        gang.track(slopes=slopes, offsets=offsets, scaler=scaler, stops=stops)
        for epoch in gang.epochs(5):
            for batch in epoch.batches(16):
                x = np.column_stack([batch[each] for each in NUMBERS])
                error = x @ slopes + offsets[batch["stop"]] - batch["minutes"]
                by_stop = np.bincount(batch["stop"], error, len(offsets))
                sums = gang.all_reduce(np.array([len(error), error @ error, *error @ x, *by_stop]))
                slopes -= 0.1 * sums[2 : 2 + len(slopes)] / sums[0]
                offsets -= 0.5 * sums[2 + len(slopes) :] / sums[0]
                gang.report(loss=sums[1] / sums[0])

    encoded = stops.transform(scaler.transform(rows))
    return dl.later(dl.train, fit, encoded, workers=args.workers, name=name, init_from=last and last.run)


@dl.step(repeatable=True)
def judge(features, serving):
    held_out = part_of(features, held_out=True)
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
