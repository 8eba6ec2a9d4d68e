"""The nightly program with an audit in its loop, for any running cluster. `nightly.py` starts it.

It prints `mark GENERATION STEP TIME` as it trains, and then one JSON line. It exits with an error unless
the run meets every condition: each epoch's rows equal the reference's, the loss is low, and ranks agree.
"""

import argparse
import hashlib
import json
import os
import socket
import sys
import time
from collections.abc import Callable
from datetime import date
from functools import partial
from pathlib import Path
from threading import main_thread

STARTED = time.time()
sys.path[:0] = [str(Path(__file__).resolve().parents[2] / "examples" / "nightly"), str(Path(__file__).parent)]

import features as f
import numpy as np
import polars as pl
from link_copies import TRIPS_APART
from model import Model
from nightly import feature_rows
from timeline import Timeline

import drumline as dl

MARK_EVERY = 32
STALL_S = 0.0005  # Longer gaps are waits, snapshots, or eight batches that are made at once.
MIXER, SHIFT = np.uint64(0x9E3779B97F4A7C15), np.uint64(29)
CACHED_ROWS = 2048  # The activations of more leave the cache, and a row then takes up to twice as long.
NIGHT_ROWS = 524_288  # In one of Fernhollow's steps.
TRACED_STEPS = 8000  # Those of 256 ranks fit in a step's result.


class Audit:
    """Sums of all that one rank was given. They are tracked, so a restart rolls them back with the model."""

    def __init__(self, batch_size: int) -> None:
        self.epochs = []
        self.now = {"rows": 0, "y_sum": 0.0, "loss": 0.0, "steps": 0}
        self.mixed_ids, self.x_sums = np.zeros(batch_size, np.uint64), np.zeros(16)
        self._ones = np.ones(batch_size, np.float32)

    def add(self, batch: dict, loss: float) -> None:
        now, rows = self.now, len(batch["y"])
        mixed = batch["row_id"].view(np.uint64) * MIXER
        self.mixed_ids[:rows] += mixed ^ (mixed >> SHIFT)
        self.x_sums += self._ones[:rows].dot(batch["x"])
        now["y_sum"] += float(self._ones[:rows].dot(batch["y"]))
        now["rows"] += rows
        now["loss"] += loss
        now["steps"] += 1

    def end_epoch(self) -> None:
        self.epochs.append(self.now | {"fingerprint": int(self.mixed_ids.sum()), "x_sum": self.x_sums.sum()})
        self.now.update(dict.fromkeys(self.now, 0))
        self.mixed_ids[:] = self.x_sums[:] = 0


def backward(model: Model, rows: dict) -> np.ndarray:
    x, y = rows["x"], rows["y"]
    if len(y) <= CACHED_ROWS:
        return model.backward(x, y)
    starts = range(0, len(y), CACHED_ROWS)
    return sum(model.backward(x[at : at + CACHED_ROWS], y[at : at + CACHED_ROWS]) for at in starts)


def fit(
    gang: dl.Gang,
    epochs: int,
    batch_size: int,
    piece_rows: int = 0,
    then: int = 0,
    is_traced: bool = False,
    until: float = 0,
) -> dict:
    night_batch = NIGHT_ROWS // gang.size if then else 0
    model, audit = Model(), Audit(max(batch_size, night_batch))
    sums_of = partial(backward, model)
    clock = time.time  # A rank may change machines.
    # Four times for each step. In a variable, they would make every checkpoint larger than the last.
    main_thread().step_times = []
    gang.track(weights=model.weights, velocity=model.velocity)
    gang.track(epochs=audit.epochs, now=audit.now, mixed_ids=audit.mixed_ids, x_sums=audit.x_sums)
    epoch_starts, generation, first_step, first_step_at = [], None, 0, None
    for epoch in gang.epochs(epochs + bool(then)):
        is_whole = epoch.index < epochs
        for batch in epoch.batches(batch_size) if is_whole else epoch.batches(night_batch, limit=then):
            if generation != gang.generation:
                main_thread().step_times.clear()
                epoch_starts, generation, first_step = [clock()], gang.generation, gang.step
                first_step_at = first_step_at or time.time()
            given = clock()
            if piece_rows:
                waited = gang._group.waited_s
                sums = gang.map_reduce(sums_of, batch, piece_rows)
                computed = clock() - (gang._group.waited_s - waited)
            else:
                sums = model.backward(batch["x"], batch["y"])
                computed = clock()
                sums = gang.all_reduce(sums)
            reduced = clock()
            gang.report(loss=(loss := model.update(sums)))
            audit.add(batch, loss)
            if gang.rank == 0 and (gang.step - first_step) % MARK_EVERY == 0:
                print("mark", gang.generation, gang.step, time.time(), flush=True)
            main_thread().step_times.extend((given, computed, reduced, clock()))
        audit.end_epoch()
        epoch_starts.append(clock())
        if until and gang.all_reduce(np.array([float(clock() > until)]))[0]:
            break
    weights = hashlib.sha256(model.weights.tobytes()).hexdigest()[:16]
    figures = step_figures(main_thread().step_times, epoch_starts)
    figures |= {"first_step_at": first_step_at or time.time()}
    steps = last_steps(main_thread().step_times, then or TRACED_STEPS) if is_traced else None
    return {"weights": weights, "epochs": audit.epochs, "times": figures, "trace": steps}


def last_steps(step_times: list[float], count: int) -> tuple:
    """This machine, each step's wait for rows, arithmetic and sum in ms, and each step's length."""
    times = np.reshape(step_times, (-1, 4))[-count:]
    parts = np.diff(times[:, :3], prepend=np.roll(times[:, 2:3], 1))[1:] * 1e3
    return socket.gethostname(), parts.astype(np.float16), (np.diff(times[:, 3]) * 1e3).astype(np.float16)


def save_steps(ranks: list[dict], path: Path) -> None:
    """Every rank's steps end together."""
    machines, parts, lengths = zip(*(rank["trace"] for rank in ranks), strict=True)
    arrays = {str(rank): each for rank, each in enumerate(parts)}
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez_compressed(path, machines=machines, took=max(lengths, key=len), **arrays)


def first_steps(gang: dl.Gang, epochs: int, steps: int, batch_size: int) -> float:
    """When this rank was given its first batch."""
    model, given_at = Model(), None
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(batch_size):
            given_at = given_at or time.time()
            model.update(gang.all_reduce(model.backward(batch["x"], batch["y"])))
            if gang.step >= steps:
                return given_at
    return given_at


def rows_of_copies(data: str, copies: int, folder: str | None = None) -> dl.Dataset:
    """The example's `feature_rows`, over the copies that `link_copies.py` made."""
    logs = dl.read_csv(folder or f"{data}/copies-{copies}", schema=f.LOG_SCHEMA, hive_partitioning=True)
    return feature_rows(data, logs.with_columns(pl.col("trip_id") + pl.col("copy") * TRIPS_APART))


def step_figures(times: list[float], epoch_starts: list[float]) -> dict:
    """Figures of the last generation. The shares leave out its first epoch, if it has a second."""
    if len(times) < 12:
        return {}
    given, computed, reduced, ended = np.reshape(times, (-1, 4)).T
    steps, inputs = np.diff(ended), given[1:] - ended[:-1]
    first_epoch_steps = np.searchsorted(given, epoch_starts[1])
    later = slice(first_epoch_steps - 1 if 1 < first_epoch_steps < len(given) else 0, None)
    return {
        "first_epoch_step_ms": steps[: later.start or None].mean() * 1e3,
        "later_step_ms": steps[later].mean() * 1e3,
        "later_median_ms": np.median(steps[later]) * 1e3,
        "later_p99_ms": np.percentile(steps[later], 99) * 1e3,
        "median_step_ms": np.median(steps) * 1e3,
        "p99_step_ms": np.percentile(steps, 99) * 1e3,
        "mean_step_ms": steps.mean() * 1e3,
        "worst_step_ms": steps.max() * 1e3,
        "input_share": inputs[later].sum() / steps[later].sum(),
        "waiting_share": inputs[later][inputs[later] > STALL_S].sum() / steps[later].sum(),
        "all_reduce_share": (reduced - computed)[1:][later].sum() / steps[later].sum(),
    }


def problems(ranks: list[dict], expected: dict, epochs: int, loss: float) -> list[str]:
    found = [] if loss < 0.08 else [f"the loss is {loss}"]
    if len({rank["weights"] for rank in ranks}) > 1:
        found.append("the ranks hold different weights")
    for index in range(epochs):
        totals = {key: sum(rank["epochs"][index][key] for rank in ranks) for key in expected}
        totals["fingerprint"] %= 2**64
        for key, right in expected.items():
            if abs(totals[key] - right) > (1e-6 * abs(right) if key.endswith("_sum") else 0):
                found.append(f"epoch {index} has {key} {totals[key]}, not {right}")
    return found


def rows_for(args: argparse.Namespace) -> dl.Dataset:
    if args.since:
        days = dl.read_parquet(args.logs, storage_options=args.storage_options)
        return feature_rows(args.data, days.filter(pl.col("day") >= args.since))
    if args.copies:
        return rows_of_copies(args.data, args.copies, args.logs)
    return feature_rows(args.data, dl.read_csv(args.logs, schema=f.LOG_SCHEMA) if args.logs else None)


def train_on(rows: dl.Dataset, args: argparse.Namespace, train: Callable = dl.train) -> dl.Result:
    function = partial(fit, epochs=args.epochs, batch_size=args.batch, piece_rows=args.pieces, then=args.then)
    function = partial(function, is_traced=bool(args.trace), until=args.for_s and STARTED + args.for_s)
    options = {"replicas": args.replicas, "shuffle": args.shuffle}
    return train(function, rows, workers=args.workers, slots_per_worker=args.slots, **options)


def slots_of(text: str) -> int | tuple[int, ...]:
    return tuple(map(int, text.split("-"))) if "-" in text else int(text)


def figures_of(result: dl.Result, args: argparse.Namespace) -> dict:
    epochs = len(result.values[0]["epochs"]) if args.for_s else args.epochs
    if args.trace:
        save_steps(result.values, args.trace / "steps.npz")
    ranks, last = result.values, result.values[0]["epochs"][epochs - 1]
    figures = {"started_at": STARTED, "ended_at": time.time(), "epochs": epochs}
    timed = [rank["times"] for rank in ranks]  # A rank that moved late has few.
    figures |= {key: np.mean([t[key] for t in timed if key in t]) for key in max(timed, key=len)}
    figures |= {"steps": result.steps, "generations": result.generations, "weights": ranks[0]["weights"]}
    figures |= {"total_s": figures["ended_at"] - STARTED, "first_step_s": figures["first_step_at"] - STARTED}
    figures["overall_step_ms"] = (figures["ended_at"] - figures["first_step_at"]) / result.steps * 1e3
    return figures | {"loss": last["loss"] / last["steps"]}


def report(figures: dict, found: list[str]) -> None:
    print(json.dumps(figures), flush=True)
    if found:
        sys.exit("The run does not count: " + "; ".join(found))


def declare_steps(args: argparse.Namespace, expected: dict) -> None:
    """So that the job outlasts the loss of any machine."""

    @dl.step(repeatable=True)
    def train():
        return train_on(rows_for(args), args, partial(dl.later, dl.train))

    @dl.step(repeatable=True)
    def check(train):
        figures = figures_of(train, args)
        report(figures, problems(train.values, expected, figures["epochs"], figures["loss"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "data", help="a folder from generate.py, with reference.py's answer in reference.json"
    )
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--epochs", type=int, default=20, help="0 only preprocesses")
    parser.add_argument("--for-s", type=float, default=0, help="end with the epoch that passes this time")
    parser.add_argument("--batch", type=int, default=512)
    parser.add_argument("--materialize", action="store_true", help="finish preprocessing before training")
    parser.add_argument(
        "--pieces",
        type=int,
        nargs="?",
        const=512,
        default=0,
        help="call map_reduce, with pieces of so many rows",
    )
    parser.add_argument(
        "--scatter", dest="shuffle", action="store_const", const=True, default="blocks", help="shuffle=True"
    )
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--slots", type=slots_of, default=1, help="for each worker, or a range such as 1-8")
    parser.add_argument("--copies", type=int, help="read this many copies, from link_copies.py")
    parser.add_argument("--logs", help="read the logs or their copies from this folder, as on s3://")
    parser.add_argument("--since", type=date.fromisoformat, help="--logs is a Parquet table: its first day")
    parser.add_argument("--storage-options", type=json.loads, help="for that table")
    parser.add_argument("--timeline", action="store_true", help="print each stage's load: see timeline.py")
    parser.add_argument("--trace", type=Path, help="a folder for the times of the last steps")
    parser.add_argument("--steps", type=int, help="stop after so many, to time the first. Nothing is checked")
    parser.add_argument(
        "--then", type=int, default=0, help="unchecked steps of 524,288 rows, after the epochs"
    )
    parser.add_argument("--answer", help="the reference's JSON, where this machine lacks its file")
    args = parser.parse_args()
    answer = Path(args.data, f"reference-{args.copies}.json" if args.copies else "reference.json")
    expected, figures, found = json.loads(args.answer or answer.read_text()), {}, []
    trains = args.epochs or args.then
    if "DRUMLINE_JOB" in os.environ and trains and not (args.materialize or args.steps or args.timeline):
        return declare_steps(args, expected)

    session = dl.connect()
    connected, timeline = time.time(), Timeline(session, STARTED) if args.timeline else None
    rows = rows_for(args)
    marks = {"connected": connected, "listed": time.time()}
    if args.steps:
        function = partial(first_steps, epochs=args.epochs, steps=args.steps, batch_size=args.batch)
        result = dl.train(function, rows, workers=args.workers, shuffle=args.shuffle)
        marks |= {"first step": (first := float(np.mean(result.values))), "end": time.time()}
        if timeline:
            timeline.report(marks)
        return print(json.dumps({"first_step_s": first - STARTED}))
    if args.materialize or not trains:
        rows = rows.materialize()
        figures |= {"rows_ready_at": time.time(), "prep_s": time.time() - connected}
    if trains:
        figures |= figures_of(result := train_on(rows, args), args)
        found = problems(result.values, expected, figures["epochs"], figures["loss"])
    else:
        figures |= {"started_at": STARTED, "ended_at": time.time()}
        if (count := rows.count()) != expected["rows"]:
            found = [f"{count} rows, not {expected['rows']}"]
    if timeline:
        timeline.report(marks | {name[:-3]: at for name, at in figures.items() if name.endswith("_at")})
    report(figures, found)


if __name__ == "__main__":
    main()
