"""A worker that runs again does not make its append a second time."""

import pytest

from tests.data.engine.test_replaced_writers import HEAD, column

HELPERS = f"""{HEAD}
TABLE = HERE / "table"

def rows(*values):
    return dl.from_polars(pl.DataFrame(dict(value=values)))

def add(new, change=lambda old: old):
    dl.concat([change(dl.read_parquet(TABLE)), new]).write_parquet(TABLE, overwrite=True)

rows(0).write_parquet(TABLE)
"""
PROGRAMS = {
    "a task that is lost": "dl.get(dl.remote(lambda: (add(rows(1)), die_once())).remote())",
    "a task's task": """
append = dl.remote(lambda: add(rows(1)))
dl.get(dl.remote(lambda: (dl.get(append.remote()), die_once())).remote())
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
    shared_cluster.run(f"{HELPERS}{program}", tmp_path, check=False)
    assert column(tmp_path / "table", "value") == [0, 1]


IN_A_GANG = """
from concurrent.futures import ThreadPoolExecutor

def fit(gang):
    for epoch in gang.epochs(4):
        at = epoch.index
        {}
        if at == 2:
            die_once()

dl.train(fit, workers=1, checkpoint_every=1000, unchecked=[HERE / "died"])
"""


@pytest.mark.parametrize(
    "append",
    [
        "add(rows(at))",
        "add(rows(at), lambda _: dl.from_polars(pl.read_parquet(TABLE)))",
        "ThreadPoolExecutor(1).submit(add, rows(at)).result()",
        "dl.get(dl.remote(lambda at: add(rows(at))).remote(at))",
    ],
)
def test_a_gangs_append_is_refused_before_any_harm(shared_cluster, tmp_path, append):
    ended = shared_cluster.run(HELPERS + IN_A_GANG.format(append), tmp_path, check=False)
    assert ended.returncode and "new folder" in ended.output
    assert column(tmp_path / "table", "value") == [0]


@pytest.mark.parametrize(
    "before",
    [
        "pass",
        "Destination.move = lambda *given, move=MOVE: (move(*given), 'part-' in given[-1] and die_once())[0]",
    ],
    ids=["lost between writes", "lost in a commit"],
)
def test_a_restarted_gang_writes_each_new_folder_once(shared_cluster, tmp_path, before):
    write = f"{before}; rows(at).write_parquet(HERE / f'epochs/{{at}}')"
    shared_cluster.run(f"{HELPERS}MOVE = Destination.move{IN_A_GANG.format(write)}", tmp_path)
    assert (tmp_path / "died").exists()
    assert column(tmp_path / "epochs", "value") == [0, 1, 2, 3]


LOST_RESULT = """
import numpy as np
from drumline.runtime.context import current_worker

@dl.remote
def append():
    add(rows(1))
    (HERE / "node").write_text(current_worker().node.id)
    return np.ones(1_000_000)

dl.wait([result := append.remote()])
print("written", flush=True)
wait("lost")
dl.get(result, timeout=60)
"""


def test_a_task_whose_result_was_lost_does_not_append_again(cluster):
    program = cluster.start(HELPERS + LOST_RESULT, cluster.work).wait_for_output("written")
    cluster.kill(node := (cluster.work / "node").read_text())
    cluster.wait_for_node(node, "dead")
    (cluster.work / "lost").touch()
    assert "TimeoutError" not in program.wait(check=False).output
    assert column(cluster.work / "table", "value") == [0, 1]
