"""A write happens once, though its task or program is replaced, or its cluster rebuilt."""

import os
import shutil
import signal

import polars as pl
import pytest

from tests.support.waiting import wait_for

HEAD = """
import os, pathlib, signal, sys, time
import polars as pl
import drumline as dl
from drumline.data.io.destination import Destination

HERE = pathlib.Path(sys.argv[1])

def is_first(name):
    was_there = (HERE / name).exists()
    (HERE / name).touch()
    return not was_there

def die_once():
    if is_first("died"):
        os.kill(os.getpid(), signal.SIGKILL)

def wait(name):
    while not (HERE / name).exists():
        time.sleep(0.02)

dl.connect()
"""

# The task's node alone is paused, and the task goes on once its successor has written.
REPLACED_TASK = """
from drumline.runtime.context import current_worker

@dl.remote
def export(version):
    rows = dl.from_polars(pl.select(version=version))
    rows.count()
    if is_first("ran"):
        (HERE / "node").write_text(current_worker().node.id)
        wait("written")
        try:
            rows.write_parquet(HERE / "out", overwrite=True)
        except dl.Error as error:
            (HERE / "error").write_text(str(error))
        (HERE / "ended").touch()
    else:
        rows.write_parquet(HERE / "out", overwrite=True)

dl.get(export.remote(1))
dl.get(export.remote(2))
(HERE / "written").touch()
wait("ended")
"""

KILLED_IN_A_REWRITE = """
move = Destination.move

def dies_after_one_part(destination, source, target):
    move(destination, source, target)
    if "part-" in target:
        die_once()

def double():
    rows = dl.read_parquet(HERE / "t/*/*.parquet").with_columns(pl.col("fare") * 2)
    rows.write_parquet(HERE / "t", partition_by="day", overwrite=True)

Destination.move = dies_after_one_part
dl.once("double", double)
"""


def submit(cluster, program, *arguments, options=(), check=True):
    path = cluster.write(HEAD + program, "job.py")
    return cluster.cli("submit", *options, path, "--", cluster.work, *arguments, check=check)


def column(folder, name):
    return sorted(pl.read_parquet(folder / "**/*.parquet")[name])


def test_a_task_whose_node_was_declared_dead_cannot_commit(cluster):
    program = cluster.start(HEAD + REPLACED_TASK, cluster.work)
    node = wait_for(lambda: (path := cluster.work / "node").exists() and path.read_text(), "the task")
    cluster.hide_from_leader(node)
    os.kill(cluster.pid(node), signal.SIGSTOP)
    try:
        program.wait()
    finally:
        cluster.resume(node)
    assert "declared dead" in (cluster.work / "error").read_text()
    assert column(cluster.work / "out", "version") == [2]


def test_a_rewrite_that_is_killed_in_its_commit_happens_once(shared_cluster):
    rows = pl.select(id=pl.int_range(400), fare=1).with_columns(day=pl.col("id") % 40)
    rows.write_parquet(shared_cluster.work / "t", partition_by="day")
    submit(shared_cluster, KILLED_IN_A_REWRITE)
    (shared_cluster.work / "died").unlink()
    assert column(shared_cluster.work / "t", "fare") == [2] * 400


def test_a_restarted_write_without_overwrite_deletes_nobody_elses_file(shared_cluster):
    program = """
commit = Destination.write_first
def others_write_meanwhile(*arguments):
    die_once()
    return commit(*arguments)
def add_summary(frame):
    if (HERE / "died").exists() and is_first("added"):
        (HERE / "plain/summary").mkdir()
        frame.write_parquet(HERE / "plain/summary/a.parquet")
    return frame
Destination.write_first = others_write_meanwhile
dl.range(5).map_batches(add_summary, schema={"id": pl.Int64}).write_parquet(HERE / "plain")
"""
    assert "has changed since this write began" in submit(shared_cluster, program, check=False).output
    (shared_cluster.work / "died").unlink()
    assert (shared_cluster.work / "plain/summary/a.parquet").exists()


@pytest.mark.parametrize("is_fed_back", [True, False])
def test_rows_in_memory_are_not_written_over_their_own_result(shared_cluster, is_fed_back):
    (folder := shared_cluster.work / f"prices-{is_fed_back}").mkdir()
    pl.select(price=1).write_parquet(folder / "first.parquet")
    program = f"""
prices = pl.read_parquet("{folder}/*.parquet") if {is_fed_back} else pl.select(price=1)
dl.from_polars(prices).with_columns(pl.col("price") * 100).write_parquet("{folder}", overwrite=True)
die_once()
"""
    job = submit(shared_cluster, program, check=not is_fed_back)
    (shared_cluster.work / "died").unlink()
    assert ("brings other files or rows" in job.output) == is_fed_back
    assert column(folder, "price") == [100]


@pytest.mark.parametrize("rows", ["rows", "dl.range(1).select(day=pl.col('id')).join(rows, on='day')"])
def test_a_shuffle_in_place_is_not_made_twice(shared_cluster, tmp_path, rows):
    pl.DataFrame({"day": [0, 0, 0], "id": [1, 2, 3]}).write_parquet(tmp_path / "first.parquet")
    program = f"""
HERE = pathlib.Path("{tmp_path}")
rows = dl.from_polars(pl.read_parquet(HERE / "*.parquet")[[1, 2, 0]])
{rows}.write_parquet(HERE, overwrite=True)
die_once()
"""
    submit(shared_cluster, program, check=False)
    assert (tmp_path / "died").exists()
    assert pl.read_parquet(tmp_path / "*.parquet")["id"].to_list() == [2, 3, 1]


@pytest.mark.parametrize(
    "rows",
    [
        "dl.range(3).join(prices, left_on='id', right_on='price').select(price='id')",
        "dl.range(3).join(prices.with_columns(id='price'), on='id', how='semi').select(price='id')",
        "prices",
        "dl.range(3).join(prices.select(id='price'), on='id').select(price='id')",
    ],
)
def test_the_same_rows_in_another_order_are_written_again(shared_cluster, tmp_path, rows):
    program = f"""
prices = pl.DataFrame({{"price": [1, 2]}}).sort("price", descending=not is_first("{tmp_path}/ran"))
prices = dl.from_polars(prices)
{rows}.write_parquet("{tmp_path}/out", overwrite=True)
assert not is_first("{tmp_path}/failed")
"""
    options = [f"--key={tmp_path.name}"]
    assert submit(shared_cluster, program, options=options, check=False).returncode
    submit(shared_cluster, program, options=options)
    assert column(tmp_path / "out", "price") == [1, 2]


def test_a_retry_writes_again_if_some_files_have_gone(shared_cluster):
    program = """
dl.range(30).with_columns(day=pl.col("id") % 3).write_parquet(HERE / "days", partition_by="day")
assert not is_first("failed")
"""
    assert submit(shared_cluster, program, options=["--key=k"], check=False).returncode
    shutil.rmtree(shared_cluster.work / "days/day=1")
    submit(shared_cluster, program, options=["--key=k"])
    assert column(shared_cluster.work / "days", "id") == list(range(30))


def test_a_rebuilt_cluster_does_not_take_old_files_for_its_own(cluster):
    program = 'dl.from_polars(pl.select(night=int(sys.argv[2]))).write_parquet(HERE / "out")'
    submit(cluster, program, 1)
    cluster.down()
    for disks in "controllers", "nodes":
        shutil.rmtree(cluster.dir / disks)
    assert "already has files" in submit(cluster.up(), program, 2, check=False).output
    assert column(cluster.work / "out", "night") == [1]


def test_output_is_never_put_in_a_folder_that_goes_with_the_job(shared_cluster):
    program = """
os.chdir(os.path.dirname(__file__))  # Where it runs if its node lacks the submitter's folder.
dl.range(3).write_parquet("features")
"""
    assert "is deleted when the job ends" in submit(shared_cluster, program, check=False).output


SCORES_EACH_DAY = """
import numpy as np

def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(1):
        w += 1

def score(rows):
    return rows.with_columns(score=dl.load_checkpoint("daily").state["w"][0])

metrics = []
for day in range(2):
    dl.train(fit, dl.range(day + 1), workers=1, name="daily", init_from="daily" if day else None)
    dl.range(1).map_batches(score).write_parquet(HERE / "scores", overwrite=True)
    metrics.append(dl.read_parquet(HERE / "scores").collect()["score"].item())
die_once()
print(metrics)
"""


def test_a_restarted_round_does_not_read_a_later_rounds_scores(cluster):
    assert "[1.0, 2.0]" in submit(cluster, SCORES_EACH_DAY).output
