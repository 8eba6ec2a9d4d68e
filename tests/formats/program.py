"""The run that the kept clusters hold. `fail` stops it in its second epoch, and `resume` continues it.

Its state is all integers, so its result is the same on any machine. Changing it outdates the fixtures.
"""

import contextlib
import json
import sys
import time

import numpy as np

import drumline as dl

mode = sys.argv[1]


def fail_once_saved():
    while True:
        with contextlib.suppress(dl.ResumeError):
            raise RuntimeError(f"stopped after step {dl.load_checkpoint('kept').step} was saved")
        time.sleep(0.05)


def fit(gang):
    began_at = gang.step
    table = np.zeros(2**17, np.int64)  # Large enough for a file of its own on each holder.
    rng, seen = np.random.default_rng(gang.rank), {"ids": []}
    gang.track(table=table, rng=rng, seen=seen)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(10):
            if mode == "fail" and gang.step == 21:
                fail_once_saved()
            seen["ids"] += batch["id"].tolist()
            update = np.array(
                [batch["id"] @ np.arange(len(batch["id"])), rng.integers(99), np.random.randint(99)]
            )
            table[gang.step : gang.step + 3] += gang.all_reduce(update)
    return began_at, table[:40].tolist(), seen["ids"]


rows = dl.range(250, blocks=3)
name = "straight" if mode == "straight" else "kept"
options = {"resume": True, "changed": ["mode", "began_at"]} if mode == "resume" else {}
result = dl.train(fit, rows, workers=2, name=name, checkpoint_every=20, **options)
print(json.dumps(result.values))
