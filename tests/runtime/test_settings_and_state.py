"""A module's variables reach workers, whoever set them, unless it lists them as each process's own."""

import pytest

from tests.runtime.test_as_the_program import run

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
    "setter_that_keeps_the_old_value": (
        "RATE = None\ndef configure(rate=None):\n    global RATE\n    RATE = rate or RATE",
        "m.configure(2)",
        "m.RATE",
    ),
    "assignment_over_a_lazy_default": (
        "RATE = None\ndef rate():\n    global RATE\n    if RATE is None:\n        RATE = 1\n    return RATE",
        "m.RATE = 2",
        "m.rate()",
    ),
    "setter_over_a_lazy_default": (
        "_all = None\ndef load(rate):\n    global _all\n    _all = {'rate': rate}\n"
        "def get(key):\n    if _all is None:\n        load(1)\n    return _all[key]",
        "def main():\n    m.load(2)\n    assert m.get('rate') == 2\nmain()",
        "m.get('rate')",
    ),
    "edit_of_what_a_getter_made": (
        "_all = None\ndef get():\n    global _all\n    _all = _all or {'rate': 1}\n    return _all",
        "def main():\n    chosen = m.get()\n    chosen['rate'] = 2\nmain()",
        "m.get()['rate']",
    ),
    "entry_beside_a_counter": (
        "_ALL = {'calls': 0}\ndef get():\n    _ALL['calls'] += 1\n    return _ALL.setdefault('rate', 1)",
        "from m import _ALL as ALL\nALL.update(rate=2)\nm.get()",
        "m.get()",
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
    "setter_that_looks_first_and_converts": (
        "_rate = None\ndef configure(rate):\n    global _rate\n    assert _rate is None\n"
        "    _rate = int(rate)\n"
        "def rate():\n    if _rate is None:\n        configure(1)\n    return _rate",
        "m.configure('2')",
        "m.rate()",
    ),
    "method_of_a_class_that_is_sent": (
        "RATE = 1",
        "class Job:\n    def run(self):\n        m.RATE = os.getpid() and 2 or m.RATE\nJob().run()",
        "Job and m.RATE",
    ),
    "workers_own_assignment": (
        "RATE = None\ndef rate():\n    global RATE\n    RATE = RATE or 1\n    return RATE",
        "m.rate()\ndef choose():\n    m.RATE = 2\n    return m.rate()",
        "choose()",
    ),
    "loop_of_overrides": (
        "RATE = None\ndef rate():\n    global RATE\n    RATE = RATE or 1\n    return RATE",
        "for key, value in {'RATE': 2}.items():\n    setattr(m, key, value)",
        "m.rate()",
    ),
    "loader_that_only_the_program_calls": (
        "WORDS = []\ndef load():\n    if not WORDS:\n        WORDS.extend('ab')",
        "m.load()",
        "len(m.WORDS)",
    ),
    "loader_with_an_unused_caller_and_a_common_name": (
        "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')\ndef unused(): load()",
        "m.load()\nmodel = type('Model', (), {'load': lambda self: 0})",
        "model().load() + len(m.WORDS)",
    ),
    "loader_with_a_decorator": (
        "def timed(f):\n    def wrapper(): return f()\n    return wrapper\n"
        "WORDS = []\n@timed\ndef load(): WORDS or WORDS.extend('ab')",
        "def main():\n    def prepare(): m.load()\n    prepare()\nmain()",
        "len(m.WORDS)",
    ),
    "loader_behind_a_class_that_is_sent": (
        "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')",
        "def prepare(): m.load()\nclass Job:\n    def run(self): prepare()\nJob().run()",
        "Job and len(m.WORDS)",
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
    "library_that_the_script_calls": ("QUEUE = []", "import heapq\nheapq.heappush(m.QUEUE, 2)", "m.QUEUE[0]"),
    "loop_over_the_parts": (
        "LAYERS = [{'units': 1}]",
        "for layer in m.LAYERS:\n    layer['units'] = 2",
        "m.LAYERS[0]['units']",
    ),
    "script_function_that_both_run": (
        "RATE = 1",
        "def choose(): m.RATE = 2\nchoose()\ndl.get(dl.remote(choose).remote())",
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
    "scaling_of_each_entry": (
        "RATES = {'a': 1}\ndef scale(n):\n    for key, rate in RATES.items():\n        RATES[key] = rate * n",
        "m.scale(2)",
        "m.RATES['a']",
    ),
    "flag_beside_a_librarys_object": (
        "import io\nTEXT, is_read = io.StringIO(), False\ndef read(text='2'):\n    global is_read\n"
        "    TEXT.write(text)\n    is_read = True\ndef get(): return (is_read or read()) and TEXT.getvalue()",
        "m.read('2')",
        "m.get()",
    ),
    "path_that_stands_for_a_librarys_object": (
        "import io\nTEXT, source = io.StringIO(), None\ndef read(text):\n    global source\n"
        "    TEXT.write(text)\n    source = text\ndef get():\n    if source is None:\n        read('2')\n"
        "    return TEXT.getvalue()",
        "m.read('2')",
        "m.get()",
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
    "flag_beside_a_connection": (
        "import sqlite3\n__per_process__ = ['is_open']\n"
        "db, is_open = None, False\ndef connect(path):\n    global db, is_open\n"
        "    db = sqlite3.connect(path)\n    is_open = True",
        "m.connect(':memory:')",
        "m.is_open or m.connect(':memory:') or m.db.execute('select 2').fetchone()[0]",
    ),
}

# The program asks first. With `LISTED`, a worker must then find what it would if the program had not.
LISTED = "__per_process__ = 'n OWNER PID SEEN PIDS READY CALLS CACHE source BUFFER TIMES pid N ALL'.split()\n"
STATE = {
    "counter_from_one": ("n = 1\ndef ask():\n    global n\n    n += 1\n    return n == 2", "m.ask()"),
    "owner_with_a_default": (
        "OWNER = 'nobody'\ndef ask():\n    global OWNER\n    if OWNER == 'nobody':\n"
        "        OWNER = os.getpid()\n    return OWNER == os.getpid()",
        "m.ask()",
    ),
    "guard_in_the_script": (
        "PID = None\ndef set_up():\n    global PID\n    PID = os.getpid()",
        "(m.PID or m.set_up() or m.PID) == os.getpid()",
    ),
    "cache_of_a_default_argument_and_an_alias": (
        "SEEN = {'': 0}\ndef ask(key, seen=SEEN):\n    known = seen\n    if key not in known:\n"
        "        known[key] = os.getpid()\n    return known[key] == os.getpid()",
        "m.ask('a')",
    ),
    "helpers_that_test_and_fill": (
        "PIDS, READY = [0], 'no'\ndef is_ready(): return READY == 'yes'\n"
        "def fill(pid):\n    global READY\n    READY, PIDS[0] = 'yes', pid\n"
        "def ask(pid):\n    if not is_ready():\n        fill(pid)\n    return PIDS == [pid]",
        "m.ask(os.getpid())",
    ),
    "decorator": (
        "CALLS = [0]\ndef counted(f):\n    def wrapper():\n        CALLS.append(1)\n        return f()\n"
        "    return wrapper\n@counted\ndef ask(): return CALLS == [0, 1]",
        "m.ask()",
    ),
    "helper_that_is_handed_the_cache": (
        "PIDS = {0: 0}\ndef once(cache, key): return cache.setdefault(key, os.getpid())\n"
        "def ask(): return once(PIDS, 1) == os.getpid()",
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
    "context_manager": (
        "import contextlib\nTIMES = {}\n@contextlib.contextmanager\ndef timed(what):\n    yield\n"
        "    TIMES[what] = TIMES.get(what, 0) + 1\n"
        "def ask():\n    with timed('a'):\n        pass\n    return TIMES == {'a': 1}",
        "m.ask()",
    ),
}


def answer(cluster, module, program, question):
    cluster.write(f"import os\n{module}\n", "m.py")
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


def test_a_modules_main_may_read_the_default_before_it_assigns(shared_cluster):
    settings = "RATE = None\ndef rate():\n    global RATE\n    RATE = RATE or 1\n    return RATE"
    cli = "import lazy\ndef main():\n    print(lazy.RATE)\n    lazy.RATE = 2"
    program = """
    import drumline as dl, cli, lazy
    cli.main()
    print(dl.get(dl.remote(lazy.rate).remote()))
    """
    assert run(shared_cluster, program, lazy=settings, cli=cli) == ["None", "2"]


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
    assert run(shared_cluster, program, schedule=schedule) == ["[1, 2, 3, 4] ['a', 2]"]


UNFOLLOWED = {
    "library": "import heapq\nPIDS = []\ndef ask():\n    PIDS or heapq.heappush(PIDS, os.getpid())\n",
    "hooks": "PIDS = []\ndef fill(): PIDS[:] = [os.getpid()]\nHOOKS = [fill]\n"
    "def ask():\n    PIDS or [hook() for hook in HOOKS]\n",
    "registry": "PIDS, HOOKS = [], []\ndef hook(f): return HOOKS.append(f) or f\n"
    "@hook\ndef fill(): PIDS[:] = [os.getpid()]\ndef ask():\n    PIDS or [each() for each in HOOKS]\n",
    "loop": "PIDS = []\ndef ask():\n    for each in [PIDS]:\n        each or each.append(os.getpid())\n",
    "method": "PIDS = []\nclass Own:\n    def fill(self): PIDS[:] = [os.getpid()]\n"
    "def ask():\n    own = Own()\n    PIDS or own.fill()\n",
    "name": "import sys\nPIDS = []\ndef fill(): PIDS[:] = [os.getpid()]\n"
    "def ask():\n    PIDS or getattr(sys.modules[__name__], 'fi' + 'll')()\n",
}


@pytest.mark.parametrize("way", UNFOLLOWED)
def test_state_that_is_changed_by_a_roundabout_way_is_each_processs_own(shared_cluster, way):
    module = UNFOLLOWED[way] + "    return PIDS == [os.getpid()]"
    assert answer(shared_cluster, LISTED + module, "m.ask()", "m.ask()") == "True\n"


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
    assert run(shared_cluster, program, **modules) == ["1 2"]  # As in the program, which has imported it.


def test_a_table_reaches_a_task_that_passes_over_its_loader(shared_cluster):
    module, program = "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')", "m.load()\nanew = False"
    assert answer(shared_cluster, module, program, "anew and m.load() or len(m.WORDS)") == "2\n"


def test_a_table_that_another_modules_top_loads_reaches_workers(shared_cluster):
    shared_cluster.write("import m\nm.load()", "loads_at_import.py")
    module = "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')"
    assert answer(shared_cluster, module, "import loads_at_import", "len(m.WORDS)") == "2\n"


def test_a_worker_may_look_into_a_cache_that_only_the_program_fills(shared_cluster):
    module = "CACHE = {}\ndef fill(key): return CACHE.setdefault(key, key)"
    program = "for key in range(10**5):\n    m.fill(key)"
    assert answer(shared_cluster, module, program, "m.CACHE.get(-1, 2)") == "2\n"


def test_a_gang_that_makes_sure_of_a_table_has_it(shared_cluster):
    program = """
    import drumline as dl, weights
    weights.load()
    def fit(gang):
        known = len(weights.TABLE)
        if not known:
            weights.load()
        return [len(weights.TABLE) for _ in gang.epochs(1)]
    print(dl.train(fit, workers=1).values[0])
    """
    assert run(shared_cluster, program, weights="TABLE = []\ndef load(): TABLE or TABLE.append(5)") == ["[1]"]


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
    assert run(shared_cluster, program, smooth=smooth) == ["[1, 2, 3, 4]"]


def test_another_module_may_test_the_state_through_a_local_variable(shared_cluster):
    user = """
    import os, held
    def is_own():
        is_new = held.PID is None
        if is_new:
            held.PID = os.getpid()
        return held.PID == os.getpid()
    """
    program = """
    import drumline as dl, user_of_held as user
    print(user.is_own(), dl.get(dl.remote(user.is_own).remote()))
    """
    assert run(shared_cluster, program, held=LISTED + "PID = None", user_of_held=user) == ["True True"]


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


SET_UP = LISTED + "pid = None\ndef set_up():\n    global pid\n    pid = os.getpid()\n"


@pytest.mark.parametrize(
    ("more", "question"),
    [
        ("class Own:\n    def check(self): return pid or set_up() or pid", "attrgetter('check')(m.Own())()"),
        ("ALL = []\n@ALL.append\ndef check(): return pid or set_up() or pid", "m.ALL[0]()"),
        ("def check():\n    import late\n    return late.check()", "m.check()"),
    ],
    ids=["a library's call", "a registry", "a module that only workers import"],
)
def test_a_set_up_that_workers_reach_by_a_hidden_way_is_their_own(shared_cluster, more, question):
    shared_cluster.write("import m\ndef check(): return m.pid or m.set_up() or m.pid", "late.py")
    program = "from operator import attrgetter\nm.set_up()"
    assert answer(shared_cluster, SET_UP + more, program, f"{question} == os.getpid()") == "True\n"


@pytest.mark.parametrize(
    ("body", "program", "expected"),
    [
        ("ALL.setdefault(x, N)\n    N += 1", "m.ALL = {}\nm.add(7)", "({7: 0, 0: 1}, 2)"),
        ("N += 1", "m.N = 0\nm.add(7)", "({}, 2)"),
        ("N = N + 1", "m.N = 0\nm.add(7)", "({}, 2)"),
        ("N += 1", "m.N = 5", "({}, 6)"),
    ],
)
def test_what_the_program_has_added_to_since_it_assigned_arrives(shared_cluster, body, program, expected):
    module = f"ALL, N = {{}}, 0\ndef add(x):\n    global N\n    {body}\n    return ALL, N"
    assert answer(shared_cluster, module, program, "m.add(0)") == f"{expected}\n"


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
    shared_cluster.write("CONFIG = None\ndef rows(): return CONFIG.rows", "m.py")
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


def test_a_setting_that_workers_rewrite_from_its_old_value_reaches_them(shared_cluster):
    module = "ALL = {'rate': 1}\ndef configure(**given):\n    global ALL\n    ALL = {**ALL, **given}"
    assert answer(shared_cluster, module, "m.configure(rate=2)", "m.configure(a=1) or m.ALL['rate']") == "2\n"


def test_a_librarys_load_in_a_module_that_only_workers_import_leaves_a_table_alone(shared_cluster):
    reader = "import json, m\ndef read(file): return json.load(file)\ndef count(): return len(m.WORDS)"
    shared_cluster.write(reader, "reader.py")
    module = "WORDS = []\ndef load(): WORDS or WORDS.extend('ab')\n"
    module += "def count():\n    import reader\n    return reader.count()"
    assert answer(shared_cluster, module, "m.load()", "m.count()") == "2\n"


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
