"""The nightly job's pace on 24 machines in three zones, while they fall sick, are lost, or come and go.

A clean run goes first. Each case gets a fresh cluster and prints one JSON line. The command fails unless all
end with the clean run's bits, and no saved step is lost. It needs the right to make network namespaces.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import NIGHTLY, PROGRAMS, nightly_logs, print_figures
from benchmarks.marks import marks_in
from tests.faults.sickness import SICKNESSES, SickHosts
from tests.support.machines import EACH_NODE_A_MACHINE

NODES, SPARES, ZONES, SLOTS = 24, 18, 3, 2
STABLE = f"n{NODES + SPARES}"  # It has one slot, and no fault strikes it.
POLL_S, RECOVERY_S, LONGEST_RUN = 2.0, 20.0, 5  # The last is in clean runs.
# The stores are scaled down with the rows. A node with a real one keeps its libraries loaded between workers.
STAYS_WARM = """
import sys
if "drumline.node" in sys.orig_argv:
    from drumline.node import daemon
    daemon.STAY_WARM_STORE_BYTES = 0
"""
# As when shuffles fill over half of the disks. A gang's rows still get their copies.
NO_ROOM = """
if "drumline.start" in sys.orig_argv:
    from drumline.runtime.libraries.on_import import on_import
    on_import("drumline.data.scheduler.churn_copies", lambda module: setattr(module, "ROOM_SHARE", 0))
"""
HOG = """
import contextlib, time
import drumline as dl

@dl.remote
def grow():
    held = []
    while True:
        held.append(b"x" * 2**24)
        time.sleep(0.2)

while True:
    for ref in [grow.remote() for _ in range(40)]:
        with contextlib.suppress(dl.WorkerCrashedError):
            dl.get(ref)
"""


class Fleet(SickHosts):
    """A lost machine falls silent. Its address comes back only after all the other spares, with no disk."""

    def __init__(self, root: str, memory: str, options: tuple[str, ...], has_stable: bool) -> None:
        super().__init__(root, nodes=NODES + SPARES + 1, slots=SLOTS, memory=memory, controllers=ZONES)
        self.machines.remove(STABLE)
        self._network.fix_neighbours()
        hook = self.write(EACH_NODE_A_MACHINE + STAYS_WARM, "hook/sitecustomize.py").parent
        self.env["PYTHONPATH"] = f"{hook}:{self.env.get('PYTHONPATH', '')}".rstrip(":")
        self._options, self._spares = (*self._size, *options), deque(self.machines[-SPARES:])
        self.machines[-SPARES:] = [STABLE] * has_stable
        self.zones = {id: int(id[1:]) % ZONES for id in self.machines}

    @property
    def nodes(self) -> list[str]:
        return [id for id in self.machines if id.startswith("n") and id != STABLE]

    def restart(self, *ids: str) -> None:
        for id in ids:
            self._size = (*self._options, f"--zone=z{self.zones[id]}")
            self._size += ("--stable", "--slots=1") * (id == STABLE)
            super().restart(id)

    def lose(self, *ids: str) -> None:
        for id in ids:
            self.cut_off(id)
        for id in ids:
            self._lives[id][-1].kill()
            self._retire(id)

    def give_notice(self, id: str) -> None:
        """The node stops by itself within 30 s."""
        os.kill(self.pid(id), signal.SIGTERM)
        self._retire(id)

    def add(self, zone: int) -> None:
        self.zones[id := self._spares.popleft()] = zone
        self.machines.append(id)
        shutil.rmtree(self.dir / id, ignore_errors=True)
        self.reconnect(id)
        self.restart(id)

    def _retire(self, id: str) -> None:
        self.machines.remove(id)
        self._spares.append(id)


class Night:
    """One submitted job, and what its status has shown."""

    def __init__(self, fleet: Fleet, data: Path, seconds: float, seed: int, replicas: int) -> None:
        self.fleet, self.seconds, self.random = fleet, seconds, random.Random(seed)
        self.faults, self.struck_at, self.went_back = 0, None, False
        self.stops_at: list[float] = []  # Of the faults that were aimed at the gang.
        self.saved_step, self.saved_at, self.timeline = -1, [], []
        for source in *NIGHTLY.glob("*.py"), *PROGRAMS.glob("*.py"):
            shutil.copy(source, fleet.work)
        sizes = f"--scan-s={seconds / 3 * NODES * SLOTS * 0.8}", f"--train-s={seconds * 2 / 3 * 0.9}"
        self.began = time.time()
        self.job = fleet.start_cli("submit", "storm_job.py", "--", data, *sizes, f"--replicas={replicas}")

    def wait(self, until: Callable[[], bool]) -> bool:
        """Returns whether the job is still running."""
        polled_at = 0.0
        while self.job.returncode is None and time.time() < self.began + LONGEST_RUN * self.seconds:
            if (is_due := until()) or time.time() > polled_at + POLL_S:
                polled_at = time.time()
                self._poll()
            if is_due:
                return True
            time.sleep(0.1)
        return False

    def sleep_until(self, at: float) -> bool:
        return self.wait(lambda: time.time() >= at)

    def reach(self, phase: str) -> bool:
        if phase == "preprocessing":
            return self.sleep_until(self.began + self.seconds / 12)
        return self.wait(lambda: self.saved_step > 0) and self.sleep_until(time.time() + self.seconds / 6)

    def members(self) -> list[str]:
        return sorted({each["node"] for gang in self.status["gangs"] for each in gang["members"]})

    def others(self) -> list[str]:
        return sorted({*self.fleet.nodes} - {*self.members(), self.status["jobs"][0]["node"]})

    def note_fault(self) -> None:
        self.faults, self.struck_at = self.faults + 1, self.struck_at or time.time()

    def figures(self) -> dict:
        found = {"total_s": time.time() - self.began, "faults": self.faults, "went_back": self.went_back}
        if self.job.returncode != 0:
            return found | {"saved_step": self.saved_step, "error": self.job.output[-600:]}
        marks = marks_in(self.job.stdout)
        at, steps = [mark.at for mark in marks], np.maximum.accumulate([mark.step for mark in marks])
        since = max(at[0], (self.struck_at or 0) + RECOVERY_S)
        if since < at[-1]:
            found["later_steps_per_s"] = (steps[-1] - np.interp(since, at, steps)) / (at[-1] - since)
        for stop_at in self.stops_at:
            reached = steps[np.searchsorted(at, stop_at + 1) - 1]  # A mark may have been on its way.
            if (past := np.searchsorted(steps, reached, side="right")) < len(at):
                found.setdefault("caught_up_s", []).append(round(at[past] - stop_at, 1))
        found |= {"first_step_s": at[0] - self.began, "unsaved_s": max(np.diff(self.saved_at), default=0)}
        return found | json.loads(next(line for line in self.job.stdout.splitlines() if line.startswith("{")))

    def _poll(self) -> None:
        if not (answer := self.fleet.cli("status", "--json", check=False)).returncode:
            self.status = json.loads(answer.stdout)
            stages = (
                f"{each['done']}+{each['redone_tasks']}"
                for job in self.status["jobs"]
                for each in job["stages"]
            )
            self.timeline.append(
                f"{time.time() - self.began:.0f} s: tasks done and redone {' '.join(stages)}"
            )
            step = max((gang["saved_step"] or -1 for gang in self.status["gangs"]), default=-1)
            self.went_back |= step < self.saved_step
            self.saved_at += [time.time()] * (step > self.saved_step)
            self.saved_step = max(step, self.saved_step)


@contextlib.contextmanager
def sicken(night: Night, sickness: str, where: str) -> Iterator[None]:
    with contextlib.ExitStack() as lasting:
        if night.reach(where):
            node = night.random.choice(night.members() if where == "member" else night.others())
            lasting.enter_context(SICKNESSES[sickness](night.fleet, node))
            night.note_fault()
        yield


@contextlib.contextmanager
def churn(night: Night, every_s: float, spares_gang: bool = False, how: str = "lose") -> Iterator[None]:
    fleet = night.fleet
    while night.sleep_until(night.began + (night.faults + 1) * every_s):
        getattr(fleet, how)(node := night.random.choice(night.others() if spares_gang else fleet.nodes))
        fleet.add(fleet.zones[node])
        night.note_fault()
    yield


@contextlib.contextmanager
def stop_gang(night: Night, by_program: bool = False) -> Iterator[None]:
    """Loses a member's machine or the program's, each time that the gang has long been back at its pace."""
    fleet, is_running = night.fleet, night.wait(lambda: night.saved_step > 0)
    while is_running and night.faults < 4 and night.sleep_until(time.time() + 6):
        program, saved_step = night.status["jobs"][0]["node"], night.saved_step
        node = program if by_program else night.random.choice(sorted({*night.members()} - {program}))
        night.stops_at.append(time.time())
        fleet.lose(node)
        fleet.add(fleet.zones[node])
        night.note_fault()
        is_running = night.wait(lambda past=saved_step + 100: night.saved_step > past)
    yield


@contextlib.contextmanager
def lose_zone(night: Night) -> Iterator[None]:
    """The program's, in which the leader is taken to be."""
    if night.reach("training"):
        zones = (fleet := night.fleet).zones
        lost = [id for id in fleet.nodes if zones[id] == zones[night.status["jobs"][0]["node"]]]
        fleet.lose(fleet.leader(), *lost)
        night.note_fault()
    yield


@contextlib.contextmanager
def hog_memory(night: Night) -> Iterator[None]:
    if night.reach("training"):
        night.fleet.start(HOG)
        night.note_fault()
    yield


CASES = {
    "churn-outside": partial(churn, every_s=10, spares_gang=True),
    "churn-10": partial(churn, every_s=10),
    "churn-5": partial(churn, every_s=5),
    "churn-sigterm": partial(churn, every_s=10, how="give_notice"),
    "churn-sigterm-5": partial(churn, every_s=5, how="give_notice"),
    "members": stop_gang,
    "program": partial(stop_gang, by_program=True),
    "zone": lose_zone,
    "no-room-10": partial(churn, every_s=10),
    "no-room-5": partial(churn, every_s=5),
    "memory": hog_memory,
} | {
    f"{sickness}-{where}".replace(" ", "-"): partial(sicken, sickness=sickness, where=where)
    for sickness in SICKNESSES
    for where in ("preprocessing", "member", "outside")
}


def run(case: str, data: Path, args: argparse.Namespace) -> dict:
    limit = ("--memory-limit=700MB",) * (case == "memory")
    with breakable_cluster(Fleet, memory=args.memory, options=limit, has_stable=args.stable) as fleet:
        if case.startswith("no-room"):
            fleet.write(EACH_NODE_A_MACHINE + STAYS_WARM + NO_ROOM, "hook/sitecustomize.py")
        night = Night(fleet.up(), data, args.seconds, args.seed, args.replicas)
        with CASES.get(case, contextlib.nullcontext)(night):
            night.wait(lambda: False)
            figures = {"case": case} | night.figures()
        if args.logs:
            args.logs.mkdir(exist_ok=True)
            told = [fleet.cli(command, check=False).output for command in ("events", "status")]
            (args.logs / f"{case}.log").write_text("\n".join([night.job.output, *night.timeline, *told]))
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=["clean", *CASES], help="by default, all of them")
    parser.add_argument("--seconds", type=float, default=300, help="of a clean run, roughly")
    parser.add_argument("--gb", type=float, default=2, help="of logs")
    parser.add_argument("--memory", default="16MB", help="of each store")
    parser.add_argument("--seed", type=int, default=0, help="of the faults")
    parser.add_argument("--stable", action="store_true", help="give the program a machine that stays")
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--logs", type=Path, help="a folder for each case's output and events")
    parser.add_argument(
        "--clean", type=Path, help="a file that keeps the clean run's figures for the next use"
    )
    args = parser.parse_args()
    data, failed = nightly_logs(args.data, args.gb, 0), []
    is_known = args.clean and args.clean.exists()
    print_figures(clean := json.loads(args.clean.read_text()) if is_known else run("clean", data, args))
    if "error" in clean:
        sys.exit("the clean run failed")
    if args.clean:
        args.clean.write_text(json.dumps(clean))
    for case in (each for each in args.case or CASES if each != "clean"):
        figures = run(case, data, args)
        if figures["went_back"] or figures.get("weights") != clean["weights"]:
            failed.append(case)
        else:
            if later := figures.pop("later_steps_per_s", None):
                figures["pace_after_20_s"] = later / clean["later_steps_per_s"]
            figures["pace"] = clean["total_s"] / figures["total_s"]
        print_figures(figures)
    if failed:
        sys.exit(
            f"these lost a saved step, or did not end in time with the clean run's bits: {', '.join(failed)}"
        )


if __name__ == "__main__":
    main()
