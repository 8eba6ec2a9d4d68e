"""Seeded random-fault runs of the small nightly job: python -m tests.faults.random_runs --seeds 0:200.

A seed settles the cluster and the faults. Real processes keep their own time, so a failure may take some
repeats to come back: its record and logs are kept.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass, field, replace
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import msgspec

from tests.faults import outside
from tests.faults.checkers import RECOVERY_S, recoveries_s
from tests.faults.hosts import Hosts
from tests.faults.injector import Injector
from tests.faults.record import Began, Called, Copied, Injected, Sampled, Stepped, Trained
from tests.faults.schedule import (
    AILMENTS,
    draw,
    draw_with_ailments,
    draw_with_links,
    draw_with_move,
    draw_with_replicas,
    draw_with_resets,
    draw_with_sickness,
)
from tests.faults.sickness import SICKNESSES, HostsWithDisks, SickHosts
from tests.faults.trial import RESIZING, SMALL, TABLES, Job, Trial, generate_logs, prepare
from tests.support.cluster import Cluster
from tests.support.network import namespaces_work
from tests.support.waiting import note_wait, wait_for

TOO_LATE = "after train returned"
MOVE_S = 2  # From a new copy's start, about until it has taken over.
NOTABLE_STALL_S = 15  # No failure, since the host may be busy, but the story is kept.


@dataclass
class Outcome:
    seed: int
    problems: dict[str, list[str]] = field(default_factory=dict)
    faults: list[tuple[str, str]] = field(default_factory=list)  # What landed, and in which phase.
    generations: int = 0
    takeovers: int = 0  # By a copy, with no restart.
    copies: int = 0  # Members that were added to a running generation.
    has_shared: bool = False  # Whether ranks took a step on shared slots.
    has_had_own_slots: bool = False
    longest_stall_s: float = 0  # From a step, fault or cure to the next step.
    recoveries_s: list[float] = field(default_factory=list)
    spilled: bool = False
    seconds: float = 0

    @property
    def is_notable(self):
        return bool(self.problems) or self.longest_stall_s > NOTABLE_STALL_S


def run_seed(seed, job, folder, draw=draw):
    schedule, outcome, began = draw(seed, job.steps, job.epochs), Outcome(seed), time.monotonic()
    shape = SMALL | {"memory": schedule.memory, "controllers": schedule.controllers, "slots": schedule.slots}
    options = {"submitted": schedule.submitted, "load": schedule.load, "every": schedule.checkpoint_every}
    job = replace(job, replicas=schedule.replicas)
    print(schedule)
    hosts = SickHosts if any(fault.kind in SICKNESSES for fault in schedule.faults) else Hosts
    if has_ailments := any(fault.kind in AILMENTS for fault in schedule.faults):
        hosts = HostsWithDisks
    with contextlib.closing(hosts(folder, **shape) if schedule.namespaces else Cluster(folder)) as cluster:
        cluster.up(**{} if schedule.namespaces else shape)
        with Trial(cluster, job, holds=schedule.holds, **options) as trial:
            injector = Injector(trial.start(), schedule)
            try:
                injector.run()
                trial.finish()
                if has_ailments:
                    wait_for(lambda: _has_all_copies(trial), "three copies of each finished run")
            except Exception:
                outcome.problems["run"] = [traceback.format_exc()]
            outcome.problems |= trial.violations()
            if crashed := [id for id in injector.machines if "Traceback" in cluster.log(id)]:
                outcome.problems["crash"] = [_first_traceback(cluster.log(id)) for id in crashed]
            _count(trial.record, injector.cured_at, job, outcome)
            events = cluster.cli("events", check=False).stdout
            outcome.takeovers = events.count("copy took over") + events.count("gang moved")
            outcome.recoveries_s = recoveries_s(trial.record)
            note_wait("a step after a repair", max(outcome.recoveries_s, default=0), RECOVERY_S)
            if late := [s for s in outcome.recoveries_s if s > RECOVERY_S]:
                outcome.problems["recovery"] = [f"the job went on {s:.0f} s after a repair" for s in late]
            if outcome.is_notable:
                _tell_story(trial)
    outcome.seconds = time.monotonic() - began
    return outcome


def _has_all_copies(trial):
    found = Counter(copy for disk in trial.disks.values() for copy in outside.copies_on(disk))
    finished = [gang for gang in trial.cluster.status()["gangs"] if gang["state"] == "finished"]
    whole = {(copy.owner, copy.step) for copy, count in found.items() if count >= 3}
    return {(gang["run"], gang["saved_step"]) for gang in finished if gang["saved_step"]} <= whole


def _first_traceback(log):
    return log[log.index("Traceback") :][:3000]


def _count(record, cured_at, job, outcome):
    for fault in record[Injected]:
        if (phase := _phase(record, job, fault)) != TOO_LATE:
            outcome.faults.append((f"{fault.kind}: {fault.target}", phase))
    outcome.generations = len({began.generation for began in record[Began]})
    outcome.copies = len(record[Copied])
    stepped = {entry.generation for entry in record[Stepped]}
    shared = {began.generation for began in record[Began] if not began.has_slot}
    outcome.has_shared, outcome.has_had_own_slots = bool(stepped & shared), bool(stepped - shared)
    outcome.spilled = any(any(sample.spilled_bytes.values()) for sample in record[Sampled])
    steps = {entry.at for entry in record[Stepped] + record[Trained][:1]}
    times = sorted([*steps, *cured_at, *(entry.at for entry in record[Called][:1] + record[Injected])])
    outcome.longest_stall_s = max((end - start for start, end in pairwise(times) if end in steps), default=0)


def _phase(record, job, fault):
    """What the job was doing, by the members' own entries."""
    before = next((entry for entry in reversed(record[Stepped]) if entry.at < fault.at), None)
    after = next((entry for entry in record[Stepped] if entry.at > fault.at), None)
    if record[Trained] and record[Trained][0].at < fault.at:
        return TOO_LATE
    if not before:
        return "gang start" if record[Began] and record[Began][0].at < fault.at else "preprocessing"
    if any(0 < fault.at - copy.at < MOVE_S for copy in record[Copied]):
        return "a move"
    follows_fault = any(before.at - 0.05 < other.at < fault.at for other in record[Injected])
    if follows_fault and after and after.generation != before.generation:
        return "recovery"
    return "final commit" if before.step + 1 == job.steps else "training"


def _tell_story(trial):
    record = trial.record
    told = record[Called] + record[Injected] + record[Trained] + [b for b in record[Began] if not b.rank]
    ends = {step.generation: step for step in record[Stepped]}.values()
    beginnings = {step.generation: step for step in reversed(record[Stepped])}.values()
    told += [msgspec.structs.replace(step, row_ids=b"") for step in [*beginnings, *ends]]
    for entry in sorted(told, key=lambda entry: entry.at):
        print(datetime.fromtimestamp(entry.at + time.time() - time.monotonic()).time(), entry)
    print("--- the program", trial.program.output, sep="\n")
    for command in ("status", "events"):
        print(f"--- {command}", trial.cluster.cli(command, check=False).output, sep="\n")


def _run_quietly(seed, job, scratch, draw):
    folder = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=scratch))
    with open(folder / "story.txt", "w") as story, contextlib.redirect_stdout(story):
        try:
            outcome = run_seed(seed, job, folder, draw)
        except Exception:
            outcome = Outcome(seed, {"set-up": [traceback.format_exc()]})
    if not outcome.is_notable:
        shutil.rmtree(folder)
    return outcome


def _summarise(outcomes, schedules, seconds):
    faults = [fault for outcome in outcomes for fault in outcome.faults]
    failed = sorted(outcome.seed for outcome in outcomes if outcome.problems)
    for title, index in ("kind", 0), ("phase", 1):
        print(
            f"Faults by {title}:",
            json.dumps(dict(sorted(Counter(f[index] for f in faults).items())), indent=1),
        )
    traits = {name: sum(getattr(s, name) for s in schedules) for name in ("submitted", "namespaces", "load")}
    traits["three controllers"] = sum(schedule.controllers == 3 for schedule in schedules)
    traits["spilled"] = sum(outcome.spilled for outcome in outcomes)
    print("Runs:", traits)
    print(f"{len(faults)} of {sum(len(s.faults) for s in schedules)} faults landed while the job ran.")
    print(f"{sum(outcome.generations for outcome in outcomes)} generations began.")
    print(f"{sum(outcome.copies for outcome in outcomes)} members were added to running ones.")
    print(f"{sum(outcome.takeovers for outcome in outcomes)} copies took over.")
    if shared := [outcome.seed for outcome in outcomes if outcome.has_shared]:
        print(f"The gang took steps on shared slots in {len(shared)} seeds: {sorted(shared)}")
    if recoveries := [s for outcome in outcomes for s in outcome.recoveries_s]:
        print(f"After {len(recoveries)} repairs of links, the job went on within {max(recoveries):.1f} s.")
    print(f"The longest stall was {max(outcome.longest_stall_s for outcome in outcomes):.1f} s.")
    print(
        f"{len(outcomes) - len(failed)} of {len(outcomes)} seeds passed in {seconds:.0f} s. Failed: {failed}"
    )
    return 1 if failed else 0


def _settle(jobs, settled):
    os.setsid()  # Linux shares the CPU between sessions, and each daemon has one, so injectors would starve.
    cores = sorted(os.sched_getaffinity(0))
    if jobs * Job.workers > len(cores):
        # A gang polls only if it sees a core for each member, and it cannot see the other runs.
        with settled.get_lock():
            first, settled.value = settled.value, settled.value + Job.workers - 1
        os.sched_setaffinity(0, {cores[(first + index) % len(cores)] for index in range(Job.workers - 1)})


@contextlib.contextmanager
def _pool(size):
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(size, context, _settle, (size, context.Value("i"))) as pool:
        try:
            yield pool
        except KeyboardInterrupt:
            for child in multiprocessing.active_children():
                os.kill(child.pid, signal.SIGINT)
            pool.shutdown(cancel_futures=True)
            raise


def _seeds(text):
    bounds = [[int(number) for number in part.split(":")] for part in text.split(",")]
    return [seed for first, *stop in bounds for seed in range(first, *stop or [first + 1])]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=_seeds, default="0:200", help="such as 0:200, or 7,7,7,31")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each keeps about 1.5 cores busy")
    parser.add_argument("--data", type=Path, help="from examples/nightly/generate.py; made if not given")
    parser.add_argument("--epochs", type=int, default=20, help="3 meets as many faults for half the CPU")
    parser.add_argument("--moves", action="store_true", help="throttle a node, and strike as the gang moves")
    parser.add_argument("--replicas", action="store_true", help="strike a gang that has replicas")
    parser.add_argument("--resizes", action="store_true", help="a gang of 7 that may share 2 slots")
    parser.add_argument("--links", action="store_true", help="break only links, in every way and for longer")
    parser.add_argument("--resets", action="store_true", help="reset any connections, inside hosts too")
    parser.add_argument("--sick", action="store_true", help="leave nodes alive, but slow, full or failing")
    parser.add_argument("--ailments", action="store_true", help=", ".join(AILMENTS))
    parser.add_argument("--tables", action="store_true", help="give the model sharded tables")
    args = parser.parse_args()
    drawing = draw_with_move if args.moves else draw_with_links if args.links else draw
    drawing = draw_with_replicas if args.replicas else draw_with_sickness if args.sick else drawing
    drawing = draw_with_resets if args.resets else draw_with_ailments if args.ailments else drawing

    scratch, began, outcomes = Path(tempfile.mkdtemp(prefix="drumline-faults-")), time.monotonic(), []
    print(f"Runs that fail or stall are kept in {scratch}", flush=True)
    with tempfile.TemporaryDirectory(dir=scratch) as shared:
        with open(Path(shared, "clean.txt"), "w") as story, contextlib.redirect_stdout(story):
            data = args.data.absolute() if args.data else generate_logs(Path(shared, "data"))
            shape = (RESIZING if args.resizes else {}) | (TABLES if args.tables else {})
            job = prepare(data, shared, epochs=args.epochs, **shape)
        schedules = [drawing(seed, job.steps, job.epochs) for seed in args.seeds]
        if any(schedule.namespaces for schedule in schedules) and not namespaces_work():
            sys.exit("Some of these seeds need iproute2, nftables and the right to make network namespaces.")
        with _pool(args.jobs) as pool:
            for future in as_completed(
                [pool.submit(_run_quietly, seed, job, scratch, drawing) for seed in args.seeds]
            ):
                outcomes.append(outcome := future.result())
                verdict = "FAILED" if outcome.problems else "ok"
                print(
                    f"seed {outcome.seed}: {verdict} in {outcome.seconds:.0f} s, "
                    f"{outcome.generations} generations, {outcome.takeovers} takeovers, "
                    f"longest stall {outcome.longest_stall_s:.1f} s:",
                    "; ".join(f"{what} in {phase}" for what, phase in outcome.faults),
                    *(f"\n  {name}: {each}" for name, found in outcome.problems.items() for each in found),
                    flush=True,
                )
    if not any(outcome.is_notable for outcome in outcomes):
        scratch.rmdir()
    sys.exit(_summarise(outcomes, schedules, time.monotonic() - began))


if __name__ == "__main__":
    main()
