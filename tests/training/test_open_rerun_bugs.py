"""Open bugs of runs whose program starts again."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_skipped_rounds import STAGES


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


def or_refusal(program):
    """The program, with "refused" as its answer to a `ResumeError`."""
    body = program.strip().replace("\n", "\n    ")
    return f"try:\n    {body}\nexcept dl.ResumeError as error:\n    answer('refused', str(error))"


@open_bug("nothing tells the two rounds' calls apart")
def test_a_round_does_not_get_the_run_of_one_that_a_mark_has_skipped(cluster):
    program = """
import itertools
for turn in itertools.count():
    if (day := len([*top.glob("done *")])) == 2:
        break
    [done] = dl.train(lambda gang: len([*top.glob("done *")]), workers=1).values
    (top / f"done {day}").touch(), lose_machine(), answer(done)
"""
    assert answer_of(cluster, or_refusal(program))[0] in (1, "refused")


@open_bug("the file is put back under the open connection")
def test_a_run_is_trained_again_beside_an_open_database(night):
    program = """
import sqlite3
def log(rate):
    with sqlite3.connect(top / "db") as own:
        own.execute("insert into rates values (?)", [rate])

database = sqlite3.connect(top / "db", isolation_level=None)
database.execute("create table if not exists rates (rate)")
dl.train(lambda gang: log(RATE), workers=1, name="model")
try:
    database.execute("insert into rates values (0)"), answer("written")
except sqlite3.OperationalError as error:
    answer(str(error))
"""
    first = program.partition("try:")[0] + "answer()"
    night(f"RATE = 1{first}")
    assert night(f"RATE = 2{program}") == ["written"]


@open_bug("the skipped run may have been taken out of the program")
def test_a_retry_may_skip_one_of_a_names_runs_by_a_mark(night):
    program = f"""{STAGES}stage(1)
if not (top / "done").exists():
    stage(2), (top / "done").touch()
answer(weight())
"""
    night(or_refusal(program))
    assert night(or_refusal(program)) == [2]
