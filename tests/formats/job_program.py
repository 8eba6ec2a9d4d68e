"""The submitted job that a kept cluster holds. Its first attempt stops half way through its second run.

Changing it outdates the fixture, which has a copy.
"""

import json
import os
import time
import uuid

import numpy as np

import drumline as dl

ATTEMPT, BEGAN, TAG = "DRUMLINE_ATTEMPT", time.time(), uuid.uuid4().hex


def teach(gang):
    gang.track(weight=[3])


def label(rows):
    return rows * dl.load_checkpoint("teacher").state["weight"][0]


def fit(gang):
    began_at, total = gang.step, np.zeros(1, np.int64)
    gang.track(total=total)
    print("since", BEGAN, "as", TAG)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(10):
            while gang.step == 21 and os.path.exists("hold"):
                time.sleep(0.05)
            total += gang.all_reduce(batch["id"].sum(keepdims=True)) * offset
    return began_at, total.item()


offset = dl.once("offset", lambda: 2 + int(os.environ[ATTEMPT]))
dl.train(teach, workers=1, name="teacher")
rows = dl.range(250, blocks=3).map_batches(label)
result = dl.train(fit, rows, workers=2, name="kept", checkpoint_every=20)
print(json.dumps([*result.values[0], dl.load_checkpoint("teacher").run, dl.load_checkpoint("kept").run]))
