"""Work that waits for a node's hung disk goes to the others."""

import contextlib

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


def test_tasks_that_spill_to_a_hung_disk_run_elsewhere_and_the_node_returns_with_its_disk(make_cluster):
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(0o700, exist_ok=True)
    with (
        contextlib.closing(Disks(cluster.disk("n0").parent, ["n0"])) as disks,
        contextlib.ExitStack() as running,
    ):
        running.callback(cluster.up(nodes=3, slots=1, memory="16MB").down)
        with disks.hung("n0"):
            cluster.start(cluster.write(SPILLS)).wait(240)
            assert "its store waits for a disk" in cluster.cli("events").stdout
        cluster.wait_for_node("n0", "alive")
