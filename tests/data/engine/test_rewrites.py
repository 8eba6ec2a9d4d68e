"""A write over its own input deletes no file that it did not read."""

import os

import polars as pl
import pytest

from tests.data.engine.test_replaced_writers import HEAD, column

STEPS = """
TABLE = pathlib.Path("{table}")

def produce(name):
    pl.select(fare=1).write_parquet(TABLE / f"{{name}}.parquet")

def double():
    dl.read_parquet(TABLE).with_columns(pl.col("fare") * 2).write_parquet(TABLE, overwrite=True)

HERE = TABLE.parent
"""


@pytest.fixture
def table(tmp_path):
    (tmp_path / "fares").mkdir()
    pl.select(fare=1).write_parquet(tmp_path / "fares/first.parquet")
    os.utime(tmp_path / "fares/first.parquet", (0, 0))
    return tmp_path / "fares"


def test_rows_that_were_listed_earlier_do_not_replace_newer_files(shared_cluster, table):
    steps = "rows = dl.read_parquet(TABLE).materialize(); "
    steps += "produce('second'); rows.write_parquet(TABLE, overwrite=True)"
    program = shared_cluster.run(HEAD + STEPS.format(table=table) + steps, table, check=False)
    assert column(table, "fare") == [1, 1], program.output
    assert "second.parquet" in program.output


def test_materialized_rows_may_replace_the_programs_own_earlier_write(shared_cluster, table):
    steps = "rows = dl.read_parquet(TABLE).materialize(); double(); rows.write_parquet(TABLE, overwrite=True)"
    shared_cluster.run(HEAD + STEPS.format(table=table) + steps, table)
    assert column(table, "fare") == [1]
