"""A node of one slot holds at most 150 MB beside its store, measured as in the benchmark."""

import pytest

import drumline as dl
from benchmarks.preprocessing.awkward_inputs import cases, peak_memory


# It is not strict, since a sample can miss the peak.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the node holds up to 30 MB more")
def test_a_function_that_expands_its_rows_before_a_shuffle_keeps_to_the_bound(
    make_cluster, tmp_path, monkeypatch
):
    cluster = make_cluster(nodes=1, slots=1, memory="64MB")
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    run, _ = cases(tmp_path, 10_000_000)["expand"]
    with dl.connect(), peak_memory([cluster.pid("n0")]) as peaks:
        run()
    assert peaks["beside_store_mb"] <= 150
