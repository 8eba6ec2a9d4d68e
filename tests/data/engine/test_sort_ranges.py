"""Binary searches put each row in the range where a sort would."""

import random

import polars as pl
import pytest

from drumline.data.operators.sorting import ROW_NUMBER, SortOrder

VALUES = [
    pl.Series([-(2**63), -1, 0, 5, 2**63 - 1, None]),
    pl.Series([0, 2**100, -3, None], dtype=pl.Int128),
    pl.Series([float("nan"), float("-inf"), -0.0, 0.0, 1.5, None]),
    pl.Series([1, 20, -3, None]).cast(pl.Decimal(9, 2)),
    pl.Series([3, 1, 2, None]).cast(pl.Date),
    pl.Series(["", "b", "ab", "é", "Z", None]),
    pl.Series(["z", "a", "m", None], dtype=pl.Categorical),
    pl.Series(["z", "a", "m", None], dtype=pl.Enum(["m", "z", "a"])),
    pl.Series([True, False, None]),
    pl.Series([None], dtype=pl.Int8),
    pl.Series(range(200)),
]


@pytest.mark.parametrize("seed", range(150))
def test_a_row_goes_after_the_bounds_that_sort_before_it(seed):
    rng = random.Random(seed)
    columns = rng.choices(VALUES, k=rng.randint(1, 3))
    keys = {
        str(at): each.sample(200, with_replacement=True, seed=seed + at) for at, each in enumerate(columns)
    }
    frame = pl.DataFrame(keys | {ROW_NUMBER: range(200)})
    order = SortOrder(tuple(keys), *(tuple(rng.random() < 0.5 for _ in keys) for _ in range(2)))
    bounds = order.bounds(frame.head(50), rng.choice([1, 2, 9, 30]))
    in_order = order.sort(frame.lazy()).collect()
    expected = in_order[ROW_NUMBER].is_in(bounds[ROW_NUMBER].implode()).cum_sum()
    assert order.buckets(in_order, bounds).tolist() == expected.to_list()
