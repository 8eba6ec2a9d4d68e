"""A named edit applies from the checkpoint on, wherever its value lies. All else keeps its saved value."""

import argparse
import random
from functools import partial

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved, naming_edits

pytestmark = pytest.mark.usefixtures("connected")


def resumed(fit, name, first, second, workers=(2, 2), is_edit=True, own=()):
    dl.train(lambda gang: fit(gang, *first), dl.range(120), workers=workers[0], name=name)
    options = {"workers": workers[1], "name": name, "resume": True}
    train = partial(dl.train, lambda gang: fit(gang, *second), dl.range(120), **options)
    changed = ["workers", *own]
    return (naming_edits(train, changed) if is_edit else train(changed=changed)).values


def resumed_after_edit(fit, options):
    train = partial(dl.train, lambda gang: fit(gang, True), dl.range(120), resume=True, **options)
    return naming_edits(train).values


@pytest.mark.parametrize("tracks", [False, True])
def test_a_constant_beside_a_counter_follows_an_edit_and_the_size(tracks):
    def fit(gang, epochs, rate):
        from sklearn.linear_model import SGDRegressor

        made = rate, gang.size
        args, table, pair, log = argparse.Namespace(made=made, steps=0), {"made": made}, [made, 0], [made]
        estimator = SGDRegressor(eta0=rate)
        if tracks:
            gang.track(table=table, pair=pair, log=log, nested={"args": args})
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(60 // gang.size):
                args.steps += 1
                table["steps"], pair[1] = table.get("steps", 0) + 1, pair[1] + 1
                log.append(0)
                estimator.partial_fit([[1.0]], [1.0])
        made = {args.made, table["made"], pair[0], log[0], (estimator.eta0, gang.size)}
        return made, {args.steps, table["steps"], pair[1], len(log) - 1, estimator.t_ - 1}

    pytest.importorskip("sklearn")
    own = "steps", "pair", "log", "estimator"
    assert resumed(fit, f"beside {tracks}", (1, 0.1), (2, 0.2), (2, 3), own=own) == [({(0.2, 3)}, {4})] * 3


def test_code_below_the_loop_does_not_feed_a_resume():
    def fit(gang, epochs, rate):
        gang.track(state=(state := {"rate": rate, "runs": 0}))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(30):
                pass
        state["runs"] += 1
        return state

    assert resumed(fit, "below", (1, 0.1), (2, 0.2))[0] == {"rate": 0.2, "runs": 1}


def scheduled(gang, epochs, kind, tracks=False, by_hand=False):
    import torch
    from torch.optim import lr_scheduler

    optimiser = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0)
    scheduler = lr_scheduler.CosineAnnealingLR(optimiser, epochs - (kind != "cosine"))
    if kind == "sequence":
        scheduler = lr_scheduler.SequentialLR(optimiser, [lr_scheduler.LinearLR(optimiser), scheduler], [1])
    if tracks:
        gang.track(optimiser=optimiser, scheduler=scheduler)
    rates = []
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(30):
            optimiser.step()
        rates.append(optimiser.param_groups[0]["lr"])
        scheduler.step()
        if by_hand:
            optimiser.param_groups[0]["lr"] += 0.5
    return rates[3:]


@pytest.mark.parametrize(("kind", "tracks"), [("cosine", False), ("cosine", True), ("sequence", False)])
def test_a_scheduler_with_a_new_length_gives_the_rates_of_the_longer_run(kind, tracks):
    pytest.importorskip("torch")
    [longer] = dl.train(lambda gang: scheduled(gang, 6, kind), dl.range(120), workers=1).values
    assert resumed(scheduled, f"{kind} {tracks}", (3, kind, tracks), (6, kind, tracks))[0] == longer


def test_a_new_length_is_refused_if_the_loop_also_sets_the_rate():
    pytest.importorskip("torch")
    with pytest.raises(dl.ResumeError, match=r"constants of the scheduler scheduled\.scheduler"):
        resumed(scheduled, "by hand", (1, "cosine", False, True), (6, "cosine", False, True))


def test_a_layer_that_set_up_no_longer_freezes_is_trained():
    torch = pytest.importorskip("torch")

    def fit(gang, epochs, is_frozen):
        gang.track(layer=(layer := torch.nn.Linear(1, 1).requires_grad_(not is_frozen)))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(30):
                pass
        return layer.weight.requires_grad

    assert resumed(fit, "frozen", (1, True), (2, False)) == [True, True]


def test_ranks_that_join_a_single_one_get_their_own_streams_and_constants():
    def fit(gang, epochs):
        own, shared = np.random.default_rng(gang.rank), np.random.default_rng(0)
        state, scratch, weights = {"rank": gang.rank}, np.zeros(1), np.zeros(1)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(30 // gang.size):
                state["step"], scratch[:] = gang.step, batch["id"].sum()
                weights += gang.all_reduce(scratch)
                draws = gang.all_gather((own.random(), np.random.rand(), random.random(), shared.random()))
        return state["rank"], [len(set(each)) for each in zip(*draws, strict=True)], weights.item()

    expected = [(rank, [3, 3, 3, 1], 2 * sum(range(120))) for rank in range(3)]
    own = "step", "scratch", "weights", "draws"
    assert resumed(fit, "streams", (1,), (2,), (1, 3), is_edit=False, own=own) == expected


def test_a_tracked_name_follows_its_array_into_a_scalar():
    def fit(gang):
        gang.track(bias=(bias := np.zeros(())))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(30):
                bias = bias - 1

    dl.train(fit, dl.range(120), workers=2, name="scalar")
    dl.train(fit, dl.range(120), workers=2, name="scalar", init_from="scalar")
    assert dl.load_checkpoint("scalar").state["bias"] == -4


def test_an_edited_function_above_the_batch_loop_takes_effect_in_mid_epoch():
    def fit(gang, is_edited):
        for epoch in gang.epochs(1):
            schedule = partial((lambda by: 2 * by) if is_edited else (lambda by: 3 * by), 1)
            for _ in epoch.batches(10):
                if not is_edited:
                    crash_once_saved(gang, "function", 2)
                used = schedule()
        return used

    options = {"workers": 2, "name": "function", "checkpoint_every": 2, "max_restarts": 0}
    with pytest.raises(dl.GangFailedError):
        dl.train(lambda gang: fit(gang, False), dl.range(120), **options)
    assert resumed_after_edit(fit, options) == [2, 2]


@pytest.mark.parametrize("workers", [(3, 2), (2, 3)])
def test_shares_have_all_rows_after_a_resize_in_the_first_epoch(workers):
    def fit(gang):
        ids = gang.share()["id"].tolist()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(12 // gang.size):
                if gang.size == workers[0]:
                    crash_once_saved(gang, f"share {workers}", 3)
        return ids

    options = {"name": f"share {workers}", "checkpoint_every": 3, "max_restarts": 0}
    with pytest.raises(dl.GangFailedError):
        dl.train(fit, dl.range(120), workers=workers[0], **options)
    shares = dl.train(
        fit, dl.range(120), workers=workers[1], resume=True, changed=["workers", "ids"], **options
    ).values
    assert sorted(each for share in shares for each in share) == list(range(120))


def test_a_warm_start_does_not_replace_a_figure_that_the_other_run_never_changed():
    def night(mean, sets_it_later=False):
        def fit(gang):
            figures = {"best": 9.0} | ({} if sets_it_later else {"mean": mean})
            gang.track(figures=figures)
            figures["mean"] = mean
            for _ in gang.epochs(1):
                figures["best"] = min(figures["best"], mean)
            return figures

        return fit

    dl.train(night(2.0), workers=1, name="figures")
    with pytest.raises(dl.ResumeError, match=r"tracked figures\.mean is 3\.0"):
        dl.train(night(3.0), workers=1, init_from="figures")
    for _ in range(2):
        values = dl.train(night(3.0, True), workers=1, name="figures", init_from="figures").values
        assert values == [{"best": 2.0, "mean": 3.0}]


def test_a_tracked_table_whose_codes_changed_places_is_refused():
    def fit(gang, epochs, modes):
        gang.track(codes=(codes := {mode: code for code, mode in enumerate(modes)}))
        for _ in gang.epochs(epochs):
            pass
        return codes

    with pytest.raises(dl.ResumeError, match=r"codes(\.a was 0, and is now 1| has other contents)"):
        resumed(fit, "codes", (1, "abc"), (2, "cab"), is_edit=False)


def test_a_list_that_set_up_reloads_is_not_doubled():
    def fit(gang, epochs, history):
        for epoch in gang.epochs(epochs):
            history.append(epoch.index)
        return history

    assert resumed(fit, "reloaded", (2, []), (3, [0, 1]))[0] == [0, 1, 2]


def test_a_single_ranks_state_that_is_reset_before_it_is_read_stays_right_once_named():
    torch = pytest.importorskip("torch")

    def fit(gang, epochs):
        meter, weight = {"total": 0}, torch.zeros(1, requires_grad=True)
        for epoch in gang.epochs(epochs):
            meter["total"] = 0
            for i, batch in enumerate(epoch.batches(30 // gang.size)):
                if i % 2 == 0:
                    weight.grad = None
                (weight * batch["id"].sum()).backward()
                meter["total"] += int(batch["id"].sum())
        return sum(gang.all_gather(meter["total"]))

    assert resumed(fit, "reset", (1,), (2,), (1, 2), is_edit=False, own=["meter"]) == [7140] * 2


def test_choosing_another_function_in_mid_epoch_leaves_the_first_as_it_is():
    def fit(gang, is_edited):
        square, same = (lambda x: x * x), (lambda x: x)
        for epoch in gang.epochs(1):
            loss = same if is_edited else square
            for _ in epoch.batches(10):
                if not is_edited:
                    crash_once_saved(gang, "chosen", 2)
                used = loss(3), square(3), same(3)
        return used

    options = {"workers": 2, "name": "chosen", "checkpoint_every": 2, "max_restarts": 0}
    with pytest.raises(dl.GangFailedError):
        dl.train(lambda gang: fit(gang, False), dl.range(120), **options)
    assert resumed_after_edit(fit, options)[0] == (3, 9, 3)


@pytest.mark.parametrize("make", [np.array, list, dict.fromkeys])
def test_choosing_another_table_in_mid_epoch_leaves_the_first_as_it_is(make):
    def fit(gang, is_edited):
        low, high, box = make([1]), make([2]), argparse.Namespace()
        other, another = make([3]), make([4])
        for epoch in gang.epochs(1):
            chosen = used = high if is_edited else low
            box.table = another if is_edited else other
            for _ in epoch.batches(10):
                if not is_edited:
                    crash_once_saved(gang, f"table {make.__name__}", 2)
                seen = [int(*each) for each in (chosen, used, low, high, other, another)], len(box.table)
        return seen[0]

    options = {"workers": 2, "name": f"table {make.__name__}", "checkpoint_every": 2, "max_restarts": 0}
    with pytest.raises(dl.GangFailedError):
        dl.train(lambda gang: fit(gang, False), dl.range(120), **options)
    found = resumed_after_edit(fit, options)[0]
    assert found == [2, 2, 1, 2, 3, 4]


@pytest.mark.parametrize("warms_up", [False, True])
def test_a_longer_lambda_schedule_does_not_begin_at_a_rate_of_zero(warms_up):
    torch = pytest.importorskip("torch")

    def fit(gang, epochs):
        kinds = torch.optim.lr_scheduler
        optimiser, rates = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0), []
        scheduler = kinds.LambdaLR(optimiser, lambda epoch: 1 - epoch / epochs)
        if warms_up:
            scheduler = kinds.SequentialLR(optimiser, [kinds.ConstantLR(optimiser, 0.125), scheduler], [1])
        for _ in gang.epochs(epochs + warms_up):
            rates.append(optimiser.param_groups[0]["lr"])
            optimiser.step()
            scheduler.step()
        return rates

    assert resumed(fit, f"lambda {warms_up}", (2,), (4,))[0][-4:] == [1, 0.5, 0.5, 0.25]
