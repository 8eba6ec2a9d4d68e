"""What the program has put in place of an import's object reaches a call, or the call is refused."""

import pytest

from tests.runtime.test_as_the_program import run, run_sent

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
    assert run_sent(shared_cluster, ASK + program, m=module) == ["oldold", "refused m.CURRENT 2", "refused"]


@pytest.mark.parametrize("place", ["m.rng", "m.ALL['rng']"])
def test_a_generator_that_the_program_has_made_travels(shared_cluster, place):
    module = "from numpy.random import default_rng\nrng, ALL = default_rng(), {'rng': default_rng()}"
    program = f"""
    {place} = m.default_rng(42)
    draw = lambda: str({place}.random())
    print(set(every_way(draw)) == {{draw()}})
    """
    assert run_sent(shared_cluster, ASK + program, m=module) == ["True"]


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
    assert run_sent(shared_cluster, ASK + program, m=module) == ["0", "1", "2"]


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
    assert run_sent(shared_cluster, ASK + program, m=GENERIC) == [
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
    assert run_sent(shared_cluster, ASK + program, m=GENERIC, plugin=plugin) == ["{'text'}"]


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
    assert run_sent(shared_cluster, ASK + program, **modules) == ["3"]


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
