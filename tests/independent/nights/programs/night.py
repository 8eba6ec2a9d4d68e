"""One night: lake tables, an append, a gang that shares slots, and a sharded table whose run is extended."""

import hashlib
import os
import secrets
import sys
import time
import uuid

import numpy as np
import polars as pl
from recorder import note

import drumline as dl

ROOT, NIGHT, STOPS = sys.argv[1:]


def features(rows):
    import fern

    return rows.select("id", "stop", value=pl.col("delay") * fern.FACTOR + pl.col("toll"))


def census(gang):
    history = []  # Untracked on purpose.
    model = np.zeros(1, np.int64)
    gang.track(model=model)
    note(ROOT, "begin", run=f"{NIGHT}-census", generation=gang.generation, rank=gang.rank, step=gang.step)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(40):
            mine = np.zeros(gang.size + 1, np.int64)
            mine[gang.rank], mine[-1] = secrets.randbits(40), batch["value"].sum()
            where = {"night": NIGHT, "generation": gang.generation, "rank": gang.rank, "step": gang.step}
            note(ROOT, "sent", **where, nonce=int(mine[gang.rank]))
            total = gang.all_reduce(mine)
            dealt = gang.all_to_all([int(mine[gang.rank]) + to for to in range(gang.size)])
            note(ROOT, "got", **where, nonces=total[:-1].tolist(), dealt=dealt)
            model[0] = (model[0] * 31 + total[-1]) % 1_000_000_007
            history.append([epoch.index, batch["id"].tolist(), batch["value"].tolist(), total.tolist()])
            time.sleep(0.12)
    return history


def embed(gang, steps):
    table = gang.table("stops", rows=5000, width=2, ids="stop", optimiser=dl.RowAdagrad(0.3))
    counts = gang.table("counts", rows=5000, width=1, ids="stop", optimiser=dl.RowSGD(1.0), init=0.0)
    noise, mean = np.random.default_rng(gang.rank), 0.0
    note(ROOT, "begin", run=f"{NIGHT}-embed", generation=gang.generation, rank=gang.rank, step=gang.step)
    for epoch in gang.epochs(2, max_steps=steps):
        for batch in epoch.batches(50):
            error = table.lookup(batch).sum(1) - batch["value"] / 500 + noise.normal() + np.random.rand()
            table.update(np.repeat(error[:, None], 2, 1))
            counts.update(-np.ones_like(counts.lookup(batch)))
            mean = 0.9 * mean + float(error.sum())
            time.sleep(0.1)
        mean /= 2
    mean += 1000  # The code below the loop is not carried into the longer run.
    return mean.hex()


# Another writer commits to it in the night. Every step, restart and retry must keep this snapshot.
trips = dl.read_delta(f"{ROOT}/{NIGHT}/trips")


def rows():
    return trips.join(dl.read_iceberg(STOPS), on="stop").map_batches(features)


def note_attempt(id):
    import fern

    note(ROOT, "attempt", night=NIGHT, once=id, factor=fern.FACTOR)


def embedding(steps, **options):
    options |= {"workers": 3, "checkpoint_every": 4, "name": f"{NIGHT}-embed"}
    return dl.later(dl.train, lambda gang: embed(gang, steps), rows(), **options)


@dl.step(repeatable=True, name="id")
def draw_id():
    note(ROOT, "began", key=NIGHT)
    return uuid.uuid4().hex


@dl.step(repeatable=True)
def append(id):
    note_attempt(id)
    ledger = f"{ROOT}/{NIGHT}/ledger"
    both = dl.concat([dl.read_parquet(ledger), trips.select("id")])
    return dl.later(both.write_parquet, ledger, overwrite=True)


@dl.step(repeatable=True)
def counted(id):
    note_attempt(id)
    note(ROOT, "written", night=NIGHT)
    options = {"name": f"{NIGHT}-census", "deterministic": False, "checkpoint_every": 4}
    return dl.later(dl.train, census, rows(), workers=7, min_workers=3, **options)


@dl.step(repeatable=True)
def report_census(id, counted):
    note_attempt(id)
    model = int(dl.load_checkpoint(f"{NIGHT}-census").state["model"][0])
    note(ROOT, "census", night=NIGHT, histories=counted.values, model=model)
    if os.path.exists(planned := f"{ROOT}/{NIGHT}/give-up"):
        os.rename(planned, f"{ROOT}/{NIGHT}/gave-up")
        raise RuntimeError("the night gives up, as planned")


if NIGHT != "clean":
    dl.step(lambda: embedding(27), repeatable=True, name="shorter")


@dl.step(repeatable=True)
def embedded(id):
    note_attempt(id)
    return embedding(1000, resume=NIGHT != "clean")


@dl.step(repeatable=True)
def report_embed(embedded):
    tables = dl.load_checkpoint(f"{NIGHT}-embed").tables
    bits = [hashlib.sha1(tables["stops"].to_numpy().tobytes()).hexdigest(), *embedded.values]
    note(ROOT, "embed", night=NIGHT, bits=bits, counts=tables["counts"].to_numpy()[::50, 0].tolist())
