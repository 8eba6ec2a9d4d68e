"""Modules' values count as a run's input."""

import pytest

from tests.training.test_retry_edits import submit  # noqa: F401

LOG = "started = 0.0\ndef log():\n    print(started)\n"


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


@pytest.mark.parametrize("call", ["model.rate()", "model.pick('rate')", "ask(model)"])
def test_a_retry_notices_a_setting_behind_an_import_in_fn(night, call):
    model = "import settings\ndef rate(): return settings.RATE\ndef pick(name): return globals()[name]()"
    files = {"settings.py": "RATE = 0", "model.py": model}
    program = f"""import settings
ask = lambda module: module.rate()
settings.RATE = VALUE

def fit(gang):
    import model
    return {call}

answer(*dl.train(fit, workers=1, name="night").values)
"""
    assert [night(program.replace("VALUE", value), files) for value in "12"] == [[1], [2]]


ALL_COUNT = pytest.mark.xfail(strict=True, reason="behind an import, every changed variable counts")
TIMING = pytest.param('util.TIMES["prepare"] = os.getpid() / 7', marks=ALL_COUNT, id="a timing")


@pytest.mark.parametrize("unread", ["", TIMING])
def test_behind_an_import_only_what_fn_can_reach_counts(night, unread):
    files = {
        "util.py": "TIMES, ALL = {}, {}\ndef show(): print(TIMES)\n"
        "def load(): ALL or ALL.update(rate=int(__import__('sys').argv[-1]))",
        "model.py": "from util import ALL as KNOWN\ndef rate(): return KNOWN['rate']",
    }
    program = f"""import os, sys, util
{unread}
sys.argv.append("VALUE"), util.load()

def fit(gang):
    import model
    return model.rate()

answer(*dl.train(fit, workers=1, name="night").values, dl.load_checkpoint("night").run)
"""
    first, same, edited = (night(program.replace("VALUE", value), files) for value in "112")
    assert first == same and edited[0] == 2


@pytest.mark.parametrize("rest", ["summing()(gang)", "gang.track(n=[1])"], ids=["steps", "no steps"])
def test_a_start_time_in_a_module_keeps_a_finished_run_whose_steps_can_be_compared(night, rest):
    program = f"""import util
util.started = time.time_ns() // 10**6 / 1000
dl.train(lambda gang: util.log() or {rest}, dl.range(100), workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    first, second = (night(program, {"util.py": LOG}) for _ in range(2))
    assert (first == second) == ("summing" in rest)
