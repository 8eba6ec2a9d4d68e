"""A gang takes the steps that Lightning would take alone, on the ranks' batches joined."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

lightning = pytest.importorskip("lightning")
from tests.training import lightning_settings as each  # noqa: E402

cb = lightning.pytorch.callbacks
pytestmark = pytest.mark.filterwarnings("ignore")
NEVER_SAVED = {"pruning"}  # Its callback keeps layers under their `id()`. So it restarts from step 0.


def train(options, name=None, crash_at=None, held_out=each.HELD_OUT, **run):
    def crash(gang):
        if name not in NEVER_SAVED:
            crash_once_saved(gang, name, crash_at)
        elif (gang.generation, gang.step, gang.rank) == (0, crash_at, 1):
            os._exit(1)

    def fit(gang):
        return each.on_gang(gang, options(), lambda: crash_at and crash(gang))

    return dl.train(fit, dl.range(each.ROWS), validation=dl.range(held_out), workers=2, name=name, **run)


@pytest.fixture(scope="module")
def runs(connected, tmp_path_factory):
    """Each setting's run, which has restarted once if it is long enough. Three fit the cluster at a time."""
    folder = str(tmp_path_factory.mktemp("lightning"))

    def run(name):
        return train(lambda: each.settings(folder)[name], name, crash_at=7, checkpoint_every=7)

    with ThreadPoolExecutor(3) as pool:
        yield {name: pool.submit(run, name) for name in each.settings(folder)}


@pytest.mark.parametrize("name", each.settings("unused"))
def test_a_setting_gives_what_it_gives_alone(runs, name, tmp_path):
    result = runs[name].result()
    first, second = result.values
    np.testing.assert_equal(first, second)
    assert result.generations == 1 + (result.steps > 7)
    alone = each.alone(first["batches"], each.settings(str(tmp_path))[name])
    assert first["counts"] == alone["counts"]
    assert first["logged"] == [pytest.approx(epoch, rel=1e-4) for epoch in alone["logged"]]
    assert first["weights"].keys() == alone["weights"].keys()
    for key, weights in alone["weights"].items():
        np.testing.assert_allclose(first["weights"][key], weights, atol=1e-5)


@pytest.mark.parametrize(
    ("short", "long"),
    [
        (lambda: {"max_steps": 8}, lambda: {"max_steps": 10}),
        (
            lambda: {"max_epochs": 9, "limit_train_batches": 4, "callbacks": [each.stopper(1)]},
            lambda: {"max_epochs": 9, "limit_train_batches": 4, "callbacks": [each.stopper(3)]},
        ),
        (
            lambda: {"max_epochs": 2, "callbacks": [cb.EMAWeightAveraging(decay=0.9)]},
            lambda: {"max_epochs": 4, "callbacks": [cb.EMAWeightAveraging(decay=0.9)]},
        ),
    ],
    ids=["more steps", "more patience", "more epochs after averaging"],
)
def test_a_finished_run_goes_on_only_with_a_higher_limit(connected, request, short, long):
    name = request.node.name
    first = train(short, name)
    np.testing.assert_equal(train(short, name, resume=True).values, first.values)
    resumed = train(long, name, resume=True, changed=["options", "options()"])
    assert resumed.steps > first.steps
    np.testing.assert_equal(resumed.values, train(long).values)


def test_a_rank_without_validation_rows_adds_nothing_to_the_mean(connected):
    logged = train(lambda: {"max_epochs": 1}, held_out=1).values[0]
    alone = each.alone(logged["batches"], {"max_epochs": 1, "limit_val_batches": 1})
    assert logged["logged"] == [pytest.approx(epoch, rel=1e-4) for epoch in alone["logged"]]


def test_a_time_limit_counts_the_time_before_a_restart(connected):
    def options():
        def pass_an_hour(trainer, *_):
            next(each for each in trainer.callbacks if isinstance(each, cb.Timer))._offset += 3600

        return {
            "max_time": {"minutes": 570},
            "callbacks": [cb.LambdaCallback(on_train_batch_start=pass_an_hour)],
        }

    result = train(options, "timed", crash_at=7, checkpoint_every=7)
    assert (result.generations, result.steps) == (2, 10)


@pytest.mark.parametrize(
    ("options", "named"),
    [
        (lambda: {"overfit_batches": 1}, "overfit_batches"),
        (lambda: {"val_check_interval": "00:00:00:01"}, "val_check_interval"),
        (lambda: {"limit_val_batches": 0.5}, "limit_val_batches"),
        (lambda: {"callbacks": [cb.StochasticWeightAveraging(0.1)]}, "StochasticWeightAveraging"),
        (lambda: {"callbacks": [cb.LearningRateFinder()]}, "LearningRateFinder"),
        (lambda: {"callbacks": [cb.BatchSizeFinder()]}, "BatchSizeFinder"),
        (lambda: {"callbacks": [cb.SpikeDetection()]}, "SpikeDetection"),
    ],
)
def test_a_setting_that_cannot_be_right_is_refused_by_name(connected, options, named):
    with pytest.raises(dl.TaskError, match=f"ValueError: {named}"):
        train(options)
