"""Which run a name gives to a submitted program, and to its workers and children."""

import json

import pytest

import drumline as dl
from tests.training.restarting import submit

IN_A_CHILD = """
import subprocess

def train_in_a_child(number, without=()):
    code = f"import drumline as dl; dl.train(lambda gang: gang.track(n=[{number}]), workers=1, name='night')"
    variables = {name: value for name, value in environment.items() if name not in without}
    subprocess.run([sys.executable, "-c", code], env=variables, check=True)

def loaded():
    return dl.load_checkpoint("night").state["n"][0]

environment = dict(os.environ)
"""


def answer_of(cluster, program, top):
    submit(cluster, program, top=top)
    return json.loads((top / "answer").read_text())


@pytest.mark.parametrize(
    ("without", "number"), [(["DRUMLINE_JOB"], 1), ([], 2)], ids=["another job", "child"]
)
def test_it_is_the_run_of_the_job_or_its_child_and_not_another_jobs(
    shared_cluster, tmp_path, without, number
):
    program = f"""{IN_A_CHILD}
dl.train(lambda gang: gang.track(n=[1]), workers=1, name="night")
train_in_a_child(2, {without})
answer(loaded(), dl.get(dl.remote(loaded).remote()))
"""
    assert answer_of(shared_cluster, program, tmp_path) == [number] * 2


def test_the_functions_of_one_query_all_get_the_same_run(shared_cluster, tmp_path):
    program = f"""{IN_A_CHILD}
def load_twice(rows):
    first = loaded()
    train_in_a_child(2)
    return pl.DataFrame(dict(n=[first, loaded()]))

train_in_a_child(1)
answer(*(each for _ in range(2) for each in dl.range(1).map_batches(load_twice).collect()["n"]))
"""
    assert answer_of(shared_cluster, program, tmp_path) == [1, 1, 2, 2]


@pytest.mark.parametrize("start", ["spawn", "fork"])
def test_the_calls_of_a_child_process_are_its_own(shared_cluster, tmp_path, start):
    program = f"""
import multiprocessing

def trial(factor):
    dl.once("of the child", lambda: 0)
    return dl.train(lambda gang: factor, workers=1, name=f"rate {{factor}}").values[0]

if __name__ == "__main__":
    with multiprocessing.get_context({start!r}).Pool(1, maxtasksperchild=1) as pool:
        answer(*pool.map(trial, [1, 2], chunksize=1))
"""
    assert answer_of(shared_cluster, program, tmp_path) == [1, 2]


def test_a_new_run_may_not_be_named_like_an_id(connected):
    with pytest.raises(ValueError, match="looks like a run's id"):
        dl.train(lambda gang: 0, workers=1, name="r2")


def test_a_cached_function_of_the_program_reaches_workers_with_each_calls_values(shared_cluster, tmp_path):
    program = """
import functools

@functools.cache
def power(n):
    return base * power(n - 1) if n else 1

results = []
for base in 3, 2:
    rows = dl.range(1).map_batches(lambda frame: frame + power(1), schema={"id": pl.Int64})
    results.append(dl.train(lambda gang: (power(3), power.cache_info().maxsize), workers=1).values[0])
    assert rows.collect().item() == base
answer(*results)
"""
    assert answer_of(shared_cluster, program, tmp_path) == [[27, None], [8, None]]
