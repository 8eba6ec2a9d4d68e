"""Windows, whole-dataset aggregates and as-of joins equal Polars'. WINDOW_SEEDS=2000 runs more cases."""

import os

import pytest
from polars.testing import assert_frame_equal

from drumline.data.planner import sizes
from tests.data.generated_windows import asof_pair, window_query

SEEDS = int(os.environ.get("WINDOW_SEEDS", 60))


def cut_small(monkeypatch, block_bytes, broadcast_bytes=0):
    """The planner then cuts small tables, and their keys, as it would large ones."""
    limits = {"MIB": 200, "BLOCK_BYTES": block_bytes, "BROADCAST_BYTES": broadcast_bytes, "PIECE_BYTES": 1}
    for name, value in limits.items():
        monkeypatch.setattr(sizes, name, value)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_generated_window_equals_polars_in_the_same_order(connected, monkeypatch, seed):
    frame, rows, query = window_query(seed)
    expected = query(frame.lazy()).collect(engine="in-memory")
    assert query(rows).schema == expected.schema
    assert_frame_equal(query(rows).collect(), expected, abs_tol=1e-6)
    cut_small(monkeypatch, [600, 2500][seed % 2], [0, 2**20][seed // 2 % 2])
    assert_frame_equal(query(rows).collect(), expected, abs_tol=1e-6)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_a_generated_asof_join_equals_polars_in_the_left_order(connected, monkeypatch, seed):
    if seed % 3:
        cut_small(monkeypatch, [600, 4000][seed % 2])
    joined, expected = asof_pair(seed)
    assert_frame_equal(joined.collect(), expected)
