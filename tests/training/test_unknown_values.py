"""Set-up's values are compared by their parts or their pickles. Only listed handles always pass for equal."""

import io
import math
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, **options):
    return dl.train(fit, dl.range(120), **{"workers": 1} | options, name=name).values[0]


class Rule:
    def __init__(self, weight):
        self.weight, self.others = weight, {self}


def event_with(number):
    """A library's object that cannot be pickled."""
    (event := threading.Event()).numbers = [number]
    return event


def teacher(number):
    train(lambda gang: gang.track(w=np.full(1, number)), "teacher")
    return dl.load_checkpoint("teacher")


EDITS = {
    "a checkpoint": (lambda _: dl.load_checkpoint("teacher"), lambda held: held.state["w"][0]),
    "a column of Polars": (
        lambda n: pl.repeat(n, 3 * 10**6, dtype=pl.Int64, eager=True).rechunk().to_numpy(),
        lambda held: held[0],
    ),
    "a set of patterns": (lambda n: {re.compile("x" * n)}, lambda held: sum(len(e.pattern) for e in held)),
    "a text in memory": (lambda n: io.StringIO("x" * n), lambda held: len(held.getvalue())),
    "a member that is hashed by address": (lambda n: {Rule(n)}, lambda held: sum(e.weight for e in held)),
    "an optimiser of rows": (dl.RowSGD, lambda held: str(held).count("1")),
    "a native function": (lambda n: math.ceil if n == 1 else math.floor, lambda held: held(0.5)),
    "an object without a pickle": (event_with, lambda held: held.numbers[0]),
    "a control": (lambda n: [n], lambda held: held[0]),
}


@pytest.mark.parametrize("way", EDITS)
def test_an_edit_of_a_value_that_the_loop_names_is_refused(way):
    make, read = EDITS[way]

    def fit(gang, epochs, number):
        total, held = 0, make(number)
        for _ in gang.epochs(epochs):
            total += int(read(held))
        return total

    teacher(1)
    assert train(partial(fit, epochs=1, number=1), way) == 1
    assert train(partial(fit, epochs=2, number=1), way, resume=True) == 2
    teacher(5)
    with pytest.raises(dl.ResumeError, match="held"):
        train(partial(fit, epochs=3, number=5), way, resume=True)


def test_a_restart_keeps_the_checkpoint_that_set_up_loaded(tmp_path):
    """Another run of that name finishes while this one trains."""
    waits, goes = str(tmp_path / "waits"), str(tmp_path / "goes")

    def fit(gang):
        total, held = np.zeros(1), dl.load_checkpoint("teacher")
        gang.track(total=total)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.step == 4 and not gang.generation:
                    open(waits, "w").close()
                    while not os.path.exists(goes):
                        time.sleep(0.02)
                crash_once_saved(gang, "student", 4)
                total += held.state["w"]
        return total.item()

    teacher(1)
    with ThreadPoolExecutor() as pool:
        student = pool.submit(train, fit, "student", checkpoint_every=4, unchecked=[waits, goes])
        while not (os.path.exists(waits) or student.done()):
            time.sleep(0.02)
        teacher(5)
        open(goes, "w").close()
    assert student.result() == 12


def test_a_restart_keeps_what_the_loop_changed_in_a_loaded_checkpoint():
    def fit(gang):
        held = dl.load_checkpoint("teacher")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "changes it", 4)
                held.state["w"] = held.state["w"] + 1
        return held.state["w"].item()

    teacher(1)
    assert train(fit, "changes it", checkpoint_every=4) == 13


def test_a_text_in_memory_gets_its_first_value_back():
    def fit(gang):
        held = io.StringIO(str(time.time()))
        first = held.getvalue()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "text", 4)
        return held.getvalue() == first

    assert train(fit, "text", checkpoint_every=4)
