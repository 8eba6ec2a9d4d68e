"""What loading and resuming make of a run that finished or raised."""

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")


def diverge(gang):
    assert gang.step < 8, "diverged"


def train_until_it_raises(rows, name):
    with pytest.raises(dl.TaskError):
        dl.train(order_sensitive(1, at_step=diverge), rows, workers=1, name=name, checkpoint_every=2)


def test_a_name_passes_over_a_run_that_raised_only_for_one_that_finished():
    train_until_it_raises(dl.range(200), "nightly")
    raised = dl.load_checkpoint("nightly")
    assert raised.outcome == "raised"
    assert "diverged" in raised.error
    steps = dl.train(order_sensitive(1), dl.range(200), workers=1, name="nightly").steps
    train_until_it_raises(dl.range(200), "nightly")
    finished = dl.load_checkpoint("nightly")
    assert (finished.step, finished.outcome, finished.error) == (steps, "finished", None)
    assert dl.load_checkpoint(f"r{int(finished.run[1:]) + 1}").outcome == "raised"


def test_resuming_a_finished_run_with_no_more_epochs_changes_nothing():
    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(9):
            for batch in epoch.batches(10):
                total += batch["id"].sum()
            if total > 50:
                break
        total /= 2
        return total.item()

    first = dl.train(fit, dl.range(10), workers=1, name="early")
    run = dl.load_checkpoint("early").run
    for _ in range(2):
        assert dl.train(fit, dl.range(10), workers=1, name="early", resume=True) == first
        saved = dl.load_checkpoint("early")
        assert (saved.run, saved.outcome, saved.state["total"].item()) == (run, "finished", 45)
