"""A worker repeats a set-up's SQL only in a database of its own."""

import pytest

from tests.runtime.test_replaced_objects import run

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
