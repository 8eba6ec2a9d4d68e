"""A run of `wide_rows` whose nodes are watched from outside."""

import contextlib
from pathlib import Path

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


class Run:
    def __init__(self, cluster, epochs, *options, workers=3):
        self.cluster, self.gates, self.workers = cluster, Gates(cluster.work), workers
        words = cluster.work, f"--rows={ROWS}", f"--epochs={epochs}", f"--workers={workers}", *options
        self.program = cluster.start(moves.program("wide_rows"), *words)
        self.spill_files, self.most_ahead = {}, 0
        self.spilled_before_steps = 0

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
            if not read:
                self.spilled_before_steps = self.spilled
            return self.program.returncode is not None or until()

        wait_for(look, "the run", 400)
        return self

    def most_mixed_ahead(self):
        """All rows are scattered before the first step, so it is their last stage that must slow down."""
        ahead = [0]

        def look():
            if self.gates.passes("step"):
                stages = self.cluster.status()["jobs"][-1]["stages"]
                made = sum(stage["rows"] for stage in stages if stage["name"].endswith("> rows"))
                ahead.append((made - self.gates.passes("step") * BATCH_ROWS * self.workers) * ROW_BYTES)
            return self.program.returncode is not None

        wait_for(look, "the run", 400)
        return max(ahead)

    @property
    def spilled(self):
        """Over the whole run, and not at one time."""
        return sum(self.spill_files.values())

    @property
    def remade_blocks(self):
        """Those that were stored, and then made again. Raced copies of slow tasks are not among them."""
        stages = self.cluster.status()["jobs"][-1]["stages"]
        assert sum(stage["rows"] for stage in stages) >= ROWS, "the program's last report is missing"
        return sum(stage["redone_tasks"] for stage in stages)

    def check_exact(self):
        assert "exact in 1 generations" in self.program.wait().stdout


def disk_of(cluster, node):
    """As the node sees it, which may be through mounts of its own."""
    return Path(f"/proc/{cluster.pid(node)}/root{cluster.disk(node)}")
