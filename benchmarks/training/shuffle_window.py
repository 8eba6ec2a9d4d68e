"""The shuffle window: how well sorted input is mixed, against the memory and reads that it costs.

python -m benchmarks.training.shuffle_window MODE

mixing    Trains on the real epoch plan; needs no cluster.
labels    The same, by what the plan does about sorted labels.
chunks    The same, with and without chunks that stay with their ranks.
reading   Times the loader on a local cluster, by the shape of a buffer.
dealing   The driver's cost of dealing 100,000 blocks; needs no cluster.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from typing import NamedTuple
from unittest import mock

import msgspec
import numpy as np
import polars as pl
import psutil

import drumline as dl
from benchmarks.harness import local_cluster, status
from drumline.data import block_stream as feed
from drumline.training.loader import service
from drumline.training.loader.assignment import assign
from drumline.training.loader.blocks import encode, encode_with_labels, read_note
from drumline.training.loader.locator import Locator
from drumline.training.loader.plan import MB, EpochPlan, Rules

# The plan is told that the rows take 1 GB, in partitions of 4 MB. The model sees 16 features of each.
ROWS, PARTITIONS, FEATURES = 2**20, 256, 16
BATCH, EPOCHS, SEEDS = 128, 2, 5


class Block(NamedTuple):
    rows: int
    size: int
    labels: tuple = ()


class Design(NamedTuple):
    name: str
    settings: dict
    partition_order: str = "spread"  # Or "random", or "dataset".
    presorted: bool = True
    partition_bytes: int = 4 * MB
    sees_labels: bool = False


def narrow(width: int, **settings: int) -> dict:
    return {"narrowest": width, "wide": width, "window_bytes": 1, "chunk_bytes": 0, **settings}


DESIGNS = [
    Design("input shuffled beforehand", {}, presorted=False),
    Design("dataset order, 8", narrow(8), "dataset"),
    *(Design(f"random order, {width}", narrow(width), "random") for width in (8, 16, 64)),
    *(Design(f"spread, {width}", narrow(width)) for width in (4, 8, 16, 32, 64, 256)),
    *(
        Design(f"spread, 256; {runs} runs a buffer", narrow(256, ranges_per_buffer=runs))
        for runs in (1, 8, 128)
    ),
    Design("labels unseen", {}),
    Design("labels unseen, if the rows take 128 MB", {}, partition_bytes=MB // 2),
]
CHUNK_DESIGNS = [
    DESIGNS[0],
    Design("strips, labels unseen", {"chunk_bytes": 0}),
    Design("chunks, labels unseen", {}),
    Design("strips", {"chunk_bytes": 0}, sees_labels=True),
    Design("chunks", {}, sees_labels=True),
    Design("chunks, none traded by choice", {"traded_one_in": 2**62}, sees_labels=True),
]
LABEL_DESIGNS = [
    DESIGNS[0],
    Design("labels unseen", {}),
    *(
        Design(f"{count} partitions a label", {"partitions_per_label": count}, sees_labels=True)
        for count in (1, 3)
    ),
    *(
        Design(f"at most {runs} runs a buffer", {"most_ranges_per_buffer": runs}, sees_labels=True)
        for runs in (32, 128)
    ),
    Design("default", {}, sees_labels=True),
]


def blocks_of(design: Design, labels: np.ndarray) -> list[list[Block]]:
    def block(part: np.ndarray) -> Block:
        seen = read_note(encode_with_labels(pl.DataFrame({"y": part}))[1])[1] if design.sees_labels else ()
        return Block(len(part), design.partition_bytes, seen)

    return [[block(part)] for part in np.split(labels, PARTITIONS)]


def epoch_order(
    design: Design, blocks: list, workers: int, seed: int, epoch: int
) -> tuple[np.ndarray, int, int]:
    """Return the rows by step, the largest window's bytes, and the number of ranges read."""
    rules, block = Rules(workers, seed, True, **design.settings), blocks[0][0]
    plan = EpochPlan(rules, epoch, PARTITIONS, blocks.__getitem__, lambda each: each.labels)
    if design.partition_order == "dataset":
        plan.order.sort()
    elif design.partition_order == "random":
        np.random.default_rng([seed, epoch]).shuffle(plan.order)
    plan.extend()
    streams, ranges = [[] for _ in range(workers)], 0
    for index, window in enumerate(plan.windows):
        assignment = assign(plan, index)
        for rank, stream in enumerate(streams):
            for buffer in assignment.buffers(rank, rules.rows_below(window.first_index, rank)):
                runs = [
                    at * block.rows + np.arange(start, stop)
                    for at, _, start, stop in buffer.ranges.T.tolist()
                ]
                stream.append(np.concatenate(runs)[rules.buffer_order(epoch, rank, buffer.rows)])
                ranges += len(runs)
    steps = np.hstack([np.concatenate(stream).reshape(-1, BATCH) for stream in streams])
    return steps, max(window.size for window in plan.windows), ranges


def make_task(task: str, rng: np.random.Generator) -> tuple[np.ndarray, np.ndarray, int]:
    """Classification on rows sorted by label, or by a time over which features and labels both drift."""
    x = rng.standard_normal((ROWS, FEATURES), np.float32)
    if task == "time":
        now = np.linspace(0, 1, ROWS, dtype=np.float32)[:, None]
        x += np.sin(now * rng.uniform(2, 20, FEATURES).astype(np.float32))
        scores = x @ rng.standard_normal((FEATURES, 10), np.float32) / 2 + rng.gumbel(size=(ROWS, 10))
        return x, (scores + 2 * np.sin(now * rng.uniform(2, 20, 10))).argmax(axis=1), 10
    classes = int(task.split()[0])
    labels = np.arange(ROWS) * classes // ROWS
    return x + rng.standard_normal((classes, FEATURES), np.float32)[labels] / 2, labels, classes


def train(case: tuple[Design, str, int, int]) -> list[float]:
    """Softmax regression by SGD with momentum. Return the loss on a sample of all rows after each epoch."""
    design, task, workers, seed = case
    rng = np.random.default_rng(seed)
    x, labels, classes = make_task(task, rng)
    x = np.hstack([x, np.ones((ROWS, 1), np.float32)])
    sample = rng.choice(ROWS, 50_000)
    stored = np.arange(ROWS) if design.presorted else rng.permutation(ROWS)
    weights = np.zeros((FEATURES + 1, classes), np.float32)
    velocity, losses = np.zeros_like(weights), []

    def predict(inputs: np.ndarray) -> np.ndarray:
        odds = np.exp((scores := inputs @ weights) - scores.max(axis=1, keepdims=True))
        return odds / odds.sum(axis=1, keepdims=True)

    blocks = blocks_of(design, labels[stored])
    for epoch in range(EPOCHS):
        for rows in stored[epoch_order(design, blocks, workers, seed, epoch)[0]]:
            error = predict(inputs := x[rows])
            error[np.arange(len(rows)), labels[rows]] -= 1
            velocity = 0.9 * velocity + inputs.T @ error / len(rows)
            weights -= 0.02 * velocity
        losses.append(float(-np.log(predict(x[sample])[np.arange(len(sample)), labels[sample]]).mean()))
    return losses


def mixing(designs: list[Design], tasks: list[str], workers: int) -> None:
    print(f"Loss above that of shuffled input after each epoch; {workers} ranks, mean of {SEEDS} seeds.")
    print("In brackets: the first epoch's largest window in MB, and the thousands of ranges that it reads.\n")
    print("| Design |", " | ".join(tasks), "|\n" + "|---" * (len(tasks) + 1) + "|")
    with ProcessPoolExecutor(6) as pool:
        losses = list(pool.map(train, product(designs, tasks, [workers], range(SEEDS))))
    by_design = np.reshape(losses, (len(designs), len(tasks), SEEDS, EPOCHS)).mean(axis=2)
    labels = [make_task(task, np.random.default_rng(0))[1] for task in tasks]
    for design, excess in zip(designs, by_design / by_design[0] - 1, strict=True):
        cells = []
        for by_epoch, of_task in zip(excess, labels, strict=True):
            _, window_bytes, ranges = epoch_order(design, blocks_of(design, of_task), workers, 0, 0)
            cost = f" ({window_bytes // MB}, {ranges / 1000:.0f})"
            cells.append(", ".join(f"{value:.1%}" for value in by_epoch) + cost)
        print(f"| {design.name} |", " | ".join(cells), "|")


def widen(frame: pl.DataFrame) -> pl.DataFrame:
    """To the nightly job's 76 bytes a row."""
    return frame.with_columns(x=np.ones((frame.height, 16), np.float32), y=pl.lit(0, pl.Float32))


def read_only(gang: dl.Gang, size: int, work_s: float) -> tuple[float, float, int]:
    """After the first epoch: the seconds in all, those between steps, and the steps."""
    between_s, token = 0.0, np.zeros(1)
    for epoch in gang.epochs(4):
        if epoch.index == 1:
            began, between_s, first_step = time.perf_counter(), 0.0, gang.step
        asked = time.perf_counter()
        for _ in epoch.batches(size):
            between_s += (now := time.perf_counter()) - asked
            while time.perf_counter() < now + work_s:
                pass
            gang.all_reduce(token)
            asked = time.perf_counter()
    return time.perf_counter() - began, between_s, gang.step - first_step


def reading(workers: int) -> None:
    """Each member has a node to itself, so nearly all rows cross a socket."""
    print(
        "| Buffer, MB | Ranges | Between steps, µs | Nodes' CPU, s a GB | Flat out, MB/s a rank |\n"
        + "|---" * 5
        + "|"
    )
    with local_cluster(workers, 2, "256MB"), dl.connect():
        nodes = [psutil.Process(node["pid"]) for node in status()["nodes"]]
        data = dl.range(workers * 10**6, blocks=64).map_batches(widen)
        shapes = [(2, runs) for runs in (1, 8, 32, 128, 512)] + [(size, 32) for size in (0.5, 1, 4, 8)]
        for buffer_mb, runs in shapes:
            with mock.patch.object(
                service,
                "Rules",
                partial(Rules, buffer_bytes=int(buffer_mb * MB), ranges_per_buffer=runs, chunk_bytes=0),
            ):
                cpu_s = -sum(sum(node.cpu_times()[:2]) for node in nodes)
                paced = dl.train(
                    partial(read_only, size=512, work_s=300e-6), data, workers=workers, shuffle="blocks"
                ).values
                cpu_s += sum(sum(node.cpu_times()[:2]) for node in nodes)
                flat_out = dl.train(
                    partial(read_only, size=8192, work_s=0), data, workers=workers, shuffle="blocks"
                ).values
            between_us = np.mean([between_s / steps for _, between_s, steps in paced]) * 1e6
            cpu_per_gb, rate = cpu_s / (4 * workers * 0.076), 3 * 76 / flat_out[0][0]
            print(f"| {buffer_mb} | {runs} | {between_us:.1f} | {cpu_per_gb:.2f} | {rate:.0f} |", flush=True)


def dealing(workers: int) -> None:
    """Tiny blocks for a whole epoch, and blocks of 60 MB for its first three windows."""
    _, layout = encode(widen(pl.DataFrame({"id": [0]})))
    print("| Blocks | Rows each | GB assigned | Requests | Ranges | CPU, s |\n" + "|---" * 6 + "|")
    for count, rows, windows in [(10_000, 100, None), (100_000, 100, None), (100_000, 790_000, 3)]:
        blocks = [[feed.Block(f"j1/rows/{at}", "store", rows, 76 * rows, "", layout)] for at in range(count)]
        began, next_rows, requests, ranges = time.process_time(), [0] * workers, 0, 0
        plan = EpochPlan(Rules(workers, 0, True), 1, count, blocks.__getitem__)
        plan.extend()
        locator = Locator(plan, blocks.__getitem__)
        for window, rank in product(plan.windows[:windows], range(workers)):
            while next_rows[rank] * workers + rank < window.end_index:
                msgspec.msgpack.encode(share := locator.next_rows(rank, next_rows[rank])())
                next_rows[rank] = share.buffers[-1].first_row + share.buffers[-1].rows
                requests += 1
                ranges += sum(len(segment.ranges) for buffer in share.buffers for segment in buffer.segments)
        gb, cpu_s = 76 * sum(next_rows) / 1e9, time.process_time() - began
        print(f"| {count:,} | {rows:,} | {gb:.2f} | {requests:,} | {ranges:,} | {cpu_s:.2f} |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parts = {
        "mixing": partial(mixing, DESIGNS, ["time", "10 labels", "100 labels"]),
        "labels": partial(mixing, LABEL_DESIGNS, ["10 labels", "100 labels", "1000 labels"]),
        "chunks": partial(mixing, CHUNK_DESIGNS, ["time", "10 labels", "30 labels", "100 labels"]),
        "reading": reading,
        "dealing": dealing,
    }
    parser.add_argument("part", choices=parts)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    parts[arguments.part](arguments.workers)
