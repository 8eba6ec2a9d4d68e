"""Generated plans on a running cluster. PLAN_SEEDS=5000 runs more of them."""

import os

import pytest

from tests.data.generated import generate


def comparable(frame, is_ordered):
    """As text, in which NaN equals NaN. Which zero stands for a group of zeros is left open."""
    rows = [repr(row).replace("-0.0,", "0.0,").replace("-0.0)", "0.0)") for row in frame.iter_rows()]
    return list(frame.schema.items()), rows if is_ordered else sorted(rows)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PLAN_SEEDS", 150))))
def test_a_generated_plan_equals_polars(connected, seed):
    twin = generate(seed)
    print(twin.story)
    rows = twin.dataset.collect()
    assert comparable(rows, twin.is_ordered) == comparable(twin.expected, twin.is_ordered)
    assert twin.dataset.schema == rows.schema
    assert twin.dataset.count() == rows.height
    assert comparable(twin.dataset.head(9), True) == comparable(rows.head(9), True)
