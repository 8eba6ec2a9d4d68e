import numpy as np
import pytest

from drumline.data.operators.lookup import KeyIndex


@pytest.mark.parametrize("count", [1, 2, 255, 256, 50_000])
@pytest.mark.parametrize("close_together", [False, True])
def test_every_hash_leads_to_its_row(count, close_together):
    random = np.random.default_rng(count)
    hashes = random.integers(0, 2**64, count, np.uint64)
    if close_together:  # Pairs that differ only in their last bit, the larger one first.
        hashes[1::2] &= ~np.uint64(1)
        hashes[: count - 1 : 2] = hashes[1::2] + np.uint64(1)
    rows = random.permutation(count).astype(np.uint32)
    index = KeyIndex(hashes, rows)
    assert (index.candidates(hashes) == rows).all()
    assert set(index.candidates(np.array([0, 2**64 - 1], np.uint64))) <= set(rows)
