"""A flag that a finished run set on its way out never ends a resumed run unnoticed."""

import types

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")

LOOP = """
def fit(gang):
    seen, is_done, limit = [], False, SETTING
    for epoch in gang.epochs(EPOCHS):
        for batch in epoch.batches(10):
            at_step(gang)
            seen += gang.all_gather(batch["id"].tolist())
            loss = 1 / len(seen)
            if {}:
                {}
        if {}:
            break
    return seen
"""
BY_FLAG = "is_done = True; break"


def train(test, setting, epochs, name=None, way_out=BY_FLAG, at_step=lambda gang: None, **options):
    source = LOOP.format(test, way_out, "is_done" if way_out == BY_FLAG else "False")

    def run(gang):
        exec(source, space := {"SETTING": setting, "EPOCHS": epochs, "at_step": at_step, "np": np})
        return space["fit"](gang)

    return dl.train(run, dl.range(120), name=name, **{"workers": 2} | options)


LIMITS = {
    "float": ("len(seen) >= limit", 16.0, 42.0),
    "rows": ("(gang.step + 1) * 20 >= limit", 160, 420),
    "numpy": ("np.int64(len(seen)) >= limit", np.int64(16), np.int64(42)),
    "target": ("loss <= limit", 1 / 16, 1 / 42),
    "attribute": ("len(seen) >= limit.most", *(types.SimpleNamespace(most=each) for each in (16.0, 42.0))),
    "last batch": ("len(seen) >= limit", 12.0, 42.0),
}


@pytest.mark.parametrize("kind", LIMITS)
def test_another_number_in_the_only_test_clears_the_flag(kind):
    test, first, second = LIMITS[kind]
    train(test, first, 2, kind)
    assert train(test, second, 5, kind, resume=True).values == train(test, second, 5).values


UNKNOWN = {
    "helper": (("limit(seen)", lambda seen: len(seen) >= 16), ("limit(seen)", lambda seen: len(seen) >= 42)),
    "literal": (("len(seen) >= 16.0", None), ("len(seen) >= 42.0", None)),
    "two reasons": tuple(("loss < 0 or len(seen) >= limit", each) for each in (16.0, 42.0)),
}


@pytest.mark.parametrize("kind", UNKNOWN)
def test_a_flag_that_may_no_longer_be_due_is_named_and_return_is_the_way_on(kind):
    first, second = UNKNOWN[kind]
    train(*first, 2, kind)
    for _ in range(2):  # The second time, from a checkpoint of the refused run.
        with pytest.raises(dl.ResumeError, match=r"fit\.is_done .* `return`"):
            train(*second, 5, kind, resume=True, checkpoint_every=1)
    mended = train(*second, 5, kind, "return seen", resume=True)
    assert mended.values == train(*second, 5).values


def test_such_a_flag_is_named_after_a_restart_at_another_size_too():
    first, second = UNKNOWN["literal"]
    train(*first, 2, "restarted")

    def at_step(gang):
        crash_once_saved(gang, "restarted", 10)

    with pytest.raises(dl.ResumeError, match=r"fit\.is_done"):
        train(*second, 5, "restarted", at_step=at_step, resume=True, checkpoint_every=5, workers=3)


def test_a_flag_that_a_method_set_is_named():
    class Job:
        def __init__(self):
            self.is_over = False

        def stop(self):
            self.is_over = True

    def fit(gang, epochs, budget):
        job = Job()
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                if gang.step / 2 >= budget:
                    job.stop()
                    break
            if job.is_over:
                break

    dl.train(lambda gang: fit(gang, 2, 4.0), dl.range(120), workers=2, name="method")
    with pytest.raises(dl.ResumeError, match=r"job\.is_over"):
        dl.train(lambda gang: fit(gang, 5, 11.0), dl.range(120), workers=2, name="method", resume=True)


def test_a_target_that_still_holds_is_not_refused():
    train("loss <= limit", 1 / 16, 2, "holds")
    assert train("loss <= limit", 1 / 16, 5, "holds", resume=True).steps <= 9


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="it looks like a flag that a step has set")
def test_a_bool_that_the_steps_assign_is_no_stop_flag():
    def fit(gang, epochs, limit):
        loss, is_warm = 1.0, False
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                if gang.step >= limit:
                    return gang.step
                loss *= 8 / len(batch["id"])
                is_warm = gang.step >= 7
            if is_warm and loss < 0.1:
                break
        return gang.step

    dl.train(lambda gang: fit(gang, 4, 9), dl.range(60), workers=1, name="warm")
    assert dl.train(
        lambda gang: fit(gang, 5, 99), dl.range(60), workers=1, name="warm", resume=True
    ).values == [12]


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="nothing shows that the test is the same")
def test_a_flag_of_an_epochs_last_batch_keeps_its_result_under_the_same_limit():
    first = train("len(seen) >= limit", 12.0, 2, "same")
    assert train("len(seen) >= limit", 12.0, 5, "same", resume=True).values == first.values


@pytest.mark.parametrize(
    "kind",
    [
        int,
        pytest.param(
            float, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no limit is seen")
        ),
    ],
)
def test_a_flag_that_a_step_set_before_the_break_is_named(kind):
    def fit(gang, epochs, limit):
        total, is_done = 0, False
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                if gang.step >= limit:
                    break
                total += len(batch["id"])
                if gang.step + 1 >= limit:
                    is_done = True
            if is_done:
                break

    options = {"workers": 1, "name": f"sticky {kind.__name__}"}
    dl.train(lambda gang: fit(gang, 5, kind(8)), dl.range(60), **options)
    with pytest.raises(dl.ResumeError, match=r"fit\.is_done"):
        dl.train(lambda gang: fit(gang, 6, kind(27)), dl.range(60), resume=True, **options)
        raise AssertionError("it was not named")
