"""Another kind of processor may give other bits, so a run goes on with one only if it is told to."""

import os
import time

import numpy as np
import pytest

import drumline as dl
from drumline.training.member.set_up import check


def train(name, kinds, epochs=1, **options):
    """`kinds` has a letter for each rank of each generation. All but the last generation are lost."""

    def fit(gang, kinds=kinds):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(1):
                weights += 1
                if gang.generation < len(kinds) - 1 and gang.step >= 10 and has_checkpoint():
                    os._exit(1)
        return weights[0]

    def has_checkpoint():
        while True:
            try:
                return dl.load_checkpoint(name)
            except dl.Error:
                time.sleep(0.05)

    def on_its_kind(gang):
        check.processor_kind = lambda: kinds[gang.generation][gang.rank]
        return fit(gang)

    return dl.train(on_its_kind, dl.range(40), workers=2, name=name, checkpoint_every=2, **options).values


def test_a_restart_on_another_kind_is_refused_until_it_is_named(connected):
    with pytest.raises(dl.Error, match=r"changed=\['processor'\]"):
        train("moved", ["aa", "ab"])
    assert train("moved", ["bb"], resume=True, changed=["processor", "kinds"]) == [20, 20]


@pytest.mark.parametrize(
    ("kinds", "options"), [("aa aa", {}), ("ab ba", {}), ("aa bb", {"deterministic": False})]
)
def test_a_run_that_keeps_its_kind_or_has_no_bits_to_keep_goes_on(connected, kinds, options):
    assert train(kinds, kinds.split(), **options) == [20, 20]


def test_a_finished_run_is_extended_on_any_kind(connected):
    train("extended", ["aa"])
    assert train("extended", ["bb"], epochs=2, resume=True, changed=["kinds"]) == [40, 40]
