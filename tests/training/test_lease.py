"""A leading copy that was dropped while it was paused never touches a file again."""

import json
import os
import signal
import subprocess
import sys

import pytest

from drumline.system.linux import stat_of
from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for

PROGRAM = """
import json, os, sys, time
import numpy as np
import drumline as dl

def save():
    with open(f"{folder}/model", "w") as file:
        open(f"{folder}/opened-{os.getpid()}", "w").close()
        while os.getpid() == int(open(f"{folder}/first").read()) and not os.path.exists(f"{folder}/woken"):
            time.sleep(0.01)
        file.write(str(os.getpid()))

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            total += gang.all_reduce(batch["id"].sum(keepdims=True))
            if not os.path.exists(f"{folder}/released"):
                time.sleep(0.02)
            if gang.rank == 0 and os.path.exists(f"{folder}/save-{gang.step}"):
                save()
    return int(total[0])

folder = sys.argv[1]
result = dl.train(fit, dl.range(12_000), workers=2, replicas=2, max_restarts=0)
print(json.dumps(result.values))
"""
HOLDER = """
import sys
from drumline.system.linux import boot_s
from drumline.training.member.replicas.lease import FileLease

lease = FileLease(1, [int(sys.argv[1])])
lease.hold_until(boot_s() + 0.5)
lease.release()
print(flush=True)
input()
"""


@pytest.fixture
def running(make_cluster):
    skip_without_file_guard()
    cluster = make_cluster(nodes=4, slots=1)
    job = cluster.start(cluster.write(PROGRAM), cluster.work)
    wait_for(lambda: sum(each["kind"] == "replica ready" for each in cluster.json("events")) >= 2, "replicas")
    return cluster, job, cluster.work


def test_a_paused_program_loses_its_leaders_and_goes_on_with_their_copies(running):
    cluster, job, folder = running
    pids = [member["pid"] for member in cluster.status()["gangs"][0]["members"]]
    os.kill(job.pid, signal.SIGSTOP)
    try:
        wait_for(lambda: all(map(has_ended, pids)), "the end of their leases")
    finally:
        os.kill(job.pid, signal.SIGCONT)
    (folder / "released").touch()
    assert json.loads(job.wait().stdout.splitlines()[-1]) == [sum(range(12_000))] * 2


def test_a_leader_that_is_paused_in_mid_write_does_not_finish_it_over_its_twins(running):
    cluster, job, folder = running
    gang = cluster.status()["gangs"][0]
    first = gang["members"][0]
    (folder / "first").write_text(str(first["pid"]))
    (folder / f"save-{gang['step'] + 150}").touch()
    wait_for((folder / f"opened-{first['pid']}").exists, "the leader's open file")
    cluster.pause(first["node"])
    newer = wait_for((folder / "model").read_text, "its twin's model")
    assert has_ended(first["pid"])
    (folder / "woken").touch()
    cluster.resume(first["node"])
    (folder / "released").touch()
    assert json.loads(job.wait().stdout.splitlines()[-1]) == [sum(range(12_000))] * 2
    assert (folder / "model").read_text() == newer != str(first["pid"])


def has_ended(pid):
    try:
        return stat_of(pid).ended
    except (FileNotFoundError, ProcessLookupError):  # The second, if it is reaped before the read.
        return True


def test_a_released_lease_ends_nobody():
    with subprocess.Popen(["sleep", "60"]) as member:
        command = [sys.executable, "-c", HOLDER, str(member.pid)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            holder.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                holder.wait(1)
            holder.kill()
        member.terminate()
        assert member.wait() == -signal.SIGTERM
