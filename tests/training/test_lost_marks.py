"""What lost steps marked as done, in a file or a database, does not make the loop skip that work."""

import contextlib
import glob
import os
import sqlite3

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_first_set_up import train

pytestmark = pytest.mark.usefixtures("connected")

LOOKS = {
    "exists": lambda path: path.exists(),
    "isfile": os.path.isfile,
    "access": lambda path: os.access(path, os.F_OK),
    "listdir": lambda path: path.name in os.listdir(path.parent),
    "glob": lambda path: glob.glob(f"{path}*"),
    "rglob": lambda path: list(path.parent.rglob("do*")),
}


@pytest.mark.parametrize("look", LOOKS)
def test_no_rank_sees_a_lost_steps_marker_until_it_is_made_again(tmp_path, look):
    def fit(gang):
        seen = []
        for epoch in gang.epochs(2):
            for _ in epoch.batches(10):
                seen.append(bool(LOOKS[look](tmp_path / "done")))
                gang.barrier()
                crash_once_saved(gang, look, 4, at=6)
                if gang.step == 5 and not (seen[-1] or gang.rank):
                    (tmp_path / "done").touch(exist_ok=look != "isfile")
        return seen

    assert train(fit, look).values == [[False] * 6 + [True] * 6] * 2


def test_a_cache_behind_a_test_of_its_folder_is_found_whole(tmp_path):
    def fit(gang):
        found, cache = 0, tmp_path / "cache"
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "folder", 4, at=6)
                if gang.step == 5:
                    if not cache.exists():
                        cache.mkdir()
                        (cache / "part").write_text("rows")
                    found += len(os.listdir(cache))
        return found

    assert train(fit, "folder", 1).values == [1]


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


def inserting(path, name, reads):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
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


def test_it_may_be_written_again(tmp_path):
    assert train(inserting(tmp_path / "steps.db", "written", False), "written", 1).generations == 2
