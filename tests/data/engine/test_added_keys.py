"""A retry that puts a finished write of rows from memory in `dl.once` does not add those rows again."""

import polars as pl
import pytest

from tests.training.test_retry_edits import submit  # noqa: F401

PROGRAM = """
def write(*parts):
    dl.from_polars(pl.concat(parts)).write_parquet(top / "history", overwrite=True)

def append(id=7):
    write({read}, pl.DataFrame({{"id": [id]}}))

try:
    {steps}
    answer("ended")
except dl.ResumeError as error:
    answer("take the finished write out" in str(error) and "refused")
"""
READS = {
    "polars": "pl.read_parquet(top / 'history/*.parquet')",
    "drumline": "dl.read_parquet(top / 'history').collect()",
}


@pytest.fixture
def tries(cluster, submit):  # noqa: F811
    (table := cluster.work / "history").mkdir()
    pl.DataFrame({"id": [0]}).write_parquet(table / "first.parquet")

    def tries(read, *steps):
        ends = [submit(PROGRAM.format(read=read, steps=each))[0] for each in steps]
        return ends, sorted(pl.read_parquet(table / "*.parquet")["id"])

    return tries


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_an_append_through_memory_is_refused_until_it_is_taken_out(tries, read):
    steps = "append()", "dl.once('append', append)", "pass"
    assert tries(read, *steps) == (["ended", "refused", "ended"], [0, 7])


def test_a_further_append_may_have_a_further_key(tries):
    steps = "dl.once('a', append)", "dl.once('a', append), dl.once('b', lambda: append(8))"
    assert tries(READS["polars"], *steps) == (["ended"] * 2, [0, 7, 8])


@pytest.mark.parametrize("id", [7, 8])
def test_rows_that_do_not_come_from_the_table_may_get_a_key(tries, id):
    steps = "write(pl.DataFrame({'id': [7]}))", f"dl.once('a', lambda: write(pl.DataFrame({{'id': [{id}]}})))"
    assert tries(READS["polars"], *steps) == (["ended"] * 2, [id])
