"""Generated plans on a running cluster. PLAN_SEEDS=5000 runs more of them."""

import os
import re
from pathlib import Path

import pytest

from drumline.data.planner import join_sides, sizes
from drumline.data.sources.memory import FrameSource
from tests.data.generated import generate


@pytest.fixture(params=["default", "tiny", "sampled"])
def block_sizes(request, monkeypatch):
    """With tiny sizes, the planner shuffles these small tables as it would large ones."""
    if request.param != "default":
        for name, value in {"MIB": 200, "BLOCK_BYTES": 600, "BROADCAST_BYTES": 0, "PARCEL_BYTES": 1}.items():
            monkeypatch.setattr(sizes, name, value)
    if request.param == "sampled":  # Joins then sample their sides, and filter one by the other's keys.
        monkeypatch.setattr(sizes, "BROADCAST_BYTES", 150)
        monkeypatch.setattr(join_sides, "TINY_BYTES", 0)
        monkeypatch.setattr(FrameSource, "is_columnar", True)


def comparable(frame, is_ordered):
    """As text, in which NaN equals NaN. Which zero stands for a group of zeros is left open."""
    rows = [re.sub(r"-0\.0\b", "0.0", repr(row)) for row in frame.iter_rows()]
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


def test_row_order_is_the_same_in_other_processes_on_another_cluster(shared_cluster, make_cluster):
    program = f"""
        import sys
        sys.path.insert(0, {str(Path(__file__).parent)!r})
        import drumline as dl
        from drumline.data.planner import sizes
        from generated import generate

        sizes.MIB, sizes.BLOCK_BYTES, sizes.BROADCAST_BYTES, sizes.PARCEL_BYTES = 200, 600, 0, 1
        dl.connect()
        for seed in range(1000, 1025):
            rows = generate(seed).dataset
            half = rows.split([0.5, 0.5], by=rows.columns, name="a")[0]
            print(ascii([rows.collect().rows(), half.collect().rows()]))
    """
    runs = [cluster.start(program) for cluster in (shared_cluster, make_cluster(nodes=1, slots=1))]
    one, other = (run.wait().stdout.splitlines() for run in runs)
    assert len(one) == 25
    assert one == other
