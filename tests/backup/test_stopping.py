"""Whichever command confirms a backup, and whichever file has just gone, a new cluster has everything."""

import os
import shutil
import signal

import pytest

from drumline.backup.places import place_at
from drumline.launch import ports
from tests.support.processes import is_running
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

# Each is done to the copy of a run of its own.
HARMS = [
    ("pack-0", "remove"),
    ("pack-0", "cut"),
    ("/run-", "remove"),
    ("/run-", "cut"),
    ("completed/", "remove"),
]
NIGHT = f"""
    import os, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        gang.track(number=np.array([number]))
        for epoch in gang.epochs(1):
            gang.all_reduce(np.ones(1))

    for number in range({len(HARMS)}):
        dl.train(fit, workers=1, name=f"model{{number}}", resume="RESUME" in os.environ)
    print("trained", flush=True)
    while os.path.exists("hold"):
        time.sleep(0.1)
"""
# An allocation of this one machine. tests/cli/test_slurm.py has the real one, whose hosts reach no S3.
SRUN = """#!/bin/sh
while [ "${1#--}" != "$1" ]; do shift; done
SLURMD_NODENAME=only SLURM_CPUS_ON_NODE=2 exec "$@"
"""
LOAD = f"""
    import drumline as dl
    print(*(dl.load_checkpoint(f"model{{number}}").state["number"][0] for number in range({len(HARMS)})))
"""


def harm(place):
    paths = [
        f"{top}/{name}" for top in ("runs", "completed", "keys", "clusters") for name in place.sizes(top)
    ]
    for run, (part, how) in enumerate(HARMS, 1):
        (path,) = (each for each in paths if f"/r{run}." in each and ".ended." in each and part in each)
        place.delete(path) if how == "remove" else place.write(path, place.read(path)[:-1])
    for path in (each for each in paths if each.startswith(("keys", "clusters"))):
        place.delete(path)


def confirm(cluster, night, url, command):
    cluster.cli("submit", "--key=night", night)
    cluster.cli("backup", "sync")
    harm(place_at(url))
    if command == "SIGTERM":
        os.kill(leader := cluster.pid("c0"), signal.SIGTERM)
        wait_for(lambda: not is_running(leader), "the leader's end")
    elif command == "train":  # Each run has finished, so its resume only waits for the backup.
        cluster.cli("submit", "--env=RESUME=1", night)
    else:
        cluster.cli(*command.split())
    if command in ("backup sync", "train"):
        cluster.kill("c0")


def end_under_slurm(cluster, night, url):
    (srun := cluster.write(SRUN, "bin/srun")).chmod(0o755)
    job = {"SLURM_JOB_ID": "1", "SLURM_JOB_NUM_NODES": "1", "PATH": f"{srun.parent}:{cluster.env['PATH']}"}
    cluster.begin_backup(url), (cluster.work / "hold").touch()
    options = f"--backup={url}", "--host=127.0.0.1", f"--scratch={srun.parent}", "--memory=32MB"
    slurm = cluster.start_cli("slurm", *options, "--key=night", night, env=job).wait_for_output("trained")
    harm(place_at(url))
    (cluster.work / "hold").unlink()
    slurm.wait()


@pytest.mark.parametrize("command", ["backup sync", "down", "SIGTERM", "train", "slurm"])
@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_confirmation_first_mends_each_kind_of_file(
    make_cluster, tmp_path, s3_store, monkeypatch, kind, command
):
    def start():
        cluster = make_cluster(up=False)
        cluster.env |= variables
        return cluster.up(nodes=2, slots=2, backup=url)

    options = s3_store.options(aws_access_key_id="made-up-id", aws_secret_access_key="made-up-secret")
    for name, value in (variables := {name.upper(): value for name, value in options.items()}).items():
        monkeypatch.setenv(name, value)
    url = "s3://bucket/models" if kind == "s3" else str(tmp_path / "backup")
    old = make_cluster(up=False) if command == "slurm" else start()
    old.env |= variables
    night = old.write(NIGHT)
    end_under_slurm(old, night, url) if command == "slurm" else confirm(old, night, url, command)

    new = start()
    assert new.run(LOAD).stdout == "0 1 2 3 4\n"
    assert "has finished" in new.cli("submit", "--key=night", night).stderr


def test_down_fails_if_no_leader_could_look_at_the_backup(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, backup=tmp_path / "backup")
    cluster.kill("c0")
    done = cluster.cli("down", check=False)
    assert done.returncode == 1 and "the backup may lack" in done.stderr
    assert not is_running(cluster.pid("n0"))


def test_down_of_a_stopped_cluster_succeeds_only_if_its_stop_confirmed_the_backup(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, backup=tmp_path / "backup")
    cluster.cli("down"), cluster.cli("down"), cluster.cli("up")
    cluster.kill("c0", "n0")
    for _ in "after the crash", "after a down that failed":
        done = cluster.cli("down", check=False)
        assert done.returncode == 1 and "the backup may lack" in done.stderr
    cluster.cli("up"), cluster.cli("down"), cluster.cli("down")


def test_a_leader_that_stops_without_its_backup_exits_with_1(make_cluster, tmp_path):
    c, (address,) = make_cluster(up=False), ports.choose_addresses(1)
    c.env |= {"DRUMLINE_TOKEN": "a made-up token that is long enough", "DRUMLINE_ADDRESS": address}
    c.cli("backup", "init", backup := tmp_path / "backup")
    with ports.claim([address]):
        leader = c.start_cli("controller", "--dir=c", f"--address={address}", f"--backup={backup}")
        wait_for(lambda: not c.cli("backup", "sync", check=False).returncode, "the controller")
    shutil.rmtree(backup)
    os.kill(c.status()["controllers"][0]["pid"], signal.SIGTERM)
    assert leader.wait(check=False).returncode == 1


def test_a_leader_that_loses_its_term_before_its_last_sync_exits_with_1(make_cluster, tmp_path):
    c, addresses = make_cluster(up=False), ports.choose_addresses(3)
    c.env |= {
        "DRUMLINE_TOKEN": "a made-up token that is long enough",
        "DRUMLINE_ADDRESS": ",".join(addresses),
    }
    c.cli("backup", "init", backup := tmp_path / "backup")
    options = f"--peers={','.join(addresses)}", f"--backup={backup}"
    with ports.claim(addresses):
        trio = {
            address: c.start_cli("controller", f"--dir=c{at}", f"--address={address}", *options)
            for at, address in enumerate(addresses)
        }
        wait_for(lambda: not c.cli("backup", "sync", check=False).returncode, "a leader")
        wait_for(lambda: len(c.status()["controllers"]) == 3, "all controllers")
    *others, leader = sorted(c.status()["controllers"], key=lambda each: each["leader"])
    shutil.rmtree(backup)  # So that the sync lasts.
    for each in leader, *others:
        os.kill(each["pid"], signal.SIGTERM)
    done = trio[leader["address"]].wait(check=False)
    assert done.returncode == 1 and "stopping, though" in done.stderr
