"""A module's variables reach workers if it sends them, and stay if it lists them as each process's own."""

import pytest

from tests.runtime.test_as_the_program import run, run_sent

# A module, what the program does with it, and what a worker then asks it. All must come to 2.
SETTINGS = {
    "setter_that_checks_its_keys": (
        "CONFIG = {}\ndef configure(**given):\n    assert 'x' not in CONFIG\n    CONFIG.update(given)",
        "m.configure(rate=2)",
        "m.CONFIG.get('rate')",
    ),
    "setter_without_arguments": (
        "_rate = 1\ndef parse():\n    global _rate\n    _rate = 2\ndef rate(): return _rate",
        "m.parse()",
        "m.rate()",
    ),
    "method_of_an_object": (
        "class Config:\n    _rate = None\n    def set(self, rate): self._rate = rate\n"
        "    @property\n    def rate(self):\n        self._rate = self._rate or 1\n"
        "        return self._rate\n"
        "config = Config()",
        "m.config.set(2)",
        "m.config.rate",
    ),
    "setter_that_the_worker_calls_too": (
        "CONFIG = {'rate': 1, 'rank': 0}\ndef configure(**given):\n    for key, value in given.items():\n"
        "        assert key in CONFIG\n        CONFIG[key] = value",
        "m.configure(rate=2)",
        "m.configure(rank=1) or m.CONFIG['rate']",
    ),
    "loop_of_overrides": (
        "RATE = None\ndef rate():\n    global RATE\n    RATE = RATE or 1\n    return RATE",
        "for key, value in {'RATE': 2}.items():\n    setattr(m, key, value)",
        "m.rate()",
    ),
    "loader_that_is_a_class_method": (
        "class Config:\n    rate = 1\n    @classmethod\n    def load(cls): cls.rate = 2",
        "m.Config.load()",
        "m.Config.rate",
    ),
    "large_table": (
        "WORDS = []\ndef load(): WORDS or WORDS.extend(range(200_000))",
        "m.load()",
        "len(m.WORDS) // 10**5",
    ),
    "parser_that_fills_the_module": (
        "RATE = 1\ndef unused(rate):\n    global RATE\n    RATE = rate",
        "import argparse\nparser = argparse.ArgumentParser()\nparser.add_argument('RATE', type=int)\n"
        "parser.parse_args(['2'], namespace=m)",
        "m.RATE",
    ),
    "order_of_a_dict": ("ALL = {1: 0, 2: 0}", "m.ALL.clear()\nm.ALL.update({2: 0, 1: 0})", "list(m.ALL)[0]"),
    "object_with_slots": (
        "class Config:\n    __slots__ = ('rate',)\nconfig = Config()\nconfig.rate = 1",
        "m.config.rate = 2",
        "m.config.rate",
    ),
    "object_that_replaces_its_dict": (
        "class Config: pass\nconfig = Config()",
        "dl.get(dl.remote(lambda: 0).remote())\nm.config.__dict__ = {'rate': 2}",
        "m.config.rate",
    ),
    "objects_that_share_a_part": (
        "import collections\nA = B = None\ndef build(n):\n    global A, B\n    part = [n]\n"
        "    A, B = collections.deque([part]), collections.deque([part])",
        "m.build(1)",
        "m.A[0].append(0) or len(m.B[0])",
    ),
    "object_that_a_worker_can_build_itself": (
        "import collections\nPART, WHOLE = [], None\ndef build(n):\n    global WHOLE\n"
        "    WHOLE = collections.deque([PART], n)",
        "m.build(1)",
        "(m.WHOLE or m.build(1), m.PART.extend('ab'), len(m.WHOLE[0]))[2]",
    ),
}

# The program asks first. With `LISTED`, a worker must then find what it would if the program had not.
LISTED = "__per_process__ = 'n OWNER PID SEEN PIDS READY CALLS CACHE source BUFFER TIMES pid N ALL'.split()\n"
STATE = {
    "counter_from_one": ("n = 1\ndef ask():\n    global n\n    n += 1\n    return n == 2", "m.ask()"),
    "cache_of_a_default_argument_and_an_alias": (
        "SEEN = {'': 0}\ndef ask(key, seen=SEEN):\n    known = seen\n    if key not in known:\n"
        "        known[key] = os.getpid()\n    return known[key] == os.getpid()",
        "m.ask('a')",
    ),
    "decorator": (
        "CALLS = [0]\n\ndef counted(f):\n    def wrapper():\n        CALLS.append(1)\n        return f()\n"
        "    return wrapper\n@counted\ndef ask(): return CALLS == [0, 1]",
        "m.ask()",
    ),
    "large_cache": (
        "CACHE = {}\ndef pid(key):\n    try:\n        return CACHE[key]\n    except KeyError:\n"
        "        CACHE[key] = os.getpid()\n        return CACHE[key]",
        "{m.pid(key) for key in range(200_000)} == {os.getpid()}",
    ),
    "cached_property": (
        "import functools\nclass Source:\n    @functools.cached_property\n"
        "    def pid(self): return os.getpid()\nsource = Source()",
        "m.source.pid == os.getpid()",
    ),
    "large_scratch_array": (
        "import numpy as np\nBUFFER = np.zeros(10**7)\ndef use(x):\n    BUFFER[:] = x\n    return BUFFER[0]",
        "m.use(2) == 2",
    ),
    "singleton": (
        "class One:\n    __per_process__ = ['_it']\n    _it = None\n"
        "    def __new__(cls):\n        if cls._it is None:\n"
        "            cls._it = super().__new__(cls)\n            cls._it.pid = os.getpid()\n"
        "        return cls._it",
        "m.One().pid == os.getpid()",
    ),
}


def answer(cluster, module, program, question):
    cluster.write(f"import os\n{module}\n__sent__ = ['*']", "m.py")
    lines = "import os, drumline as dl, m", f"ask = lambda: {question}", program
    actor = "Asker = dl.remote(type('Asker', (), {'ask': lambda self: ask()}))"
    return cluster.run("\n".join([*lines, actor, "print(dl.get(Asker.remote().ask.remote()))"])).stdout


@pytest.mark.parametrize("case", SETTINGS)
def test_a_setting_reaches_workers(shared_cluster, case):
    assert answer(shared_cluster, *SETTINGS[case]) == "2\n"


@pytest.mark.parametrize("case", STATE)
def test_state_is_each_processs_own(shared_cluster, case):
    module, question = STATE[case]
    assert answer(shared_cluster, LISTED + module, "assert ask()", question) == "True\n"


@pytest.mark.parametrize(
    ("first", "seeding"),
    [("None; __per_process__ = ['rng']", "rng = random.Random(n)"), ("random.Random()", "rng.seed(n)")],
)
def test_a_generator_that_is_listed_or_the_imports_is_not_cloned(shared_cluster, first, seeding):
    module = f"import random\nrng = {first}\ndef seed(n):\n    global rng\n    {seeding}\n"
    module += "def draw():\n    rng or seed(None)\n    return rng.random()"
    assert answer(shared_cluster, module, "m.seed(0)", "m.draw() != m.random.Random(0).random()") == "True\n"


def test_a_writer_in_the_script_or_another_module_counts_for_every_kind_of_call(shared_cluster):
    program = """
    import os, drumline as dl, state, helpers
    def read():
        if state.first is None:
            state.first = os.getpid()
        return str(state.first == helpers.second() == os.getpid())
    print(read(), *every_way(read))
    """
    helpers = """
    import os, state
    def second():
        state.second = state.second or os.getpid()
        return state.second
    """
    assert run(
        shared_cluster,
        program,
        state="__per_process__ = 'first', 'second'\nfirst = second = None",
        helpers=helpers,
    ) == [" ".join(["True"] * 6)]


@pytest.mark.parametrize("epochs", [1, 3])
def test_a_resume_keeps_a_counter_that_the_program_has_used_too(shared_cluster, epochs):
    schedule = """
    __per_process__ = ["count"]
    count = 0
    class Words:
        known = []
        def load(self):
            self.known or self.known.append("a")
    words, RATES = Words(), []
    def load():
        RATES or RATES.append(2)
    def advance():
        global count
        count += 1
        return count
    """
    program = f"""
    import io, json, drumline as dl, schedule
    schedule.advance(), schedule.words.load(), schedule.load()
    def fit(gang, epochs):
        json.load(io.StringIO("1"))
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(schedule.advance())
        return seen, schedule.words.known + schedule.RATES
    dl.train(lambda gang: fit(gang, {epochs}), workers=1, name="counted")
    print(*dl.train(lambda gang: fit(gang, 4), workers=1, name="counted", resume=True).values[0])
    """
    assert run_sent(shared_cluster, program, schedule=schedule) == ["[1, 2, 3, 4] ['a', 2]"]


def test_a_task_that_only_reads_a_counter_gets_its_workers_count(shared_cluster):
    program = """
    import drumline as dl, tally
    for _ in range(100):
        tally.add()
    add, read = dl.remote(tally.add), dl.remote(lambda: tally.n)
    print(max(dl.get(each.remote()) or 0 for each in (read, add) * 5) < 5)
    """
    assert run(shared_cluster, program, tally=LISTED + "n = 0\ndef add():\n    global n\n    n += 1") == [
        "True"
    ]


def test_an_actor_that_is_handed_the_counter_later_has_its_own(shared_cluster):
    program = """
    import drumline as dl, counts
    counts.add(), counts.add()
    actor = dl.remote(type("Caller", (), {"call": lambda self, f: f()})).remote()
    print(dl.get(actor.call.remote(lambda: counts.add())))
    """
    counts = LISTED + "n = 0\ndef add():\n    global n\n    n += 1\n    return n"
    assert run(shared_cluster, program, counts=counts) == ["1"]


def test_a_late_import_leaves_what_the_worker_has_set(shared_cluster):
    program = """
    import drumline as dl, chosen, copier
    chosen.RATE = chosen.ALL["rate"] = 0.5
    def read():
        chosen.RATE = chosen.ALL["rate"] = 2
        import copier
        return copier.RATE, copier.ALL["rate"]
    print(*dl.get(dl.remote(read).remote()))
    """
    modules = {"chosen": "RATE, ALL = 1, {'rate': 1}", "copier": "from chosen import ALL, RATE"}
    assert run_sent(shared_cluster, program, **modules) == [
        "1 2"
    ]  # As in the program, which has imported it.


def test_a_table_that_another_modules_top_loads_reaches_workers(shared_cluster):
    shared_cluster.write("import m\nm.load()", "loads_at_import.py")
    module = "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')"
    assert answer(shared_cluster, module, "import loads_at_import", "len(m.WORDS)") == "2\n"


@pytest.mark.parametrize("is_used_at_first", [True, False])
def test_a_resume_keeps_state_whose_flag_equals_the_programs(shared_cluster, is_used_at_first):
    smooth = """
    __per_process__ = "is_started", "total"
    is_started, total = False, 0
    def add(x):
        global is_started, total
        if not is_started:
            is_started, total = True, 0
        total += x
        return total
    """
    program = f"""
    import drumline as dl, smooth
    def fit(gang, epochs, add=smooth.add):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(epochs):
            seen.append(add(1))
        return seen
    {is_used_at_first} and smooth.add(100)
    dl.train(lambda gang: fit(gang, 2), workers=1, name="smooth")
    smooth.add(100)
    print(dl.train(lambda gang: fit(gang, 4), workers=1, name="smooth", resume=True).values[0])
    """
    assert run_sent(shared_cluster, program, smooth=smooth) == ["[1, 2, 3, 4]"]


@pytest.mark.parametrize(
    ("top", "body", "counted"),
    [
        ("from config import ALL as SOME", "SOME['rate']", True),
        ("RATE = config.ALL['rate']\nTWICE = 2 * RATE", "TWICE", True),
        ("RATE = config.ALL['rate']", "0", False),
        ("", "config.note('other', 1)", True),
    ],
)
def test_a_setting_is_a_value_of_the_functions_that_read_it_or_its_copy(shared_cluster, top, body, counted):
    program = """
    import drumline as dl, config
    from drumline.data.logical.digests import set_variables_in
    config.note("rate", 2)
    import trainer
    print(bool(set_variables_in(trainer.fit)))
    """
    config = "ALL = {}\ndef note(key, value): ALL[key] = value"
    trainer = f"import config\n{top}\ndef fit(): return {body}"
    assert run(shared_cluster, program, config=config, trainer=trainer) == [str(counted)]


def test_a_cache_that_the_program_has_replaced_and_filled_stays_behind(shared_cluster):
    module = LISTED + "PIDS = {}\ndef reset():\n    global PIDS\n    PIDS = {}\n"
    module += "def ask(key): return PIDS.setdefault(key, os.getpid()) == os.getpid()"
    assert answer(shared_cluster, module, "m.reset(), ask()", "m.ask(0)") == "True\n"


def test_a_new_object_still_shares_its_part_with_one_that_the_import_made(shared_cluster):
    module, program = "PART, WHOLE = [], None", "import collections\nm.WHOLE = collections.deque([m.PART])"
    assert answer(shared_cluster, module, program, "m.PART.extend('ab') or len(m.WHOLE[0])") == "2\n"


TORCH = "import torch\nMODEL = OPTIMISER = None\ndef make(): return torch.nn.Linear(1, 1)\n"
TRAINS = """
def trains(model):
    before = model.bias.item()
    model.bias.sum().backward(), m.OPTIMISER.step()
    return model.bias.item() != before
"""


@pytest.mark.parametrize(
    ("top", "program", "model"),
    [("MODEL = make()", "", "m.MODEL"), ("", "nets.MODEL = m.make()", "nets.MODEL")],
    ids=["made by the import", "in another module"],
)
def test_an_optimiser_trains_a_model_that_is_kept_elsewhere(shared_cluster, top, program, model):
    shared_cluster.write("MODEL = None", "nets.py")
    program = f"import nets, torch\n{program}\nm.OPTIMISER = torch.optim.SGD({model}.parameters(), lr=1)"
    assert answer(shared_cluster, TORCH + top, program + TRAINS, f"trains({model})") == "True\n"


@pytest.mark.parametrize(
    "program",
    [
        "m.MODEL = m.make()\nm.OPTIMISER = torch.optim.SGD(m.MODEL.parameters(), lr=1)",
        "m.MODEL = m.make()\nm.OPTIMISER = m.MODEL.own = torch.optim.SGD(m.MODEL.parameters(), lr=1)",
    ],
    ids=["beside it", "within it"],
)
def test_an_optimiser_that_travels_with_its_model_trains_it(shared_cluster, program):
    shared_cluster.write("from m import MODEL, OPTIMISER", "nets.py")
    program = f"import torch\n{program}\nimport nets{TRAINS}"
    assert answer(shared_cluster, TORCH, program, "trains(m.MODEL)") == "True\n"


def test_a_model_can_be_used_beside_an_optimiser_that_it_has_outlived(shared_cluster):
    program = "import torch\nold = torch.optim.SGD(m.make().parameters(), lr=1)\nm.MODEL = m.make(), old"
    question = "m.MODEL[0].in_features + m.MODEL[1].defaults['lr']"
    assert answer(shared_cluster, TORCH, program, question) == "2\n"


@pytest.mark.parametrize("asks", ["dl.reserve(1).release()", "dl.lease_pool(print, print).close()"])
def test_asking_for_leases_does_not_settle_what_a_later_actor_gets(shared_cluster, asks):
    program = f"import io\nm.TEXT = io.StringIO()\n{asks}\nm.TEXT.write('2')"
    assert answer(shared_cluster, "TEXT = None", program, "m.TEXT.getvalue()") == "2\n"


@pytest.mark.parametrize("top", ["", "import drumline"])
@pytest.mark.parametrize(
    "query",
    [
        "dl.range(2).count()",
        "dl.range(2).materialize().count()",
        "dl.train(lambda gang: 2, workers=1).values[0]",
    ],
)
def test_a_module_can_set_a_variable_and_run_a_query_while_it_is_imported(shared_cluster, top, query):
    shared_cluster.write("CONFIG = None", "m.py")
    module = f"import drumline as dl, m\nclass Config: pass\nm.CONFIG = Config()\nROWS = {query}"
    shared_cluster.write(module, "prepares.py")
    assert shared_cluster.run(f"{top}\nimport prepares\nprint(prepares.ROWS)").stdout == "2\n"


def test_a_worker_can_read_an_object_of_the_module_whose_import_calls_it(shared_cluster):
    shared_cluster.write("__sent__, CONFIG = ['*'], None\ndef rows(): return CONFIG.rows", "m.py")
    module = "import drumline as dl, m\nclass Config: rows = 2\nm.CONFIG = Config()\n"
    module += "open('imports', 'x').close()\n"
    shared_cluster.write(f"{module}ROWS = dl.get(dl.remote(m.rows).remote())", "calls.py")
    assert shared_cluster.run("import drumline, calls\nprint(calls.ROWS)").stdout == "2\n"


def test_a_change_inside_a_librarys_object_reaches_workers(shared_cluster):
    module = "import io\nTEXT = io.StringIO()"
    assert answer(shared_cluster, module, "m.TEXT.write('2')", "m.TEXT.getvalue()") == "2\n"


def test_the_entries_of_a_cached_function_are_each_processs_own(shared_cluster):
    module = "import functools\npid = functools.cache(lambda: os.getpid())\n"
    module += "@functools.cache\ndef get(): return os.getpid()"
    assert answer(shared_cluster, module, "m.get(), m.pid()", "m.get() == m.pid() == os.getpid()") == "True\n"


@pytest.mark.parametrize("source", ["os.environ", "dict(os.environ)"])
def test_an_enum_that_was_imported_first_gets_the_programs_environment(shared_cluster, source):
    shared_cluster.write(
        f"import enum, os\nclass C(enum.Enum): rate = {source}.get('rate'.upper(), '1')", "m.py"
    )
    program = """
    import os
    os.environ["RATE"] = "2"
    import m, drumline as dl
    print(dl.get(dl.remote(lambda: m.C.rate.value).remote()))
    """
    assert shared_cluster.run(program).stdout == "2\n"
