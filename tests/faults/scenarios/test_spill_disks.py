"""The disks that rows spill to fill up, or lose their files."""

import contextlib
import os
import shlex
import subprocess
import time

import pytest

from drumline.storage import spill_files
from tests.faults.scenarios import moves
from tests.faults.scenarios.watched_run import NODES, ROW_BYTES, ROWS, SIZE, Run, disk_of
from tests.faults.scenarios.wide_rows import BATCH_ROWS, BLOCK_ROWS
from tests.support.waiting import wait_for

DISK_BYTES = 500 * 10**6


@pytest.fixture
def small_disks(make_cluster):
    """A cluster whose nodes' folders are small file systems, in a mount namespace of its own."""
    probe = ["unshare", "--mount", "mount", "-t", "tmpfs", "none", (cluster := make_cluster(up=False)).work]
    if subprocess.run(probe, capture_output=True).returncode:
        pytest.skip("needs the right to make a mount namespace")
    cluster.up(**SIZE).down()
    folders = [shlex.quote(str(cluster.disk(node))) for node in NODES]
    mounts = "".join(f"mount -t tmpfs -o size={DISK_BYTES} none {folder} && " for folder in folders)
    cluster.start_cli("up", prefix=["unshare", "--mount", "sh", "-c", mounts + 'exec "$@"', "sh"]).wait()
    return cluster


def fill(cluster, node, leaving):
    with open(ballast := disk_of(cluster, node) / "ballast", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, DISK_BYTES - leaving)
    return ballast


def is_full(ballast):
    return spill_files.disk_room(ballast)[0] < BLOCK_ROWS * ROW_BYTES


def test_a_full_disk_gives_out_of_space_and_the_cluster_serves_the_next_job(small_disks):
    deaths = moves.node_deaths(small_disks)
    ballasts = [fill(small_disks, node, leaving=50 * 10**6) for node in NODES]
    program = Run(small_disks, 2).watch().program
    assert program.returncode != 0
    assert program.stderr.count("OutOfSpaceError: ") == 1, program.stderr
    assert "needs about" in program.stderr
    wait_for(lambda: not any(map(is_full, ballasts)), "the spill files to go")
    Run(small_disks, 1).watch().check_exact()
    assert moves.node_deaths(small_disks) == deaths


def test_producers_wait_for_a_full_disk_and_go_on_when_it_has_room(small_disks):
    ballasts = [fill(small_disks, node, leaving=50 * 10**6) for node in NODES]
    run = Run(small_disks, 2).watch(until=lambda: any(map(is_full, ballasts)))
    time.sleep(5)
    small_disks.wait_for_status(
        lambda status: "disk space on node n" in str(status["jobs"][0]["waiting_for"]), "the reason to show"
    )
    for ballast in ballasts:
        ballast.unlink()
    run.watch().check_exact()


@pytest.mark.parametrize(
    "harm", [os.unlink, lambda path: os.truncate(path, 1000)], ids=["removed", "cut short"]
)
def test_rows_whose_spill_files_are_lost_on_a_live_node_are_made_again(make_cluster, harm):
    run = Run(make_cluster(**SIZE), 2)
    run.watch(until=lambda: run.gates.passes("step") > ROWS / (run.workers * BATCH_ROWS))
    for path in list(run.cluster.disk("n1").glob("store/spill/*")):
        with contextlib.suppress(FileNotFoundError):
            harm(path)
    assert "exact in" in run.watch().program.wait().stdout


def health_events(cluster):
    kinds = "node shunned", "node taken back"
    return [(each["kind"], each["subject"]) for each in cluster.json("events") if each["kind"] in kinds]


def test_one_full_disk_is_left_out_and_taken_back_when_it_has_room(small_disks):
    ballast = fill(small_disks, "n1", leaving=10**6)
    run = Run(small_disks, 3, f"--rows={ROWS // 2}")
    run.watch(until=lambda: health_events(small_disks))
    assert "its disk are full" in small_disks.cli("status").stdout
    ballast.unlink()
    run.watch().check_exact()
    assert health_events(small_disks) == [("node shunned", "n1"), ("node taken back", "n1")]


LARGE_STATE = """
import pathlib, sys, time
import numpy as np, polars as pl
import drumline as dl

def fit(gang):
    state = np.zeros(STATE_MB * 2**17)
    gang.track(state=state)
    for epoch in gang.epochs(3):
        for batch in epoch.batches(150_000 // WORKERS):
            state += np.random.default_rng(gang.rank).random(len(state)) * (epoch.index > 0)
            state[0] = gang.step
            if epoch.index:
                print("second epoch", flush=True)
                while not pathlib.Path(FILLED).exists():
                    time.sleep(0.05)
    return state[0]

STATE_MB, WORKERS = map(int, sys.argv[1:])
FILLED = str(pathlib.Path("filled").absolute())
rows = dl.range(3_000_000, 100).with_columns(pl.col("id").hash(at).alias(f"x{at}") for at in range(8))
result = dl.train(fit, rows, workers=WORKERS, checkpoint_every=10)
print(result.generations, "generations and", result.steps, "steps")
"""


@pytest.mark.parametrize(("state_mb", "workers"), [(3, 3), (8, 3), (40, 1)])
def test_a_disk_that_fills_under_a_member_costs_no_restart_and_no_checkpoint(small_disks, state_mb, workers):
    program = small_disks.start(LARGE_STATE, state_mb, workers)
    wait_for(lambda: "second epoch" in program.stdout, "the rows to be made")
    node = small_disks.status()["gangs"][-1]["members"][0]["node"]
    with open(disk_of(small_disks, node) / "ballast", "wb", buffering=0) as ballast:

        def has_ended():
            with contextlib.suppress(OSError):
                while ballast.write(bytes(2**16)):
                    pass
            (small_disks.work / "filled").touch()
            return program.returncode is not None

        wait_for(has_ended, "the run", 180)
    assert "1 generations and 60 steps" in program.wait().stdout
    assert "could not save" not in program.stderr
    assert ("node shunned", node) in health_events(small_disks)


SLOW_STEPS = """
import time
import numpy as np
import drumline as dl

def fit(gang):
    gang.track(state=np.random.default_rng(0).random(2**18))
    for epoch in gang.epochs(1):
        for _ in epoch.batches(10):
            time.sleep(0.1)

dl.train(fit, dl.range(3000, 4), workers=1, checkpoint_every=5)
"""


def test_checkpoints_are_saved_while_the_only_disk_of_one_zone_is_full(request, monkeypatch):
    monkeypatch.setitem(SIZE, "zones", 2)
    fill(cluster := request.getfixturevalue("small_disks"), "n1", leaving=10**6)
    program = cluster.start(SLOW_STEPS)
    wait_for(lambda: program.returncode is not None or "could not save" in program.stderr, "the run", 180)
    assert "could not save" not in program.stderr
    assert "is saved only in zone 'z0'" in program.wait().stderr
