"""One keyed job with a table of ids, and the means for its program to die at a chosen point."""

import textwrap
import uuid

import polars as pl

from tests.support.stored_calls import WITH_ITS_CALLS

TOP = (
    WITH_ITS_CALLS
    + """
import os, signal, subprocess, sys, time
from functools import partial
import numpy as np, polars as pl
import drumline as dl

os.chdir({folder!r})
TABLE, OPTIONS, NAME = {table!r}, {options!r}, {name!r}

def first_time(name):
    return not os.path.exists(name) and not open(name, "w").close()

def tally(name="tally", text="x"):
    with open(name, "a") as file:
        file.write(text)

def die_once(meanwhile=lambda: None):
    if first_time("died"):
        meanwhile()
        os.kill(os.getpid(), signal.SIGKILL)

def die_at(holder, method, is_it=lambda *_: True, after=False, meanwhile=lambda: None):
    def plant():
        real = getattr(holder, method)
        def wrapped(self, *arguments, **options):
            is_it(*arguments) and not after and die_once(meanwhile)
            result = real(self, *arguments, **options)
            is_it(*arguments) and after and die_once(meanwhile)
            return result
        setattr(holder, method, wrapped)
    plant(), with_its_calls(plant)

def die_once_stored(meanwhile=lambda: None):
    with_its_calls(lambda: die_once(meanwhile))

def die_at_entry(kind, **more):
    from drumline.runtime.replay.job_log import JobLog
    die_at(JobLog, "add", lambda added, *_: added == kind, **more)

def die_at_verdict():
    from drumline.data.write.staging import Staging
    die_at(Staging, "_decide", after=True)

def die_at_checkpoint(**more):
    from drumline.training.driver.run_state import RunState
    die_at(RunState, "on_saved", lambda saved: saved.step >= 10, after=True, **more)

def rows_of(*ids):
    return dl.from_polars(pl.DataFrame(dict(id=ids)))

def plus(*ids):
    return dl.concat([dl.read_parquet(TABLE, storage_options=OPTIONS), rows_of(*ids)])

def append(rows):
    return dl.later(rows.write_parquet, TABLE, overwrite=True, storage_options=OPTIONS)

def counted(frame):
    tally("rows", "x" * len(frame))
    return frame

def add_up(gang, scale=1, on_step=lambda gang: None):
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(2):
            time.sleep(0.01)
            total += gang.all_reduce(np.array([float(batch["id"].sum() * scale)]))
            on_step(gang)
    return float(total[0])

def run_of(fn=add_up, rows=None, name="", call=dl.train, **options):
    options = dict(workers=2, name=NAME + name, checkpoint_every=10, unchecked=[os.getcwd()]) | options
    return call(fn, dl.range(100) if rows is None else rows, **options)

later_run_of = partial(run_of, call=partial(dl.later, dl.train))
"""
)
TOTAL = 9900  # Of `add_up` on its usual rows.


class Night:
    """The table begins with the id 0. The run's name, like the key, is this night's own."""

    def __init__(self, cluster, folder, s3=None):
        self.cluster, self.folder, self.s3, self.name = cluster, folder, s3, f"n{uuid.uuid4().hex[:8]}"
        self.table, self.options = ("s3://bucket/table", s3.options()) if s3 else ("table", None)
        self.put("old.parquet", 0)

    def put(self, name, *ids):
        """Add a file to the table, as another library would."""
        (self.folder / "table").mkdir(exist_ok=True)
        pl.DataFrame({"id": ids}).write_parquet(path := self.folder / "table" / name)
        if self.s3:
            self.s3.objects[f"table/{name}"] = path.read_bytes()

    def write(self, source, modules=None):
        for name, text in (modules or {}).items():
            self.cluster.write(text, f"{self.name}/{name}.py")
        top = TOP.format(folder=str(self.folder), table=self.table, options=self.options, name=self.name)
        self.script = self.cluster.write(top + textwrap.dedent(source), f"{self.name}/night.py")
        return self

    def start(self, *flags, key="", arguments=()):
        return self.cluster.start_cli(
            "submit", "--key", self.name + key, *flags, self.script, "--", *arguments
        )

    def submit(self, *flags, **more):
        """Returns the exit code."""
        ended = self.start(*flags, **more).wait(check=False)
        self.output = ended.output
        print(self.output)
        return ended.returncode

    def ids(self, name="table"):
        if not self.s3:
            return sorted(pl.read_parquet(self.folder / name, hive_partitioning=False)["id"])
        files = [
            data for key, data in self.s3.objects.items() if key.startswith(name) and key.endswith(".parquet")
        ]
        return sorted(id for data in files for id in pl.read_parquet(data)["id"])

    def text(self, name="tally"):
        return path.read_text() if (path := self.folder / name).exists() else ""

    def has_died(self):
        return (self.folder / "died").exists()

    def totals(self, *names):
        """Of the finished runs with these endings to their names."""
        source = "import sys, drumline as dl\n"
        source += "for name in sys.argv[1:]: print(dl.load_checkpoint(name).state['total'][0])"
        ended = self.cluster.run(source, *(self.name + name for name in names or [""]))
        return list(map(float, ended.stdout.split()))
