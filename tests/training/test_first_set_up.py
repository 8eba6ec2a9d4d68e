"""What set-up puts into tracked objects only when the run is new is there in every generation."""

import types

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options)


class Scaler:
    def __init__(self):
        self.mean = 0.0

    def state_dict(self):
        return {"mean": self.mean}

    def load_state_dict(self, state):
        self.mean = state["mean"]


def fills(gang, is_new=lambda gang: gang.step == 0, epochs=2, rate=1.0, at_step=lambda gang: None):
    stats = {"mean": 0.0, "rate": 0.0, "to do": True, "inner": types.SimpleNamespace(scale=1.0)}
    gang.track(stats=stats, codes=(codes := {}), edges=(edges := []), scaler=(scaler := Scaler()))
    if is_new(gang):
        stats.update(mean=2.5, bins=np.arange(3.0))
        del stats["to do"]
        stats["inner"].scale = scaler.mean = 4.0
        codes.update({code: -code for code in range(300)})
        edges += [1, 2]
    stats["rate"], stats["last"] = rate, "always"
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(10):
            at_step(gang)
        edges.append(stats["mean"])
    return repr(stats), sum(codes.values()), edges, scaler.mean


@pytest.mark.parametrize("read", ["step", "generation"])
def test_it_comes_back_after_each_restart(read):
    def is_new(gang):
        return getattr(gang, read) == 0

    def at_step(gang):
        if gang.step == 4 * (gang.generation + 1) < 12:
            first = types.SimpleNamespace(generation=0, step=gang.step, rank=gang.rank, size=gang.size)
            crash_once_saved(first, read, gang.step)

    restarted = train(lambda gang: fills(gang, is_new, at_step=at_step), read)
    assert (restarted.generations, restarted.values) == (3, train(fills).values)
    assert dl.load_checkpoint(read).state["stats"]["mean"] == 2.5


@pytest.mark.parametrize("workers", [2, 3])
def test_a_resume_keeps_it_and_follows_an_edit_beside_it(workers, capfd):
    train(lambda gang: fills(gang, epochs=1), name := f"resumed by {workers}")
    resumed = train(lambda gang: fills(gang, rate=0.5), name, workers, resume=True)
    assert resumed.values == train(lambda gang: fills(gang, rate=0.5), workers=workers).values
    assert "which set-up did not assign again" in capfd.readouterr().err


def test_an_optimiser_that_only_a_new_run_loads_goes_on_with_the_models_parameters():
    torch = pytest.importorskip("torch")

    def fit(gang, name):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.Dropout(0.5), torch.nn.Linear(2, 1))
        optimiser = torch.optim.SGD(model.parameters(), lr=1.0, momentum=0.9)
        gang.track(model=model, optimiser=optimiser)
        if gang.step == 0:
            earlier = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5)
            optimiser.load_state_dict(earlier.state_dict())
            model.eval()
        model[0].register_forward_hook(lambda layer, inputs, output: 2 * output)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if name:
                    crash_once_saved(gang, name, 4)
                optimiser.zero_grad()
                model(torch.ones(1, 1)).square().sum().backward()
                optimiser.step()
        return [each.tolist() for each in model.parameters()]

    restarted = train(lambda gang: fit(gang, "loaded"), "loaded", 1)
    assert (restarted.generations, restarted.values) == (
        2,
        train(lambda gang: fit(gang, None), workers=1).values,
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="to assign the placeholder again leaves no trace"
)
def test_an_edit_below_track_may_give_a_value_its_placeholder_again():
    def fit(gang, epochs, is_on):
        gang.track(options=(options := {"is on": False}))
        options["is on"] = is_on
        print("from step", gang.step)
        for _ in gang.epochs(epochs):
            used = options["is on"]
        return used

    train(lambda gang: fit(gang, 1, True), "placeholder")
    assert not train(lambda gang: fit(gang, 2, False), "placeholder", resume=True).values[0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="set-up shows no sign that it knows its generation"
)
def test_it_comes_back_if_set_up_tells_a_new_run_by_a_file(tmp_path):
    def fit(gang):
        gang.track(stats=(stats := {"mean": 0.0}))
        if not (tmp_path / "begun").exists():
            (tmp_path / "begun").touch()
            stats["mean"] = 2.5
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "file", 4)
        return stats["mean"]

    assert train(fit, "file", 1).values == [2.5]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="to assign the placeholder again leaves no trace"
)
def test_a_restart_may_give_a_value_its_placeholder_again():
    def fit(gang):
        gang.track(state=(state := {"left": 0}))
        state["left"] = max(0, 3 - gang.step)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "left", 4)
        return state["left"]

    assert train(fit, "left").values == [0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cache looks like any assignment")
def test_a_cache_that_only_a_new_run_filled_follows_an_edit():
    def fit(gang, epochs, rate):
        gang.track(state=(state := {"rate": rate}))
        if gang.step == 0:
            state.setdefault("half", rate / 2)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                used = state.setdefault("half", rate / 2)
        return used

    train(lambda gang: fit(gang, 1, 2.0), "cache")
    assert train(lambda gang: fit(gang, 2, 20.0), "cache", resume=True).values == [10, 10]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like what only a new run assigns")
def test_ranks_that_join_a_single_one_take_nothing_that_set_up_gives_only_to_rank_0():
    def fit(gang, epochs):
        gang.track(state=(state := {"log": ""}))
        print("from step", gang.step)
        if gang.rank == 0:
            state["log"] = "log.txt"
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                pass
        return state["log"]

    train(lambda gang: fit(gang, 1), "joined", 1)
    assert train(lambda gang: fit(gang, 2), "joined", 2, resume=True).values == ["log.txt", ""]
