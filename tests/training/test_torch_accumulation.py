"""Each batch has its right weight however the loop adds up gradients, or the averaging is refused."""

import contextlib
import importlib.util
from functools import partial

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch"),
    pytest.mark.usefixtures("connected"),
]
WAYS = "backward", "grad", "func", "vmap", "batched", "running mean", "summed losses"


@pytest.fixture(autouse=True)
def preloaded():
    importlib.import_module("torch._dynamo")  # Members then start with it imported.


def run(fit, rows=21, **options):
    return dl.train(fit, dl.range(rows), **{"workers": 2, "shuffle": False} | options)


def gap(gang, weighted=True):
    """For each way, how far the mean of an epoch's gradients is from one process's."""
    import torch

    from drumline.torch import average_gradients

    models = {way: torch.nn.ParameterList([torch.ones(3)]) for way in WAYS}
    totals, wanted, count = dict.fromkeys(WAYS, 0), 0, 0
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4):
            x = (torch.from_numpy(batch["id"].astype("float32"))[:, None] * torch.arange(1, 4)).sin()
            wanted, count = wanted + torch.cat(gang.all_gather(x)).mean(0), count + 1
            x = x * gang.batch_weight if weighted else x
            for way, [w] in models.items():
                grad, eye = partial(torch.autograd.grad, x @ w, w), torch.eye(len(x))
                if way == "backward":
                    (x @ w).mean().backward()
                elif way == "summed losses":
                    totals[way] += (x @ w).mean()
                elif way == "func":
                    totals[way] += torch.func.grad(lambda w, x: (x @ w).mean())(w.detach(), x)
                elif way in ("vmap", "batched"):
                    [each] = torch.vmap(grad)(eye) if way == "vmap" else grad(eye, is_grads_batched=True)
                    totals[way] += each.mean(0)
                elif way == "running mean":
                    totals[way] += (grad(eye.mean(0))[0] - totals[way]) / count
                else:
                    totals[way] += grad(eye.mean(0))[0]
    totals.pop("summed losses").backward()
    for way, model in models.items():
        total = totals[way] if model[0].grad is None else model[0].grad
        model[0].grad = total if way == "running mean" else total / count
        average_gradients(gang, model, weighted=weighted)
    return {way: (model[0].grad - wanted / count).abs().max().item() for way, model in models.items()}


def test_any_way_of_adding_up_weighted_losses_gives_one_processs_gradient():
    assert run(gap).values[0] == pytest.approx(dict.fromkeys(WAYS, 0), abs=1e-6)


def test_only_one_worker_may_accumulate_without_weights():
    assert max(run(partial(gap, weighted=False), workers=1).values[0].values()) < 1e-6
    with pytest.raises(ValueError, match=r"several batches.*gang\.batch_weight.*weighted=True"):
        run(partial(gap, weighted=False), rows=24)


def two_paces(gang, is_weighted=True, name=None):
    import torch

    from drumline.torch import average_gradients

    slow, quick, wanted, gaps = torch.nn.Linear(1, 1, bias=False), torch.nn.Linear(1, 1), 0, []
    for epoch in gang.epochs(4):
        for batch in epoch.batches(4):
            if name:
                crash_once_saved(gang, name, 4)
            ids = torch.from_numpy(batch["id"].astype("float32"))[:, None].square()
            wanted += (mean := torch.cat(gang.all_gather(ids)).mean().item())
            quick(ids).mean().backward()
            average_gradients(gang, torch.nn.ModuleList([quick]))
            gaps.append(quick.weight.grad.item() / mean - 1)
            quick.zero_grad()
            (slow(ids).mean() * (gang.batch_weight if is_weighted else 1)).backward()
            if gang.step % 5 == 4:
                average_gradients(gang, slow, weighted=is_weighted)
                gaps.append(slow.weight.grad.item() / wanted - 1)
                wanted, slow.weight.grad = 0, None
    return gaps


def test_two_modules_at_two_paces_keep_their_weights_and_bits_through_a_restart():
    result = run(partial(two_paces, name="paces"), name="paces", checkpoint_every=4)
    assert result.generations == 2 and result.values == run(two_paces).values
    assert max(map(abs, result.values[0])) < 1e-5


def test_the_slower_of_two_modules_is_refused_without_weights_even_just_after_a_restart():
    with pytest.raises(ValueError, match="several batches"):
        run(partial(two_paces, is_weighted=False, name="slower"), name="slower", checkpoint_every=4)


def rewrapped(gang):
    import torch

    from drumline.torch import average_gradients

    layer, gaps = torch.nn.Linear(1, 1), []
    for epoch in gang.epochs(2):
        model = torch.nn.Sequential(layer, torch.nn.Identity())
        for batch in epoch.batches(4):
            ids = torch.from_numpy(batch["id"].astype("float32"))[:, None]
            model.zero_grad()
            model(ids).mean().backward()
            average_gradients(gang, model)
            gaps.append(layer.weight.grad.item() - torch.cat(gang.all_gather(ids)).mean().item())
    return gaps


def test_a_new_container_may_add_layers_that_have_no_parameters():
    assert run(rewrapped).values[0] == pytest.approx([0] * 6, abs=1e-5)


def every_other(gang, way, scale=lambda gang: gang.batch_weight, skips_empty=False, began_in=None):
    """Its gradient is NaN for a batch without rows."""
    import torch

    import drumline.torch as dt

    gang.adapter.tracker.began_in = began_in or gang.adapter.tracker.began_in
    wrapped = model = torch.nn.Linear(1, 1, bias=False)
    if way.startswith("ddp"):
        dt.init_process_group(gang)
        wrapped = torch.nn.parallel.DistributedDataParallel(model)
    if way == "ddp by rows":
        wrapped.register_comm_hook(gang, dt.weigh_by_rows)
    wanted = 0
    for epoch in gang.epochs(2):
        for batch in epoch.batches(1):
            ids, is_due = torch.from_numpy(batch["id"].astype("float32")), gang.step % 2 == 1
            wanted += torch.cat(gang.all_gather(ids)).mean().item()
            with contextlib.nullcontext() if is_due or wrapped is model else wrapped.no_sync():
                if len(ids) or not skips_empty:
                    (wrapped(torch.ones(1)).sum() * ids.mean() * scale(gang)).backward()
            if is_due and wrapped is model:
                dt.average_gradients(gang, model, weighted=way == "weighted")
    return model.weight.grad.item() / wanted


def test_a_batch_without_rows_is_skipped_or_its_nan_is_refused():
    assert run(partial(every_other, way="weighted", skips_empty=True), 5).values[0] == pytest.approx(1)
    for way in "weighted", "ddp":
        with pytest.raises(ValueError, match="NaN after a batch in which this rank had no rows"):
            run(partial(every_other, way=way), 5)


def test_weighted_is_refused_if_the_loop_has_never_read_a_weight():
    with pytest.raises(ValueError, match=r"has not read.*weight=1"):
        run(partial(every_other, way="weighted", scale=lambda _: 1), 8)


def test_ddps_hook_refuses_an_accumulation():
    with pytest.raises(Exception, match=r"several batches.*leave out weigh_by_rows"):
        run(partial(every_other, way="ddp by rows", scale=lambda _: 1), 8)


@pytest.mark.parametrize("way", ["by rows", "weighted"])
def test_an_accumulation_that_an_earlier_release_began_is_refused(way):
    scale = {} if way == "weighted" else {"scale": lambda _: 1}
    with pytest.raises(dl.ResumeError, match="init_from"):
        run(partial(every_other, way=way, began_in=6, **scale), 8)


def test_rows_never_count_twice_and_a_weight_is_checked():
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        model = torch.nn.Linear(1, 1)
        with pytest.raises(RuntimeError, match="none is in hand"):
            gang.batch_weight  # noqa: B018
        for epoch in gang.epochs(1):
            for _ in epoch.batches(4):
                for bad in {"weight": -1}, {"weight": torch.nan}, {"weight": 1, "weighted": True}:
                    with pytest.raises(ValueError, match="weight"):
                        average_gradients(gang, model, **bad)
                (model(torch.ones(1)) * gang.batch_weight).backward()
                average_gradients(gang, model)

    with pytest.raises(ValueError, match="count twice"):
        run(fit)


def test_a_loss_that_is_a_mean_by_class_weights():
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        model, gaps = torch.nn.Linear(1, 3), []
        classes = torch.tensor([0.001, 0.05, 0])  # The gang's sum is below 1, and at times a rank's is 0.

        def loss(ids):
            return torch.nn.functional.cross_entropy(model(ids[:, None].sin()), ids**2 // 3 % 3, classes)

        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                model.zero_grad()
                loss(ids := torch.from_numpy(batch["id"].astype(int))).backward()
                average_gradients(gang, model, weight=classes[ids**2 // 3 % 3].sum())
                [wanted] = torch.autograd.grad(loss(torch.cat(gang.all_gather(ids))), model.bias)
                gaps.append((model.bias.grad - wanted).abs().max().item())
        return gaps

    assert all(each < 1e-6 for each in run(fit, workers=3).values[0])


def with_lightning(gang, way, began_in=None):
    import lightning
    import torch

    from drumline.lightning import Trainer

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight, self.wanted = torch.nn.Parameter(torch.zeros(())), 0
            self.automatic_optimization = way == "automatic"

        def training_step(self, batch, number):
            self.wanted -= torch.cat(gang.all_gather(ids := batch["id"].float())).mean().item() / 4
            if way == "automatic":
                return self.weight * ids.mean()
            is_due, optimiser = number % 4 == 3 or self.trainer.is_last_batch, self.optimizers()
            with optimiser.toggle_model(sync_grad=is_due):
                if is_due or way == "manual":
                    self.manual_backward(self.weight * ids.mean() / 4)
            if is_due:
                optimiser.step()
                optimiser.zero_grad()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1)

    gang.adapter.tracker.began_in = began_in or gang.adapter.tracker.began_in
    batches = 4 if way == "automatic" else 1
    Trainer(gang, 1, max_epochs=2, accumulate_grad_batches=batches).fit(module := Module())
    return module.weight.item() / module.wanted


@pytest.mark.parametrize("way", ["automatic", "manual"])
def test_lightning_accumulates_past_an_empty_batch(way):
    pytest.importorskip("drumline.lightning")
    assert run(partial(with_lightning, way=way), 13).values[0] == pytest.approx(1, 1e-5)


def with_two_optimisers(gang, name):
    """The second one's pass in an epoch's last batch is averaged by itself, and is NaN on rank 1."""
    import lightning
    import torch

    from drumline.lightning import Trainer

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weights, self.wanted = torch.nn.ParameterList([*torch.zeros(2, 1)]), 0
            self.automatic_optimization = False

        def training_step(self, batch, number):
            crash_once_saved(gang, name, 2)
            self.wanted -= torch.cat(gang.all_gather(ids := batch["id"].float().square())).mean().item()
            is_due = number % 4 == 3 or self.trainer.is_last_batch
            for optimiser, weight in zip(self.optimizers(), self.weights, strict=True):
                with optimiser.toggle_model(sync_grad=is_due):
                    self.manual_backward(weight[0] * ids.mean())
                    if is_due:
                        optimiser.step()
                        optimiser.zero_grad()

        def configure_optimizers(self):
            return [torch.optim.SGD([each], 1) for each in self.weights]

    Trainer(gang, 1, max_epochs=2, ddp={"find_unused_parameters": True}).fit(module := Module())
    return [each.item() / module.wanted for each in module.weights]


def test_lightning_accumulates_for_two_optimisers_past_a_restart_and_an_empty_batch():
    pytest.importorskip("drumline.lightning")
    result = run(partial(with_two_optimisers, name="two"), 13, name="two", checkpoint_every=2)
    assert result.generations == 2 and result.values[0] == pytest.approx([1, 1], 1e-5)


def test_lightning_refuses_a_batch_without_a_pass_and_an_earlier_releases_accumulation():
    pytest.importorskip("drumline.lightning")
    with pytest.raises(ValueError, match="Call manual_backward in every batch"):
        run(partial(with_lightning, way="with gaps"), 13)
    with pytest.raises(dl.ResumeError, match="init_from"):
        run(partial(with_lightning, way="automatic", began_in=6), 13)
