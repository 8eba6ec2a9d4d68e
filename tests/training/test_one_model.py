"""Ranks hold one model: they begin equal and stay equal, or the run stops, unless told that they need not."""

import contextlib
import random
import time

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved


def train(fit, name=None, **options):
    return dl.train(fit, dl.range(100), **{"workers": 2, "name": name, "checkpoint_every": 4} | options)


def tracking(make, method="track"):
    def fit(gang):
        getattr(gang, method)(state=(state := make(gang)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                pass
        return state

    return fit


@pytest.mark.parametrize(
    ("make", "name"),
    [
        (lambda _: np.random.randn(3), "state"),
        (lambda _: {"same": np.ones(2), "layers": [np.random.randn(3)]}, "state.layers.0"),
        (lambda _: {"slope": random.random()}, "state.slope"),
        (lambda _: [random.random() for _ in range(1000)], "state"),
    ],
)
def test_floats_that_begin_apart_are_refused(connected, make, name):
    with pytest.raises(dl.GangFailedError, match=f"floats {name} differ between ranks 0 and 1.*per_rank"):
        train(tracking(make))


def test_other_values_and_declared_floats_may_differ(connected):
    def make(gang):
        return {"ids": np.full(2, gang.rank), "began": time.time(), "tick": time.perf_counter()}

    assert [each["ids"][0] for each in train(tracking(make)).values] == [0, 1]
    own = tracking(lambda gang: np.full(2, gang.rank + 0.5), "track_per_rank")
    assert [each[0] for each in train(own).values] == [0.5, 1.5]


def torch_fit(kind, drifts_from=None, name=None, begins_apart=False, declares=False):
    torch = pytest.importorskip("torch")
    from drumline.torch import average_gradients, init_process_group

    def fit(gang):
        model = wrapped = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.BatchNorm1d(2))
        if begins_apart:
            model[0].weight.data += gang.rank
        if kind == "ddp":
            init_process_group(gang)
            wrapped = torch.nn.parallel.DistributedDataParallel(model)
        optimiser = torch.optim.SGD(model.parameters(), lr=0.1)
        gang.track(model=model)
        if declares:
            gang.track_per_rank(own=model[0].bias)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                if name:
                    crash_once_saved(gang, name, 4, at=7)
                wrapped(torch.from_numpy(batch["id"]).float()[:, None]).square().mean().backward()
                if gang.step >= 4:  # The first checkpoint comes before any averaging.
                    if kind == "averaged":
                        average_gradients(gang, model, weight=gang.batch_rows)
                    optimiser.step()
                    optimiser.zero_grad()
                if drifts_from is not None and gang.step >= drifts_from:
                    model[0].bias.data += gang.rank * 1e-3
        weights = model[0].weight.tolist()
        model[0].weight.data += gang.rank  # Below the loop, ranks may do as they like.
        return weights

    return fit


@pytest.mark.parametrize("kind", ["ddp", "averaged"])
@pytest.mark.parametrize(("drifts_from", "saved"), [(5, 4), (9, 8)])
def test_parameters_that_drift_apart_stop_the_run_before_they_are_saved(connected, kind, drifts_from, saved):
    name = f"{kind}{drifts_from}"
    with pytest.raises(dl.GangFailedError, match=r"parameters 0\.bias differ between ranks 0 and 1"):
        train(torch_fit(kind, drifts_from), name, deterministic=False)
    with contextlib.suppress(dl.ResumeError):  # The run may stop before its last sound snapshot is saved.
        assert dl.load_checkpoint(name, running=True).step <= saved


@pytest.mark.parametrize("kind", ["ddp", "averaged"])
def test_parameters_that_are_made_equal_or_declared_stop_no_run(connected, kind):
    result = train(torch_fit(kind, name=kind, begins_apart=True), kind)
    assert result.values[0] == result.values[1] and result.generations == 2
    assert train(torch_fit(kind, drifts_from=5, declares=True)).steps == 10


def test_parameters_that_begin_apart_and_are_never_made_equal_are_refused(connected):
    with pytest.raises(dl.GangFailedError, match=r"floats model\.0\.weight differ.*when the loop begins"):
        train(torch_fit("alone", begins_apart=True))


def test_ranks_that_have_rounded_differently_may_stay_apart(connected):
    fit = torch_fit("averaged", drifts_from=0, name="mixed")

    def on_two_kinds_at_first(gang):
        if gang.generation == 0:
            gang._parts.snapshots.one_model.arithmetic = f"kind {gang.rank}"
        return fit(gang)

    assert train(on_two_kinds_at_first, "mixed").generations == 2


def test_a_lightning_rank_with_a_rate_of_its_own_stops_the_run(connected):
    lightning, torch = pytest.importorskip("lightning"), pytest.importorskip("torch")
    from drumline.lightning import Trainer

    class Line(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.linear = torch.nn.Linear(1, 1)

        def training_step(self, batch):
            return self.linear(batch["id"].float()[:, None]).mean()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0.01 * (1 + self.global_rank))

    with pytest.raises(dl.GangFailedError, match=r"parameters linear\.weight, linear\.bias differ"):
        train(lambda gang: Trainer(gang, 5, max_epochs=1).fit(Line()), checkpoint_every=100)
