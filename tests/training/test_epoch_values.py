"""After a resize, what a generated epoch computes above its batch loop is right."""

import os
import random
from textwrap import indent

import pytest

from tests.training.test_resizing import stop_once_saved, stopped, train

pytestmark = pytest.mark.usefixtures("connected")
# In seeds 23 and 47, a smaller size and a later step cancel.
SEEDS = sorted({*range(int(os.environ.get("EPOCH_VALUE_SEEDS", "12"))), 23, 47})

# Each expression comes with its right value. `w` and `trainer.steps` count the steps, as `gang.step` does.
SIZES = [
    ("gang.size", "gang.size"),
    ("6 / world", "6 / gang.size"),
    ("WORKERS", "gang.size"),
    ("settings['workers']", "gang.size"),
    ("trainer.world", "gang.size"),
    ("int(gang.all_reduce(np.ones(1))[0])", "gang.size"),
    ("len(gang.all_gather(0))", "gang.size"),
    ("len(batches)", "len(batches)"),
    ("decay * gang.size", "0.5 ** (epoch.index + 1) * gang.size"),
]
STATES = [(each, "first_step") for each in ("gang.step", "int(w[0])", "trainer.steps", "steps_so_far()")]
# How a value is stored, and read again.
PLACES = [
    ("{name} = {value}", "{name}"),
    ("{name} = {{'a': [{value}], 'b': 1}}", "{name}['a'][0]"),
    ("{name} = ({value}, 1)", "{name}[0]"),
    ("{name} = np.full(2, {value})", "{name}[1]"),
    ("{name} = SimpleNamespace(x={value})", "{name}.x"),
    ("trainer.{name} = {value}", "trainer.{name}"),
    ("for group in trainer.groups:\n    group['{name}'] = {value}", "trainer.groups[0]['{name}']"),
]
PROGRAM = """
import numpy as np
from types import SimpleNamespace

def fit(gang):
    w = np.zeros(1); world = gang.size; decay = 1.0
    settings = dict(workers=gang.size)
    trainer = SimpleNamespace(world=gang.size, steps=0, groups=[dict()])
    gang.track(w=w)
    def steps_so_far():
        return int(w[0])
    wrong = set()
    for epoch in gang.epochs(2):
        decay *= 0.5
        batches = epoch.batches(50)
        first_step = gang.step
{above}
        for batch in batches:
            pause(gang)
            w += gang.all_reduce(np.ones(1), op="max")
            trainer.steps += 1
{checks}
    return wrong
"""


def program(seed):
    rng, above, checks = random.Random(seed), [], []
    values = rng.sample(SIZES, 3) + rng.sample(STATES, 2)
    rng.shuffle(values)
    if seed % 2:
        values.append([f"{a} + {b}" for a, b in zip(rng.choice(SIZES), rng.choice(STATES), strict=True)])
    for index, (value, right) in enumerate(values):
        (store, read), name = rng.choice(PLACES), f"value{index}"
        above.append(store.format(name=name, value=value))
        checks.append(f"if {read.format(name=name)} != {right}: wrong.add({name!r})")
    source = PROGRAM.format(
        above=indent("\n".join(above), " " * 8), checks=indent("\n".join(checks), " " * 12)
    )
    return source


def load(source, name, workers, stop):
    namespace = {"__name__": "generated", "WORKERS": workers}
    namespace["pause"] = lambda gang: stop_once_saved(gang, name, stop)
    exec(source, namespace)
    return namespace["fit"]


@pytest.mark.parametrize("seed", SEEDS)
def test_each_value_is_right(seed):
    source, name = program(seed), f"values-{seed}"
    print(source)
    before, after = random.Random(seed).choice([(2, 3), (2, 1), (1, 2)])
    stopped(load(source, name, before, random.Random(-seed).choice([2, 3, 6, 7])), name, before)
    own = "trainer", "decay", "fit.settings"
    assert train(load(source, name, after, None), name, after, resume=True, own=own).values == [set()] * after


def test_an_optimisers_rate_takes_the_new_size_through_two_resizes_in_one_epoch():
    torch = pytest.importorskip("torch")

    def make(stop):
        def fit(gang):
            model = torch.nn.Linear(1, 1)
            optimiser = torch.optim.Adam(model.parameters())
            gang.track(model=model, optimiser=optimiser)
            for epoch in gang.epochs(1):
                model.train()
                anchor = model.weight.detach().clone()
                for group in optimiser.param_groups:
                    group["lr"] = 0.125 * gang.size
                for _ in epoch.batches(10):
                    stop_once_saved(gang, "rate", stop)
                    optimiser.zero_grad()
                    model.weight.sum().backward()
                    optimiser.step()
            return optimiser.param_groups[0]["lr"], (anchor - model.weight).item()

        return fit

    stopped(make(2), "rate", 2)
    stopped(make(4), "rate", 1, resume=True)
    result = train(make(None), "rate", 3, resume=True)
    assert result.values[0] == pytest.approx((0.375, 0.125 * (2 * 2 + 2 * 1 + (result.steps - 4) * 3)))
