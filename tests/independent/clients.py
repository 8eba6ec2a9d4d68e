"""Programs that use tasks, actors and datasets over and over, and write down each answer."""

import functools
import itertools
import secrets
import sys
import time
from pathlib import Path

import numpy as np
import polars as pl

import drumline as dl
from drumline.runtime.context import current_worker
from tests.independent import features
from tests.independent.program import connect, digest, note, note_second_passes

VALUES = 40_000  # Over 100 KB, so that the value lives in a store.
TABLE_ROWS, GROUPS = 60_000, 101
BULK_ROWS, BULK_COLUMNS = 1_000_000, 24  # 200 MB, more than all the stores together.
SPARSE_ROWS, UNEVEN_ROWS = 5000, 3_000_000


@dl.remote
def make(seed):
    time.sleep(0.05)
    return np.arange(VALUES) * seed


@dl.remote
def add(left, right):
    return left + right


@dl.remote(max_restarts=-1)
class Ledger:
    def __init__(self):
        self.life, self.calls = f"{secrets.token_hex(4)} {current_worker().node.id}", 0

    def enter(self, number):
        self.calls += 1
        time.sleep(0.01)
        return self.life, self.calls, number


def ask(record, kind, answer, **question):
    try:
        outcome = {"answer": answer()}
    except dl.Error as error:
        outcome = {"error": next(c.__name__ for c in type(error).__mro__ if hasattr(dl, c.__name__))}
        outcome["message"] = str(error)
    note(record, kind, **question, **outcome)


def calls(record):
    ledger, numbers, kept = Ledger.remote(), itertools.count(), []

    def fetch(kind, ref, seed):
        ask(record, kind, lambda: digest(dl.get(ref)), seed=seed)

    for seed in itertools.count(1):
        entries = [(number, ledger.enter.remote(number)) for number in itertools.islice(numbers, 10)]
        kept.append(("task", add.remote(make.remote(seed), make.remote(2 * seed)), 3 * seed))
        ask(record, "stored", lambda s=seed: kept.append(("put", dl.put(np.arange(VALUES) * s), s)))
        for number, ref in entries:
            ask(record, "actor", lambda ref=ref: dl.get(ref), number=number)
        # Values are read some rounds late, when their machine may be gone.
        while len(kept) > 8:
            fetch(*kept.pop(0))
        time.sleep(0.2)
        yield


def table_answers(table):
    """Queries that read the same on a Polars frame, which is how the checker gets their answers."""
    events = table.with_columns(key=pl.col("id") * 7919 % GROUPS)
    totals = events.group_by("key").agg(total=pl.col("id").sum(), middle=pl.col("id").median())
    return {
        "join": events.join(totals, on="key").sort("total", "id"),
        "unique": events.unique("key", keep="last").sort("key"),
    }


def frame_digest(frame):
    return digest(frame.to_numpy())


def bulk_rows(blocks):
    """Noise keeps them from being compressed. It cancels in each pair of rows."""
    row = pl.col("id")

    def noise(seed):
        return ((row // 2).hash(seed) % 2**42).cast(pl.Int64) * (1 - row % 2 * 2)

    columns = {f"c{n}": row * n + noise(n) for n in range(2, BULK_COLUMNS + 2)}
    return dl.range(BULK_ROWS, blocks=blocks).with_columns(**columns)


def uneven_answers(table):
    """A sort's range and a key that do not fit in a frame. These too read the same on a Polars frame."""
    row = pl.col("id")
    text = row.cast(pl.String).str.pad_start(pl.when(row % 600 == 0).then(15_000).otherwise(1))
    ordered = table.filter(row < 1_200_000).with_columns(is_wide=row % 600 == 0, text=text)
    largest = table.group_by(key=row * 0).agg((row * 7919 % 1_000_003).top_k(40))
    return {
        "uneven sort": ordered.sort("is_wide", "id").select(row + pl.col("text").str.len_bytes()),
        "hot top_k": largest.explode("id").sort("id"),
    }


def shuffles(record):
    def read_in_order(rows):
        sums, ids = [], []
        for frame in rows.iter_batches():
            sums.append(frame.select(pl.len(), pl.all().sum()).row(0))
            ids.append(frame["id"].to_numpy().copy())
        return {"sums": list(map(sum, zip(*sums, strict=True))), "order": digest(np.concatenate(ids))}

    note_second_passes(record, lambda: name)
    while True:
        for name, rows in ("spilling", bulk_rows(100)), ("sparse", dl.range(SPARSE_ROWS, blocks=100)):
            shuffled = rows.repartition(256, by="id")
            ask(record, "shuffle", lambda rows=shuffled: read_in_order(rows), name=name)
        for name, query in uneven_answers(dl.range(UNEVEN_ROWS, blocks=20)).items():
            ask(record, "query", lambda query=query: frame_digest(query.collect()), name=name)
        yield


def datasets(record, shared=None):
    def read_all(bulk):
        frames = (frame.select(pl.len(), pl.all().sum()).row(0) for frame in bulk.iter_batches())
        return [sum(column) for column in zip(*frames, strict=True)]

    def bulk_sums():
        return read_all(bulk_rows(50).materialize())

    def through_files():
        source, folder = Path(shared, "table.csv"), Path(shared, "written")
        if not source.exists():
            pl.DataFrame({"id": range(TABLE_ROWS)}).write_csv(source)
        table_answers(dl.read_csv(source))["join"].repartition(20).write_parquet(folder, overwrite=True)
        return frame_digest(pl.read_parquet(sorted(folder.glob("*.parquet"))))

    while True:
        ask(record, "bulk", bulk_sums)
        if shared:
            ask(record, "query", through_files, name="join")
        for name, query in table_answers(dl.range(TABLE_ROWS, blocks=10)).items():
            ask(record, "query", lambda query=query: frame_digest(query.collect()), name=name)
        for workers, timeout in (100_000, None), (10, 0.01):
            ask(record, "gang", lambda w=workers, t=timeout: small_gang(w, t), workers=workers)
        yield


def small_gang(workers, queue_timeout):
    def count(gang):
        return int(gang.all_reduce(np.ones(1, np.int64))[0])

    return dl.train(count, workers=workers, queue_timeout=queue_timeout).values


def feature_queries(record, shared=None):
    queries, table = dict(features.QUERIES), dl.range(features.ROWS, blocks=12)
    if shared:
        queries["written"] = lambda rows: features.through_partitions(rows, Path(shared, "partitions"))
        queries["empty rows"] = lambda rows: features.through_csv(rows, Path(shared, "late.csv"))
    for seed in itertools.cycle(range(features.SEEDS)):
        for name, query in queries.items():
            ask(
                record,
                "feature",
                functools.partial(features.answer, query, table, seed),
                name=name,
                seed=seed,
            )
            yield


ROLES = {"calls": calls, "datasets": datasets, "shuffles": shuffles, "features": feature_queries}

if __name__ == "__main__":
    role, record, *options = sys.argv[1:]
    with connect():
        for _ in ROLES[role](record, *options):
            if Path(record, "stop").exists():
                break
