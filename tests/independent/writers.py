"""A third load: keyed nights that race to write Delta tables and kept rows, beside runs that change shape."""

import contextlib
import itertools
import json
import os
import random
import re
import subprocess
import sys
import time
from pathlib import Path

import polars as pl

from tests.independent.program import note
from tests.independent.store import Store
from tests.independent.workload import PATIENCE, Workload, command

sys.path.append(str(HERE := Path(__file__).parent))  # Submitted programs import their neighbours by name.
from registers import REGISTERS, RESTLESS, SHAPES, TABLES, content

UNREACHABLE, CANCELLED = 69, 125
WRITE_S = 0.8  # About as long as a write takes.
CONFLICT = "which would undo that change|replacing its rows would undo that"
AIMED = [f"{action}:{role}" for action in ("pause", "cut", "kill") for role in ("writer", "recorder")]
AIMED += ["pause:writer", "kill:writer:empty", "kill:recorder:old", "blackout:writer", "cancel:writer"]


def job_in(output):
    return re.search(r"\bj\d+\b", output)[0]


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.001)
    return condition()


class Writers(Workload):
    slots = 3
    more_faults = (*AIMED, "slow:longest", "slow:longest")
    epochs, pace_s, kept_s, late_s = 3, 0.012, 20, 6

    def __init__(self, record, shared):
        super().__init__(record, shared)
        self.tables = Path(shared, f"{self.prefix}-tables")
        self.words = self.record, self.tables

    def run_clean(self):
        self.store = Store(self.record, self.late_s)
        self.tables.mkdir()
        (self.tables / "s3.json").write_text(json.dumps(self.store.s3.options()))
        words = *self.words, "set_up", f"{self.prefix}-clean", self.epochs
        self.finish("clean", process := self.start("clean", HERE / "registers.py", *words))
        if process.returncode != 0:
            raise RuntimeError(f"The clean run failed. Its logs are in {self.record}")
        self.note_seats(f"{self.prefix}-clean", (self.record / "clean.log").read_text())

    def note_seats(self, key, output):
        for seat in re.findall(r"seat (\{[^{}\n]*\})", output):
            note(self.record, "seat", key=key, **json.loads(seat))

    def loads(self):
        nights = [lambda: self.nights("a"), lambda: self.nights("b")]
        return [*nights, self.models, self.restless_models, self.expiries, self.visits]

    def nights(self, series):
        for number in self.rounds():
            for _ in range(2):  # A finished key must do nothing.
                if not self.job(f"{self.prefix}-{series}{number}", "night", number, series=series):
                    return

    def models(self):
        for number, shape in zip(self.rounds(), itertools.cycle(random.sample([*SHAPES], len(SHAPES)))):
            self.job(f"{self.prefix}-model{number}", "model", shape, self.epochs, self.pace_s)

    def restless_models(self):
        for number, shape in zip(self.rounds(), itertools.cycle(RESTLESS)):
            self.job(f"{self.prefix}-restless{number}", "model", shape, 1, self.pace_s)

    def expiries(self):
        for number in self.rounds():
            self.job(f"{self.prefix}-expiry{number}", "expiry", self.kept_s, series="expiry")

    def visits(self):
        for number, register in zip(self.rounds(), itertools.cycle(REGISTERS)):
            self.visit(f"visit{number}", register)
            time.sleep(2)

    def visit(self, key, register):
        self.finish(key, self.start(key, HERE / "visitor.py", *self.words, key, register))

    def job(self, key, program, *words, series=None):
        """Submit a key until it has finished, doing as each message says. The judge must agree with each."""
        script = "expiry.py" if program == "expiry" else "registers.py"
        line = [HERE / script, "--", *self.words, program, key, *words]
        options, redo, step = ["--repeatable", "--key", key, *["--series", series] * bool(series)], [], None
        deadline = time.monotonic() + 2 * PATIENCE
        while True:
            name = f"{key}.{time.time_ns()}"
            since, process = time.time(), self.start(name, "-m", "drumline", "submit", *options, *redo, *line)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(min(PATIENCE, deadline - time.monotonic()))
            output, code = (self.record / f"{name}.log").read_text(), process.returncode
            self.note_seats(key, output)
            step = [step, *re.findall(r"drumline: step (\w+)", output)][-1]
            facts = {"key": key, "since": since, "step": step, "output": output[-1500:]}
            if code == os.EX_TEMPFAIL and "step 'announce' began and did not finish" in output:
                note(self.record, "cut off", **facts)
                redo = ["--redo=announce"]
            elif code == 1 and re.search(CONFLICT, output):
                note(self.record, "raised", **facts)
                redo = [f"--redo={step}"]
            elif code == CANCELLED:
                note(self.record, "cancelled", job=job_in(output), **facts)
                redo = []
            elif code == UNREACHABLE:
                redo = [] if "going on with it" in output else redo
            elif redo and re.search("has this key and is (running|finished)", output):
                redo = []  # The last `submit` got through, and lost its answer.
            else:
                break
        note(self.record, "submitted", key=key, code=code)
        self.finish(name, process, patience=0)
        return code == 0

    def await_write(self, chance):
        """Returns the machine that is making a stored write, in its middle or just after its commit."""
        (flag := self.record / "writing").unlink(missing_ok=True)
        if not comes_true(flag.exists, 30):
            return None
        machine, register = flag.read_text().split()
        note(self.record, "aimed", at=register)
        if register not in TABLES or chance.random() < 0.4:
            time.sleep(chance.uniform(0, WRITE_S))
        else:
            before = self.commits(register)
            comes_true(lambda: self.commits(register) != before, 5)
        return machine

    def commits(self, register):
        log = f"{register}/_delta_log"
        return {
            *self.tables.glob(f"{log}/*.json"),
            *(k for k in [*self.store.s3.objects] if k.startswith(log)),
        }

    def is_repaired(self):
        versions = command("kept")
        note(self.record, "kept", versions=versions or [])
        return versions is not None and all(each["copies"] >= 2 for each in versions)

    def watch_checkpoints(self):
        """These programs keep no trail to compare."""

    def read_last_checkpoints(self):
        """What Drumline reads after all the faults, and what another reader finds in each Delta version."""
        import deltalake

        self.visit("last", "nothing")
        note(self.record, "kept at the end", versions=command("kept"))
        self.store.copy_to(self.tables)
        for register in TABLES:
            path = str(self.tables / register)
            for version in range(deltalake.DeltaTable(path).version() + 1):
                try:
                    tags = content(register, pl.read_delta(path, version=version))
                except FileNotFoundError:
                    tags = None
                note(self.record, "version", register=register, version=version, tags=tags)
