"""What an executor's process does besides its tasks."""

import time

import numpy as np
import pytest

import drumline as dl
from drumline.system.linux import anonymous_bytes

pytestmark = pytest.mark.usefixtures("connected")


def test_holes_in_the_heap_are_given_back():
    def make_holes(frame):
        limit, deadline = anonymous_bytes() + 150 * 2**20, time.monotonic() + 30
        kept = [np.ones(2**20, np.uint8) for _ in range(250)][::10]
        while anonymous_bytes() > limit and time.monotonic() < deadline:
            time.sleep(0.01)
        return frame.with_columns(is_small=anonymous_bytes() <= limit, kept=len(kept))

    assert dl.range(1).map_batches(make_holes).collect()["is_small"].item()
