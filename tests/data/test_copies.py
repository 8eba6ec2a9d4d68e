"""Each host may read its own copy of the input. A stale copy must never pass for the program's."""

import os

import polars as pl
import pytest

# Workers stay in the folder in which the program connected, so one path names two files.
PROGRAM = """
    import os, sys
    import drumline as dl

    format, nodes, program = sys.argv[1:]
    os.chdir(nodes)
    dl.connect()
    os.chdir(program)
    print(getattr(dl, f"read_{format}")(f"/proc/self/cwd/a.{format}").collect()["n"].sum())
"""
ADVICE = "have different times"


def run(cluster, folder, format, values_on_nodes, time_on_nodes):
    for name, values, time in ("program", [1, 2, 3], 1000.5), ("nodes", values_on_nodes, time_on_nodes):
        (folder / name).mkdir()
        getattr(pl.DataFrame({"n": values}), f"write_{format}")(path := folder / name / f"a.{format}")
        os.utime(path, (time, time))
    return cluster.run(PROGRAM, format, folder / "nodes", folder / "program", check=False)


@pytest.mark.parametrize("format", ["csv", "ndjson", "parquet"])
@pytest.mark.parametrize("time", [5, 2**32])
def test_a_copy_with_another_time_is_compared_and_read(shared_cluster, tmp_path, format, time):
    result = run(shared_cluster, tmp_path, format, [1, 2, 3], time)
    assert result.stdout == "6\n"
    assert result.stderr.count(ADVICE) == 1


@pytest.mark.parametrize("time", [1000.5, 1000])
def test_a_copy_that_kept_its_time_needs_no_comparison(shared_cluster, tmp_path, time):
    result = run(shared_cluster, tmp_path, "csv", [1, 2, 3], time)
    assert result.stdout == "6\n"
    assert ADVICE not in result.stderr


def test_a_small_stale_copy_with_the_right_size_and_time_is_refused(shared_cluster, tmp_path):
    result = run(shared_cluster, tmp_path, "csv", [1, 7, 3], 1000.5)
    assert "differs from the program's" in result.stderr


@pytest.mark.parametrize("values", [[1, 7, 3], [1, 2]], ids=["same size", "shorter"])
def test_a_stale_copy_is_refused_by_name(shared_cluster, tmp_path, values):
    result = run(shared_cluster, tmp_path, "csv", values, 5)
    assert result.returncode
    assert "DataLostError" in result.stderr
    assert "a.csv" in result.stderr
    assert "rsync" in result.stderr
