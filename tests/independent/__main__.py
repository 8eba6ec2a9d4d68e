"""`python -m tests.independent local|load|check`. See README.md."""

import argparse
import os
import sys
import time
from pathlib import Path

from tests.independent import check, check_everyday, check_writers
from tests.independent.everyday import TRAINERS, Everyday
from tests.independent.rig import UNSHARE, Rig, random_faults
from tests.independent.workload import Workload
from tests.independent.writers import Writers


def judge(record):
    checker = {"Workload": check, "Everyday": check_everyday, "Writers": check_writers}[
        record["load"][0]["name"]
    ]
    found = check.breaches(record, checker.CHECKS)
    print(checker.summary(record))
    for name in (each.__name__ for each in checker.CHECKS):
        print(f"{name}: {f'{len(found[name])} BREACHES' if name in found else 'held'}")
        for breach in found.get(name, [])[:5]:
            print(f"    {breach}")
    counts = check_writers.exercised(record) if checker is check_writers else {}
    for name, count in counts.items():
        print(f"{name}: {count or 'NONE'}")
    verdict = "FAILED" if found else "PASSED" if all(counts.values()) else "INCOMPLETE"
    print(verdict)
    return verdict != "PASSED"


def chosen_load(options, record, shared):
    if options.writers:
        return Writers(record, shared)
    return Everyday(record, shared, options.trainers) if options.everyday else Workload(record, shared)


def local(options):
    if os.getpid() != 1:  # As the first process of its namespace, it takes all others with it when it ends.
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, "-m", "tests.independent", *sys.argv[1:]])
    record = options.folder.resolve() / "record"
    record.mkdir(parents=True)
    workload = chosen_load(options, record, shared=record.parent)
    rig = Rig(record.parent, workload, options.seed)
    if options.everyday:
        workload.send_secrets(rig.network.capture)
    faults = options.faults or random_faults(options.seed, options.seconds, workload.more_faults)
    workload.run(lambda: rig.inject(faults))
    return judge(check.read(record))


def load(options):
    chosen_load(options, options.record, options.shared).run(lambda: time.sleep(options.seconds))


def check_folders(options):
    record = check.read(*options.folders)
    record["destroyed"] = options.destroyed
    return judge(record)


parser = argparse.ArgumentParser(prog="python -m tests.independent")
loads = argparse.ArgumentParser(add_help=False)
loads.add_argument("--everyday", action="store_true", help="the load of ordinary programs")
loads.add_argument("--trainers", nargs="+", choices=TRAINERS, default=TRAINERS, help="of that load")
loads.add_argument("--writers", action="store_true", help="the load of steps, Delta writes and kept rows")
commands = parser.add_subparsers(required=True)

command = commands.add_parser(
    "local", parents=[loads], help="start a cluster on this host, load it, break it and check it"
)
command.add_argument("folder", type=Path, help="a new folder for the disks, the logs and the record")
command.add_argument("--seed", type=int, default=0)
command.add_argument("--seconds", type=float, default=300, help="for how long to draw random faults")
command.add_argument("--faults", nargs="+", help="these instead, such as kill:leader:old or pause:member")
command.set_defaults(run=local)

command = commands.add_parser(
    "load", parents=[loads], help="load a running cluster, while you inject the faults"
)
command.add_argument("record", type=Path, help="an empty folder, which every host has at this path")
command.add_argument("--seconds", type=float, default=300)
command.add_argument("--shared", type=Path, help="a folder that all hosts share, to read and write files in")
command.set_defaults(run=load)

command = commands.add_parser("check", help="check the record folders that were gathered from the hosts")
command.add_argument("folders", type=Path, nargs="+")
command.add_argument("--destroyed", action="store_true", help="a host's folder was lost with the host")
command.set_defaults(run=check_folders)

arguments = parser.parse_args()
sys.exit(arguments.run(arguments))
