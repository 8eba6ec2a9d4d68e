"""`write_parquet` gives each row once, or a folder that readers refuse, whatever is killed."""

import asyncio
import threading

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.pinning import pin
from drumline.data.planner.query import run_query
from drumline.data.write import publish
from drumline.data.write.destination import Destination
from drumline.data.write.output_folder import Folder
from tests.data import paused_writer
from tests.support.stored_calls import WITH_ITS_CALLS
from tests.support.waiting import wait_for

SLOW_WRITE = """
import pathlib, sys, time
import polars as pl
import drumline as dl

HERE = pathlib.Path(sys.argv[1])

def held_back(frame):
    yield frame.head(5)
    while frame["id"].min() > 3 and not (HERE / "go").exists():
        time.sleep(0.02)
    yield frame.slice(5)

dl.connect()
dl.range(6000, 9).repartition(24, by="id").map_batches(held_back).write_parquet(HERE / "out")
"""

KILLED_WHILE_PUBLISHING = (
    WITH_ITS_CALLS
    + """
import os, pathlib, signal, sys
import polars as pl
import drumline as dl
from drumline.data.write.destination import Destination

HERE = pathlib.Path(sys.argv[1])

def dies_once_new_files_are_in(destination, path, sync=Destination.sync):
    if len(list((HERE / "out").glob("part-*"))) > 1 and not (HERE / "died").exists():
        (HERE / "died").touch()
        os.killpg(0, signal.SIGKILL) if "--machine" in sys.argv else os._exit(9)
    sync(destination, path)

def write():
    plant = lambda: setattr(Destination, "sync", dies_once_new_files_are_in)
    plant(), with_its_calls(plant)
    rows, folder = dl.range(100, 4), HERE / "out"
    if "--machine" in sys.argv:
        return dl.later(rows.write_parquet, folder, overwrite=True)
    rows.write_parquet(folder, overwrite=True)

dl.step(write, repeatable=True) if "--machine" in sys.argv else write()
"""
)


def ids_in(folder):
    assert all(path.name.startswith(("part-", ".drumline-receipt-")) for path in folder.iterdir())
    return sorted(pl.read_parquet(folder)["id"])


def write_old_rows(cluster):
    (cluster.work / "out").mkdir()
    pl.DataFrame({"id": [-1]}).write_parquet(cluster.work / "out" / "part-old.parquet")


def test_machines_are_lost_with_files_half_written(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    program = cluster.start(SLOW_WRITE, cluster.work)
    wait_for(lambda: len(list(cluster.work.glob("out/.*/*.staged"))) >= 4, "some staged files")
    cluster.wipe("n1", "n2")
    (cluster.work / "go").touch()
    program.wait()
    assert ids_in(cluster.work / "out") == list(range(6000))


def test_a_folder_left_half_replaced_is_never_read_as_it_is(cluster):
    write_old_rows(cluster)
    cluster.run(KILLED_WHILE_PUBLISHING, cluster.work, check=False)
    with pytest.raises(pl.exceptions.PolarsError):
        pl.read_parquet(cluster.work / "out" / "*.parquet")
    dl.read_parquet(cluster.work / "out")  # It completes the write.
    assert ids_in(cluster.work / "out") == list(range(100))


def test_a_submitted_program_finishes_the_write_on_another_machine(cluster):
    write_old_rows(cluster)
    cluster.cli("submit", cluster.write(KILLED_WHILE_PUBLISHING), "--", cluster.work, "--machine")
    assert (cluster.work / "died").exists()
    assert ids_in(cluster.work / "out") == list(range(100))


@pytest.mark.parametrize("before", paused_writer.OPERATIONS)
def test_a_paused_driver_wakes_after_its_successor_has_finished(make_cluster, before):
    cluster = make_cluster(nodes=3, slots=1)
    write_old_rows(cluster)
    paused_writer.run(cluster, cluster.work / "out", before)
    assert ids_in(cluster.work / "out") == paused_writer.IDS


@pytest.mark.usefixtures("connected")
def test_a_write_that_is_cancelled_within_a_step_leaves_no_staging_folder(tmp_path, monkeypatch):
    session, tasks, removed, made = dl.connect(), [], threading.Event(), threading.Event()
    make_folder, delete_folder = Destination.make_folder, Destination.delete_folder

    def make_late(*arguments):
        session.thread.loop.call_soon_threadsafe(tasks[0].cancel)
        removed.wait(0.5)  # Ends early only if the cleanup overtakes this step.
        make_folder(*arguments)
        made.set()

    async def write(query):
        tasks.append(asyncio.current_task())
        await publish.write_parquet(query, Folder(str(tmp_path), {}), publish.WriteId("tag", 0), False)

    monkeypatch.setattr(Destination, "make_folder", make_late)
    monkeypatch.setattr(Destination, "delete_folder", lambda *given: [delete_folder(*given), removed.set()])
    with pytest.raises(asyncio.CancelledError):
        run_query(session, pin(dl.range(3).plan), write)
    assert made.wait(60)
    assert list(tmp_path.iterdir()) == []
