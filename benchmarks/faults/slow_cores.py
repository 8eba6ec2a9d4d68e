"""Slow down the cores of the machine that has a given rank. Run it as root on every machine of a cluster.

A real-time process takes most of each millisecond on each chosen core, as a busy neighbour on the host would.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from multiprocessing import Process

PERIOD_S = 1e-3


def occupy(core: int, slowness: float, until: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while (now := time.time()) < until:
        while time.time() < now + PERIOD_S * (1 - 1 / slowness):
            pass
        time.sleep(PERIOD_S / slowness)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node", help="the id of this machine's node")
    parser.add_argument("--rank", type=int, default=-1)
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--slowness", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    status = json.loads(subprocess.check_output([sys.executable, "-m", "drumline", "status", "--json"]))
    if status["gangs"][0]["members"][args.rank]["node"] == args.node:
        print(f"slowed {args.node} at {time.time():.1f}", flush=True)
        for core in sorted(os.sched_getaffinity(0))[-args.cores :]:
            Process(target=occupy, args=(core, args.slowness, time.time() + args.seconds)).start()


if __name__ == "__main__":
    main()
