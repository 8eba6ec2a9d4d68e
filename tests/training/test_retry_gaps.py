"""Known gaps in how loaded models and modules' values count as a run's input. README.md describes each."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_retry_edits import submit  # noqa: F401

TEACH = "dl.train(lambda gang: gang.track(w=[WEIGHT]), workers=1, name='teacher'), answer()"
TEACHER = "teacher = lambda: dl.load_checkpoint('teacher').state['w'][0]\n"
LOG = "started = 0.0\ndef log():\n    print(started)\n"


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


@open_bug("what a worker loads from another job is not recorded as the run's input")
def test_a_retry_notices_that_another_jobs_model_has_changed(night):
    program = f"{TEACHER}answer(*dl.train(lambda gang: teacher(), workers=1, name='night').values)"
    for weight in "12":
        night(TEACH.replace("WEIGHT", weight), key=f"teacher{weight}")
        result = night(program)
    assert result == [2]


@open_bug("a model that a query loads from another job always counts as changed")
@pytest.mark.parametrize("rows", ["labelled", "unrelated()"])
def test_a_retry_keeps_its_run_after_a_query_loaded_an_unchanged_model(night, rows):
    program = f"""{TEACHER}
labelled = dl.range(30).map_batches(lambda rows: rows + teacher())

def unrelated():
    labelled.collect()
    dl.range(30).map_batches(lambda rows: rows).write_parquet(top / "rows")
    return dl.read_parquet(top / "rows")

dl.train(summing(), {rows}, workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    night(TEACH.replace("WEIGHT", "1"), key="teacher")
    assert night(program) == night(program)


@open_bug("the values of a module behind an import inside fn are not compared")
def test_a_retry_notices_a_setting_behind_an_import_in_fn(night):
    files = {"settings.py": "RATE = 0", "model.py": "import settings\ndef rate(): return settings.RATE"}
    program = """import settings
settings.RATE = VALUE

def fit(gang):
    import model
    return model.rate()

answer(*dl.train(fit, workers=1, name="night").values)
"""
    assert [night(program.replace("VALUE", value), files) for value in "12"] == [[1], [2]]


@open_bug("a reading of the clock in a module counts as input, even if it is only printed")
def test_a_start_time_in_a_module_does_not_train_a_finished_run_again(night):
    program = """import util
util.started = time.time()
dl.train(lambda gang: util.log() or gang.track(n=[1]), workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    assert night(program, {"util.py": LOG}) == night(program, {"util.py": LOG})


@open_bug("a timing in a module counts as input, even if it is only printed")
def test_a_timing_in_a_module_does_not_fail_a_restarted_job(cluster):
    cluster.write("TIMES = {'prepare': 0.0}\ndef show():\n    print(TIMES)\n", "util.py")
    program = """import util
util.TIMES["prepare"] = 0.0512 if again else 0.0503
inner = summing()
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), lambda gang: util.show() or inner(gang)))
"""
    assert answer_of(cluster, program) == [4, 4950]
