"""A variable that has changed since its import is declared, or its use on a worker raises with the line."""

import re
import textwrap

import pytest

from drumline.runtime.variables.script import UndeclaredError, refuse_undeclared
from tests.runtime.test_as_the_program import run

ONCE = """
def once(function):
    has_run = False
    {}
    def call():
        nonlocal has_run
        if not has_run:
            has_run = True
            function()
    return call
@once
def up(): register()
"""
TOP = """
import functools, mimetypes, sqlite3
def register(): mimetypes.add_type("2", ".trip")
def ask(): return up() or mimetypes.guess_type("a.trip")[0]
"""
GLOBAL = "flag = None\ndef up():\n    global flag\n    if {}: register(); flag = True\n"
# Each keeps a flag for a library's state, under the name that must be declared.
FLAGS = {
    "a global": (GLOBAL.format("flag is None"), "flag"),
    "a search of the globals": (GLOBAL.format("not globals().get('flag')"), "flag"),
    "a built-in's name": (GLOBAL.format("not flag").replace("flag", "id"), "id"),
    "an entry": ("S = {}\ndef up():\n    if 'on' not in S: register(); S['on'] = 1", "S"),
    "a class": ("class C: it = None\ndef up():\n    if C.it is None: register(); C.it = 1", "C"),
    "a closure": (ONCE.format(""), "up"),
    "a wrapper's closure": (ONCE.format("@functools.wraps(function)"), "up"),
    "a function's attribute": ("def up():\n    if not hasattr(up, 'on'): register(); up.on = 1", "up"),
    "a default": ("def up(seen=[]):\n    if not seen: register(); seen.append(1)", "up"),
}
ATTEMPT = """
    import drumline as dl
    def attempt(call):
        try:
            return call()
        except dl.Error as error:
            return "refused: " + " ".join(str(error).split())
    def on_a_worker(function, *arguments):
        return attempt(lambda: dl.get(dl.remote(function).remote(*arguments)))
"""


def line_in(message, which):
    return re.search(rf"`({which} = .*?)`", message)[1]


@pytest.mark.parametrize("case", FLAGS)
def test_a_flag_is_refused_with_the_line_that_makes_it_right(shared_cluster, case):
    module, name = FLAGS[case]
    program = f"{ATTEMPT}\n    import m\n    m.ask()\n    print(on_a_worker(lambda: m.__name__))\n"
    program += "    for _ in range(3): print(on_a_worker(lambda: m.ask()))"
    unrelated, *refusals = run(shared_cluster, program, m=TOP + module)
    assert unrelated == "m"
    assert [f"m.{name}" in each and "not declared" in each for each in refusals] == [True] * 3
    line = line_in(refusals[0], "__per_process__")
    assert run(shared_cluster, program, m=f"{TOP}{module}\n{line}") == ["m", "2", "2", "2"]


SETTINGS = """
RATE, OPTIONS = 1, {"rate": 1}
def load(rate):
    global RATE
    RATE = OPTIONS["rate"] = rate
def inner(): return lambda: RATE
"""


def test_every_kind_of_call_and_every_way_to_a_variable_gives_the_advice(shared_cluster):
    program = f"""{ATTEMPT}
    import m
    from m import OPTIONS
    m.load(2)
    read = lambda: m.inner()()
    schema = {{"a": pl.Int64}}
    print(attempt(lambda: dl.get(dl.remote(type("A", (), {{"f": lambda _: read()}})).remote().f.remote())))
    print(attempt(lambda: dl.range(1).map_batches(lambda _: read(), schema=schema).collect()))
    print(attempt(lambda: dl.train(lambda gang: read(), workers=1)))
    print(on_a_worker(lambda: m.load and dl.get(dl.remote(read).remote())))
    print(on_a_worker(lambda: getattr(m, "RATE", 1)))
    print(on_a_worker(lambda: vars(m).get("RATE", 1)))
    print(on_a_worker(lambda: [getattr(m, name) for name in dir(m) if name.isupper()]))
    print(on_a_worker(lambda: OPTIONS["rate"]))
    print(on_a_worker(m.inner()))
    """
    lines = [each for each in run(shared_cluster, program, m=SETTINGS) if each.startswith("refused")]
    assert [bool(re.search(r'`__sent__ = \["(RATE|OPTIONS)"\]`', each)) for each in lines] == [True] * 9


@pytest.mark.parametrize(
    ("line", "change"),
    [
        ("__sent__ = ['RATE', 'OPTIONS']", "m.load(2)"),
        ("__sent__ = ['*']", "m.load(2)"),
        ("__sent__ = ['OPTIONS']", "m.RATE = m.OPTIONS['rate'] = 2"),
    ],
)
def test_a_sent_variable_reaches_every_call_under_all_its_names(shared_cluster, line, change):
    program = f"""
    import drumline as dl, m, user
    {change}
    print(*every_way(lambda: str(m.RATE * user.OPTIONS["rate"])))
    """
    assert run(shared_cluster, program, m=SETTINGS + line, user="from m import OPTIONS") == ["4 4 4 4 4"]


def test_a_worker_may_set_what_it_lacks_and_gets_what_the_program_has_put_back(shared_cluster):
    program = f"""{ATTEMPT}
    import m, late
    m.load(2)
    print(on_a_worker(lambda: (len(m.__name__) - 1, __import__("late").inner.__name__)))
    m.OPTIONS["rate"] = 1
    print({{on_a_worker(lambda: m.OPTIONS["rate"]) for _ in range(20)}})
    print(on_a_worker(lambda: m.load(3) or m.RATE))
    print(all("m.RATE" in on_a_worker(lambda: m.RATE) for _ in range(20)))
    """
    assert run(shared_cluster, program, m=SETTINGS, late="from m import *") == [
        "(0, 'inner')",
        "{1}",
        "3",
        "True",
    ]


def test_what_other_imports_have_filled_needs_no_line(shared_cluster):
    program = """
    import drumline as dl, m, plugin
    print(*every_way(lambda: m.ALL["a"]()))
    """
    plugin = "import m\ndef a(): return '2'\nm.ALL['a'] = a"
    assert run(shared_cluster, program, m="ALL = {}", plugin=plugin) == ["2 2 2 2 2"]


def test_a_flag_that_a_later_import_has_only_seen_is_still_refused(shared_cluster):
    program = f"""{ATTEMPT}
    import m
    m.ask()
    import late
    print(on_a_worker(late.ask))
    """
    late = "import m\ndef ask(): return m.ask()"
    assert "m.flag has changed" in run(shared_cluster, program, m=TOP + FLAGS["a global"][0], late=late)[0]


def test_a_module_from_before_drumline_keeps_what_its_import_makes(shared_cluster):
    module = "COUNT, RATE = 0, 1\ndef count():\n    global COUNT\n    COUNT += 1\n    return COUNT\n"
    shared_cluster.write(module + "def load(): globals().update(RATE=2)", "m.py")
    program = f"""
    import m
    m.load()
    {ATTEMPT}
    print({{on_a_worker(m.count) for _ in range(30)}}, "m.RATE has changed" in on_a_worker(lambda: m.RATE))
    """
    assert shared_cluster.run(program).stdout == "{1} True\n"


@pytest.mark.parametrize(("line", "expected"), [("", "m.RATE has changed"), ("__sent__ = ['*']", "3")])
def test_a_workers_own_calls_follow_the_rule(shared_cluster, line, expected):
    program = f"""{ATTEMPT}
    import m
    print(on_a_worker(lambda: m.load(3) or on_a_worker(lambda: m.RATE)))
    """
    [answer] = run(shared_cluster, program, m=SETTINGS + line)
    assert expected in answer if not line else answer == expected


def test_a_global_that_the_script_assigns_is_declared(shared_cluster):
    script = textwrap.indent(TOP + FLAGS["a global"][0], "    ")
    program = f"{ATTEMPT}{script}    {{}}\n    ask()\n    print(on_a_worker(ask))"
    [refusal] = run(shared_cluster, program.replace("{}", ""))
    assert "up assigns the global flag" in refusal
    assert run(shared_cluster, program.replace("{}", line_in(refusal, "__per_process__"))) == ["2"]


def test_so_is_a_nonlocal(shared_cluster):
    script = textwrap.indent(TOP + FLAGS["a closure"][0], "    ")
    [refusal] = run(shared_cluster, f"{ATTEMPT}{script}    ask()\n    print(on_a_worker(ask))")
    assert "assigns the nonlocal has_run" in refusal


MODEL = """
import os, uuid, numpy as np
model = None
def use():
    global model
    model = model or {"weights": np.ones(10**5), "id": uuid.uuid4().hex}
    model["weights"][0] += 1
    return os.getpid(), model["id"], int(model["weights"][0])
"""


def test_an_undeclared_model_is_loaded_for_each_task_with_one_notice(shared_cluster):
    shared_cluster.write(MODEL, "m.py")
    done = shared_cluster.run("""
    import drumline as dl, m
    print({each[2] for each in dl.get([dl.remote(m.use).remote() for _ in range(50)])})
    """)
    assert done.stdout == "{2}\n"
    assert done.stderr.count("Tasks change m.model") == done.stderr.count('__per_process__ = ["model"]') == 1


@pytest.mark.parametrize("home", ["m", "__main__"])
def test_a_declared_model_is_loaded_once_by_each_worker(shared_cluster, home):
    source = MODEL + "__per_process__ = ['model']\n"
    program = f"""
    import drumline as dl, {home} as m
    use = m.use
    own, tasks = use(), [dl.remote(use), dl.remote(lambda: use())]
    workers, loads, _ = map(set, zip(*dl.get([tasks[n % 2].remote() for n in range(50)])))
    print(len(loads) == len(workers), own[1] in loads)
    """
    top = textwrap.indent(source, "    ") if home == "__main__" else ""
    assert run(shared_cluster, top + program, m=source) == ["True False"]


DATABASE = """
import sqlite3
db = None
def name(path):
    global db
    if db is None:
        db = sqlite3.connect(path)
    return db.execute("pragma database_list").fetchone()[2][-4:]
"""


@pytest.mark.parametrize("line", ["", "__sent__ = ['db']"])
def test_no_connection_stays_for_a_later_task_or_stands_for_the_programs(shared_cluster, line):
    program = f"""{ATTEMPT}
    import m
    print(all(on_a_worker(m.name, path) == path for path in ["a.db", "b.db", "c.db"] * 7))
    m.name("d.db")
    print(all('__per_process__ = ["db"]' in on_a_worker(m.name, "a.db") for _ in range(20)))
    """
    assert run(shared_cluster, program, m=DATABASE + line) == ["True", "True"]


def test_no_worker_repeats_a_set_up_by_itself(shared_cluster, tmp_path):
    module = f"""
    __sent__, is_ready = ["is_ready"], False
    def count():
        global is_ready
        if not is_ready:
            print(file=open("{tmp_path}/requests", "a"), flush=True)
            is_ready = True
        return str(len(open("{tmp_path}/requests").readlines()))
    """
    program = """
    import drumline as dl, m
    print(m.count(), *every_way(m.count))
    """
    assert run(shared_cluster, program, m=module) == ["1 1 1 1 1 1"]


RESUMES = """
    import os
    def fit(gang, epochs):
        {}
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append({})
        return seen
    def resumed():
        for n in 1, 2, 3:
            result = dl.train(lambda gang: fit(gang, n), workers=1, name=f"run-{{os.getpid()}}", resume=n > 1)
        return result.values[0]
    print(attempt(resumed))
"""


@pytest.mark.parametrize(
    ("case", "line"),
    [("a global", ""), ("a class", ""), ("a wrapper's closure", ""), ("an entry", "__per_process__ = ['S']")],
)
def test_a_loop_that_changes_a_flag_is_refused_until_its_set_up_is_above(shared_cluster, case, line):
    module, name = FLAGS[case]
    inside, above = (
        run(shared_cluster, ATTEMPT + RESUMES.format(top, "m.ask()"), m=f"{TOP}{module}\n{line}")[-1]
        for top in ("import m", "import m; m.ask()")
    )
    assert f"the training loop has changed m.{name}" in inside
    assert above == "['2', '2', '2']"


@pytest.mark.parametrize("is_imported_late", [False, True])
def test_a_counter_is_refused_with_the_line_that_has_it_restored(shared_cluster, is_imported_late):
    module = (
        "__per_process__, OWN, STEPS = ['OWN'], [], []\ndef step(): return STEPS.append(1) or len(STEPS)\n"
    )
    program = ATTEMPT + RESUMES.format("pass" if is_imported_late else "import m", "m.step()")
    program = program.replace("seen.append", "import m; seen.append")
    line = line_in(run(shared_cluster, program, m=module)[-1], "__sent__")
    assert run(shared_cluster, program, m=module + line)[-1] == "[1, 2, 3]"


def test_so_is_the_scripts_own_flag(shared_cluster):
    script = textwrap.indent(f"{TOP}{FLAGS['a global'][0]}__per_process__ = ['flag']", "    ")
    refusal = run(shared_cluster, ATTEMPT + script + RESUMES.format("pass", "ask()"))[-1]
    assert "the training loop has changed flag" in refusal


def test_no_resume_goes_on_without_a_connection_that_the_loop_opened(shared_cluster):
    program = f"{ATTEMPT}    import m{RESUMES.format('pass', 'm.name(chr(97))')}"
    program = program.replace("resume=n > 1", "resume=n > 1, unchecked=['a']")
    refusal = run(shared_cluster, program, m=DATABASE + "__sent__ = ['db']")[-1]
    assert "db had a connection that the loop opened" in refusal


def test_a_watched_module_is_stored_and_pickled_as_any_other(shared_cluster):
    program = """
    import cloudpickle, types, drumline as dl, m
    from drumline.training.member.set_up.record import class_name
    watched, pickled = type(m), cloudpickle.dumps(m)
    m.__class__ = types.ModuleType
    print(watched is type(m), class_name(watched), pickled == cloudpickle.dumps(m))
    """
    assert run(shared_cluster, program, m="") == ["False builtins:module True"]


def test_a_stored_call_follows_the_rule_in_another_process(shared_cluster):
    store = """
    import pathlib, drumline as dl, m
    from drumline.runtime.code import stored
    m.load(2)
    pathlib.Path("call").write_bytes(stored.store([lambda: m.RATE, lambda: m.OPTIONS["rate"]], "a call"))
    """
    run(shared_cluster, store, m=SETTINGS + "__sent__ = ['RATE']")
    load = f"""{ATTEMPT}
    import pathlib
    from drumline.runtime.code import stored
    for read in stored.load(pathlib.Path("call").read_bytes())[0]:
        print(attempt(read), on_a_worker(read))
    """
    sent, undeclared = run(shared_cluster, load)
    assert (sent, undeclared.count("m.OPTIONS has changed")) == ("2 2", 2)


def test_only_the_globals_that_the_compiler_added_are_passed_over(shared_cluster):
    pytest.importorskip("torch")
    module = "import torch\nrate_20240101_c1 = 1\ndef double(x): return torch.relu(x) * 2"
    program = f"""{ATTEMPT}
    import m, torch
    compiled = lambda: int(torch.compile(m.double, backend="eager")(torch.ones(1)))
    def fit(gang):
        return [compiled() for _ in gang.epochs(1)]
    print(compiled(), on_a_worker(compiled), on_a_worker(lambda: len(vars(m)) > 0))
    print(attempt(lambda: dl.train(fit, workers=1).values))
    m.rate_20240101_c1 = 2
    print(on_a_worker(lambda: m.rate_20240101_c1))
    """
    assert run(shared_cluster, program, m=module) == ["2 2 True", "[[2]]", "2"]


CATCHING = """
class Config: rate = 1
def load():
    global RATE
    RATE = Config.rate = 2
def set_and_get():
    global RATE
    RATE = 3
    return RATE
def rate():
    try: return {}
    except {}: return 1
"""


@pytest.mark.parametrize(
    ("use", "caught"),
    [
        ("RATE", "NameError"),
        ("RATE", "BaseException"),
        ("Config.rate", "Exception"),
        ("__import__('m').RATE", "Exception"),
    ],
)
def test_a_module_that_catches_the_refusal_does_not_hide_it(shared_cluster, use, caught):
    program = f"""{ATTEMPT}
    import m
    m.load()
    print(on_a_worker(m.rate))
    print(attempt(lambda: dl.range(1).map_batches(lambda frame: frame * m.rate()).collect().item()))
    print(attempt(lambda: dl.train(lambda gang: m.rate(), workers=1).values))
    print(on_a_worker(m.set_and_get))
    """
    *refusals, assigned = run(shared_cluster, program, m=CATCHING.format(use, caught))
    assert ["is not declared" in each for each in refusals] == [True] * 3 and assigned == "3"


def test_nor_does_a_forked_child_that_catches_it(shared_cluster):
    program = f"""{ATTEMPT}
    import m, multiprocessing
    m.load()
    def in_a_child(*_):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(m.rate)
    print(on_a_worker(in_a_child))
    print(attempt(lambda: dl.train(in_a_child, workers=1).values))
    print(on_a_worker(m.set_and_get))
    """
    *refusals, assigned = run(shared_cluster, program, m=CATCHING.format("RATE", "Exception"))
    assert ["is not declared" in each for each in refusals] == [True] * 2 and assigned == "3"


def test_one_line_declares_all_the_globals_that_a_function_assigns():
    space = {"__name__": "__main__", "token": None, "expires": 0}
    exec("def renew():\n global token, expires\n token, expires = 1, 2", space)
    with pytest.raises(UndeclaredError, match=re.escape('`__per_process__ = ["token", "expires"]`')):
        refuse_undeclared(space["renew"])
