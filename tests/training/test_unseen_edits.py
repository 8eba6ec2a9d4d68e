"""Edits count even if only a library reads them, or if they are in a module that the loop imports."""

from functools import partial

import pytest

import drumline as dl
from tests.training.test_named_edits import train as train_naming

train = partial(train_naming, limits=("EPOCHS", "epochs"))
HELPERS = """import functools, operator, string
    read = operator.methodcaller("__getattribute__", "res" + "ume".lower())
    bound = functools.partial(read, ARGS)
    def passes(other, options): return read(options)
    def keeps(other, options): return np.sum(other) + options.decay
    def gives(): return ARGS
    def spreads(*given, **named): return passes(*given, **named)
    class Holder:
        hook, hooks = None, []
        def __init__(self): self.options = ARGS
        def passes(self): return read(self.options)
        def shows(self): return repr(self)
        def sum(self, options):
            for each in self.hooks: each.on_step(self)
            return self.hook(self) if self.hook else options.decay
    holder, table = Holder(), {"options": ARGS, "size": 3}"""
PASSED = [
    "read(ARGS)",
    "passes(weights, ARGS)",
    "passes(options=ARGS, other=1)",
    "spreads(1, options=ARGS)",
    "read(gives())",
    "holder.passes()",
    "holder.shows()",
    "bound()",
    "other = ARGS if RATE else None; read(other)",
    "[read(each) for _, each in enumerate([ARGS])]",
    "read(table['options'])",
    "made = {'entry': ARGS}; read(made['entry'])",
    "repr(table)",
    "holder.sum(ARGS); np.sum(ARGS)",
]


@pytest.mark.parametrize("step", PASSED)
def test_an_edit_that_only_a_library_reads_is_refused(connected, step):
    train(name := f"passed {PASSED.index(step)}", above=HELPERS, step=step)
    with pytest.raises(dl.ResumeError, match=r"\.resume was False"):
        train(name, True, above=HELPERS, step=step)


PROGRAM = """
import sys, drumline as dl
epochs, is_early = int(sys.argv[1]), sys.argv[2] == "True"

def fit(gang):
    total = 0
    if is_early:
        __import__("parts.late")
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(10):
            from parts import late
            total += late.shift()
    import below
    return total

changed = ["below", *sys.argv[3:]]
print(dl.train(fit, dl.range(10), workers=1, name="late", resume=epochs > 1, changed=changed).values)
"""
INNER = """
__sent__ = ["SETTINGS", "calls"]
SETTINGS, calls = dict(shift={}), []
def shift():
    calls.append(None)
    return SETTINGS["shift"] * len(calls)
"""


@pytest.mark.parametrize("is_early", ["False", "True"])
def test_an_edit_in_a_module_that_the_loop_imports_is_refused(cluster, is_early):
    def write(comment, shift):
        (cluster.work / "below.py").write_text(f"note = {comment!r}")
        (cluster.work / "parts/late.py").write_text(f"from .inner import shift  # {comment}")
        (cluster.work / "parts/inner.py").write_text(INNER.format(shift))

    (cluster.work / "parts").mkdir(parents=True)
    write("first", 1)
    assert "[1]" in cluster.run(PROGRAM, "1", is_early).stdout
    write("no edit", 1)
    assert "[3]" in cluster.run(PROGRAM, "2", is_early).stdout
    write("an edit", 100)
    assert "pass changed=" in cluster.run(PROGRAM, "3", is_early, check=False).stderr
    assert "[303]" in cluster.run(PROGRAM, "3", is_early, "parts", "SETTINGS").stdout
    assigning = "import drumline, parts.inner; parts.inner.SETTINGS['shift'] = 1000" + PROGRAM
    assert "SETTINGS" in cluster.run(assigning, "4", is_early, check=False).stderr
    assert "[4303]" in cluster.run(assigning, "4", is_early, "SETTINGS").stdout


MODEL = """import copy, functools, operator, string, torch, packaging.tags
    class Model({}):
        def __init__(self): isinstance(self, torch.nn.Module) and super().__init__()
        def forward(self, rows): return rows * self.options.decay
    model, read = Model(), operator.attrgetter("options.resume")
    model.options, bound, kept = ARGS, functools.partial(read), []"""
THROUGH_A_MODEL = [
    ("string.Formatter", "read(model)"),
    ("torch.nn.Module", "read(model)"),
    ("torch.nn.Module", "bound(model)"),
    ("torch.nn.Module", "from pprint import pformat; pformat([model])"),
    ("packaging.tags.Tag", "model.forward(1)"),
]


@pytest.mark.parametrize(("base", "step"), THROUGH_A_MODEL)
def test_an_edit_that_a_library_reads_through_a_model_is_refused(connected, base, step):
    pytest.importorskip("torch")
    name = f"through a model {THROUGH_A_MODEL.index((base, step))}"
    train(name, above=MODEL.format(base), step=step)
    with pytest.raises(dl.ResumeError, match=r"\.resume was False"):
        train(name, True, above=MODEL.format(base), step=step)


def test_a_model_that_keeps_its_arguments_resumes_in_an_ordinary_loop(connected):
    pytest.importorskip("torch")
    above = MODEL.format("torch.nn.Module") + "; outer = torch.nn.Sequential(model)"
    step = (
        "outer.train(); np.mean(outer(torch.ones(1)).numpy()); repr(model); copy.deepcopy(model); "
        "kept.append(model); from torch.nn import Sequential; Sequential(model); "
        "torch.func.functional_call(model, dict(), 1.0)"
    )
    train("ordinary model", above=above, step=step)
    assert train_naming("ordinary model", True, above=above, step=step).steps == 4


def test_a_variable_that_is_listed_per_process_is_saved_too(connected):
    def fit(gang):
        class Log:
            __per_process__ = ("own",)
            own, saved = [], []

        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                Log.own.append(gang.step), Log.saved.append(gang.step)
        return len(Log.own), len(Log.saved)

    for epochs in 1, 2:
        result = dl.train(fit, dl.range(10), workers=1, name="listed", resume=epochs > 1)
    assert result.values == [(2, 2)]
