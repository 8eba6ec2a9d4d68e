"""Many small pieces, NumPy's kept draw, a renamed column, and a share with no rows."""

import calendar
import collections
import os
import time
from functools import partial
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.collectives.pieces import cut
from drumline.training.driver import generation
from drumline.training.member.map_reduce.reach import UNKNOWN, Reach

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


def train_differing_for_one_call(where, folder, late):
    """In step 6, one rank waits until the other has computed its piece. `break` ends the run."""

    def fit(gang):
        extra, large, library, partly = {}, np.zeros(100_000), collections.UserList([0]), np.zeros(2)
        series = pl.Series([0.0]) if where == "series" else [0.0]
        hidden = {"global": calendar.firstweekday, "variable": partial(os.getenv, "OWN")}.get(where, int)
        huge = np.zeros(2_000_000 if where in ("huge", "huge and equal") else 1)

        def sums(rows):
            partly[0] = rows["id"].sum() * (where == "scratch")
            os.close(os.open(f"{folder}/{rows['id'][0]}", os.O_CREAT))
            bias = extra.get("bias", 0) + large[7] + library[0] + partly[1] + series[0] + huge[-1]
            bias += int(hidden())
            return np.array([len(rows["id"]) * bias, rows["id"].sum()])

        for epoch in gang.epochs(1):
            for batch in epoch.batches(20):
                own = float(gang.rank * (gang.step == 6))
                large[7], library[0], partly[1], series[0], huge[-1] = (
                    own * (where == each) for each in ("large", "library", "scratch", "series", "huge")
                )
                calendar.setfirstweekday(int(own * (where == "global")))
                os.environ["OWN"] = str(int(own * (where == "variable")))
                extra.update({where: own}) if gang.step == 6 else extra.clear()
                gang.barrier()  # Every batch has been shelved.
                is_shared = gang.step == 6 and not gang._parts.pieces.keeps_own
                if all(gang.all_gather(is_shared)) and gang.rank == gang._group.team[late]:
                    while not os.path.exists(f"{folder}/{batch['id'][0]}"):
                        time.sleep(0.01)
                bias, total = gang.map_reduce(sums, batch)
                is_read = gang.step == 6 and where not in ("unread", "huge and equal")
                assert (bias, total) == (300 * is_read, gang.all_reduce(batch["id"].sum(keepdims=True))[0])
                if gang.step == 8:
                    break

    dl.train(fit, dl.range(2400), workers=6, unchecked=[folder])


@pytest.mark.parametrize("late", [0, 1])
@pytest.mark.parametrize(
    "where", ["large", "huge", "bias", "library", "series", "scratch", "global", "variable"]
)
def test_an_input_that_differs_for_one_call_gives_each_ranks_own_sum_or_stops_the_run(
    where, late, tmp_path, monkeypatch
):
    monkeypatch.setattr(generation, "spans_machines", lambda _: bool(late))
    try:
        train_differing_for_one_call(where, str(tmp_path), late)
    except dl.Error as error:
        assert "map_reduce's function" in str(error)


@pytest.mark.parametrize("where", ["unread", "huge and equal"])
def test_state_that_is_not_known_to_be_equal_does_not_stop_a_sound_run(where, tmp_path):
    train_differing_for_one_call(where, str(tmp_path), 1)


@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_an_ordinary_model_goes_on_sharing_its_pieces(library):
    pytest.importorskip(library)

    def fit(gang):
        if library == "torch":
            import torch

            from drumline.torch import shared_backward

            torch.manual_seed(0)
            model = torch.nn.Sequential(torch.nn.Linear(1, 4), torch.nn.ReLU(), torch.nn.Linear(4, 1))
        else:
            model = SimpleNamespace(sums=np.zeros(2), weights=np.ones(2))

        def sums(rows):
            model.kept, model.loss = (rows["id"] * 2, rows["id"] + 1), float(rows["id"].sum())
            return np.multiply(model.weights, model.loss, out=model.sums)

        def loss(rows):
            return model(torch.tensor(rows["id"][:, None] / 100).float()).mean()

        for epoch in gang.epochs(1):
            for batch in epoch.batches(20):
                time.sleep(0.02 * (gang.rank == gang._group.team[gang.step % 2]))
                shared_backward(gang, model, loss, batch, 5) if library == "torch" else gang.map_reduce(
                    sums, batch, 5
                )
        return gang._parts.pieces.keeps_own

    assert not any(dl.train(fit, dl.range(1200), workers=6).values)


def test_the_digest_of_a_functions_reach_shows_which_object_each_name_means():
    def digest(index):
        layers = [np.zeros(2), np.ones(2), list(range(1000))]
        layers.append(layers[index])
        return Reach(()).digest(lambda rows: layers[-1], 0)

    assert UNKNOWN != digest(0) == digest(0) != digest(1)


def test_that_digest_covers_what_is_listed_per_process():
    class Own:
        __per_process__ = ("shift",)
        shift = 0

    def shifted(rows):
        return rows + Own.shift

    first = (reach := Reach(())).digest(shifted, 0)
    Own.shift = 1
    assert first != reach.digest(shifted, 0)
