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
