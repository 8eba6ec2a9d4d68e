"""Set-up may wind a PyTorch scheduler on to `gang.step`. A resume takes that for no edit."""

from types import SimpleNamespace

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")
torch = pytest.importorskip("torch")


def rates(gang, kind, epochs, length=50, limit=99, name=None):
    kinds = torch.optim.lr_scheduler
    optimiser = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=0.05)
    if kind == "given its count":
        optimiser.param_groups[0]["initial_lr"] = 0.05
        scheduler = kinds.LinearLR(optimiser, 1.0, 0.0, length, last_epoch=gang.step - 1)
    elif kind == "factor":
        scheduler = kinds.MultiplicativeLR(optimiser, lambda _: 1 - 1 / length)
    elif kind == "one cycle":
        scheduler = kinds.OneCycleLR(optimiser, 0.1, length + 1, cycle_momentum=False)
    elif kind == "restarts":
        scheduler = kinds.CosineAnnealingWarmRestarts(optimiser, length // 4, 2)
    elif kind == "sequence":
        parts = [kinds.LinearLR(optimiser, total_iters=3), kinds.ExponentialLR(optimiser, 0.97)]
        scheduler = kinds.SequentialLR(optimiser, parts, [3])
    else:
        scheduler = kinds.CosineAnnealingLR(optimiser, length)
    if kind == "below track":
        gang.track(optimiser=optimiser, scheduler=scheduler)
    for _ in range(gang.step * (kind != "given its count")):
        scheduler.step()
    seen = []
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(10):
            if gang.step >= limit:
                return None
            if name:
                crash_once_saved(gang, name, 4)
            seen.append(optimiser.param_groups[0]["lr"])
            optimiser.step()
            scheduler.step()
    return seen


def train(*arguments, name=None, resume=False, **keywords):
    def fit(gang):
        return rates(gang, *arguments, **keywords, name=None if resume else name)

    return dl.train(fit, dl.range(60), workers=1, name=name, resume=resume, checkpoint_every=4).values[0]


@pytest.mark.parametrize("kind", ["cosine", "factor", "below track", "sequence", "given its count"])
def test_a_restart_and_two_resumes_give_the_rates_of_one_run(kind):
    train(kind, 2, name=kind)
    train(kind, 3, limit=15, name=kind, resume=True)
    assert train(kind, 4, name=kind, resume=True) == train(kind, 4)


@pytest.mark.parametrize("kind", ["cosine", "factor"])
def test_a_new_length_is_refused_if_set_up_winds_it_on(kind):
    train(kind, 2, length=12, name=f"longer {kind}")
    with pytest.raises(dl.ResumeError, match="the constants of the scheduler"):
        train(kind, 4, length=24, name=f"longer {kind}", resume=True)


def longer_and_given_its_count(name):
    train("given its count", 2, length=16, name=name)
    return train("given its count", 4, length=24, name=name, resume=True)


def test_a_new_length_does_not_bring_back_the_first_rate_of_one_that_is_given_its_count():
    seen = longer_and_given_its_count("no jump")
    assert seen[12] < seen[11]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyTorch does not wind the rate for last_epoch")
def test_a_new_length_is_followed_by_one_that_is_given_its_count():
    assert longer_and_given_its_count("given")[12:] == train("given its count", 4, length=24)[12:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its saved state stays")
@pytest.mark.parametrize("kind", ["one cycle", "restarts"])
def test_a_new_length_is_followed_by_a_cycle_that_set_up_winds_on(kind):
    train(kind, 2, length=12, name=kind)
    assert train(kind, 4, length=24, name=kind, resume=True)[12:] == train(kind, 4, length=24)[12:]


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="all of what its function reads is compared")
def test_more_epochs_are_no_edit_of_a_function_that_reads_another_setting_beside_them():
    def fit(gang, epochs):
        settings = SimpleNamespace(epochs=epochs, factor=0.5)
        optimiser = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0)
        scheduler = torch.optim.lr_scheduler.MultiplicativeLR(optimiser, lambda _: settings.factor)
        for _ in range(gang.step):
            scheduler.step()
        for epoch in gang.epochs(settings.epochs):
            for _ in epoch.batches(10):
                optimiser.step(), scheduler.step()
        return optimiser.param_groups[0]["lr"]

    options = {"data": dl.range(20), "workers": 1, "name": "beside"}
    dl.train(lambda gang: fit(gang, 1), **options)
    assert dl.train(lambda gang: fit(gang, 2), **options, resume=True).values == [0.5**4]
