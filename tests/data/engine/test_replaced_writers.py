"""A write happens once, though its task or program is replaced, or its cluster rebuilt."""

import os
import shutil
import signal

import polars as pl
import pytest

from tests.support.stored_calls import WITH_ITS_CALLS
from tests.support.waiting import wait_for

HEAD = (
    WITH_ITS_CALLS
    + """
import os, pathlib, signal, sys, time
import polars as pl
import drumline as dl
from drumline.data.write.destination import Destination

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
)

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

# The same, once its write has begun. No later write stops this one, so only the controller can.
REPLACED_IN_ITS_WRITE = """
import asyncio
from drumline.runtime.context import current_worker

@dl.remote
def export():
    from drumline.data.write import publish

    async def held(*arguments, stage=publish._stage, node=current_worker().node.id):
        staged = await stage(*arguments)
        (HERE / "node").write_text(node)
        await asyncio.to_thread(wait, "written")
        return staged

    publish._stage = held
    try:
        dl.from_polars(pl.select(version=1)).write_parquet(HERE / "out", overwrite=True)
    except dl.Error as error:
        (HERE / "error").write_text(str(error))
    (HERE / "ended").touch()

dl.from_polars(pl.select(version=2)).write_parquet(HERE / "out")
try:
    dl.get(export.remote())
except dl.WorkerCrashedError:
    (HERE / "written").touch()
wait("ended")
"""

KILLED_IN_A_REWRITE = """
def dies_after_one_part(destination, source, target, move=Destination.move):
    move(destination, source, target)
    if "part-" in target:
        die_once()

@dl.step(repeatable=True)
def double():
    with_its_calls(lambda: setattr(Destination, "move", dies_after_one_part))
    rows = dl.read_parquet(HERE / "t/*/*.parquet").with_columns(pl.col("fare") * 2)
    return dl.later(rows.write_parquet, HERE / "t", partition_by="day", overwrite=True)
"""


def submit(cluster, program, *arguments, options=(), check=True):
    path = cluster.write(HEAD + program, "job.py")
    return cluster.cli("submit", *options, path, "--", cluster.work, *arguments, check=check)


def column(folder, name):
    return sorted(pl.read_parquet(folder / "**/*.parquet")[name])


@pytest.mark.parametrize(
    ("source", "refusal"),
    [(REPLACED_TASK, "serves is over"), (REPLACED_IN_ITS_WRITE, "declared dead")],
    ids=["before its write", "in its write"],
)
def test_a_task_whose_node_was_declared_dead_cannot_commit(cluster, source, refusal):
    program = cluster.start(HEAD + source, cluster.work)
    node = wait_for(lambda: (path := cluster.work / "node").exists() and path.read_text(), "the task")
    cluster.hide_from_leader(node)
    os.kill(cluster.pid(node), signal.SIGSTOP)
    try:
        program.wait()
    finally:
        cluster.resume(node)
    assert refusal in (cluster.work / "error").read_text()
    assert column(cluster.work / "out", "version") == [2]


def test_a_rewrite_that_is_killed_in_its_commit_happens_once(shared_cluster):
    rows = pl.select(id=pl.int_range(400), fare=1).with_columns(day=pl.col("id") % 40)
    rows.write_parquet(shared_cluster.work / "t", partition_by="day")
    submit(shared_cluster, KILLED_IN_A_REWRITE)
    (shared_cluster.work / "died").unlink()
    assert column(shared_cluster.work / "t", "fare") == [2] * 400


def test_a_restarted_write_without_overwrite_deletes_nobody_elses_file(shared_cluster):
    program = """
def add_summary(frame):
    if (HERE / "died").exists() and is_first("added"):
        frame.write_parquet(HERE / "plain/summary/a.parquet", mkdir=True)
    return frame

@dl.step(repeatable=True)
def write():
    with_its_calls(lambda: setattr(Destination, "write_first", lambda *_: die_once()))
    rows = dl.range(5).map_batches(add_summary, schema={"id": pl.Int64})
    return dl.later(rows.write_parquet, HERE / "plain")
"""
    assert "has changed since this write began" in submit(shared_cluster, program, check=False).output
    (shared_cluster.work / "died").unlink()
    assert (shared_cluster.work / "plain/summary/a.parquet").exists()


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
