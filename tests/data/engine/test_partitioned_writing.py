"""A partitioned `write_parquet` gives each row once, whatever is killed."""

import polars as pl
import pytest

from tests.data import paused_writer
from tests.data.engine.test_writing import KILLED_WHILE_PUBLISHING, SLOW_WRITE, write_old_rows
from tests.support.waiting import wait_for

# Put ahead of a program, this partitions its writes by the id's remainder.
PARTITIONED = """
import polars as pl
import drumline as dl

write = dl.Dataset.write_parquet
dl.Dataset.write_parquet = lambda rows, folder, **options: write(
    rows.with_columns(key=pl.col("id") % {keys}), folder, partition_by="key", **options
)
"""


def with_partitions(program, keys):
    """The same for a program's stored writes."""
    keyed = f"rows.with_columns(key=pl.col('id') % {keys}).write_parquet, folder, partition_by='key'"
    return program.replace("rows.write_parquet, folder", keyed)


def ids_in(folder, keys):
    assert {path.name for path in folder.glob("[!.]*")} == {f"key={key}" for key in range(keys)}
    return sorted(pl.read_parquet(folder)["id"])


def test_machines_are_lost_with_files_half_written(make_cluster):
    cluster = make_cluster(nodes=4, slots=1)
    # The first partition is read to count its keys, so it must not be held back.
    slow = SLOW_WRITE.replace('.repartition(24, by="id")', "").replace("> 3 and", "> 0 and")
    program = cluster.start(PARTITIONED.format(keys=3) + slow, cluster.work)
    wait_for(lambda: len(list(cluster.work.glob("out/.*/*.staged"))) >= 3, "some staged files")
    cluster.wipe("n1", "n2")
    (cluster.work / "go").touch()
    program.wait()
    assert ids_in(cluster.work / "out", 3) == list(range(6000))


def test_a_submitted_program_finishes_the_write_on_another_machine(cluster):
    write_old_rows(cluster)
    program = with_partitions(KILLED_WHILE_PUBLISHING.replace('"part-*"', '"*/part-*"'), 20)
    cluster.cli("submit", cluster.write(program), "--", cluster.work, "--machine")
    assert (cluster.work / "died").exists()
    assert ids_in(cluster.work / "out", 20) == list(range(100))


@pytest.mark.parametrize("before", ["move", "delete"])
def test_a_paused_driver_wakes_after_its_successor_has_finished(make_cluster, monkeypatch, before):
    monkeypatch.setattr(paused_writer, "PROGRAM", with_partitions(paused_writer.PROGRAM, 3))
    cluster = make_cluster(nodes=3, slots=1)
    write_old_rows(cluster)
    paused_writer.run(cluster, cluster.work / "out", before)
    assert ids_in(cluster.work / "out", 3) == paused_writer.IDS
