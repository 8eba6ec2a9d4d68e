"""A tracked name stands for the same object after a restart or a resume as in a run without."""

import weakref
from functools import partial
from types import SimpleNamespace

import numpy as np
import polars as pl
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
            fault()
            best = best + (gang.step == 1)


def in_a_dict_that_is_replaced(gang, epochs, fault):
    params = {"best": np.zeros(1)}
    gang.track(best=params["best"])
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            params = {"best": params["best"] + (gang.step == 1)}


def steps(gang, epochs, fault):
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(20):
            fault()
            yield gang.step == 1


def in_a_tuple_that_is_replaced(gang, epochs, fault):
    params = np.zeros(1), np.zeros(1)
    gang.track(best=params[0])
    for gain in steps(gang, epochs, fault):
        params = params[0] + gain, params[1]


def far_down(gang, epochs, fault):
    tree = [[[[[[[np.zeros(1)]]]]]]]
    gang.track(best=tree[0][0][0][0][0][0][0])
    for gain in steps(gang, epochs, fault):
        tree = [[[[[[[tree[0][0][0][0][0][0][0] + gain]]]]]]]


def in_a_dict_that_is_only_assigned(gang, epochs, fault):
    kept = {"best": np.zeros(1)}
    gang.track(best=kept["best"])
    for gain in steps(gang, epochs, fault):
        if gain:
            kept = {"best": np.ones(1)}


def trained(gang, epochs, fault, weights, gain=1):
    for is_step in steps(gang, epochs, fault):
        weights = weights + gain * is_step
    return weights


def given_to_a_helper_that_has_the_loop(gang, epochs, fault):
    gang.track(best=(best := np.zeros(1)))
    best = trained(gang, epochs, fault, best)


def changed_after_that_helper(gang, epochs, fault):
    gang.track(best=(best := np.zeros(1)))
    best = trained(gang, epochs, fault, best, gain=4)
    best = best / 4


def passed_over_by_a_for_loop(gang, epochs, fault):
    layers = [SimpleNamespace(w=np.zeros(1)) for _ in range(2)]
    for layer in layers:
        layer.rate = 1 if layer is layers[1] else 5
    gang.track(best=layers[1].w)
    for gain in steps(gang, epochs, fault):
        for layer in reversed(layers):
            layer.w = layer.w + layer.rate * gain


def tracked_by_a_helper_in_the_loop(gang, epochs, fault):
    def made():
        gang.track(best=(first := np.zeros(1)))
        return first

    for _ in steps(gang, epochs, fault):
        best = made() if gang.step == 0 else best + (gang.step == 15)  # noqa: F821, F841


def assigned_by_a_closure(gang, epochs, fault):
    def stepper():
        def step(gain):
            nonlocal best
            best = best + gain

        gang.track(best=(best := np.zeros(1)))
        return step

    step = stepper()
    for gain in steps(gang, epochs, fault):
        step(gain)


def beside_a_namesake_that_is_not_used_again(gang, epochs, fault):
    model = SimpleNamespace(best=(best := np.zeros(1)))
    gang.track(best=best)
    for gain in steps(gang, epochs, fault):
        model.best = model.best + gain


def chosen_below_the_loop(gang, epochs, fault):
    other = SimpleNamespace(best=(best := np.zeros(1)))
    gang.track(best=best)
    for gain in steps(gang, epochs, fault):
        other.best += 2 * gain
    best = best / 2


@pytest.mark.parametrize("way", ["plain", "restart", "resume"])
@pytest.mark.parametrize(
    "loop",
    [
        *(tracked_by_the_helper_that_made_it, in_a_dict_that_is_replaced, in_a_tuple_that_is_replaced),
        *(far_down, in_a_dict_that_is_only_assigned, given_to_a_helper_that_has_the_loop),
        *(changed_after_that_helper, passed_over_by_a_for_loop, tracked_by_a_helper_in_the_loop),
        *(assigned_by_a_closure, chosen_below_the_loop, beside_a_namesake_that_is_not_used_again),
    ],
)
def test_it_follows_the_ways_to_its_object(loop, way):
    test_it_keeps_its_last_object(loop, way)


def test_following_a_name_keeps_none_of_its_old_holders_alive():
    class Holder:
        def __init__(self, weights):
            self.weights = weights

    def fit(gang):
        holder, freed = Holder(np.zeros(1)), []
        gang.track(weights=holder.weights)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                old, holder = weakref.ref(holder), Holder(holder.weights + gang.step % 2)
                freed.append(old() is None)
                del old
        return freed

    result = dl.train(fit, dl.range(8), workers=1, name="holders", checkpoint_every=100)
    assert all(result.values[0][1:])  # Set-up's own is kept.
    assert dl.load_checkpoint("holders").state == {"weights": [4]}


@pytest.mark.parametrize("every", [500, 5000])
def test_it_does_not_depend_on_when_checkpoints_are_taken(every):
    def fit(gang):
        gang.track(best=(best := np.zeros(1)))
        for epoch in gang.epochs(9):
            for _ in epoch.batches(1):
                if gang.step in (999, 1000):
                    best = np.ones(1) if gang.step == 999 else None  # noqa: F841

    dl.train(fit, dl.range(120), workers=1, name=f"every {every}", checkpoint_every=every)
    assert dl.load_checkpoint(f"every {every}").state == {"best": [1]}


def in_a_dict_made_for_track(gang):
    gang.track(model={"w": (w := np.zeros(1))})
    for _ in gang.epochs(2):
        w = w + 1


def in_a_dict_that_is_not_used_again(gang):
    state = {"w": (w := np.zeros(1))}
    gang.track(model=state)
    for _ in gang.epochs(2):
        w = w + 1


def made_a_series(gang):
    gang.track(w=(w := np.zeros(1)))
    for _ in gang.epochs(2):
        w = pl.Series(w) + 1


def behind_a_namesake_that_is_not_used_again(gang):
    model = SimpleNamespace(weights=(w := np.zeros(1)))
    gang.track(w=w)
    for _ in gang.epochs(2):
        model.weights = model.weights + 1


def given_to_a_helper_whose_result_goes_elsewhere(gang):
    gang.track(w=(w := np.zeros(1)))
    return trained(gang, 2, int, w)


def tracked_zeros(gang):
    gang.track(w=(w := np.zeros(1)))
    return w


def replaced_before_the_loop(gang):
    w = tracked_zeros(gang) + 1
    for _ in gang.epochs(2):
        w += 1


def replaced_without_a_loop(gang):
    w = tracked_zeros(gang)
    w = w + 1


def replaced_under_another_name(gang):
    weights = tracked_zeros(gang) + 1
    for _ in gang.epochs(2):
        weights += 1


def replaced_as_one_of_several_results(gang):
    def build():
        gang.track(model=(made := {"w": np.zeros(2)}))
        return made, len(made)

    weights, _ = build()
    weights = gang.broadcast({key: each + 1 for key, each in weights.items()})
    for _ in gang.epochs(2):
        weights["w"] += 1


def read_beside_a_helpers_result(gang):
    gang.track(w=(w := np.zeros(1)))
    return trained(gang, 2, int, w) - w


@pytest.mark.parametrize(
    "fit",
    [
        *(replaced_under_another_name, replaced_as_one_of_several_results, read_beside_a_helpers_result),
        *(in_a_dict_made_for_track, in_a_dict_that_is_not_used_again, made_a_series),
        *(replaced_before_the_loop, replaced_without_a_loop, behind_a_namesake_that_is_not_used_again),
        given_to_a_helper_whose_result_goes_elsewhere,
    ],
)
def test_a_name_that_would_stay_behind_is_refused(fit):
    with pytest.raises(dl.GangFailedError, match=r"not clear which object to save: tracked '(w|model)'"):
        dl.train(fit, dl.range(10), workers=1)


def tracked_ones(gang):
    gang.track(best=(ones := np.ones(1)))
    return ones


def a_constant_whose_result_is_dropped(gang, epochs, fault):
    tracked_ones(gang)
    return trained(gang, epochs, fault, np.zeros(1))


def a_constant_that_has_been_applied(gang, epochs, fault):
    return trained(gang, epochs, fault, np.zeros(5) - tracked_ones(gang))


def a_constant_that_is_not_returned(gang, epochs, fault):
    def centred(x):
        gang.track(best=(mean := np.ones(1)))
        return x - mean, mean.sum()

    return trained(gang, epochs, fault, centred(np.zeros(1))[0])


def trained_through_a_view(gang, epochs, fault):
    flat = tracked_ones(gang)[:]
    flat -= 1
    for gain in steps(gang, epochs, fault):
        flat += gain


def copied_back_from_a_helper(gang, epochs, fault):
    gang.track(best=(best := np.zeros(1)))
    best[:] = trained(gang, epochs, fault, best)


@pytest.mark.parametrize("way", ["plain", "restart"])
@pytest.mark.parametrize(
    "loop",
    [
        *(a_constant_whose_result_is_dropped, a_constant_that_has_been_applied, trained_through_a_view),
        *(a_constant_that_is_not_returned, copied_back_from_a_helper),
    ],
)
def test_one_that_only_looks_left_behind_is_saved(loop, way):
    test_it_keeps_its_last_object(loop, way)
