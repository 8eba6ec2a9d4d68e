"""What was confirmed outlasts a loss of all unsynced writes: tables, records, checkpoints and the backup."""

import contextlib

import polars as pl
import pytest

import drumline as dl
from tests.support.disks import Disks
from tests.support.waiting import wait_for

NIGHT = """
import pathlib, sys, time
import numpy as np
import drumline as dl

HERE = pathlib.Path(sys.argv[1])

def fit(gang):
    gang.track(weights=np.arange(100_000.0))

@dl.step
def train():
    return dl.later(dl.train, fit, workers=2, name="model")

@dl.step
def announce():
    with open(HERE / "mails", "a") as file:
        file.write("sent")
    time.sleep(600)
"""
LOAD = "import drumline as dl; print(dl.load_checkpoint('model').state['weights'].sum())"


@pytest.mark.parametrize("options", [{}, {"partition_by": "day"}], ids=["plain", "partitioned"])
def test_a_write_that_has_returned(connected, tmp_path, options):
    with contextlib.closing(Disks(tmp_path / "disks", ["tables"])) as disks:
        table = tmp_path / "disks" / "tables" / "new" / "table"
        for count in 1000, 700:
            dl.range(count).with_columns(day=pl.col("id") % 3).write_parquet(table, overwrite=True, **options)
            disks.cut_power("tables")
            assert sorted(dl.read_parquet(table).collect()["id"]) == list(range(count))


def submit_night(cluster, work, key="1"):
    words = "--series=nights", f"--key={key}", cluster.write(NIGHT, "night.py"), "--", work
    return cluster.start_cli("submit", *words)


def lose_at_the_mail(cluster, syncs=False):
    job = submit_night(cluster, cluster.work)
    wait_for(lambda: (cluster.work / "mails").exists() and (cluster.work / "mails").read_text(), "the mail")
    if syncs:
        cluster.cli("backup", "sync")
    job.kill()
    cluster.kill("c0", "n0", "n1")


def check_night(cluster, work):
    assert cluster.run(LOAD).stdout == f"{sum(range(100_000))}.0\n"
    for key in "21":
        assert submit_night(cluster, work, key).wait(check=False).returncode == 75
    assert (work / "mails").read_text() == "sent"


def test_a_lone_controllers_records_and_the_checkpoints(make_cluster):
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(mode=0o700)
    with contextlib.closing(Disks(cluster.dir, ["controllers", "nodes"])) as disks:
        lose_at_the_mail(cluster.up(nodes=2, slots=1, memory="64MB"))
        disks.cut_power("controllers"), disks.cut_power("nodes")
        check_night(cluster.up(), cluster.work)
        cluster.down()


def test_the_backup(make_cluster, tmp_path):
    with contextlib.closing(Disks(tmp_path / "disks", ["backup"])) as disks:
        size = {"nodes": 2, "slots": 1, "memory": "64MB", "backup": tmp_path / "disks" / "backup" / "models"}
        lose_at_the_mail(lost := make_cluster(**size), syncs=True)
        disks.cut_power("backup")
        check_night(rebuilt := make_cluster(up=False).with_token_of(lost).up(**size), lost.work)
        rebuilt.down()


FLOOD = """
import itertools, pathlib, sys, time
if not (mark := pathlib.Path(sys.argv[1])).exists():
    mark.touch()
    for number in itertools.count():
        print(f"line {number} " + "x" * 2000, flush=True)
        time.sleep(0.002)
"""


def test_a_log_keeps_what_was_shown_and_says_that_it_was_cut(make_cluster):
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(mode=0o700)
    with contextlib.closing(Disks(cluster.dir, ["nodes"])) as disks:
        cluster.up(nodes=1, slots=1, memory="64MB")
        cluster.cli("submit", "--detach", cluster.write(FLOOD), "--", cluster.work / "begun")
        wait_for(lambda: "line 300 " in cluster.cli("logs", "j1").stdout, "more than the controller copies")
        shown = cluster.cli("logs", "j1").stdout
        cluster.kill("n0")
        disks.cut_power("nodes")
        cluster.up().wait_for_status(lambda status: status["jobs"][0]["state"] != "running")
        kept = cluster.cli("logs", "j1", check=False).stdout
        cluster.down()
    assert kept.startswith(shown) and "\0" not in kept
    assert kept.count("so its last output may be missing") == 1
