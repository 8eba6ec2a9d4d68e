"""The recorded job with two sharded tables, whose rows reach the weights and so every digest."""

from functools import partial

import numpy as np
import polars as pl
from model import Model
from nightly import feature_rows

import drumline as dl
from drumline.training.checkpoints import assembler
from tests.faults import workload

ROWS = 100_003
# So that these small checkpoints are spread like large ones. Whoever goes on with the call imports this.
assembler.VOLUME_BYTES = 2**19


def ids_of(x):
    """From the features' bits. Some have few values, so a few rows are far busier than the rest."""
    return (x[:, [0, 6, 7, 14]].view(np.uint32) % ROWS).astype(np.int32, order="C")


def with_ids(rows):
    return rows.with_columns(ids=pl.Series(ids_of(rows["x"].to_numpy()), dtype=pl.Array(pl.Int32, 4)))


class ModelWithTables(Model):
    def __init__(self, gang):
        super().__init__()
        self.ahead = gang.table("ahead", ROWS, 4, ids="ids", optimiser=dl.RowAdagrad(0.01))
        self.asked = gang.table("asked", 1000, 16, optimiser=dl.RowAdam(0.001))

    def backward(self, x, y):
        vectors, pooled = self.ahead.lookup(ids := ids_of(x)), self.asked.lookup(ids % 1000, "mean")
        self.ahead.update(vectors - y[:, None, None])
        self.asked.update(pooled - y[:, None], mean_over=len(y))
        return super().backward(x + vectors.reshape(x.shape) + pooled, y)


def main():
    fit = partial(workload.fit, model_for=ModelWithTables)
    workload.main(lambda data: feature_rows(data).map_batches(with_ids), fit)
