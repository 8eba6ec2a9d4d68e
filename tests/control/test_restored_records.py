"""A lone controller that is put back from a backup waits for an operator's word."""

import asyncio
import os
import shutil
import sqlite3

import pytest

from drumline.control.records import open_records
from drumline.control.records.interface import RESTORED_KEY

TRAIN = """
    import sys
    import numpy as np
    import drumline as dl

    def fit(gang):
        weights = np.zeros(1)
        gang.track(weights=weights)
        for epoch in gang.epochs(int(sys.argv[1])):
            for batch in epoch.batches(5):
                weights += gang.all_reduce(np.ones(1))
        return gang._state.start.step

    print(dl.train(fit, dl.range(100), workers=2, name="m", resume=sys.argv[1] != "1").values[0])
"""


def serve(folder, changes):
    """Be a controller for one write, and return the records that it began with."""

    async def scenario():
        records = await open_records("c0", folder, [], "127.0.0.1", "token")
        term = await records.campaign()
        stored = await term.load()
        await term.write(changes)
        await records.close()
        return stored

    return asyncio.run(scenario())


def whole_folder(backup, folder):
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def over_the_old_files(backup, folder):
    shutil.copytree(backup, folder, dirs_exist_ok=True, copy_function=shutil.copyfile)


def the_database_alone(backup, folder):
    shutil.copyfile(backup / "records.sqlite", folder / "records.sqlite")


def the_database_into_an_empty_folder(backup, folder):
    shutil.rmtree(folder)
    folder.mkdir()
    the_database_alone(backup, folder)


def the_files_that_differ_with_their_times(backup, folder):
    for name in "records.sqlite", "revision":
        os.utime(backup / name, (0, (backup / name).stat().st_mtime - 60))  # As of a minute ago.
        shutil.copy2(backup / name, folder / name)


@pytest.mark.parametrize(
    "restore",
    [
        whole_folder,
        over_the_old_files,
        the_database_alone,
        the_database_into_an_empty_folder,
        the_files_that_differ_with_their_times,
    ],
)
def test_a_restore_is_noticed_and_remembered_until_it_is_confirmed(tmp_path, restore):
    folder, backup = tmp_path / "controller", tmp_path / "backup"
    serve(folder, {"step": b"1"})
    shutil.copytree(folder, backup)
    assert serve(folder, {"step": b"2"}) == {"step": b"1"}
    restore(backup, folder)
    assert RESTORED_KEY in serve(folder, {})
    assert RESTORED_KEY in serve(folder, {RESTORED_KEY: None})
    assert serve(folder, {}) == {"step": b"1"}


def test_a_moved_folder_and_one_from_before_seals_need_no_confirmation(tmp_path):
    serve(tmp_path / "here", {"step": b"1"})
    moved = (tmp_path / "here").rename(tmp_path / "there")
    assert serve(moved, {}) == {"step": b"1"}
    database = sqlite3.connect(moved / "records.sqlite")
    database.execute("DROP TABLE seal")
    database.close()
    the_database_into_an_empty_folder(moved, copy := shutil.copytree(moved, tmp_path / "copy"))
    assert serve(copy, {}) == {"step": b"1"}


def test_it_resumes_nothing_while_nodes_that_it_never_knew_may_hold_a_newer_step(make_cluster):
    cluster = make_cluster(nodes=2)
    cluster.run(TRAIN, 1)
    backup = cluster.copy_disk("c0")
    cluster.up(nodes=4)
    cluster.wait_for_status(lambda status: len(status["gangs"][0]["saved_on"]) > 2)
    cluster.kill("n0", "n1")
    for id in "n0", "n1":
        cluster.wait_for_node(id, "dead")
    # Steps that these two nodes acknowledge cannot be known to any other.
    cluster.run(TRAIN, 5)
    cluster.down()
    cluster.roll_back("c0", backup)
    (cluster.dir / "cluster.json").write_text(
        (cluster.dir / "cluster.json").read_text().replace('"nodes": 4', '"nodes": 2')
    )
    cluster.up()
    refused = cluster.run(TRAIN, 6, check=False)
    assert refused.returncode == 1 and "drumline confirm-records" in refused.stderr

    assert "goes on" in cluster.cli("confirm-records").stdout
    assert cluster.run(TRAIN, 6).stdout == "10\n"
    cluster.down()
    assert "need no confirmation" in cluster.up().cli("confirm-records").stdout
