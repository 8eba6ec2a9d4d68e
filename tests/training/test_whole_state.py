"""The digests by which two copies of a rank are compared differ exactly where their state does."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest

from drumline.training.member.replicas.whole_state import WholeState
from drumline.training.member.state.tracking import Tracker


class Member:
    def __init__(self, value):
        self.value = value


def digests_of(state):
    (tracker := Tracker()).objects["state"] = {"near": state, "other": 1}
    tracker.call_from(sys._getframe())
    found, obstacle = WholeState(tracker).digests()
    assert obstacle is None
    return found


STATES = {
    "a float": lambda n: n / 7,
    "a deep array": lambda n: [[SimpleNamespace(weights=np.full(3, n))]],
    "a long list": lambda n: [0] * 1000 + [n],
    "a key": lambda n: [{n: None}],
    "an object as a key": lambda n: {Member(n): 0},
    "a set of objects": lambda n: {Member(each + n) for each in range(0, 90, 9)},
    "a generator": np.random.default_rng,
}


@pytest.mark.parametrize("make", STATES.values(), ids=STATES)
def test_only_the_entry_that_differs_has_another_digest(make):
    one, same, other = (digests_of(make(n)) for n in (1, 1, 2))
    assert one == same
    assert {name for name, _ in one.items() ^ other.items()} == {"state.near"}


def test_the_order_of_keys_counts_but_not_that_of_attributes():
    assert digests_of([SimpleNamespace(a=1, b=2)]) == digests_of([SimpleNamespace(b=2, a=1)])
    assert digests_of([{"a": 1, "b": 2}]) != digests_of([{"b": 2, "a": 1}])


def test_what_a_branch_on_the_clock_sets_differs_whenever_the_clock_does():
    def fit(last):
        losses, seen, shown, other = [], [], [], []
        tracker.carrier.begin_epoch()
        digests = WholeState(tracker).digests()[0]
        other = [*other, 1]
        if 0 - last > 1:
            print(shown)
            seen.clear()
            last, losses = 0.0, []
        return digests, last, losses, seen, shown, other

    (tracker := Tracker()).call_from(sys._getframe())
    one, two = fit(0.1)[0], fit(0.2)[0]
    assert {name for name, _ in one.items() ^ two.items()} == {"fit.last", "fit.losses", "fit.seen"}


def test_a_time_limit_around_the_steps_excuses_nothing_that_they_set():
    def fit(elapsed):
        total = weights = 0
        tracker.carrier.begin_epoch()
        digests = WholeState(tracker).digests()[0]
        if elapsed < 3600:
            total += 1
        while elapsed < 3600:
            for _ in range(2):
                weights += 1
            elapsed += 3600
        return digests, total, weights

    (tracker := Tracker()).call_from(sys._getframe())
    one, two = fit(0.1)[0], fit(0.2)[0]
    assert {name for name, _ in one.items() ^ two.items()} == {"fit.elapsed"}


def test_a_key_that_no_code_spells_is_in_no_name():
    secret = "".join(reversed("terces a"))
    one, other = (digests_of({secret: n}) for n in (1, 2))
    assert {name for name, _ in one.items() ^ other.items()} == {"state.near.<key 0>"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the loop's own branches are read")
def test_what_a_helpers_branch_on_the_clock_sets_differs_whenever_the_clock_does():
    class Logger(SimpleNamespace):
        def log(self, now):
            if now - self.last > 60:
                self.last, self.losses = now, []

    one, other = (digests_of(Logger(last=last, losses=[])) for last in (0.1, 0.2))
    assert "state.near.losses" in {name for name, _ in one.items() ^ other.items()}
