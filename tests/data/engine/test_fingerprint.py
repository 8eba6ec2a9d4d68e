import math

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.engine.fingerprint import fingerprint


@pytest.mark.parametrize("number", [float, np.float32, np.float64])
def test_plans_that_differ_only_in_an_infinity_or_nan_are_told_apart(number):
    def of(value):
        return fingerprint(dl.range(5).select(pl.col("id").fill_null(number(value))).plan, [])

    assert len({of(value) for value in (math.inf, -math.inf, math.nan, math.inf)}) == 3
