"""Wrong results and leaks of saved state that are listed as known issues."""

import contextlib

import pytest

import drumline as dl
from tests.training.test_open_bugs import known, train

pytestmark = pytest.mark.usefixtures("connected")
OR_STOPPED = contextlib.suppress(dl.ResumeError, dl.GangFailedError)


@known("only PyTorch's schedulers are known to count steps")
def test_a_schedule_by_hand_ends_with_a_resized_run():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                rate = 1 - (gang.step + 1) / 12
        return rate

    train(lambda gang: fit(gang, 1), "by hand")
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 2), "by hand", 1, resume=True, changed=["workers"]) == [0]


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
