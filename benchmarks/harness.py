"""What the benchmarks share: a fresh local cluster, generated logs, and one JSON line."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
NIGHTLY = ROOT / "examples" / "nightly"
PROGRAMS = ROOT / "benchmarks" / "programs"


def cli(*arguments: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "drumline", *map(str, arguments)], text=True)


def status() -> dict:
    return json.loads(cli("status", "--json"))


def scratch_folder() -> tempfile.TemporaryDirectory:
    return tempfile.TemporaryDirectory(prefix="drumline-benchmark-")


@contextlib.contextmanager
def local_cluster(nodes: int, slots: int, memory: str, controllers: int = 1) -> Iterator[float]:
    """Make a cluster the default for this process and its children. Yields the seconds it took to start."""
    with scratch_folder() as folder:
        os.environ["DRUMLINE_DIR"] = folder
        try:
            started = time.monotonic()
            cli("up", "--nodes", nodes, "--slots", slots, "--memory", memory, "--controllers", controllers)
            yield time.monotonic() - started
        finally:
            cli("down")


def nightly_logs(root: Path, gb: float, seed: int) -> Path:
    """Generate logs and their reference answer, unless an earlier run did."""
    folder = (root / f"{gb:g}gb-seed{seed}").resolve()
    if not (folder / "reference.json").exists():
        shutil.rmtree(folder, ignore_errors=True)
        generate = [sys.executable, NIGHTLY / "generate.py", folder, "--gb", str(gb), "--seed", str(seed)]
        subprocess.run(generate, check=True)
        answer = subprocess.check_output([sys.executable, NIGHTLY / "reference.py", folder])
        (folder / "reference.json").write_bytes(answer)
        os.sync()  # Or the kernel writes the logs out during the timed run.
    return folder


def print_figures(figures: dict) -> None:
    rounded = {
        key: float(f"{value:.4g}") if isinstance(value, float) else value for key, value in figures.items()
    }
    print(json.dumps(rounded), flush=True)
