"""A progress bar around the batches does not hold training back until all rows are made."""

import pytest

import drumline as dl


def test_tqdm_counts_the_rows_only_when_asked(connected):
    pytest.importorskip("tqdm")

    def fit(gang):
        from tqdm.auto import tqdm

        for epoch in gang.epochs(1):
            bar = tqdm(epoch.batches(5))
            steps = sum(1 for _ in bar)
            return bar.total, gang._parts.rows.loaders["data"]._epoch_rows, steps, len(bar)

    assert dl.train(fit, dl.range(100), workers=2).values[0] == (None, None, 10, 10)
