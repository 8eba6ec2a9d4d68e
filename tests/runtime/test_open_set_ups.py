"""Known bugs of set-ups behind flags, and of imports above Drumline's."""

import pytest

from tests.runtime.test_settings_and_state import answer
from tests.runtime.test_variables import open_bug

ONCE = """
import mimetypes, sqlite3
def once(function):
    has_run = False
    def call(*given):
        nonlocal has_run
        if not has_run:
            has_run = True
            function(*given)
    return call
"""
# A module, and a question that the program answers with 2.
SKIPPED = {
    "a library's state": (
        "up = once(mimetypes.add_type)",
        "m.up('2', '.trip') or m.mimetypes.guess_type('a.trip')[0]",
    ),
    "a listed variable that the task changes": (
        "__per_process__, T = ['T'], {}\nup = once(lambda: T.update(a=1))",
        "m.up() or m.T.update(b=1) or len(m.T)",
    ),
    "a connection that is found by a search": (
        "db = None\n@once\ndef up():\n    global db\n    if db is None: db = sqlite3.connect(':memory:')",
        "m.up() or 2 * any(type(each) is m.sqlite3.Connection for each in list(vars(m).values()))",
    ),
}


@open_bug("the flag travels, and what it stands for does not")
@pytest.mark.parametrize("case", SKIPPED)
def test_a_worker_has_what_a_flag_in_a_closure_stands_for(shared_cluster, case):
    module, question = SKIPPED[case]
    assert answer(shared_cluster, ONCE + module, "print(ask())", question) == "2\n2\n"


@open_bug("each worker repeats the whole set-up")
def test_an_insert_behind_a_flag_happens_once(shared_cluster, tmp_path):
    module = f"""
import sqlite3
is_ready = False
def ask(query):
    with sqlite3.connect("{tmp_path}/a.db") as db:
        return db.execute(query).fetchall()
def count():
    global is_ready
    if not is_ready:
        ask("insert into runs values (1)")
        is_ready = True
    return len(ask("select * from runs"))
"""
    assert answer(shared_cluster, module, "m.ask('create table runs (a)'), ask()", "m.count()") == "1\n"


@open_bug("a counter that the program has filled is taken for a set-up")
def test_a_worker_may_read_its_own_counter(shared_cluster):
    module = "__per_process__, CALLS, VERBOSE = ['CALLS'], 0, False"
    assert answer(shared_cluster, module, "m.CALLS, m.VERBOSE = 2, True", "m.CALLS") == "0\n"


@open_bug("what an import above Drumline's has read is not known")
def test_an_enum_that_was_imported_first_gets_the_programs_environment(shared_cluster):
    shared_cluster.write(
        "import enum, os\nclass C(enum.Enum): rate = os.environ.get('rate'.upper(), '1')", "m.py"
    )
    program = """
    import os
    os.environ["RATE"] = "2"
    import m, drumline as dl
    print(dl.get(dl.remote(lambda: m.C.rate.value).remote()))
    """
    assert shared_cluster.run(program).stdout == "2\n"
