"""Work that waits for a node's hung disk goes to the others."""

import contextlib
import os
import signal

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
def with_disk(make_cluster, request):
    """A cluster, and the `Disks` that has the folder of n0, or of the nodes that the test names."""
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(0o700, exist_ok=True)
    with contextlib.closing(Disks(cluster.disk("n0").parent, getattr(request, "param", ["n0"]))) as disks:
        yield cluster.up(nodes=3, slots=1, memory="16MB"), disks
        cluster.down()


def test_tasks_that_spill_to_a_hung_disk_run_elsewhere_and_the_node_returns_with_its_disk(with_disk):
    cluster, disks = with_disk
    with disks.hung("n0"):
        cluster.start(cluster.write(SPILLS)).wait(240)
        assert "its work waits for a disk" in cluster.cli("events").stdout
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
        assert "its work waits for a disk" not in cluster.cli("events").stdout
    cluster.kill(leaving)
    (cluster.work / "go").touch()
    program.wait()


TRAINS = """
import os, sys, time, numpy as np, drumline as dl

def fit(gang):
    model = np.zeros(100_000)
    gang.track(model=model)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            model += gang.all_reduce(batch["id"].astype(float))
            if logs:
                (gang.folder / "step").write_text(str(gang.step))
            if saves and gang.step == 599:
                (gang.folder / "model").write_bytes(bytes(16 << 20))
            time.sleep(0 if os.path.exists(go) else 0.5)
    return model[0]

go, logs, saves = sys.argv[1], sys.argv[2] == "logs", sys.argv[2] == "saves"
assert dl.train(fit, dl.range(1200), workers=int(sys.argv[3])).values[0] == sum(range(1200))
"""
on_all_nodes = pytest.mark.parametrize("with_disk", [["n0", "n1", "n2"]], indirect=True, ids=[""])


def saved_gang(cluster, *arguments):
    """The program and its gang's members, once they have a checkpoint."""
    program = cluster.start(cluster.write(TRAINS), cluster.work / "go", *arguments)
    [gang] = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    return program, gang["members"]


@on_all_nodes
def test_a_gang_leaves_a_disk_that_hangs_under_its_folder(with_disk):
    cluster, disks = with_disk
    program, members = saved_gang(cluster, "logs", "2")
    with disks.hung(members[0]["node"]):
        (cluster.work / "go").touch()
        program.wait(240)
        assert "waits for a disk" in cluster.cli("events").stdout


@on_all_nodes
def test_a_gang_leaves_a_disk_that_fails_under_its_folder(with_disk):
    cluster, disks = with_disk
    program, members = saved_gang(cluster, "logs", "2")
    disks.fail(members[0]["node"])
    (cluster.work / "go").touch()
    program.wait(240)
    assert "its disk refuses writes" in cluster.cli("events").stdout


@on_all_nodes
def test_a_gang_leaves_a_disk_that_has_room_only_for_small_files(with_disk):
    cluster, disks = with_disk
    program, members = saved_gang(cluster, "saves", "2")
    disks.fill(members[0]["node"], leaving=2**20)
    (cluster.work / "go").touch()
    program.wait(240)
    assert "its disk is full" in cluster.cli("events").stdout


@on_all_nodes
def test_a_gang_that_needs_no_disk_restarts_on_one_that_hangs(with_disk):
    cluster, disks = with_disk
    program, members = saved_gang(cluster, "quiet", "3")
    with disks.hung(members[0]["node"]):
        os.kill(members[1]["pid"], signal.SIGKILL)
        (cluster.work / "go").touch()
        program.wait(240)
