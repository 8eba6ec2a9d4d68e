"""Kept rows outlast nodes and restarts, or their reader fails."""

import contextlib
import os
import shutil

from tests.support.disks import Disks
from tests.support.waiting import wait_for

KEEPS = """
    import polars as pl
    import drumline as dl

    dl.range(500_000, blocks=8).with_columns(x=pl.col("id").hash(1)).keep("rows", days=1)
"""
READS = """
    import drumline as dl

    assert dl.kept("rows").collect()["id"].to_list() == list(range(500_000))
"""
TRAINS = """
    import numpy as np
    import drumline as dl

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10_000):
                total += gang.all_reduce(np.array([float(batch["id"].sum())]))
        assert total[0] == sum(range(500_000))

    dl.train(fit, dl.kept("rows"), workers=2)
"""
KEEPS_AND_PAUSES = (
    """
    import asyncio, os
    from drumline.data.kept import writing

    async def store_and_pause(*arguments, store=writing.store_artifact):
        holders = await store(*arguments)
        open(f"stored-{holders[0]}", "w").close()
        while not os.path.exists("go"):
            await asyncio.sleep(0.05)
        return holders

    writing.store_artifact, writing.VOLUME_BYTES = store_and_pause, 1
"""
    + KEEPS
)
READS_LATER = """
    import os, time
    import drumline as dl

    rows = dl.kept("rows")
    open("opened", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    assert rows.collect()["id"].to_list() == list(range(500_000))
"""


def nodes_of(cluster):
    return sorted(path.name for path in cluster.dir.glob("nodes/*") if path.is_dir())


def wait_for_copies(cluster, count):
    wait_for(lambda: cluster.json("datasets", "list")[0]["copies"] == count, f"{count} copies")


def test_rows_outlast_a_restart_and_two_disks_and_go_from_a_node_that_was_away(cluster):
    cluster.run(KEEPS)
    wait_for_copies(cluster, 3)
    first, second, third = nodes_of(cluster)
    cluster.down()
    cluster.wipe(first, second)
    cluster.up().cli("submit", cluster.write(TRAINS))
    wait_for_copies(cluster, 3)
    cluster.kill(third)
    cluster.cli("datasets", "delete", "rows")
    wait_for(lambda: not cluster.json("datasets", "list"), "the record to go")
    cluster.up()
    wait_for(lambda: not list(cluster.dir.glob("nodes/*/vault/*.part")), "the copies to go")


def test_a_reader_follows_copies_that_have_moved(make_cluster):
    cluster = make_cluster(nodes=5, slots=1)
    cluster.run(KEEPS)
    wait_for_copies(cluster, 3)
    part = next(cluster.dir.glob("nodes/*/vault/*.part")).name
    reader = cluster.start(READS_LATER)
    wait_for((cluster.work / "opened").exists, "the reader")
    holders = [path.parents[1].name for path in cluster.dir.glob(f"nodes/*/vault/{part}")]
    for node in holders[:3]:
        wait_for_copies(cluster, 3)
        cluster.kill(node)
        cluster.wait_for_node(node, "dead")
    (cluster.work / "go").touch()
    reader.wait(180, True)


def test_a_reader_fails_if_every_copy_is_damaged(cluster):
    cluster.cli("submit", cluster.write(KEEPS))
    wait_for_copies(cluster, 3)
    for path in cluster.dir.glob("nodes/*/vault/*.part"):
        path.write_bytes(path.read_bytes()[::-1])
    assert "rows of the kept dataset 'rows' are lost" in cluster.run(READS, check=False).stderr


def first_holder(cluster):
    wait_for(lambda: list(cluster.work.glob("stored-*")), "a volume to be stored")
    return next(cluster.work.glob("stored-*")).name.removeprefix("stored-")


def test_keeping_outlasts_a_holder_and_the_controller(cluster):
    writer = cluster.start(KEEPS_AND_PAUSES)
    cluster.kill(victim := first_holder(cluster), cluster.leader())
    cluster.wipe(victim)
    cluster.up()
    (cluster.work / "go").touch()
    writer.wait(180, True)
    cluster.run(READS)


def test_a_writer_that_dies_leaves_no_name(cluster):
    writer = cluster.start(KEEPS_AND_PAUSES.replace("return holders", "os._exit(1)"))
    first_holder(cluster)
    (cluster.work / "go").touch()
    writer.wait(180, False)
    assert cluster.json("datasets", "list") == []
    wait_for(lambda: not list(cluster.dir.glob("nodes/*/vault/*.bundle")), "the copies to go", timeout=180)


def test_a_later_attempt_reads_what_was_deleted_meanwhile(cluster):
    program = """
        import os, subprocess, sys
        import drumline as dl

        is_first = not os.path.exists("died")
        rows = dl.range(10 if is_first else 99).keep("rows", days=1)
        if is_first:
            command = [sys.executable, "-m", "drumline", "--dir", sys.argv[1], "datasets", "delete", "rows"]
            subprocess.run(command, check=True)
            open("died", "w").close()
            os.kill(os.getpid(), 9)
        assert rows.count() == dl.kept("rows").count() == 10
    """
    cluster.cli("submit", cluster.write(program), cluster.dir)


def test_rows_that_do_not_fit_are_refused_and_leave_nothing(make_cluster):
    cluster = make_cluster(nodes=1)
    cluster.down()
    (vault := cluster.dir / "nodes" / "n0" / "vault").rmdir()
    with contextlib.closing(Disks(vault.parent, [vault.name])):
        (vault / "lost+found").rmdir()
        cluster.up()
        disk = shutil.disk_usage(vault)
        with open(vault / "filler", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, disk.free - disk.total // 20 - 2**20)
        assert "the disks have no room to keep 'rows'" in cluster.run(KEEPS, check=False).stderr
        assert cluster.json("datasets", "list") == []
        wait_for(lambda: os.listdir(vault) == ["filler"], "the copies to go")
        cluster.down()


def test_a_run_resumes_on_its_kept_rows_and_on_no_others(cluster):
    program = """
        import sys
        import numpy as np
        import polars as pl
        import drumline as dl

        def fit(gang):
            total = np.zeros(1)
            gang.track(total=total)
            for epoch in gang.epochs(epochs):
                for batch in epoch.batches(100):
                    total += gang.all_reduce(np.array([float(batch["id"].sum())]))
            return total[0]

        epochs, factor = map(int, sys.argv[1:])
        rows = dl.range(1000).select(pl.col("id") * factor).keep("rows", days=1)
        assert dl.train(fit, rows, workers=2, name="run", resume=epochs > 1).values[0] == 499_500 * epochs
    """
    cluster.run(program, 1, 1)
    assert "resumes from step" in cluster.run(program, 2, 1).stderr
    cluster.cli("datasets", "delete", "rows")
    assert "ResumeError" in cluster.run(program, 3, 2, check=False).stderr
