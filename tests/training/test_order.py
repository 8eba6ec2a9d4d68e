"""Code that runs again after a restart sees what it saw the first time."""

import itertools
import json
import os
from functools import partial

import numpy as np
import pytest

import drumline as dl
from drumline.training.member.state.snapshots import Snapshots
from tests.training.programs import began_at, crash_once_saved
from tests.training.test_resizing import Stop, stop_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, **options):
    """An epoch has ten steps."""
    return dl.train(fit, dl.range(100), **{"workers": 2, "name": name, "checkpoint_every": 4} | options)


@pytest.mark.parametrize(("step", "epoch_index"), [(4, 0), (16, 1), (20, 1)])
def test_set_up_and_the_code_above_the_batch_loop_see_the_same_each_time(step, epoch_index, tmp_path):
    def fit(gang):
        def note(place, *values):
            with open(tmp_path / f"{gang.generation}-{gang.rank}-{place}", "w") as file:
                json.dump(values, file)

        weights, settings, past = np.ones(1), {"rate": 0.5}, []
        gang.track(weights=weights, settings=settings)
        note("set-up", weights[0], settings["rate"])
        for epoch in gang.epochs(3):
            note(epoch.index, weights[0], settings["rate"], past, gang.step, np.random.random())
            gang.report(began_with=weights[0])
            for _ in epoch.batches(5):
                crash_once_saved(gang, tmp_path.name, step, at=step + 1)
                weights += settings["rate"]
                settings["rate"] *= 0.9
                past.append(np.random.random())

    result = train(fit, tmp_path.name)
    for rank, place in itertools.product((0, 1), ("set-up", epoch_index)):
        assert (tmp_path / f"1-{rank}-{place}").read_text() == (tmp_path / f"0-{rank}-{place}").read_text()
    assert result.metrics["step"].to_list() == [0, 10, 20]


def warm(gang, name, stop=None):
    weights = np.zeros(50_000)
    gang.track(weights=weights)
    began_with = float(weights[0])
    for epoch in gang.epochs(2):
        for _ in epoch.batches(5):
            if name:
                crash_once_saved(gang, name, 4)
                stop_once_saved(gang, name, stop)
            weights += 1
    return began_with, weights[0]


def test_init_from_fills_every_generation_from_one_checkpoint_even_once_that_is_deleted(connected):
    train(partial(warm, name=None), "monday")
    with pytest.raises(dl.TaskError) as stopped:
        train(partial(warm, name="tuesday", stop=16), "tuesday", init_from="monday")
    assert Stop.__name__ in str(stopped.value)
    connected.cli("checkpoints", "delete", "monday")
    assert train(
        partial(warm, name=None),
        "tuesday",
        resume=True,
        changed=["workers", "name", "stop", "schedule", "weights"],
        workers=1,
    ).values == [(20, 20 + 16 + 8)]


def restructured(gang, name, how, tracks, stop=None):
    import torch
    from torch.nn.utils import prune

    from drumline.torch import average_gradients

    model = torch.nn.Sequential(torch.nn.Linear(1, 4), torch.nn.Linear(4, 1))
    optimiser = torch.optim.Adam(model[1].parameters(), 0.1)
    group = optimiser.param_groups[0]  # `load_state_dict` would put another in its place.
    gang.track(model=model, **({"optimiser": optimiser} if tracks else {}))
    for epoch in gang.epochs(4):
        group["lr"] *= 0.5
        if epoch.index == 1:
            optimiser.add_param_group({"params": model[0].parameters()})
            model.register_buffer("seen", torch.zeros(1))
        if epoch.index:
            prune.l1_unstructured(model[0], "weight" if epoch.index % 2 else "bias", 1)
        for batch in epoch.batches(5):
            if how == "restart":
                crash_once_saved(gang, name, stop)
            elif how == "stop":
                stop_once_saved(gang, name, stop)
            model.zero_grad()
            model(torch.from_numpy(batch["id"]).float()[:, None] / 99).square().mean().backward()
            average_gradients(gang, model)
            optimiser.step()
            if epoch.index:
                model.seen += 1
    return {key: value.tolist() for key, value in model.state_dict().items()}


@pytest.mark.parametrize(
    ("how", "tracks", "step"), [("restart", True, 24), ("restart", False, 16), ("stop", True, 24)]
)
def test_an_object_whose_structure_has_changed_comes_back(how, tracks, step, request):
    pytest.importorskip("torch")
    fit = partial(restructured, name=(name := request.node.name), tracks=tracks, stop=step)
    if how == "stop":
        with pytest.raises(dl.TaskError, match="Stop"):
            train(partial(fit, how=how), name)
        result = train(partial(fit, how=None), name, resume=True, changed=["how"])
    else:
        assert (result := train(partial(fit, how=how), name)).generations == 2
    assert result.values == train(partial(fit, how=None), None).values


def test_a_model_that_set_up_now_makes_wider_is_refused():
    torch = pytest.importorskip("torch")

    def fit(gang, width, epochs):
        gang.track(model=torch.nn.Linear(1, width))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(50):
                pass

    train(partial(fit, width=2, epochs=1), "wider")
    with pytest.raises(dl.ResumeError, match=r"'model' does not fit.*weight is .*\[3, 1\].*\[2, 1\]"):
        train(partial(fit, width=3, epochs=2), "wider", resume=True)


def test_a_name_that_an_earlier_epoch_tracked_stays_tracked():
    def fit(gang):
        for epoch in gang.epochs(3):
            if epoch.index == 0:
                gang.track(average=(average := np.zeros(1)))
            for _ in epoch.batches(5):
                crash_once_saved(gang, "late", 16)
                average += 1

    assert train(fit, "late").generations == 2
    assert dl.load_checkpoint("late").state["average"].tolist() == [30]


def test_a_resume_that_enters_no_loop_is_refused_and_keeps_the_model():
    train(partial(warm, name=None), "unlooped")
    with pytest.raises(dl.ResumeError, match="did not enter"):
        train(lambda gang: gang.track(weights=np.zeros(50_000)), "unlooped", resume=True)
    assert dl.load_checkpoint("unlooped").state["weights"][0] == 20


def test_an_epochs_first_state_is_handed_over_once():
    def fit(gang):
        weights, store = np.zeros(2**17), gang._parts.snapshots._store
        gang.track(weights=weights)
        put = store.put_if_room
        store.put_if_room = lambda name, *rest: os.environ.update({f"PUT {name}": ""}) or put(name, *rest)
        for epoch in gang.epochs(2):
            for _ in epoch.batches(5):
                weights += 1
        kinds = (name.split("-")[-2] for name in os.environ if name.startswith("PUT "))
        return [each for each in kinds if each != "end"]

    assert train(fit, "once", workers=1, checkpoint_every=7).values[0] == [
        *("epoch0", "start", "step", "step"),
        *("epoch1", "start", "step", "step", "step"),
    ]


def test_a_snapshot_in_an_epoch_whose_first_state_was_not_kept_waits_for_its_end():
    def fit(gang):
        Snapshots.wants_start = lambda *_, **__: False
        total = 0
        for epoch in gang.epochs(3):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "short", 20, at=27)
                total += 1
        return began_at(gang), total

    assert train(fit, "short").values[0] == (20, 30)


def test_short_epochs_keep_their_first_state_only_if_a_snapshot_is_near():
    def fit(gang):
        kept = []
        for epoch in gang.epochs(12):
            kept.append(gang._parts.snapshots.start is not None)
            gang._parts.snapshots.start_cost_s = 1e6
            for _ in epoch.batches(5):
                pass
        return [index for index, is_kept in enumerate(kept) if is_kept]

    assert train(fit, "near", checkpoint_every=95).values == [[0, 8, 9]] * 2
