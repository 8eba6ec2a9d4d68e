"""A name gives this job's own finished run if it has one, and otherwise the newest finished run."""

import threading
import time

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.programs import crash_once_saved


def weight(**options):
    return dl.load_checkpoint("m", **options).state["w"][0]


def test_a_running_run_is_given_only_if_it_is_asked_for(connected, tmp_path):
    def fit(gang):
        gang.track(w=(w := [0]))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                w[0] += 1
                while gang.step == 5 and not (tmp_path / "go").exists():
                    time.sleep(0.02)

    connected.run("import drumline as dl; dl.train(lambda gang: gang.track(w=[100]), workers=1, name='m')")
    options = {"workers": 1, "name": "m", "checkpoint_every": 4}
    (tonight := threading.Thread(target=dl.train, args=[fit, dl.range(10)], kwargs=options)).start()
    try:
        wait_for(lambda: weight(running=True) == 4)
        assert weight() == 100
    finally:
        (tmp_path / "go").touch(), tonight.join()
    assert weight() == 10


@pytest.mark.parametrize("is_in_task", [False, True])
def test_another_jobs_newer_run_does_not_take_the_place_of_its_own(connected, is_in_task):
    def train():
        dl.train(lambda gang: gang.track(w=[1]), workers=1, name="m")

    dl.get(dl.remote(train).remote()) if is_in_task else train()
    connected.run("import drumline as dl; dl.train(lambda gang: gang.track(w=[2]), workers=1, name='m')")
    assert weight() == dl.get(dl.remote(weight).remote()) == 1


@pytest.mark.usefixtures("connected")
def test_a_name_does_not_give_a_half_trained_model():
    def fit(gang):
        gang.track(weights=np.ones(1))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "half", 4)

    with pytest.raises(dl.GangFailedError):
        dl.train(fit, dl.range(120), workers=1, name="half", checkpoint_every=4, max_restarts=0)
    saved = dl.load_checkpoint("half")
    assert (saved.step, saved.outcome) == (4, "failed")
    with pytest.raises(dl.ResumeError, match=f"has finished.*{saved.run}"):
        saved.state["weights"]
    with pytest.raises(dl.ResumeError, match=f"has finished.*{saved.run}"):
        dl.train(fit, dl.range(10), workers=1, init_from="half")
    assert dl.load_checkpoint(saved.run).state == dl.load_checkpoint("half", running=True).state
    assert dl.train(fit, dl.range(10), workers=1, init_from=saved.run).steps == 1
