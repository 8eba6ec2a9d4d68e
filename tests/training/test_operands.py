"""A loop may wait for its batches in the middle of an expression."""

import argparse
import contextlib
import csv
import os
import sys
from collections import defaultdict

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved


def appended_to_a_new_list(gang, train_epoch, _):
    history = defaultdict(list)
    for epoch in gang.epochs(3):
        history["loss"].append(train_epoch(epoch))
    return dict(history)


def method_of_what_the_loop_changes(gang, train_epoch, _):
    class Meter:
        total = 0

        def mean(self, by):
            return self.total / by

    def counting(epoch, meter):
        for _ in epoch.batches(5):
            meter.total += train_epoch.step()
        return 2

    run = argparse.Namespace(losses=[])
    for epoch in gang.epochs(3):
        meter = Meter()
        with contextlib.nullcontext():
            run.losses.append({"epoch": epoch.index, "mean": meter.mean(by=counting(epoch, meter))})
    return run.losses


def value_before_next(gang, _, step):
    weights, total = np.zeros(1), 0
    for epoch in gang.epochs(3):
        batches = epoch.batches(5)
        with contextlib.suppress(StopIteration):
            while True:
                weights, total = np.add(weights, total + len(next(batches)["id"])), total + step()
    return weights.tolist(), total


def written_to_a_file(gang, train_epoch, _):
    with open(os.devnull, "a") as file:
        log, lengths = csv.writer(file), []
        for epoch in gang.epochs(3):
            lengths.append(log.writerow([epoch.index, train_epoch(epoch)]))
    return lengths


def in_a_constructor(gang, _, step):
    class Totals:
        def __init__(self, epoch):
            self.total = 0
            for _ in epoch.batches(5):
                self.total += step()

    totals = []
    for epoch in gang.epochs(3):
        totals.append(Totals(epoch).total)
    return totals


def train(program, name, saved_at=None):
    def fit(gang):
        def step():
            if saved_at:
                crash_once_saved(gang, name, saved_at, at=14)
            return int(gang.all_reduce(np.array([gang.step]))[0])

        def train_epoch(epoch):
            total = 0
            for _ in epoch.batches(5):
                total += step()
            return total

        train_epoch.step = step
        return program(gang, train_epoch, step)

    return dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=7)


@pytest.mark.parametrize(
    ("program", "saved_at"),
    [
        (appended_to_a_new_list, 14),
        (method_of_what_the_loop_changes, 14),
        (value_before_next, 14),
        (written_to_a_file, 14),
        (in_a_constructor, 10),  # At the end of an epoch.
    ],
)
def test_a_restart_gives_the_clean_result(connected, program, saved_at):
    restarted = train(program, program.__name__, saved_at)
    assert restarted.generations == 2 and restarted.values == train(program, "clean").values


def test_the_operands_of_a_frame_are_read_and_replaced():
    from drumline.training.member.carried import operands

    def inner():
        found = operands.read(frame := sys._getframe(1))
        operands.write(frame, {name: "new" for name, each in found.items() if each == "old"})
        return list(found.values())

    def outer(old="old"):
        for _ in range(1):
            with contextlib.nullcontext():
                try:
                    raise KeyError
                except KeyError:
                    yield dict(first=old, second=inner(), closed=lambda: old)["first"], old, inner()  # noqa: C408

    assert next(outer()) == ("new", "new", ["new", "old"])


@pytest.mark.parametrize("is_literal", [True, False])
def test_an_edited_expression_goes_on_only_if_its_operands_need_no_restore(connected, is_literal):
    def fit(gang, is_edited):
        total = 0
        for epoch in gang.epochs(1):
            batches = epoch.batches(5)
            while gang.step < 9:
                if not is_edited:
                    total += (next(batches), crash_once_saved(gang, f"edited {is_literal}", 4, at=6), 1)[2]
                elif is_literal:
                    total = {"step": 1, "batch": next(batches)}["step"] + total
                else:
                    total += len(next(batches))
        return total

    options = {"workers": 2, "name": f"edited {is_literal}", "checkpoint_every": 4, "max_restarts": 0}
    options["changed"] = ["is_edited"]
    with pytest.raises(dl.GangFailedError):
        dl.train(lambda gang: fit(gang, False), dl.range(100), resume=False, **options)
    with (
        contextlib.nullcontext()
        if is_literal
        else pytest.raises(dl.ResumeError, match="middle of an expression")
    ):
        assert dl.train(lambda gang: fit(gang, True), dl.range(100), resume=True, **options).values[0] == 10
