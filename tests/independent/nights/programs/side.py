"""The jobs beside the nights: a gang that is too large at first, hungry tasks, and rows that spill."""

import sys
import time

import numpy as np
import polars as pl
from recorder import note

import drumline as dl

ROOT, KEY, WHAT = sys.argv[1:]


def hungry(number, declared):
    began, held = time.time(), np.full(100_000_000, number)
    time.sleep(2)
    with open("/proc/self/net/fib_trie") as addresses:
        note(ROOT, "held", host=hash(addresses.read()), began=began, declared=declared)
    return int(held.sum())


def grow():
    return dl.later(dl.train, lambda gang: gang.all_gather(gang.rank), workers=8, queue_timeout=200)


def report(grow):
    note(ROOT, "answer", what=WHAT, got=grow.values, expected=[list(range(8))] * 8)


def memory():
    for options in {"memory": "900MB"}, {}:
        task = dl.remote(**options)(hungry) if options else dl.remote(hungry)
        got = dl.get([task.remote(n, bool(options)) for n in range(9)])
        note(ROOT, "answer", what=WHAT, got=got, expected=[n * 100_000_000 for n in range(9)])


def spill():
    count, key = 6_000_000, pl.when(pl.col("id") % 3 > 0).then(0).otherwise(pl.col("id") % 11)
    columns = {"key": key, **{f"c{n}": pl.col("id").hash(n) for n in range(4)}}
    sums = [pl.len(), *((pl.col(f"c{n}") % 1000).sum() for n in range(4))]
    kept = dl.range(count).with_columns(**columns).sort("c0").materialize()
    got = kept.group_by("key").agg(sums).collect()
    expected = pl.select(id=pl.int_range(count)).with_columns(**columns).group_by("key").agg(sums)
    note(ROOT, "answer", what=WHAT, got=sorted(got.rows()), expected=sorted(expected.rows()))


dl.step(lambda: note(ROOT, "began", key=KEY), repeatable=True, name="begin")
for step in {"grow": [grow, report], "memory": [memory], "spill": [spill]}[WHAT]:
    dl.step(step, repeatable=True)
