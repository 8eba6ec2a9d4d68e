"""Memory collapse: rows ten times the stores, made four times as fast as they are read."""

import contextlib
import os
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from tests.faults import outside
from tests.faults.checkers import SLOT_BYTES
from tests.faults.scenarios import moves
from tests.faults.scenarios.gates import Gates
from tests.faults.scenarios.wide_rows import BATCH_ROWS, BLOCK_ROWS
from tests.support.waiting import wait_for

NODES, SLOTS, STORE_BYTES = ("n0", "n1", "n2"), 2, 32 * 2**20
SIZE = {"nodes": len(NODES), "slots": SLOTS, "memory": "32MB"}
STORES_BYTES = len(NODES) * STORE_BYTES
ROWS, ROW_BYTES = 1_000_000, 1032
DISK_BYTES = 500 * 10**6


class Run:
    def __init__(self, cluster, epochs, *options, workers=3):
        self.cluster, self.gates, self.workers = cluster, Gates(cluster.work), workers
        words = cluster.work, f"--rows={ROWS}", f"--epochs={epochs}", f"--workers={workers}", *options
        self.program = cluster.start(moves.program("wide_rows"), *words)
        self.spill_files, self.most_ahead = {}, 0

    def watch(self, until=lambda: False):
        """Check the nodes' memory as the kernel counts it, until the program ends or the condition holds."""
        pids = {node: self.cluster.pid(node) for node in NODES}
        disks = {node: disk_of(self.cluster, node) for node in NODES}

        def look():
            made, sample = self.gates.passed("row *") * BLOCK_ROWS, outside.sample(pids, disks)
            for node, shared in sample.shared_bytes.items():
                assert shared <= STORE_BYTES
                assert shared + sample.private_bytes[node] <= STORE_BYTES + SLOTS * SLOT_BYTES
            for path in (path for disk in disks.values() for path in disk.glob("store/spill/*")):
                with contextlib.suppress(FileNotFoundError):
                    self.spill_files[path] = path.stat().st_size
            read = self.gates.passes("step") * BATCH_ROWS * self.workers
            self.most_ahead = max(self.most_ahead, (made - read) * ROW_BYTES)
            return self.program.returncode is not None or until()

        wait_for(look, "the run", 400)
        return self

    @property
    def spilled(self):
        """Over the whole run, and not at one time."""
        return sum(self.spill_files.values())

    def check_exact(self):
        assert "exact in 1 generations" in self.program.wait().stdout


def disk_of(cluster, node):
    """As the node sees it, which may be through mounts of its own."""
    return Path(f"/proc/{cluster.pid(node)}/root{cluster.disk(node)}")


@pytest.mark.parametrize("workers", [3, 5], ids=["a free slot on each node", "one free slot"])
def test_for_one_epoch_producers_slow_down_and_next_to_nothing_spills(make_cluster, workers):
    assert ROWS * ROW_BYTES >= 10 * STORES_BYTES
    run = Run(make_cluster(**SIZE), 1, workers=workers).watch()
    run.check_exact()
    print(f"{run.most_ahead:,} bytes ahead, {run.spilled:,} spilled")
    assert run.most_ahead <= 2 * STORES_BYTES
    assert run.spilled <= ROWS * ROW_BYTES / 50
    assert run.gates.passes("block") < 1.5 * ROWS / BLOCK_ROWS  # Slow tasks are raced, but none is dropped.


@pytest.mark.parametrize("options", [[], ["--shuffled"]], ids=["mapped", "shuffled"])
def test_for_several_epochs_rows_spill_and_a_worker_killed_for_memory_is_retried(make_cluster, options):
    run = Run(make_cluster(**SIZE), 3, f"--doomed-row={ROWS // 2}", *options).watch()
    run.check_exact()
    assert run.gates.passes("killed")
    assert run.spilled >= ROWS * ROW_BYTES - STORES_BYTES
    assert run.gates.passes("block") < 1.5 * ROWS / BLOCK_ROWS  # Slow tasks are raced, but none is dropped.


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
    return shutil.disk_usage(ballast).free < BLOCK_ROWS * ROW_BYTES


def test_a_full_disk_gives_out_of_space_and_the_cluster_serves_the_next_job(small_disks):
    deaths = moves.node_deaths(small_disks)
    ballasts = [fill(small_disks, node, leaving=50 * 10**6) for node in NODES]
    program = Run(small_disks, 2).watch().program
    assert program.returncode != 0
    assert program.stderr.count("OutOfSpaceError: ") == 1, program.stderr
    wait_for(lambda: not any(map(is_full, ballasts)), "the spill files to go")
    Run(small_disks, 1).watch().check_exact()
    assert moves.node_deaths(small_disks) == deaths


def test_producers_wait_for_a_full_disk_and_go_on_when_it_has_room(small_disks):
    ballasts = [fill(small_disks, node, leaving=50 * 10**6) for node in NODES]
    run = Run(small_disks, 2).watch(until=lambda: any(map(is_full, ballasts)))
    time.sleep(5)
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
