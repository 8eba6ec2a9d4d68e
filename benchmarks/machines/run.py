"""Submit the nightly job, at one of the large sizes, to a running cluster, and check its answer.

While it runs, this prints the stages, the room in use and the machines' load. Other options go to the job.
So `night DATA --workers 64 --slots 4` is the plain form on 64 workers, and with `--pieces` the tuned one.
"""

import argparse
import json
import subprocess
import sys
import threading
import time
from itertools import pairwise
from pathlib import Path

from benchmarks.harness import NIGHTLY, PROGRAMS, print_figures, status
from benchmarks.machines.load import Loads
from benchmarks.machines.sizes import SIZES
from benchmarks.marks import marks_in


class Watch:
    def __init__(self, loads: Loads, trace: Path | None) -> None:
        self._loads, self._trace, self._started = loads, trace, time.time()
        self._dead = {node["id"] for node in status()["nodes"] if node["state"] == "dead"}
        self.figures = {"peak_gb": 0.0, "died": []}

    def look(self) -> None:
        now = status()
        if self._trace:
            with (self._trace / "status.jsonl").open("a") as file:
                print(json.dumps([time.time(), now]), file=file)
        job = max(now["jobs"], key=lambda job: int(job["id"][1:]))
        stored, spilled = (
            sum(node[key] for node in now["nodes"]) for key in ("store_bytes", "spilled_bytes")
        )
        dead = {node["id"] for node in now["nodes"] if node["state"] == "dead"}
        self.figures["died"] += sorted(dead - self._dead)
        self._dead = dead
        self.figures["peak_gb"] = max(self.figures["peak_gb"], (stored + spilled) / 1e9)
        self.figures["read_again_gb"] = sum(stage["redone_input_bytes"] for stage in job["stages"]) / 1e9
        self.figures["tasks_redone"] = sum(stage["redone_tasks"] for stage in job["stages"])
        doing = [
            f"{stage['name'][-28:]} {stage['done']}/{stage['tasks']}"
            for stage in job["stages"]
            if stage["done"] < stage["tasks"] and not stage["ended"]
        ]
        doing += [f"step {gang['step']}" for gang in now["gangs"] if gang["job"] == job["id"]]
        troubled = sum(bool(node.get("trouble")) for node in now["nodes"])
        print(
            f"{time.time() - self._started:5.0f} s {'; '.join(doing)} | "
            f"GB {stored / 1e9:.0f}+{spilled / 1e9:.0f}"
            f" dead {len(dead)} troubled {troubled} redone {self.figures['tasks_redone']} | "
            f"{self._loads.line()}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("data", type=Path, help="as for prepare.py")
    parser.add_argument("--copies", type=int, help="instead of the size's")
    parser.add_argument("--workers", type=int, help="likewise, with the same rows in a step")
    parser.add_argument("--listen", default="127.0.0.1", help="this machine's address, for load.py")
    parser.add_argument("--every", type=float, default=5, metavar="SECONDS")
    parser.add_argument("--log", type=Path, default=Path("job.log"), help="for the job's own output")
    parser.add_argument("--epochs", type=int, help="0 leaves only the unchecked steps")
    parser.add_argument("--trace", type=Path, help="for account.py, once the machines' folders are joined")
    args, others = parser.parse_known_args()
    size = SIZES[args.size]._replace(copies=args.copies or SIZES[args.size].copies)
    if args.workers:
        size = size._replace(workers=args.workers, batch=size.batch * size.workers // args.workers)
    if args.epochs is not None:
        size = size._replace(epochs=args.epochs)
    answer = (args.data / f"reference-{size.copies}.json").read_text() if size.epochs else "{}"
    env = [f"PYTHONPATH={NIGHTLY}"]
    if args.trace:
        env = [f"PYTHONPATH={NIGHTLY}:{PROGRAMS / 'tracing'}", f"TRACE_FOLDER={args.trace.resolve()}"]
    command = [sys.executable, "-m", "drumline", "submit", *(f"--env={each}" for each in env)]
    command += [PROGRAMS / "nightly_job.py", "--", args.data.resolve(), f"--answer={answer}"]
    command += [*(f"--{name}={value}" for name, value in size._asdict().items()), *others]

    samples = None
    if args.trace:
        args.trace.mkdir(parents=True)
        command.append(f"--trace={args.trace.resolve()}")
        samples = (args.trace / "loads.jsonl").open("w", buffering=1)
    watch = Watch(loads := Loads(args.listen), args.trace)
    threading.Thread(target=loads.listen, args=[samples], daemon=True).start()
    with args.log.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as job:
        while job.returncode is None:
            try:
                job.wait(args.every)
            except subprocess.TimeoutExpired:
                watch.look()
    watch.look()
    output = args.log.read_text()
    if job.returncode:
        sys.exit(output[-4000:])
    figures = json.loads(next(line for line in output.splitlines() if line.startswith("{")))
    if marks := marks_in(output):
        gaps = (after.at - before.at for before, after in pairwise(marks))
        figures["longest_gap_s"] = max(gaps, default=0.0)
    print_figures({key: value for key, value in figures.items() if not key.endswith("_at")} | watch.figures)


if __name__ == "__main__":
    main()
