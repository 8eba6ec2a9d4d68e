"""One keyed job in a folder of its own, which can be submitted again and killed at a chosen point."""

import sys
import textwrap
from pathlib import Path

import polars as pl

from tests.support.processes import Program
from tests.support.waiting import wait_for

SITE = Path(__file__).with_name("site")
TOP = """
import glob, os, shutil, signal, subprocess, sys, threading, time
from functools import partial
from pathlib import Path
import drumline as dl

def first_time(name):
    return not os.path.exists(name) and not open(name, "w").close()

def die_once():
    if first_time("died"):
        os.kill(os.getpid(), signal.SIGKILL)

def hold_once():
    if first_time("held"):
        time.sleep(600)

def tally(name="tally", text="x"):
    with open(name, "a") as file:
        file.write(str(text))

def plus(*ids):
    import polars as pl
    return dl.concat([dl.read_parquet("table"), dl.from_polars(pl.DataFrame({"id": ids}))])

def add_up(gang, scale=lambda: 1):
    import numpy as np
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(2):
            total += gang.all_reduce(np.array([float(batch["id"].sum() * scale())]))
    return total.item()
"""


class Night:
    """Its folder begins with `table`, whose only id is 0. `output` is that of the last command."""

    def __init__(self, cluster, folder, top=TOP):
        self.cluster, self.folder, self.output, self._top = cluster, folder, "", top
        (folder / "table").mkdir(parents=True)
        (folder / "code").mkdir()
        pl.DataFrame({"id": [0]}).write_parquet(folder / "table/old.parquet")

    def write(self, text, **modules):
        for name, source in (modules | {"night": self._top + textwrap.dedent(text)}).items():
            (self.folder / f"code/{name}.py").write_text(textwrap.dedent(source))
        return self

    def start(self, *options, arguments=(), stop_at="", meanwhile="", all_points=False, lives_on=False):
        """At `stop_at`, a label or a number, the job's process runs the code `meanwhile` and is killed."""
        variables = {"POINTS": self.folder / "points", "STOP_AT": stop_at, "MEANWHILE": meanwhile}
        variables |= {"ALL_POINTS": all_points or "", "LIVES_ON": lives_on or "", "PYTHONPATH": SITE}
        sent = [f"--env={name}={value}" for name, value in variables.items()]
        sent += [f"--accept={name}" for name in variables]  # They differ from try to try.
        words = "submit", f"--key={self.folder}", *sent, *options, "code/night.py", "--", *arguments
        return self._launch("-P", "-m", "drumline", *words)

    def submit(self, *options, **faults):
        """Returns the exit code."""
        code = self.wait(self.start(*options, **faults))
        assert not faults.get("stop_at") or self.text("points.hit"), f"nothing was killed: {self.output}"
        return code

    def run_plainly(self, *arguments):
        return self.wait(self._launch("code/night.py", *arguments))

    def wait(self, program):
        self.output = program.wait(check=False).output
        print(self.output)
        return program.returncode

    def job(self):
        return next(job for job in self.cluster.status()["jobs"] if job["key"] == str(self.folder))

    def wait_until_held(self):
        wait_for((self.folder / "held").exists, "the program to come to hold_once")

    def ids(self, name="table"):
        return sorted(pl.read_parquet(self.folder / name)["id"])

    def text(self, name="tally"):
        return (self.folder / name).read_text() if (self.folder / name).exists() else ""

    def _launch(self, *words):
        program = Program([sys.executable, *words], self.cluster.env, self.folder)
        self.cluster._programs.append(program)
        return program
