"""Workers have what the program has at each call: its folder, its modules and their variables."""

import textwrap

import pytest

SETTINGS = """
    import dataclasses

    @dataclasses.dataclass(slots=True)
    class Sizes:
        width: int = 0

    class Defaults:
        DEPTH = 0

    RATE = 0
    OPTIONS = {"decay": 0, "layers": [{"units": 0}], "names": []}
    SIZES = Sizes()

    def all_of_them():
        layer, names = OPTIONS["layers"][0], OPTIONS["names"]
        return {RATE, OPTIONS["decay"], layer["units"], len(names), SIZES.width, Defaults.DEPTH}
"""
EVERY_WAY = """
    import polars as pl

    def every_way(read):
        def column(batch):
            return pl.DataFrame({"seen": [read()]})

        actor = dl.remote(type("Reader", (), {"read": lambda self: read()})).remote()
        return [
            dl.get(dl.remote(read).remote()),
            dl.get(dl.remote(lambda: dl.get(dl.remote(read).remote())).remote()),
            dl.get(actor.read.remote()),
            dl.range(1).map_batches(column, schema={"seen": pl.String}).collect()["seen"][0],
            dl.train(lambda gang: read(), workers=1).values[0],
        ]
"""
WAITING = """
    def wait_for(path):
        while not os.path.exists(path):
            time.sleep(0.02)
"""


def run(cluster, program, **modules):
    for name, source in modules.items():
        cluster.write(source, f"{name}.py")
    return cluster.run(EVERY_WAY + program).stdout.splitlines()


def run_sent(cluster, program, **modules):
    """Each module declares that its variables travel."""
    sent = {name: f"{textwrap.dedent(source)}\n__sent__ = ['*']" for name, source in modules.items()}
    return run(cluster, program, **sent)


def test_each_call_runs_in_the_programs_folder_at_that_moment(shared_cluster):
    program = """
    import os, pathlib, drumline as dl
    read, refs, home = lambda: pathlib.Path("rate.txt").read_text(), [], pathlib.Path.cwd()
    for rate in "123":
        (home / rate).mkdir()
        os.chdir(home / rate)
        pathlib.Path("rate.txt").write_text(rate)
        print(*every_way(read))
    for rate in "123":
        os.chdir(home / rate)
        refs.append(dl.remote(read).remote())
    print(*dl.get(refs))
    """
    assert run(shared_cluster, program) == ["1 1 1 1 1", "2 2 2 2 2", "3 3 3 3 3", "1 2 3"]


@pytest.mark.parametrize("first", ["import drumline as dl; dl.connect()", "import drumline as dl", ""])
def test_an_edit_after_the_import_does_not_reach_workers(shared_cluster, first):
    program = f"""
    {first}
    import pathlib, features, drumline as dl
    pathlib.Path("features.py").write_text("def scale(): return 1000")
    print(dl.get(dl.remote(lambda: features.scale()).remote()))
    """
    assert run(shared_cluster, program, features="def scale(): return 2") == ["2"]


def test_an_edit_before_drumline_is_imported_is_refused_until_a_reload(shared_cluster):
    program = """
    import importlib, pathlib, features
    pathlib.Path("features.py").write_text("def scale(): return 1000")
    import drumline as dl
    task = dl.remote(lambda: features.scale())
    try:
        dl.get(task.remote())
    except dl.Error as error:
        print("features.py has changed since the program imported it" in str(error))
    importlib.reload(features)
    print(dl.get(task.remote()))
    """
    assert run(shared_cluster, program, features="def scale(): return 2") == ["True", "1000"]


def test_what_the_program_sets_in_its_modules_reaches_workers(shared_cluster):
    program = """
    import drumline as dl, settings
    read, refs = lambda: str(settings.all_of_them()), []
    def choose(value):
        settings.RATE = settings.OPTIONS["decay"] = settings.OPTIONS["layers"][0]["units"] = value
        settings.SIZES.width = settings.Defaults.DEPTH = value
        settings.OPTIONS["names"][:] = "x" * value
    for value in 1, 2, 0:
        choose(value)
        print(*every_way(read))
    for value in 3, 4, 0:
        choose(value)
        refs.append(dl.remote(read).remote())
    print(*dl.get(refs))
    """
    expected = [" ".join([value] * 5) for value in ("{1}", "{2}", "{0}")]
    assert run_sent(shared_cluster, program, settings=SETTINGS) == [*expected, "{3} {4} {0}"]


def test_a_setting_from_before_drumline_was_imported_or_from_a_task_arrives_too(shared_cluster):
    program = """
    import settings
    settings.RATE = 7
    import drumline as dl
    def trial(decay):
        settings.OPTIONS["decay"] = decay
        return dl.train(lambda gang: (settings.RATE, settings.OPTIONS["decay"]), workers=1).values[0]
    print(dl.get([dl.remote(trial).remote(decay) for decay in (1, 2)]))
    """
    assert run_sent(shared_cluster, program, settings=SETTINGS) == ["[(7, 1), (7, 2)]"]


def test_a_module_sees_the_settings_that_it_saw_when_the_program_imported_it(shared_cluster):
    program = """
    import drumline as dl, settings, early
    settings.RATE = 1
    import late
    settings.RATE = 2
    def read():
        import never
        return early.RATE, late.RATE, never.RATE, settings.RATE
    print(dl.get(dl.remote(read).remote()))
    """
    copies = dict.fromkeys(["early", "late", "never"], "from settings import RATE")
    assert run(shared_cluster, program, settings=SETTINGS, **copies) == ["(0, 1, 2, 2)"]


def test_registries_and_handles_stay_each_processs_own(shared_cluster):
    registry = """
        import os, threading
        __per_process__ = ["_is_ready", "_log"]
        MODELS, NAMES, LOCK, _is_ready, _log = {}, [], None, False, None
        def register(cls):
            assert cls.__name__ not in MODELS and cls.__name__ not in NAMES
            MODELS[cls.__name__] = cls
            NAMES.append(cls.__name__)
            return cls
        def prepare():
            global LOCK, _is_ready, _log
            LOCK = LOCK or threading.Lock()
            if not _is_ready:
                _is_ready, _log = True, open(os.devnull, "w")
            return LOCK.locked(), _log.closed, list(MODELS), NAMES
    """
    program = """
    import drumline as dl, registry, models
    registry.prepare()
    def read():
        import registry, models
        return registry.prepare()
    print(dl.get(dl.remote(read).remote()))
    """
    models = "from registry import register\n@register\nclass Wide: pass"
    assert run_sent(shared_cluster, program, registry=registry, models=models) == [
        "(False, False, ['Wide'], ['Wide'])"
    ]


def test_a_setting_that_cannot_travel_fails_only_where_it_is_used(shared_cluster):
    program = """
    import drumline as dl, settings
    settings.RATE = (rate for rate in [1])
    print(dl.get(dl.remote(lambda: settings.SIZES.width).remote()))
    try:
        dl.get(dl.remote(lambda: 2 * settings.RATE).remote())
    except dl.Error as error:
        print("settings.RATE" in str(error) and "cannot be pickled" in str(error))
    """
    assert run(shared_cluster, program, settings=SETTINGS) == ["0", "True"]


def test_actors_with_torch_preloaded_draw_their_own_numbers(shared_cluster):
    pytest.importorskip("torch")
    program = """
    import drumline as dl
    @dl.remote(preload=["torch"])
    class Model:
        def draw(self):
            import torch
            return torch.rand(1, dtype=torch.float64).item()
    print(len(set(dl.get([Model.remote().draw.remote() for _ in range(7)]))))
    """
    assert run(shared_cluster, program) == ["7"]


def test_a_forked_child_keeps_its_arrays_and_is_refused_refs(shared_cluster):
    program = """
    import gc, os, numpy as np, drumline as dl
    make = dl.remote(lambda value: np.full(100_000, float(value)))
    array, ref, (wait, go) = dl.get(dl.put(np.ones(100_000))), make.remote(0), os.pipe()
    if (child := os.fork()) == 0:
        os.read(wait, 1)
        print(array.min(), array.max())
        try:
            dl.get(ref, timeout=1)
        except dl.Error as error:
            print("forked" in str(error), flush=True)
        os._exit(0)
    del array
    gc.collect()
    for value in range(2, 40):
        dl.get(dl.put(np.full(100_000, float(value))))
    os.write(go, b".")
    os.waitpid(child, 0)
    """
    assert run(shared_cluster, program) == ["1.0 1.0", "True"]


CELLS = """
    import sys, types
    shell = types.SimpleNamespace(execution_count=1)
    import drumline as dl
    dl.connect()
    sys.modules["IPython"] = types.SimpleNamespace(get_ipython=lambda: shell)
"""


def test_a_task_gets_a_helper_that_a_later_cell_has_defined_anew(shared_cluster):
    program = """
    task = dl.remote(lambda: minutes())
    for shell.execution_count in 2, 3:
        minutes = lambda value=shell.execution_count: value
        print(dl.get(task.remote()))
    """
    assert run(shared_cluster, CELLS + program) == ["2", "3"]


def test_functions_that_autoreload_has_patched_reach_workers(shared_cluster):
    program = """
    import pathlib, patched
    task = dl.remote(lambda: patched.minutes())
    print(dl.get(task.remote()))
    pathlib.Path("patched.py").write_text("def minutes(): return 60")
    exec(pathlib.Path("patched.py").read_text())
    patched.minutes.__code__, shell.execution_count = minutes.__code__, 2
    print(dl.get(task.remote()))
    """
    assert run(shared_cluster, CELLS + program, patched="def minutes(): return 1") == ["1", "60"]


@pytest.mark.parametrize("length", [2, 10**6])
def test_an_array_of_a_module_that_is_changed_in_place_reaches_workers(shared_cluster, length):
    program = """
    import drumline as dl, scales
    task = dl.remote(lambda: scales.MEANS[1])
    for scales.MEANS[1] in 3, 0:
        print(*every_way(lambda: str(scales.MEANS[1])))
    for scales.MEANS[:] in 4, 5:
        print(dl.get(task.remote()))
    """
    scales = f"import numpy as np\nMEANS = np.zeros({length})"
    expected = ["3.0 3.0 3.0 3.0 3.0", "0.0 0.0 0.0 0.0 0.0", "4.0", "5.0"]
    assert run_sent(shared_cluster, program, scales=scales) == expected


def test_one_item_of_a_large_array_reaches_a_tasks_later_calls(shared_cluster):
    program = """
    import drumline as dl, table
    task = dl.remote(lambda: table.ITEMS[1])
    print(*(dl.get(task.remote()) for table.ITEMS[1] in (3, 4)))
    """
    assert run_sent(shared_cluster, program, table="import numpy as np\nITEMS = np.zeros(10**6)") == [
        "3.0 4.0"
    ]


def test_what_a_modules_own_code_keeps_for_its_process_stays_behind(shared_cluster):
    own = """
        import sqlite3, uuid
        __per_process__ = ["_prefix", "count", "db"]
        _prefix, count, RATE, _day = None, 0, 1, None
        class Database:
            is_open, _connection = False, None
            def one(self):
                if not self.is_open:
                    self._connection, self.is_open = sqlite3.connect(":memory:"), True
                return self._connection.execute("select 1").fetchone()[0]
        db = Database()
        def new_id():
            global _prefix, count
            _prefix, count = _prefix or uuid.uuid4().hex, count + 1
            return _prefix, count
        def configure(rate=None, day=None):
            global RATE, _day
            RATE, _day = rate or RATE, day
    """
    program = """
    import datetime, drumline as dl, own
    own.configure(5, datetime.date(2027, 1, 2))
    prefix, _ = own.new_id() if own.db.one() else None
    read = lambda: (own.new_id()[0] != prefix, own.count, own.db.one(), own.RATE, own._day.day)
    print(dl.get(dl.remote(read).remote()))
    """
    assert run_sent(shared_cluster, program, own=own) == ["(True, 1, 1, 5, 2)"]


def test_shared_objects_keys_markers_and_reloads_follow_a_sweep(shared_cluster):
    shared = "CONFIG, FEATURES, RATE = {'rate': 1}, {}, 1\nFAST, SLOW = object(), object()\nMODE = SLOW"
    program = """
    import importlib, drumline as dl, shared, user
    @dl.remote
    def read():
        return user.CONFIG["rate"], *shared.FEATURES, shared.MODE is shared.FAST, user.RATE
    def show():
        print(*{each for each in dl.get([read.remote() for _ in range(12)])})
    for rate, shared.MODE in (5, shared.FAST), (1, shared.SLOW):
        shared.CONFIG["rate"] = rate
        show()
    for name in "ab":
        shared.FEATURES.clear()
        shared.FEATURES[name] = True
        show()
    shared.RATE = 2
    importlib.reload(user)
    show()
    """
    assert run_sent(shared_cluster, program, shared=shared, user="from shared import CONFIG, RATE") == [
        "(5, True, 1)",
        "(1, False, 1)",
        "(1, 'a', False, 1)",
        "(1, 'b', False, 1)",
        "(1, 'b', False, 2)",
    ]


def test_a_modules_variables_keep_no_actor_alive_and_no_table_twice(shared_cluster):
    program = """
    import drumline as dl, state
    Model = dl.remote(type("Model", (), {"ready": lambda self: 1})).options(slots=2)
    for _ in range(5):
        state.model = Model.remote()
        dl.get(state.model.ready.remote(), timeout=30)
    state.model, state.TABLE, refs = None, bytes(10**6), []
    for state.submitted in range(20):
        refs.append(dl.remote(lambda: bytes(200_000)).remote())
    dl.wait(refs, num_returns=20)
    print((128 * 2**20 - dl.connect().client.references._lineage_room) // 10**6)
    """
    assert run(shared_cluster, program, state="model, TABLE, submitted = None, None, 0") == ["1"]


def test_public_state_that_a_helper_sets_up_stays_behind(shared_cluster):
    helped = """
        import os
        __per_process__ = ["PID"]
        PID = None
        def set_up():
            global PID
            PID = os.getpid()
        def is_own():
            return (PID or set_up() or PID) == os.getpid()
    """
    program = """
    import drumline as dl, helped
    print(helped.is_own(), dl.get(dl.remote(helped.is_own).remote()))
    """
    assert run(shared_cluster, program, helped=helped) == ["True True"]


def test_a_resume_under_another_setting_is_refused_but_not_for_a_start_time(shared_cluster):
    scaling = "RATE, started = 1, 0\ndef scale(rows): return print(started) or rows * RATE"
    program = """
    import os, time, drumline as dl, scaling
    def fit(gang):
        gang.track(seen=(seen := []))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                assert len(seen) < 3 or os.path.exists("scaled goes on")
                seen.append(1)
    data = dl.range(50).map_batches(scaling.scale)
    for scaling.RATE, stop in (2, 3), (3, 9), (2, 9):
        scaling.started = time.time_ns() // 10**6 / 1000
        stop > 3 and open("scaled goes on", "w").close()
        try:
            dl.train(fit, data, workers=1, name="scaled", resume=stop > 3, checkpoint_every=1)
            print("outcome: finished")
        except dl.Error as error:
            print("outcome:", type(error).__name__)
    """
    outcomes = [line[9:] for line in run(shared_cluster, program, scaling=scaling) if "outcome" in line]
    assert outcomes == ["TaskError", "ResumeError", "finished"]


def test_what_a_module_above_drumline_set_in_its_own_import_stays_behind(shared_cluster):
    first = """
        import os
        __per_process__ = ["PART", "PIDS"]
        PART = "part"
        PIDS = []
        PART += f"-{os.getpid()}"
        PIDS.append(os.getpid())
        def is_own():
            return PART == f"part-{os.getpid()}", PIDS == [os.getpid()]
    """
    program = """
    import first, drumline as dl
    print(dl.get(dl.remote(first.is_own).remote()))
    """
    assert run(shared_cluster, program, first=first) == ["(True, True)"]


def test_state_that_each_process_sets_up_on_demand_from_outside_stays_behind(shared_cluster):
    outside = "import os\n__per_process__ = ['PID']\nPID = None\n"
    outside += "def set_up():\n    global PID\n    PID = os.getpid()"
    program = """
    import os, drumline as dl, outside
    is_own = lambda: (outside.PID or outside.set_up() or outside.PID) == os.getpid()
    print(is_own(), dl.get(dl.remote(is_own).remote()))
    """
    assert run(shared_cluster, program, outside=outside) == ["True True"]


def test_what_a_workers_own_import_added_to_a_list_outlasts_another_setting(shared_cluster):
    program = """
    import os, drumline as dl, registry
    registry.NAMES.append("program")
    def has_plugin():
        import plugin
        return "plugin" in registry.NAMES
    print({dl.get(dl.remote(has_plugin).remote()) for registry.RATE in range(1, 30)})
    """
    plugin = "import registry\nregistry.NAMES.append('plugin')"
    assert run_sent(shared_cluster, program, registry="NAMES = []\nRATE = 0", plugin=plugin) == ["{True}"]


def test_a_gang_restarts_with_the_settings_that_it_began_with(shared_cluster):
    program = (
        WAITING
        + """
    import os, threading, time, drumline as dl, rates
    def change():
        wait_for("begun")
        rates.RATE = 2
        open("changed", "w").close()
    def fit(gang):
        if gang.generation == 0:
            open("begun", "w").close(), wait_for("changed"), os._exit(3)
        return rates.RATE
    rates.RATE = 1
    threading.Thread(target=change, daemon=True).start()
    print(dl.train(fit, workers=1).values[0])
    """
    )
    assert run(shared_cluster, program, rates="RATE = 0") == ["1"]


def test_a_querys_later_stages_have_the_settings_of_its_first(shared_cluster):
    program = (
        WAITING
        + """
    import os, threading, time, drumline as dl, factors
    def change():
        wait_for("query begun")
        factors.RATE = 2
        open("rate changed", "w").close()
    def first(rows):
        open("query begun", "w").close(), wait_for("rate changed")
        return rows.with_columns(first=factors.RATE)
    factors.RATE = 1
    threading.Thread(target=change, daemon=True).start()
    rows = dl.range(4).map_batches(first)
    rows = rows.sort("id").map_batches(lambda rows: rows.with_columns(second=factors.RATE))
    print(*rows.collect().select("first", "second").unique().rows())
    """
    )
    assert run(shared_cluster, program, factors="RATE = 0") == ["(1, 1)"]
