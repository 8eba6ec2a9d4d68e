"""Prints what runs of an epoch plan see. Changing it outdates the fixtures.

`epoch-plan-N.json` holds the start of a record of version N, and what this printed in the first release
with that version.
"""

import importlib.util
import json

import polars as pl
import xxhash

import drumline as dl

c = pl.col


def digest_batches(gang):
    digest = xxhash.xxh3_64()
    for epoch in gang.epochs(2):
        for batch in epoch.batches(10):
            digest.update(repr([(each.dtype.str, each.tolist()) for each in batch.values()]).encode())
    return digest.hexdigest()


def draw(gang):
    import torch

    seen = [torch.randint(10**9, ()).item()]
    for epoch in gang.epochs(1):
        for _ in epoch.batches(4):
            seen.append(torch.randint(10**9, ()).item())
    return seen


def observe():
    ids = dl.range(12_003, blocks=120)  # Its last step has three rows for two ranks.
    runs = {
        "few labels": (digest_batches, ids.with_columns(y=c("id") // 6002)),
        "many labels": (digest_batches, ids.with_columns(y=c("id") // 40)),
        "struct": (digest_batches, ids.select(pl.struct("id", half=c("id") / 2))),
    }
    if importlib.util.find_spec("torch"):
        runs["torch"] = draw, dl.range(13)
    return {
        name: dl.train(fit, rows, workers=2, seed=7, shuffle="blocks").values
        for name, (fit, rows) in runs.items()
    }


if __name__ == "__main__":
    with dl.connect(nodes=2, slots=2):
        print(json.dumps(observe()))
