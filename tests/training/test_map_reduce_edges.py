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


def reading_late(change, size=20, epochs=None, batches=None):
    def fit(gang):
        extra, large = {}, np.ones(100_000)

        def sums(rows):
            return np.array([len(rows["id"]) * (extra.get("bias", 0) + large[7])])

        for epoch in gang.epochs(1, **epochs or {}):
            for batch in epoch.batches(size, **batches or {}):
                change(gang, extra, large)
                gang.map_reduce(sums, batch)

    return fit


def add_own_bias(gang, extra, large):
    if gang.step == 6:
        extra["bias"] = float(gang.rank)


@pytest.mark.parametrize(
    ("rows", "limits"),
    [(400, {}), (401, {}), (800, {"epochs": {"max_steps": 9}}), (800, {"batches": {"limit": 9}})],
)
def test_an_input_that_appears_after_the_first_checks_is_compared_in_the_last_step(rows, limits):
    with pytest.raises(dl.GangFailedError, match=r"differs between ranks 0 and 1.*bias"):
        dl.train(reading_late(add_own_bias, **limits), dl.range(rows), workers=2)


@pytest.mark.parametrize("size", [1, 2, 3, 5])
def test_all_ranks_take_the_same_step_for_the_last(size):
    for rows in range(30, 46):
        dl.train(reading_late(lambda *_: None, size), dl.range(rows), workers=3)


def differ_in_large(gang, extra, large):
    large[7] = 1 + gang.rank * (gang.step == 6)


def differ_in_new(gang, extra, large):
    extra.update(bias=float(gang.rank)) if gang.step == 6 else extra.clear()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a call digests only the small inputs that it knows"
)
@pytest.mark.parametrize("change", [differ_in_large, differ_in_new])
def test_an_input_that_differs_for_one_call_is_noticed(change):
    with pytest.raises(dl.GangFailedError):
        dl.train(reading_late(change), dl.range(400), workers=2)
