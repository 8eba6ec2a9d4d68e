"""Open bugs of runs whose program starts again."""

import pytest

from tests.support.seccomp import skip_without_file_guard
from tests.training.restarting import answer_of
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_skipped_rounds import STAGES


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


def shift_clocks(monkeypatch, folder, seconds):
    """In every process that starts from now on, but not in files' times. `seconds` may be an expression."""
    (folder / "sitecustomize.py").write_text(
        f"import sys, time\nreal, shift = time.time_ns, {seconds}\n"
        "time.time_ns = lambda: real() + shift * 10**9\ntime.time = lambda: real() / 1e9 + shift"
    )
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")


def or_refusal(program):
    """The program, with "refused" as its answer to a `ResumeError`."""
    body = program.strip().replace("\n", "\n    ")
    return f"try:\n    {body}\nexcept dl.ResumeError as error:\n    answer('refused', str(error))"


def test_a_retry_notices_an_edit_in_the_users_cache(request, monkeypatch, tmp_path):
    skip_without_file_guard()  # Without a filter, a retry keeps no run.
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    (file := tmp_path / "home/.cache/rate").parent.mkdir(parents=True)
    night, found = request.getfixturevalue("night"), []
    for rate in "12":
        file.write_text(rate)
        found += night(f"answer(*dl.train(lambda gang: int(open('{file}').read()), workers=1).values)")
    assert found == [1, 2]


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


def test_a_restart_does_not_train_on_its_own_result_if_the_files_clock_is_behind(
    make_cluster, tmp_path, monkeypatch
):
    shift_clocks(monkeypatch, tmp_path, 3600)
    (model := (cluster := make_cluster()).work / "model").write_text("0")
    program = """
[weight] = dl.train(lambda gang: int((top / "model").read_text()) + 1, workers=1).values
(top / "model").write_text(str(weight)), lose_machine(), answer()
"""
    answer_of(cluster, or_refusal(program))
    assert model.read_text() == "1"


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


def test_a_retry_notices_a_new_file_though_the_controllers_clock_is_behind(request, monkeypatch, tmp_path):
    skip_without_file_guard()
    shift_clocks(monkeypatch, tmp_path, "-3600 * ('drumline.control' in sys.orig_argv)")
    night, flag = request.getfixturevalue("night"), tmp_path / "prices/flag"
    flag.parent.mkdir()
    program = f"answer(*dl.train(lambda gang: os.path.exists('{flag}'), workers=1).values)"
    night(program), flag.touch()
    assert night(program) == [True]


@open_bug("the skipped run may have been taken out of the program")
def test_a_retry_may_skip_one_of_a_names_runs_by_a_mark(night):
    program = f"""{STAGES}stage(1)
if not (top / "done").exists():
    stage(2), (top / "done").touch()
answer(weight())
"""
    night(or_refusal(program))
    assert night(or_refusal(program)) == [2]
