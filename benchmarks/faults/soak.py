"""Run jobs of every kind under faults for a long time, and look for leaks from outside the cluster.

Each round is a minute of load. Then the faults are healed, the checkpoints are deleted as their owner would,
and every daemon is measured at rest. A restart would hide a leak, so two nodes are only ever paused, and
after the first quarter so is every controller but one. It exits with an error for a wrong answer or a leak.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.harness import PROGRAMS, cli, local_cluster, print_figures, status
from tests.support.machines import signal_machines

PROGRAM = PROGRAMS / "mixed_jobs.py"
WORK = [
    ("train", 200, 3, 0.005),
    ("train", 100, 6, 0.005),
    ("batch", 8, 20_000, 0.05),
    ("batch", 12, 600_000, 0),  # Spills.
    ("tasks", 40, 200_000, 0.02),
    ("tasks", 500, 10, 0),
    ("failing", 100, 2, 0),
]
WAYS = ["run"] * 5 + ["submit"] * 4 + ["kill"]
SPARED_NODES = ("n0", "n1")
FILE_KINDS = {"etcd/member/snap/db": "etcd_data", "etcd/": "etcd_log", "logs/": "job_logs"}
STREAMS = 2
ROUND_S = 60
JOB_PATIENCE_S = 180
REST_PATIENCE_S = 60
# How far the median of the last quarter may lie above the highest value of the quarter before.
ALLOWED_GROWTH = {
    "memory_mb": 1,
    "helpers_memory_mb": 1,
    "etcd_memory_mb": 10,
    "descriptors": 2,  # Pools of sockets and of threads fill as far as the busiest moment needs.
    "threads": 2,
    "processes": 0,
    "files": 2,
    "disk_mb": 0.5,
    "etcd_data_mb": 0.5,
    "log_mb": 0.1,
}
# These take longer than an hour to reach their limits: etcd's log is three files of 64 MB at most.
CEILINGS = {"etcd_log_mb": 200, "job_logs": 202}


class Load:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.problems: list[str] = []
        self._clean_digests: dict[tuple, str] = {}
        for work in WORK:
            self._run(work, "run", 0)

    def stream(self, until: float, seed: float) -> None:
        rng = random.Random(seed)
        while time.monotonic() < until:
            self._run(rng.choice(WORK), rng.choice(WAYS), rng.uniform(0.5, 2.5))

    def _run(self, work: tuple, way: str, kill_after_s: float) -> None:
        command = [sys.executable, *(["-m", "drumline", "submit"] if way == "submit" else []), PROGRAM]
        patience_s = kill_after_s if way == "kill" else JOB_PATIENCE_S
        self.counts[way] += 1
        try:
            job = subprocess.run(
                [*command, *map(str, work)], capture_output=True, text=True, timeout=patience_s
            )
        except subprocess.TimeoutExpired as error:
            if way != "kill":
                self._complain(f"{way} {work} hung: {error.stderr}")
            return
        if job.returncode == os.EX_TEMPFAIL and "the program began and did not finish" in job.stdout:
            self.counts["lost outside a step"] += 1
            return self._run(work, way, kill_after_s)  # It must still give its answer.
        if job.returncode:
            return self._complain(f"{way} {work} failed: {(job.stdout + job.stderr)[-3000:]}")
        digest = json.loads(job.stdout[job.stdout.rindex('{"job"') :].partition("\n")[0])["digest"]
        if self._clean_digests.setdefault(work, digest) != digest:
            self._complain(f"{way} {work} did not give the clean run's answer")

    def _complain(self, problem: str) -> None:
        self.problems.append(problem)
        print(time.strftime("%T"), problem, file=sys.stderr, flush=True)


def strike(rng: random.Random, may_unseat: bool) -> str:
    """One fault, healed again before it returns."""
    now = status()
    followers = [controller for controller in now["controllers"] if not controller["leader"]]
    controllers = now["controllers"] if may_unseat else followers[-1:]
    victim = rng.choice(controllers if controllers and rng.random() < 0.3 else now["nodes"])
    fault = "pause" if victim["id"] in SPARED_NODES else rng.choice(["pause", "kill", "wipe"])
    signal_machines([victim["pid"]], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    time.sleep(rng.uniform(1, 5))
    if fault == "pause":
        signal_machines([victim["pid"]], signal.SIGCONT)
    elif fault == "wipe":
        shutil.rmtree(victim["dir"])
    cli("up")
    return f"{fault} {'node' if 'slots' in victim else 'leader' if victim['leader'] else 'follower'}"


def come_to_rest(load: Load) -> dict:
    deadline = time.monotonic() + REST_PATIENCE_S
    while True:
        now = status()
        left = [job["id"] for job in now["jobs"] if job["state"] == "running"]
        left += [n["id"] for n in now["nodes"] if n["slots_used"] or n["store_bytes"] or n["spilled_bytes"]]
        if not left:
            break
        if time.monotonic() > deadline:
            load.problems.append(f"jobs, slots or store bytes were left: {left}")
            break
        time.sleep(0.5)
    if runs := [gang["run"] for gang in now["gangs"] if gang["saved_step"] is not None]:
        cli("checkpoints", "delete", *runs)
    time.sleep(2)
    return status()


def anonymous_mb(processes: list[psutil.Process]) -> float:
    """What cannot be paged back in from a file: the heap, and not libraries or the store's fixed arena."""
    return sum((memory := process.memory_info()).rss - memory.shared for process in processes) / 1e6


def measure(daemon: dict) -> dict:
    process, folder = psutil.Process(daemon["pid"]), Path(daemon["dir"])
    children = process.children(recursive=True)
    sizes: dict[str, list[int]] = defaultdict(list)
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            name = str(path.relative_to(folder))
            kind = next((kind for prefix, kind in FILE_KINDS.items() if name.startswith(prefix)), "disk")
            sizes[kind].append(path.stat().st_blocks * 512)
    sizes["log"].append((folder.parents[2] / "logs" / f"{daemon['id']}.log").stat().st_size)
    return {
        "pid": process.pid,
        "memory_mb": anonymous_mb([process]),
        "helpers_memory_mb" if "slots" in daemon else "etcd_memory_mb": anonymous_mb(children),
        "descriptors": sum(each.num_fds() for each in [process, *children]),
        "threads": process.num_threads(),
        "processes": 1 + len(children),
        "files": len(sizes["disk"]),
        "job_logs": len(sizes.pop("job_logs", [])),
    } | {f"{kind}_mb": sum(values) / 1e6 for kind, values in sizes.items()}


def leaks(samples: list[dict]) -> list[str]:
    """Prints each figure of each daemon that lived through the second half, and returns those that grew."""
    found, half = [], samples[len(samples) // 2 :]
    for id, last in samples[-1]["daemons"].items():
        found += [
            f"{name} of {id} is {last[name]}" for name in CEILINGS if last.get(name, 0) > CEILINGS[name]
        ]
        series = [sample["daemons"].get(id, {}) for sample in half]
        lasted = all(each.get("pid") == last["pid"] for each in series)
        for figure in sorted(ALLOWED_GROWTH.keys() & last.keys()) if lasted else ():
            values = [each[figure] for each in series]
            before, after = max(values[: len(values) // 2]), statistics.median(values[len(values) // 2 :])
            print_figures({"daemon": id, "figure": figure, "third_quarter": before, "last_quarter": after})
            if after - before > ALLOWED_GROWTH[figure]:
                found.append(f"{figure} of {id} grew from {before:.4g} to {after:.4g}")
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--samples", type=Path, default=Path("soak.jsonl"), help="gets a line for each round")
    args = parser.parse_args()
    rng, samples, faults = random.Random(args.seed), [], Counter()
    with local_cluster(4, 2, "128MB", controllers=3), args.samples.open("w") as output:
        load, started = Load(), time.monotonic()
        while (minutes := (time.monotonic() - started) / 60) < args.minutes:
            until = time.monotonic() + ROUND_S
            with ThreadPoolExecutor(STREAMS) as pool:
                streams = [pool.submit(load.stream, until, rng.random()) for _ in range(STREAMS)]
                while time.monotonic() < until - 10:
                    time.sleep(rng.uniform(2, 6))
                    faults[strike(rng, may_unseat=minutes < args.minutes / 4)] += 1
                for stream in streams:
                    stream.result()
            now = come_to_rest(load)
            daemons = {daemon["id"]: measure(daemon) for daemon in now["controllers"] + now["nodes"]}
            leader = next(controller["id"] for controller in now["controllers"] if controller["leader"])
            sample = {"minutes": (time.monotonic() - started) / 60, "jobs": load.counts.total()}
            samples.append(sample | {"faults": faults.total(), "leader": leader, "daemons": daemons})
            print(json.dumps(samples[-1]), file=output, flush=True)
    print_figures({"jobs": load.counts, "faults": faults, "failed_jobs": len(load.problems)})
    if problems := load.problems + leaks(samples):
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
