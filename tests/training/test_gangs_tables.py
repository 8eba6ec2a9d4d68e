"""What a gang's write looks at around its table is no input of the run."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

TABLES = ["out/scores/day-{}", "out/scores/day={}"]


@pytest.mark.parametrize("table", TABLES)
def test_a_retry_keeps_a_run_though_files_have_come_above_its_table(cluster, submit, table):  # noqa: F811
    program = f"""
def fit(gang):
    dl.range(3).write_parquet(top / "{table.format(1)}", overwrite=True)
dl.train(fit, workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    first = submit(program)
    for folder in ".", "out", "out/scores":
        (cluster.work / folder / "notes.txt").touch()
    assert submit(program) == first


@pytest.mark.parametrize("table", TABLES)
def test_a_run_that_writes_a_table_in_each_step_outlasts_its_program(cluster, table):
    program = f"""
def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            dl.range(3).write_parquet(top / "{table}".format(gang.step), overwrite=True)
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
    return gang._steps._start.step

answer_refusals()
answer(train_and_lose_machine(dl.range(7), fit), dl.read_parquet(top / "out/scores").count())
"""
    assert answer_of(cluster, program) == [4, 21]
