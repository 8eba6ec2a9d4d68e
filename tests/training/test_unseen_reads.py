"""A retry repeats finished work whose function may have read files that Drumline could not watch."""

import sqlite3

import pytest

from tests.training.test_retry_edits import BOTH, FUNCTIONS, WRITE_ONLY, submit  # noqa: F401

READERS = {
    "pyarrow": "import pyarrow as pa\nrate = lambda: int(pa.OSFile(path()).read())",
    "memory map": "import pyarrow as pa\nrate = lambda: int(pa.memory_map(path()).read())",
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
        sqlite3.connect(cluster.work / "rate 7.db").execute(
            f"pragma user_version = {rate}"
        ).connection.close()
        assert night(program, {"model.py": PATH + reader + FUNCTIONS})[0] == rate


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
