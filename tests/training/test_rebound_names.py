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


def set_up(gang):
    best = np.zeros(1)
    gang.track(best=best)
    return best


def steps(gang, epochs, fault):
    """Yields 1 in one step before the fault, and 0 in all others."""
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            yield int(gang.step == 1)


def tracked_by_the_helper_that_made_it(gang, epochs, fault):
    best = start = set_up(gang)
    for epoch in gang.epochs(epochs):
        before = best
        for _ in epoch.batches(20):
            fault()
            best = best + (gang.step == 1) + start
        assert before == (gang.step > 6)


def from_a_helper_under_another_name(gang, epochs, fault):
    weights = set_up(gang)
    for step in steps(gang, epochs, fault):
        weights = weights + step


def from_a_helper_and_only_assigned(gang, epochs, fault):
    best = set_up(gang)
    for step in steps(gang, epochs, fault):
        if step:
            best = np.ones(1)  # noqa: F841


def in_a_dict_that_is_replaced(gang, epochs, fault):
    params = {"best": np.zeros(1)}
    gang.track(best=params["best"])
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            params = {"best": params["best"] + (gang.step == 1)}


def in_a_list_that_is_replaced(gang, epochs, fault):
    layers = [np.ones(1), np.zeros(1)]
    gang.track(best=layers[1])
    for step in steps(gang, epochs, fault):
        layers = [each + step for each in layers]


@pytest.mark.parametrize("way", ["plain", "restart", "resume"])
@pytest.mark.parametrize(
    "loop",
    [
        tracked_by_the_helper_that_made_it,
        from_a_helper_under_another_name,
        from_a_helper_and_only_assigned,
        in_a_dict_that_is_replaced,
        in_a_list_that_is_replaced,
    ],
)
def test_it_follows_a_holder_that_came_after_it_was_tracked(loop, way):
    test_it_keeps_its_last_object(loop, way)


def with_an_alias(gang, epochs, fault):
    weights = other = set_up(gang)
    for step in steps(gang, epochs, fault):
        weights[:] += step
        other = other + 5


def with_an_entry_of_its_name(gang, epochs, fault):
    best = set_up(gang)
    kept = {"best": best}
    for step in steps(gang, epochs, fault):
        best += step
        kept["best"] = best + 5


def with_its_name_as_scratch(gang, epochs, fault):
    best = set_up(gang)
    model = SimpleNamespace(weights=best)
    for step in steps(gang, epochs, fault):
        model.weights += step
        best = model.weights + 5


def with_an_alias_of_its_dict(gang, epochs, fault):
    params = other = {"best": np.zeros(1)}
    gang.track(best=params["best"])
    for step in steps(gang, epochs, fault):
        params["best"] += step
        other = {"best": other["best"] + 5}


@pytest.mark.parametrize("way", ["plain", "restart"])
@pytest.mark.parametrize(
    "loop", [with_an_alias, with_an_entry_of_its_name, with_its_name_as_scratch, with_an_alias_of_its_dict]
)
def test_it_follows_no_alias_of_what_changes_in_place(loop, way):
    test_it_keeps_its_last_object(loop, way)


def from_a_helper_under_two_other_names(gang, epochs, fault):
    weights = start = set_up(gang)
    for step in steps(gang, epochs, fault):
        weights = weights + step + start


def from_a_helper_and_assigned_above_the_loop(gang, epochs, fault):
    best = set_up(gang) * 2
    for step in steps(gang, epochs, fault):
        best = best + step


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no variable is known to be the heir")
@pytest.mark.parametrize(
    "loop", [from_a_helper_under_two_other_names, from_a_helper_and_assigned_above_the_loop]
)
def test_it_follows_a_later_holder_that_has_a_rival_or_a_new_object(loop):
    test_it_keeps_its_last_object(loop, "plain")
