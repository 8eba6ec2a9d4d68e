"""A run that changes its size. Its bits then differ, so one process repeats its steps to compare."""

import argparse
import time

import numpy as np
from program import connect, note, train_and_report
from trainers import EPOCHS, FEATURES, ROWS, note_result, outcome, table

import drumline as dl

RATE = 0.02

parser = argparse.ArgumentParser()
parser.add_argument("record")
parser.add_argument("run")
parser.add_argument("--workers", type=int)
parser.add_argument("--min-workers", type=int)
parser.add_argument("--batch", type=int, default=16)
parser.add_argument("--resume", action="store_true")
parser.add_argument("--stall-at", type=int, help="a step at which to wait to be killed")
options = parser.parse_args()


def fit(gang):
    weights, losses, sizes = np.zeros(FEATURES), [], set()
    seen, step_of_row = np.zeros((2, EPOCHS, ROWS), np.int64)
    gang.track(weights=weights, seen=seen, step_of_row=step_of_row)
    for epoch in gang.epochs(EPOCHS):
        share = 1 / gang.size  # A resize in mid-epoch must not bring the old size's back.
        for batch in epoch.batches(options.batch):
            error = batch["x"] @ weights - batch["y"]
            sums = gang.all_reduce(np.append(error @ batch["x"], [error @ error, len(error)]))
            weights -= RATE * (share * gang.size) * sums[:-2] / sums[-1]
            ids = np.concatenate(gang.all_gather(batch["id"]))
            np.add.at(seen[epoch.index], ids, 1)
            step_of_row[epoch.index, ids] = gang.step
            sizes.add(gang.size)
            losses.append(float(sums[-2] / sums[-1]))
            gang.report(loss=losses[-1])
            time.sleep(3600 if gang.step == options.stall_at else 0.02)
    return outcome(gang, weights, losses, seen * (gang.rank == 0)) | {"sizes": sorted(sizes)}


def replay(step_of_row):
    rows = table().collect()
    weights, x, y = np.zeros(FEATURES), rows["x"].to_numpy(), rows["y"].to_numpy()
    for step in range(step_of_row.max() + 1):
        ids = np.nonzero(step_of_row == step)[1]
        weights -= RATE * (x[ids] @ weights - y[ids]) @ x[ids] / len(ids)
    return weights


connect()
note(options.record, "attempt", run=options.run, resume=options.resume)
sizes = {"workers": options.workers, "min_workers": options.min_workers}
OPTIONS = ["stall_at", "resume", "min_workers"]
ALIKE_ON_ALL_RANKS = ["weights", "losses", "sizes", "seen", "step_of_row"]
changed = ["workers", "batch_size", "schedule", *OPTIONS, *ALIKE_ON_ALL_RANKS] if options.resume else []


def begin(train):
    return train(fit, table(), name=options.run, resume=options.resume, changed=changed, **sizes)


def report(result):
    state = dl.load_checkpoint(options.run).state
    error = float(np.abs(state["weights"] - replay(state["step_of_row"])).max())
    note_result(options.record, "elastic", options.run, result, error=error, **sizes)


train_and_report(options.record, "train", begin, report)
