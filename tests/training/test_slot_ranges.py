"""With a range of slots, the bits do not depend on how many each rank has, or on when that changes."""

import os
import random
from functools import partial

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_info, threadpool_limits

import drumline as dl
from drumline.training.driver import generation, run_state
from drumline.training.member import reporter
from drumline.training.messages import AwaitSlots, MemberProgress
from tests.training.programs import crash_once_saved
from tests.training.test_helpers import rows


@pytest.fixture
def ordered(monkeypatch):
    """Gives runs the range (1, 4), and answers each member with any number. Lists what the members said."""
    said, draws = [], random.Random(0)
    member_spec, on_message = run_state.RunState.member_spec, generation.Generation._on_message

    def answer(self, connection, message):
        said.append(message)
        if isinstance(message, AwaitSlots):
            return draws.choice([1, 1, 2, 4, 9])
        return on_message(self, connection, message)

    def begin():
        monkeypatch.setattr(generation.Generation, "_on_message", answer)
        monkeypatch.setattr(
            run_state.RunState, "member_spec", lambda *a: replace(member_spec(*a), most_slots=4)
        )
        return said

    return begin


def fit(gang, name=None):
    reporter.INTERVAL_S = 1e-9  # So it looks for an order after every step.
    wide, weights = np.random.default_rng(0).random((300, 40), np.float32), np.ones(40, np.float32)
    scratch = {}
    gang.track(weights=weights)

    def fn(piece):
        room = scratch.setdefault(len(piece["x"]), np.zeros((len(piece["x"]), 300)))
        return (np.sin(np.outer(piece["x"], wide @ weights), out=room) @ wide).sum(0) * np.random.random()

    for epoch in gang.epochs(4):
        for batch in epoch.batches(100):
            if name:
                crash_once_saved(gang, name, 5, at=7)
            weights += np.cos(gang.map_reduce(fn, batch, 25)) + np.random.default_rng(gang.step).random()
    return weights.tobytes(), np.random.random()


@pytest.mark.parametrize("has_relays", [False, True])
def test_the_bits_are_those_of_one_slot(connected, ordered, monkeypatch, has_relays):
    clean = dl.train(fit, rows(), workers=3).values
    said, name = ordered(), f"ranged {has_relays}"
    monkeypatch.setattr(generation, "spans_machines", lambda _: has_relays)
    result = dl.train(partial(fit, name=name), rows(), workers=3, name=name, checkpoint_every=5)
    assert (result.generations, result.values) == (2, clean)
    assert {each.slots for each in said if isinstance(each, AwaitSlots)} == {1, 2, 4}
    reports = [each for each in said if isinstance(each, MemberProgress) and each.rows]
    assert {each.slots for each in reports} == {1, 2, 4}


def test_a_piece_has_one_thread_even_on_one_slot(connected, ordered):
    def threads(_=None):
        return np.array([max(each["num_threads"] for each in threadpool_info())], np.float32)

    def fit(gang):
        at_first = threads().item()
        threadpool_limits(2)
        return at_first, gang.map_reduce(threads, {"x": np.ones(1)}).item(), threads().item()

    ordered()
    assert dl.train(fit, workers=1).values == [(1, 1, 2)]


def test_a_function_that_can_have_no_helpers_is_given_no_other_lengths(connected, ordered):
    """Compiled code is one, and another length would change its kernels."""

    def fn(piece):
        os.environ["LENGTHS"] += f" {len(piece['x'])}"
        return np.array([pl.Series(piece["x"]).sum()])

    def fit(gang):
        os.environ["LENGTHS"] = ""
        for _ in range(3):
            gang.map_reduce(fn, {"x": np.ones(100)}, 25)
        return set(os.environ["LENGTHS"].split())

    ordered()
    assert dl.train(fit, workers=1).values == [{"25"}]
