"""Each shows a bug of the trainers that is still open."""

import importlib.util

import polars as pl
import pytest

import drumline as dl
from tests.training.test_lightning_going_on import line

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning"),
    pytest.mark.usefixtures("connected"),
]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason='it fails with "invalid python storage"')
def test_fsdp_is_refused_by_name():
    def fit(gang):
        import torch
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        from drumline.torch import init_process_group

        init_process_group(gang)
        model = fully_shard(torch.nn.Embedding(100, 4), mesh=init_device_mesh("cpu", (gang.size,)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                model(torch.from_numpy(batch["id"])).square().mean().backward()

    with pytest.raises(dl.Error, match="FSDP"):
        dl.train(fit, dl.range(100), workers=2)


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="the sanity check's scores pass for an edit")
def test_lightning_resumes_with_other_workers_after_a_sanity_check_with_torchmetrics():
    def fit(gang, epochs):
        import torchmetrics

        from drumline.lightning import Trainer

        class Scored(type(line())):
            def __init__(self):
                super().__init__()
                self.error = torchmetrics.MeanSquaredError()

            def validation_step(self, batch):
                self.error.update(self.slope * batch["x"], batch["y"])
                self.log("error", self.error)

        Trainer(gang, batch_size=4, max_epochs=epochs).fit(Scored())

    rows = dl.range(40).select(x=pl.col("id") / 40, y=pl.col("id") / 20).cast(pl.Float32)
    options = {"validation": rows, "name": "sanity"}
    dl.train(lambda gang: fit(gang, 1), rows, workers=2, **options)
    resumed = dl.train(
        lambda gang: fit(gang, 2), rows, workers=1, resume=True, changed=["workers"], **options
    )
    assert resumed.steps == 15
