"""Generated plans on a running cluster. PLAN_SEEDS=5000 runs more of them."""

import os

import pytest

from drumline.data.engine import sizes
from tests.data.generated import generate


@pytest.fixture(params=["default", "tiny"])
def block_sizes(request, monkeypatch):
    """With tiny sizes, the planner shuffles these small tables as it would large ones."""
    if request.param == "tiny":
        for name, value in {"MIB": 200, "BLOCK_BYTES": 600, "BROADCAST_BYTES": 0, "PIECE_BYTES": 1}.items():
            monkeypatch.setattr(sizes, name, value)


def comparable(frame, is_ordered):
    """As text, in which NaN equals NaN. Which zero stands for a group of zeros is left open."""
    rows = [repr(row).replace("-0.0,", "0.0,").replace("-0.0)", "0.0)") for row in frame.iter_rows()]
    return list(frame.schema.items()), rows if is_ordered else sorted(rows)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PLAN_SEEDS", 100))))
def test_a_generated_plan_equals_polars(connected, block_sizes, seed):
    twin = generate(seed)
    print(twin.story)
    rows = twin.dataset.collect()
    assert comparable(rows, twin.is_ordered) == comparable(twin.expected, twin.is_ordered)
    assert twin.dataset.schema == rows.schema
    assert twin.dataset.count() == rows.height
    assert comparable(twin.dataset.head(9), True) == comparable(rows.head(9), True)
