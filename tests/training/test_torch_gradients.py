"""Each way of averaging gradients gives what one process would, on all ranks' batches joined."""

import contextlib
import copy
import importlib.util

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch"),
    pytest.mark.usefixtures("connected"),
]


def build(kind):
    """A model, and the optimiser's options."""
    import torch

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            dtype = {"complex": torch.complex64, "wide": torch.complex128}.get(kind, torch.float32)
            weight = torch.randn(2, 3, 2, 2, dtype=dtype)
            layouts = {"fused": weight.to(memory_format=torch.channels_last), "permuted": weight.mT}
            self.weight = torch.nn.Parameter(layouts.get(kind, weight))

        def forward(self, ids):
            angles = ids[:, None] * torch.arange(1, 25)
            return (self.weight.flatten() * angles.cos() - angles.sin()).abs().square().mean()

    return Model(), {"lr": 0.5, "fused": kind in ("fused", "permuted")}


def fit(gang, way, kind="plain", every=1, size=4, lost_at=None):
    import torch

    import drumline.torch as dt

    model, options = build(kind)
    plain, wrapped = copy.deepcopy(model), model
    optimiser = torch.optim.SGD([model.weight, plain.weight], **options)
    if way == "ddp":
        dt.init_process_group(gang)
        wrapped = torch.nn.parallel.DistributedDataParallel(model)
        if every == 1:
            wrapped.register_comm_hook(gang, dt.weigh_by_rows)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(size):
            if lost_at:
                crash_once_saved(gang, f"amid-{way}-{every}", lost_at)
            ids, is_due = torch.from_numpy(batch["id"].astype(int)), gang.step % every == every - 1
            plain(torch.cat(gang.all_gather(ids))).backward()
            weight = gang.batch_weight if every > 1 else 1
            if way == "shared":
                dt.shared_backward(gang, model, lambda r: model(torch.from_numpy(r["id"].astype(int))), batch)
            elif way == "ddp":
                with contextlib.nullcontext() if is_due else wrapped.no_sync():
                    (wrapped(ids) * weight).backward()
            elif len(ids):
                (model(ids) * weight).backward()
            if is_due:
                if way == "average":
                    dt.average_gradients(gang, model, weighted=every > 1)
                optimiser.step()
                optimiser.zero_grad()
    return (model.weight - plain.weight).abs().max().item(), model.weight.flatten().tolist()


def train(name=None, **options):
    return dl.train(lambda gang: fit(gang, **options), dl.range(11), workers=2, checkpoint_every=4, name=name)


@pytest.mark.parametrize("kind", ["fused", "permuted", "complex", "wide"])
@pytest.mark.parametrize("way", ["average", "ddp", "shared"])
def test_every_layout_and_type(way, kind):
    assert train(way=way, kind=kind).values[0][0] < 1e-5


@pytest.mark.parametrize("every, size", [(2, 4), (5, 4), (4, 1)])
@pytest.mark.parametrize("way", ["average", "ddp"])
def test_accumulation_over_uneven_batches(way, every, size):
    assert train(way=way, every=every, size=size).values[0][0] < 1e-5


@pytest.mark.parametrize("every", [3, 5])
@pytest.mark.parametrize("way", ["average", "ddp"])
def test_a_restart_amid_an_accumulation_keeps_the_bits(way, every):
    result = train(f"amid-{way}-{every}", way=way, every=every, lost_at=4)
    assert result.generations == 2 and result.values == train(way=way, every=every).values
