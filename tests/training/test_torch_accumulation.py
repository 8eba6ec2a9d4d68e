"""An uneven batch has its right weight however the loop accumulates gradients."""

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


@pytest.fixture(autouse=True)
def preloaded():
    importlib.import_module("torch._dynamo")  # Members then start with it imported.


def averaged(gang, way):
    """A model, what stands for it in the loop, and what the loop calls after its passes."""
    import torch

    import drumline.torch as dt

    model = torch.nn.Linear(1, 1, bias=False)
    if way == "average":
        return model, model, lambda: dt.average_gradients(gang, model)
    if not torch.distributed.is_initialized():
        dt.init_process_group(gang)
    wrapped = torch.nn.parallel.DistributedDataParallel(model)
    wrapped.register_comm_hook(gang, dt.weigh_by_rows)
    return model, wrapped, lambda: None


def at_two_paces(gang, way, is_slow_first, lost_at=None, epochs=4):
    import torch

    (slow, wrapped, average_slow), (quick, other, average_quick) = averaged(gang, way), averaged(gang, way)
    wanted, gaps = 0, []

    def step_quickly(ids):
        other(ids).mean().backward()
        average_quick()
        gaps.append(quick.weight.grad.item() / torch.cat(gang.all_gather(ids)).mean().item() - 1)
        quick.zero_grad()

    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(4):
            if lost_at:
                crash_once_saved(gang, f"paces-{way}", lost_at)
            ids, is_due = (
                torch.from_numpy(batch["id"].astype("float32"))[:, None].square(),
                gang.step % 5 == 4,
            )
            wanted += torch.cat(gang.all_gather(ids)).mean().item()
            if not is_slow_first:
                step_quickly(ids)
            with contextlib.nullcontext() if is_due or way == "average" else wrapped.no_sync():
                wrapped(ids).mean().backward()
            if is_due:
                average_slow()
                gaps.append(slow.weight.grad.item() / wanted - 1)
                wanted, slow.weight.grad = 0, None
            if is_slow_first:
                step_quickly(ids)
    return gaps


@pytest.mark.parametrize("is_slow_first", [False, True])
@pytest.mark.parametrize("way", ["average", "ddp"])
def test_two_paces_across_the_ends_of_epochs(way, is_slow_first):
    gaps = dl.train(lambda gang: at_two_paces(gang, way, is_slow_first), dl.range(21), workers=2).values[0]
    assert max(map(abs, gaps)) < 1e-5


@pytest.mark.parametrize("way", ["average", "ddp"])
def test_two_paces_keep_their_bits_through_a_restart(way):
    def run(name, lost_at):
        options = {"workers": 2, "checkpoint_every": 4, "name": name}
        return dl.train(lambda gang: at_two_paces(gang, way, False, lost_at), dl.range(21), **options)

    result = run(f"paces-{way}", 4)
    assert result.generations == 2 and result.values == run(None, None).values


def awkward(gang, way, case):
    """Two modules accumulate three batches, and the first is averaged before the second's last pass."""
    import torch

    modules, wanted, gaps = [averaged(gang, way), averaged(gang, way)], 0, []
    for epoch in gang.epochs(3):
        for batch in epoch.batches(1 if case == "empty" else 4):
            ids, is_due = torch.from_numpy(batch["id"].astype("float32"))[:, None] + 1, gang.step % 3 == 2
            is_bad = case == "dropped" and gang.step == 1
            wanted = 0 if is_bad else wanted + torch.cat(gang.all_gather(ids)).mean().item()
            for model, wrapped, average in modules:
                with contextlib.nullcontext() if is_due or way == "average" else wrapped.no_sync():
                    loss = wrapped(torch.ones(1)).sum() * ids.mean() * (torch.nan if is_bad else 1)
                    if case == "by hand":
                        [part], held = torch.autograd.grad(loss * 2, model.weight), model.weight.grad
                        model.weight.grad = part / 2 if held is None else held.add_(part / 2)
                    else:
                        loss.backward()
                if is_due:
                    average()
                    gaps.append(abs(model.weight.grad.item() / wanted - 1))
                if is_due or is_bad:
                    model.zero_grad(set_to_none=is_due)
            wanted *= not is_due
    return gaps


@pytest.mark.parametrize("case", ["plain", "empty", "dropped", "by hand"])
def test_awkward_accumulations(case):
    for way in ["average", "ddp"][: 1 if case == "by hand" else 2]:
        gaps = dl.train(lambda gang, way=way: awkward(gang, way, case), dl.range(13), workers=2).values[0]
        assert gaps and all(each < 1e-5 for each in gaps)


def test_several_results_of_grad_are_added_at_once():
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        model, wanted = torch.nn.ParameterList([torch.zeros(8)]), 0
        model[0].grad = torch.zeros(8)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(4):
                angles = torch.from_numpy(batch["id"].astype("float32"))[:, None] * torch.arange(8)
                tasks = angles.sin(), angles.cos()
                model[0].grad += sum(
                    torch.autograd.grad((each @ model[0]).mean(), model[0])[0] for each in tasks
                )
                wanted += torch.cat(gang.all_gather(sum(tasks))).mean(0)
        average_gradients(gang, model)
        return (model[0].grad - wanted).abs().max().item()

    assert dl.train(fit, dl.range(13), workers=2).values[0] < 1e-5


def test_lightning_accumulates_past_an_empty_batch():
    pytest.importorskip("lightning")

    def fit(gang):
        import lightning
        import torch

        from drumline.lightning import Trainer

        class Module(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.weight, self.wanted = torch.nn.Parameter(torch.zeros(())), 0

            def training_step(self, batch):
                self.wanted -= torch.cat(gang.all_gather(ids := batch["id"].float())).mean().item() / 4
                return self.weight * ids.mean()

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), 1)

        Trainer(gang, 1, max_epochs=2, accumulate_grad_batches=4).fit(module := Module())
        return module.weight.item() / module.wanted

    assert dl.train(fit, dl.range(13), workers=2).values[0] == pytest.approx(1, 1e-5)


@pytest.mark.parametrize("case", ["masked", "sparse", "sparse under DDP"])
def test_accumulated_gradients_may_be_masked_or_sparse(case):
    def fit(gang):
        import torch

        import drumline.torch as dt

        wrapped = model = torch.nn.Embedding(4, 1, sparse=case != "masked")
        mask, wanted = torch.arange(4)[:, None] % 2 if case == "masked" else 1, 0
        if "DDP" in case:
            dt.init_process_group(gang)
            (wrapped := torch.nn.parallel.DistributedDataParallel(model)).register_comm_hook(
                gang, dt.weigh_by_rows
            )
        for epoch in gang.epochs(2):
            for batch in epoch.batches(4):
                with wrapped.no_sync() if "DDP" in case and gang.step < 3 else contextlib.nullcontext():
                    wrapped(ids := torch.from_numpy(batch["id"] % 4)).mean().backward()
                if case == "masked":
                    model.weight.grad *= mask
                wanted += torch.eye(4)[torch.cat(gang.all_gather(ids))].mean(0)[:, None] * mask
        if wrapped is model:
            dt.average_gradients(gang, model)
        return (model.weight.grad.to_dense() - wanted).abs().max().item()

    assert dl.train(fit, dl.range(13), workers=2).values[0] < 1e-6


def many_results(gang, width, decay, accumulates=True):
    import torch

    from drumline.torch import average_gradients

    model, wanted = torch.nn.ParameterList([torch.zeros(width)]), 0
    model[0].grad = torch.zeros(width)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4):
            tasks = torch.randn(10, len(batch["id"]), width)
            results = [torch.autograd.grad((each @ model[0]).mean(), model[0])[0] for each in tasks]
            for number, each in enumerate(results):
                model[0].grad += decay**number * each
            rows = sum(decay**number * each for number, each in enumerate(tasks))
            wanted += torch.cat(gang.all_gather(rows)).mean(0)
            if not accumulates:
                average_gradients(gang, model)
    average_gradients(gang, model)
    return (model[0].grad - wanted).abs().max().item()


@pytest.mark.parametrize(("width", "decay"), [(40, 0.9), (2**19, 1)])
def test_many_results_of_grad_are_added_at_once(width, decay):
    assert dl.train(lambda gang: many_results(gang, width, decay), dl.range(13), workers=2).values[0] < 1e-5


def test_more_weighted_results_than_can_be_kept_are_refused_only_in_an_accumulation():
    def run(accumulates):
        return dl.train(lambda gang: many_results(gang, 2**19, -1, accumulates), dl.range(13), workers=2)

    assert run(False).values[0] < 1e-5
    with pytest.raises(ValueError, match="add each result"):
        run(True)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="those past the limit are kept only as their sum")
def test_any_number_of_weighted_results_may_be_accumulated():
    assert dl.train(lambda gang: many_results(gang, 2**19, -1), dl.range(13), workers=2).values[0] < 1e-5


@pytest.mark.parametrize("way", ["autograd", "func"])
def test_a_mean_over_rows_that_the_loop_keeps_by_itself_counts_by_its_rows(way):
    def fit(gang):
        import torch

        model, _, average = averaged(gang, "average")
        gaps = []
        for epoch in gang.epochs(2):
            total, seen = 0, []
            for batch in epoch.batches(4):
                crash_once_saved(gang, f"kept-{way}", 3)
                seen.append(ids := torch.from_numpy(batch["id"].astype("float32")).square())
                if way == "func":
                    part = torch.func.grad(lambda w, x: (w * x).mean())(model.weight.detach(), ids)
                else:
                    [part] = torch.autograd.grad(model(ids[:, None]).mean(), model.weight)
                total = total + part * len(ids)
            model.weight.grad = total / len(own := torch.cat(seen))
            average()
            gaps.append(model.weight.grad.item() / torch.cat(gang.all_gather(own)).mean().item() - 1)
        return max(map(abs, gaps))

    assert dl.train(fit, dl.range(11), workers=2, name=f"kept-{way}", checkpoint_every=3).values[0] < 1e-5


def misweighed(*case, reason):
    return pytest.param(*case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    ("way", "mean", "width"),
    [
        ("func", "clipped", 6),
        ("func", "running", 6),
        ("autograd", "of batches", 6),
        misweighed("func", "of batches", 6, reason="nothing ties such a gradient to its parameter"),
        misweighed("autograd", "of batches", 1, reason="one number does not show how it was scaled"),
        misweighed("autograd", "running", 6, reason="no division by the rank's rows is seen"),
    ],
)
def test_a_mean_that_the_loop_makes_in_grad(way, mean, width):
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        model, rows, batches = (
            torch.nn.ParameterList([weight := torch.nn.Parameter(torch.ones(width))]),
            0,
            [],
        )
        weight.grad = torch.zeros(width)

        def loss(w, x):
            return (x @ w).mean()

        def gradient(x):
            if way == "func":
                return torch.func.grad(loss)(weight.detach(), x)
            return torch.autograd.grad(loss(weight, x), weight)[0]

        for epoch in gang.epochs(1):
            for batch in epoch.batches(4):
                x = (
                    torch.from_numpy(batch["id"].astype("float32"))[:, None] * torch.arange(1, width + 1)
                ).sin()
                rows += len(x)
                if mean == "clipped":
                    weight.grad += torch.func.vmap(gradient)(x).clamp(-0.5, 0.5).sum(0)
                    x = x.clamp(-0.5, 0.5)
                elif mean == "running":
                    weight.grad += (gradient(x) - weight.grad) * len(x) / rows
                else:
                    weight.grad += gradient(x)
                batches.append(torch.cat(gang.all_gather(x)))
        weight.grad /= {"clipped": rows, "running": 1, "of batches": len(batches)}[mean]
        average_gradients(gang, model)
        parts = [each.mean(0, keepdim=True) for each in batches] if mean == "of batches" else batches
        return (weight.grad - torch.cat(parts).mean(0)).abs().max().item()

    assert dl.train(fit, dl.range(21), workers=2, shuffle=False).values[0] < 1e-5


def by_row(gang, way, use):
    """How far the gang's gradient is from one process's, if `autograd.grad` gives one for each row."""
    import torch

    from drumline.torch import average_gradients

    model, rows, batches = torch.nn.ParameterList([weight := torch.nn.Parameter(torch.ones(6))]), 0, []
    weight.grad = torch.zeros(6)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(4):
            x = (torch.from_numpy(batch["id"].astype("float32"))[:, None] * torch.arange(1, 7)).sin()
            losses, rows = x @ weight, rows + len(x)
            grad = partial(torch.autograd.grad, losses, weight, retain_graph=True)
            eye = torch.eye(len(x))
            [each] = torch.vmap(grad)(eye) if way == "vmap" else grad(eye, is_grads_batched=True)
            if use == "looked at":
                losses.mean().backward()
            elif use == "clipped":
                weight.grad += each.clamp(-0.5, 0.5).sum(0)
            else:
                weight.grad += each.mean(0)
            batches.append(torch.cat(gang.all_gather(x)))
            del losses, grad
    weight.grad /= rows if use == "clipped" else 1
    average_gradients(gang, model)
    wanted = (
        torch.cat(batches).clamp(-0.5, 0.5).mean(0) if use == "clipped" else sum(x.mean(0) for x in batches)
    )
    return (weight.grad - wanted).abs().max().item()


@pytest.mark.parametrize("way", ["vmap", "batched"])
@pytest.mark.parametrize(
    "use", ["looked at", "clipped", misweighed("added", reason="they count by the rank's rows")]
)
def test_gradients_for_each_row(way, use):
    assert (
        dl.train(lambda gang: by_row(gang, way, use), dl.range(21), workers=2, shuffle=False).values[0] < 1e-5
    )
