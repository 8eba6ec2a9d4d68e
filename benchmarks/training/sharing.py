"""What each part of `map_reduce`'s sharing gains alone, on one node of four members with a relay.

A piece sleeps in place of arithmetic, so a busy host and the speed of its cores hardly matter.
"""

import math
import os
import random
import time

import numpy as np

import drumline as dl
from benchmarks.harness import print_figures
from drumline.training.collectives import pieces
from drumline.training.driver import generation

PIECE_S, PIECES, SLOWNESS, LATE_S = 0.004, 4, 4, 0.012
WAYS = "all_reduce", "map_reduce", "without paces", "without early shelving"
FAULTS = "none", "a slow member", "a late member"
STEPS, ROUNDS = 40, 3
TURNS = [(fault, way) for fault in FAULTS for way in WAYS] * ROUNDS


def work(rows: dict) -> np.ndarray:
    for _ in rows["id"]:  # With any other name for this variable, the members would not share.
        time.sleep(PIECE_S * int(os.environ["DRUMLINE_SLOWNESS"]))
    return np.ones(1)


def fit(gang: dl.Gang) -> dict:
    sharing, slow, found = gang._parts.pieces, pieces.SLOW, {}
    for epoch in gang.epochs(len(TURNS)):
        (fault, way), ends = TURNS[epoch.index], []
        os.environ["DRUMLINE_SLOWNESS"] = str(SLOWNESS if fault == "a slow member" and gang.rank == 3 else 1)
        pieces.SLOW = math.inf if way == "without paces" else slow
        vars(sharing).pop("on_next_batch", None)
        if way == "without early shelving":
            sharing.on_next_batch = lambda *_: None
        for batch in epoch.batches(PIECES):
            gang.all_reduce(work(batch)) if way == "all_reduce" else gang.map_reduce(work, batch, 1)
            ends.append(time.perf_counter())
            if fault == "a late member" and random.Random(gang.step).randrange(gang.size) == gang.rank:
                time.sleep(LATE_S)
        found.setdefault((fault, way), []).append(round(float(np.diff(ends[8:-1]).mean()) * 1e3, 1))
    return found


if __name__ == "__main__":
    generation.spans_machines = lambda _: True
    with dl.connect(nodes=1, slots=4):
        for (fault, way), times in dl.train(fit, dl.range(4 * PIECES * STEPS), workers=4).values[0].items():
            print_figures({"fault": fault, "way": way, "step_ms": times})
