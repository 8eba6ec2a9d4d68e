"""PyTorch, DDP and Lightning gangs leave a throttled node with the same bits."""

import pickle

import pytest

from drumline.training.collectives.pickling import dumps
from tests.support.seccomp import skip_without_file_guard
from tests.training.test_moves import run_throttled

TORCH_PROGRAM = """
import json, os, sys
import torch
import drumline as dl
import drumline.torch

def fit(gang):
    if kind == "lightning":
        return fit_with_lightning(gang)
    model = torch.nn.Sequential(torch.nn.Linear(1, 8), torch.nn.Dropout(0.1), torch.nn.Linear(8, 1))
    if kind == "ddp":
        drumline.torch.init_process_group(gang)
        model = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=1e-5)
    optimiser = torch.optim.Adam(model.parameters())
    schedule, losses = torch.optim.lr_scheduler.StepLR(optimiser, 100, 0.9), []
    if kind == "tracked":
        gang.track(model=model, optimiser=optimiser)
    for epoch in gang.epochs(2):
        for index, batch in enumerate(epoch.batches(2)):
            if not os.path.exists(released):
                sum(range(1_000_000))
            x = torch.from_numpy(batch["id"]).float().sin()[:, None]
            (loss := (model(x) - x).square().mean() * gang.batch_weight).backward()
            losses.append(loss.item())
            if index % 3 == 0:
                if kind != "ddp":
                    drumline.torch.average_gradients(gang, model, weighted=True)
                optimiser.step(), schedule.step(), optimiser.zero_grad()
    return [each.tolist() for each in model.parameters()], sum(losses)

def fit_with_lightning(gang):
    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = torch.nn.Sequential(torch.nn.Linear(1, 8), torch.nn.Dropout(), torch.nn.Linear(8, 1))

        def training_step(self, batch):
            if not os.path.exists(released):
                sum(range(1_000_000))
            x = batch["id"].float().sin()[:, None]
            loss = (self.net(x) - x).square().mean()
            if self.training:
                self.log("loss", loss, on_epoch=True, batch_size=2)
            return loss

        def validation_step(self, batch):
            self.log("held", self.training_step(batch), sync_dist=True, batch_size=2)

        def configure_optimizers(self):
            return torch.optim.Adam(self.parameters())

    drumline.lightning.Trainer(gang, 2, max_epochs=2).fit(model := Model())
    return [each.tolist() for each in model.parameters()]

kind, released = sys.argv[1:]
if kind == "lightning":
    import drumline.lightning
    import lightning.pytorch as lightning
result = dl.train(fit, dl.range(2_000), validation=dl.range(8), workers=2, max_restarts=0)
print(json.dumps([result.values, result.generations]))
"""


@pytest.mark.parametrize("kind", ["tracked", "untracked", "ddp", "lightning"])
def test_a_pytorch_gang_moves_at_the_first_try(make_cluster, kind):
    skip_without_file_guard()
    pytest.importorskip("lightning" if kind == "lightning" else "torch")
    cluster = make_cluster(nodes=3, slots=1)
    run_throttled(cluster, kind, "gang moved", TORCH_PROGRAM)
    if kind != "lightning":  # Its libraries keep process ids.
        assert not [event for event in cluster.json("events") if "differ every time" in event["text"]]


def test_equal_tensors_are_sent_as_equal_bytes():
    torch = pytest.importorskip("torch")

    def tensors():
        square = torch.arange(9.0).reshape(3, 3)
        views = square.T[1:], square[0, 1], square[:0]
        return [*views, square.bfloat16(), square > 3, square.to_sparse(), torch.nn.Parameter(square)]

    ours, twins = tensors(), tensors()
    assert dumps(ours) == dumps(twins)
    for sent, received in zip(ours, pickle.loads(dumps(ours)), strict=True):
        torch.testing.assert_close(received, sent, rtol=0, atol=0, check_stride=not sent.is_sparse)
