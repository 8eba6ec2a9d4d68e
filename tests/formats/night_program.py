"""The night that `night-0.7.0.tar.gz` holds. It stops half way through its second run.

The archive has the disks, the backup and the tables that release 0.7.0 left. Changing this outdates it.
"""

import os
import time
import uuid

import numpy as np
import polars as pl

import drumline as dl


def teach(gang):
    gang.track(weight=[3])
    for epoch in gang.epochs(2):
        dl.range(2).write_parquet(f"tables/scores/epoch={epoch.index}")


def fit(gang):
    gang.track(total=(total := np.zeros(1, np.int64)))
    for epoch in gang.epochs(3):
        for batch in epoch.batches(10):
            while gang.step == 21 and os.path.exists("hold"):
                time.sleep(0.05)
            total += gang.all_reduce(batch["id"].sum(keepdims=True))
    return total.item()


def train(**options):
    return dl.train(fit, dl.range(250, blocks=3), workers=2, name="kept", checkpoint_every=20, **options)


def append(id):
    both = dl.concat([dl.read_parquet("tables/trips"), dl.from_polars(pl.DataFrame({"id": [id]}))])
    both.write_parquet("tables/trips", overwrite=True)


if __name__ == "__main__":
    dl.once("id", uuid.uuid4)
    dl.range(3).write_parquet("tables/trips")
    dl.once("append", lambda: append(3))
    dl.train(teach, workers=1, name="teacher")
    print("total", train().values[0])
