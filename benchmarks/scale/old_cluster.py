"""What a sweep costs the leader of three controllers with a backup, on a new cluster and on an old one.

The earlier runs are put into the backup, each under a name of its own, and the cluster adopts them.
It then measures the memory that the next leader takes for the job's records.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import msgspec
import psutil

from benchmarks.harness import cli, print_figures, scratch_folder, status
from drumline.backup.layout import VERSION, Backup, StoredRun, new_folder
from drumline.backup.places import Folder
from drumline.protocol.backup_messages import RunDescription, RunHistory, RunVersion
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.types import Artifact
from drumline.storage.artifact_client import digest_of

SWEEP = """
import sys
import numpy as np
import drumline as dl

def fit(gang):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(50_000):
            gang.report(rows=gang.all_reduce(np.ones(1))[0])

@dl.step(repeatable=True)
def features():
    return dl.later(dl.read_csv(sys.argv[1]).materialize)

@dl.step(repeatable=True)
def sweep(features):
    rates = range(int(sys.argv[2]))
    return {rate: dl.later(dl.train, fit, features, workers=1, name=f"eta-{rate}") for rate in rates}

@dl.step(repeatable=True)
def last(sweep):
    raise SystemExit(3)  # A key that has failed keeps its records.
"""


class UnsyncedFolder(Folder):
    def write(self, path: str, data: bytes) -> None:
        (file := Path(self.url, path)).parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(data)


def add_runs(place: Path, token: str, count: int) -> None:
    backup = Backup(UnsyncedFolder(str(place)), [token.encode()])
    backup.checked_listing()
    backup.claim(1, "earlier")
    history = msgspec.msgpack.encode(RunHistory(MetricHistory(), b""))
    for id in (f"r{number + 1}" for number in range(count)):
        run = RunDescription(id, f"old-{id}", 1, 1, {}, 1, None, False, Artifact(id, 0, 1, True, ""), 1, 1)
        backup.begin(folder := new_folder(id, 1, RunVersion(0, 1, True)))
        backup.write_pack(folder, 0, history)
        backup.describe(folder, StoredRun(VERSION, run, (digest_of(history), len(history)), []))


def write_files(top: Path, count: int) -> None:
    for number in range(count):
        (folder := top / f"vehicle-{number // 100:05}").mkdir(parents=True, exist_ok=True)
        (folder / f"part-{number:06}-{uuid.uuid4()}.c000.csv").write_text(f"id\n{number}\n")


def run_to_its_end(*arguments: str) -> None:
    subprocess.run([sys.executable, "-m", "drumline", *arguments], capture_output=True, check=False)


def leader() -> psutil.Process:
    return psutil.Process(next(each["pid"] for each in status()["controllers"] if each["leader"]))


def elections() -> int:
    return sum(event["kind"] == "leader elected" for event in json.loads(cli("events", "--json")))


def measure(work: Path, earlier: int, calls: int) -> dict:
    os.environ["DRUMLINE_DIR"] = str(work / f"cluster-{earlier}")
    cli("backup", "init", place := work / f"backup-{earlier}")
    add_runs(place, cli("token").strip(), earlier)
    try:
        cli("up", "--nodes=3", "--slots=2", "--memory=512MB", "--controllers=3", f"--backup={place}")
        first, before, began = leader(), elections(), time.monotonic()
        cpu_s = sum(first.cpu_times()[:2])
        job = cli(
            "submit", "--detach", "--key=night", work / "code/sweep.py", "--", work / "logs", calls
        ).strip()
        run_to_its_end("logs", "--follow", job)
        figures = {"earlier_runs": earlier, "sweep_s": time.monotonic() - began}
        figures |= {"leader_cpu_s": sum(first.cpu_times()[:2]) - cpu_s, "changes": elections() - before}
        figures["copied"] = len(list(place.glob("completed/*"))) - earlier
        began = time.monotonic()
        first.send_signal(signal.SIGKILL)
        peak = Path(f"/proc/{leader().pid}/status").read_text().partition("VmHWM:")[2].split()[0]
        return figures | {"failover_s": time.monotonic() - began, "next_leader_mib": int(peak) / 1024}
    finally:
        run_to_its_end("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=100)
    parser.add_argument("--files", type=int, default=152_000)
    parser.add_argument("--earlier", type=int, nargs="+", default=[0, 30_000])
    options = parser.parse_args()
    with scratch_folder() as folder:
        write_files((work := Path(folder)) / "logs", options.files)
        (work / "code").mkdir()
        (work / "code/sweep.py").write_text(SWEEP)
        for earlier in options.earlier:
            print_figures(measure(work, earlier, options.calls))


if __name__ == "__main__":
    main()
