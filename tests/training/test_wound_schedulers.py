"""Set-up may wind a PyTorch scheduler on to `gang.step`. It goes on as it was made for step 0."""

from functools import partial

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved, naming_edits

pytestmark = pytest.mark.usefixtures("connected")
torch = pytest.importorskip("torch")


def rates(gang, kind, epochs, length=50, limit=None, name=None):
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
    for epoch in gang.epochs(epochs, max_steps=limit):
        for _ in epoch.batches(10):
            if name:
                crash_once_saved(gang, name, 4)
            seen.append(optimiser.param_groups[0]["lr"])
            optimiser.step()
            scheduler.step()
    return seen


def train(*arguments, name=None, resume=False, changed=(), **keywords):
    def fit(gang):
        return rates(gang, *arguments, **keywords, name=name)

    options = {"name": name, "resume": resume, "changed": [*changed, "keywords"], "checkpoint_every": 4}
    return dl.train(fit, dl.range(60), workers=1, **options).values[0]


KINDS = ["cosine", "factor", "below track", "sequence", "given its count", "one cycle", "restarts"]
AS_AT_FIRST = ["not scheduler", "not optimiser"]


@pytest.mark.parametrize("kind", KINDS)
def test_a_restart_and_two_resumes_give_the_rates_of_one_run(kind):
    train(kind, 2, name=kind)
    train(kind, 3, limit=15, name=kind, resume=True, changed=AS_AT_FIRST)
    assert train(kind, 4, name=kind, resume=True, changed=AS_AT_FIRST) == train(kind, 4)


@pytest.mark.parametrize("kind", ["cosine", "factor", "given its count", "one cycle", "restarts"])
def test_a_new_length_is_refused_if_set_up_winds_it_on(kind):
    train(kind, 2, length=12, name=(name := f"longer {kind}"))
    with pytest.raises(dl.ResumeError, match="set-up winds it on"):
        naming_edits(partial(train, kind, 4, length=24, name=name, resume=True))


@pytest.mark.parametrize("edit", [{"length": 40}, {"rate": 0.01}, {"rate": 0.05}], ids=str)
def test_a_rate_that_is_a_tensor_follows_an_edit(edit):
    def fit(gang, limit, length=20, rate=0.1):
        optimiser = torch.optim.Adam([torch.zeros(1, requires_grad=True)], lr := torch.tensor(rate))
        scheduler, seen = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, length), []
        if edit == {"rate": 0.05}:
            gang.track(optimiser=optimiser, scheduler=scheduler)
        lr = lr if "length" in edit else 0  # An edit of a variable that the loop changes is refused.
        for epoch in gang.epochs(2, max_steps=limit):
            for _ in epoch.batches(10):
                seen.append((float(lr), float(optimiser.param_groups[0]["lr"])))
                optimiser.step()
                scheduler.step()
        return seen[13:]

    train = partial(dl.train, data=dl.range(100), workers=1)
    train(partial(fit, limit=13), name=str(edit))
    resumed = naming_edits(partial(train, partial(fit, limit=20, **edit), name=str(edit), resume=True))
    assert resumed.values == train(partial(fit, limit=20, **edit)).values
