"""A second load, of programs as users write them. It leaves slots free, so that gangs can move."""

import itertools
import json
import os
import random
import secrets
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from tests.independent.program import note
from tests.independent.workload import Workload, command

HERE = Path(__file__).parent
TRAINERS = ["untracked", "compressed", "steady", "frames", "ddp", "xgboost", "lightgbm", "elastic"]
TRAINERS += ["sets", "files", "own-xgboost", "own-lightgbm"]
LONG = {"steady", "files"}  # These last long enough to move.
SIZES = [(1, 50), (2, 16), (3, 16), (3, 21), (4, 9)]  # Workers, and the rows in a batch.
SWEEP_PARTS = ["days", "warm start", "in place", "regions", "recent", "sweep"]


class Everyday(Workload):
    slots = 3
    more_faults = ("slow:longest",) * 4

    def __init__(self, record, shared=None, trainers=TRAINERS):
        super().__init__(record, shared)
        self.trainers = trainers

    def run_clean(self):
        with ThreadPoolExecutor(3) as threads:
            runs = [threads.submit(self.sweep, "clean")]
            runs += [threads.submit(self.train, trainer, "clean") for trainer in self.trainers]
        for run in runs:
            run.result()

    def loads(self):
        long = [trainer for trainer in self.trainers if trainer in LONG]
        short = [trainer for trainer in self.trainers if trainer not in LONG]
        return [
            lambda: self.train_in_turn(long),
            lambda: self.train_in_turn(short),
            self.sweep_and_resize,
            lambda: self.client("features", *self.shared),
        ]

    def train(self, trainer, label):
        run = f"{self.prefix}-{trainer}-{label}"
        if trainer == "elastic":  # A gang on every slot no longer fits once any machine is lost.
            slots = sum(node["slots"] for node in (self.sample() or self.latest)["nodes"])
            words = ["--workers", slots, "--min-workers", 2, "--batch", 8]
            self.submit(run, HERE / "elastic.py", "--", self.record, run, *words)
        else:
            self.submit(run, HERE / "trainers.py", "--", self.record, run, trainer)

    def train_in_turn(self, trainers):
        for number, trainer in zip(self.rounds(), itertools.cycle(trainers)):
            self.train(trainer, number)

    def sweep(self, label, *options):
        run = f"{self.prefix}-sweep-{label}"
        words = [self.record, run, datetime.now().isoformat(), *(f"--shared={each}" for each in self.shared)]
        self.submit(run, HERE / "sweep.py", "--", *words, *options)

    def resize(self, number):
        run = f"{self.prefix}-resized{number}"
        sizes = random.Random(number).sample(SIZES, 2)
        before, after = (["--workers", workers, "--batch", batch] for workers, batch in sizes)
        self.interrupt(run, [HERE / "elastic.py", self.record, run], before, after)

    def sweep_and_resize(self):
        parts = itertools.cycle(SWEEP_PARTS)
        for number in self.rounds():
            if number % 2:
                self.sweep(number, "--die-in", next(parts))
            else:
                self.resize(number)

    def watch_checkpoints(self):
        """These programs keep no trail to compare."""

    def read_last_checkpoints(self):
        """What the cluster still says of each run after all the faults."""
        for name in {gang["name"] for gang in self.own_gangs() if not gang["name"].endswith("-recent")}:
            note(self.record, "history", run=name, rows=command("metrics", name))

    def send_secrets(self, capture):
        """Run a program that sends a secret about, and look for it in all that the hosts exchange."""
        secret, path = secrets.token_hex(16), self.record.parent / "packets"
        with capture(path):
            self.submit("secret", HERE / "secret.py", "--env", f"SECRET={secret}", has_steps=False)
        packets = path.read_bytes()
        shown = json.dumps([command(name) for name in ("status", "events", "jobs", "runs")])
        token = os.environ["DRUMLINE_TOKEN"]
        found = {"on the wire": secret.encode() in packets, "token on the wire": token.encode() in packets}
        note(
            self.record, "wire", bytes=len(packets), found=found | {"in a command's output": secret in shown}
        )
