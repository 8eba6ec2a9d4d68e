"""A resume with other workers goes on with no count or schedule that has not been named."""

from functools import partial

import numpy as np
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def fit(gang, add, max_steps):
    count, steps = 0, np.full(1, 0.5)
    gang.track(steps=steps)
    for epoch in gang.epochs(3, max_steps=max_steps):
        for batch in epoch.batches(10):
            count, steps = count + add(gang, batch["id"]), steps + 1
    return count, int(steps[0])


def resized(name, add, before, after, stop, changed=()):
    train = partial(dl.train, data=dl.range(126), name=name)
    train(partial(fit, add=add, max_steps=stop), workers=before)
    return train(
        partial(fit, add=add, max_steps=99),
        workers=after,
        resume=True,
        changed=["workers", "steps", *changed],
    )


OWN = {
    "rows": (lambda gang, ids: len(ids), 2, 1),
    "cells": (lambda gang, ids: np.array([0.0, 5 * len(ids)]), 2, 3),
    "a sum of one rank": (lambda gang, ids: np.sin(ids).sum(), 1, 2),
    "one rank's sums": (lambda gang, ids: np.bincount(ids % 100, minlength=100), 1, 2),
    "batches": (lambda gang, ids: 1, 2, 3),
}


@pytest.mark.parametrize("stop", [7, 9])
@pytest.mark.parametrize("what", OWN)
def test_a_count_that_was_equal_on_all_ranks_is_refused(what, stop):
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'steps', 'fit.count'\]"):
        resized(f"{what} {stop}", *OWN[what], stop)


def test_it_may_be_named():
    assert resized("named", *OWN["rows"], 7, ["count"]).values == [(63 + 2 * 126, 7 + 2 * 13)]


@pytest.mark.parametrize("before", [1, 2])
def test_a_count_of_all_ranks_rows_stays_exact(before):
    def add(gang, ids):
        return gang.all_reduce(np.array([len(ids)])).item()

    assert resized(f"shared {before}", add, before, 3, 9, ["count"]).values[0][0] == 3 * 126


def longer(fit, name, changed=(), **options):
    """One epoch with two workers, and the second with one."""
    train = partial(dl.train, data=dl.range(120), name=name, **options)
    train(partial(fit, epochs=1), workers=2)
    return train(partial(fit, epochs=2), workers=1, resume=True, changed=["workers", *changed]).values[0]


@pytest.mark.parametrize("zero", [0, np.zeros(1)], ids=["number", "array"])
def test_a_tracked_count_of_validation_rows_is_refused(zero):
    def fit(gang, epochs):
        gang.track(counts=(counts := {"rows": zero + 0}))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                pass
            counts["rows"] += sum(len(batch["id"]) for batch in gang.validation(10))

    with pytest.raises(dl.ResumeError, match=r"'counts\.rows'"):
        longer(fit, f"held out {zero}", validation=dl.range(14))


def adding_up(name, add, before, after, changed=(), **options):
    def fit(gang, epochs):
        gang.track(sums=(sums := {"total": np.zeros(1)}))
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                sums["total"] = sums["total"] + add(gang, batch["id"])
        return sums["total"].item()

    train = partial(dl.train, data=dl.range(100), name=name, **options)
    train(partial(fit, epochs=1), workers=before)
    return partial(train, partial(fit, epochs=2), workers=after, resume=True, changed=["workers", *changed])


def own_quarter(gang, ids):
    return ids.sum() / 4


@pytest.mark.parametrize("every", [1, 1000])
def test_one_workers_tracked_sum_of_fractions_is_not_doubled(every):
    resume = adding_up(f"fractions {every}", own_quarter, 1, 2, checkpoint_every=every)
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'sums.total'\]"):
        resume()
    assert resume(workers=1, changed=[]).values == [2475]


def test_that_sum_may_be_named():
    assert sum(adding_up("named fractions", own_quarter, 1, 2, ["sums.total"])().values) == 3 * 1237.5


def test_a_tracked_sum_that_is_equal_on_all_ranks_is_refused_at_the_start():
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'sums.total'\]"):
        adding_up("equal fractions", lambda gang, ids: len(ids) / 8, 2, 1)()


def test_trained_tensors_and_their_optimiser_need_no_naming_but_a_buffer_does():
    torch = pytest.importorskip("torch")

    def fit(gang, epochs):
        model = torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.BatchNorm1d(1))
        model.load_state_dict(gang.broadcast(model.state_dict()))
        model.register_buffer("seen", torch.zeros(1))
        gang.track(model=model, optimiser=(optimiser := torch.optim.Adam(model.parameters())))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                optimiser.zero_grad()
                model(torch.arange(2.0)[:, None]).square().sum().backward()
                optimiser.step()
                model.seen += 0.125

    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'model._buffers'\]"):
        longer(fit, "buffer")


class Decay:
    def rate(self, gang):
        return 1 - (gang.step + 1) / 12


def decaying(gang, epochs, size):
    decay = Decay()
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(size(gang)):
            rate = decay.rate(gang)
    return rate


def test_a_schedule_by_hand_keeps_its_rows_or_is_named():
    fixed, shared = partial(decaying, size=lambda _: 10), partial(decaying, size=lambda gang: 20 // gang.size)
    with pytest.raises(dl.ResumeError, match=r"had 20 rows, and now has 10.*'rate', 'schedule'"):
        longer(fixed, "by hand", ["rate"])
    assert longer(fixed, "by hand", ["rate", "schedule"]) == -0.5
    assert longer(shared, "by hand", ["rate"]) == 0
