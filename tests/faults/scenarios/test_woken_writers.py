"""A paused machine's members and programs have ended before anything that replaces them can write."""

import os
import signal
import time

import pytest

from drumline.protocol.control_messages import MIN_WARD_LEASE_S
from tests.support.processes import is_running
from tests.support.waiting import wait_for

# The first process to come to `save` stays there. Any other tells whether that one is still alive.
PROGRAM = """
import os, pathlib, sys, time
import psutil
import drumline as dl

HERE = pathlib.Path(sys.argv[1])

def save():
    if (first := HERE / "first").exists():
        (HERE / "seen").write_text(psutil.Process(int(first.read_text())).status())
        return
    first.write_text(str(os.getpid()))
    while not (HERE / "go").exists():
        time.sleep(0.01)
    (HERE / "saved").touch()

def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(5):
            pass
    if gang.rank == 0:
        save()

dl.connect()
dl.train(fit, dl.range(20), workers=2) if sys.argv[2] == "member" else save()
"""


def start(cluster, who):
    """Returns the job, and the node of the process that is about to save."""
    path, first = cluster.write(PROGRAM), cluster.work / "first"
    if who == "member":
        job = cluster.start(path, cluster.work, who)
    else:
        job = cluster.start_cli("submit", path, "--", cluster.work, who)
    pid = int(wait_for(lambda: first.exists() and first.read_text(), "the first to save"))
    return job, next(id for id in ("n0", "n1", "n2") if cluster.pid(id) == os.getpgid(pid))


@pytest.mark.parametrize("who", ["member", "program"])
def test_it_has_ended_before_its_successor_runs(cluster, who):
    job, node = start(cluster, who)
    cluster.pause(node)
    job.wait()
    (cluster.work / "go").touch()
    cluster.resume(node)
    assert (cluster.work / "seen").read_text() == "zombie"
    cluster.wait_for_node(node, "alive")
    assert not (cluster.work / "saved").exists()


@pytest.mark.parametrize("who", ["member", "program"])
def test_it_lives_while_no_controller_leads(cluster, who):
    job, _ = start(cluster, who)
    cluster.pause("c0")
    time.sleep(2 * MIN_WARD_LEASE_S)
    cluster.resume("c0")
    (cluster.work / "go").touch()
    job.wait()
    assert (cluster.work / "saved").exists() and not (cluster.work / "seen").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no lease runs out while a clock stands still")
def test_a_program_on_a_frozen_machine_does_not_write_after_its_successor(cluster):
    job, node = start(cluster, "program")
    cluster.freeze(node)
    job.wait()
    (cluster.work / "go").touch()
    os.kill(zombie := int((cluster.work / "first").read_text()), signal.SIGCONT)
    wait_for(lambda: (cluster.work / "saved").exists() or not is_running(zombie), "it to save or end")
    cluster.resume(node)
    assert not (cluster.work / "saved").exists()
