"""Many small pieces, NumPy's kept draw, a renamed column, and a share with no rows."""

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.collectives.pieces import cut

pytestmark = pytest.mark.usefixtures("connected")


def train(fit):
    return dl.train(fit, dl.range(120), workers=2).values


def test_no_piece_of_a_batch_is_empty():
    for rows in range(1, 300):
        for count, length in (cut(rows, each) for each in range(1, 20)):
            assert (count - 1) * length < rows <= count * length


def test_the_share_of_an_empty_dataset_is_empty():
    shares = dl.train(lambda gang: gang.share(), dl.range(10).filter(pl.col("id") < 0), workers=2).values
    assert [(each["id"].shape, each["id"].dtype) for each in shares] == [((0,), np.int64)] * 2


def test_map_reduce_leaves_the_members_own_normal_draws_alone():
    def fit(gang):
        draws = []
        for calls in range(2):
            np.random.seed(0)
            np.random.randn()
            if calls:
                gang.map_reduce(lambda rows: np.ones(1), {"id": np.ones(1)})
            draws.append(np.random.randn())
        return draws

    first, second = train(fit)[0]
    assert first == second


def test_map_reduce_takes_a_batch_whose_last_column_was_renamed():
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                batch["label"] = batch.pop("id")
                gang.map_reduce(lambda rows: np.ones(1) * len(rows["label"]), batch)

    train(fit)
