"""A run whose names, set-up and files later releases record in another way. `fail` stops it in mid-epoch.

Its state is all whole numbers, so its result is the same on any machine. Changing it outdates the fixture.
"""

import contextlib
import io
import json
import math
import os
import sys
import time
from dataclasses import dataclass

import numpy as np
import polars as pl

import drumline as dl

mode = sys.argv[1]
UNREAD = "a global"


@dataclass(frozen=True)
class Rule:
    factor: int


def fail_once_saved():
    while True:
        with contextlib.suppress(dl.ResumeError):
            raise RuntimeError(f"stopped after step {dl.load_checkpoint('kept').step} was saved")
        time.sleep(0.05)


def train(gang, weights, epochs):
    rules, text, rounded, held = {Rule(2), Rule(3)}, io.StringIO("ab"), math.floor, dl.Checkpoint(1, {"w": 5})
    gains, optimiser = pl.select(gain=7), dl.RowSGD(1)  # noqa: F841
    with open(gang.folder / "log", "w") as log:
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                if mode == "fail" and gang.step == 22:
                    fail_once_saved()
                if gang.step == 2:
                    gang.track(late=(late := np.zeros(1, np.int64)))
                gain = pl.sql("select gain from gains", eager=True).item() + held.state["w"] + bool(optimiser)
                gain += sum(each.factor for each in rules) + len(text.getvalue()) + rounded(1.5)
                weights = weights + gain * gang.all_reduce(batch["id"].sum(keepdims=True))
                late = late + 1 if gang.step >= 2 else None
                print(gang.step, file=log)
    return weights


def fit(gang, epochs=3):
    gang.track(weights=(weights := np.zeros(1, np.int64)))
    weights = train(gang, weights, epochs)
    return weights.item(), os.path.getsize(gang.folder / "log")


name = "straight" if mode == "straight" else "kept"
options = {"resume": True, "changed": ["mode"]} if mode == "resume" else {}
result = dl.train(fit, dl.range(250, blocks=3), workers=2, name=name, checkpoint_every=20, **options)
saved = dl.load_checkpoint(name)
print(
    json.dumps(
        [result.values, {key: each.item() for key, each in saved.state.items()}, list(saved.folder["log"])]
    )
)
