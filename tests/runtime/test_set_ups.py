"""What a copy of variables cannot carry: a set-up behind a flag, and a class made from the environment."""

import textwrap

import pytest

from tests.runtime.test_as_the_program import run

TOP = """
import decimal, heapq, os, sqlite3, threading, warnings, numpy as np
flag, db, ROWS, OWN, STATE, LOCK = False, None, [], {}, {"ready": False, "db": None}, threading.Lock()
ARRAY, DIGITS, __per_process__ = np.zeros(1), 2, ["OWN"]
def connect(): return sqlite3.connect(":memory:", check_same_thread=False)
def two(db): return db.execute("select 2").fetchone()[0]
def digits(): return np.get_printoptions()["precision"]
"""
SET = "np.set_printoptions(precision=DIGITS)"


def guarded(body, arguments="", test="not flag"):
    return f"def up({arguments}):\n    global flag, db\n    if {test}:\n        {body}\n        flag = True\n"


def configure(more=""):
    return f"def up(on):\n    global flag, db\n    flag = on\n    {more}\n"


# A module, what the program does with it, and what a worker then asks in it. All must come to 2.
RIGHT = {
    "library": (guarded(SET), "m.up()", "up() or digits()"),
    "setting": (configure(), "m.up(True)", "1 + flag"),
    "tested_connection": (guarded("db = connect()"), "m.up()", "up() or (two(db) if db else 0)"),
    "setting_by_a_connection": (configure(), "m.up(True); m.db = m.connect()", "flag * two(db or connect())"),
    "setting_that_connects": (configure("db = connect()"), "m.up(True)", "flag * two(db or connect())"),
    "connection": (guarded("db = connect()"), "m.up()", "up() or two(db)"),
    "connection_in_a_dict": (guarded("STATE['db'] = connect()"), "m.up()", "up() or two(STATE['db'])"),
    "unpicklable": (guarded("db = (2 for _ in range(99))"), "m.up()", "up() or next(db)"),
    "listed_dict": (guarded("OWN[0] = OWN.get(0, 0) + 2"), "m.up()", "up() or OWN.get(0, 0)"),
    "plain_list": (guarded("ROWS.extend('ab')"), "m.up()", "up() or len(ROWS)"),
    "listed_flag": (guarded(SET) + "__per_process__ = ['flag']", "m.up()", "up() or digits()"),
    "warning": (
        guarded("warnings.warn(text)", "text"),
        "m.up('a')",
        "warnings.filterwarnings('error', 'again') or up('again') or 2",
    ),
    "only_the_program_calls_it": (guarded("ROWS.append(1)"), "m.up()", "len(ROWS) + (flag is True)"),
    "list_changed_later": (guarded("ROWS.append(1)"), "m.up(); m.ROWS.append(1)", "up() or len(ROWS)"),
    "value_changed_later": (guarded(f"db = 1; {SET}"), "m.up(); m.db = 0", "up() or db + digits()"),
    "list_and_library": (guarded(f"ROWS.append(1); {SET}"), "m.up()", "up() or len(ROWS) * digits()"),
    "list_that_a_library_fills": (guarded("heapq.heappush(ROWS, 2)"), "m.up()", "up() or sum(ROWS)"),
    "list_for_a_library": (
        guarded("ROWS.extend('ab'); np.set_printoptions(len(ROWS))"),
        "m.up()",
        "up() or digits()",
    ),
    "setting_for_a_library": (guarded(SET), "m.DIGITS = 3; m.up()", "up() or digits() - 1"),
    "data_from_arguments": (guarded("ROWS.append(n)", "n=1"), "m.up(2)", "up() or sum(ROWS)"),
    "file_that_is_gone": (
        guarded("db = open('n').read()"),
        "print(2, end='', file=open('n', 'w')); m.up(); m.os.remove('n')",
        "up() or db",
    ),
    "identity": (guarded(SET, test="flag is False"), "m.up()", "up() or digits()"),
    "early_return_and_lock": (
        "def up():\n    global flag\n    if flag: return\n    with LOCK:\n        if flag: return\n"
        f"        flag = True\n        {SET}",
        "m.up()",
        "up() or digits()",
    ),
    "helper": (
        f"def make():\n    global flag\n    flag = True\n    {SET}\ndef up(row):\n    if not flag: make()",
        "m.make()",
        "up(0) or digits()",
    ),
    "entry": (
        f"def up():\n    if not STATE['ready']:\n        STATE['ready'] = True; {SET}",
        "m.up()",
        "up() or digits()",
    ),
    "class": (
        "class C:\n    on = False\n    @classmethod\n    def up(cls):\n"
        f"        if not cls.on: cls.on = True; {SET}",
        "m.C.up()",
        "C.up() or digits()",
    ),
    "decorator": ("def timed(f): return lambda: f()\n@timed\n" + guarded(SET), "m.up()", "up() or digits()"),
    "object": (
        "class C:\n    def __init__(self): self.on, self.db = False, None\n    def up(self):\n"
        f"        if not self.on: self.on, self.db = True, connect(); {SET}\none = C()",
        "m.one.up()",
        "one.up() or two(one.db) * digits() // 2",
    ),
    "new_entry": (
        f"def up():\n    if not STATE.get('on'):\n        STATE['on'] = True; {SET}",
        "m.up()",
        "up() or digits()",
    ),
    "forced": (guarded(SET, "force=False", "force or not flag"), "m.up()", "up() or digits()"),
    "model_from_arguments": (
        guarded("made = np.zeros(1, int); made.fill(n); db = made", "n=1"),
        "m.up(2)",
        "up() or db[0]",
    ),
    "file_that_was_emptied": (
        guarded("open('log', 'w').close()"),
        "m.up(); print(2, end='', file=open('log', 'a'))",
        "up() or open('log').read()",
    ),
    "message_on_a_stream": (
        "import sys\n" + guarded(f"sys.stderr.write(''); {SET}"),
        "m.up()",
        "up() or digits()",
    ),
    "logging_from_arguments": (
        "import logging\n"
        + guarded("log = logging.getLogger('m'); log.setLevel(n); log.propagate = False", "n"),
        "m.up(2)",
        "up(2) or logging.getLogger('m').level",
    ),
    "files_of_its_own": (
        "import pathlib, tempfile\n"
        + guarded(
            f"d = tempfile.TemporaryDirectory(); n = pathlib.Path(d.name, 'a').write_text('a'); "
            f"d.cleanup(); {SET}"
        ),
        "m.up()",
        "up() or digits()",
    ),
    "flag_that_began_so": (guarded("1 / 0; os.getpid()") + "flag = True", "", "up() or 2"),
}
REFUSED = {
    "arguments": (guarded("np.set_printoptions(n)", "n=1"), "m.up(2)"),
    "connection_from_arguments": (guarded("db = sqlite3.connect(path)", "path=''"), "m.up(':memory:')"),
    "another_setter": (guarded(SET) + "def skip():\n    global flag\n    flag = True", "m.skip()"),
    "list_changed_before": (guarded(f"ROWS.append(1); {SET}"), "m.ROWS.append(0); m.up()"),
    "array_that_grows": (guarded("ARRAY[0] += 1"), "m.up()"),
}


@pytest.mark.parametrize("case", RIGHT)
def test_a_flag_does_not_change_the_answer(shared_cluster, case):
    module, first, question = RIGHT[case]
    program = f"""
    import drumline as dl, m
    {first}
    print(*every_way(m.ask), *set(dl.get([dl.remote(m.ask).remote() for _ in range(20)])))
    """
    module = f"{TOP}{module}\ndef ask(): return str({question})"
    assert run(shared_cluster, program, m=module) == ["2 2 2 2 2 2"]


@pytest.mark.parametrize(
    "case",
    ["library", "listed_dict", "list_and_library", "list_for_a_library", "helper", "class", "decorator"],
)
def test_the_script_may_hold_the_flag(shared_cluster, case):
    module, first, question = RIGHT[case]
    top = TOP.replace("threading.Lock()", "None")
    program = f"import drumline as dl{top}{module}\n{first.replace('m.', '')}\n"
    program += f"print(*every_way(lambda: str({question})))"
    assert run(shared_cluster, textwrap.indent(program, "    ")) == ["2 2 2 2 2"]


def test_another_module_may_hold_the_flag(shared_cluster):
    module = f"{TOP}import state\ndef ask():\n    if not state.on:\n        state.on = True; {SET}\n"
    program = """
    import drumline as dl, m
    print(m.ask(), *every_way(m.ask))
    """
    module += "    return str(digits())"
    assert run(shared_cluster, program, m=module, state="on = False") == ["2 2 2 2 2 2"]


RESUMES = """
    import os, drumline as dl, m
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            m.up()
            seen.append((m.digits(), m.OWN[0], m.np.random.random()))
        return seen
    {}
    whole, name = dl.train(lambda gang: fit(gang, 4), workers=1).values[0], "run-%d" % os.getpid()
    dl.train(lambda gang: fit(gang, 2), workers=1, name=name)
    try:
        resumed = dl.train(lambda gang: fit(gang, 4), workers=1, name=name, resume=True).values[0]
        print(whole == resumed, whole[3][:2])
    except Exception as error:
        print("m.OWN would be set up twice" in str(error) and "refused")
"""


@pytest.mark.parametrize(
    ("first", "value", "expected"),
    [
        ("m.up()", "2", "True (2, 2)"),
        ("m.up()", "OWN.get(0, 0) + 2", "refused"),
        ("", "2", "True (2, 2)"),
        ("", "OWN.get(0, 0) + 2", "True (2, 2)"),
    ],
)
def test_a_run_whose_loop_comes_to_the_set_up_resumes_exactly(shared_cluster, first, value, expected):
    module = TOP + guarded(f"OWN[0] = {value}; np.random.seed(1); {SET}")
    assert run(shared_cluster, RESUMES.format(first), m=module)[-1] == expected


@pytest.mark.parametrize("listed", ["[]", "['flag', 'ROWS']"])
@pytest.mark.parametrize("home", ["script", "module"])
def test_a_resume_repeats_a_set_up_that_the_loop_has_run(shared_cluster, home, listed):
    source = TOP.replace("threading.Lock()", "None") + guarded(f"ROWS.append(1); {SET}")
    source += f"__per_process__ = {listed}\ndef ask(): return up() or digits() * len(ROWS)\n"
    program = f"""
    import os, drumline as dl
{textwrap.indent(source if home == "script" else "from m import ask", "    ")}
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(ask())
        return seen
    for n in 1, 2, 3:
        result = dl.train(lambda gang: fit(gang, n), workers=1, name="run-%d" % os.getpid(), resume=n > 1)
    print(result.values[0])
    """
    assert run(shared_cluster, program, m=source)[-1] == "[2, 2, 2]"


def test_a_late_import_does_not_repeat_a_set_up_that_the_task_has_run(shared_cluster):
    program = """
    import drumline as dl, m, late
    print(dl.get(dl.remote(lambda: m.up(2) or __import__("late") and m.up(3) or m.digits()).remote()))
    """
    assert run(shared_cluster, program, m=TOP + guarded("np.set_printoptions(n)", "n"), late="") == ["2"]


def test_a_closure_may_hold_the_flag(shared_cluster):
    module = "def once(f):\n    on = False\n    def call():\n        nonlocal on\n"
    module += f"        if not on: on = True; f()\n    return call\n@once\ndef up(): {SET}"
    program = """
    import drumline as dl, m
    m.up()
    print(dl.get(dl.remote(lambda: m.up() or m.digits()).remote()))
    """
    assert run(shared_cluster, program, m=TOP + module) == ["2"]


@pytest.mark.parametrize("case", REFUSED)
def test_a_set_up_that_cannot_be_repeated_is_refused_by_name(shared_cluster, case):
    module, first = REFUSED[case]
    program = f"""
    import drumline as dl, m
    {first}
    for _ in range(3):
        try:
            dl.get(dl.remote(m.up).remote())
        except Exception as error:
            print("behind m.flag in up" in str(error) and "__per_process__" in str(error))
    """
    assert run(shared_cluster, program, m=TOP + module) == ["True"] * 3


def test_a_remote_function_of_a_module_may_hold_the_set_up(shared_cluster):
    module = f"{TOP}import drumline as dl\n{guarded(SET)}    return digits()\nplain, up = up, dl.remote(up)"
    program = """
    import drumline as dl, m
    print(m.plain(), dl.get(m.up.remote()))
    """
    assert run(shared_cluster, program, m=module) == ["2 2"]


@pytest.mark.parametrize("imports", ["drumline as dl, m", "m, drumline as dl"])
def test_classes_have_what_they_read_from_the_programs_environment(shared_cluster, imports):
    module = """
    import enum, os, pydantic
    RATE = int(os.getenv("RATE", 1))
    class Level(enum.IntEnum):
        high = RATE
    class Inner(pydantic.BaseModel):
        rate: int = pydantic.Field(int(os.environ["RATE"]), le=RATE)
    class Outer(pydantic.BaseModel):
        inner: Inner
    def ask():
        return f"{Level.high + 0}{Outer(inner={}).inner.rate}{Inner(rate=2).rate}{os.getenv('RATE')}"
    """
    program = f"""
    import os
    os.environ["RATE"] = "2"
    import {imports}
    print(*every_way(m.ask))
    """
    assert run(shared_cluster, program, m=module) == [" ".join(["222None"] * 5)]


def test_each_call_has_the_programs_settings_of_libraries(shared_cluster):
    module = """
    import decimal, sklearn, torch
    decimal.getcontext().prec = 50
    def ask():
        return f"{decimal.getcontext().prec},{torch.ones(1).itemsize},{sklearn.get_config()['assume_finite']}"
    """
    program = """
    import drumline as dl, m
    for m.decimal.getcontext().prec, kind, on in (5, m.torch.float64, True), (28, m.torch.float32, False):
        m.torch.set_default_dtype(kind), m.sklearn.set_config(assume_finite=on)
        print(*every_way(m.ask))
    """
    expected = [" ".join([each] * 5) for each in ("5,8,True", "28,4,False")]
    assert run(shared_cluster, program, m=module) == expected


def test_a_librarys_setting_from_arguments_is_not_lost_if_its_result_is_kept(shared_cluster):
    program = """
    import drumline as dl, m
    m.up("raise")
    print(dl.get(dl.remote(lambda: m.up("raise") or m.np.geterr()["over"]).remote()))
    """
    assert run(shared_cluster, program, m=TOP + guarded("db = np.seterr(how)", "how")) == ["raise"]


def test_a_resume_repeats_a_set_up_that_took_arguments(shared_cluster):
    module = TOP + "OWN[0] = 2\n" + guarded("np.set_printoptions(n)", "n=2")
    assert run(shared_cluster, RESUMES.format(""), m=module)[-1] == "True (2, 2)"


@pytest.mark.parametrize(
    ("body", "answer"),
    [
        ("util.empty('out')", "refused"),
        ("util.reset('out/rows')", "refused"),
        ("DIGITS = len(np.memmap('out/rows', mode='w+', shape=1))", "None"),
    ],
)
def test_a_repeated_set_up_destroys_no_output(shared_cluster, body, answer):
    util = """
    import os, shutil
    def empty(path): shutil.rmtree(path, ignore_errors=True); os.mkdir(path)
    def reset(path): open("new", "w").close(); os.replace("new", path)
    """
    program = """
    import os, pathlib, drumline as dl, m
    os.makedirs("out", exist_ok=True), m.up()
    (rows := pathlib.Path("out/rows")).write_text("kept")
    try:
        print(dl.get(dl.remote(m.up).remote()))
    except Exception as error:
        print("would delete or overwrite" in str(error) and "m.flag" in str(error) and "refused")
    print(rows.exists() and rows.read_text())
    """
    assert run(shared_cluster, program, m=f"{TOP}import util\n{guarded(body)}", util=util) == [answer, "kept"]


def resumed(cluster, module, **others):
    program = """
    import os, drumline as dl, m
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(m.ask())
        return seen
    try:
        for n in 1, 2, 3:
            result = dl.train(lambda gang: fit(gang, n), workers=1, name="run-%d" % os.getpid(), resume=n > 1)
        print(result.values[0])
    except dl.Error as error:
        reasons = "m.flag without db", "db has a connection", "db and left it empty"
        print(any(each in str(error) for each in reasons) and "refused")
    """
    return run(cluster, program, m=TOP + module, **others)[-1]


def test_a_resume_does_not_empty_a_file_that_the_loop_began_once(shared_cluster):
    module = "import util\n" + guarded("util.begin()")
    module += "def ask(): return up() or print(file=open('lines', 'a'), flush=True)"
    util = "def begin(): print('top', file=open('lines', 'w'), flush=True)"
    assert resumed(shared_cluster, module, util=util) == "[None, None, None]"
    assert run(shared_cluster, "\n    print(len(open('lines').readlines()))") == ["4"]


@pytest.mark.parametrize(
    ("body", "listed", "expected"),
    [
        ("db = sqlite3.connect('a.db')", [], "[2, 2, 2]"),
        ("db = sqlite3.connect('a.db')", ["db", "flag"], "[2, 2, 2]"),
        ("db = connect()", ["db", "flag"], "[2, 2, 2]"),
        ("db = connect()", ["db"], "[2, 2, 2]"),
        ("db = connect(); ARRAY.sum()", ["db"], "refused"),
    ],
)
def test_a_resume_opens_a_connection_that_the_loop_opened(shared_cluster, body, listed, expected):
    module = f"{guarded(body)}__per_process__ = {listed}\ndef ask(): return up() or (two(db) if db else 0)"
    assert resumed(shared_cluster, module) == expected


ONCE = "def once(f):\n    on = []\n    return lambda: on or on.append(f())\n"
ONCE += "@once\ndef up():\n    global db\n    db = sqlite3.connect('a.db')\n"


def test_no_flag_hides_that_a_worker_lacks_a_connection(shared_cluster):
    program = """
    import drumline as dl, m
    m.up()
    try:
        print(dl.get(dl.remote(lambda: m.up() and (m.two(m.db) if m.db is not None else 0)).remote()))
    except Exception as error:
        print("m.db has a connection" in str(error) and "refused")
    """
    assert run(shared_cluster, program, m=TOP + ONCE) == ["refused"]


def test_a_resume_opens_a_connection_that_is_opened_when_missing(shared_cluster):
    module = guarded("STATE['db'] = sqlite3.connect('a.db')", test="STATE['db'] is None")
    assert resumed(shared_cluster, module + "def ask(): return up() or two(STATE['db'])") == "[2, 2, 2]"


def test_a_resume_goes_on_without_a_connection_that_it_no_longer_uses(shared_cluster):
    assert resumed(shared_cluster, ONCE + "def ask(): up(); return 2") == "[2, 2, 2]"


def test_no_flag_hides_that_a_resume_lacks_a_connection(shared_cluster):
    module = guarded("STATE['db'] = sqlite3.connect('a.db')") + "def ask(): return up() or bool(STATE['db'])"
    assert resumed(shared_cluster, module) == "refused"


LAZY = ONCE.replace("db = sqlite3", "if db is None: db = sqlite3")
IN_A_DICT = ONCE.replace("db = sqlite3", "if STATE['db'] is None: STATE['db'] = sqlite3") + "STATE['n'] = 2\n"
IN_AN_OBJECT = ONCE.replace("db = sqlite3", "if one.db is None: one.db = sqlite3")
IN_AN_OBJECT += "class C:\n    def __init__(self): self.db, self.n = None, 2\none = C()\n"
GROWN = ONCE + "    OWN[0] = 2\nOWN['first'] = 2\n"
MEMO = "def memo(k):\n    if k.lower() not in OWN: OWN[k.lower()] = 1\n    return OWN[k.lower()]\n"
UNFILLED = {
    "in_a_dict": (IN_A_DICT, "bool(STATE['db'])", "m.STATE.db"),
    "in_an_object": (IN_AN_OBJECT, "bool(one.db)", "m.one.db"),
    "first_entry": (GROWN, "OWN.get(0, 0)", "m.OWN"),
    "defaultdict": (GROWN + "import collections\nOWN = collections.defaultdict(int)\n", "len(OWN)", "m.OWN"),
    "other_entry": (IN_A_DICT, "STATE['N'.lower()]", "2"),
    "order_of_entries": (IN_A_DICT, "STATE.update(db=connect()) or STATE[list(STATE)[-1]]", "2"),
    "other_attribute": (IN_AN_OBJECT, "one.n", "2"),
    "opened_in_an_object": (IN_AN_OBJECT, "two(one.db or setattr(one, 'db', connect()) or one.db)", "2"),
    "entry_that_is_there": (GROWN, "'first' in OWN and OWN.get('first') and OWN['first']", "2"),
    "memo": (GROWN + MEMO, "memo('First')", "2"),
    "never_grown": (ONCE + "OWN.update(a=1, b=1)\n", "len(OWN)", "2"),
}
IN_A_CLASS = "    C.it = 2\nclass C: __per_process__, it = ['it'], None\n"


@pytest.mark.parametrize(
    ("module", "question", "expected"),
    [
        (ONCE + "    OWN[0] = 2\n", "len(OWN)", "m.OWN"),
        (ONCE + IN_A_CLASS, "C.it", "m.C.it"),
        (LAZY, "two(db) if db else 0", "m.db"),
        (ONCE + "    OWN[0] = 2\n", "2", "2"),
        (ONCE + "    OWN[0] = 2\n", "OWN.setdefault(0, 2) and OWN.pop(0)", "2"),
        (LAZY, "db and db.close() or 2", "2"),
        *UNFILLED.values(),
    ],
    ids=["listed", "in_a_class", "connection", "unread", "emptied_again", "only_closed", *UNFILLED],
)
def test_no_flag_hides_that_a_variable_is_empty(shared_cluster, module, question, expected):
    program = """
    import drumline as dl, m
    m.up()
    for _ in range(3):
        try:
            print(dl.get(dl.remote(m.ask).remote()))
        except dl.Error as error:
            print(str(error).rpartition("this call read ")[2].split()[0])
    """
    assert (
        run(shared_cluster, program, m=f"{TOP}{module}def ask(): up(); return {question}") == [expected] * 3
    )


@pytest.mark.parametrize(
    ("module", "db"), [(IN_A_DICT, "STATE['db']"), (IN_AN_OBJECT, "one.db")], ids=["dict", "object"]
)
def test_a_connection_that_the_program_has_dropped_is_not_missed(shared_cluster, module, db):
    program = f"""
    import os, drumline as dl, m
    def fit(gang, epochs):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(m.lazy())
        return seen
    m.lazy()
    for n in 1, 2, 3:
        result = dl.train(lambda gang: fit(gang, n), workers=1, name="run-%d" % os.getpid(), resume=n > 1)
        print(result.values[0], *set(dl.get([dl.remote(m.ask).remote(n) for _ in range(9)])))
        m.{db} = None
    """
    module += f"def lazy():\n    if {db} is None: {db} = sqlite3.connect('a.db')\n    return two({db})\n"
    module += f"def ask(n): return n == 1 or {db} is None"
    assert run(shared_cluster, program, m=TOP + module)[-1] == "[2, 2, 2] True"


def test_no_flag_hides_that_a_resume_has_not_reopened_a_connection(shared_cluster):
    assert resumed(shared_cluster, LAZY + "def ask(): up(); return two(db) if db else 0") == "refused"


def test_no_flag_hides_that_a_dict_lacks_its_connection(shared_cluster):
    module = ONCE.replace("db = sqlite3", "if STATE['db'] is None: STATE['db'] = sqlite3")
    assert resumed(shared_cluster, module + "def ask(): up(); return bool(STATE['db'])") == "refused"
