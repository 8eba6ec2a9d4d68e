"""Start 20 jobs at once on 32 slots: gangs of mixed sizes, batch work and plain tasks.

Steps, blocks and tasks sleep, so that this measures the sharing of slots and not the host's cores. It reports
how busy the slots were while work waited, and how long jobs waited, from the controller's status. A slot that
is held is not always at work, so it also reports the share of all slot time that went to the users' code.
"""

import argparse
import asyncio
import json
import random
import statistics
import subprocess
import sys
import time
from collections import Counter

from benchmarks.harness import PROGRAMS, local_cluster, print_figures
from drumline.cli.common import connected
from drumline.protocol.status_messages import GetStatus, Status

PROGRAM = PROGRAMS / "mixed_jobs.py"
NODES, SLOTS = 8, 4
GANGS = (2, 3, 4, 4, 6, 8, 8, 12, 16, 20, 24, 32)
STEP_S, TASK_S = 0.05, 0.25
SAMPLE_S = 0.05


def draw_jobs(seed: int) -> list[tuple[str, int, int, float]]:
    rng = random.Random(seed)
    jobs = [("train", rng.randrange(60, 200, 2), workers, STEP_S) for workers in GANGS]
    jobs += [("batch", rng.randrange(100, 400), 100, TASK_S) for _ in range(4)]
    jobs += [("tasks", rng.randrange(100, 400), 100, TASK_S) for _ in range(4)]
    rng.shuffle(jobs)
    return jobs


async def watch(programs: list[subprocess.Popen]) -> list[tuple[float, Status]]:
    """The status again and again, each with the time that it stands for."""
    samples, last = [], time.monotonic()
    async with connected(None) as client:
        while any(program.poll() is None for program in programs):
            await asyncio.sleep(SAMPLE_S)
            now = await client.ask(GetStatus())
            samples.append((time.monotonic() - last, now))
            last += samples[-1][0]
    return samples


def waiting_jobs(now: Status) -> set[str]:
    """Those with a gang in the queue, or with batch work and not one slot."""
    return {job.id for job in now.jobs if job.waiting_for and "slots" in job.waiting_for} | {
        gang.job for gang in now.gangs if gang.state == "reserving"
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--seed", type=int, default=0)
    jobs = draw_jobs(parser.parse_args().seed)
    with local_cluster(NODES, SLOTS, "256MB"):
        programs = [
            subprocess.Popen([sys.executable, PROGRAM, *map(str, job)], stdout=subprocess.PIPE, text=True)
            for job in jobs
        ]
        samples = asyncio.run(watch(programs))
    if any(program.returncode for program in programs):
        sys.exit("a job failed")
    results = [json.loads(program.stdout.read()) for program in programs]

    waits, pressed_s, used_s = Counter(), 0.0, 0.0
    for seconds, now in samples:
        waits.update(dict.fromkeys(waiting := waiting_jobs(now), seconds))
        if waiting:
            pressed_s += seconds
            used_s += seconds * sum(node.slots_used for node in now.nodes)
    total_s = max(result["ended"] for result in results) - min(result["asked"] for result in results)
    work_s = sum(size * unit_s * (width if kind == "train" else 1) for kind, size, width, unit_s in jobs)
    figures = {
        "total_s": total_s,
        "work_waited_s": pressed_s,
        "busy_while_waiting": used_s / (pressed_s * NODES * SLOTS),
        "user_code_share": work_s / (total_s * NODES * SLOTS),
    }
    for name, kinds in {"": "train batch tasks", "gang_": "train", "batch_": "batch tasks"}.items():
        own = [waits[result["job"]] for job, result in zip(jobs, results, strict=True) if job[0] in kinds]
        figures |= {f"median_{name}wait_s": statistics.median(own), f"worst_{name}wait_s": max(own)}
    print_figures(figures)


if __name__ == "__main__":
    main()
