"""With other workers, every rank gets rank 0's state and seeds of its own."""

import copy
import random
import re
import time
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.test_resizing import ROWS, stop_once_saved, stopped, train

pytestmark = pytest.mark.usefixtures("connected")


def test_a_running_loss_a_timer_and_the_best_model_go_on_once_named(capsys):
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
    own = "batches", "best", "history", "last", "running", "spent_s"
    assert train(fit, "running", 2, resume=True, own=own).values == [
        ([1, 1], 7, True),
        ([1, pytest.approx(1.8)], 7, True),
    ]
    assert re.search(r"every rank goes on with rank 0's .*fit\.running", capsys.readouterr().err)


@pytest.mark.parametrize(("before", "after"), [(2, 1), (3, 2), (2, 4)])
def test_what_only_rank_0_keeps_goes_on_once_named(before, after, request):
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
    result = train(fit, name, after, resume=True, own=["best", "log", "steps"])
    first_epoch = -(-ROWS // (40 * before))
    assert result.values[0] == (first_epoch, list(range(result.steps)))


@pytest.mark.parametrize(("before", "after"), [(3, 2), (1, 3), (2, 4)])
def test_what_the_loop_changed_is_rank_0s_and_what_was_made_for_the_rank_is_its_own(before, after, request):
    def fit(gang, name, stop=None):
        me, count, sums, log = gang.rank, 0, np.zeros(1), [] if gang.rank == 0 else None
        for epoch in gang.epochs(1):
            label = f"{gang.rank} of {gang.size}"
            for _ in epoch.batches(10):
                stop_once_saved(gang, name, stop)
                if gang.step < 3:
                    count, sums[0] = count + 1 + gang.rank, sums[0] + 10 + gang.rank
                    log is None or log.append(gang.step)
        return me, label, count, sums[0], log

    fit = partial(fit, name=(name := request.node.name))
    stopped(partial(fit, stop=3), name, before)
    expected = [(rank, f"{rank} of {after}", 3, 30, None if rank else [0, 1, 2]) for rank in range(after)]
    assert train(fit, name, after, resume=True, own=["count", "log", "sums"]).values == expected


@pytest.mark.parametrize(("before", "after"), [(3, 2), (1, 3), (2, 4)])
def test_generators_that_differ_get_new_seeds_and_shared_ones_stay_shared(before, after, request):
    def fit(gang, name, stop=None):
        own = [np.random.default_rng(gang.rank), np.random.RandomState(gang.rank), random.Random(gang.rank)]
        shared, late, draws = np.random.default_rng(5), None, []
        pl.set_random_seed(gang.rank)
        for epoch in gang.epochs(1):
            of_epoch = np.random.default_rng([epoch.index, gang.rank, 1])
            for _ in epoch.batches(20):
                stop_once_saved(gang, name, stop)
                late = late or np.random.default_rng([gang.rank, 2, 2])
                generators = *own, of_epoch, random, np.random, *[late] * (before > 1)
                dealt = tuple(pl.Series(range(20)).shuffle())
                draws.append((shared.random(), dealt, *(each.random() for each in generators)))
        return draws[3:]

    fit = partial(fit, name=(name := request.node.name))
    stopped(partial(fit, stop=3), name, before)
    values = train(fit, name, after, resume=True, own=["draws"]).values
    expected = np.random.default_rng(5).random(3 + len(values[0]))[3:].tolist()
    assert [[step[0] for step in draws] for draws in values] == [expected] * after
    for ranks in zip(*values, strict=True):
        assert {len(set(each)) for each in list(zip(*ranks, strict=True))[1:]} == {after}


def test_state_of_each_rank_refuses_other_workers_but_not_another_batch_size():
    def fit(gang, size, stop=None):
        gang.track_per_rank(shard=(shard := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(size):
                stop_once_saved(gang, "shards", stop)
                shard += gang.rank * (gang.step < 3)
        return shard[0]

    stopped(partial(fit, size=10, stop=3), "shards", 3)
    with pytest.raises(dl.ResumeError, match="each rank has its own shard"):
        train(partial(fit, size=10), "shards", 2, resume=True)
    assert train(partial(fit, size=20), "shards", 3, resume=True).values == [0, 3, 6]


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
    steps = 3 * -(-ROWS // (size * gang.size))
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, steps if kind == "by step" else 3)
    for epoch in gang.epochs(3):
        batches = epoch.batches(size)
        for index, _ in enumerate(batches, 1):
            stop_once_saved(gang, name, stop)
            optimiser.step()
            if kind == "by step":
                scheduler.step()
            elif kind != "by epoch":
                done = (epoch.index + index / len(batches)) / 3
                optimiser.param_groups[0]["lr"] = 1 - done
        if kind == "by epoch":
            scheduler.step()
    return optimiser.param_groups[0]["lr"]


@pytest.mark.parametrize(("kind", "rows_in_step"), [("by step", 40), ("by epoch", None), ("by share", None)])
def test_other_schedules_end_with_the_run(kind, rows_in_step):
    pytest.importorskip("torch")
    fit = partial(scheduled, name=(name := f"ends {kind}"), kind=kind, rows_in_step=rows_in_step)
    stopped(partial(fit, stop=13), name, 2)
    assert train(fit, name, 1, resume=True, own=["steps"]).values == [pytest.approx(0)]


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


@pytest.mark.parametrize("workers", [1, 3])
def test_what_set_up_drew_for_all_ranks_comes_back(workers, request):
    def fit(gang, name, stop=None):
        rng = np.random.default_rng()
        features, salt = gang.broadcast((rng.normal(size=3), int(rng.integers(2**40))))
        share, token, scratch, used = 1 / gang.size, rng.random(), np.empty(2**16), set()
        tokens = gang.all_gather(token)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(20):
                stop_once_saved(gang, name, stop)
                scratch[:] = share
                used.add((*features, salt))
                assert tokens[gang.rank] == token or gang.size == 1
        return len(used), scratch[0], len(tokens)

    fit = partial(fit, name=(name := request.node.name))
    stopped(partial(fit, stop=3), name, 2)
    result = train(fit, name, workers, resume=True, own=["share", "tokens", "scratch", "used"])
    assert result.values == [(1, 1 / workers, workers)] * workers


def test_a_large_table_that_set_up_drew_is_refused_until_it_is_named():
    def fit(gang, stop=None):
        table = gang.broadcast(np.random.default_rng().normal(size=2**16))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(20):
                stop_once_saved(gang, "drawn", stop)
                gang.all_reduce(table[batch["id"]].sum(keepdims=True))

    stopped(partial(fit, stop=3), "drawn", 2)
    with pytest.raises(dl.ResumeError, match=r"another fit\.table"):
        train(fit, "drawn", 3, resume=True)
    assert len(train(fit, "drawn", 3, resume=True, own=["table"]).values) == 3


def test_only_what_is_taken_from_rank_0_is_named(capsys):
    def fit(gang, stop=None):
        of_epochs = 0
        for epoch in gang.epochs(2):
            is_first, of_steps = gang.rank == 0, 0
            for _ in epoch.batches(50):
                stop_once_saved(gang, "named", stop)
                of_steps += is_first
            of_epochs += of_steps
        return is_first, of_epochs

    stopped(partial(fit, stop=7), "named", 2)
    assert train(fit, "named", 3, resume=True, own=["of_epochs", "of_steps"]).values == [
        (True, 9),
        (False, 7),
        (False, 7),
    ]
    assert "goes on with rank 0's fit.of_epochs, fit.of_steps\n" in capsys.readouterr().err
