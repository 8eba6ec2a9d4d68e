"""A task that runs again does not apply its `write_parquet` twice, or undo a later one."""

import shutil

import polars as pl
import pytest

from tests.data.engine.test_replaced_writers import HEAD, column, submit

STEPS = """
def double(source="fares", target="fares"):
    rows = dl.read_parquet(HERE / source).with_columns(pl.col("fare") * 2)
    rows.write_parquet(HERE / target, overwrite=True)

def compact():
    rows = dl.read_parquet(HERE / "fares").unique()
    rows.sort("fare").write_parquet(HERE / "fares", overwrite=True)

def in_a_task(fn):
    dl.get(dl.remote(fn).remote())

def double_materialized():
    rows = dl.read_parquet(HERE / "fares").with_columns(pl.col("fare") * 2).materialize()
    rows.write_parquet(HERE / "fares", overwrite=True)

def copy_back():
    dl.read_parquet(HERE / "next").write_parquet(HERE / "fares", overwrite=True)

def produce():
    [each.unlink() for each in (HERE / "fares").iterdir()]
    pl.select(fare=1).write_parquet(HERE / "fares/new.parquet")

def append(is_kept):
    old = dl.read_parquet(HERE / "fares").filter(is_kept)
    dl.concat([old, dl.from_polars(pl.select(fare=99))]).write_parquet(HERE / "fares", overwrite=True)

def trim():
    rows = dl.read_parquet(HERE / "fares")
    rows.filter(pl.col("fare") < 9).write_parquet(HERE / "fares", overwrite=True)  # It may be a quantile.

def export(fare):
    dl.from_polars(pl.select(fare=fare)).write_parquet(HERE / "out", overwrite=True)

def in_a_gang(fn):
    dl.train(lambda gang: fn(), workers=1)

def double_in_memory():
    rows = pl.read_parquet(HERE / "fares/*.parquet") * 2
    dl.from_polars(rows).write_parquet(HERE / "fares", overwrite=True)

def double_with_polars():
    (dl.read_parquet(HERE / "fares").collect() * 2).write_parquet(HERE / "fares/first.parquet")
"""
UNSEEN = pytest.mark.xfail(strict=True, reason="another library leaves no receipt")

LOST_WITH_THE_GANG = """
import threading
if not (HERE / "died").exists():
    threading.Thread(target=lambda: (wait("died"), os.kill(os.getpid(), signal.SIGKILL)), daemon=True).start()
"""

GANG = """
def fit(gang):
    {}
    for epoch in gang.epochs(3):
        {}
        if epoch.index == 1:
            die_once()

dl.train(fit, workers=1)
"""

REBUILT = """
import numpy as np
from drumline.runtime.context import current_worker

@dl.remote
def export(version):
    dl.from_polars(pl.select(fare=version)).write_parquet(HERE / "out", overwrite=True)
    double("out", "out")
    with open(HERE / f"nodes-{version}", "a") as file:
        print(current_worker().node.id, file=file)
    return np.ones(1_000_000)

dl.wait([first := export.remote(1)])
dl.get(export.remote(2))
print("written")
wait("lost")
assert dl.get(first).sum() == 1_000_000
"""


def run(cluster, folder, body, options=""):
    (folder / "fares").mkdir()
    pl.select(fare=1).write_parquet(folder / "fares/first.parquet")
    task = f"def task():\n    {body}\ndl.get(dl.remote(task).options({options}).remote())"
    return cluster.run(HEAD + STEPS + task, folder, check=False)


@pytest.mark.parametrize(
    "steps, fare",
    [
        ("double()", 2),
        ("double_materialized()", 2),
        ("trim()", 1),
        ("compact(); double(); compact()", 2),
        ("dl.get(dl.remote(double).remote())", 2),
        ("double('fares', 'other'); double('other', 'fares')", 4),
    ],
)
def test_a_rewrite_is_not_applied_to_its_own_result(shared_cluster, tmp_path, steps, fare):
    program = run(shared_cluster, tmp_path, f"{steps}; die_once()", "retry_exceptions=True")
    assert column(tmp_path / "fares", "fare") == [fare]
    assert not program.returncode, program.output


@pytest.mark.parametrize(
    "steps, fare",
    [
        ("compact(); die_once(); double('fares', 'out')", 2),
        ("export(1); export(2); die_once()", 2),
        ("die_once(); double(); double('fares', 'out')", 4),
        ("double('fares', 'out'); double('out', 'out'); die_once()", 4),
        ("is_first('made') and double('fares', 'middle'); double('middle', 'out'); die_once()", 4),
        ("dl.get(dl.remote(double).remote()); dl.get(dl.remote(double).remote('fares', 'out'))", 4),
        ("dl.read_parquet(HERE / 'fares').write_parquet(HERE / 'out'); die_once()", 1),
    ],
)
def test_writes_that_can_be_repeated_are(shared_cluster, tmp_path, steps, fare):
    program = run(shared_cluster, tmp_path, steps)
    assert not program.returncode, program.output
    assert column(tmp_path / "out", "fare") == [fare]


def test_a_change_through_memory_is_refused_since_it_looks_like_new_input(shared_cluster, tmp_path):
    program = run(shared_cluster, tmp_path, "double_in_memory(); die_once()", "retry_exceptions=True")
    assert column(tmp_path / "fares", "fare") == [2]
    assert "Nothing was written" in program.output


def test_the_same_rows_in_another_order_are_written_again(shared_cluster, tmp_path):
    steps = (
        "rows = pl.DataFrame({'fare': [1, 2]}).sort('fare', descending=is_first('ran')); "
        "dl.from_polars(rows).write_parquet(HERE / 'out', overwrite=True); die_once()"
    )
    assert not run(shared_cluster, tmp_path, steps).returncode


def test_a_retry_after_an_exception_may_write_new_rows(shared_cluster, tmp_path):
    steps = (
        "fare = 5 if is_first('ran') else 6; "
        "dl.from_polars(pl.select(fare=fare)).write_parquet(HERE / 'out', overwrite=True); assert fare == 6"
    )
    assert not run(shared_cluster, tmp_path, steps, "retry_exceptions=True").returncode
    assert column(tmp_path / "out", "fare") == [6]


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_task_whose_result_was_lost_writes_only_to_an_empty_folder(cluster, is_emptied):
    program = cluster.start(HEAD + STEPS + REBUILT, cluster.work).wait_for_output("written")
    [node] = (cluster.work / "nodes-1").read_text().split()
    if is_emptied:
        shutil.rmtree(cluster.work / "out")
    cluster.kill(node)
    cluster.wait_for_node(node, "dead")
    (cluster.work / "lost").touch()
    program.wait()
    assert len((cluster.work / "nodes-1").read_text().split()) == 2
    assert column(cluster.work / "out", "fare") == [2 if is_emptied else 4]


@pytest.mark.parametrize(
    "steps, is_refused, fare",
    [
        ("in_a_task(double); die_once()", False, 2),
        ("in_a_task(compact); in_a_task(double); in_a_task(compact); die_once()", False, 2),
        ("dl.once('a', lambda: (in_a_task(double), die_once()))", False, 2),
        ("in_a_task(double_in_memory); die_once()", True, 2),
        pytest.param("in_a_task(double_with_polars); die_once()", False, 2, marks=UNSEEN),
        ("in_a_gang(lambda: (double_in_memory(), is_first('died') and wait('never')))", True, 2),
        (
            "ref = dl.remote(double).remote(); dl.once('a', lambda: dl.get(ref)); dl.get(ref); die_once()",
            False,
            2,
        ),
        (
            "dl.once('a', lambda: in_a_gang(double)); die_once(); dl.once('b', lambda: in_a_gang(double))",
            False,
            4,
        ),
        (
            "in_a_task(lambda: (double('fares', 'next'), double('next', 'fares'))); die_once()",
            False,
            4,
        ),
        (
            "dl.train(lambda gang: (in_a_task(double), die_once()), workers=1)",
            False,
            2,
        ),
        (
            "in_a_task(compact); double(); die_once()",
            False,
            2,
        ),
        ("in_a_task(double); compact(); die_once()", False, 2),
        ("in_a_task(double); double(); die_once()", True, 2),
        ("in_a_task(lambda: double('fares', 'next')); in_a_task(copy_back); die_once()", False, 2),
        ("produce(); in_a_task(compact); double(); die_once()", False, 2),
        ("in_a_task(compact); die_once(); in_a_task(double)", False, 2),
        ("in_a_task(double); in_a_task(double)", True, 2),
        (
            "dl.once('a', lambda: in_a_task(double)); die_once(); dl.once('b', lambda: in_a_task(double))",
            False,
            4,
        ),
    ],
)
def test_a_restarted_programs_task_does_not_repeat_its_rewrite(
    shared_cluster, tmp_path, steps, is_refused, fare
):
    (tmp_path / "fares").mkdir()
    pl.select(fare=1).write_parquet(tmp_path / "fares/first.parquet")
    steps = LOST_WITH_THE_GANG * ("never" in steps) + steps
    job = submit(shared_cluster, f"HERE = pathlib.Path('{tmp_path}')" + STEPS + steps, check=not is_refused)
    assert column(tmp_path / "fares", "fare") == [fare]
    assert ("dl.once" in job.output) == is_refused


@pytest.mark.parametrize(
    "set_up, each_epoch, fare",
    [
        ("double()", "pass", 2),
        ("pass", "epoch.index == 1 and double()", 2),
        ("compact()", "epoch.index == 1 and in_a_task(double)", 2),
        ("pass", "epoch.index == 1 and append(pl.col('fare') < 2)", 1),
        ("pass", "double('fares', f'all/e={epoch.index}'); double('all', 'out')", 1),
        ("pass", "epoch.index == 1 and append(pl.col('fare') > 0)", 1),
        ("produce(); double()", "pass", 2),
        ("pass", "export(epoch.index + 0.5); double('fares', 'next')", 1),
    ],
)
def test_a_restarted_gang_does_not_repeat_its_rewrite(shared_cluster, tmp_path, set_up, each_epoch, fare):
    (tmp_path / "fares").mkdir()
    pl.select(fare=1).write_parquet(tmp_path / "fares/first.parquet")
    shared_cluster.run(HEAD + STEPS + GANG.format(set_up, each_epoch), tmp_path)
    assert column(tmp_path / "fares", "fare") == [fare] + [99] * ("append" in each_epoch)


def test_nor_does_it_repeat_it_in_another_epoch(shared_cluster, tmp_path):
    pl.select(fare=1).write_parquet(tmp_path / "fares/first.parquet", mkdir=True)
    gang = GANG.format("compact()", "epoch.index == 1 + (HERE / 'died').exists() and double()")
    job = shared_cluster.run(HEAD + STEPS + gang, tmp_path, check=False)
    assert "Nothing was written" in job.output and column(tmp_path / "fares", "fare") == [2]


def test_a_restarted_gang_does_not_replace_its_rows_from_memory_by_others(shared_cluster, tmp_path):
    job = shared_cluster.run(HEAD + STEPS + GANG.format("pass", "export(time.time())"), tmp_path, check=False)
    assert job.returncode and "because of its rows from memory. Nothing was written" in job.output
