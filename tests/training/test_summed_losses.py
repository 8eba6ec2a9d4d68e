"""An uneven batch has its right weight where several batches share a backward pass."""

import importlib.util

import pytest

import drumline as dl
from tests.training.test_torch_accumulation import averaged, preloaded  # noqa: F401

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch"),
    pytest.mark.usefixtures("connected"),
]


def one_pass_for_several(gang, way, form, every):
    import torch

    def loss_of(parts):
        outputs, means = zip(*parts, strict=True)
        if form == "by rows":
            return sum(len(each) * mean for each, mean in parts) / sum(map(len, outputs))
        return {"sum": sum(means), "stack": torch.stack(means).mean(), "join": torch.cat(outputs).mean()}[
            form
        ]

    model, wrapped, average = averaged(gang, way)
    own, joined, gaps = [], [], []
    for epoch in gang.epochs(3):
        for batch in epoch.batches(4):
            ids = torch.from_numpy(batch["id"].astype("float32"))[:, None].square()
            for parts, outputs in (own, wrapped(ids)), (joined, torch.cat(gang.all_gather(ids))):
                parts.append((outputs, outputs.mean()))
            if len(own) == every:
                loss_of(own).backward()
                average()
                gaps.append(abs(model.weight.grad.item() / loss_of(joined).item() - 1))
                own, joined, model.weight.grad = [], [], None
    return max(gaps)


@pytest.mark.parametrize("form, every", [("sum", 2), ("sum", 4), ("stack", 3), ("by rows", 2), ("join", 2)])
@pytest.mark.parametrize("way", ["average", "ddp"])
def test_each_way_of_combining_batches_for_one_pass(way, form, every):
    result = dl.train(lambda gang: one_pass_for_several(gang, way, form, every), dl.range(21), workers=2)
    assert result.values[0] < 1e-5


def test_summed_losses_are_refused_if_their_graph_allows_only_one_pass():
    def fit(gang):
        import torch
        from torch.utils.checkpoint import checkpoint

        model, _, average = averaged(gang, "average")
        for epoch in gang.epochs(1):
            total = 0
            for batch in epoch.batches(4):
                ids = torch.from_numpy(batch["id"].astype("float32"))[:, None].requires_grad_()
                total += checkpoint(model, ids, use_reentrant=True).mean()
            total.backward()
            average()

    with pytest.raises(dl.TaskError, match="Call backward for each batch"):
        dl.train(fit, dl.range(21), workers=2)
