"""Whatever the flag, a call that uses what only another process has set up is refused by name."""

import textwrap

import pytest

from tests.runtime.test_as_the_program import run

TOP = """
import collections, functools, sqlite3, string, types, numpy as np
def once(f):
    on = []
    return lambda: on or on.append(f())
def connect(): return sqlite3.connect("a.db")
class Slots:
    __slots__ = ["db"]
    def __init__(self): self.db = None
class Table(dict): pass
"""
# What the import makes, what the set-up does, and what a call asks.
LISTED = {
    "number": ("1", "X = 2", "X"),
    "attribute": ("types.SimpleNamespace(n=0)", "X.n = 2", "X.n"),
    "entry": ("{0: 0}", "X[0] = 2", "X[0]"),
    "deep": ("{0: [0]}", "X[0][0] = 2", "X[0][0]"),
    "array": ("np.zeros(10**6)", "X[7] = 2", "X[7]"),
    "counts": ("collections.defaultdict(int)", "X['a'] = 2", "X['a']"),
    "could_add": ("{0: 0}", "X[1] = 2", "X.get(1, 0) if X else X.setdefault(1, 0)"),
}
CONNECTIONS = {
    "in_list": ("[None]", "X[0]"),
    "in_subclass": ("Table(db=None)", "X['db']"),
    "in_slots": ("Slots()", "X.db"),
    "by_number": ("{0: None}", "X[0]"),
    "by_pair": ("{(0, 1): None}", "X[0, 1]"),
    "in_deque": ("collections.deque([None])", "X[0]"),
}
CASES = LISTED | {
    name: (first, f"if {db} is None: {db} = connect()", f"2 if {db} else 0")
    for name, (first, db) in CONNECTIONS.items()
}
CASES["in_pool"] = "{'a': None}", "if X['a'] is None: X['a'] = connect()", "2 * all(X.values())"
CASES["by_settings"] = "{'a': None, 'n': 1}", *CASES["in_pool"][1:]
IN_AN_OBJECT = "types.SimpleNamespace(db=None, n=1)", "if X.db is None: X.db = connect()"
CASES["by_library"] = *IN_AN_OBJECT, "2 * bool(string.Formatter().get_field('0.db', [X], {})[0])"
MODULE = TOP + f"__per_process__ = {list(LISTED)}\n"
for name, (first, set_up, question) in CASES.items():
    case = f"X = {first}\n@once\ndef up_X():\n    global X\n    {set_up}\n"
    MODULE += f"{case}def ask_X(): up_X(); return {question}\n".replace("X", name)
for name, (_, db) in CONNECTIONS.items():
    MODULE += f"def lazy_X():\n    if {db} is None: {db} = connect()\n    return 2\n".replace("X", name)
MODULE += """
def make():
    db = None
    def get(opens):
        nonlocal db
        if opens and db is None: db = connect()
        return 2 if db else 0
    return get
in_closure = make()
@once
def up_in_closure(): in_closure(True)
def ask_in_closure(): up_in_closure(); return in_closure(False)
def lazy_in_closure(): return in_closure(True)
def by_default(table=entry): return table[0]
db = None
@once
def up_db():
    global db
    if db is None: db = connect()
"""
PROGRAM = """
    import os, drumline as dl, m
    def tell(name, call):
        try:
            print("outcome:", name, call())
        except dl.Error as error:
            print("outcome:", name, "refused" if f".{name}" in str(error).splitlines()[-1] else repr(error))
    def in_task(name, ask):
        tell(name, lambda: dl.get(dl.remote(ask).remote()))
"""
OPENED = [*CONNECTIONS, "in_closure"]


def outcomes(cluster, program, **modules):
    lines = run(cluster, PROGRAM + textwrap.indent(textwrap.dedent(program), "    "), m=MODULE, **modules)
    return [line.removeprefix("outcome: ") for line in lines if line.startswith("outcome: ")]


def test_a_task_is_refused_wherever_the_value_lies(shared_cluster):
    names = [*CASES, "in_closure"]
    program = f"""
    for name in {names}:
        assert getattr(m, "ask_" + name)() == 2
        for _ in range(2):
            in_task(name, getattr(m, "ask_" + name))
    in_task("unused", lambda: len(m.Table()))
    for name in {OPENED} * 3:
        in_task(name, getattr(m, "lazy_" + name))
    """
    refused = [f"{name} refused" for name in names for _ in range(2)]
    assert outcomes(shared_cluster, program) == [*refused, "unused 0", *(f"{name} 2" for name in OPENED * 3)]


def test_a_call_is_refused_by_whatever_name_it_comes_to_the_value(shared_cluster):
    program = """
    import other
    m.up_entry(), m.up_db()
    from m import entry, db
    in_task("entry", lambda: entry[0])
    in_task("entry", other.ask)
    in_task("entry", m.by_default)
    in_task("entry", lambda: m.by_default())
    rows = dl.range(1).map_batches(lambda _: pl.DataFrame({"n": [entry[0]]}), schema={"n": pl.Int64})
    tell("entry", rows.collect)
    tell("entry", lambda: dl.train(lambda gang: entry[0], workers=1))
    in_task("db", lambda: 2 if db else 0)
    other.db = db
    in_task("db", lambda: 2 if other.db else 0)
    m.up_by_library()
    in_task("by_library", lambda: all(vars(m.by_library).values()))
    in_task("by_library", lambda: (lambda whole: whole.n)(m.by_library))
    """
    found = outcomes(shared_cluster, program, other="from m import entry, db\ndef ask(): return entry[0]")
    assert found == ["entry refused"] * 6 + ["db refused"] * 2 + ["by_library refused", "by_library 1"]


def test_a_task_is_refused_for_what_the_script_has_set_up_since_its_first_call(shared_cluster):
    program = """
    __per_process__, table, rate, db = ["table", "rate", "db"], {}, 0, None
    @m.once
    def up():
        global rate, db
        table[0], rate, db = 2, 2, m.connect()
    dl.get(dl.remote(lambda: (table, rate)).remote()), up()
    in_task("table", lambda: up() and table.get(0))
    in_task("rate", lambda: up() and rate)
    in_task("db", lambda: up() and bool(db))
    """
    assert outcomes(shared_cluster, program) == ["table refused", "rate refused", "db refused"]


def test_what_the_program_has_only_used_is_not_refused(shared_cluster):
    own = """
    import logging, threading, numpy as np, polars as pl
    __per_process__ = ["LOCK", "log", "FRAME", "rng", "MEMO", "count", "current"]
    LOCK, log, FRAME = threading.Lock(), logging.getLogger("own"), pl.DataFrame({"a": [1, 0]})
    rng, MEMO, count, current, RATE = np.random.default_rng(), {0: 0, 1: 1}, 0, 1, 0
    def fib(n):
        if n not in MEMO: MEMO[n] = fib(n - 1) + fib(n - 2)
        return MEMO[n]
    def ask(n=1):
        global count, current
        with LOCK:
            count, current = count + 1, n
            log.debug("%s", rng.random())
            return fib(current) + FRAME["a"].sum()
    """
    program = """
    import own
    own.RATE = own.ask(9)
    in_task("all", own.ask)
    """
    assert outcomes(shared_cluster, program, own=own) == ["all 2"]


RESUMES = """
    def resumed(name, tries=2):
        for n in range(1, tries + 1):
            train = lambda: dl.train(
                lambda gang: fit(gang, min(n, 2)), workers=1, name=f"run-{os.getpid()}", resume=n > 1
            )
            tell(name, lambda: train().values[0])
"""


@pytest.mark.parametrize(
    ("way", "name"),
    [
        *(("ask", name) for name in ("in_list", "in_subclass", "in_slots", "by_number", "in_closure")),
        ("lazy", "in_slots"),
    ],
)
def test_a_resume_opens_its_connection_or_is_refused(shared_cluster, way, name):
    program = f"""{RESUMES}
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(m.{way}_{name}())
        return seen
    resumed("{name}")
    """
    second = "refused" if way == "ask" else "[2, 2]"
    assert outcomes(shared_cluster, program) == [f"{name} [2]", f"{name} {second}"]


def test_a_resume_is_refused_without_the_connection_in_its_local(shared_cluster):
    program = f"""{RESUMES}
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        own = None
        for epoch in gang.epochs(epochs):
            if not seen and own is None:
                own = m.connect()
            seen.append(2 if own else 0)
        return seen
    resumed("own", tries=3)
    """
    assert outcomes(shared_cluster, program) == ["own [2]", "own refused", "own refused"]


def test_a_resume_is_refused_without_the_scripts_connection(shared_cluster):
    program = f"""{RESUMES}
    own = None
    @m.once
    def up():
        global own
        if own is None:
            own = m.connect()
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            up(), seen.append(2 if own else 0)
        return seen
    resumed("own", tries=3)
    """
    assert outcomes(shared_cluster, program) == ["own [2]", "own refused", "own refused"]


def test_a_listed_name_that_the_import_never_defines_counts_too(shared_cluster):
    late = """
    import m
    __per_process__ = ["rate", "lazy"]
    class Model: __per_process__ = ["scale"]
    @m.once
    def up():
        global rate
        rate = Model.scale = 2
    def caught():
        try: return rate
        except NameError: return 0
    def load():
        global lazy
        if "lazy" not in globals(): lazy = 2
        return lazy
    """
    program = """
    import inspect, late
    late.up(), late.load()
    for _ in range(3):
        in_task("rate", late.caught)
        in_task("rate", lambda: getattr(late, "rate", 0))
        in_task("scale", lambda: getattr(late.Model, "scale", 0))
        in_task("lazy", late.load)
        in_task("rest", lambda: len(inspect.getmembers(late, inspect.isclass)))
    """
    expected = ["rate refused", "rate refused", "scale refused", "lazy 2", "rest 1"]
    assert outcomes(shared_cluster, program, late=late) == expected * 3
