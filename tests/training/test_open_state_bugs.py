"""Wrong results and leaks of saved state that are listed as known issues."""

import contextlib

import pytest

import drumline as dl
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
