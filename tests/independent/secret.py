"""Sends `$SECRET` between machines in every way that a program can."""

import os

import numpy as np
import polars as pl

import drumline as dl

SECRET = os.environ["SECRET"]


def fit(gang):
    state = np.frombuffer(SECRET.encode() * 64, np.int64).copy()
    gang.track(state=state)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(500):
            assert set(gang.all_gather(batch["text"][0])) == {os.environ["SECRET"]}
            gang.all_reduce(state, op="max")


dl.connect()
stored = dl.put(SECRET * 10_000)
assert dl.get([dl.remote(lambda text: text[:32]).remote(stored) for _ in range(20)]) == [SECRET] * 20
rows = dl.range(20_000, blocks=10).with_columns(text=pl.lit(SECRET)).repartition(10, by="id")
dl.train(fit, rows, workers=6)
