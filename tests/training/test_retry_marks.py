"""A retry goes by what the run and its program only looked at, and by files that have no digest."""

import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import polars as pl
import pytest
from drumline.runtime.reruns import file_watcher

from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE
from tests.training.test_rerun_files import FILES
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_retry_edits import submit  # noqa: F401


@pytest.fixture
def night(submit):  # noqa: F811
    refusing = "sys.excepthook = lambda _, error, __: (answer(str(error)), os._exit(3))\n"
    return lambda program: submit(FILES + refusing + program)


@pytest.mark.parametrize("look", ["len(os.listdir(top / 'in'))", "(top / 'in/a').exists()"])
def test_a_run_is_kept_until_what_it_looked_at_has_changed(cluster, night, look):
    (cluster.work / "in").mkdir()
    program = f"stage('m', 0, lambda: {look}), answer(weight('m'), dl.load_checkpoint('m').run)"
    assert [night(program), night(program)] == [[0, "r1"]] * 2
    (cluster.work / "in/a").touch()
    night("answer()")  # A try that does not get as far.
    assert night(program) == [1, "r2"]


def test_a_model_that_the_program_saved_where_the_run_had_looked_is_no_start(night):
    program = "stage('m', RATE, lambda: read('w', 0)), save(weight('m')), answer(load())"
    found = [night(program.replace("RATE", rate))[0] for rate in "112"]
    assert found[:2] == [2, 2] and "may build on that result" in found[2]


@pytest.fixture
def after_new_input(cluster, night):
    """What an edited retry answers if a file came to the run's folder between its end and the program's."""
    (cluster.work / "in").mkdir()
    program = """stage('m', RATE, lambda: sum(int(each.read_text()) for each in (top / 'in').iterdir()))
(top / 'trained').touch()
while not (top / 'in/new').exists():
    time.sleep(0.02)
time.sleep(0.1), answer(weight('m'))"""

    def arrive():
        wait_for((cluster.work / "trained").exists)
        (cluster.work / "in/new").write_text("5")

    with ThreadPoolExecutor() as pool:
        arrival = pool.submit(arrive)
        night(program.replace("RATE", "0")), arrival.result()
    return night(program.replace("RATE", "1"))[0]


def test_new_input_is_not_said_to_be_a_runs_result(after_new_input):
    assert after_new_input == 7 or "If it is new input" in after_new_input


@open_bug("nothing says whether the program wrote a file that came while it ran")
def test_nor_is_it_refused(after_new_input):
    assert after_new_input == 7


MARKS = {
    "tested": ("1 + (top / 'done').exists()", "(top / 'done').mkdir()"),
    "listed": ("1 + len([*top.glob('done*')])", "(top / 'done').touch()"),
    "by a child": ("1 + (not os.system(f'test -e {top}/done'))", "(top / 'done').touch()"),
    "in SQLite's log": (
        "1 + (db := __import__('sqlite3').connect(top / 'db')).execute('pragma user_version').fetchone()[0]",
        "db.executescript('pragma user_version=1'), answer(''), os._exit(3)",
    ),
    "natively": (
        "2 + __import__('ctypes').CDLL(None).access(bytes(top / 'done'), 0)",
        "(top / 'done').touch()",
    ),
}


@pytest.mark.parametrize(("day", "mark"), MARKS.values(), ids=MARKS)
def test_an_edit_does_not_explain_the_next_round(cluster, night, day, mark):
    sqlite3.connect(cluster.work / "db").executescript("pragma journal_mode=wal").connection.close()
    program = f"dl.once('base', lambda: stage('m', 50))\nstage('m', {day}, init_from='m'), {mark}, answer('')"
    assert "may follow that run" in [night(f"EDIT = {edit}\n{program}") for edit in (1, 2)][1][0]


def test_nor_one_whose_mark_a_query_reads(cluster, night):
    (done := cluster.work / "done").mkdir()
    pl.DataFrame({"day": [0]}).write_parquet(done / "0.parquet")
    program = """dl.once('base', lambda: stage('m', 50))
stage('m', day := dl.read_parquet(top / 'done').collect().height, init_from='m')
pl.DataFrame({'day': [day]}).write_parquet(top / f'done/{day}.parquet'), answer('')"""
    assert "may follow that run" in [night(f"EDIT = {edit}\n{program}") for edit in (1, 2)][1][0]


@open_bug("other rows may be the next round's, so it is refused")
def test_input_that_came_after_a_try_is_no_mark(cluster, night):
    (inbox := cluster.work / "in").mkdir()
    program = """dl.once('base', lambda: stage('m', 50))
dl.read_parquet(top / 'in').write_parquet(top / 'rows', overwrite=True)
stage('m', RATE, init_from='m', data=dl.read_parquet(top / 'rows')), answer(weight('m'))"""
    for rate in 1, 2:
        pl.DataFrame({"id": [rate]}).write_parquet(inbox / f"{rate}.parquet")
        assert night(program.replace("RATE", str(rate))) == [100 + 2 * rate]


def test_a_warm_start_is_replaced_only_while_its_input_is_all_there(cluster, night):
    (inbox := cluster.work / "in").mkdir()
    program = """dl.once('base', lambda: stage('m', 50))
stage('m', 1, init_from='m', data=dl.read_parquet(top / 'in')), answer(weight('m'))"""
    for day in 1, 2:
        pl.DataFrame({"id": [day]}).write_parquet(inbox / f"{day}.parquet")
        assert night(program) == [102]
    (inbox / "1.parquet").unlink()
    assert "may follow that run" in str(night(program))


def test_a_constants_edit_is_no_mark(night):
    program = """dl.once('base', lambda: stage('m', 50)), os.system('true')
def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    w += RATE

dl.train(fit, workers=1, name='m', init_from='m'), answer(weight('m'))"""
    assert [night(f"RATE = {rate}\n{program}") for rate in (1, 2)] == [[101], [102]]


def test_a_warm_start_on_other_prepared_rows_is_replaced_only_once_it_is_deleted(cluster, night):
    (inbox := cluster.work / "in").mkdir()
    pl.DataFrame({"id": [1]}).write_parquet(inbox / "1.parquet")
    program = """dl.once('base', lambda: stage('m', 50))
dl.read_parquet(top / 'in').with_columns(c('id') + EDIT).write_parquet(top / 'rows', overwrite=True)
stage('m', 1, init_from='m', data=dl.read_parquet(top / 'rows')), answer(weight('m'))"""
    assert night(program.replace("EDIT", "1")) == [102]
    assert "checkpoints delete r2" in str(night(program.replace("EDIT", "2")))
    cluster.cli("checkpoints", "delete", "r2")
    assert night(program.replace("EDIT", "2")) == [102]


def test_nor_is_an_argument_that_is_written_out_a_mark(night):
    program = "dl.once('base', lambda: stage('m', 50)), stage('m', RATE, init_from='m'), answer(weight('m'))"
    assert [night(program.replace("RATE", rate)) for rate in "12"] == [[102], [104]]


def begin(cluster, program):
    """Returns once the program has called `wait`."""
    (folder := cluster.work / "job").mkdir()
    wait = "wait = lambda: again or ((top / 'waits').touch(), time.sleep(600))\n"
    (folder / "night.py").write_text(PRELUDE + FILES + wait + program)
    cluster.cli("submit", "--detach", "--key=night", folder / "night.py", "--", cluster.work)
    wait_for((cluster.work / "waits").exists)


def test_a_new_run_does_not_start_from_a_cancelled_ones_file(cluster, night):
    (cluster.work / "w").write_text("100")
    program = """from drumline.runtime.reruns import file_watch
stage('m', 1, load, lambda w: (save(w), file_watch.current.report(), wait()))"""
    begin(cluster, program)
    cluster.cli("cancel", "j1")
    assert night("stage('m', 2, load, save), answer(load())") == [104]


LAST_WRITES = {
    "in place": ("100", "read('w', 100)", "save(w)"),
    "new": ("", "read('w', 100)", "save(w)"),
    "by a child's rename": ("100", "read('w', 100)", "os.system(f'cd {top}; echo {w} > v; mv v w')"),
    "never looked at": ("100", "100", "save(w)"),
    "read only then": ("100", "0", "save(load() + w)"),
}


@pytest.mark.parametrize("is_elsewhere", [False, True], ids=["shared", "the worker's disk"])
@pytest.mark.parametrize(("first", "start", "write"), LAST_WRITES.values(), ids=LAST_WRITES)
def test_nor_from_one_that_it_first_wrote_as_it_was_cancelled(
    cluster, night, first, start, write, is_elsewhere
):
    above = ELSEWHERE * is_elsewhere
    if first:
        (cluster.work / "w").write_text(first)
    program = f"""from drumline.runtime.reruns import file_watch
last_report = lambda: (file_watch.current.report(), file_watch.current._lock.acquire())
stage('m', 1, lambda: {start}, lambda w: (last_report(), {write}, wait()))"""
    begin(cluster, program)
    cluster.cli("cancel", "j1")
    found = night(f"{above}\nstage('m', 2, lambda: read('w', 100), save), answer(load())")
    assert "may build on that result" in str(found)


def test_without_attributes_the_time_of_a_change_decides(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "setxattr", mock.Mock(side_effect=OSError))
    (path := tmp_path / "w").write_text("1")
    for until, is_barred in (time.time() + 1, True), (time.time() - 60, False):
        files = file_watcher.Files("(?!)", {"?r1": (None, None, "", (None, 1, until))}, False, 1)
        assert bool(files.on_open(str(path), os.O_RDONLY)) == is_barred


def test_an_edit_just_before_a_cancel_is_not_taken_for_the_runs(cluster, night):
    (cluster.work / "w").write_text("100")
    (cluster.work / "rate").write_text("2")
    begin(cluster, "stage('m', 1, lambda: (os.listdir(top), load())[1], lambda w: wait())")
    (cluster.work / "w").write_text("200")
    cluster.cli("cancel", "j1")
    assert night("stage('m', 2, lambda: load() + read('rate')), answer(weight('m'))") == [206]


WRITES = """def score(rows):
    return rows + LOOK

for each in 'xy':
    dl.range(1).map_batches(score).write_parquet(top / each, overwrite=True)
answer(*(dl.read_parquet(top / each).collect().item() for each in 'xy'), os.listdir(top / 'y'))"""
LOOKS = {
    "listed": "len(os.listdir(top / 'in'))",
    "tested": "int((top / 'in/a').exists())",
    "opened to append": "open(top / 'in/a', 'a+').tell()",
}


@pytest.mark.parametrize("look", LOOKS.values(), ids=LOOKS)
def test_a_write_is_kept_until_what_it_looked_at_has_changed(cluster, night, look):
    (cluster.work / "in").mkdir()
    first = night(program := WRITES.replace("LOOK", look))
    assert first[:2] == [0, 0] and night(program) == first
    (cluster.work / "in/a").write_text("1")
    assert night(program)[:2] == [1, 1]


def test_a_new_token_does_not_start_a_run_from_its_own_file(make_cluster):
    program = """answer_refusals()
stage('m', 1, lambda: read('w', 0), end=save, label=uuid.uuid4().hex), wait(), answer(load())"""
    begin(cluster := make_cluster(nodes=2), program)
    cluster.down(), (cluster.dir / "token").write_text(os.urandom(32).hex()), cluster.up()
    wait_for(lambda: (cluster.work / "answer").exists() and (cluster.work / "answer").read_text())
    assert "token has changed" in (cluster.work / "answer").read_text()


# The program's process finds no `w`, as if only the workers' hosts had it.
ELSEWHERE = """
real = os.stat
os.stat = lambda path, **options: real("/nowhere" if str(path) == str(top / "w") else path, **options)
"""


def test_an_edit_to_a_file_of_the_workers_hosts_is_not_missed(cluster, night):
    for start in 1, 2:
        (cluster.work / "w").write_text(str(start))
        assert night(f"{ELSEWHERE}stage('m', 0, load), answer(weight('m'))") == [start]


def test_nor_one_to_such_a_file_that_was_only_tested(cluster, night):
    for size in 1, 2:
        (cluster.work / "w").write_text("x" * size)
        assert night(f"{ELSEWHERE}stage('m', 0, lambda: os.lstat(top / 'w')[6]), answer(weight('m'))") == [
            size
        ]


def test_nor_one_to_such_a_file_that_a_write_read(cluster, night):
    for start in 1, 2:
        (cluster.work / "w").write_text(str(start))
        assert night(ELSEWHERE + WRITES.replace("LOOK", "load()"))[:2] == [start] * 2


def test_nor_such_a_file_that_comes_and_goes(cluster, night):
    program = (
        f"{ELSEWHERE}stage('m', 0, lambda: read('w', 0)), answer(weight('m'), dl.load_checkpoint('m').run)"
    )
    assert [night(program), night(program)] == [[0, "r1"]] * 2
    (cluster.work / "w").write_text("1")
    assert night(program) == [1, "r2"]
    (cluster.work / "w").unlink()
    assert night(program)[0] == 0


def test_nor_one_that_a_write_above_an_unfinished_run_read(cluster, night):
    (cluster.work / "w").write_text("1")
    program = f"{ELSEWHERE}{WRITES.replace('LOOK', 'load()')}\n"
    program += "stage('m', 1, each=lambda w: again or wait())"
    begin(cluster, program)
    cluster.cli("cancel", "j1")
    (cluster.work / "w").write_text("2")
    assert night(program)[:2] == [2, 2]


@pytest.mark.parametrize("look", ["test -e w && cat w", "cat w*"])
def test_a_child_does_not_find_what_the_program_saved_below_its_run(night, look):
    start = f"lambda: float(subprocess.check_output(f'cd {{top}}; {look} || echo 0', shell=True))"
    program = f"import subprocess\nstage('m', 1, {start}), save(weight('m')), answer(load())"
    assert night(program) == [2]
    assert "may build on that result" in night(program)[0]


def test_the_listing_of_a_librarys_child_is_noticed(cluster, night):
    program = """import asyncio
async def count():
    return await (await asyncio.create_subprocess_shell(f'exit $(echo {top}/*.in | wc -w)')).wait()
stage('m', 0, lambda: asyncio.run(count())), answer(weight('m'))"""
    for count in 1, 2:
        (cluster.work / f"{count}.in").write_text("x")
        assert night(program) == [count]


@pytest.mark.parametrize("library", [None, "libc.so.6"])
def test_a_native_test_for_a_file_is_noticed(cluster, night, library):
    test = f"__import__('ctypes').CDLL({library!r}).access(bytes(top / 'w'), 0)"
    program = f"stage('m', 0, lambda: 1 + {test}), answer(weight('m'))"
    night(program), (cluster.work / "w").touch()
    assert night(program) == [1]


def test_a_childs_test_for_a_file_is_noticed(cluster, night):
    program = "stage('m', 0, lambda: not os.system(f'test -e {top}/w')), answer(weight('m'))"
    night(program), (cluster.work / "w").touch()
    assert night(program) == [1]


def test_a_new_run_does_not_start_from_a_result_on_the_workers_disk(cluster, night):
    (cluster.work / "w").write_text("100")
    program = f"{ELSEWHERE}stage('m', RATE, load, end=save), answer(weight('m'))"
    assert [night(program.replace("RATE", rate)) for rate in "1123"] == [[102], [102], [104], [106]]


def test_a_workers_file_that_changed_after_the_try_is_left_alone(tmp_path):
    (path := tmp_path / "w").write_text("edited")
    leftover = None, b"first", str(tmp_path / ".aside"), (None, 0, time.time() - 60)
    assert not file_watcher.Files("(?!)", {str(path): leftover}, False).on_open(str(path), os.O_RDONLY)
    assert path.read_text() == "edited"
