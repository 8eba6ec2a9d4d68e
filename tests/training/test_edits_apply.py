"""An edit applies or is refused: in a warm start, in a resume, and with other workers."""

import copy
from functools import partial

import numpy as np
import pytest

import drumline as dl

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name=None, workers=1, **options):
    return dl.train(fit, dl.range(100), workers=workers, name=name, **options).values[0]


@pytest.mark.parametrize(
    ("rebind", "keys"),
    [
        (lambda model: torch.nn.Sequential(copy.deepcopy(model)), ["0.weight"]),
        (lambda model: torch.nn.Sequential(model, copy.deepcopy(model)), ["0.weight", "1.weight"]),
        (lambda model: torch.nn.Sequential(model), ["weight"]),
    ],
    ids=["replaced", "extended", "wrapped"],
)
def test_a_checkpoint_has_the_model_that_the_variable_holds(rebind, keys, request):
    def fit(gang):
        model = torch.nn.Linear(1, 1, bias=False)
        gang.track(model=model)
        for epoch in gang.epochs(3):
            model = rebind(model) if epoch.index == 1 else model
            for each in model.parameters():
                each.data.fill_(epoch.index)

    train(fit, request.node.name)
    assert dl.load_checkpoint(request.node.name).state["model"] == dict.fromkeys(keys, 2)


def with_buffer(number):
    (module := torch.nn.Linear(1, 1)).register_buffer("mean", torch.arange(3.0) * number)
    return module


CONSTANTS = {
    "an integer": lambda number: {"scale": number},
    "a text": lambda number: {"label": f"within {number} days"},
    "integers": lambda number: np.arange(3) * number,
    "a tensor": lambda number: torch.arange(3.0) * number,
    "a buffer": with_buffer,
    "a schedule": lambda number: torch.optim.lr_scheduler.StepLR(torch.optim.SGD([torch.ones(1)]), number),
}


@pytest.mark.parametrize("what", CONSTANTS)
def test_a_warm_start_replaces_no_constant(what):
    def fit(gang, number):
        gang.track(made=CONSTANTS[what](number))
        for _ in gang.epochs(1):
            pass

    train(partial(fit, number=10), what)
    train(partial(fit, number=10), init_from=what)
    with pytest.raises(dl.ResumeError, match=r"tracked made.*never changed"):
        train(partial(fit, number=20), init_from=what)


def test_a_warm_start_keeps_an_optimisers_settings_and_takes_its_moments():
    def fit(gang, **settings):
        gang.track(optimiser=(optimiser := torch.optim.AdamW([weight := torch.ones(1)], **settings)))
        for _ in gang.epochs(1):
            weight.grad = torch.ones(1)
            optimiser.step()
        return *map(optimiser.param_groups[0].get, settings), int(optimiser.state[weight]["step"])

    train(fit, "monday")
    assert train(partial(fit, weight_decay=0.5, betas=(0.5, 0.6)), init_from="monday") == (0.5, (0.5, 0.6), 2)


@pytest.mark.parametrize("stop", [5, 10])
def test_a_named_beta_applies_although_a_scheduler_sets_the_other(stop):
    def fit(gang, steps, beta):
        optimiser = torch.optim.Adam([torch.ones(1)], betas=(0.9, beta))
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimiser, 0.01, 100)
        for epoch in gang.epochs(2, max_steps=steps):
            for _ in epoch.batches(10):
                optimiser.step(), scheduler.step()
        return optimiser.param_groups[0]["betas"]

    train(partial(fit, steps=stop, beta=0.999), name := f"beta {stop}")
    edited = partial(fit, steps=15, beta=0.95)
    assert train(edited, name, resume=True, changed=["betas", "beta"]) == train(edited)


def test_a_named_edit_freezes_a_layer_that_has_been_trained():
    def fit(gang, epochs):
        gang.track(layer=(layer := torch.nn.Linear(1, 1).requires_grad_(epochs == 1)))
        for _ in gang.epochs(epochs):
            for each in layer.parameters():
                each.data += each.requires_grad
        return layer.bias.item()

    before = train(partial(fit, epochs=1), "frozen")
    assert train(partial(fit, epochs=2), "frozen", resume=True, changed=["requires_grad"]) == before


@pytest.mark.parametrize(("base", "workers", "decay"), [(1, 2, 1), (16, 1, 1), (1, 2, 0.5)])
def test_a_tables_rate_follows_an_edit_as_a_variable_does(base, workers, decay, request):
    def fit(gang, base, steps):
        table, rates = gang.table("t", rows=10, width=1, optimiser=dl.RowSGD(1.0), init=0), []
        for epoch in gang.epochs(1, max_steps=steps):
            table.rate = rate = base / gang.size
            for _ in epoch.batches(10):
                rates.append((table.rate, rate))
                table.rate, rate = table.rate * decay, rate * decay
        return rates

    train(partial(fit, base=16, steps=2), name := request.node.name, 2)
    rates = train(
        partial(fit, base=base, steps=4), name, workers, resume=True, changed=["base", "workers", "rates"]
    )
    assert rates[2] == (base / workers if decay == 1 else 2,) * 2


def test_other_workers_are_refused_until_each_ranks_own_sum_is_named():
    def fit(gang, epochs):
        total = 0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                total += int(batch["id"].sum())
        return total

    own = train(partial(fit, epochs=1), "sums", 2)
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'fit.total'\]"):
        train(partial(fit, epochs=2), "sums", resume=True, changed=["workers"])
    assert train(partial(fit, epochs=2), "sums", resume=True, changed=["workers", "total"]) == own + 4950


def test_a_schedule_of_steps_is_refused_other_rows_in_a_step_until_it_is_named():
    def fit(gang, epochs):
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(torch.optim.SGD([torch.ones(1)]), 10)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                scheduler.optimizer.step(), scheduler.step()
        return scheduler.last_epoch

    train(partial(fit, epochs=1), "cosine", 2)
    with pytest.raises(dl.ResumeError, match=r"had 20 rows, and now has 10.*'schedule'"):
        train(partial(fit, epochs=2), "cosine", resume=True, changed=["workers"])
    assert train(partial(fit, epochs=2), "cosine", resume=True, changed=["workers", "schedule"]) == 15


@pytest.mark.parametrize(
    ("kind", "option", "value"),
    [("RMSprop", "momentum", 0.9), ("RMSprop", "centered", True), ("AdamW", "amsgrad", True)],
)
def test_a_warm_start_may_turn_on_an_option_that_has_a_buffer(kind, option, value):
    def fit(gang, **options):
        model = torch.nn.Linear(1, 1)
        gang.track(optimiser=(optimiser := getattr(torch.optim, kind)(model.parameters(), **options)))
        for _ in gang.epochs(1):
            model(torch.ones(1)).backward()
            optimiser.step()
        return optimiser.param_groups[0][option], int(optimiser.state[model.bias]["step"])

    train(fit, f"without {option}")
    assert train(partial(fit, **{option: value}), init_from=f"without {option}") == (value, 2)
