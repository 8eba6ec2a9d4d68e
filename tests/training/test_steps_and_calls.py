"""What a step and an asynchronous call promise beyond their sums."""

import functools

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def test_an_asynchronous_call_sums_what_its_input_held_at_the_call():
    def fit(gang):
        values = np.ones(200_000)
        call = gang.all_reduce_async(values)
        values[:] = 100
        return set(call.wait().tolist())

    assert dl.train(fit, workers=3).values == [{3.0}] * 3


def test_a_step_without_a_collective_call_ends_together_on_all_ranks(tmp_path):
    def fit(gang):
        done, behind = 0, []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                behind += [done] * (done > 0 and not (tmp_path / f"{1 - gang.rank}-{done}").exists())
                sum(range(200_000 * gang.rank))
                (tmp_path / f"{gang.rank}-{(done := done + 1)}").touch()
        return done, behind

    assert dl.train(fit, dl.range(40), workers=2).values == [(20, [])] * 2


def test_the_entries_of_a_cache_come_back_after_a_restart(request):
    def fit(gang):
        first_step = functools.lru_cache(lambda key: gang.step)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                crash_once_saved(gang, name, 4)
                first_step(gang.step % 2)
        return first_step(0), first_step(1)

    name = request.node.name
    result = dl.train(fit, dl.range(8), workers=1, name=name, checkpoint_every=2)
    assert (result.values, result.generations) == ([(0, 1)], 2)
