"""What Drumline's own Python costs in a step of the nightly loop. It also runs on 0.3.0.

One worker has nobody to wait for, so its `all_reduce` is all overhead. Prints microseconds, as the median of
the quietest 100 steps, and the calls and bytecodes of a step, which do not depend on the host's load.
"""

import sys
import time
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl

sys.path.append(str(Path(__file__).parents[2] / "examples" / "nightly"))
from model import Model

STEPS, BLOCK, TRACED, ROWS = 8000, 100, 500, 512


def rows_of(batch):
    count = len(batch["id"])
    return pl.DataFrame({"x": np.ones((count, 16), np.float32), "y": np.ones(count, np.float32)})


def fit(gang):
    model, last, clock = Model(), {}, time.perf_counter
    gang.track(weights=model.weights, velocity=model.velocity, last=last)
    times, ended = np.zeros((STEPS, 4)), clock()
    for epoch in gang.epochs(1):
        for batch in epoch.batches(ROWS):
            began = clock()
            own = model.backward(batch["x"], batch["y"])
            calling = clock()
            sums = gang.all_reduce(own)
            summed = clock()
            last["loss"] = model.update(sums, 1e-4)
            reporting = clock()
            gang.report(loss=last["loss"])
            now = clock()
            users = calling - began + reporting - summed
            times[gang.step] = began - ended, summed - calling, now - reporting, users
            ended = clock()
    return np.median(times.reshape(-1, BLOCK, 4), axis=1).min(axis=0) * 1e6


def count(gang):
    events, sums = [], np.zeros(8, np.float32)

    def trace(frame, event, _):
        frame.f_trace_opcodes = True
        events.append(event)
        return trace

    for epoch in gang.epochs(1):
        for _ in epoch.batches(ROWS):
            if gang.step == TRACED:
                sys.settrace(trace)
            if gang.step == 2 * TRACED:
                sys.settrace(None)
                return events.count("call") / TRACED, events.count("opcode") / TRACED
            gang.report(loss=gang.all_reduce(sums)[0])


if __name__ == "__main__":
    with dl.connect(nodes=2, slots=1, memory="1GB"):
        rows = dl.range(STEPS * ROWS).map_batches(rows_of).materialize()
        between, summing, reporting, users = dl.train(fit, rows, workers=1).values[0]
        calls, bytecodes = dl.train(count, rows, workers=1, checkpoint_every=STEPS).values[0]
    print(
        f"between steps {between:.1f}, all_reduce {summing:.1f}, report {reporting:.1f}, the model "
        f"{users:.0f}; {calls:.1f} calls, {bytecodes:.0f} bytecodes"
    )
