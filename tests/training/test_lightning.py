import contextlib
import importlib.util
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning")

ROWS = 53  # Seven batches of four for each of two ranks.


def fit(gang, crash=None, replaces=False, **options):
    import lightning
    import torch
    from lightning.pytorch.callbacks import EarlyStopping, LambdaCallback
    from torchmetrics import MeanMetric

    from drumline.lightning import Trainer

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layers = torch.nn.Sequential(
                torch.nn.Linear(1, 8), torch.nn.BatchNorm1d(8), torch.nn.Dropout(), torch.nn.Linear(8, 1)
            )
            self.mean_id, self.seen, self.ends = MeanMetric(), [], []

        def on_train_epoch_start(self):
            self.seen.append([])

        def training_step(self, batch, index):
            if crash:
                crash_once_saved(gang, *crash)
            assert index == len(self.seen[-1]) and batch["text"].tolist() == list(
                map(str, batch["id"].tolist())
            )
            self.seen[-1].append(batch["id"].tolist())
            self.mean_id(batch["id"])
            loss = self.layers(batch["id"][:, None].float()).square().mean()
            self.log_dict({"loss": loss, "id": self.mean_id}, on_step=True, on_epoch=True, sync_dist=True)
            return loss

        def validation_step(self, batch):
            self.log("flat", 1.0, sync_dist=True)

        def on_train_epoch_end(self):
            metrics = {name: float(each) for name, each in self.trainer.callback_metrics.items()}
            self.ends.append(metrics | {"step": self.global_step})

        def configure_optimizers(self):
            optimiser = torch.optim.Adam(self.parameters())
            return [optimiser], [torch.optim.lr_scheduler.ExponentialLR(optimiser, 0.5)]

    model, callbacks = Model(), [EarlyStopping("flat", patience=3)]
    if replaces:

        def replace(trainer, _):
            trainer.lr_scheduler_configs[0].scheduler = torch.optim.lr_scheduler.StepLR(
                trainer.optimizers[0], 1
            )

        callbacks.append(LambdaCallback(on_train_epoch_start=replace))
    Trainer(gang, 4, accumulate_grad_batches=3, callbacks=callbacks, **options).fit(model)
    weights = {name: tensor.numpy() for name, tensor in model.state_dict().items()}
    return {"seen": model.seen, "ends": model.ends, "weights": weights}


def train(name=None, resume=False, **options):
    rows, held_out = (dl.range(count).with_columns(text=pl.col("id").cast(pl.String)) for count in (ROWS, 40))
    run = {"workers": 2, "name": name, "checkpoint_every": 2, "resume": resume, "changed": ["options"]}
    return dl.train(partial(fit, **options), rows, validation=held_out, **run)


def saved_step(name):
    with contextlib.suppress(dl.ResumeError):
        return dl.load_checkpoint(name, running=True).step


@pytest.fixture(scope="module")
def clean(connected):
    return train(max_epochs=9)


def test_every_row_is_trained_on_once_in_each_epoch_until_a_callback_stops_it(clean):
    by_epoch = zip(*(value["seen"] for value in clean.values), strict=True)
    assert [sorted(row for rank in epoch for batch in rank for row in batch) for epoch in by_epoch] == [
        list(range(ROWS))
    ] * 4
    ends = clean.values[0]["ends"]
    assert [end["step"] for end in ends] == [3, 6, 9, 12]
    assert [end["id_epoch"] for end in ends] == [(ROWS - 1) / 2] * 4
    assert (clean.steps, clean.metrics["loss_step"].count(), clean.metrics["flat"].count()) == (28, 28, 4)


@pytest.mark.parametrize("step", [8, 14], ids=["in mid-accumulation", "after an epoch's last step"])
def test_a_restart_skips_no_batch_and_gives_the_same_bits(clean, step):
    crashed = train(name := f"lightning-{step}", max_epochs=9, crash=(name, step))
    assert (crashed.generations, crashed.steps) == (2, clean.steps)
    np.testing.assert_equal(crashed.values, clean.values)


def test_a_finished_run_goes_on_with_more_epochs(clean):
    train("lightning-more", max_epochs=2)
    np.testing.assert_equal(train("lightning-more", resume=True, max_epochs=9).values, clean.values)


def test_a_run_goes_on_with_other_workers(connected):
    def fit(gang, stop_at=None):
        import lightning
        import torch

        from drumline.lightning import Trainer

        class Model(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.weight, self.ids = torch.nn.Parameter(torch.zeros(1)), []

            def training_step(self, batch):
                if gang.step == stop_at:
                    wait_for(lambda: saved_step("lightning-resized") == stop_at, "the checkpoint")
                    raise ValueError("stop")
                self.ids += [row for rank in gang.all_gather(batch["id"].tolist()) for row in rank]
                return self.weight.sum()

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), lr=1)

        Trainer(gang, 4, max_epochs=2).fit(model := Model())
        return sorted(model.ids)

    run = {"data": dl.range(ROWS), "name": "lightning-resized", "checkpoint_every": 2}
    with pytest.raises(dl.TaskError, match="stop"):
        dl.train(partial(fit, stop_at=2), workers=3, **run)
    assert dl.train(
        fit, workers=1, resume=True, changed=["workers", "stop_at", "ids", "schedule"], **run
    ).values == [sorted([*range(ROWS)] * 2)]


def test_a_callback_that_replaces_the_scheduler_is_refused(connected):
    with pytest.raises(dl.TaskError, match="scheduler was replaced"):
        train(max_epochs=3, replaces=True)


def test_max_steps_ends_the_run_in_mid_epoch(clean):
    result = train(max_steps=4)
    first, second, *_ = clean.values[0]["seen"]
    assert (result.steps, result.values[0]["seen"]) == (10, [first, second[:3]])
