"""A write over its own input deletes no file that it did not read, and is not applied twice."""

import os

import polars as pl
import pytest

from tests.data.engine.test_replaced_writers import HEAD, column, submit

STEPS = """
import subprocess
TABLE = pathlib.Path("{table}")

def produce(name):
    pl.select(fare=1).write_parquet(TABLE / f"{{name}}.parquet")

def double():
    dl.read_parquet(TABLE).with_columns(pl.col("fare") * 2).write_parquet(TABLE, overwrite=True)

def compact():
    dl.read_parquet(TABLE).repartition(1).write_parquet(TABLE, overwrite=True)

def another_program_compacts():
    if is_first("compacted"):
        rows = pl.read_parquet(TABLE / "*.parquet")
        for each in TABLE.iterdir():
            each.unlink()
        rows.write_parquet(TABLE / "compacted.parquet")

def a_drumline_program_compacts():
    code = "import sys, drumline as dl; dl.read_parquet(t := sys.argv[1]).write_parquet(t, overwrite=True)"
    ours = ("DRUMLINE_ADDRESS", "DRUMLINE_TOKEN")
    variables = {{k: v for k, v in os.environ.items() if k in ours or not k.startswith("DRUMLINE_")}}
    subprocess.run([sys.executable, "-c", code, TABLE], env=variables, check=True)

HERE = TABLE.parent
"""

LOSES_TO_A_PRODUCER = """
def tidy(rows):
    if is_first("produced"):
        produce("second")
    return rows

def fit(gang):
    for epoch in gang.epochs(1):
        if is_first("trained"):
            produce("third")
            os.kill(PROGRAM, signal.SIGKILL)
            time.sleep(60)

PROGRAM = os.getpid() if not (HERE / "trained").exists() else 0
try:
    dl.read_parquet(TABLE).map_batches(tidy, schema={"fare": pl.Int32}).write_parquet(TABLE, overwrite=True)
except dl.Error as error:
    assert "has changed" in str(error)
dl.train(fit, workers=1)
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


def test_a_restarted_programs_compaction_takes_in_the_files_that_have_come(shared_cluster, table):
    submit(shared_cluster, STEPS.format(table=table) + LOSES_TO_A_PRODUCER)
    assert column(table, "fare") == [1, 1, 1]
    assert len(list(table.glob("*.parquet"))) == 1


@pytest.mark.parametrize(
    "steps, is_refused, fare",
    [
        ("double(); another_program_compacts(); die_once()", True, 2),
        ("dl.once('a', lambda: (double(), another_program_compacts(), die_once()))", True, 2),
        ("is_first('began') or another_program_compacts(); double(); die_once()", True, 2),
        (
            "produce('first') if is_first('began') else another_program_compacts(); double(); die_once()",
            True,
            2,
        ),
        ("is_first('began') or a_drumline_program_compacts(); double(); die_once()", False, 2),
        ("compact(); another_program_compacts(); die_once()", False, 1),
        ("[each.unlink() for each in TABLE.iterdir()]; produce('new'); double(); die_once()", False, 2),
    ],
)
def test_another_programs_write_does_not_hide_a_finished_rewrite(
    shared_cluster, table, steps, is_refused, fare
):
    job = submit(shared_cluster, STEPS.format(table=table) + steps, check=not is_refused)
    assert column(table, "fare") == [fare]
    assert ("as a new job" in job.output) == is_refused
