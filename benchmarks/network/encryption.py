"""What encryption costs the nightly job and an all-reduce, on nodes in network namespaces.

Each round runs one cluster that encrypts and one that has opted out, in alternating order. Needs the right
to make network namespaces.
"""

import argparse
import contextlib
import io
import json
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.harness import ROOT, nightly_logs, print_figures
from benchmarks.jobs.nightly import JOB, SIZES, Size
from drumline.rpc.handshake import UNENCRYPTED_PREFIX
from tests.faults.hosts import Hosts


def last_figures(cluster: Hosts, program: Path, *arguments: str) -> dict:
    output = cluster.run(program, *arguments, timeout=900).stdout
    return json.loads([line for line in output.splitlines() if line.startswith("{")][-1])


def sent_bytes(cluster: Hosts) -> int:
    tables = [Path(f"/proc/{cluster.pid(id)}/net/dev").read_text() for id in cluster.machines]
    return sum(int(table.partition("eth0:")[2].split()[8]) for table in tables)


def measure(size: Size, data: Path, epochs: int, encrypts: bool) -> dict:
    logs, warm_up = nightly_logs(data, size.gb, 0), nightly_logs(data, 0.25, 0)
    with (
        tempfile.TemporaryDirectory(prefix="drumline-benchmark-") as folder,
        contextlib.redirect_stdout(io.StringIO()),
        contextlib.closing(Hosts(folder, nodes=size.nodes, slots=size.slots, memory=size.memory)) as cluster,
    ):
        cluster.env["DRUMLINE_TOKEN"] = UNENCRYPTED_PREFIX * (not encrypts) + cluster.env["DRUMLINE_TOKEN"]
        cluster.env["PYTHONPATH"] = str(ROOT)  # Its programs start in another folder.
        node_mb = psutil.Process(cluster.up().pid("n0")).memory_info().rss / 1e6
        last_figures(cluster, JOB, str(warm_up), "--epochs=0")
        sent, started = sent_bytes(cluster), time.time()
        job = last_figures(cluster, JOB, str(logs), f"--workers={size.workers}", f"--epochs={epochs}")
        sent = sent_bytes(cluster) - sent
        options = "--running", f"--ranks={size.workers}", "--bytes=41996", "--seconds=0.5"
        all_reduce = last_figures(cluster, ROOT / "benchmarks/network/all_reduce.py", *options)
    return {
        "encrypts": encrypts,
        "total_s": job["ended_at"] - started,
        "median_step_ms": job["median_step_ms"],
        "sent_gb": sent / 1e9,
        "all_reduce_us": all_reduce["median_us"],
        "node_mb": node_mb,
        "weights": job["weights"][:8],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    args = parser.parse_args()
    totals_s = {True: [], False: []}
    for round in range(args.rounds):
        for encrypts in (True, False) if round % 2 else (False, True):
            print_figures(figures := measure(SIZES[args.size], args.data, args.epochs, encrypts))
            totals_s[encrypts].append(figures["total_s"])
    print_figures({"over_plain": statistics.median(totals_s[True]) / statistics.median(totals_s[False])})


if __name__ == "__main__":
    main()
