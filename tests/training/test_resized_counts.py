"""A count that each rank kept for itself is not multiplied by a resume with other workers."""

from functools import partial

import numpy as np
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def fit(gang, add, max_steps):
    count, steps = 0, 0
    for epoch in gang.epochs(3, max_steps=max_steps):
        for batch in epoch.batches(10):
            count, steps = count + add(gang, batch["id"]), steps + 1
    return count, steps


def resized(name, add, before, after, stop, changed=()):
    train = partial(dl.train, data=dl.range(126), name=name)
    train(partial(fit, add=add, max_steps=stop), workers=before)
    return train(
        partial(fit, add=add, max_steps=99), workers=after, resume=True, changed=["workers", *changed]
    )


OWN = {
    "rows": (lambda gang, ids: len(ids), 2, 1),
    "cells": (lambda gang, ids: np.array([0.0, 5 * len(ids)]), 2, 3),
    "a sum of one rank": (lambda gang, ids: np.sin(ids).sum(), 1, 2),
}


@pytest.mark.parametrize("stop", [7, 9])
@pytest.mark.parametrize("what", OWN)
def test_a_count_that_was_equal_on_all_ranks_is_refused(what, stop):
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'fit.count'\]"):
        resized(f"{what} {stop}", *OWN[what], stop)


def test_it_may_be_named():
    assert resized("named", *OWN["rows"], 7, ["count"]).values == [(63 + 2 * 126, 7 + 2 * 13)]


@pytest.mark.parametrize("before", [1, 2])
def test_a_count_of_all_ranks_rows_needs_no_naming(before):
    def add(gang, ids):
        return gang.all_reduce(np.array([len(ids)])).item()

    assert resized(f"shared {before}", add, before, 3, 9).values[0][0] == 3 * 126


def test_nor_does_it_if_the_size_grows_by_the_number_of_epochs():
    def add(gang, ids):
        return gang.all_reduce(np.array([len(ids)])).item()

    train = partial(dl.train, data=dl.range(240), name="by epochs")
    train(partial(fit, add=add, max_steps=18), workers=2)
    result = train(partial(fit, add=add, max_steps=99), workers=3, resume=True, changed=["workers"])
    assert result.values[0][0] == 3 * 240
