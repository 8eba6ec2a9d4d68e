"""A worker that runs again does not make its append a second time."""

import pytest

from tests.data.engine.test_replaced_writers import column
from tests.data.engine.test_rewrites_in_a_gang import HELPERS

PROGRAMS = {
    "a gang's thread that is a step later": """
from concurrent.futures import ThreadPoolExecutor

def fit(gang):
    with ThreadPoolExecutor(1) as pool:
        for epoch in gang.epochs(1):
            done = pool.submit(lambda name=f"go {has_died()}": (wait(name), add(rows(1))))
            for batch in epoch.batches(1):
                gang.step == has_died() and (is_first(f"go {has_died()}"), done.result())
            die_once()

dl.train(fit, dl.range(3), workers=1, checkpoint_every=1000)
""",
    "a step that the clock chose": """
def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            gang.step == 2 - has_died() and add(rows(1))
        die_once()

dl.train(fit, dl.range(3), workers=1, checkpoint_every=1000)
""",
    "an actor's constructor": """
@dl.remote(max_restarts=1, max_retries=1)
class Writer:
    def __init__(self):
        add(rows(1))

    def work(self):
        die_once()

dl.get((writer := Writer.remote()).work.remote())
""",
    "the constructor of an actor that a lost task had built": """
@dl.remote
class Writer:
    def __init__(self):
        add(rows(1))

    def ready(self):
        pass

@dl.remote
def work():
    dl.get(Writer.remote().ready.remote())
    die_once()

dl.get(work.remote())
""",
    "through memory, in a task that raised": """
@dl.remote(retry_exceptions=True)
def work():
    add(rows(1), lambda _: dl.from_polars(pl.read_parquet(TABLE)))
    assert not is_first("raised")

dl.get(work.remote())
""",
}


@pytest.mark.parametrize("program", PROGRAMS.values(), ids=PROGRAMS)
def test_an_append_is_made_once_or_refused(shared_cluster, tmp_path, program):
    shared_cluster.run(f"{HELPERS}rows(0).write_parquet(TABLE){program}", tmp_path, check=False)
    assert column(tmp_path / "table", "value") == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first append is of no lost step")
def test_a_thread_of_set_up_does_not_repeat_an_append_from_before_the_checkpoint(shared_cluster, tmp_path):
    program = """
import contextlib
from concurrent.futures import ThreadPoolExecutor

def fit(gang):
    ThreadPoolExecutor(1).submit(lambda n=has_died(): (wait(f"go {n}"), add(rows(1)), is_first(f"done {n}")))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            is_first(f"go {has_died()}"), wait(f"done {has_died()}")
            while gang.step == 3 and not has_died():
                with contextlib.suppress(dl.ResumeError):
                    time.sleep(0.02), dl.load_checkpoint(HERE.name, running=True), die_once()

dl.train(fit, dl.range(4), workers=1, name=HERE.name, checkpoint_every=2, deterministic=False)
"""
    shared_cluster.run(f"{HELPERS}rows(0).write_parquet(TABLE){program}", tmp_path, check=False)
    assert column(tmp_path / "table", "value") == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows might stem from the table")
def test_a_task_that_has_checked_its_table_may_bring_other_rows(shared_cluster, tmp_path):
    program = """
@dl.remote(retry_exceptions=True)
def fetch():
    rows(int(is_first("fetched"))).write_parquet(TABLE, overwrite=True)
    assert pl.read_parquet(TABLE).item() == 0

dl.get(fetch.remote())
"""
    assert not shared_cluster.run(HELPERS + program, tmp_path, check=False).returncode
