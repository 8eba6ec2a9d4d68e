"""Known bugs of set-ups behind flags."""

import pytest

from tests.runtime.test_replaced_objects import run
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
    "a library's state, from a call whose result is kept": (
        "up = once(lambda *given: [mimetypes.add_type(*given)])",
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
def test_an_insert_behind_a_flag_happens_once_if_its_text_is_computed(shared_cluster, tmp_path):
    module = f"""
import sqlite3
is_ready, INSERT = False, " ".join(["insert", "into runs values (1)"])
def ask(query):
    with sqlite3.connect("{tmp_path}/a.db") as db:
        return db.execute(query).fetchall()
def count():
    global is_ready
    if not is_ready:
        ask(INSERT)
        is_ready = True
    return len(ask("select * from runs"))
"""
    assert answer(shared_cluster, module, "m.ask('create table runs (a)'), ask()", "m.count()") == "1\n"


@open_bug("a counter that the program has filled is taken for a set-up")
def test_a_worker_may_read_its_own_counter(shared_cluster):
    module = "__per_process__, CALLS, VERBOSE = ['CALLS'], 0, False"
    assert answer(shared_cluster, module, "m.CALLS, m.VERBOSE = 2, True", "m.CALLS") == "0\n"


@open_bug("nothing shows whether the task needs what the set-up did")
def test_a_task_may_pass_a_set_up_that_it_does_not_need(shared_cluster):
    module = ONCE + "@once\ndef up(): mimetypes.add_type('2', '.trip')"
    assert answer(shared_cluster, module, "m.up()", "m.up() or 2") == "2\n"


@open_bug("a worker has no import of the script that could tell it the variable's first value")
def test_a_worker_opens_the_scripts_own_lazy_connection(shared_cluster):
    program = """
    import sqlite3, drumline as dl
    db = None
    def ask():
        global db
        if db is None:
            db = sqlite3.connect(":memory:")
        return db.execute("select 7").fetchone()[0]
    ask()
    try:
        print(dl.get(dl.remote(ask).remote()))
    except dl.PicklingError:
        print("refused")
    """
    assert run(shared_cluster, program) == ["7"]
