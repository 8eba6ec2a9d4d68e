"""Under Lightning and DDP's hook, a mean by class weights or tokens gives one process's gradient."""

import importlib
from functools import partial

import pytest

import drumline as dl

torch = pytest.importorskip("torch")
losses = importlib.import_module("drumline.torch.losses")
cross_entropy, mse_loss = torch.nn.functional.cross_entropy, torch.nn.functional.mse_loss
CLASSES = torch.tensor([1.0, 5, 20])
BARE = "ddp", "plain"  # Without Lightning.


def each_row(x, y):
    return cross_entropy(x, y, reduction="none")


def tokens(y):
    return y.masked_fill(y == 0, -100)


KNOWN = {
    "rows": lambda x, y, w: cross_entropy(x, y),
    "rows by hand": lambda x, y, w: each_row(x, y).sum() / len(y),
    "rows and a penalty": lambda x, y, w: cross_entropy(x, y) + mse_loss(x, 0 * x) + w.square().sum() / 2,
    "a loop over rows": lambda x, y, w: torch.stack([*map(cross_entropy, x, y)]).mean(),
    "class weights": lambda x, y, w: cross_entropy(x, y, CLASSES) / 4,
    "smoothed": lambda x, y, w: cross_entropy(x, y, CLASSES, label_smoothing=0.1),
    "ignored tokens": lambda x, y, w: cross_entropy(x, tokens(y)),
    "sequences": lambda x, y, w: cross_entropy(x[..., None], tokens(y)[:, None]),
    "a mask": lambda x, y, w: -(each_row(x, y) * (y > 0)).sum() / (y > 0).sum(),
    "a selection": lambda x, y, w: mse_loss(x[y > 0], 0 * x[y > 0].detach()),
    "rows by a reciprocal": lambda x, y, w: 1 / len(y) * each_row(x, y).sum(),
    "rows within a sum": lambda x, y, w: (w * y.float().mean()).sum(),
    "two means": lambda x, y, w: (each_row(x, y) * CLASSES[y]).mean() / CLASSES[y].mean(),
    "two heads": lambda x, y, w: torch.stack([cross_entropy(each, y, CLASSES) for each in (x, -x)]).sum(),
    "a term that is off": lambda x, y, w: cross_entropy(x, y, CLASSES) + 0 * x.mean(),
    "rows, averaged again": lambda x, y, w: cross_entropy(x, y).mean(),
    "rows, then columns": lambda x, y, w: x.square().mean(0).mean(),
    "rows, then weighted columns": lambda x, y, w: (x.square().mean(0) * CLASSES).sum() / 3,
    "columns, then rows": lambda x, y, w: x.square().mean(-1).mean(),
    "squeezed rows": lambda x, y, w: x[:, 0].squeeze().square().mean(),
    "smoothed, averaged again": lambda x, y, w: cross_entropy(x, tokens(y), label_smoothing=0.1).mean(),
    "a mask, divided first": lambda x, y, w: (each_row(x, y) * (y > 0) / (y > 0).sum()).sum(),
}
UNSEEN = {
    "weights that add up to one": lambda x, y, w: (each_row(x, y) * (CLASSES[y] / CLASSES[y].sum())).sum(),
    "a clamped count": lambda x, y, w: (each_row(x, y) * (y > 0)).sum() / (y > 0).sum().clamp(min=1),
    "columns of two means": lambda x, y, w: (x.square().mean(0) + x.abs().mean(0)).mean(),
}
UNCLEAR = {
    "different things": lambda x, y, w: cross_entropy(x, y, CLASSES) + x.square().mean(),
    "a number of its own": lambda x, y, w: 1 / CLASSES[y].sum() * (each_row(x, y) * CLASSES[y]).sum(),
    "compiled or custom code": lambda x, y, w: torch.compile(cross_entropy, backend="aot_eager")(x, y),
}


def loss_of(way, ids, w):
    return way((ids[:, None] * w).sin(), ids**2 // 3 % 3, w)


def judged(way, shares):
    """The ranks' weights and gradients."""
    w, ranks, gradients = torch.tensor([0.1, 0.2, 0.4], requires_grad=True), [], []
    for ids in shares:
        losses.read([loss := loss_of(way, ids, w)])
        ranks.append((len(ids), losses._Pass.terms))
        gradients += torch.autograd.grad(loss, w)
    return losses.weights_of(ranks), gradients


def error_of(way, sizes):
    ids = torch.arange(sum(sizes))
    weights, gradients = judged(way, ids.split(sizes))
    mean = sum(weight * each for weight, each in zip(weights, gradients, strict=True) if weight) / len(ids)
    return (mean - judged(way, [ids])[1][0]).abs().max()


@pytest.mark.parametrize("way", KNOWN)
@pytest.mark.parametrize("sizes", [[4, 4, 4], [2, 4, 3], [5, 1], [1, 1, 1, 1]])
def test_the_ranks_weights_give_one_processs_gradient(way, sizes):
    assert error_of(KNOWN[way], sizes) < 1e-5
    assert judged(KNOWN[way], torch.arange(sum(sizes)).split(sizes))[0] == sizes or "rows" not in way


@pytest.mark.xfail(strict=True, reason="the graph does not show these divisors")
@pytest.mark.parametrize("way", UNSEEN)
def test_a_divisor_that_the_graph_does_not_show_counts(way):
    assert error_of(UNSEEN[way], [2, 4, 3]) < 1e-5


def test_a_loss_of_zero_in_place_of_an_empty_masks_mean_is_refused():
    def way(x, y, _):
        return cross_entropy(x, tokens(y)) if y.any() else 0 * x.sum()

    with pytest.raises(ValueError, match="mean_by"):
        judged(way, torch.arange(6).split([2, 4]))


@pytest.mark.parametrize("way", UNCLEAR)
def test_a_loss_without_one_divisor_is_refused(way):
    with pytest.raises(ValueError, match=rf"{way}.*mean_by"):
        judged(UNCLEAR[way], torch.arange(8).split(4))


def test_a_mean_by_rows_may_have_a_factor_of_its_ranks_own_as_in_mixup():
    assert judged(lambda x, y, w: y.sum() * cross_entropy(x, y), torch.arange(7).split(4))[0] == [4, 3]


def stated(gang, x, y, w):
    by = partial(dl.torch.mean_by, gang) if gang else lambda mean, _: mean
    masked = by((each_row(x, y) * (y > 0)).sum() / (y > 0).sum(), (y > 0).sum())
    return by(cross_entropy(x, y, CLASSES), CLASSES[y].sum()) + masked + x.square().mean()


def gap(gang, trainer, way, began_in=None):
    """How far the sum of the gradients is from one process's. Some batches have no rows or no tokens."""
    gang.adapter.tracker.began_in = began_in or gang.adapter.tracker.began_in
    own, whole = (
        (partial(stated, gang), partial(stated, None)) if way == "stated" else [(KNOWN | UNCLEAR)[way]] * 2
    )
    base = torch.nn.Module if trainer in BARE else importlib.import_module("lightning").LightningModule

    class Module(base):
        def __init__(self):
            super().__init__()
            self.w, self.wanted = torch.nn.Parameter(torch.tensor([0.1, 0.2, 0.4])), 0

        def forward(self, batch):
            ids, w = torch.as_tensor(batch["id"]).long(), self.w.detach().requires_grad_()
            self.wanted += torch.autograd.grad(loss_of(whole, torch.cat(gang.all_gather(ids)), w), w)[0]
            return loss_of(own, ids, self.w)

        training_step = forward

        def on_before_optimizer_step(self, _):
            sums.append(self.w.grad * self.trainer.accumulate_grad_batches)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0)

    module, sums = Module(), []
    if trainer == "plain":
        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                module.zero_grad()
                module(batch).backward()
                dl.torch.average_gradients(gang, module)
                sums.append(module.w.grad.clone())
    elif trainer == "ddp":
        dl.torch.init_process_group(gang)
        wrapped = torch.nn.parallel.DistributedDataParallel(module, find_unused_parameters=True)
        wrapped.register_comm_hook(gang, dl.torch.weigh_by_rows)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                module.zero_grad()
                wrapped(batch).backward()
                sums.append(module.w.grad.clone())
    else:
        batches = 1 + (trainer == "accumulating")
        dl.lightning.Trainer(gang, 2, max_epochs=1, accumulate_grad_batches=batches).fit(module)
    return (sum(sums) - module.wanted).abs().max().item()


def run(trainer, way, **options):
    importlib.import_module("torch._dynamo")  # Members then start with it imported.
    if trainer not in BARE:
        pytest.importorskip("drumline.lightning")
    return dl.train(partial(gap, trainer=trainer, way=way, **options), dl.range(13), workers=3, shuffle=False)


@pytest.mark.parametrize("trainer", ["ddp", "lightning", "accumulating"])
@pytest.mark.parametrize("way", ["class weights", "a mask", "stated"])
def test_a_gang_takes_one_processs_steps(connected, trainer, way):
    assert run(trainer, way).values[0] < 1e-4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts rows unless it is given `weight`")
def test_average_gradients_counts_class_weights(connected):
    assert run("plain", "class weights").values[0] < 1e-4


def test_an_unclear_loss_is_refused_unless_an_earlier_release_began_its_run(connected):
    with pytest.raises(Exception, match=r"different things.*mean_by"):
        run("lightning", "different things")
    assert run("ddp", "class weights", began_in=6).values[0] > 0.01
