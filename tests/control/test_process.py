"""The controller as a real process, with real nodes."""

import asyncio

import pytest

from drumline.control.config import ControllerConfig
from drumline.control.records import open_records
from drumline.control.server import ControllerServer

TRAIN = """
import numpy as np
import drumline as dl

def fit(gang):
    count = np.zeros(1)
    gang.track(count=count)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            count += 1

dl.connect()
dl.train(fit, dl.range(100), workers=2, name="model")
"""


def test_a_restarted_controller_keeps_its_nodes_and_checkpoints(cluster):
    cluster.run(TRAIN)
    before = cluster.status()
    cluster.kill("c0")
    cluster.up()
    after = cluster.status()
    assert after["gangs"][0]["saved_step"] == before["gangs"][0]["saved_step"] > 0
    assert len(after["gangs"][0]["saved_on"]) >= 2
    assert "node died" not in [event["kind"] for event in cluster.json("events")]


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_lone_controller_says_that_its_disk_is_stale(cluster, disk):
    cluster.run(TRAIN)
    old = cluster.copy_disk("c0")
    cluster.run(TRAIN)
    if disk == "old":
        cluster.roll_back("c0", old)
    else:
        cluster.wipe("c0")
    assert "disk is old or was emptied" in cluster.cli("up", check=False).stderr
    loading = cluster.run("import drumline as dl; dl.connect(); dl.load_checkpoint('model')", check=False)
    assert loading.returncode != 0
    assert "disk is old or was emptied" in loading.stderr


JUMPING_CLOCK = """
import os, sys, time

if "drumline.control" in sys.orig_argv:
    true_time = time.time
    time.time = lambda: true_time() + 7200 * os.path.exists({flag!r})
"""


def test_a_jump_of_the_leaders_clock_brings_no_timeout_nearer(make_cluster):
    cluster = make_cluster(up=False)
    hook = cluster.write(
        JUMPING_CLOCK.format(flag=str(flag := cluster.work / "jumped")), "hook/sitecustomize.py"
    )
    cluster.env |= {"PYTHONPATH": str(hook.parent)}
    cluster.up(nodes=2, slots=1)
    program = f"import time; time.sleep(0.5); open({str(flag)!r}, 'w'); time.sleep(2)"
    cluster.cli("submit", "--timeout=3600", cluster.write(program))
    [job] = cluster.status()["jobs"]
    assert job["ended_at"] - job["started_at"] > 7200


def test_a_lone_controller_names_its_host_by_its_number(tmp_path):
    async def main():
        records = await open_records("c0", str(tmp_path), [], "127.0.0.1", "key")
        server = ControllerServer(
            ControllerConfig(id="c0", dir=str(tmp_path), address="localhost:1"), records
        )
        machine = server._new_machine(await records.campaign(), {})
        await records.close()
        return machine._membership.splits.lone_host

    assert asyncio.run(main()) == "127.0.0.1"
