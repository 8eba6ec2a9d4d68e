"""A member's process dies, and the gang starts again from its checkpoint."""

import os
import random
from types import SimpleNamespace

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import began_at, crash_once_saved, order_sensitive

pytestmark = pytest.mark.usefixtures("connected")


@pytest.mark.parametrize("step", [3, 10, 14, 30])
def test_every_kind_of_state_returns_at_its_point_in_the_loop(step):
    """An epoch has 10 steps, so two of the checkpoints are of an epoch's last."""

    def make(name, crash_at):
        def fit(gang):
            weights, rng = np.zeros(4), np.random.default_rng(gang.rank)
            totals, history = {"rows": 0}, []
            gang.track(weights=weights, rng=rng, totals=totals, history=history)
            offset = np.random.random()  # Set-up code draws the same in every generation.
            for epoch in gang.epochs(3):
                assert len(history) == epoch.index
                totals["rows"] = 0
                weights *= 0.5
                for batch in epoch.batches(5):
                    crash_once_saved(gang, name, crash_at)
                    noise = [batch["id"].sum(), rng.random(), random.random(), np.random.normal() + offset]
                    weights += gang.all_reduce(np.array(noise))
                    totals["rows"] += len(batch["id"])
                crash_once_saved(gang, name, crash_at)
                history.append((totals["rows"], random.random()))
            return began_at(gang), weights.tolist(), history

        return fit

    clean, crashed = (
        dl.train(make(name, at), dl.range(100), workers=2, name=name, checkpoint_every=step)
        for name, at in [(f"clean-{step}", None), (f"crashed-{step}", step)]
    )
    assert (crashed.generations, crashed.steps) == (2, 30)
    assert [value[0] for value in crashed.values] == [step, step]
    assert [value[1:] for value in crashed.values] == [value[1:] for value in clean.values]


def test_the_default_interval_saves_along_the_way():
    def fit(gang):
        count = np.zeros(1)
        gang.track(count=count)
        for epoch in gang.epochs(10**9):
            for _ in epoch.batches(1):
                count += 1
                if gang.generation:
                    return began_at(gang), count[0]
                if gang.rank == 0 and gang.step % 100 == 99 and is_saved():
                    os._exit(1)

    def is_saved():
        try:
            return dl.load_checkpoint("paced").step > 0
        except dl.ResumeError:
            return False

    first, count = dl.train(fit, dl.range(1000), workers=2, name="paced").values[0]
    assert first == count - 1 > 0


def test_state_that_one_rank_alone_tracks_is_saved():
    def fit(gang):
        steps = []
        if gang.rank == 0:
            gang.track(steps=steps)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "lopsided", 4)
                steps.append(gang.step)
        return steps

    result = dl.train(fit, dl.range(60), workers=2, name="lopsided", checkpoint_every=4)
    assert result.values == [[0, 1, 2, 3, 4, 5]] * 2
    assert dl.load_checkpoint("lopsided").state == {"steps": [0, 1, 2, 3, 4, 5]}


def test_a_tracked_name_follows_a_global_and_a_nested_attribute():
    def fit(gang):
        global rebound_global
        rebound_global, trainer = np.zeros(1), {"models": [SimpleNamespace(w=np.zeros(1))]}
        gang.track(outer=rebound_global, w=(first := trainer["models"][0].w))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                rebound_global, trainer["models"][0].w = rebound_global + 1, trainer["models"][0].w + 2
                crash_once_saved(gang, "rebinds far away", 8)
        return first

    dl.train(fit, dl.range(100), workers=2, name="rebinds far away", checkpoint_every=2)
    assert dl.load_checkpoint("rebinds far away").state == {"outer": [10], "w": [20]}


@pytest.mark.parametrize("both", [False, True])
def test_a_tracked_name_is_refused_if_its_two_holders_part(both):
    def fit(gang):
        w = best = np.zeros(1)
        gang.track(weights=w)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                best, w = (w + 0 if both else best), w + 1
        return best

    with pytest.raises(dl.GangFailedError, match=r"tracked 'weights' was held by '(w|best)' and '(w|best)'"):
        dl.train(fit, dl.range(20), workers=1)


@pytest.mark.parametrize("first_changes", [False, True])
def test_a_tracked_name_is_refused_if_two_namesakes_part(first_changes):
    def fit(gang):
        other = {"w": (w := np.zeros(1))}
        gang.track(w=w)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                other["w"] = other["w"] + 2
                w += first_changes

    with pytest.raises(dl.GangFailedError, match=r"tracked 'w' was held by 'w' and 'other\.w'"):
        dl.train(fit, dl.range(20), workers=1)


@pytest.mark.parametrize("agree", [False, True])
def test_two_namesakes_that_are_both_rebound_must_hold_one_object(agree):
    def fit(gang):
        state = {"w": (w := np.zeros(1))}
        gang.track(w=w)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                state["w"] = state["w"] + 1
                w = state["w"] if agree else state["w"].copy()

    if agree:
        dl.train(fit, dl.range(20), workers=1, name="both rebound")
        assert dl.load_checkpoint("both rebound").state == {"w": [4]}
    else:
        with pytest.raises(dl.GangFailedError, match="which now hold different objects"):
            dl.train(fit, dl.range(20), workers=1)


def test_a_namesakes_copy_does_not_stand_for_a_dict_that_still_changes():
    def fit(gang):
        best = {"state": (state := {"steps": 0})}
        gang.track(state=state)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                best["state"] = dict(state)
                state["steps"] += 1

    with pytest.raises(dl.GangFailedError, match="which now hold different objects"):
        dl.train(fit, dl.range(20), workers=1)


def test_a_tracked_name_follows_its_holder_and_not_a_variable_that_passed_over_it():
    def fit(gang):
        layers = [np.zeros(1), np.zeros(1)]
        for index, layer in enumerate(layers):
            gang.track(**{f"layer{index}": layer})
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                layers[0] = layers[0] + 1
                for layer in layers:
                    layer += 1

    dl.train(fit, dl.range(20), workers=1, name="passed over")
    assert dl.load_checkpoint("passed over").state == {"layer0": [8], "layer1": [4]}


@pytest.mark.parametrize("tracks", [(), ("constant",), ("w",), ("w", "count")])
def test_a_rebound_model_comes_back_whatever_is_tracked(tracks):
    name = f"rebinds {tracks}"

    def fit(gang):
        w = np.zeros(1)
        constant, count = np.ones(1), np.zeros(1)
        names = ("w", "constant", "count")
        gang.track(
            **{name: each for name, each in zip(names, (w, constant, count), strict=True) if name in tracks}
        )
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                w = w + 1
                count += 1
                crash_once_saved(gang, name, 8)
        return began_at(gang), w[0]

    result = dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=2)
    assert (result.values, result.generations) == ([(8, 10)] * 2, 2)
    expected = {"w": [10], "constant": [1], "count": [10]}
    assert dl.load_checkpoint(name).state == {name: expected[name] for name in tracks}
    assert dl.train(fit, dl.range(100), workers=2, name=name, resume=True).values == result.values


@pytest.mark.parametrize("limit", [0, 2])
def test_restarts_are_bounded(limit, tmp_path):
    def fit(gang):
        if gang.rank == 1:
            (tmp_path / str(gang.generation)).touch()
            os._exit(7)
        gang.barrier()

    with pytest.raises(dl.GangFailedError, match=f"max_restarts={limit}.*rank 1"):
        dl.train(fit, workers=2, max_restarts=limit)
    assert len(list(tmp_path.iterdir())) == limit + 1


def test_a_new_checkpoint_renews_the_restarts():
    def crash_often(gang):
        if gang.rank == 1 and gang.step == 6 * (gang.generation + 1):
            os._exit(1)

    options = {"data": dl.range(400), "workers": 2, "checkpoint_every": 2, "max_restarts": 1}
    crashed = dl.train(order_sensitive(1, at_step=crash_often), **options)
    assert crashed.generations == 4
    assert crashed.values == dl.train(order_sensitive(1), **options).values
