"""Set-up may wind a PyTorch scheduler on to `gang.step`. A resume takes that for no edit."""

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
        scheduler = kinds.ExponentialLR(optimiser, 0.97, last_epoch=gang.step - 1)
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


@pytest.mark.parametrize("kind", ["cosine", "below track", "sequence", "given its count"])
def test_a_restart_and_two_resumes_give_the_rates_of_one_run(kind):
    train(kind, 2, name=kind)
    train(kind, 3, limit=15, name=kind, resume=True)
    assert train(kind, 4, name=kind, resume=True) == train(kind, 4)


@pytest.mark.parametrize("limit", [9, 99])
def test_a_new_length_is_still_followed(limit):
    train("cosine", 2, length=12, limit=limit, name=f"longer {limit}")
    resumed = train("cosine", 4, length=24, limit=999, name=f"longer {limit}", resume=True)
    assert resumed[12:] == train("cosine", 4, length=24)[12:]
