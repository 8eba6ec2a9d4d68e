"""Start many one-slot nodes on this host, measure them idle, and run the nightly job on them.

Each gang runs once clean and, with --kill, once more while that many nodes die at the same instant halfway
through: members, and all holders of the checkpoint but one. It exits with an error if a node that was not
killed is declared dead, or if the bits differ.
"""

import argparse
import json
import os
import random
import signal
import statistics
import sys
import threading
import time
from pathlib import Path

import psutil

from benchmarks.harness import PROGRAMS, cli, local_cluster, nightly_logs, print_figures, status
from benchmarks.marks import follow_job
from tests.support.machines import signal_machines

JOB = PROGRAMS / "nightly_job.py"
IDLE_S = 5


class MemoryGuard(threading.Thread):
    """Follows the host's memory, and interrupts the benchmark well before it runs out."""

    def __init__(self, floor_gb: float) -> None:
        super().__init__(daemon=True)
        self._floor = floor_gb * 1e9
        self._before = self._least = psutil.virtual_memory().available
        self.start()

    def run(self) -> None:
        while (available := psutil.virtual_memory().available) > self._floor:
            self._least = min(self._least, available)
            time.sleep(0.1)
        print("the host is short of memory", file=sys.stderr)
        os.kill(os.getpid(), signal.SIGINT)

    def take_peak_gb(self) -> float:
        peak, self._least = self._before - self._least, psutil.virtual_memory().available
        return peak / 1e9


def cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def resident_mb(daemon: psutil.Process) -> float:
    return sum(each.memory_info().rss for each in [daemon, *daemon.children(recursive=True)]) / 1e6


def idle_figures() -> dict:
    now, answers = status(), []
    nodes = [psutil.Process(node["pid"]) for node in now["nodes"]]
    leader = next(psutil.Process(each["pid"]) for each in now["controllers"] if each["leader"])
    groups = {"controller": [leader, *leader.children()], "all_nodes": nodes}
    before, started = {name: cpu_s(group) for name, group in groups.items()}, time.monotonic()
    time.sleep(IDLE_S)
    figures = {
        f"idle_{name}_cores": (cpu_s(group) - before[name]) / (time.monotonic() - started)
        for name, group in groups.items()
    }
    for _ in range(3):
        started = time.monotonic()
        cli("status")
        answers.append(time.monotonic() - started)
    return figures | {
        "node_resident_mb": max(map(resident_mb, nodes)),
        "node_proportional_mb": statistics.mean(node.memory_full_info().pss for node in nodes[:50]) / 1e6,
        "controller_mb": resident_mb(leader),
        "worst_status_s": max(answers),
    }


def failover_s() -> float:
    """From the leader's death until its successor has heard from every node."""
    os.killpg(next(each["pid"] for each in status()["controllers"] if each["leader"]), signal.SIGKILL)
    started = time.monotonic()
    status()
    return time.monotonic() - started


def kill_nodes(count: int) -> set[str]:
    """All are stopped first, so that none of them sees another die."""
    while True:
        now = status()
        gang = next(gang for gang in now["gangs"] if gang["state"] == "running")
        if len(gang["saved_on"]) >= 2:
            break
    spared, *victims = gang["saved_on"]
    members = sorted({member["node"] for member in gang["members"]} - set(gang["saved_on"]))
    victims += random.sample(members, count // 2)
    others = [node["id"] for node in now["nodes"] if node["id"] not in (spared, *victims)]
    victims += random.sample(others, count - len(victims))
    pids = [node["pid"] for node in now["nodes"] if node["id"] in victims]
    for number in signal.SIGSTOP, signal.SIGKILL:
        signal_machines(pids, number)
    return set(victims)


def run_job(arguments: list[str], kill: int = 0, at_step: int = 0) -> tuple[dict, set[str]]:
    started, killed = time.time(), set()

    def strike() -> float:
        killed.update(kill_nodes(kill))
        return time.time()

    result, marks, recovery = follow_job([JOB, *arguments], strike if kill else None, at_step)
    if kill and not recovery:
        sys.exit(f"the job ended before step {at_step}, so no node was killed")
    figures = {"total_s": result["ended_at"] - started, "first_step_s": marks[0].at - started}
    kept = ("steps", "median_step_ms", "p99_step_ms", "generations", "loss", "weights")
    return figures | recovery | {key: result[key] for key in kept}, killed


def deaths(after: float) -> set[str]:
    events = json.loads(cli("events", "--json"))
    return {event["subject"] for event in events if event["kind"] == "node died" and event["time"] > after}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--controllers", type=int, default=1)
    parser.add_argument("--gangs", type=int, nargs="*", default=[64, 256])
    parser.add_argument("--kill", type=int, default=0)
    parser.add_argument("--gb", type=float, default=8)
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--memory-floor-gb", type=float, default=25)
    args = parser.parse_args()
    logs = nightly_logs(args.data, args.gb, 0) if args.gangs else None
    guard = MemoryGuard(args.memory_floor_gb)
    with local_cluster(args.nodes, 1, "32MB", args.controllers) as up_s:
        print_figures({"nodes": args.nodes, "up_s": up_s} | idle_figures())
        if args.controllers > 1:
            print_figures({"failover_s": failover_s()})
            cli("up")
        checked_until, clean = 0.0, {}
        for workers in args.gangs:
            for kill in dict.fromkeys([0, args.kill]):
                arguments = [str(logs), f"--workers={workers}", f"--epochs={args.epochs}"]
                figures, killed = run_job(arguments, kill, clean.get("steps", 0) // 2)
                falsely_dead, checked_until = deaths(checked_until) - killed, time.time()
                run = {"nodes": args.nodes, "workers": workers, "killed": len(killed)}
                print_figures(
                    run | figures | {"host_gb": guard.take_peak_gb(), "falsely_dead": len(falsely_dead)}
                )
                clean = clean if kill else figures
                if falsely_dead:
                    sys.exit(f"falsely declared dead: {sorted(falsely_dead)}")
                if figures["weights"] != clean["weights"]:
                    sys.exit("the run that lost nodes did not end with the clean run's bits")
                if killed:
                    cli("up")
        if deaths(checked_until):
            sys.exit("an idle node was declared dead")


if __name__ == "__main__":
    main()
