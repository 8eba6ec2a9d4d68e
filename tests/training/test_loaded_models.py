"""The checkpoints that a run's or a write's own functions load are its input."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

TEACH = "dl.train(lambda gang: gang.track(w=[WEIGHT]), workers=1, name='teacher')\n"
TEACHER = "teacher = lambda: dl.load_checkpoint('teacher').state['w'][0]\n"
RUN = "dl.load_checkpoint('night').run"
FROM_ROWS = "lambda gang: [b['id'].sum().item() for e in gang.epochs(1) for b in e.batches(1)][0]"
LABELLED = "dl.range(1).map_batches(lambda rows: rows + teacher())"
WORK = {
    "fn": f"answer(*dl.train(lambda gang: teacher(), workers=1, name='night').values, {RUN})",
    "task": "ask = dl.remote(teacher)\n"
    f"answer(*dl.train(lambda gang: dl.get(ask.remote()), workers=1, name='night').values, {RUN})",
    "rows": f"answer(*dl.train({FROM_ROWS}, {LABELLED}, workers=1, name='night').values, {RUN})",
    "write": f"{LABELLED}.write_parquet(top / 'rows', overwrite=True)\n"
    "answer(dl.read_parquet(top / 'rows').collect().item(), os.listdir(top / 'rows'))",
}


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


def teach(weight):
    return TEACH.replace("WEIGHT", str(weight))


@pytest.mark.parametrize("work", WORK.values(), ids=WORK)
def test_a_retry_repeats_work_only_once_another_jobs_model_has_changed(night, work):
    night(f"{teach(1)}answer()", key="monday")
    first, same = night(TEACHER + work), night(TEACHER + work)
    night(f"{teach(2)}answer()", key="tuesday")
    assert first == same and (first[0], night(TEACHER + work)[0]) == (1, 2)


def test_a_retry_keeps_its_run_after_an_unrelated_query_loaded_a_model(night):
    program = f"""{TEACHER}{LABELLED}.collect()
dl.range(30).map_batches(lambda rows: rows).write_parquet(top / "rows")
dl.train(summing(), dl.read_parquet(top / "rows"), workers=1, name="night")
answer({RUN})
"""
    night(f"{teach(1)}answer()", key="monday")
    assert night(program) == night(program)


ON_TOP = """
def fit(gang):
    gang.track(w=[teacher() + 10])

dl.train(fit, workers=1, name="teacher")
answer(teacher(), dl.load_checkpoint("teacher").run)
"""


def test_a_stage_is_trained_again_once_the_stage_of_its_name_that_it_loaded_was(night):
    found = [night(TEACHER + teach(weight) + ON_TOP) for weight in (1, 1, 2, 2, 1)]
    assert found == [[11, "r2"]] * 2 + [[12, "r4"]] * 2 + [[11, "r2"]]


def test_a_retry_of_an_old_night_is_not_trained_on_top_of_a_later_one(night):
    night(f"{teach(1)}answer()", key="sunday")
    found = [night(TEACHER + ON_TOP, key=key) for key in ("monday", "tuesday", "monday")]
    assert found == [[11, "r2"], [21, "r3"], [11, "r2"]]


def test_an_edited_retry_is_not_trained_on_top_of_its_own_result(night):
    night(f"{teach(1)}answer()", key="sunday")
    night(TEACHER + ON_TOP)
    assert night(TEACHER + ON_TOP.replace("10", "20")) == [21, "r3"]


def test_a_model_counts_if_this_attempt_skipped_the_call_that_trained_it(night):
    student = TEACHER + WORK["fn"]
    assert night(teach(1) + student) == night(student) == [1, "r2"]
    night(f"{teach(2)}answer()")
    assert night(student)[0] == 2


def test_a_run_that_goes_on_after_a_lost_machine_keeps_its_teacher(cluster):
    cluster.run(f"import drumline as dl\n{teach(1)}")
    program = f"""{TEACHER}import subprocess

def replace_teacher():
    env = {{name: value for name, value in os.environ.items() if name != "DRUMLINE_JOB"}}
    subprocess.run([sys.executable, "-c", "import drumline as dl\\n" + {teach(2)!r}], env=env, check=True)

fit = lambda gang: summing(teacher())(gang)
answer(*train_and_lose_machine(dl.range(100), fit, before_loss=replace_teacher))
"""
    assert answer_of(cluster, program) == [4, 4950]


def test_a_retry_that_edits_the_call_itself_is_not_trained_on_top_of_its_own_result(night):
    night(f"{teach(1)}answer()", key="sunday")
    night(TEACHER + ON_TOP)
    refusals = "sys.excepthook = lambda _, error, __: (answer(str(error)), os._exit(3))\n"
    assert night(refusals + TEACHER + ON_TOP.replace("workers=1", "workers=2"))[0] != 21
