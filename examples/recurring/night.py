"""One night of a recurring job: python night.py DAY LOGS MODELS. It is safe to run again at any point."""

import argparse
import json
import os
import sys
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl

TOLERANCE = 1.05  # Tonight's error may be this many times that of the model in service.
REJECTED = 3


def train(name: str, rows: dl.Dataset, last: dl.Checkpoint | None, workers: int) -> dl.Checkpoint:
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
    dl.train(fit, encoded, workers=workers, name=name, init_from=last and last.run, resume=is_saved(name))
    return dl.load_checkpoint(name)


def is_saved(name: str) -> bool:
    """A job with another key, or none, may have left this night half trained."""
    try:
        dl.load_checkpoint(name)
    except dl.ResumeError:
        return False
    return True


def error_of(state: dict, rows: dl.Dataset) -> float:
    """Each model is judged with its own encoders."""
    scaler, stops = dl.Scaler.from_state_dict(state["scaler"]), dl.Vocabulary.from_state_dict(state["stops"])

    def errors(batch: pl.DataFrame) -> pl.DataFrame:
        x = stops.transform(scaler.transform(batch))
        guess = state["slope"] * x["km"].to_numpy() + state["offsets"][x["stop"].to_numpy()]
        return pl.DataFrame({"error": np.abs(guess - batch["minutes"].to_numpy())})

    return rows.map_batches(errors).select(pl.col("error").mean()).collect().item()


def publish(state: dict, path: Path) -> None:
    """A server sees the whole file or none, and writing it again changes nothing."""
    draft = path.with_suffix(f".{os.urandom(4).hex()}.draft")
    with draft.open("w") as file:
        json.dump(state, file, default=np.ndarray.tolist, sort_keys=True)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("day", type=date.fromisoformat)  # Not the clock's: a retry may come after midnight.
    parser.add_argument("logs", type=Path)
    parser.add_argument("models", type=Path)
    parser.add_argument("--window", type=int, default=7, help="in days")
    parser.add_argument("--workers", type=int, default=2)
    args = parser.parse_args()

    # A day that is missing stops the night, where a glob would train on less.
    days = [args.day - timedelta(back) for back in reversed(range(args.window))]
    trips = dl.read_csv([str(args.logs / f"{day}.csv") for day in days])
    # By trip, so that no model of any night has trained on a row that judges it.
    is_held_out = pl.col("trip") % 5 == 0
    training, held_out = trips.filter(~is_held_out), trips.filter(is_held_out)

    # Only days before this one count, so a retry starts from the same model as the first try did.
    published = [path.stem for path in args.models.iterdir() if path.suffix == ".json"]
    serving = max((day for day in published if day < str(args.day)), default=None)
    last = dl.load_checkpoint(f"minutes-{serving}") if serving else None
    tonight = train(f"minutes-{args.day}", training, last, args.workers)

    error = error_of(tonight.state, held_out)
    if last and not error <= TOLERANCE * (bar := error_of(last.state, held_out)):  # NaN fails too.
        print(f"{args.day}: rejected, with error {error:.3f} against {bar:.3f} for {serving}")
        sys.exit(REJECTED)
    publish(tonight.state, args.models / f"{args.day}.json")
    print(f"{args.day}: published, with error {error:.3f} on {len(tonight.state['offsets']) - 1} stops")


if __name__ == "__main__":
    main()
