"""Raw vehicle logs to a trained travel-time model: python nightly.py DATA_DIR [--workers 16]."""

import argparse
from functools import partial

import features as f
from model import Model

import drumline as dl


def feature_rows(data: str, logs: dl.Dataset | None = None, columns: list = f.ROW) -> dl.Dataset:
    if logs is None:
        logs = dl.read_csv(f"{data}/logs/*.csv", schema=f.LOG_SCHEMA)
    arrivals = logs.filter(f.IS_ARRIVAL).select(f.ARRIVAL_COLUMNS)
    segments = arrivals.repartition(by="trip_id").map_batches(f.segments)
    history = segments.group_by(f.HISTORY_KEYS).agg(f.HISTORY)
    routes = dl.read_csv(f"{data}/routes.csv")
    return segments.join(history, on=f.HISTORY_KEYS).join(routes, on="route_id").select(columns)


def fit(gang: dl.Gang, epochs: int):
    model, last = Model(), {}
    gang.track(weights=model.weights, velocity=model.velocity, last=last)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(512):
            sums = gang.all_reduce(model.backward(batch["x"], batch["y"]))
            last["loss"] = model.update(sums)
            gang.report(loss=last["loss"])
    return last["loss"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--epochs", type=int, default=20)
    return parser.parse_args()


def report(result: dl.Result) -> None:
    saved = dl.load_checkpoint("nightly")
    print(f"Trained for {result.steps:,} steps to loss {result.values[0]:.4f}.")
    print(f"The checkpoint of step {saved.step:,} holds {saved.state['weights'].size:,} weights.")


if __name__ == "__main__":
    args = arguments()
    dl.connect()
    rows = feature_rows(args.data)
    train = partial(fit, epochs=args.epochs)
    # The rows have been shuffled by trip, so training may start on the first.
    report(dl.train(train, rows, workers=args.workers, name="nightly", shuffle="blocks"))
