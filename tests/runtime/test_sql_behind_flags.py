"""A worker repeats a set-up's SQL only in a database of its own."""

import pytest

from tests.runtime.test_replaced_objects import run
from tests.runtime.test_variables import open_bug

MODULE = """
import duckdb, sqlite3
ready, db = False, None
def ask():
    global ready, db
    if not ready:
        db = {}
        db.{}('create table if not exists t(v int); insert into t values (7)')
        ready = True
    return db.execute('select sum(v) from t').fetchone()[0]
"""
PROGRAM = """
    import drumline as dl, m
    m.ask()
    try:
        print(dl.get(dl.remote(m.ask).remote()))
    except Exception as error:
        print("refused" if "cannot repeat" in str(error) else error)
    print(m.ask())
"""


@pytest.mark.parametrize(
    ("opener", "method", "answer"),
    [("duckdb.connect()", "execute", "7"), ("sqlite3.connect('{}/db')", "executescript", "refused")],
    ids=["in memory", "a file"],
)
def test_an_insert_is_made_once_in_each_database(shared_cluster, tmp_path, opener, method, answer):
    assert run(shared_cluster, PROGRAM, m=MODULE.format(opener.format(tmp_path), method)) == [answer, "7"]


NOTING = """
import duckdb, sqlite3
is_ready, INSERT = False, "insert into runs values (1)"
STATEMENTS = ["insert into runs values (1)"]
def sql(query):
    with sqlite3.connect("{}/a.db") as db:
        return db.execute("create table if not exists runs (a)").execute(query).fetchall()
def ask():
    global is_ready
    if not is_ready:
        {}
        is_ready = True
    return len(sql("select * from runs"))
"""


@pytest.mark.parametrize(
    "set_up",
    [
        "sql(INSERT)",
        r"sql('-- Note the start.\ninsert into runs values (1)')",
        "sql('/* The start */ insert into runs values (1)')",
        pytest.param(
            "sql(INSERT); rows = duckdb.connect().sql('select 1').fetchall()",
            marks=open_bug("the source does not show which database gets a statement"),
        ),
        pytest.param("sql(STATEMENTS[0])", marks=open_bug("only constants that are texts are read")),
    ],
    ids=["in a variable", "below a comment", "after a comment", "beside a database in memory", "in a list"],
)
def test_a_worker_does_not_repeat_an_insert_into_a_file(shared_cluster, tmp_path, set_up):
    assert run(shared_cluster, PROGRAM, m=NOTING.format(tmp_path, set_up)) == ["1", "1"]


def test_each_worker_fills_its_own_cache_from_a_file(shared_cluster, tmp_path):
    opener = f"sqlite3.connect('{tmp_path}/db').execute('select 1') and sqlite3.connect(':memory:')"
    assert run(shared_cluster, PROGRAM, m=MODULE.format(opener, "executescript")) == ["7", "7"]
