"""Keeps the nightly job's rows, and times later jobs on them: python -m benchmarks.jobs.kept_rows."""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.harness import NIGHTLY, cli, local_cluster, nightly_logs, print_figures, scratch_folder

KEEPS = """
import json, sys, time
import drumline as dl
from nightly import feature_rows

rows, started = dl.concat([feature_rows(sys.argv[1]).materialize()] * int(sys.argv[2])), time.time()
rows.keep("rows", days=1)
print(json.dumps({"keep_s": time.time() - started}))
"""
TRAINS = """
import json, sys, time
import polars as pl
import drumline as dl
from model import Model

def fit(gang):
    model = Model()
    gang.track(weights=model.weights, velocity=model.velocity)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(512):
            model.update(gang.all_reduce(model.backward(batch["x"], batch["y"])))
            return time.time()

dl.connect()
started, launched = time.time(), float(sys.argv[1])
first = max(dl.train(fit, dl.kept("rows"), workers=int(sys.argv[2]), shuffle="blocks").values)
scanned = time.time()
dl.kept("rows").select(pl.col("y").sum()).collect()
times = {"first_step_s": first - started, "from_launch_s": first - launched, "scan_s": time.time() - scanned}
print(json.dumps(times))
"""


def run(program: str, *arguments: object) -> dict:
    command = [sys.executable, "-c", program, *map(str, arguments)]
    return json.loads(subprocess.check_output(command, cwd=NIGHTLY).splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--gb", type=float, default=8, help="of logs")
    parser.add_argument("--times", type=int, default=1, help="keep each row this many times")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    logs = nightly_logs(args.data, args.gb, seed=0)
    with local_cluster(args.nodes, args.slots, "2GB"):
        with scratch_folder() as folder:  # The only path that the cluster has seen goes with it.
            os.symlink(logs, link := Path(folder) / "logs")
            figures = run(KEEPS, link, args.times)
        while (kept := json.loads(cli("kept", "--json"))[0])["copies"] < min(3, args.nodes):
            time.sleep(0.5)
        figures |= {"rows": kept["rows"], "stored_mb": kept["bytes"] / 1e6}
        for _ in range(args.repeats):
            print_figures(figures | run(TRAINS, time.time(), args.workers) | {"load": os.getloadavg()[0]})


if __name__ == "__main__":
    main()
