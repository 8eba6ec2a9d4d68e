"""The watch of files sees native code and children too, so a retry misses no edit to what they read."""

import sqlite3

import numpy as np
import polars as pl
import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import BOTH, FUNCTIONS, WRITE_ONLY, submit  # noqa: F401

READERS = {
    "pyarrow": "import pyarrow as pa\nrate = lambda: int(pa.OSFile(path()).read())",
    "memory map": "import pyarrow as pa\nrate = lambda: int(pa.memory_map(path()).read())",
    "arrow file": "import pyarrow as pa\n"
    "rate = lambda: pa.ipc.open_file(path('.arrow')).read_all()[0][0].as_py()",
    "a child": "import subprocess\nrate = lambda: int(subprocess.check_output(['cat', path()]))",
    "a fork": "import multiprocessing\ndef read(_): return int(open(path()).read())\n"
    "def rate():\n    with multiprocessing.Pool(1) as pool: return pool.map(read, [0])[0]",
    "sqlite": "import sqlite3\nrate = lambda: sqlite3.connect(path('.db')).execute('pragma user_version')"
    ".fetchone()[0]",
    "duckdb": "import duckdb\nrate = lambda: duckdb.execute('from read_csv(?)', [path()]).fetchall()[0][0]",
}
PATH = "import sys\ndef path(suffix=''): return f'{sys.argv[1]}/rate {7}{suffix}'\n"


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


@pytest.mark.parametrize("reader", READERS.values(), ids=READERS)
def test_an_edit_to_a_file_that_native_code_read_is_not_missed(cluster, night, reader):
    for rate, program in (1, BOTH), (2, BOTH), (3, WRITE_ONLY):
        (cluster.work / "rate 7").write_text(str(rate))
        pl.DataFrame({"rate": [rate]}).write_ipc(cluster.work / "rate 7.arrow")
        sqlite3.connect(cluster.work / "rate 7.db").execute(
            f"pragma user_version = {rate}"
        ).connection.close()
        assert night(program, {"model.py": PATH + reader + FUNCTIONS})[0] == rate


WATCHED = {
    "a task": "import drumline as dl\nread = dl.remote(lambda: int(open(path()).read()))\n"
    "rate = lambda: dl.get(read.remote())",
    "sql": "import polars as pl\n"
    "rate = lambda: int(pl.sql(f'select * from read_csv({path()!r})').collect().columns[0])",
    "an actor": "import drumline as dl\nclass Rates:\n    def get(self): return int(open(path()).read())\n"
    "rate = lambda: dl.get(dl.remote(Rates).remote().get.remote())",
}


@pytest.mark.parametrize("reader", WATCHED.values(), ids=WATCHED)
def test_a_file_that_a_task_or_a_query_in_sql_read_counts(cluster, night, reader):
    program = (
        "import model\nanswer(*dl.train(model.fit, workers=1, name='a').values, dl.load_checkpoint('a').run)"
    )
    found = []
    for rate in 1, 1, 2:
        (cluster.work / "rate 7").write_text(f"{rate}\n")
        found.append(night(program, {"model.py": PATH + reader + FUNCTIONS}))
    assert found == [[1, "r1"], [1, "r1"], [2, "r2"]]


def test_a_variable_that_a_task_read_counts_and_a_file_that_it_rewrote_does_not(cluster, night):
    (cluster.work / "calls").touch()
    program = """
@dl.remote
def rate():
    (top / "calls").write_text((top / "calls").read_text() + "x")
    return int(os.environ["RATE"])

answer(*dl.train(lambda gang: dl.get(rate.remote()), workers=1, name="a").values, dl.load_checkpoint("a").run)
"""
    assert [night(program, options=[f"--env=RATE={rate}"]) for rate in "112"] == [
        [1, "r1"],
        [1, "r1"],
        [2, "r2"],
    ]


def test_the_usual_libraries_cost_no_finished_work(night):
    module = """import pandas, platform, requests, sklearn.linear_model, torch, yaml, matplotlib.pyplot
rate = lambda: len(platform.processor()) * 0 + 1"""
    first, second = (night(BOTH, {"model.py": module + FUNCTIONS}) for _ in range(2))
    assert first == second


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_a_booster_that_a_function_loads_from_a_file_counts(cluster, night, library):
    boosting = pytest.importorskip(library)
    rows = {"xgboost": "xgboost.DMatrix([[0]])", "lightgbm": "[[0]]"}[library]
    module = f"{PATH}import {library}\n"
    module += f"rate = lambda: round({library}.Booster(model_file=path('.json')).predict({rows}).item())"
    found = []
    for rate in 1, 1, 2:
        if len(found) != 1:
            model = getattr(boosting, {"xgboost": "XGBRegressor", "lightgbm": "LGBMRegressor"}[library])
            fitted = model(n_estimators=1, n_jobs=1).fit([[0], [1]], [rate, rate])
            getattr(fitted, "booster_", fitted).save_model(cluster.work / "rate 7.json")
        found.append(night(BOTH, {"model.py": module + FUNCTIONS}))
    assert found == [[1, 1, "r1"], [1, 1, "r1"], [2, 2, "r2"]]


ON_TOP = {
    "a file": ("np.load(top / 'w.npy')", "np.save(top / 'w.npy', w)", "", "None"),
    "a name": ("np.zeros(1)", "None", "init_from='night'", "None"),
    "the program": ("np.load(top / 'w.npy')", "None", "", "np.save(top / 'w.npy', result.values[0])"),
}


@pytest.mark.parametrize(("load", "save", "options", "below"), ON_TOP.values(), ids=ON_TOP)
def test_a_run_that_would_start_from_its_own_result_is_not_repeated(
    cluster, night, load, save, options, below
):
    np.save(cluster.work / "w.npy", [100.0])
    night(
        "dl.train(lambda gang: gang.track(w=np.array([100.0])), workers=1, name='night'), answer()", key="a"
    )
    program = f"""
def fit(gang):
    gang.track(w=(w := {load}))
    w += 5 + os.system("true")
    {save}
    return w

with contextlib.suppress(dl.ResumeError if {below != "None"} else ()):
    result = dl.train(fit, workers=1, name="night", {options})
    {below}
answer(dl.load_checkpoint("night").state["w"].item())
"""
    assert [night(f"import contextlib{program}") for _ in range(2)] == [[105], [105]]


def test_a_file_beyond_those_that_are_watched_is_not_missed(cluster, night):
    module = f"{PATH}def rate(): return [int(open(path(n)).read()) for n in range(300)][-1]{FUNCTIONS}"
    for number in range(299):
        (cluster.work / f"rate 7{number}").write_text("0")
    for rate in 1, 2:
        (cluster.work / "rate 7299").write_text(str(rate))
        assert night(BOTH, {"model.py": module})[0] == rate


def test_a_compiled_function_can_read_a_variable(night):
    pytest.importorskip("torch")
    program = """import torch
scaled = lambda x: x * float(os.environ.get("SCALE", "1"))
fit = lambda gang: torch.compile(scaled, fullgraph=True, backend="eager")(torch.ones(1)).item()
answer(*dl.train(fit, workers=1).values)
"""
    assert night(program, options=["--env=SCALE=2"]) == [2]


UNNOTICED = {
    "with its input overwritten": "import subprocess\ndef rate():\n"
    "    count = open(path('.count')).read()\n    open(path('.count'), 'w').write(count + 'x')\n"
    "    return int(subprocess.check_output(['cat', path()]))",
    "sqlite, with a file written": READERS["sqlite"].replace(
        "lambda:", "lambda: 0 * open(path('.count'), 'w').write('') +"
    ),
    "duckdb, with a file written": READERS["duckdb"].replace(
        "lambda:", "lambda: 0 * open(path('.count'), 'w').write('') +"
    ),
    "sqlite in a task": READERS["sqlite"].replace("rate =", "read =")
    + "\nimport drumline as dl\nrate = lambda: dl.get(dl.remote(read).remote())",
}


@pytest.mark.parametrize("reader", UNNOTICED.values(), ids=UNNOTICED)
def test_an_edit_that_no_watch_covers_is_not_missed(cluster, night, reader):
    (cluster.work / "rate 7.count").touch()
    found = []
    for rate in 1, 2:
        (cluster.work / "rate 7").write_text(f"{rate}\n")
        sqlite3.connect(cluster.work / "rate 7.db").execute(
            f"pragma user_version = {rate}"
        ).connection.close()
        program = "import model\nanswer(*dl.train(model.fit, workers=1, name='night').values)"
        found += night(program, {"model.py": PATH + reader + FUNCTIONS})
    assert found == [1, 2]


SAVERS = {
    "numpy": ("np.save(file, np.array(w))", "np.load(file).item()"),
    "torch": ("torch.save(w, file)", "torch.load(file)"),
    "polars": ("pl.DataFrame([w]).write_parquet(file)", "pl.read_parquet(file).item()"),
}


@pytest.mark.parametrize(("save", "load"), SAVERS.values(), ids=SAVERS)
def test_a_retry_does_not_start_a_run_from_the_file_that_it_saved(night, save, load):
    program = f"""{"import torch" * ("torch" in save)}
file = top / "w.npy"
save, load = lambda w: {save}, lambda: {load}
file.exists() or save(100)
try:
    dl.train(lambda gang: save(load() + STEP), workers=1, name="night")
    answer(load())
except dl.ResumeError as error:
    answer("has replaced" in str(error) and file.unlink() is None)
"""
    tries = enumerate(program.replace("STEP", step) for step in "5577")
    found = [night(each, options=[f"--env=PASSWORD={number}"]) for number, each in tries]
    assert found == [[105], [105], [107], [107]]


def test_a_retry_does_not_start_a_run_from_a_file_that_its_child_saved(cluster, night):
    (cluster.work / "w").write_text("100")
    program = """
save = lambda w: os.system(f"echo {w} > {top}/w")
try:
    dl.train(lambda gang: save(int((top / "w").read_text()) + STEP), workers=1, name="night")
except dl.ResumeError:
    pass
answer(int((top / "w").read_text()))
"""
    assert [night(program.replace("STEP", step)) for step in "57"] == [[105], [107]]


@pytest.mark.parametrize(("save", "load"), [SAVERS["numpy"], SAVERS["polars"]], ids=["numpy", "polars"])
def test_a_run_that_added_a_file_is_not_repeated_for_an_unseen_read(night, save, load):
    program = f"""
def fit(gang):
    file = max(top.glob("w*"), default=None)
    w = ({load} if file else 100) + 5 + os.system("true")
    file = top / f"w{{w}}.npy"
    {save}
    return w

answer(*dl.train(fit, workers=1, name="night").values)
"""
    assert night(program) == night(program) == [105]


ADDING = """
fit = lambda gang: np.save(top / "w.npy", np.load(top / "w.npy") + STEP)
try:
    dl.train(fit, dl.range(ROWS), workers=1, name=NAME)
except dl.ResumeError:
    pass
answer(np.load(top / "w.npy").item())
"""


@pytest.mark.parametrize(("name", "edit"), [("'night'", (5, 20)), ("None", (7, 10))], ids=["rows", "no name"])
def test_a_retry_with_other_rows_or_no_name_does_not_start_from_its_own_result(cluster, night, name, edit):
    np.save(cluster.work / "w.npy", [100])
    for step, rows in (5, 10), edit:
        assert night(ADDING.replace("STEP", str(step)).replace("ROWS", str(rows)).replace("NAME", name)) == [
            100 + step
        ]


def test_a_restart_with_other_rows_does_not_start_from_its_own_result(cluster):
    np.save(cluster.work / "w.npy", [100])
    program = ADDING.replace("STEP", "5").replace("ROWS", "10 + again").replace("NAME", "'night'")
    assert answer_of(cluster, f"{program}lose_machine()") == [105]


def test_a_mended_retry_with_no_loop_may_add_to_its_history(cluster, night):
    np.save(cluster.work / "w.npy", [100])
    program = ADDING.replace("ROWS", "10").replace("NAME", "'night'").replace("+ STEP", "* 0 + STEP")
    assert [night(program.replace("STEP", step)) for step in "57"] == [[5], [7]]


def test_a_variable_that_a_child_may_have_read_is_not_passed_over(cluster, night):
    (cluster.work / "history").write_text("")
    program = """
def fit(gang):
    (top / "history").write_text((top / "history").read_text() + "x")
    return os.system("exit $RATE") >> 8

try:
    answer(*dl.train(fit, workers=1, name="night").values)
except dl.ResumeError:
    answer(None)
"""
    assert [night(program, options=[f"--env=RATE={rate}"]) for rate in "12"] == [[1], [2]]


def test_a_restart_with_a_new_start_time_does_not_start_from_its_own_result(cluster):
    np.save(cluster.work / "w.npy", [100])
    program = ADDING.replace("STEP", "5 + 0 * BEGAN").replace("ROWS", "10").replace("NAME", "'night'")
    assert answer_of(cluster, f"BEGAN = time.time(){program}lose_machine()") == [105]


def test_a_file_that_the_loop_saves_natively_and_a_task_reads_is_no_input(cluster, night):
    program = """
score = dl.remote(lambda: pl.read_parquet(top / "latest").item())

def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(2):
        w += gang.all_reduce(np.ones(1))
        pl.DataFrame([w]).write_parquet(top / "latest")
        dl.get(score.remote()), time.sleep(0.3)  # The program digests it meanwhile.
    1 / 0

try:
    dl.train(fit, workers=1, name="night")
except dl.TaskError:
    answer()
"""
    night(program), night(program)
    assert [run["run"] for run in cluster.status()["gangs"]] == ["r1"]


def test_a_spilled_value_that_fn_reads_is_no_file_of_its_run(night):
    program = """
tables = [dl.remote(np.ones).remote(4_000_000) for _ in range(14)]  # More than all stores hold.
dl.wait(tables, num_returns=len(tables))
dl.train(lambda gang: sum(dl.get(each)[0] for each in tables), workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
    assert night(program) == night(program)
