"""Pieces of training functions that the gang's tests share."""

import ast
import contextlib
import os
import re
import time
from pathlib import Path

import numpy as np

import drumline as dl

REPOSITORY = str(Path(__file__).parents[2])  # For programs that import this module.


def crash_once_saved(gang, name, step, at=None):
    """In the first generation, end the last rank's process in step `at` or `step`, once `step` is saved."""
    if gang.generation == 0 and gang.step == (at or step) and gang.rank == gang.size - 1:
        while True:
            with contextlib.suppress(dl.ResumeError):
                if dl.load_checkpoint(name, running=True).step == step:
                    os._exit(1)
            time.sleep(0.02)


def began_at(gang):
    """The step that this generation went on from. A copy of `gang.step` would get its first value back."""
    return gang._state.start.step


def naming_edits(train, changed=()):
    """Call `train(changed=...)`, which must be refused, and again with the list that the refusal gives."""
    try:
        train(changed=list(changed))
    except dl.ResumeError as error:
        if not (found := re.search(r"pass changed=(\[.*?\]) to train", str(error))):
            raise
        return train(changed=ast.literal_eval(found[1]))
    raise AssertionError("the edit was not refused")


def order_sensitive(epochs, size=10, at_step=lambda gang: None):
    """A function whose result depends on every batch, their order, and the global generator."""

    def fit(gang):
        weights = np.zeros(3)
        gang.track(weights=weights)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(size):
                at_step(gang)
                ids = batch["id"]
                update = np.array([len(ids), np.sin(ids) @ np.arange(len(ids)), np.random.random()])
                weights[1:] *= 0.99
                weights += gang.all_reduce(update)
        return weights.tolist()

    return fit
