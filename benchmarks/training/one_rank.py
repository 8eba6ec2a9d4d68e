"""The CPU time of one rank's nightly step, beside the MPI script's loop in the same process.

One worker has nobody to wait for, so all of the difference is Drumline's own. The loops take turns of 50
steps, and both have the benchmark's audit. Prints mean microseconds a step.
"""

import sys
import time
from threading import main_thread

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import NIGHTLY, PROGRAMS, print_figures

sys.path.extend([str(NIGHTLY), str(PROGRAMS)])
from model import Model
from nightly_job import Audit

ROWS, BATCH, TURN, WARM_UP = 2**21, 512, 50, 200
PARTS = "between", "backward", "all_reduce", "update", "report", "audit"


def columns():
    x = np.random.default_rng(0).normal(size=(ROWS, 16)).astype(np.float32)
    return {"row_id": np.arange(ROWS), "x": x, "y": x[:, 0] * x[:, 1]}


def script_steps(clock):
    rows, order, model, audit = columns(), np.random.default_rng(0).permutation(ROWS), Model(), Audit(BATCH)
    while True:
        for at in range(0, ROWS, BATCH):
            times, pick = [clock()], order[at : at + BATCH]
            batch = {name: each.take(pick, axis=0) for name, each in rows.items()}
            times.append(clock())
            sums = model.backward(batch["x"], batch["y"])
            times += [clock()] * 2
            loss = model.update(sums)
            times += [clock()] * 2
            audit.add(batch, loss)
            yield (*times, clock())


def fit(gang):
    model, audit, clock = Model(), Audit(BATCH), time.thread_time
    gang.track(weights=model.weights, velocity=model.velocity)
    # In variables, these would be in every checkpoint.
    vars(main_thread()).update(script=script_steps(clock), ours=[], theirs=[], ended=clock())
    for epoch in gang.epochs(1):
        for batch in epoch.batches(BATCH):
            given = clock()
            sums = model.backward(batch["x"], batch["y"])
            computed = clock()
            sums = gang.all_reduce(sums)
            summed = clock()
            loss = model.update(sums)
            updated = clock()
            gang.report(loss=loss)
            reported = clock()
            audit.add(batch, loss)
            note(gang.step, given, computed, summed, updated, reported, clock())
    return [np.diff(times[WARM_UP:]).mean(0) * 1e6 for times in (main_thread().ours, main_thread().theirs)]


def note(step, *times):
    notes = main_thread()
    notes.ours.append((notes.ended, *times))
    if step % TURN == 0:
        notes.theirs += [next(notes.script) for _ in range(TURN)]
    notes.ended = time.thread_time()


if __name__ == "__main__":
    with dl.connect(nodes=1, slots=3, memory="2GB"):
        ours, theirs = dl.train(fit, dl.from_polars(pl.DataFrame(columns())).materialize(), workers=1).values[
            0
        ]
    for name, times in ("script", theirs), ("drumline", ours):
        print_figures(
            {"loop": name, "ratio": times.sum() / theirs.sum()} | dict(zip(PARTS, times, strict=True))
        )
