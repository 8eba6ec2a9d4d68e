"""A rank counts by what is stated, or else by its rows. A loss that shows another divisor is refused."""

import importlib
import inspect
from functools import partial
from unittest import mock

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

torch = pytest.importorskip("torch")
losses = importlib.import_module("drumline.torch.losses")
cross_entropy, mse_loss = torch.nn.functional.cross_entropy, torch.nn.functional.mse_loss
CLASSES = torch.tensor([1.0, 5, 20])
BARE = "ddp", "plain", "given"  # Without Lightning.


def each_row(x, y):
    return cross_entropy(x, y, reduction="none")


def tokens(y):
    return y.masked_fill(y == 0, -100)


BY_ROWS = {
    "rows": lambda x, y, w: cross_entropy(x, y),
    "by hand": lambda x, y, w: each_row(x, y).sum() / len(y),
    "a penalty": lambda x, y, w: cross_entropy(x, y) + mse_loss(x, 0 * x) + w.square().mean() / 2,
    "a loop over rows": lambda x, y, w: torch.stack([*map(cross_entropy, x, y)]).mean(),
    "a reciprocal": lambda x, y, w: 1 / len(y) * each_row(x, y).sum(),
    "within a sum": lambda x, y, w: (w * y.float().mean()).sum(),
    "averaged again": lambda x, y, w: cross_entropy(x, y).mean(),
    "then columns": lambda x, y, w: x.square().mean(0).mean(),
    "columns first": lambda x, y, w: x.square().mean(-1).mean(),
    "a formula between two means": lambda x, y, w: (x.square().mean(0) + x.abs().mean(0)).mean(),
    "weighted rows": lambda x, y, w: (each_row(x, y) * CLASSES[y]).mean(),
    "a divisor in each row": lambda x, y, w: (each_row(x, y) / (1 + y)).mean(),
    "equal class weights": lambda x, y, w: cross_entropy(x, y, torch.full((3,), 2.0)),
    "mixup": lambda x, y, w: y.sum() * cross_entropy(x, y),
    "a term on one rank": lambda x, y, w: cross_entropy(x, y) + (w.mean() if y.sum() == 1 else 0),
    "compiled rows": lambda x, y, w: torch.compile(each_row, backend="aot_eager")(x, y).mean(),
    "one padding in each row": lambda x, y, w: cross_entropy(
        torch.stack([x, x], 2), torch.stack([y, 0 * y - 100], 1)
    ),
    "in parts": lambda x, y, w: sum(
        cross_entropy(*each) * len(each[1]) / len(y) for each in zip(x.split(3), y.split(3), strict=True)
    ),
}
BY_OTHERS = {
    "class weights": lambda x, y, w: cross_entropy(x, y, CLASSES) / 4,
    "no rare class yet": lambda x, y, w: cross_entropy(x, 0 * y, CLASSES),
    "smoothed": lambda x, y, w: cross_entropy(x, y, CLASSES, label_smoothing=0.1),
    "ignored tokens": lambda x, y, w: cross_entropy(x, tokens(y)).mean(),
    "sequences": lambda x, y, w: cross_entropy(x[..., None], tokens(y)[:, None]),
    "a mask": lambda x, y, w: -(each_row(x, y) * (y > 0)).sum() / (y > 0).sum(),
    "a clamped count": lambda x, y, w: (each_row(x, y) * (y > 0)).sum() / (y > 0).sum().clamp(min=1),
    "a plain number": lambda x, y, w: (each_row(x, y) * (y > 0)).sum() / int((y > 0).sum()),
    "divided first": lambda x, y, w: (each_row(x, y) * (y > 0) / (y > 0).sum()).sum(),
    "a selection": lambda x, y, w: mse_loss(x[y > 0], 0 * x[y > 0].detach()),
    "a second term": lambda x, y, w: cross_entropy(x, y) + x[y > 0].square().mean(),
    "two means": lambda x, y, w: (each_row(x, y) * CLASSES[y]).mean() / CLASSES[y].mean(),
    "two heads": lambda x, y, w: torch.stack([cross_entropy(each, y, CLASSES) for each in (x, -x)]).sum(),
    "compiled": lambda x, y, w: torch.compile(cross_entropy, backend="aot_eager")(x, y, CLASSES),
}
HIDDEN = {
    "scaled beforehand": lambda x, y, w: (each_row(x, y) * (CLASSES[y] / CLASSES[y].sum())).sum(),
    "a reciprocal": lambda x, y, w: (each_row(x, y) * (y > 0)).sum() * (1 / (y > 0).sum()),
}


def loss_of(way, ids, w):
    return way((ids[:, None] * w).sin(), ids**2 // 3 % 3, w)


def compare(way, sizes):
    w, shares = torch.tensor([0.1, 0.2, 0.4], requires_grad=True), torch.arange(sum(sizes)).split(sizes)
    losses.compare([(len(ids), [*losses.divisors_of(loss_of(way, ids, w)).elements()]) for ids in shares])


@pytest.mark.parametrize("way", BY_ROWS)
@pytest.mark.parametrize("sizes", [[4, 4, 4], [2, 4, 3], [1, 1, 1, 1]])
def test_a_mean_by_rows_is_not_refused(way, sizes):
    assert compare(BY_ROWS[way], sizes) is None


@pytest.mark.parametrize("way", BY_OTHERS)
def test_a_mean_by_something_else_is_refused(way):
    with pytest.raises(ValueError, match=r"divides by.*mean_by\(gang, loss, "):
        compare(BY_OTHERS[way], [4, 4, 4])


def test_ignored_tokens_are_refused_between_ranks_with_other_rows():
    with pytest.raises(ValueError, match=r"divides by 25% of its targets on one rank, and by 66.6+7% of"):
        compare(BY_OTHERS["ignored tokens"], [4, 3])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="other rows excuse another divisor")
def test_so_is_a_mask():
    with pytest.raises(ValueError, match="mean_by"):
        compare(BY_OTHERS["a mask"], [4, 3])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the graph does not show these divisors")
@pytest.mark.parametrize("way", HIDDEN)
def test_so_is_one_whose_divisor_is_hidden(way):
    with pytest.raises(ValueError, match="mean_by"):
        compare(HIDDEN[way], [4, 4, 4])


def test_a_checkpointed_block_does_not_run_again_for_the_check():
    from torch.utils.checkpoint import checkpoint

    calls = []

    def block(x, y):
        calls.append(len(y))
        return cross_entropy(x, y) / y.sum()

    compare(lambda x, y, _: checkpoint(block, x, y, use_reentrant=False), [4])
    assert calls == [4]


def stated(gang, x, y, w):
    by = partial(dl.torch.mean_by, gang) if gang else lambda mean, _: mean
    masked = by((each_row(x, y) * (y > 0)).sum() / (y > 0).sum(), (y > 0).sum())
    return by(cross_entropy(x, y, CLASSES), CLASSES[y].sum()) + masked + x.square().mean()


def gap(gang, trainer, way, began_in=None):
    """How far the sum of the gradients is from one process's. Some batches have no rows or no tokens."""
    gang.adapter.tracker.began_in = began_in or gang.adapter.tracker.began_in
    own = whole = (BY_ROWS | BY_OTHERS).get(way)
    if way == "stated":
        own, whole = partial(stated, gang), partial(stated, None)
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
    if trainer in ("plain", "given"):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                module.zero_grad()
                module(batch).backward()
                total = CLASSES[torch.as_tensor(batch["id"]).long() ** 2 // 3 % 3].sum()
                dl.torch.average_gradients(gang, module, weight=total if trainer == "given" else None)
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


TRAINERS = "plain", "ddp", "lightning", "accumulating"


@pytest.mark.parametrize("trainer", TRAINERS)
@pytest.mark.parametrize("way", ["a formula between two means", "stated"])
def test_a_gang_takes_one_processs_steps(connected, trainer, way):
    assert run(trainer, way).values[0] < 1e-4


@pytest.mark.parametrize("trainer", TRAINERS)
def test_every_trainer_refuses_a_mean_that_is_not_stated(connected, trainer):
    with pytest.raises(Exception, match=r"divides by \d on one rank of 2 rows.*mean_by"):
        run(trainer, "a mask")


def test_so_does_a_loop_whose_first_averaging_comes_late(connected):
    def fit(gang):
        model = torch.nn.Linear(1, 3)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(1):
                y = torch.as_tensor(batch["id"]).long() % 3
                (cross_entropy(model(y[:, None].float()), y, CLASSES) * gang.batch_weight).backward()
                if gang.step == 11:
                    dl.torch.average_gradients(gang, model, weighted=True)

    with pytest.raises(Exception, match=r"class weights.*mean_by"):
        dl.train(fit, dl.range(24), workers=2)


def pad_late(gang, way, then=lambda gang: None):
    """Only one batch of one rank has an ignored token. Where batches add up, its step has no averaging."""

    class Module(
        importlib.import_module("lightning").LightningModule if way in LIGHTNING else torch.nn.Module
    ):
        def __init__(self):
            super().__init__()
            self.table = torch.nn.Embedding(3, 3, sparse=way == "sparse")
            self.wide = torch.nn.Parameter(torch.zeros(2**19 if way == "large" else 1))

        def forward(self, batch):
            y = torch.as_tensor(batch["id"]).long() % 3
            scores = self.table(y.clone()) + self.wide.sum()
            if (gang.step, gang.rank) == (21, 1):
                y[0] = -100
            return cross_entropy(scores, y)

        training_step = forward

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    module = Module()
    if way in LIGHTNING:
        batches = 4 if way == "accumulating" else 1
        return dl.lightning.Trainer(gang, 2, max_epochs=1, accumulate_grad_batches=batches).fit(module)
    if way not in BY_HAND:
        dl.torch.init_process_group(gang)
        module = torch.nn.parallel.DistributedDataParallel(
            module, skip_all_reduce_unused_params=way == "skips"
        )
        if way != "no hook":
            module.register_comm_hook(gang, dl.torch.weigh_by_rows)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(2):
            then(gang)
            loss = module(batch) * (gang.batch_weight if way in ("weighted", "no hook") else 1)
            if way == "grad":
                module.wide.grad, module.table.weight.grad = torch.autograd.grad(loss, [*module.parameters()])
            else:
                loss.backward()
            if way in BY_HAND and (way != "weighted" or gang.step % 4 == 3):
                dl.torch.average_gradients(gang, module, weighted=way == "weighted")


BY_HAND, LIGHTNING = ("plain", "weighted", "grad"), ("lightning", "accumulating")
UNREAD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its divisors are not compared")


@pytest.mark.parametrize(
    "way",
    [
        *(*TRAINERS, "weighted", "large", "sparse", "skips", "no hook"),
        pytest.param("grad", marks=UNREAD),
    ],
)
def test_a_divisor_that_first_shows_late_is_refused(connected, way):
    importlib.import_module("torch._dynamo")
    if way in LIGHTNING:
        pytest.importorskip("drumline.lightning")
    with pytest.raises(Exception, match=r"divides by . on one rank of 2 rows.*mean_by"):
        dl.train(partial(pad_late, way=way), dl.range(120), workers=2)


UNSEEN_PROGRAM = """
import torch, drumline as dl

def fit(gang):
    model = torch.nn.Embedding(3, 3)

    def loss_of(batch):
        ids = torch.as_tensor(batch["id"]).long()
        return torch.nn.functional.cross_entropy(model(ids % 3), (ids % 3).masked_fill(ids == 0, -100))

    for epoch in gang.epochs(1):
        for batch in epoch.batches(2):
            {step}

dl.train(fit, dl.range({rows}), workers=2, shuffle=False)
"""
ADDS_UP = "(loss_of(batch) * gang.batch_weight).backward()"
AVERAGES = "dl.torch.average_gradients(gang, model, weighted=True)"


@pytest.mark.parametrize(
    ("step", "rows"),
    [
        pytest.param(f"dl.torch; {ADDS_UP}; {AVERAGES}", 8, id="read"),
        pytest.param(f"{ADDS_UP}; {AVERAGES}", 8, id="before the import", marks=UNREAD),
        pytest.param("dl.torch.shared_backward(gang, model, loss_of, batch)", 8, id="pieces"),
        pytest.param(
            f"dl.torch; {ADDS_UP}; gang.step == {losses.MOST_BATCHES} and {AVERAGES}",
            4 * (losses.MOST_BATCHES + 1),
            id="too long before the averaging",
            marks=UNREAD,
        ),
    ],
)
def test_a_divisor_that_only_the_first_batch_shows_is_refused(cluster, step, rows):
    """Its cluster is new, since members start with the modules that earlier gangs have imported."""
    ended = cluster.run(UNSEEN_PROGRAM.format(step=step, rows=rows), check=False)
    if not ended.returncode:
        pytest.fail("it counted by rows")
    assert "mean_by" in ended.stderr


@pytest.mark.parametrize("way", ["plain", "weighted", "ddp", "large", "sparse"])
def test_equal_divisors_need_no_exchange_of_their_own(connected, way):
    def fit(gang):
        with mock.patch.object(losses, "compare") as compared:
            pad_late(gang, way)
        return compared.call_count

    # Only in the first averaging. The run ends before its padding.
    assert dl.train(fit, dl.range(80), workers=2).values == [4 if way == "weighted" else 1] * 2


def test_a_restart_before_the_averaging_does_not_lose_it(connected):
    fit = partial(pad_late, way="weighted", then=partial(crash_once_saved, name="late", step=22))
    with pytest.raises(Exception, match="mean_by"):
        dl.train(fit, dl.range(120), workers=2, name="late", checkpoint_every=22)


LAZY_PROGRAM = """
import contextlib, os, time, torch, drumline as dl

def fit(gang):
    model = torch.nn.Linear(1, 1)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(2):
            crash_once_saved(gang, "lazy", step=10, at=14)
            model(torch.ones(len(batch["id"]), 1)).mean().backward()
            dl.torch.average_gradients(gang, model)
    return gang.generation

assert dl.train(fit, dl.range(76), workers=2, name="lazy", checkpoint_every=10).values == [1, 1]
"""


def test_a_repeated_step_has_the_same_sum_though_the_loop_names_the_adapter_after_backward(shared_cluster):
    program = shared_cluster.write(inspect.getsource(crash_once_saved) + LAZY_PROGRAM)
    assert "came out differently" not in shared_cluster.run(program).stderr


ONE_BATCHS = pytest.mark.xfail(strict=True, raises=dl.TaskError, reason="it is taken for one batch's loss")


@pytest.mark.parametrize("is_beside_another", [False, pytest.param(True, marks=ONE_BATCHS)])
def test_a_sum_of_losses_may_hold_a_batch_of_other_rows(connected, is_beside_another):
    def fit(gang):
        model, other, total = torch.nn.Linear(1, 1), torch.nn.Linear(1, 1), 0
        for epoch in gang.epochs(4):
            for batch in epoch.batches(4):
                if is_beside_another:
                    other(torch.ones(len(batch["id"]), 1)).mean().backward()
                    dl.torch.average_gradients(gang, other)
                total += model(torch.ones(len(batch["id"]), 1)).mean() * gang.batch_weight
                if gang.step % 2:
                    total.backward()
                    dl.torch.average_gradients(gang, model, weighted=True)
                    total = 0
        return gang.step

    assert dl.train(fit, dl.range(21), workers=2).values == [12, 12]


def test_a_weight_that_is_given_is_believed(connected):
    assert run("given", "class weights").values[0] < 1e-4


def test_a_run_that_an_earlier_release_began_goes_on_counting_rows(connected):
    assert run("ddp", "class weights", began_in=6).values[0] > 0.01
