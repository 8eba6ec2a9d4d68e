"""A tracked name stands for the same object after a restart or a resume as in a run without."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def set_to_none(gang, epochs, fault):
    best = np.zeros(1)
    gang.track(best=best)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step == 1:
                best = np.ones(1)
            if gang.step == 5:
                best = None


def deleted(gang, epochs, fault):
    best = np.zeros(1)
    gang.track(best=best)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step == 1:
                best = np.ones(1)
            if gang.step == 5:
                del best


def read_as_none(gang, epochs, fault):
    best = np.zeros(1)
    gang.track(best=best)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            assert (best is None) == (gang.step > 5)
            if gang.step in (1, 5):
                best = np.ones(1) if gang.step == 1 else None


def attribute_set_to_none(gang, epochs, fault):
    kept = SimpleNamespace(best=np.zeros(1))
    gang.track(best=kept.best)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step in (1, 5):
                kept.best = np.ones(1) if gang.step == 1 else None


def given_its_first_object_again(gang, epochs, fault):
    best = first = np.zeros(1)
    gang.track(best=best)
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step in (1, 6):
                best = np.full(1, 5.0) if gang.step == 1 else first
            first += gang.step == 15


def read_by_a_closure(gang, epochs, fault):
    best = np.zeros(1)
    gang.track(best=best)

    def check():
        assert isinstance(best, str) == (gang.step > 5)

    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault(), check()
            if gang.step in (1, 5):
                best = np.ones(1) if gang.step == 1 else "sent"


def tracked_in_the_loop_and_let_go(gang, epochs, fault):
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step == 0:
                best = np.zeros(1)
                gang.track(best=best)
            if gang.step in (5, 15):
                best = None if gang.step == 5 else np.ones(1)


def tracked_in_the_loop(gang, epochs, fault):
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            if gang.step == 0:
                best = np.zeros(1)
                gang.track(best=best)
            if gang.step == 15:
                best = np.ones(1)


LOOPS = (
    set_to_none,
    deleted,
    read_as_none,
    read_by_a_closure,
    attribute_set_to_none,
    given_its_first_object_again,
    tracked_in_the_loop,
)


@pytest.mark.parametrize("way", ["plain", "restart", "resume"])
@pytest.mark.parametrize("loop", LOOPS)
def test_it_keeps_its_last_object(loop, way):
    name = f"{loop.__name__}-{way}"

    def fit(gang, epochs):
        loop(gang, epochs, lambda: way == "restart" and crash_once_saved(gang, name, 8))

    train = partial(dl.train, data=dl.range(120), workers=1, name=name, checkpoint_every=4)
    if way == "resume":
        train(partial(fit, epochs=2))
    assert train(partial(fit, epochs=3), resume=way == "resume").generations == 1 + (way == "restart")
    assert dl.load_checkpoint(name).state["best"].tolist() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore finds its holders by what they hold")
@pytest.mark.parametrize("way", ["restart", "resume"])
def test_so_does_one_that_was_tracked_in_the_loop_and_had_no_holder_at_the_checkpoint(way):
    test_it_keeps_its_last_object(tracked_in_the_loop_and_let_go, way)


def tracked_by_the_helper_that_made_it(gang, epochs, fault):
    def set_up():
        best = np.zeros(1)
        gang.track(best=best)
        return best

    best = set_up()
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            best = best + (gang.step == 1)


def in_a_dict_that_is_replaced(gang, epochs, fault):
    params = {"best": np.zeros(1)}
    gang.track(best=params["best"])
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            params = {"best": params["best"] + (gang.step == 1)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `track` looks for a name's holders")
@pytest.mark.parametrize("loop", [tracked_by_the_helper_that_made_it, in_a_dict_that_is_replaced])
def test_it_follows_a_holder_that_came_after_it_was_tracked(loop):
    test_it_keeps_its_last_object(loop, "plain")
