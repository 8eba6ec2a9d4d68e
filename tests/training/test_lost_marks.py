"""What lost steps marked as done, in a file or a database, does not make the loop skip that work."""

import contextlib
import sqlite3

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_first_set_up import train

pytestmark = pytest.mark.usefixtures("connected")


def test_a_file_is_watched_however_many_the_loop_writes(tmp_path):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "many", 4, at=6)
                for number in range(600 * (gang.step in (1, 4))):
                    (tmp_path / str(number)).write_text("result")
                if gang.step in (0, 5):
                    count = tmp_path / "count"
                    count.write_text((count.read_text() if gang.step else "") + "1")

    with pytest.raises(dl.GangFailedError, match=r"reads back .*count"):
        train(fit, "many", 1)


def inserting(path, name, reads, connect=lambda path: sqlite3.connect(path)):
    def execute(statement):
        with contextlib.closing(connect(path)) as database, database:
            return database.execute(statement).fetchall()

    def fit(gang):
        execute("create table if not exists steps (step)")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                if gang.step == 5:
                    execute("insert into steps values (5)")
        return reads and len(execute("select * from steps"))

    return fit


def test_a_database_that_lost_steps_changed_is_not_read(tmp_path):
    with pytest.raises(dl.GangFailedError, match=r"reads back .*steps\.db"):
        train(inserting(tmp_path / "steps.db", "read", True), "read", 1)


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="only sqlite3.connect with a path is watched")
@pytest.mark.parametrize("how", ["uri", "dbapi2"])
def test_nor_is_one_that_is_opened_in_another_way(tmp_path, how):
    def connect(path):
        return sqlite3.connect(f"file:{path}", uri=True) if how == "uri" else sqlite3.dbapi2.connect(path)

    with pytest.raises(dl.GangFailedError, match="reads back"):
        train(inserting(tmp_path / "steps.db", how, True, connect), how, 1)


def test_it_may_be_written_again(tmp_path):
    assert train(inserting(tmp_path / "steps.db", "written", False), "written", 1).generations == 2


def marking(path, name, work):
    def fit(gang):
        done = []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                if gang.step == 5 and not path.exists():
                    work(done)
                    path.touch()
        return len(done)

    return fit


def test_a_marker_keeps_an_effect_from_being_repeated(tmp_path):
    train(marking(tmp_path / "done", "effect", lambda _: (tmp_path / "sent").mkdir()), "effect", 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the marker of an effect")
def test_a_marker_does_not_skip_work_on_the_loops_variables(tmp_path):
    with contextlib.suppress(dl.GangFailedError):
        assert train(marking(tmp_path / "done", "work", lambda done: done.append(1)), "work", 1).values == [1]


def test_a_row_of_progress_may_be_updated_again(tmp_path):
    def fit(gang):
        database = sqlite3.connect(tmp_path / "db", isolation_level=None)
        database.execute("create table if not exists runs (name primary key, step)")
        if not database.execute("select * from runs").fetchall():
            database.execute("insert into runs values ('a', 0)")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "progress", 4, at=6)
                database.execute("update runs set step = ? where name = 'a'", [gang.step])

    assert train(fit, "progress", 1).generations == 2
