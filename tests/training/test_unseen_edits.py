"""Edits count even if only a library reads them, or if they are in a module that the loop imports."""

import pytest

import drumline as dl
from tests.training.test_named_edits import train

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
KEPT = "keeps(weights, ARGS); keeps(options=gives(), other=weights); holder.sum(ARGS); np.sum(table['size'])"


@pytest.mark.parametrize("step", PASSED)
def test_an_edit_that_only_a_library_reads_is_refused(connected, step):
    train(name := f"passed {PASSED.index(step)}", above=HELPERS, step=step)
    with pytest.raises(dl.ResumeError, match=r"\.resume was False"):
        train(name, True, above=HELPERS, step=step)


def test_an_object_that_only_ones_own_code_gets_is_read_by_name(connected):
    train("kept", above=HELPERS, step=KEPT)
    assert train("kept", True, above=HELPERS, step=KEPT).steps == 4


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

print(dl.train(fit, dl.range(10), workers=1, name="late", resume=epochs > 1, changed=sys.argv[3:]).values)
"""
INNER = """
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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a library is taken only to call a model"
)
def test_an_edit_that_a_library_reads_through_a_model_is_refused(connected):
    above = """import operator, string
    class Model(string.Formatter): pass
    model, read = Model(), operator.attrgetter("options.resume")
    model.options = ARGS"""
    train("through a model", above=above, step="read(model)")
    with pytest.raises(dl.ResumeError):
        train("through a model", True, above=above, step="read(model)")
