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
