"""Open bugs in what a run trains on, and in which model a name gives."""

import polars as pl
import pytest

import drumline as dl
from tests.training.test_open_bugs import known

pytestmark = pytest.mark.usefixtures("connected")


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
