"""Work that waits for a node's hung disk goes to the others."""

import contextlib

import pytest

from tests.support.disks import Disks

SPILLS = """
import time, numpy as np, drumline as dl

@dl.remote
def make(i):
    time.sleep(0.1)
    return np.full(250_000, i)

refs = [make.remote(i) for i in range(90)]
assert [int(dl.get(ref)[0]) for ref in refs] == list(range(90))
"""


@pytest.fixture
def with_disk(make_cluster):
    """A cluster, and the `Disks` that has the folder of n0."""
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(0o700, exist_ok=True)
    with contextlib.closing(Disks(cluster.disk("n0").parent, ["n0"])) as disks:
        yield cluster.up(nodes=3, slots=1, memory="16MB"), disks
        cluster.down()


def test_tasks_that_spill_to_a_hung_disk_run_elsewhere_and_the_node_returns_with_its_disk(with_disk):
    cluster, disks = with_disk
    with disks.hung("n0"):
        cluster.start(cluster.write(SPILLS)).wait(240)
        assert "its store waits for a disk" in cluster.cli("events").stdout
    cluster.wait_for_node("n0", "alive")


KEEPS_VALUES = """
import os, sys, time, numpy as np, drumline as dl

@dl.remote(max_retries=0)
def make(i):
    time.sleep(0.1)
    return np.full(250_000, i)

dl.wait(refs := [make.remote(i) for i in range(45)], num_returns=45)
print("made")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
assert [int(dl.get(ref)[0]) for ref in refs] == list(range(45))
"""


def test_a_drain_copies_nothing_to_a_disk_that_hangs(with_disk):
    cluster, disks = with_disk
    program = cluster.start(cluster.write(KEEPS_VALUES), cluster.work / "go").wait_for_output("made")
    with disks.hung("n0"):
        cluster.wait_for_status(lambda status: any(node["trouble"] for node in status["nodes"]))
        sound = (node for node in cluster.status()["nodes"] if node["id"] != "n0")
        cluster.cli("drain", leaving := max(sound, key=lambda node: node["store_bytes"])["id"])
        assert "its store waits for a disk" not in cluster.cli("events").stdout
    cluster.kill(leaving)
    (cluster.work / "go").touch()
    program.wait()
