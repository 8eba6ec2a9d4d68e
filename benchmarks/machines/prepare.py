"""Make a size's logs. Run it on every machine, and with `--reference` on the one that will call `run.py`."""

import argparse
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.harness import NIGHTLY
from benchmarks.machines.sizes import LOGS_GB, SIZES
from benchmarks.programs import link_copies

SAME_TIME = 1_790_000_000  # Hosts' copies of a file must have one modification time.


def generate(data: Path, seed: int) -> None:
    """One large file for each collector, as Fernhollow's are."""
    command = [sys.executable, NIGHTLY / "generate.py", data, f"--gb={LOGS_GB}", f"--seed={seed}"]
    subprocess.run(command, check=True)
    for chunk in sorted((data / "logs").iterdir()):
        with chunk.open("rb") as part, chunk.with_stem(chunk.stem.split("-")[0]).open("ab") as whole:
            if whole.tell():
                part.readline()
            shutil.copyfileobj(part, whole)
        chunk.unlink()
    for file in [*(data / "logs").iterdir(), data / "routes.csv"]:
        os.utime(file, (SAME_TIME, SAME_TIME))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("data", type=Path, help="the same folder on every machine")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--copies", type=int, help="instead of the size's")
    parser.add_argument("--reference", action="store_true", help="also compute the right answer")
    args = parser.parse_args()
    copies = args.copies or SIZES[args.size].copies
    if not (args.data / "logs").exists():
        generate(args.data, args.seed)
    link_copies.link(args.data, copies)
    if args.reference:
        answer = json.dumps(link_copies.answer(args.data, copies))
        (args.data / f"reference-{copies}.json").write_text(answer)
    os.sync()  # Or the kernel writes the logs out during the timed run.


if __name__ == "__main__":
    main()
