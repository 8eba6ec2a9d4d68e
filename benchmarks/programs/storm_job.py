"""The nightly job for `faults/storm.py`. It checks every epoch's rows, and prints marks and one JSON line.

Logical nodes share their host's cores, so sleeps stand for most of the work that each machine would do.
"""

import argparse
import hashlib
import json
import sys
import time
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))

import polars as pl
from nightly_job import Audit, Model, f, feature_rows, problems

import drumline as dl

WORKERS, BATCH, STEP_S, MARK_EVERY = 8, 512, 0.02, 8


def work(rows: pl.DataFrame, row_s: float) -> pl.DataFrame:
    time.sleep(rows.height * row_s)
    return rows


def fit(gang: dl.Gang, epochs: int) -> dict:
    model, audit = Model(), Audit(BATCH)
    gang.track(weights=model.weights, velocity=model.velocity)
    gang.track(epochs=audit.epochs, now=audit.now, mixed_ids=audit.mixed_ids, x_sums=audit.x_sums)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(BATCH):
            time.sleep(STEP_S)
            audit.add(batch, model.update(gang.all_reduce(model.backward(batch["x"], batch["y"]))))
            if gang.rank == 0 and gang.step % MARK_EVERY == 0:
                print("mark", gang.generation, gang.step, time.time(), flush=True)
        audit.end_epoch()
    return {"weights": hashlib.sha256(model.weights.tobytes()).hexdigest()[:16], "epochs": audit.epochs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="as for nightly_job.py")
    parser.add_argument("--scan-s", type=float, required=True, help="of all slots together")
    parser.add_argument("--train-s", type=float, required=True)
    parser.add_argument("--replicas", type=int, default=1)
    args = parser.parse_args()
    expected = json.loads(Path(args.data, "reference.json").read_text())
    epochs = max(2, round(args.train_s / STEP_S * WORKERS * BATCH / expected["rows"]))

    @dl.step(repeatable=True)
    def train():
        logs = dl.read_csv(f"{args.data}/logs/*.csv", schema=f.LOG_SCHEMA).filter(f.IS_ARRIVAL)
        logs = logs.map_batches(partial(work, row_s=args.scan_s / expected["rows"]), schema=f.LOG_SCHEMA)
        rows = feature_rows(args.data, logs)
        options = {"workers": WORKERS, "replicas": args.replicas, "name": "night"}
        return dl.later(dl.train, partial(fit, epochs=epochs), rows, **options)

    @dl.step(repeatable=True)
    def check(train):
        first, last = train.values[0], train.values[0]["epochs"][-1]
        print(
            json.dumps({"weights": first["weights"], "steps": train.steps, "generations": train.generations})
        )
        if found := problems(train.values, expected, epochs, last["loss"] / last["steps"]):
            sys.exit("; ".join(found))


if __name__ == "__main__":
    main()
