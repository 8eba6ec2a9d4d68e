"""Kept rows outlast nodes, programs and restarts, or their reader fails."""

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

    writing.store_artifact, writing.LARGE_VOLUME_BYTES = store_and_pause, 1
"""
    + KEEPS
)
READS_LATER = """
    import os, time
    import drumline as dl

    def pause(frame):
        open("opened", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.05)
        return frame

    assert dl.kept("rows").map_batches(pause).collect()["id"].to_list() == list(range(500_000))
"""
NIGHT = """
    import os
    import numpy as np
    import drumline as dl

    def fit(gang):
        assert os.path.exists("mended")
        gang.track(total=(total := np.zeros(1)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(100):
                total += gang.all_reduce(np.array([float(batch["id"].sum())]))
        return total[0]

    def checked(frame):
        assert os.path.exists("mended")
        return frame

    @dl.step
    def days():
        return {n: dl.later(dl.range(n).keep, f"day/{n}", days=1) for n in (100, 200)}

    @dl.step
    def trained(days):
        calls = {"run": dl.later(dl.train, fit, dl.concat([days[100], dl.kept("day/200")]), workers=2)}
        rows = dl.range(7).map_batches(checked)
        return calls | {"late": dl.later(rows.keep, "late", days=1, exists="replace")}

    @dl.step
    def told(trained):
        print("total", trained["run"].values[0], trained["late"].count())
"""


def wait_for_copies(cluster, count):
    wait_for(lambda: cluster.json("kept")[0]["copies"] == count, f"{count} copies")


def test_rows_are_sealed_outlast_a_restart_and_two_disks_and_go_from_a_node_that_was_away(cluster):
    cluster.run(KEEPS)
    wait_for_copies(cluster, 3)
    parts = list(cluster.dir.glob("nodes/*/vault/*.part"))
    assert parts and not any(path.read_bytes().startswith(b"\x28\xb5\x2f\xfd") for path in parts)  # zstd's.
    cluster.down()
    cluster.wipe("n0", "n1")
    wait_for_copies(cluster.up(), 3)
    cluster.kill("n2")
    cluster.run(READS)
    cluster.cli("kept", "delete", "rows")
    wait_for(lambda: not cluster.json("kept"), "the record to go")
    cluster.up()
    wait_for(lambda: not list(cluster.dir.glob("nodes/*/vault/*.part")), "the copies to go")


def test_a_reader_follows_copies_that_have_moved(make_cluster):
    cluster = make_cluster(nodes=6, slots=1)
    cluster.run(KEEPS)
    wait_for_copies(cluster, 3)
    part = next(cluster.dir.glob("nodes/*/vault/*.part")).name
    holders = [path.parents[1].name for path in cluster.dir.glob(f"nodes/*/vault/{part}")]
    reader = cluster.start(READS_LATER)
    wait_for((cluster.work / "opened").exists, "the reader")
    for node in holders:
        wait_for_copies(cluster, 3)
        cluster.kill(node)
        cluster.wait_for_node(node, "dead")
    (cluster.work / "go").touch()
    reader.wait(180, True)


def test_a_reader_fails_if_every_copy_of_a_block_is_damaged(cluster):
    cluster.run(KEEPS)
    wait_for_copies(cluster, 3)
    part = next(cluster.dir.glob("nodes/*/vault/*.part")).name
    for path in cluster.dir.glob(f"nodes/*/vault/{part}"):
        path.write_bytes(path.read_bytes()[::-1])
    assert "DataLostError: the kept rows 'rows' are lost" in cluster.run(READS, check=False).stderr
    cluster.run(KEEPS.replace("days=1", "days=1, exists='replace'") + READS)


def test_keeping_outlasts_a_holder_and_the_controller(cluster):
    writer = cluster.start(KEEPS_AND_PAUSES)
    wait_for(lambda: list(cluster.work.glob("stored-*")), "a volume to be stored")
    victim = next(cluster.work.glob("stored-*")).name.removeprefix("stored-")
    cluster.kill(victim, cluster.leader())
    cluster.wipe(victim)
    cluster.up()
    (cluster.work / "go").touch()
    writer.wait(180, True)
    cluster.run(READS)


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
        assert cluster.json("kept") == []
        wait_for(lambda: os.listdir(vault) == ["filler"], "the copies to go")
        cluster.down()


def test_a_stored_keep_whose_program_dies_after_the_commit_is_made_once(shared_cluster):
    program = """
        import os
        import drumline as dl

        class Dies:  # In the process that makes the call.
            def __reduce__(self):
                return exec, (PATCH, {})
            def __call__(self, frame):
                return frame

        PATCH = '''if not __import__("drumline.runtime.context").runtime.context.in_worker():
            import os
            from drumline.data.kept import calls
            def die(*arguments, rows=calls._rows):
                if os.environ["DRUMLINE_ATTEMPT"] == "2":
                    os.kill(os.getpid(), 9)
                return rows(*arguments)
            calls._rows = die'''

        @dl.step
        def rows():
            dies = Dies()
            return dl.later(dl.range(10).map_batches(lambda f: (dies, f)[1]).keep, "once", days=1)

        @dl.step
        def told(rows):
            print("rows", rows.count())
    """
    assert "rows 10" in shared_cluster.cli("submit", shared_cluster.write(program)).stdout
    assert shared_cluster.json("jobs")[-1]["restarts"] == 1
    assert [each["rows"] for each in shared_cluster.json("kept") if each["name"] == "once"] == [10]


def test_a_retry_trains_on_its_own_versions_and_undoes_no_later_replace(shared_cluster):
    cluster = shared_cluster
    replace = "import drumline as dl\ndl.range(3).keep({!r}, days=1, exists='replace')"
    (cluster.work / "night").mkdir()  # The files beside a script count as its own.
    submit = "submit", "--key", "night", cluster.write(NIGHT, "night/night.py")
    assert cluster.cli(*submit, check=False).returncode == 1
    cluster.run("\n".join(map(replace.format, ["day/100", "day/200", "late"])))
    (cluster.work / "mended").touch()
    assert "replacing its rows would undo that" in cluster.cli(*submit, check=False).stdout
    cluster.cli("kept", "delete", "late")
    assert f"total {4950.0 + 19900} 7" in cluster.cli(*submit).stdout
