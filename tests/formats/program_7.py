"""A run with each part of checkpoint format 7. `fail` stops it in mid-epoch, and `resume` continues it.

Its state is all whole numbers, so its result is the same on any machine. Changing it outdates the fixture.
"""

import contextlib
import json
import os
import sys
import time

import numpy as np
import polars as pl

import drumline as dl

mode = sys.argv[1]


def fail_once_saved():
    while True:
        with contextlib.suppress(dl.ResumeError):
            raise RuntimeError(f"stopped after step {dl.load_checkpoint('kept').step} was saved")
        time.sleep(0.05)


def fit(gang):
    gang.per_process("began_at", "own")
    began_at, own, since = gang.step, os.getpid(), time.monotonic()
    frame = pl.select(x=pl.int_range(30_000))
    weights, rng, seen, texts = np.zeros(2**17, np.int64), np.random.default_rng(gang.rank), [], []
    table = gang.table("codes", 250, 1, optimiser=None, init=lambda ids: ids[:, None].astype(np.float32))
    gang.track(weights=weights)
    gang.track_per_rank(seen=seen)
    for epoch in gang.epochs(3):
        factor = 2 + epoch.index
        for batch in epoch.batches(10):
            if mode == "fail" and gang.step == 21:
                fail_once_saved()
            if gang.step == 3:
                np.setbufsize(4096)
            assert own == os.getpid() and since <= time.monotonic()
            seen += batch["id"].tolist()
            texts.append(f"step {frame['x'][gang.step]}")
            with open(gang.folder / "log", "a") as log:
                print(gang.step, file=log)
            update = [int(table.fetch(batch["id"]).sum()), rng.integers(99), np.random.randint(99)]
            weights[gang.step : gang.step + 3] += factor * gang.all_reduce(np.array(update))
    return began_at, weights[:42].tolist(), seen, texts, (gang.folder / "log").read_text(), np.getbufsize()


name = "straight" if mode == "straight" else "kept"
options = {"resume": True, "changed": ["mode"]} if mode == "resume" else {}
result = dl.train(fit, dl.range(250, blocks=3), workers=2, name=name, checkpoint_every=20, **options)
print(json.dumps(result.values))
