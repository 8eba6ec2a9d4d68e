"""The nightly job, through the public interface, writing down all that it sends and gets back."""

import argparse
import contextlib
import os
import time
import uuid
from functools import partial
from pathlib import Path

import numpy as np
import xxhash
from model import Model
from nightly import feature_rows

import drumline as dl
from drumline.runtime.context import current_worker
from drumline.training.checkpoints.packing import unpack
from tests.faults.record import Began, Called, Copied, Failed, Recorder, State, Stepped, Trained
from tests.support.stored_calls import with_its_calls
from tests.support.waiting import wait_for

BATCH_ROWS = 512
EXACT_IN_FLOAT32 = 2**22  # Even if a token is added four times.


def digest_of(*arrays):
    digest = xxhash.xxh3_64()
    for array in arrays:
        digest.update(np.ascontiguousarray(array))
    return digest.hexdigest()


def state_of(step, weights, velocity, eaten, lineage, last):
    return State(step, digest_of(weights, velocity, eaten), tuple(lineage))


def saved_state(gang):
    """What the loop is about to get back."""
    saved, blobs = gang.adapter.tracker._saved, gang.adapter.tracker._blobs
    return saved and {name: unpack(packed, blobs) for name, packed in saved.tracked.items()}


def hold(folder, point):
    """Say that this point is reached, and wait there until it is released. Once released, it stays so."""
    (folder / f"reached-{point}").touch()
    while not (folder / f"released-{point}").exists():
        time.sleep(0.002)


class Start:
    """What describes one start of `fit`. In its variables, these would get their first values back."""

    __per_process__ = ("generation", "recorder", "token", "first_text")


def fit(gang, job, folder, epochs, holds, attempt_id=None, model_for=None):
    gang.per_process("job", "generation", "secret", "is_copy", "recorder", "token", "first_state", "has_slot")
    generation, rank, size = (job, gang.generation), gang.rank, gang.size
    # A user could not see the generation's random key, which a rank's copies share, or the saved state.
    secret, is_copy = gang._group._listener.key, gang._parts.replicating.handed is not None
    recorder, token = (
        Recorder(folder, "member"),
        1 + xxhash.xxh32_intdigest(secret, rank) % (EXACT_IN_FLOAT32 - 1),
    )
    model, lineage, last = model_for(gang) if model_for else Model(), [], {}
    eaten = np.zeros(1, np.uint64)  # A chain of this rank's batches, so that each rank's state is its own.
    tracked = {"weights": model.weights, "velocity": model.velocity, "eaten": eaten}
    tracked |= {"lineage": lineage, "last": last}
    gang.track(**tracked)
    first_state = state_of(gang.step, **saved_state(gang) or tracked)
    has_slot = bool(current_worker().lease.slots)
    recorder.add((Copied if is_copy else Began)(generation, rank, os.getpid(), token, first_state, has_slot))
    Start.generation, Start.recorder, Start.token = generation, recorder, token
    Start.first_text = repr(first_state)
    sent = np.zeros(2 * size + len(model.sums), np.float32)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(BATCH_ROWS):
            if rank == 0 and str(gang.step) in holds:
                hold(folder, gang.step)
            if not lineage or lineage[-1][0] != Start.generation:
                assert repr(state_of(gang.step, **tracked)) == Start.first_text
                lineage.append((Start.generation, gang.step))
            sent[rank] = Start.token
            sent[size + rank], sent[2 * size :] = gang.step, model.backward(batch["x"], batch["y"])
            got = gang.all_reduce(sent)
            tokens, steps, sums = got[:size].tolist(), got[size : 2 * size].tolist(), got[2 * size :]
            last["loss"] = model.update(sums)
            inputs = [batch["row_id"], batch["x"], batch["y"]]
            eaten[0] = int(digest_of(eaten, *inputs), 16)
            where, ids = (Start.generation, rank, epoch.index, gang.step), batch["row_id"].tobytes()
            after = state_of(gang.step + 1, **tracked).digest
            Start.recorder.add(Stepped(*where, ids, tokens, steps, digest_of(sums), after))
            gang.report(loss=last["loss"])
        (folder / f"logged-to-{attempt_id}").touch()
    if rank == 0 and "end" in holds:
        hold(folder, "end")
    return state_of(gang.step, **tracked), last["loss"]


def connect_when_up():
    """A program that starts during an outage is rightly refused, and its user tries again."""

    def connect():
        with contextlib.suppress(dl.ClusterUnavailableError):
            return dl.connect()

    return wait_for(connect, "the cluster to be back")


def resume_or_begin(train):
    """What a user does after the program was killed. A wrong "there is none" shows in the record."""
    while True:
        try:
            return train(resume=True)
        except dl.ResumeError as error:
            if "no saved checkpoint" in str(error) or "before it saved" in str(error):
                return train()
            if "still running" not in str(error):
                raise
        time.sleep(0.1)


def main(rows=feature_rows, fit=fit):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("record", type=Path)
    parser.add_argument("--name", required=True)
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--min-workers", type=int)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--epochs", type=int, required=True)
    parser.add_argument("--checkpoint-every", type=int)
    parser.add_argument("--hold", action="append", default=[])
    parser.add_argument("--resume", action="store_true")
    args = parser.parse_args()

    if "DRUMLINE_JOB" in os.environ:
        return declare_steps(args, rows, partial(fit, attempt_id=uuid.uuid4()))  # As a tracker's id.
    try:
        session = connect_when_up() if args.resume else dl.connect()
        train = about_to_train(dl.train, session, args, rows, fit)
        result = resume_or_begin(train) if args.resume else train()
    except dl.Error as error:
        Recorder(args.record, "driver").add(Failed("driver", f"{type(error).__name__}: {error}"))
        raise
    note_result(args.record, result)


def declare_steps(args, rows, fit):
    @dl.step(repeatable=True)
    def train():
        return about_to_train(partial(dl.later, dl.train), dl.connect(), args, rows, fit)()

    @dl.step(repeatable=True)
    def report(train):
        note_result(args.record, train)


def about_to_train(train, session, args, rows, fit):
    job = int(session.caller.job.removeprefix("j"))
    call = partial(
        train,
        partial(fit, job=job, folder=args.record, epochs=args.epochs, holds=set(args.hold)),
        rows(args.data),
        workers=args.workers,
        min_workers=args.min_workers,
        replicas=args.replicas,
        name=args.name,
        checkpoint_every=args.checkpoint_every,
        unchecked=[args.record],  # A restart must leave the evidence as it is.
    )

    def note_call(record=args.record):
        Recorder(record, "driver").add(Called(job, os.getpid()))

    note_call() if train is dl.train else with_its_calls(note_call)
    return call


def note_result(folder, result):
    states, losses = zip(*result.values, strict=True)
    Recorder(folder, "driver").add(Trained(list(states), losses[0], result.steps, result.generations))
