"""What the program has put in place of an import's object reaches a call, or the call is refused."""

import pytest

from tests.runtime.test_as_the_program import run
from tests.runtime.test_variables import open_bug

ASK = """
    import drumline as dl, m
    def ask(question):
        try:
            return dl.get(dl.remote(question).remote())
        except dl.PicklingError as error:
            return "refused " + str(error).split("the program's value of ")[1].split()[0]
"""


def test_a_model_that_cannot_travel_is_refused_once_it_is_replaced_in_a_dict(shared_cluster):
    module = """
    import ctypes
    CURRENT = {"rate": 1}
    def load(weights): CURRENT["model"] = ctypes.c_char_p(weights)
    load(b"old")
    """
    program = """
    read = lambda: m.CURRENT["model"].value.decode() * m.CURRENT["rate"]
    m.CURRENT["rate"] = 2
    print(ask(read))
    m.load(b"new")
    print(ask(read), ask(lambda: m.CURRENT["rate"]))
    try:
        dl.range(1).map_batches(lambda _: pl.DataFrame({"a": [read()]})).collect()
    except dl.PicklingError:
        print("refused")
    """
    assert run(shared_cluster, ASK + program, m=module) == ["oldold", "refused m.CURRENT 2", "refused"]


@pytest.mark.parametrize("place", ["m.rng", "m.ALL['rng']"])
def test_a_generator_that_the_program_has_made_travels(shared_cluster, place):
    module = "from numpy.random import default_rng\nrng, ALL = default_rng(), {'rng': default_rng()}"
    program = f"""
    {place} = m.default_rng(42)
    draw = lambda: str({place}.random())
    print(set(every_way(draw)) == {{draw()}})
    """
    assert run(shared_cluster, ASK + program, m=module) == ["True"]


@pytest.mark.parametrize("view", ["m.VIEW", "VIEW", "OWN"])
def test_a_read_only_view_shows_each_change_of_its_dict(shared_cluster, view):
    module = "from types import MappingProxyType\nvalues = {}\nVIEW = MappingProxyType(values)"
    program = f"""
    from m import VIEW
    OWN = m.MappingProxyType(own := {{}})
    read = dl.remote(lambda: {view}["rate"])
    for rate in range(3):
        m.values["rate"] = own["rate"] = rate
        print(dl.get(read.remote()))
    """
    assert run(shared_cluster, ASK + program, m=module) == ["0", "1", "2"]


GENERIC = """
    import functools
    @functools.singledispatch
    def encode(value): return "fallback"
    class Coder:
        @functools.singledispatchmethod
        def encode(self, value): return "fallback"
"""


@pytest.mark.parametrize("function", ["m.encode", "m.Coder().encode"])
def test_handlers_that_the_program_registers_travel(shared_cluster, function):
    program = f"""
    read = lambda: {function}("a") + " " + {function}(1)
    print(ask(read))
    {function}.register(str, lambda *_: "text")
    print(ask(read))
    {function}.register(int, lambda *_: "number")
    print(ask(read))
    """
    assert run(shared_cluster, ASK + program, m=GENERIC) == [
        "fallback fallback",
        "text fallback",
        "text number",
    ]


def test_each_task_has_the_handlers_of_a_module_that_only_tasks_import(shared_cluster):
    program = """
    m.encode.register(int, lambda _, long="x" * 5000: long)
    def read():
        import plugin
        return m.encode("a")
    print({ask(read) for _ in range(12)})
    """
    plugin = "import m\nm.encode.register(str, lambda _: 'text')"
    assert run(shared_cluster, ASK + program, m=GENERIC, plugin=plugin) == ["{'text'}"]


DATABASES = """
import sqlite3, types
db, holder, clients, tenant = None, types.SimpleNamespace(db=None), {}, None
def connect(name):
    made = sqlite3.connect(":memory:")
    made.execute(f"create table t as select '{name}'")
    return made
def name_of(made): return made.execute("select * from t").fetchone()[0]
"""
LAZY = {
    "variable": ("db", "db is None", "m.db = None"),
    "attribute": ("holder.db", "holder.db is None", "m.holder.db = None"),
    "entry": ("clients['main']", "'main' not in clients", "m.clients.clear()"),
}


@pytest.mark.parametrize("way", LAZY)
def test_a_worker_opens_another_connection_when_the_program_has(shared_cluster, way):
    place, test, reset = LAZY[way]
    module = f"def get(name):\n    global db\n    if {test}: {place} = connect(name)\n    return {place}"
    program = f"""
    for tenant in "abc":
        {reset}
        read = lambda: m.name_of(m.get(tenant))
        print(read(), *{{ask(read) for _ in range(6)}})
    """
    assert run(shared_cluster, ASK + program, m=DATABASES + module) == ["a a", "b b", "c c"]


INIT = "def init(name='dev'):\n    global db, tenant\n    db = connect(name)\n"
GET = "def get():\n    global db\n    if db is None: {}\n    return db\n"
GET_NAMED = "def get(name='dev'):\n    global db\n    db = db or connect(name)\n    return db"
FALLBACKS = {
    "default": (INIT + GET.format("init()"), "m.init('prod')", "refused m.db"),
    "argument": (INIT + GET.format("init('dev')"), "m.init(name='prod')", "refused m.db"),
    "own_code": (INIT + GET.format("db = connect('dev')"), "m.init('prod')", "refused m.db"),
    "assigned": (GET.format("db = connect('dev')"), "m.db = m.connect('prod')", "refused m.db"),
    "getter": (GET_NAMED, "m.get('prod')", "refused m.db"),
    "the_same": (INIT + GET.format("init()"), "m.init('dev')", "dev"),
    "kept_argument": (INIT + "    tenant = name\n" + GET.format("init(tenant)"), "m.init('prod')", "prod"),
}


@pytest.mark.parametrize("case", FALLBACKS)
def test_a_worker_does_not_fall_back_on_another_database(shared_cluster, case):
    module, opening, expected = FALLBACKS[case]
    program = f"    {opening}\n    print(ask(lambda: m.name_of(m.get())))"
    assert run(shared_cluster, ASK + program, m=DATABASES + module) == [expected]


COMPUTED = pytest.param("'trips_db'.upper()", marks=open_bug("only names that the opener spells out count"))


@pytest.mark.parametrize("name", ["'TRIPS_DB'", COMPUTED])
def test_a_worker_does_not_fall_back_for_want_of_an_environment_variable(shared_cluster, name):
    module = "import os\n" + GET.format(f"db = connect(os.environ.get({name}, 'dev'))")
    program = """
    m.os.environ["TRIPS_DB"] = "prod"
    read = lambda: m.name_of(m.get())
    print(read(), ask(read))
    """
    assert run(shared_cluster, ASK + program, m=DATABASES + module) in (["prod prod"], ["prod refused m.db"])


@pytest.mark.parametrize(
    "choice",
    [
        "name: str = os.getenv('TRIPS_DB', 'dev')",
        "name = 'dev'\n        if os.getenv('TRIPS_DB'): name = 'prod'",
    ],
    ids=["annotated", "tested"],
)
def test_nor_if_the_variable_only_chooses_the_address(shared_cluster, choice):
    module = "import os\n" + GET.format(f"\n        {choice}\n        db = connect(name)")
    program = """
    m.os.environ["TRIPS_DB"] = "prod"
    read = lambda: m.name_of(m.get())
    print(read(), ask(read))
    """
    assert run(shared_cluster, ASK + program, m=DATABASES + module) == ["prod refused m.db"]


def test_a_connection_that_a_cached_function_opened_stays_with_that_cache(make_cluster):
    module = "import functools\n@functools.cache\ndef begin():\n    global db\n    db = connect('a')\n"
    module += "def get():\n    begin()\n    return name_of(db)"
    program = "    get = dl.remote(m.get)\n    print(*[dl.get(get.remote()) for _ in range(3)])"
    assert run(make_cluster(nodes=1, slots=1), ASK + program, m=DATABASES + module) == ["a a a"]


def test_a_worker_opens_its_own_from_an_equal_environment(shared_cluster):
    module = "import os\n" + GET.format("db = connect(os.environ.get('TRIPS_DB', 'dev')); os.getenv('LOUD')")
    program = """
    m.os.environ["LOUD"] = "1"
    read = lambda: m.name_of(m.get())
    print(read(), ask(read))
    """
    assert run(shared_cluster, ASK + program, m=DATABASES + module) == ["dev dev"]


def test_a_querys_error_is_of_the_class_that_was_raised(shared_cluster):
    program = """
    import drumline as dl
    try:
        dl.range(1).map_batches(lambda _: {}["rate"], schema={"a": pl.Int64}).collect()
    except dl.TaskError as error:
        print(isinstance(error, KeyError))
    """
    assert run(shared_cluster, program) == ["True"]


NOISE = """
import functools, numpy as np
class Noise:
    def __init__(self): self.rng = np.random.default_rng()
    def __call__(self, x=0): return self.rng.random()
def draw(): return STEPS[-1]()
"""
IMPORTS_GENERATORS = {
    "plug-in": ("STEPS = {}", "import plugin"),
    "moved": ("STEPS = [Noise(), Noise()]", "m.STEPS.pop(0)"),
    "handler": ("jitter = functools.singledispatch(lambda x: x)\njitter.register(int, Noise())", "m.jitter"),
    "large": ("STEPS = [*({'a': None} for _ in range(11_000)), Noise()]", "m.STEPS"),
}


@pytest.mark.parametrize("form", IMPORTS_GENERATORS)
def test_a_generator_that_any_import_made_is_not_cloned(shared_cluster, form):
    module, program = IMPORTS_GENERATORS[form]
    draw = "m.jitter(0)" if form == "handler" else "m.draw()"
    program = f"    {program}\n    print(len({{float(ask(lambda: {draw})) for _ in range(3)}}))"
    modules = {"m": NOISE + module, "plugin": NOISE + "import m\nm.STEPS[-1] = Noise()"}
    assert run(shared_cluster, ASK + program, **modules) == ["3"]


BY_NAME = """
import sqlite3
db = None
def get(name):
    global db
    if db is None:
        db = sqlite3.connect(":memory:")
        db.execute(f"create table {name}(x)")
    return db.execute("select name from sqlite_master").fetchone()[0]
"""


@pytest.mark.xfail(raises=AssertionError, reason="the source is read, and not what ran")
def test_an_opener_that_never_ran_refuses_nothing(shared_cluster):
    again = "def again():\n    global db\n    db = sqlite3.connect(':memory:', 30)\ndef on_error(): again()"
    program = "    m.get('a')\n    print(ask(lambda: m.get('a')))"
    assert run(shared_cluster, ASK + program, m=BY_NAME + again) == ["a"]


@pytest.mark.xfail(raises=AssertionError, reason="what a task has loaded into None stays in its worker")
def test_a_later_task_does_not_get_an_earlier_ones_connection(make_cluster):
    program = "    get = dl.remote(m.get)\n    print(*dl.get([get.remote(name) for name in 'ab']))"
    assert run(make_cluster(nodes=1, slots=1), ASK + program, m=BY_NAME) == ["a b"]


def test_a_writes_error_keeps_a_class_that_drumline_also_handles(shared_cluster, tmp_path):
    program = f"""
    import drumline as dl
    for kind in FileNotFoundError, TimeoutError, ConnectionResetError:
        def fail(_): raise kind("own")
        try:
            dl.range(1).map_batches(fail, schema={{"a": pl.Int64}}).write_parquet("{tmp_path}/out")
        except dl.TaskError as error:
            print(isinstance(error, kind))
    """
    assert run(shared_cluster, program) == ["True"] * 3
