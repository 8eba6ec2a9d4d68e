"""Open bugs in what a run trains on, and in which model a name gives."""

import contextlib
import os
import sqlite3

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_open_bugs import known, train

pytestmark = pytest.mark.usefixtures("connected")


@known("a constant of over 64 KiB is not saved, and stays new if it differs at every start")
def test_a_large_unseeded_constant_outlasts_a_restart():
    def fit(gang):
        projection, seen = np.frombuffer(os.urandom(2**17), np.int64).copy(), set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "unseeded", 4)
                if gang.step in (0, 11):
                    seen.add(int(projection[0]))
        return len(seen)

    with contextlib.suppress(dl.ResumeError):
        assert train(fit, "unseeded", 1) == [1]


@known("the watch of files does not see a database")
def test_a_lost_steps_insert_is_not_counted_twice(tmp_path):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(tmp_path / "db")) as database, database:
            return database.execute(statement).fetchall()

    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "database", 4, at=6)
                if gang.step == 5:
                    execute("insert into steps values (5)")
        return len(execute("select * from steps"))

    execute("create table steps (step)")
    with contextlib.suppress(dl.ResumeError):
        assert train(fit, "database", 1) == [1]


@known("a name falls back on an unfinished run", pytest.fail.Exception)
def test_a_name_does_not_give_a_half_trained_model():
    def fit(gang):
        gang.track(weights=np.zeros(1))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "half", 4)

    with contextlib.suppress(dl.GangFailedError):
        train(fit, "half", 1, max_restarts=0)
    with pytest.raises(dl.ResumeError):
        dl.load_checkpoint("half")


@known("each shape is compiled apart, up to a limit", dl.TaskError)
def test_a_compiled_function_takes_many_shapes():
    pytest.importorskip("torch")

    def fit(gang):
        import torch

        total = torch.compile(lambda x: x.sum(), backend="eager")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                total(torch.ones(2 + gang.step))

    assert dl.train(fit, dl.range(80), workers=1).steps == 80


@known("a column with so many values is not taken for a label")
def test_input_that_is_sorted_by_thousands_of_labels_is_mixed():
    def fit(gang):
        labels = set()
        for epoch in gang.epochs(1, max_steps=10):
            for batch in epoch.batches(1000):
                labels.update(batch["label"].tolist())
        return len(labels)

    rows = dl.range(400_000, blocks=40).select(label=pl.col("id") // 100, text=pl.lit("x" * 400))
    assert dl.train(fit, rows, workers=1, seed=0).values[0] > 3000  # A full shuffle gives about 3,680.
