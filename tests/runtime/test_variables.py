"""Each call starts with a copy of the program's variables, as they were at the call."""

import pytest

from tests.runtime.test_as_the_program import run, run_sent
from tests.runtime.test_settings_and_state import answer


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_the_scripts_globals_are_those_of_each_call(shared_cluster):
    program = """
    import drumline as dl
    task = dl.remote(lambda: rate * helper() * Config.scale)
    Reader = dl.remote(type("Reader", (), {"read": lambda self: rate}))
    helper, options, refs = lambda: options["factor"][0], {"factor": [1]}, []
    class Config: scale = 1
    for rate, options["factor"][0], Config.scale in (1, 1, 1), (2, 1, 1), (2, 3, 1), (2, 3, 5), (1, 1, 1):
        refs += task.remote(), Reader.remote().read.remote()
    print(*dl.get(refs))
    """
    assert run(shared_cluster, program) == ["1 1 2 2 6 2 30 2 1 1"]


def test_a_class_that_has_come_back_from_a_worker_still_reads_the_scripts_globals(shared_cluster):
    program = """
    import drumline as dl
    class Model:
        def rate(self): return rate
    rate = 1
    model = dl.get(dl.remote(lambda: Model()).remote())
    rate = 2
    print(model.rate(), dl.get(dl.remote(lambda: model.rate()).remote()))
    """
    assert run(shared_cluster, program) == ["2 2"]


def test_what_an_import_has_read_from_the_programs_environment_arrives(shared_cluster):
    module = """
    import dataclasses, os
    RATE = float(os.environ.get("RATE", 0.1))
    @dataclasses.dataclass
    class Config:
        rate: float = RATE
        names: list = dataclasses.field(default_factory=list)
    def default(rate=RATE): return rate
    def scaled(by):
        return lambda f: __import__("functools").wraps(f)(lambda: by * f())
    @scaled(RATE)
    def one(): return 1
    made = scaled(RATE)(lambda: 1)
    def all_of_them(): return str({RATE, Config().rate, Config.rate, default(), one(), made()})
    """
    program = """
    import os
    os.environ["RATE"] = "0.5"
    import drumline as dl, from_shell
    print(*every_way(from_shell.all_of_them))
    """
    assert run(shared_cluster, program, from_shell=module) == [" ".join(["{0.5}"] * 5)]


@pytest.mark.parametrize(
    "change",
    [
        "m.RATE += 1",
        "m.ALL['rates'][0] += 1",
        "m.Config.rate += 1",
        "m.LARGE[77] += 1",
        "m.TEXT.write('a')",
        "seen.append(1)",
        "m.one = lambda: 2",
        "m.NEW = 1",
        "ALL['rates'][0] += 1",
    ],
)
def test_a_task_does_not_see_what_an_earlier_one_changed(shared_cluster, change):
    module = """
    import io, numpy as np
    RATE, ALL, LARGE, TEXT = 0, {"rates": [0]}, np.zeros(10**5), io.StringIO()
    class Config: rate = 0
    def one(): return 1
    def total():
        numbers = RATE + ALL["rates"][0] + Config.rate + LARGE[77]
        return numbers + len(TEXT.getvalue()) + one() + ("NEW" in globals())
    """
    program = f"""
    import drumline as dl, m
    from m import ALL
    seen = []
    def task():
        {change}
        return int(m.total() + len(seen))
    task = dl.remote(task)
    print({{*dl.get([task.remote() for _ in range(200)])}})
    """
    assert run(shared_cluster, program, m=module) == ["{2}"]


def test_a_listed_variable_outlasts_a_task_and_is_never_the_programs(shared_cluster):
    program = """
    import os, drumline as dl, loads
    __per_process__, own = ["own"], []
    def task():
        own.append(1)
        loads.PIDS.append(os.getpid())
        return set(loads.PIDS) == {os.getpid()}, min(len(own), len(loads.PIDS))
    loads.PIDS.append(os.getpid())
    task = dl.remote(task)
    found = [dl.get(task.remote()) for loads.RATE in range(20)]
    print(all(is_own for is_own, _ in found), max(count for _, count in found) > 1)
    """
    assert run(shared_cluster, program, loads="__per_process__ = ['PIDS']\nPIDS = []") == ["True True"]


def test_a_query_starts_afresh_and_keeps_its_state_between_blocks(shared_cluster):
    program = """
    import drumline as dl, polars as pl, blocks
    count = lambda rows: blocks.SEEN.append(1) or pl.DataFrame({"n": [len(blocks.SEEN)]})
    rows = dl.range(4000).repartition(40).map_batches(count, schema={"n": pl.Int64})
    print(*{(seen.min(), seen.max() > 1) for seen in (rows.collect()["n"] for _ in range(4))})
    """
    assert run(shared_cluster, program, blocks="SEEN = []") == ["(1, True)"]


ORDINARY = """
    import argparse, collections, concurrent.futures, contextvars, dataclasses, enum, functools
    import logging, os, re, socket, sqlite3, sys, threading, typing, weakref
    from os import environ
    __per_process__ = ["_socket"]
    import botocore.session, numpy as np, polars as pl, torch
    log, PATTERN, OUT = logging.getLogger(__name__), re.compile("a+"), sys.stdout
    log.addHandler(HANDLER := logging.NullHandler())
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    KEYS = {"aws_access_key_id": "a", "aws_secret_access_key": "a", "region_name": "a"}
    S3 = botocore.session.get_session().create_client("s3", endpoint_url="http://127.0.0.1:9", **KEYS)
    POOL, LOCAL = concurrent.futures.ThreadPoolExecutor(1), threading.local()
    CURRENT = contextvars.ContextVar("a", default=1)
    DATABASES, WEAK = {"main": sqlite3.connect(":memory:"), "rate": 1}, weakref.WeakValueDictionary()
    MODEL, FRAME, EXPRESSION = torch.nn.Linear(1, 1), pl.DataFrame({"a": [1]}), pl.col("a") + 1
    WORDS, MISSING, T = {"a", "b", "c"}, object(), typing.TypeVar("T")
    Pair = collections.namedtuple("Pair", "a b")
    PARSER, rng, SOURCE = argparse.ArgumentParser(), np.random.default_rng(), open(__file__)
    PARSER.add_argument("--rate", default=1)
    class Colour(enum.Enum): RED = 1
    class Store:
        def __init__(self):
            self.lock, self.rate, self.rng = threading.Lock(), 1, np.random.default_rng()
            self.db = sqlite3.connect(":memory:")
        def one(self):
            return self.db.execute("select 1").fetchone()[0]
    STORE, LATER, _socket = Store(), None, None
    @functools.singledispatch
    def kind(value): return 0
    kind.register(int, lambda _: 1)
    def get(value=MISSING): return value is MISSING
    def check():
        global _socket
        with STORE.lock, LATER.lock, (_socket := _socket or socket.socket()).dup():
            ones = [
                HANDLER in log.handlers, bool(PATTERN.match("a")), OUT is sys.stdout, environ is os.environ,
                S3.meta.service_model.service_name == "s3", POOL.submit(int, 1).result(), CURRENT.get(),
                DATABASES["main"].execute("select 1").fetchone()[0], FRAME.select(EXPRESSION).item() - 1,
                len(WORDS) - 2, get(), Pair(1, 2).a, Colour.RED.value, kind(3), STORE.one(),
                not SOURCE.closed, vars(PARSER.parse_args([])) == {"rate": 1},
            ]
        return set(map(int, ones)), DATABASES["rate"], STORE.rate, LATER.rate, MODEL.bias.item()
"""


def test_an_ordinary_module_is_not_refused_and_its_settings_arrive(shared_cluster):
    program = """
    import drumline as dl, ordinary as m
    m.LATER = m.Store()
    m.DATABASES["rate"] = m.STORE.rate = m.LATER.rate = 2
    own = m.check()
    print(own[:4], dl.get([dl.remote(m.check).remote() for _ in range(6)]) == [own] * 6)
    print(dl.train(lambda gang: m.check(), workers=1).values == [own])
    draw = dl.remote(lambda: [m.rng.random(), m.STORE.rng.random()])
    print(len({*sum(dl.get([draw.remote() for _ in range(10)]), [])}))
    """
    assert run_sent(shared_cluster, program, ordinary=ORDINARY) == ["({1}, 2, 2, 2) True", "True", "20"]


@pytest.mark.parametrize(
    ("first", "program", "use"),
    [
        ("None", "(row for row in [1])", "next(m.X)"),
        ("sqlite3.connect(':memory:')", "m.sqlite3.connect('other.db')", "m.X.execute('select 1')"),
        ("None", "dl.put(1)", "m.X + 1"),
        ("b''", "bytes(101 * 2**20)", "len(m.X)"),
        ("None", "m.sqlite3.connect(':memory:')", "m.X.execute('select 1')"),
    ],
    ids=["a generator", "another connection", "a ref", "too large", "a connection that nothing opens"],
)
def test_what_cannot_travel_is_named_where_it_is_used(shared_cluster, first, program, use):
    shared_cluster.write(f"import sqlite3\nX, RATE = {first}, 1", "m.py")
    lines = (
        "import drumline as dl, m",
        f"m.X = {program}",
        "print(dl.get(dl.remote(lambda: m.RATE).remote()))",
    )
    result = shared_cluster.run(
        "\n".join([*lines, f"dl.get(dl.remote(lambda: {use}).remote())"]), check=False
    )
    assert result.stdout == "1\n" and "m.X " in result.stderr and "__per_process__" in result.stderr


def test_a_large_value_that_the_import_makes_needs_no_transfer(shared_cluster):
    assert answer(shared_cluster, "TABLE = bytes(101 * 2**20)", "", "len(m.TABLE) // 2**20") == "101\n"


def test_a_global_that_is_a_modules_object_stays_that_object(shared_cluster):
    program = """
    import drumline as dl, shared
    from shared import CONFIG, FAST, LOCK
    def read():
        CONFIG["rate"] = 2
        with LOCK:
            return str((shared.rate(), shared.MODE is FAST))
    shared.MODE = FAST
    print(*set(every_way(read)))
    """
    shared = "import threading\nCONFIG, FAST, MODE, LOCK = {'rate': 1}, object(), None, threading.Lock()\n"
    assert run(shared_cluster, program, shared=shared + "def rate(): return CONFIG['rate']") == ["(2, True)"]


def test_a_tasks_change_reaches_its_own_calls_in_a_module_that_it_has_not_imported(shared_cluster):
    program = """
    import drumline as dl, base, alias
    def trial(rate):
        base.CONFIG["rate"] = rate
        return dl.get(dl.remote(lambda: __import__("alias").CONFIG["rate"]).remote())
    print(*dl.get([dl.remote(trial).remote(rate) for rate in (2, 3)]))
    """
    assert run_sent(
        shared_cluster, program, base="CONFIG = {'rate': 1}", alias="from base import CONFIG"
    ) == ["2 3"]


def test_a_module_that_only_workers_import_follows_a_sweep(shared_cluster):
    program = """
    import drumline as dl, swept
    task = dl.remote(lambda: __import__("only_there").RATE)
    print([dl.get(task.remote()) for swept.RATE in range(20)] == list(range(20)))
    """
    assert run(shared_cluster, program, swept="RATE = 0", only_there="from swept import RATE") == ["True"]


def test_a_cached_function_follows_a_sweep(shared_cluster):
    program = """
    import drumline as dl, m
    print([dl.get(dl.remote(lambda: m.rate()).remote()) for m.RATE in range(20)] == list(range(20)))
    """
    assert run(shared_cluster, program, m="import functools\n@functools.cache\ndef rate(): return RATE") == [
        "True"
    ]


def test_a_function_that_the_program_has_wrapped_under_its_name_arrives(shared_cluster):
    program = "import functools\nm.one = functools.wraps(m.one)(lambda one=m.one: one() + 1)"
    assert answer(shared_cluster, "def one(): return 1", program, "m.one()") == "2\n"


def test_an_import_sees_a_registry_without_its_own_entry(shared_cluster):
    registry = "NAMES = []\ndef add(name):\n    assert name not in NAMES\n    NAMES.append(name)"
    program = """
    import drumline as dl, names, first, second
    def read():
        import second, first
        return names.NAMES
    print(dl.get(dl.remote(read).remote()))
    """
    modules = {name: f"import names\nnames.add({name!r})" for name in ("first", "second")}
    assert run_sent(shared_cluster, program, names=registry, **modules) == ["['first', 'second']"]


LARGE = [
    "[0] * 10**5",
    "__import__('numpy').zeros(10**6)",
    "__import__('torch').zeros(10**5)",
    "__import__('polars').zeros(10**5, eager=True)",
    "__import__('collections').OrderedDict.fromkeys(range(10**4), 0)",
]


@pytest.mark.parametrize("table", LARGE)
@pytest.mark.parametrize("holder", ["m.TABLE", "table"])
def test_every_change_to_a_large_value_in_a_burst_arrives(shared_cluster, table, holder):
    program = f"""
    import drumline as dl, m
    table = {table}
    task = dl.remote(lambda: int({holder}[7]))
    refs = [task.remote() for {holder}[7] in (0, 0, 0, 2, 0, 0, 0, 0, 3)]
    {holder}[7] = 4
    print(*dl.get(refs), dl.get(task.remote()))
    """
    assert run_sent(shared_cluster, program, m=f"TABLE = {table}") == ["0 0 0 2 0 0 0 0 3 4"]


@pytest.mark.parametrize(
    ("read", "argument"),
    [
        ("__import__(x).TABLE[7]", "'m'"),
        ("pickle.loads(x)()", "pickle.dumps(m.read)"),
        ("x[0]['f']()", "[{'f': m.read}]"),
        ("x()", "dl.put(m.read)"),
        ("x()", "dl.remote(lambda: m.read).remote()"),
        ("x()", "dl.remote(lambda f: f).remote(dl.put(m.read))"),
        ("TABLE[7]", "0"),
    ],
)
def test_a_change_arrives_however_the_task_reaches_the_module(shared_cluster, read, argument):
    program = f"""
    import pickle, drumline as dl, m
    from m import TABLE
    task, x = dl.remote(lambda x: {read}), {argument}
    print(*dl.get([task.remote(x) for TABLE[7] in (0, 0, 0, 2, 0)]))
    """
    assert run_sent(shared_cluster, program, m="TABLE = [0] * 10**5\ndef read(): return TABLE[7]") == [
        "0 0 0 2 0"
    ]


def test_tasks_that_cannot_reach_a_module_do_not_compare_its_values(shared_cluster):
    module = """
    __per_process__, READS = ["READS"], []
    class Costly:
        def __getstate__(self): READS.append(1)
    VALUE = Costly()
    """
    program = """
    import time, numpy as np, drumline as dl, m
    weights = np.ones(3)
    task = dl.remote(lambda rows: time.sleep(0) or int(np.dot(rows, weights)))
    dl.get(task.remote([0, 0, 0])), m.READS.clear()
    print(*dl.get([task.remote([n, 1, 1]) for n in range(3)]), m.READS)
    double = dl.remote(lambda rows: 2 * rows)
    first, _ = double.remote(dl.put(weights)), m.READS.clear()
    print(dl.get(task.remote(rows=double.remote(first))), m.READS)
    """
    assert run(shared_cluster, program, m=module) == ["2 3 4 []", "12 []"]


def test_a_change_behind_a_read_only_array_arrives(shared_cluster):
    program = """
    import numpy as np, drumline as dl
    table = np.zeros(10**5, int)
    view, table.flags.writeable = table[:], False
    task = dl.remote(lambda: table[7])
    print(*dl.get([task.remote() for view[7] in (0, 0, 0, 2, 0)]))
    """
    assert run(shared_cluster, program) == ["0 0 0 2 0"]


@pytest.mark.parametrize("holder", ["m.TABLE", "table"])
def test_every_change_to_a_long_dict_arrives(shared_cluster, holder):
    program = f"""
    import drumline as dl, m
    table = dict.fromkeys(range(10**4), 0)
    task = dl.remote(lambda: {holder}[999])
    refs = [task.remote() for {holder}[999] in (0, 0, 0, 2, 0, 0, 0, 0, 3)]
    {holder}["longer"] = 0
    refs += [task.remote() for _ in range(4)]
    {holder}[999] = 4
    print(*dl.get(refs))
    """
    module = "TABLE = dict.fromkeys(range(10**4), 0)"
    assert run_sent(shared_cluster, program, m=module) == ["0 0 0 2 0 0 0 0 3 3 3 3 3"]


@pytest.mark.parametrize("table", ["dict.fromkeys(range(10**5), 0)", "[0] * 10**6", *LARGE[1:]])
def test_a_change_that_only_some_short_tasks_make_does_not_reach_the_next(shared_cluster, table):
    program = """
    import drumline as dl, m
    @dl.remote
    def task(turn):
        seen = int(m.TABLE[999])
        if turn % 100 == 99:
            m.TABLE[999] = 1
        return seen
    print(any(dl.get([task.remote(turn) for turn in range(1000)])))
    """
    assert run(shared_cluster, program, m=f"TABLE = {table}") == ["False"]


def test_each_change_to_a_model_between_two_results_arrives(shared_cluster):
    program = """
    import torch, drumline as dl, m
    last = m.NET[-1]
    def read(): return m.NET[-1].bias.item(), m.NET[-1].bias.requires_grad, m.NET[-1].training
    task, seen = dl.remote(read), []
    for change in (
        lambda: last.bias.data.fill_(1),
        lambda: last.bias.detach().numpy().fill(2),
        lambda: setattr(last.bias, "data", torch.full([1], 3.0)),
        lambda: setattr(last, "bias", torch.nn.Parameter(torch.full([1], 4.0))),
        lambda: last.bias.requires_grad_(False),
        last.eval,
    ):
        dl.get([task.remote() for _ in range(5)]), change()
        seen.append(dl.get(task.remote()) == read())
    print(all(seen))
    """
    module = "from torch import nn\nNET = nn.Sequential(*(nn.Linear(1, 1) for _ in range(9)))"
    assert run_sent(shared_cluster, program, m=module) == ["True"]


def test_what_an_enum_has_read_from_the_programs_environment_arrives(shared_cluster):
    program = """
    import os
    os.environ["RATE"] = "2"
    import drumline as dl, m
    print(dl.get(dl.remote(lambda: m.Config.rate.value).remote()))
    """
    module = "import enum, os\nclass Config(enum.Enum):\n    rate = os.environ.get('RATE', '1')"
    assert run(shared_cluster, program, m=module) == ["2"]


def test_a_view_still_shares_the_memory_of_an_array_that_the_program_has_changed(shared_cluster):
    module = "import numpy as np\nALL = np.zeros(4, int)\nPART = ALL[:2]"
    assert answer(shared_cluster, module, "m.ALL += 1", "m.ALL.fill(2) or m.PART[0]") == "2\n"


def test_an_earlier_copy_is_given_to_a_gang_and_its_query(shared_cluster):
    program = """
    import drumline as dl, stored
    from drumline.runtime.variables.api import capture, using
    stored.RATE, stored.WORDS = 2, set(map(str, range(5000)))
    copy = capture()
    stored.RATE = 3
    with using(copy):
        print(*every_way(lambda: str(stored.RATE * len(stored.WORDS))))
    """
    assert run(shared_cluster, program, stored="RATE = WORDS = 1") == [" ".join(["10000"] * 5)]


@pytest.mark.parametrize("top", ["", "import drumline"])
def test_a_call_at_the_top_of_an_imported_module_can_use_its_code(shared_cluster, top):
    module = """
    import sys, drumline as dl
    open("imported" + sys.argv[1], "x").close()
    FACTOR = 2
    def double(rows): return rows * FACTOR
    class Job:
        def fit(self, gang): return self
    ROWS = dl.range(3).map_batches(double).collect()["id"].sum()
    JOB = dl.train(Job().fit, workers=1).values[0]
    try:
        dl.get(dl.remote(lambda: __import__("at_top")).remote())
    except dl.Error as error:
        print(ROWS, type(JOB) is Job, "whose import is what called it" in str(error))
    """
    shared_cluster.write(module, "at_top.py")
    assert shared_cluster.run(f"{top}\nimport at_top", len(top)).stdout == "6 True True\n"


@pytest.mark.parametrize(
    "call", ["dl.train(lambda gang: 1, workers=1)", "dl.range(1).write_parquet('by_import', overwrite=True)"]
)
def test_a_worker_does_not_train_or_write_again_by_importing_a_module(shared_cluster, call):
    shared_cluster.write(f"import drumline as dl\n{call}\ndef one(): return 1", "acts.py")
    result = shared_cluster.run(
        "import drumline as dl, acts\ndl.get(dl.remote(acts.one).remote())", check=False
    )
    assert "each worker that imports it would do that again" in result.stderr
