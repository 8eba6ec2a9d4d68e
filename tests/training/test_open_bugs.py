"""Wrong results and failures of the training loop that the README lists as known issues."""

import sys

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


def or_refused(call, expected):
    try:
        assert call()[0] == expected
    except dl.ResumeError:
        return


@known("hidden state that first matters after the last lost step, or after a move, leaves nothing to compare")
def test_hidden_state_that_matters_only_later_is_noticed():
    def fit(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "hidden", 4, at=6)
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += sys.hidden * (gang.step == 11)
        return weights.item()

    assert train(fit, "hidden")[0] == 12


@known("a log keeps lost lines if it was begun after the checkpoint, or if they differ when repeated")
@pytest.mark.parametrize("first", [0, 5])
def test_a_log_that_is_read_back_has_no_lines_of_lost_steps(tmp_path, first):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, f"log {first}", 4, at=7)
                if gang.step >= first:
                    with open(tmp_path / "log", "a") as log:
                        log.write("." if first else str(gang.generation))
        return len((tmp_path / "log").read_text())

    assert train(fit, f"log {first}", workers=1) == [12 - first]


@known("a count of steps is taken for a schedule only if it is the run's length")
def test_a_warm_up_of_steps_covers_the_same_rows_after_a_resize():
    def fit(gang, epochs):
        warm_up, rows = 9, 0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                rows += sum(gang.all_gather(len(batch["id"]))) * (gang.step < warm_up)
        return rows

    train(lambda gang: fit(gang, 1), "warm-up")
    or_refused(lambda: train(lambda gang: fit(gang, 2), "warm-up", 3, resume=True), 180)


@known("map_reduce compares arrays only in its checks")
def test_map_reduce_notices_an_array_that_comes_to_differ_in_mid_epoch():
    def fit(gang):
        weights = np.ones(1)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                gang.map_reduce(lambda rows: weights * len(rows["id"]), batch)
                weights[0] += gang.rank * (gang.step > 5)

    with pytest.raises(dl.GangFailedError):
        train(fit)
        raise AssertionError("it was not noticed")


@known("codes that each rank made from its own share are valid numbers")
def test_boosting_notices_codes_that_differ_by_rank():
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        labels = gang.share()["id"] % 2
        codes = (labels ^ gang.rank)[:, None]
        booster = ours.train(gang, {}, xgb.DMatrix(codes, labels), 20)
        return np.abs(booster.inplace_predict(codes) - labels).mean()

    assert train(fit)[0] < 0.1
