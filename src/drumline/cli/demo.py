"""The command that runs the nightly example on a cluster of its own."""

import contextlib
import os
import subprocess
import sys
import tempfile
from importlib import import_module
from pathlib import Path
from typing import Annotated

from typer import Exit, Option

from drumline.cli.common import Dir
from drumline.launch.private import PrivateCluster


def demo(
    gb: Annotated[float, Option(min=0.1, help="How many gigabytes of logs to make.")] = 0.25,
    epochs: Annotated[int, Option(min=1)] = 20,
    dir: Dir = None,
) -> None:
    """Make sample logs, start a private cluster, run the nightly job on it, and clean up."""
    example = Path(next(iter(import_module("drumline_demo").__path__)))  # Packaged from examples/nightly.
    with tempfile.TemporaryDirectory(prefix="drumline-demo-") as data:
        print(f"Making {gb:g} GB of vehicle logs...", flush=True)
        _run(example / "generate.py", data, ["--gb", gb], {})
        print("Starting 4 nodes of 2 slots, to preprocess them and train on 4 workers...", flush=True)
        with contextlib.closing(PrivateCluster(nodes=4, slots=2, memory="512MB")) as cluster:
            _run(
                example / "nightly.py", data, ["--workers", 4, "--epochs", epochs], cluster.endpoint.variables
            )
    print(f"Cleaned up. The program was {example / 'nightly.py'}.")


def _run(script: Path, data: str, options: list[object], variables: dict[str, str]) -> None:
    """In the data's folder, since `multiprocessing` fails in one that the user may not enter."""
    command = [sys.executable, str(script), data, *map(str, options)]
    if code := subprocess.call(command, cwd=data, env=os.environ | variables):
        raise Exit(code)
