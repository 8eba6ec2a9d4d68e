"""Wrong results and leaks of saved state that are listed as known issues."""

import contextlib
import os

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_first_set_up import holding_drawn_rows
from tests.training.test_open_bugs import known, train

pytestmark = pytest.mark.usefixtures("connected")
OR_STOPPED = contextlib.suppress(dl.ResumeError, dl.GangFailedError)


@known("an epoch with no batch would report the saved one", raises=dl.ResumeError)
def test_other_workers_are_not_refused_for_the_last_loss():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                loss = float(batch["id"].sum()) + gang.rank / 2
            gang.report(loss=loss)
        return gang.step

    train(lambda gang: fit(gang, 1), "loss")
    assert train(lambda gang: fit(gang, 2), "loss", 1, resume=True, changed=["workers"]) == [18]


@known("equal frames can have other digests, so another digest proves nothing")
def test_a_large_frame_that_set_up_drew_outlasts_a_restart():
    with OR_STOPPED:
        assert holding_drawn_rows(pl.DataFrame, 30_000, "frame") == [1]


@known("its pickle differs at every start, as a client's does")
def test_an_estimator_that_set_up_drew_outlasts_a_restart():
    projections = pytest.importorskip("sklearn.random_projection")

    def fit(gang):
        projection, seen = projections.GaussianRandomProjection(1, random_state=os.getpid()), set()
        projection.fit(np.ones((2, 2))).random_state = None
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "estimator", 4)
                seen.add(projection.components_[0, 0])
        return len(seen)

    with OR_STOPPED:
        assert train(fit, "estimator", 1) == [1]


@known("that checkpoint does not say what set-up had given them")
def test_a_warm_start_from_0_6_0_keeps_an_integer_constant():
    def fit(gang, window):
        gang.track(settings=(settings := {"window": window}))
        gang._tracker._given["settings"] = {}  # That release noted only floats.
        for _ in gang.epochs(1):
            pass
        return settings["window"]

    train(lambda gang: fit(gang, 7), "old", 1)
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 30), None, 1, init_from="old") == [30]


@known("a call may have kept the generation anywhere")
def test_a_text_that_rose_with_a_generation_that_was_passed_on_comes_back(tmp_path):
    def fit(gang):
        generation = gang.generation
        [].append(generation)
        (tmp_path / (version := f"v{len(list(tmp_path.iterdir()))}")).touch()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "version", 4)
        return version

    assert train(fit, "version", 1) == ["v0"]
