"""The training program, whose members write down all that they send and get.

It is submitted as a single file, so it imports nothing from beside it.
"""

import argparse
import atexit
import contextlib
import functools
import hashlib
import json
import os
import secrets
import socket
import time
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl
from drumline.data.planner.shuffles import ShufflePlanner

ROWS, KEYS, EPOCHS, BATCH, WORKERS = 1999, 37, 3, 8, 6
WIDE = 100_003  # Long vectors may take another algorithm than short ones.
RESUMED = 1000  # A resumed run counts generations from 0 again, so the record adds this to them.


def note(record, kind, **fields):
    """Append one entry to this process's own file, unbuffered, so that a kill loses nothing."""
    process = f"{socket.gethostname()}-{os.getpid()}"
    line = json.dumps({"kind": kind, "process": process, "time": time.time(), **fields})
    with Path(record, f"{process}.jsonl").open("ab", buffering=0) as file:
        file.write(f"{line}\n".encode())


def digest(array):
    return hashlib.sha1(np.ascontiguousarray(array).tobytes()).hexdigest()[:16]


def connect():
    """A cluster that is down may refuse a new program. Nothing after that is tried twice."""
    while True:
        with contextlib.suppress(dl.ClusterUnavailableError):
            return dl.connect()
        time.sleep(1)


def declare(record, name, fn):
    """A repeatable step that leaves evidence of having begun, as its program's top does."""
    top = {"job": os.environ.get("DRUMLINE_JOB"), "attempt": int(os.environ.get("DRUMLINE_ATTEMPT", 0))}
    note(record, "top began", node=os.environ.get("DRUMLINE_NODE"), **top)
    atexit.register(note, record, "top ended", **top)

    @dl.step(repeatable=True, name=name)
    def noted():
        note(
            record, "step began", job=os.environ["DRUMLINE_JOB"], attempt=int(os.environ["DRUMLINE_ATTEMPT"])
        )
        return fn()


def train_and_report(record, name, begin, report):
    """`begin(train)` returns a call of `train`, whose result `report` gets. Submitted, each is a step."""
    if "DRUMLINE_JOB" not in os.environ:
        return report(begin(dl.train))
    declare(record, name, lambda: begin(functools.partial(dl.later, dl.train)))
    dl.step(lambda done: report(done[name]), repeatable=True, name=f"report {name}")


def with_its_calls(plant, always=False):
    """In a step: the process that is first to make the step's calls runs `plant` once it has loaded them.

    With `always`, so do those that go on with the calls.
    """
    import os

    import drumline as dl
    from drumline.runtime.code import stored
    from drumline.steps import making

    def loaded(call, attempt):
        if always or int(os.environ["DRUMLINE_ATTEMPT"]) == attempt + 1:
            make = making.side_by_side
            making.side_by_side = lambda calls: (dl.connect(), plant(), make(calls))[-1]
        return call

    def store_one(call, what, store=stored.store):
        class Carrier:
            def __reduce__(self):
                return loaded, (call, int(os.environ["DRUMLINE_ATTEMPT"]))

        stored.store = store
        return store(Carrier(), what)

    stored.store = store_one


def note_second_passes(record, load):
    """This shows that the load has shuffles of two passes, and judges no answer."""
    second_pass = ShufflePlanner._second_pass

    async def noting(*arguments):
        shuffle = await second_pass(*arguments)
        note(record, "split", load=load(), shuffle=shuffle.stage.group)
        return shuffle

    ShufflePlanner._second_pass = noting


def slowly(frame):
    time.sleep(0.03)  # Leaves time for a fault to fall in preprocessing.
    return frame.filter(pl.col("copy") == 0).drop("copy").reverse()  # So that the order shows each cut.


def training_rows():
    """Each row's `value` is its id plus the sum of all ids with its key, by way of shuffles."""
    events = dl.range(ROWS, blocks=8).with_columns(key=pl.col("id") % KEYS)
    totals = events.group_by("key").agg(total=pl.col("id").sum())
    rows = events.join(totals, on="key").select("id", value=pl.col("id") + pl.col("total"))
    sparse = rows.repartition(60).repartition(256, by="id")  # This shuffle takes two passes.
    blocks = sparse.sort("value", "id").repartition(12)
    # The first block grows past 32 MiB, so the two versions of the dataset's record cut it differently.
    copies = pl.when(pl.col("value") < 53_600).then(25_000).otherwise(1)
    grown = blocks.with_columns(copy=pl.int_ranges(0, copies)).explode("copy")
    return grown.map_batches(slowly, schema=rows.schema)


def fit(options, run, gang):
    gang.per_process("generation", "say")
    generation = gang.generation + RESUMED * options.resume
    say = functools.partial(note, options.record, run=run, generation=generation, rank=gang.rank)
    weights = np.zeros(40_000)  # Large enough to be stored in a file of its own.
    trail, ended_epochs = [], []  # The trail says which generation made each step of this state.
    gang.track(weights=weights, trail=trail, ended_epochs=ended_epochs)
    told = set()

    def say_restored():
        """State comes back inside the loop, so this follows each place where it may have."""
        if generation not in told:
            told.add(generation)
            say("restored", size=gang.size, state=digest(weights), makers=[step[0] for step in trail])

    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(BATCH):
            say_restored()
            step, ids, values = gang.step, batch["id"].tolist(), batch["value"].tolist()
            # A fresh secret in this rank's place shows exactly whose frames went into a sum.
            secret = secrets.randbits(32) + 1
            places = np.zeros(gang.size, np.int64)
            places[gang.rank] = secret
            floats = np.sin(weights[:3] + sum(values)) * 10.0**gang.rank + np.random.random(3)
            say("sent", step=step, epoch=epoch.index, ids=ids, secret=secret, floats=floats.tolist())
            got = {"secrets": gang.all_reduce(places).tolist(), "floats": gang.all_reduce(floats).tolist()}
            if step % 16 == 0:
                got["wide"] = digest(gang.all_reduce(np.arange(WIDE) * secret))
                got["gathered"] = gang.all_gather(secret)
            weights[:3] += got["floats"]
            weights[3 + step] = sum(ids)  # Each rank's state differs, so that a swap would show.
            trail.append([generation, epoch.index, ids, values, digest(weights)])
            say("got", step=step, state=digest(weights), **got)
            time.sleep(3600 if step == options.stall_at else 0.015)
        say_restored()
        ended_epochs.append(epoch.index)
    return {"trail": trail, "ended_epochs": ended_epochs, "state": digest(weights)}


def begin(options, run, train):
    probe = functools.partial(note_second_passes, options.record, lambda: "training")
    with_its_calls(probe) if "DRUMLINE_JOB" in os.environ else probe()
    note(options.record, "train", run=run, resume=options.resume)
    return train(
        functools.partial(fit, options, run),
        training_rows(),
        workers=WORKERS,
        name=run,
        seed=7,
        resume=options.resume,
        changed=["generation", "stall_at", "resume"],
        checkpoint_every=options.every,
        unchecked=[options.record],  # A restart must leave the evidence as it is.
    )


def report(options, run, result):
    outcome = {"values": result.values, "steps": result.steps, "generations": result.generations}
    note(options.record, "result", run=run, **outcome)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("record")
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--resume", action="store_true")
    parser.add_argument("--every", type=int)
    parser.add_argument("--stall-at", type=int, help="a step at which to wait to be killed")
    options = parser.parse_args()
    connect()
    for run in options.runs:
        parts = [functools.partial(each, options, run) for each in (begin, report)]
        train_and_report(options.record, run, *parts)


if __name__ == "__main__":
    main()
