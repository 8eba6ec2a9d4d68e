"""What a PyTorch loop does to its gradients reaches a table, or is refused."""

import sys
from functools import partial
from operator import setitem

import cloudpickle
import numpy as np
import polars as pl
import pytest

import drumline as dl

torch = pytest.importorskip("torch")
import drumline.torch as dt  # noqa: E402

cloudpickle.register_pickle_by_value(sys.modules[__name__])
pytestmark = pytest.mark.usefixtures("connected")


def rows():
    return dl.range(96).with_columns(stop=pl.col("id") % 5)


def embedding(gang):
    return dt.Embedding(gang.table("stops", 5, 2, ids="stop", optimiser=dl.RowAdam(0.1), init=0))


def loss_of(model, ids):
    return (model(ids) - ids[:, None]).square().mean()


def check_against_pytorch(name, used_by_rank):
    whole = torch.nn.Embedding.from_pretrained(torch.zeros(5, 2), freeze=False, sparse=True)
    adam = torch.optim.SparseAdam(whole.parameters(), 0.1)
    for step in zip(*used_by_rank, strict=True):
        adam.zero_grad()
        loss_of(whole, torch.from_numpy(np.concatenate(step))).backward()
        adam.step()
    table = dl.load_checkpoint(name).tables["stops"]
    assert table.updates == len(used_by_rank[0]) > 0
    np.testing.assert_allclose(table.to_numpy(), whole.weight.detach(), atol=1e-5)


@pytest.mark.parametrize("way", ["averaged", "DDP"])
def test_dropped_gradients_and_skipped_or_frozen_steps_leave_a_table_alone(way):
    def fit(gang):
        model = wrapped = embedding(gang)
        optimiser, used = torch.optim.SGD(model.parameters()), []
        if way == "DDP":
            dt.init_process_group(gang)
            wrapped = torch.nn.parallel.DistributedDataParallel(model)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(8):
                optimiser.zero_grad()
                wrapped(ids := torch.from_numpy(batch["stop"])).sum().backward()
                if gang.step % 3 == 0:
                    continue
                optimiser.zero_grad(set_to_none=gang.step % 2 == 0)
                model.requires_grad_(gang.step != 2)
                if gang.step not in (2, 4):
                    for _ in range(2):
                        (loss_of(wrapped, ids) / 2).backward()
                    used.append(ids.tolist())
                if way != "DDP":
                    dt.average_gradients(gang, model, weight=gang.batch_rows)
                optimiser.step()
                model.requires_grad_(True)
        return used

    check_against_pytorch(f"skips-{way}", dl.train(fit, rows(), workers=2, name=f"skips-{way}").values)


def test_a_table_takes_no_other_weight_than_rows():
    def fit(gang):
        model = embedding(gang)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(8):
                with pytest.raises(RuntimeError, match="cannot accumulate"):
                    gang.batch_weight  # noqa: B018
                dt.average_gradients(gang, model, weight=0.5)

    with pytest.raises(ValueError, match="a table weighs each rank by its rows"):
        dl.train(fit, rows(), workers=2)


@pytest.mark.parametrize(
    ("calls", "why"),
    [
        ("backward average clip step", "cannot follow clipping"),
        ("backward clamp average step", "cannot follow clipping"),
        ("backward scale step", "cannot follow clipping"),
        ("backward average clamp_data step", "cannot follow clipping"),
        ("backward clamp_data step", "cannot follow clipping"),
        ("backward assign_data step", "cannot follow clipping"),
        ("backward clip_array step", None),
        ("backward average clip_view step", None),
        ("backward assign_array step", None),
        ("backward clamp_wrapped step", "cannot follow clipping"),
        ("backward clamp_shared step", "cannot follow clipping"),
        ("backward average step schedule", "does not follow a change of the `lr`"),
        ("backward step set_lr", "does not follow a change of the `lr`"),
        ("backward", "cannot accumulate"),
        ("backward average", "was updated in average_gradients"),
        ("backward average zero step", "was updated in average_gradients"),
        ("backward zero", "learns when an optimiser"),
    ],
)
def test_what_cannot_reach_a_table_is_refused(calls, why):
    def fit(gang):
        model = embedding(gang)
        optimiser = torch.optim.SGD([torch.zeros(1)] if calls == "backward zero" else model.parameters())
        scheduler = torch.optim.lr_scheduler.StepLR(optimiser, 4) if "schedule" in calls else None
        actions = {
            "schedule": lambda: scheduler.step(),
            "set_lr": lambda: optimiser.param_groups[0].update(lr=0.5),
            "assign_data": lambda: setattr(model.anchor.grad, "data", model.anchor.grad.data.clamp(-1, 1)),
            "clip_array": lambda: (array := model.anchor.grad.numpy()).clip(-1, 1, out=array),
            "clip_view": lambda: np.clip(a := model.anchor.grad.data.view(-1).cpu().numpy(), -1, 1, out=a),
            "assign_array": lambda: setitem(a := model.anchor.grad.detach().numpy(), ..., a.clip(-1, 1)),
            "clamp_wrapped": lambda: torch.from_numpy(model.anchor.grad.numpy()).clamp_(-1, 1),
            "clamp_shared": lambda: torch.from_dlpack(model.anchor.grad).clamp_(-1, 1),
            "average": partial(dt.average_gradients, gang, model),
            "clip": lambda: torch.nn.utils.clip_grad_norm_(model.parameters(), 1e9),
            "clamp": lambda: torch.nn.utils.clip_grad_value_(model.parameters(), 1),
            "clamp_data": lambda: model.anchor.grad.data.clamp_(-1, 1),
            "scale": lambda: model.anchor.grad.data.div_(2),
            "step": optimiser.step,
            "zero": model.zero_grad,
        }
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                loss_of(model, torch.from_numpy(batch["stop"])).backward()
                for call in calls.split()[1:]:
                    actions[call]()

    with pytest.raises(Exception, match=f"the table 'stops' {why}" if why else "is read-only"):
        dl.train(fit, rows(), workers=1)


def test_no_other_way_shares_the_memory_of_an_anchors_array():
    def fit(gang):
        model = embedding(gang)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                loss_of(model, torch.from_numpy(batch["stop"])).backward()
                torch.as_tensor(model.anchor.grad.numpy()).clamp_(-1, 1)

    with pytest.raises(ValueError, match="negative"):
        dl.train(fit, rows(), workers=1)


def test_the_bytes_of_text_are_no_ids():
    def fit(gang):
        table = gang.table(
            "stops", rows=256, width=1, ids="stop", optimiser=None, init=lambda ids: ids[:, None]
        )
        for epoch in gang.epochs(1):
            for batch in epoch.batches(3, lists="offsets"):
                found = table.lookup(batch, pool="sum")
        return sorted(found[:, 0])

    with pytest.raises(TypeError, match="not text"):
        dl.train(fit, dl.range(3).select(stop=pl.col("id").cast(pl.String)), workers=1)
    small = dl.range(3).select(stop=pl.concat_list(pl.col("id").cast(pl.UInt8)))
    assert dl.train(fit, small, workers=1).values == [[0, 1, 2]]


def test_a_loop_may_read_the_gradients_and_have_a_scheduler_if_it_sets_the_rate():
    def fit(gang):
        model, used = embedding(gang), []
        optimiser = torch.optim.SGD(model.parameters())
        scheduler = torch.optim.lr_scheduler.StepLR(optimiser, 2)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                loss_of(model, torch.from_numpy(batch["stop"])).backward()
                dt.average_gradients(gang, model)
                assert model.float().anchor.grad.data.norm() < 1e-9
                array = model.anchor.grad.detach().numpy()
                copy = array.copy()
                copy *= 2
                assert np.linalg.norm(array) + np.abs(array).max() + copy.sum() < 1e-9
                assert not np.asarray(model.anchor.grad).flags.writeable
                optimiser.step()
                scheduler.step()
                model.table.rate = 0.1
                used.append(batch["stop"].tolist())
        return used

    check_against_pytorch("set", dl.train(fit, rows(), workers=2, name="set", checkpoint_every=1).values)


def test_lightning_trains_a_table_up_to_max_steps():
    lightning = pytest.importorskip("lightning")
    from drumline.lightning import Trainer

    class Model(lightning.LightningModule):
        def __init__(self, gang):
            super().__init__()
            self.stops, self.used = embedding(gang), []

        def training_step(self, batch):
            self.used.append(batch["stop"].tolist())
            return loss_of(self.stops, batch["stop"])

        def validation_step(self, batch):
            self.log("error", loss_of(self.stops, batch["stop"]))

        def configure_optimizers(self):
            return torch.optim.Adam(self.parameters())

    def fit(gang, steps):
        Trainer(gang, batch_size=8, max_steps=steps).fit(model := Model(gang))
        return model.used

    for steps in 8, 12:
        result = dl.train(partial(fit, steps=steps), rows(), validation=rows(), workers=2, name=f"lit{steps}")
        assert len(result.values[0]) == steps
        check_against_pytorch(f"lit{steps}", result.values)
