"""What each rank keeps through a resize, and which schedules refuse one."""

import copy
import time
from functools import partial

import numpy as np
import pytest

import drumline as dl
from tests.training.test_resizing import ROWS, stop_once_saved, stopped, train

pytestmark = pytest.mark.usefixtures("connected")


def test_a_running_loss_a_timer_and_the_best_model_are_no_obstacle(capsys):
    torch = pytest.importorskip("torch")
    from drumline.torch import average_gradients

    def fit(gang, stop=None):
        model = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.BatchNorm1d(2))
        optimiser, best, history, spent_s = torch.optim.SGD(model.parameters(), 0.1), None, [], 0.0
        gang.track(model=model)
        for epoch in gang.epochs(2):
            running, batches, last = 0.0, 0, time.monotonic()
            for batch in epoch.batches(20):
                stop_once_saved(gang, "running", stop)
                optimiser.zero_grad()
                model(torch.from_numpy(batch["id"]).float()[:, None]).sin().sum().backward()
                average_gradients(gang, model)
                optimiser.step()
                running, batches = running + torch.tensor(gang.rank + 1.0), batches + 1
                spent_s, last = spent_s + time.monotonic() - last, time.monotonic()
            history.append(float(running / batches))
            best = best or copy.deepcopy(model.state_dict())
        return history, int(best["1.num_batches_tracked"]), spent_s > 0

    stopped(partial(fit, stop=9), "running", 3)
    assert train(fit, "running", 2, resume=True).values == [([1, 1], 7, True), ([2, 2], 7, True)]
    assert (
        "keeps each rank's own fit.last, fit.running, fit.spent_s, fit.history.0" in capsys.readouterr().err
    )


@pytest.mark.parametrize(("before", "after"), [(2, 1), (3, 2), (2, 4)])
def test_what_only_rank_0_keeps_is_no_obstacle(before, after, request):
    def fit(gang, name, stop=None):
        weights, best, log = np.zeros(2, int), None, []
        for epoch in gang.epochs(2):
            steps = []
            for _ in epoch.batches(40):
                stop_once_saved(gang, name, stop)
                weights += 1
                if gang.rank == 0:
                    steps.append(gang.step)
            if gang.rank == 0:
                best = weights.copy() if best is None else best
                log.append({"epoch": epoch.index, "steps": steps})
        return best is not None and best[0], [step for each in log for step in each["steps"]]

    fit = partial(fit, name=(name := request.node.name))
    stopped(partial(fit, stop=7), name, before)
    result = train(fit, name, after, resume=True)
    first_epoch = -(-ROWS // (40 * before))
    assert result.values == [(first_epoch, list(range(result.steps))), *[(False, [])] * (after - 1)]


def test_a_single_numbers_gradient_in_mid_accumulation_is_still_refused():
    torch = pytest.importorskip("torch")

    def fit(gang, stop=None):
        weight = torch.ones((), requires_grad=True)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(20):
                stop_once_saved(gang, "accumulated", stop)
                (weight * float(batch["id"].sum())).backward()

    stopped(partial(fit, stop=2), "accumulated", 3)
    with pytest.raises(dl.ResumeError, match=r"own fit\.weight\.grad"):
        train(fit, "accumulated", 2, resume=True)


def test_lightnings_logged_values_are_no_obstacle():
    lightning = pytest.importorskip("lightning")
    import torch
    from torchmetrics.classification import BinaryAccuracy

    from drumline.lightning import Trainer

    def fit(gang, stop=None):
        class Model(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.weight, self.accuracy = torch.nn.Parameter(torch.ones(1)), BinaryAccuracy()

            def training_step(self, batch):
                stop_once_saved(gang, "logged", stop)
                self.accuracy(batch["id"] % 2, batch["id"] % 3 % 2)
                loss = (self.weight * batch["id"]).mean()
                self.log_dict({"loss": loss, "accuracy": self.accuracy}, on_step=True, on_epoch=True)
                return loss

            def validation_step(self, batch):
                self.log("held", batch["id"].float().mean())

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), lr=0.01)

        (trainer := Trainer(gang, 20, max_epochs=2)).fit(Model())
        return trainer.current_epoch

    stopped(partial(fit, stop=9), "logged", 3, validation=dl.range(100))
    assert train(fit, "logged", 2, resume=True, validation=dl.range(100)).values == [2, 2]


def scheduled(gang, name, kind, rows_in_step=None, stop=None):
    import torch

    optimiser, size = torch.optim.SGD([torch.zeros(1)], 1.0), (rows_in_step or 20 * gang.size) // gang.size
    steps = 3 * -(-ROWS // (size * gang.size)) if kind in ("by step", "set-up") else None
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, steps if kind == "by step" else 3)
    for epoch in gang.epochs(3):
        batches = epoch.batches(size)
        if kind == "each epoch" or (kind == "first epoch" and not epoch.index):
            steps = 3 * len(batches)
        for index, _ in enumerate(batches, 1):
            stop_once_saved(gang, name, stop)
            optimiser.step()
            if kind == "by step":
                scheduler.step()
            elif kind != "by epoch":
                done = gang.step / steps if steps else (epoch.index + index / len(batches)) / 3
                optimiser.param_groups[0]["lr"] = 1 - done
        if kind == "by epoch":
            scheduler.step()
    return optimiser.param_groups[0]["lr"]


@pytest.mark.parametrize(
    ("kind", "named"),
    [("by step", "scheduler"), ("set-up", "steps"), ("each epoch", "steps"), ("first epoch", "steps")],
)
def test_a_schedule_that_counts_steps_refuses_another_number_of_them(kind, named):
    pytest.importorskip("torch")
    stopped(partial(scheduled, name=kind, kind=kind, stop=13), kind, 2)
    with pytest.raises(dl.ResumeError, match=rf"had 40 rows.* now have 20.* schedule in scheduled\.{named}"):
        train(partial(scheduled, name=kind, kind=kind), kind, 1, resume=True)


@pytest.mark.parametrize(("kind", "rows_in_step"), [("by step", 40), ("by epoch", None), ("by share", None)])
def test_other_schedules_end_with_the_run(kind, rows_in_step):
    pytest.importorskip("torch")
    fit = partial(scheduled, name=(name := f"ends {kind}"), kind=kind, rows_in_step=rows_in_step)
    stopped(partial(fit, stop=13), name, 2)
    assert train(fit, name, 1, resume=True).values == [pytest.approx(0)]


def test_a_count_that_began_from_the_size_is_refused():
    def fit(gang, stop=None):
        for epoch in gang.epochs(1):
            left = len(epoch.batches(10))
            for _ in epoch.batches(10):
                stop_once_saved(gang, "left", stop)
                left -= 1

    stopped(partial(fit, stop=3), "left", 2)
    with pytest.raises(dl.ResumeError, match=r"fit\.left counts on from"):
        train(fit, "left", 3, resume=True)


def test_containers_that_the_epoch_makes_take_the_new_size():
    def fit(gang, stop=None):
        shares = {}
        for epoch in gang.epochs(1):
            shares.update(dict.fromkeys(range(gang.size), 1 / gang.size))
            ones, mine = np.ones(2000 * gang.size), list(range(gang.rank, 600, gang.size))
            for _ in epoch.batches(10):
                stop_once_saved(gang, "containers", stop)
        return shares, len(ones), mine

    stopped(partial(fit, stop=3), "containers", 3)
    values = train(fit, "containers", 2, resume=True).values
    assert values == [({0: 0.5, 1: 0.5}, 4000, list(range(rank, 600, 2))) for rank in range(2)]


@pytest.mark.parametrize("counts", [False, True])
def test_with_min_workers_the_first_checkpoint_names_the_obstacles(counts, capsys):
    def fit(gang):
        me, running, even_rows = gang.rank, 0.0, 0
        for epoch in gang.epochs(1):
            host = f"rank {me}"
            for batch in epoch.batches(50):
                running += batch["id"].mean()
                even_rows += counts * int(batch["id"].sum())
            print(host, running, even_rows)

    train(fit, None, 3, min_workers=2)
    told = [line for line in capsys.readouterr().err.splitlines() if "on each rank" in line]
    assert ["other values of fit.even_rows on each rank" in line for line in told] == [True] * counts
