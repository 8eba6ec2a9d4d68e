"""A loop that assigns tracked variables and never reads them. Changing it outdates the fixture."""

import contextlib
import json
import sys
import time

import numpy as np

import drumline as dl

mode, changed = sys.argv[1], sys.argv[2:]


class Model:
    def __init__(self, bias):
        self.bias = np.full(2, bias)

    def state_dict(self):
        return {"bias": self.bias}

    def load_state_dict(self, state):
        self.bias = state["bias"]


def fail_once_saved():
    while True:
        with contextlib.suppress(dl.ResumeError):
            raise RuntimeError(f"stopped after step {dl.load_checkpoint('kept').step} was saved")
        time.sleep(0.05)


def fit(gang):
    early, best, same, latest = (np.zeros(2, int) for _ in range(4))
    model, stats, weights, counts = Model(0), {}, np.zeros(2, int), np.zeros(2, int)
    gang.track(latest=latest, early=early, best=best, same=same, model=model, stats=stats, weights=weights)
    for epoch in gang.epochs(3):
        for _ in epoch.batches(10):
            if mode == "fail" and gang.step == 21:
                fail_once_saved()
            weights += 1
            counts += 2
            if gang.step == 3:  # Before the checkpoint's epoch.
                early, best = weights.copy(), weights * 10
            if gang.step == 17:
                best, model, stats = weights.copy(), Model(gang.step), {"step": gang.step}
                same = counts = counts + 1
            if gang.step == 19:
                latest = weights.copy()


name = "straight" if mode == "straight" else "kept"
options = {"resume": True, "changed": ["mode", *changed]} if mode == "resume" else {}
dl.train(fit, dl.range(250, blocks=3), workers=2, name=name, checkpoint_every=20, **options)
print(json.dumps(dl.load_checkpoint(name).state, default=np.ndarray.tolist))
