"""A retry keeps finished work only if nothing that it used has changed, and its names mean its own runs."""

import json
import textwrap

import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE


@pytest.fixture
def submit(cluster):
    """Writes the job's files, submits it with its key, and returns its answer. Only a retry succeeds."""

    def submit(program, files=(), options=(), key="night"):
        (folder := cluster.work / "job").mkdir(exist_ok=True)
        for name, text in (dict(files) | {"night.py": f"{PRELUDE}{program}\nsys.exit(3)"}).items():
            (folder / name).write_text(text)
        (cluster.work / "answer").unlink(missing_ok=True)
        done = cluster.cli(
            "submit", f"--key={key}", *options, folder / "night.py", "--", cluster.work, check=False
        )
        assert done.returncode == 3, done.output
        return json.loads((cluster.work / "answer").read_text())

    return submit


BOTH = """
import model
result = dl.train(model.fit, workers=1, name="night").values[0]
dl.range(1).map_batches(model.score).write_parquet(top / "scores", overwrite=True)
answer(result, dl.read_parquet(top / "scores").collect().item(), dl.load_checkpoint("night").run)
"""
WRITE_ONLY = """
import model
dl.range(1).map_batches(model.score).write_parquet(top / "scores", overwrite=True)
answer(dl.read_parquet(top / "scores").collect().item(), os.listdir(top / "scores"))
"""
FUNCTIONS = "\ndef fit(gang):\n    return rate()\n\ndef score(rows):\n    return rows + rate()\n"
EDITS = {
    "dict": ("from settings import P\ndef rate(): return P['rate']", "P = {}\nP['rate'] = N"),
    "late import": ("def rate():\n    import settings\n    return settings.RATE", "RATE = N"),
    "decorator": (
        "from settings import opened\ndef rate():\n    with opened() as n: return n",
        "import contextlib\n@contextlib.contextmanager\ndef opened():\n    yield N",
    ),
}


@pytest.mark.parametrize(("module", "settings"), EDITS.values(), ids=EDITS)
def test_an_edit_to_a_module_is_noticed(submit, module, settings):
    files = [{"model.py": module + FUNCTIONS, "settings.py": settings.replace("N", n)} for n in "123"]
    assert [submit(BOTH, each)[:2] for each in files[:2]] == [[1, 1], [2, 2]]
    assert submit(WRITE_ONLY, files[2])[0] == 3


def test_an_edit_to_an_included_file_is_noticed(cluster, submit):
    module = "RATE = int(open(__file__.replace('model.py', 'rate')).read())\ndef rate(): return RATE"
    options = [f"--include={cluster.work}/job/rate"]
    found = [submit(BOTH, {"model.py": module + FUNCTIONS, "rate": rate}, options) for rate in "112"]
    assert found == [[1, 1, "r1"], [1, 1, "r1"], [2, 2, "r2"]]


def test_an_edit_to_what_no_worker_ran_keeps_the_work(submit):
    def files(bar):
        return {"model.py": "rate = lambda: 1" + FUNCTIONS, "gate.py": f"BAR = {bar}"}

    program = f"{BOTH}import gate\nanswer(dl.load_checkpoint('night').run, os.listdir(top / 'scores'))"
    assert submit(program, files(1)) == submit(f"{program}\nprint('milder')", files(2))


@pytest.mark.parametrize("path", ["f'{top}/rates/{DAY}.csv'", "os.path.join(top, 'rates', '*' + '.csv')"])
def test_a_file_that_polars_read_by_a_computed_name_counts(cluster, submit, path):
    module = (
        f"import os, sys, polars as pl\ntop, DAY = sys.argv[1], 7\nrate = lambda: pl.read_csv({path}).item()"
    )
    (cluster.work / "rates").mkdir()
    for rate, program in (1, BOTH), (2, BOTH), (3, WRITE_ONLY):
        (cluster.work / "rates" / "7.csv").write_text(f"rate\n{rate}\n")
        assert submit(program, {"model.py": module + FUNCTIONS})[0] == rate


def test_a_file_that_was_edited_while_the_run_went_on_counts(cluster, submit):
    program = """
def fit(gang):
    rate = int(open(f"{top}/rate {gang.rank}").read())
    (top / "has read").touch()
    while not (top / "edited").exists():
        time.sleep(0.02)
    return rate

def edit():
    from drumline.protocol.call_messages import ListCalls
    session = dl.connect()
    while "rate 0" not in str(session.run(session.leader.call(ListCalls(session.caller)))):
        time.sleep(0.02)
    (top / "rate 0").write_text("2"), (top / "edited").touch()

again or threading.Thread(target=edit).start()
answer(*dl.train(fit, workers=1, name="night").values)
"""
    (cluster.work / "rate 0").write_text("1")
    assert [submit(program), submit(program)] == [[1], [2]]


def test_a_cancelled_run_does_not_go_on_with_an_edited_module(cluster, submit):
    module = """
import os, sys, time, numpy as np
from settings import P

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(2):
        for batch in epoch.batches(10):
            while gang.step == 5 and P["late"] == 1:
                time.sleep(0.02)
            total += P["late"] if gang.step < 2 else 0
    return total.item()
"""
    program = (
        "import model\nanswer(*dl.train(model.fit, dl.range(100), workers=1, checkpoint_every=4).values)"
    )
    (folder := cluster.work / "job").mkdir()
    for name, text in {
        "model.py": module,
        "settings.py": "P = {'late': 1}",
        "night.py": PRELUDE + program,
    }.items():
        (folder / name).write_text(text)
    cluster.cli("submit", "--key=night", "--detach", folder / "night.py", "--", cluster.work)
    wait_for(lambda: cluster.json("checkpoints", "list"))
    cluster.cli("cancel", "j1")
    assert submit(program, {"settings.py": "P = {'late': 2}"}) == [4]


@pytest.mark.parametrize(
    "load", ["np.load(f'{top}/{len(top.name)}.npy')", "dl.load_checkpoint('night').state['w']"]
)
def test_scores_are_written_again_with_a_new_model(submit, load):
    program = f"""
dl.train(lambda gang: gang.track(w=np.array([RATE])), workers=1, name="night")
np.save(f"{{top}}/{{len(top.name)}}.npy", dl.load_checkpoint("night").state["w"])
dl.range(1).map_batches(lambda rows: rows + {load}.item()).write_parquet(top / "scores", overwrite=True)
answer(dl.read_parquet(top / "scores").collect().item(), os.listdir(top / "scores"))
"""
    first, same, edited = (submit(program.replace("RATE", rate)) for rate in "112")
    assert first == same and (first[0], edited[0]) == (1, 2)


LOADING = """
dl.train(lambda gang: gang.track(w=[RATE]), workers=1, name="night")
weight = lambda: dl.load_checkpoint("night").state["w"][0]
"""


def test_a_retry_that_goes_back_to_its_first_run_makes_that_the_newest(cluster, submit):
    program = f"{LOADING}answer(weight(), dl.get(dl.remote(weight).remote()))"
    assert [submit(program.replace("RATE", rate)) for rate in "121"] == [[1, 1], [2, 2], [1, 1]]
    assert cluster.run("import drumline as dl; print(dl.load_checkpoint('night').run)").stdout == "r1\n"


def test_a_retry_that_trains_nothing_does_not_pass_a_later_nights_run(cluster, submit):
    for key, rate in ("monday", "1"), ("tuesday", "2"), ("monday", "1"):
        assert submit(f"{LOADING.replace('RATE', rate)}answer(weight())", key=key) == [int(rate)]
    assert cluster.run("import drumline as dl; print(dl.load_checkpoint('night').run)").stdout == "r2\n"


def test_a_name_is_refused_if_an_edit_may_have_dropped_its_last_stage(submit):
    stages = f"for RATE in STAGES:{textwrap.indent(LOADING, '    ')}"
    load = "try:\n    answer(weight())\nexcept dl.ResumeError as error:\n    answer(str(error))"
    assert submit(stages.replace("STAGES", "[1, 2]") + load) == [2]
    assert "checkpoints delete r2" in submit(stages.replace("STAGES", "[1]") + load)[0]


def test_an_edit_to_what_the_script_sets_in_a_module_is_noticed(submit):
    files = {"model.py": "RATE = 0\ndef rate(): return RATE" + FUNCTIONS}
    found = [submit(f"import model\nmodel.RATE = {rate}{BOTH}", files) for rate in "112"]
    assert found == [[1, 1, "r1"], [1, 1, "r1"], [2, 2, "r2"]]


@pytest.mark.parametrize("is_child", [False, True])
def test_a_name_means_the_run_of_the_job_or_its_child_and_not_another_jobs(submit, is_child):
    program = f"""{LOADING.replace("RATE", "1")}
import subprocess
code = "import drumline as dl; dl.train(lambda gang: gang.track(w=[2]), workers=1, name='night')"
env = {{name: value for name, value in os.environ.items() if {is_child} or name != "DRUMLINE_JOB"}}
subprocess.run([sys.executable, "-c", code], env=env, check=True)
answer(weight(), dl.get(dl.remote(weight).remote()))
"""
    assert submit(program) == [1 + is_child] * 2


def test_a_functions_temporary_files_are_no_input(submit):
    program = """import tempfile

def convert(rows):
    with tempfile.TemporaryDirectory() as folder:
        rows.write_csv(f"{folder}/rows.csv")
        rows = pl.read_csv(f"{folder}/rows.csv")
        time.sleep(0.3)  # So that the program would see the file.
        return rows

dl.train(summing(), dl.range(10).map_batches(convert), workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    assert submit(program) == submit(program) == ["r1"]


@pytest.mark.parametrize(
    "call",
    ["dl.load_checkpoint('night')", "dl.train(lambda gang: gang.track(w=[0]), workers=1, init_from='night')"],
)
def test_a_retry_finds_a_checkpoint_that_came_late(submit, call):
    program = f"try:\n    {call}, answer(True)\nexcept dl.ResumeError:\n    answer(False)"
    assert submit(program) == [False]
    submit(LOADING.replace("RATE", "1") + "answer()", key="monday")
    assert submit(program) == [True]


def test_a_retry_asks_again_for_a_name_whose_run_was_deleted(cluster, submit):
    for rate in "12":
        submit(LOADING.replace("RATE", rate) + "answer()", key=rate)
    program = "answer(dl.load_checkpoint('night').run)"
    assert submit(program) == ["r2"]
    cluster.cli("checkpoints", "delete", "r2")
    assert submit(program) == ["r1"]


def test_a_new_run_may_not_be_named_like_an_id(connected):
    with pytest.raises(ValueError, match="looks like a run's id"):
        dl.train(lambda gang: 0, workers=1, name="r2")


STUDENT = """
def teacher():
    return dl.load_checkpoint("teacher").state["n"][0]

def from_rows(gang):
    return [batch["id"].sum().item() for epoch in gang.epochs(1) for batch in epoch.batches(1)][0]

dl.train(lambda gang: gang.track(n=[WEIGHT]), workers=1, name="teacher")
student = dl.train(ARGUMENTS, workers=1, name="student")
dl.train(lambda gang: gang.track(n=[0]), workers=1, name="other")
answer(student.values[0], dl.load_checkpoint("student").run, dl.load_checkpoint("other").run)
"""


@pytest.mark.parametrize(
    "arguments",
    [
        "lambda gang: gang.track(n=[0]) or teacher()",
        "lambda gang: gang.track(n=[0]) or from_rows(gang), dl.range(1).map_batches(lambda r: r + teacher())",
    ],
    ids=["fn", "map_batches"],
)
def test_a_run_is_trained_again_once_the_model_that_it_loaded_was(submit, arguments):
    program = STUDENT.replace("ARGUMENTS", arguments)
    answers = [submit(program.replace("WEIGHT", weight)) for weight in "1122"]
    assert answers == [[1, "r2", "r3"]] * 2 + [[2, "r5", "r3"]] * 2


def test_a_run_that_replaced_another_for_a_variable_is_kept(submit):
    program = """
dl.train(lambda gang: gang.track(n=[os.environ["PLACE"]]), workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    runs = [submit(program, options=[f"--env=PLACE={value}"])[0] for value in "1221"]
    assert runs == ["r1", "r2", "r2", "r1"]


def test_metrics_are_those_of_the_run_that_the_name_means(cluster, submit):
    program = """
def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            gang.report(rate=RATE)

dl.train(fit, dl.range(1), workers=1, name="night"), answer()
"""
    for rate in "121":
        submit(program.replace("RATE", rate))
    assert [row["rate"] for row in cluster.json("metrics", "night")] == [1]


VARIABLE_READS = {
    "at import": "RATE = int(os.getenv('NIGHT_RATE', 1))\ndef rate(): return RATE",
    "computed": "def rate(): return int(os.environ.get('night_rate'.upper(), 1))",
    "expanded": "def rate(): return int(os.path.expandvars('$night_rate'.upper()).strip('$NIGHT_RAE') or 1)",
    "scanned": "def rate(): return max([1, *(int(v) for k, v in os.environ.items() if k[:6] == 'NIGHT_')])",
}


@pytest.mark.parametrize("module", VARIABLE_READS.values(), ids=VARIABLE_READS)
def test_a_variable_that_a_function_has_read_counts_whenever_it_matters(submit, module):
    program = """import model
def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            total += 1
    return model.fit(gang)

[result] = dl.train(fit, dl.range(5), workers=1, name="night").values
dl.range(1).map_batches(model.score).write_parquet(top / "scores", overwrite=True)
answer(result, dl.read_parquet(top / "scores").collect().item(), dl.load_checkpoint("night").run)
"""
    files = {"model.py": f"import os\n{module}{FUNCTIONS}"}
    found = [submit(program, files, [f"--env=NIGHT_RATE={rate}"] if rate else []) for rate in (0, 2, 2, 3)]
    assert found == [[1, 1, "r1"], [2, 2, "r2"], [2, 2, "r2"], [3, 3, "r3"]]
    assert submit(WRITE_ONLY, files, ["--env=NIGHT_RATE=4"])[0] == 4
