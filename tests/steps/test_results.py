"""Steps on a night with no fault."""

PROGRAM = """
import sys
import polars as pl
import drumline as dl

@dl.step
def ids():
    return [1, 2]

@dl.step(repeatable=True, name="write")
def _(ids):
    return dl.later(dl.from_polars(pl.DataFrame({"id": ids})).write_parquet, sys.argv[1])

@dl.step
def report(done):
    print("rows:", dl.read_parquet(sys.argv[1]).count(), list(done))
    return dl.stop(3)

@dl.step
def never():
    print("never")
"""


def test_steps_get_results_by_name_and_can_stop_the_job(shared_cluster, tmp_path):
    ended = shared_cluster.cli("submit", shared_cluster.write(PROGRAM), "--", tmp_path / "t", check=False)
    assert "rows: 2 ['ids', 'write']" in ended.output
    assert "never" not in ended.output
    assert ended.returncode == 3
