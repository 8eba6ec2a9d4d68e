"""The time from a fault to the gang's next step. Every run must end with a clean run's bits.

`member` kills one member's process. The others strike a machine that holds members, rows and a copy of the
checkpoint. `cut` makes its packets vanish, and needs the right to make network namespaces.
"""

import argparse
import json
import os
import signal
import sys
import time

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import PROGRAMS, print_figures
from benchmarks.marks import marks_in, recovery_figures
from tests.faults.hosts import Hosts
from tests.support.cluster import Cluster
from tests.support.waiting import wait_for

JOB = PROGRAMS / "gang_job.py"
FAULTS = ["member", "kill", "pause", "cut"]


def saved_gang(status: dict) -> dict | None:
    return next((gang for gang in status["gangs"] if gang["state"] == "running" and gang["saved_on"]), None)


def run_with_fault(cluster: Cluster, fault: str, arguments: list[str]) -> dict:
    job = cluster.start(JOB, "--marks", *arguments)
    job.wait_for_output("mark")
    gang = cluster.wait_for_status(saved_gang)
    member = max(gang["members"], key=lambda member: member["node"] in gang["saved_on"])
    node, struck_at = member["node"], time.time()
    match fault:
        case "member":
            os.kill(member["pid"], signal.SIGKILL)
        case "kill":
            cluster.wipe(node)
        case "pause":
            cluster.pause(node)
        case "cut":
            cluster.cut_off(node)
    run = json.loads(job.wait().stdout.splitlines()[-1])
    if fault == "cut":
        cluster.reconnect(node)
    elif fault == "pause":
        cluster.resume(node)
    elif fault == "kill":
        cluster.up()
    wait_for(lambda: all(node["state"] == "alive" for node in cluster.status()["nodes"]), "the node's return")
    figures = recovery_figures(marks_in(job.stdout), struck_at)
    return figures | {key: run[key] for key in ("generations", "weights")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to gang_job.py.")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS[:-1])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    args, job = parser.parse_known_args()
    size = {"nodes": args.nodes, "slots": args.slots, "memory": "1GB"}
    with breakable_cluster(Hosts, **size) if "cut" in args.faults else breakable_cluster(Cluster) as cluster:
        cluster.up() if "cut" in args.faults else cluster.up(**size)
        clean = json.loads(cluster.run(JOB, *job).stdout.splitlines()[-1])
        print_figures({"first_step_s": clean["ends"][0] - clean["began"]})
        for fault in args.faults * args.repeats:
            run = run_with_fault(cluster, fault, job)
            print_figures({"fault": fault} | run)
            if run["weights"] != clean["weights"]:
                sys.exit("a run with a fault did not end with the clean run's bits")


if __name__ == "__main__":
    main()
