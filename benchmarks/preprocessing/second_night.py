"""The CPU that examples/recurring takes up to its features, with the other 27 days kept and without.

Usage: python -m benchmarks.preprocessing.second_night TRIPS_A_DAY [--on-time]
Without --on-time, each night's late rows change two more days.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.harness import ROOT, cli, local_cluster, scratch_folder
from benchmarks.preprocessing.growth import cpu_seconds
from drumline.system.linux import adopt_orphans

EXAMPLE = ROOT / "examples/recurring"
CUT = "@dl.step(repeatable=True)\ndef serving"
TURNS = 3


def night(folder, number, what):
    day, own = f"2027-01-{number:02}", [psutil.Process().pid]
    began, used = time.monotonic(), cpu_seconds(own)
    cli("submit", folder / "night.py", "--", day, folder / "logs", folder / "trips", folder, "--keep")
    print(f"{what}: CPU {cpu_seconds(own) - used:.1f} s, wall {time.monotonic() - began:.1f} s", flush=True)


def main(folder, trips, *flags):
    source, _ = (EXAMPLE / "night.py").read_text().split(CUT)
    (folder / "night.py").write_text(source)
    days = f"--days={1 + 2 * TURNS}"
    subprocess.run(
        [sys.executable, EXAMPLE / "generate.py", folder / "logs", f"--trips={trips}", days, *flags],
        check=True,
    )
    adopt_orphans()  # So that the machines' time counts.
    with local_cluster(2, 2, "1GB"):
        night(folder, 1, "The first night, which also loads 28 files")
        for turn in range(1, TURNS + 1):
            night(folder, 2 * turn, "One new day")
            cli("kept", "delete", *{each["name"] for each in json.loads(cli("kept", "--json"))})
            night(folder, 2 * turn + 1, "One new day, and all features anew")


if __name__ == "__main__":
    with scratch_folder() as scratch:
        main(Path(scratch), *sys.argv[1:])
