"""A submitted program whose first attempt stops, with its machine, in the middle of `write_parquet`."""

import json
import os
import signal

from tests.support.processes import is_running
from tests.support.stored_calls import WITH_ITS_CALLS
from tests.support.waiting import wait_for

OPERATIONS = ["entries", "make_folder", "write", "write_first", "move", "delete"]
IDS = list(range(100, 160))  # Of the successor's last write.

PROGRAM = (
    WITH_ITS_CALLS
    + """
import json, os, pathlib, sys, time
import polars as pl
import drumline as dl
from drumline.data.write.destination import Destination

note, folder, operation, options = pathlib.Path(sys.argv[1]), *sys.argv[2:]
options = {"overwrite": True, "storage_options": json.loads(options)}

def stop_first(perform):
    def stopping(*arguments, **keywords):
        if not note.exists():
            note.write_text(str(os.getpid()))
            while not note.with_name("woken").exists():
                time.sleep(0.01)
        return perform(*arguments, **keywords)

    return stopping

def write(rows):
    return dl.later(rows.write_parquet, folder, **options)

@dl.step(repeatable=True)
def first():
    plant = lambda: setattr(Destination, operation, stop_first(getattr(Destination, operation)))
    plant(), with_its_calls(plant)
    return write(dl.range(100, 4))

@dl.step(repeatable=True)
def second():
    return write(dl.range(60, 3).select(pl.col("id") + 100))
"""
)


def run(cluster, folder, before, options=None):
    """Returns once the successor has finished, and the first attempt has woken and ended."""
    note = cluster.work / "paused"
    job = cluster.start_cli("submit", cluster.write(PROGRAM), "--", note, folder, before, json.dumps(options))
    pid = int(wait_for(lambda: note.exists() and note.read_text(), "the first attempt to stop"))
    cluster.freeze(next(id for id in ("n0", "n1", "n2") if cluster.pid(id) == os.getpgid(pid)))
    job.wait()
    assert is_running(pid)
    note.with_name("woken").touch()
    os.kill(pid, signal.SIGCONT)  # Alone, or its node would end it at once.
    wait_for(lambda: not is_running(pid), "the first attempt to end")
