"""Trains one booster, and prints a digest of it. Arguments: a JSON object of the options below."""

import contextlib
import hashlib
import json
import os
import sys
import time

import numpy as np
import polars as pl
import psutil

import drumline as dl

OPTIONS = {
    "library": "xgboost",
    "params": {},
    "rounds": 12,
    "rows": 6000,
    "patience": None,
    "crash_at": None,  # The last rank ends in this round, once the checkpoint before it is saved.
    "hold_at": None,  # Rank 0 waits in this round until the file `released` exists.
    "slow_until_released": False,
    "released": "",
    "train": {},
}
EVERY = 4


def table(rows):
    random = np.random.default_rng(0)
    x = random.normal(size=(rows, 6))
    x[:, 5] = random.integers(0, 9, rows)
    y = np.sin(x[:, 0]) + x[:, 1] * x[:, 2] + x[:, 5] % 3 + random.normal(size=rows) / 2
    x[random.random(rows) < 0.1, 3] = np.nan
    return pl.DataFrame({"x": x, "y": y})


def interfere(gang, options):
    if gang.generation == 0 and gang.step == options["crash_at"] and gang.rank == gang.size - 1:
        while True:
            with contextlib.suppress(dl.ResumeError):
                if (
                    dl.load_checkpoint(options["train"]["name"], running=True).step
                    == gang.step // EVERY * EVERY
                ):
                    os._exit(1)
            time.sleep(0.02)
    if gang.step == options["hold_at"] and gang.rank == 0:
        print("holding", flush=True)
        while not os.path.exists(options["released"]):
            time.sleep(0.02)
    if options["slow_until_released"] and not os.path.exists(options["released"]):
        sum(range(1_000_000))


def fit(gang, options):
    steps = []

    def metric(predictions, matrix):
        steps.append(gang.step)
        vars(sys).setdefault("first_round", gang.step)  # No checkpoint sees this.
        interfere(gang, options)
        return "own", float(np.abs(predictions - matrix.get_label()).mean())

    if options["library"] == "xgboost":
        training = dl.xgboost.matrix(gang, "x", "y")
        booster = dl.xgboost.train(
            gang,
            options["params"],
            training,
            options["rounds"],
            evals=[(dl.xgboost.matrix(gang, "x", "y", share="validation", ref=training), "held")],
            custom_metric=metric,
            early_stopping_rounds=options["patience"],
        )
    else:
        booster = dl.lightgbm.train(
            gang,
            options["params"],
            dl.lightgbm.dataset(gang, "x", "y", categorical_feature=[5]),
            options["rounds"],
            valid_sets=[dl.lightgbm.dataset(gang, "x", "y", share="validation", categorical_feature=[5])],
            valid_names=["held"],
            feval=lambda *arguments: (*metric(*arguments), False),
            early_stopping_rounds=options["patience"],
        )
    listening = [each.laddr.ip for each in psutil.Process().net_connections() if each.status == "LISTEN"]
    assert steps == list(range(gang.step))
    return describe(booster), sys.first_round, listening


def describe(booster):
    """Its rounds, and a digest of its predictions."""
    x = table(500)["x"].to_numpy()
    if hasattr(booster, "inplace_predict"):
        rounds, predictions = booster.num_boosted_rounds(), booster.inplace_predict(x)
    else:
        rounds, predictions = booster.current_iteration(), booster.predict(x)
    return [rounds, hashlib.sha256(predictions.tobytes()).hexdigest()]


def run(options):
    options = OPTIONS | options
    rows = table(options["rows"])
    result = dl.train(
        lambda gang: fit(gang, options),
        dl.from_polars(rows.slice(1000)),
        validation=dl.from_polars(rows.head(1000)),
        **{"workers": 3, "checkpoint_every": EVERY} | options["train"],
    )
    models, first_steps, listening = zip(*result.values, strict=True)
    assert all(model == models[0] for model in models)
    found = {"model": models[0], "steps": result.steps, "metrics": result.metrics.to_dict(as_series=False)}
    return found, {"generations": result.generations, "first": first_steps[0], "listening": listening}


if __name__ == "__main__":
    print(json.dumps(run(json.loads(sys.argv[1]))))
