"""What lost steps marked as done, in a file or a database, does not make the loop skip that work."""

import contextlib
import os
import sqlite3
import time
from functools import partial
from pathlib import Path

import numpy as np
import polars as pl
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


def through_sqlalchemy(path):
    engine = pytest.importorskip("sqlalchemy").create_engine(
        f"sqlite:///{path}", isolation_level="AUTOCOMMIT"
    )
    return engine.raw_connection()


CONNECTS = {
    "a URI": lambda path: sqlite3.connect(f"{path.as_uri()}?mode=rwc", uri=True),
    "dbapi2": lambda path: sqlite3.dbapi2.connect(path),
    "an imported function": sqlite3.connect,
    "the class": sqlite3.Connection,
    "SQLAlchemy": through_sqlalchemy,
}


@pytest.mark.parametrize("how", CONNECTS)
def test_nor_is_one_that_is_opened_in_another_way(tmp_path, how):
    with pytest.raises(dl.GangFailedError, match=r"reads back .*my steps\.db"):
        train(inserting(tmp_path / "my steps.db", how, True, CONNECTS[how]), how, 1)


@pytest.mark.parametrize("how", [each for each in CONNECTS if each != "the class"])
def test_it_may_be_written_again_in_any_way(tmp_path, how):
    name = f"written by {how}"
    assert train(inserting(tmp_path / "steps.db", name, False, CONNECTS[how]), name, 1).generations == 2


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


def test_a_marker_does_not_skip_work_on_the_loops_variables(tmp_path):
    with pytest.raises(dl.GangFailedError, match=r"tests for .*done.* changed fit\.done"):
        train(marking(tmp_path / "done", "work", lambda done: done.append(1)), "work", 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a marker is stamped only when its step ends")
def test_nor_does_one_whose_own_step_was_cut_off(tmp_path):
    def fit(gang):
        done = []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.step == 5 and not (tmp_path / "done").exists():
                    done.append(1)
                    (tmp_path / "done").touch()
                crash_once_saved(gang, "cut off", 4, at=5)
        return len(done)

    with contextlib.suppress(dl.GangFailedError):
        assert train(fit, "cut off", 1).values == [1]


def averaging(folder, name, exists, make, crashes=True):
    def fit(gang):
        weights, total = np.zeros(2**15), np.zeros(2**15)
        for epoch in gang.epochs(3):
            for _ in epoch.batches(10):
                weights += 1
                if crashes:
                    crash_once_saved(gang, name, 4, at=7)
            if not gang.broadcast(exists(path := folder / f"epoch {epoch.index}")):
                gang.barrier()
                if not gang.rank:
                    make(path)
                total += weights
        return total[0] / 3

    return fit


MARKERS = {
    "a file": (os.path.isfile, Path.touch),
    "a native result": (lambda path: os.access(path, os.R_OK), lambda path: pl.select(1).write_parquet(path)),
}


@pytest.mark.parametrize("name", MARKERS)
def test_a_run_is_refused_until_such_a_marker_is_deleted(tmp_path, name):
    for is_resumed in False, True:
        fit = averaging(tmp_path, name, *MARKERS[name], crashes=not is_resumed)
        with pytest.raises(dl.GangFailedError, match=r"tests for .*epoch 0.* changed fit\.total"):
            train(fit, name, resume=is_resumed, changed=["crashes"])
    (tmp_path / "epoch 0").rename(tmp_path / "away")
    assert train(fit, name, resume=True, changed=["crashes"]).values == [12, 12]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a folder is mostly made to be written into")
def test_a_folder_does_not_skip_such_work(tmp_path):
    with contextlib.suppress(dl.GangFailedError):
        assert train(averaging(tmp_path, "folder", Path.is_dir, os.mkdir), "folder").values == [12, 12]


def test_a_marker_of_saved_work_or_of_another_run_is_the_programs_own_affair(tmp_path):
    def fit(gang, name):
        begun = []
        for epoch in gang.epochs(1):
            if not (tmp_path / "begun").exists():
                (tmp_path / "begun").touch()
                begun.append(epoch.index)
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
        return begun

    assert train(partial(fit, name="saved"), "saved", 1).values == [[0]]
    assert train(partial(fit, name="next"), "next", 1).values == [[]]


@pytest.mark.parametrize("library", ["numpy", "polars"])
def test_a_cache_may_count_its_misses_and_a_step_may_time_its_effect(tmp_path, library):
    def fit(gang):
        total, misses, seconds = 0, 0, []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, library, 4, at=7)
                began, cache = time.monotonic(), tmp_path / f"{gang.step}.npy"
                if not (sent := tmp_path / f"{gang.step}.sent").exists():
                    sent.mkdir()
                if not cache.exists():
                    misses += 1
                    np.save(cache, 1) if library == "numpy" else pl.select(1).write_parquet(cache)
                total += (np.load if library == "numpy" else pl.read_parquet)(cache).item()
                seconds.append(time.monotonic() - began)
        return total, len(seconds)

    result = train(fit, library, 1)
    assert (result.generations, result.values) == (2, [(12, 12)])


ANSWERS = {
    "returning": lambda database: database.execute("update counts set n = n + 1 RETURNING n").fetchall(),
    "rowcount": lambda database: database.execute("update counts set n = 1 where n = 0").rowcount,
}


@pytest.mark.parametrize("name", ANSWERS)
def test_a_write_that_answers_is_a_read(tmp_path, name):
    def fit(gang):
        database = sqlite3.connect(tmp_path / "db", isolation_level=None)
        database.execute("create table if not exists counts as select 0 as n")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                if gang.step == 5:
                    ANSWERS[name](database)

    with pytest.raises(dl.GangFailedError, match="reads back"):
        train(fit, name, 1)


def test_a_library_may_get_its_ids_back_and_set_up_may_count_its_changes(tmp_path):
    def fit(gang):
        import sqlalchemy

        database = sqlite3.connect(tmp_path / "db", isolation_level=None)
        assert database.execute("create table if not exists log (step)").rowcount
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "ids", 4, at=6)
                database.execute("insert into log values (?)", [gang.step])
                with sqlalchemy.create_engine(f"sqlite:///{tmp_path}/db").begin() as other:
                    other.exec_driver_sql("insert into log values (0) returning rowid").all()

    pytest.importorskip("sqlalchemy")
    assert train(fit, "ids", 1).generations == 2


def test_a_folder_or_a_logs_header_is_no_marker(tmp_path):
    def fit(gang):
        reports = 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "plots", 4, at=6)
                if gang.step == 5:
                    os.path.exists(tmp_path / "plots") or os.mkdir(tmp_path / "plots")
                    header = "" if os.path.exists(tmp_path / "log") else "step\n"
                    with open(tmp_path / "log", "a") as log:
                        log.write(f"{header}5\n")
                    reports += not gang.generation  # As a branch on the clock may.
        return reports

    assert train(fit, "plots", 1).generations == 2


def test_a_row_of_progress_may_be_updated_again(tmp_path):
    def fit(gang):
        database = sqlite3.connect(tmp_path / "db", isolation_level=None)
        database.execute("create table if not exists runs (name primary key, step)")
        if not database.execute("select * from runs").fetchall():
            database.execute("insert into runs values ('a', 0)")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "progress", 4, at=6)
                database.execute("update runs set step = ? where name != 'it''s returning'", [gang.step])

    assert train(fit, "progress", 1).generations == 2
