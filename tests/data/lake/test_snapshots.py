"""A job keeps its snapshot while others commit to the table."""

import pytest

from tests.support.waiting import wait_for

HEAD = """
import os, signal, sys
from pathlib import Path
import deltalake, numpy as np, polars as pl
from pyiceberg.catalog.sql import SqlCatalog
import drumline as dl

HERE, KIND = Path(sys.argv[1]), sys.argv[2]
OPTIONS = {"workers": 2, "checkpoint_every": 2, "unchecked": [HERE]}  # The loop stages its own fault there.

def catalog():
    return SqlCatalog("test", uri=f"sqlite:///{HERE}/catalog.db", warehouse=f"file://{HERE}")

def overwrite(value):
    rows = pl.DataFrame({"id": range(400), "n": value}).to_arrow()
    if KIND == "delta":
        return deltalake.write_deltalake(HERE / "t", rows, mode="overwrite")
    catalog().create_namespace_if_not_exists("db")
    catalog().create_table_if_not_exists("db.t", rows.schema).overwrite(rows)

def read():
    return dl.read_delta(HERE / "t") if KIND == "delta" else dl.read_iceberg(catalog().load_table("db.t"))

def total(rows):
    return rows.select(pl.col("n").sum()).collect().item()

def is_first(name):
    try:
        (HERE / name).mkdir()
    except FileExistsError:
        return False
    return True

def fit(gang):
    seen = np.zeros(1)
    gang.track(seen=seen)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            seen += gang.all_reduce(np.array([batch["n"].sum()], float))
            if gang.step == 10 and gang.rank == 0 and is_first("fault"):
                fault()
    return int(seen[0])

if is_first("made"):
    overwrite(1)
"""

RESTARTED = """
import psutil

def fault():
    overwrite(2)
    for each in psutil.process_iter(["cmdline"]):
        if {"drumline.start", str(HERE)} <= set(each.info["cmdline"] or ()):
            each.kill()
    signal.pause()

@dl.step(repeatable=True)
def run():
    return dl.later(dl.train, fit, read(), **OPTIONS)

@dl.step(repeatable=True)
def report(run):
    print("totals", run.values[0], total(read()))
"""

RESUMED = """
def fault():
    raise RuntimeError("planned")

if not (is_new := is_first("begun")):
    overwrite(2)
rows = read()
if "fitted" in sys.argv:
    total(rows)
result = dl.train(fit, rows, name=KIND, resume=not is_new, max_restarts=0, **OPTIONS)
print("total", result.values[0])
"""

RECOMPUTED = """
import time

rows = read().repartition(6).materialize()
overwrite(2)
is_first("stored")
while not (HERE / "go").exists():
    time.sleep(0.05)
assert total(rows) == 400
"""

pytestmark = pytest.mark.parametrize("kind", ["delta", "iceberg"])


def test_a_stored_run_has_its_snapshot_and_a_new_call_the_newest(shared_cluster, tmp_path, kind):
    done = shared_cluster.cli("submit", shared_cluster.write(HEAD + RESTARTED), "--", tmp_path, kind)
    assert "totals 400 800" in done.stdout and "resumes from step" in done.stdout


def test_a_resumed_run_has_its_snapshot_or_names_it(shared_cluster, tmp_path, kind):
    def submit(*more):
        path = shared_cluster.write(HEAD + RESUMED)
        return shared_cluster.cli("submit", path, "--", tmp_path, kind, *more, check=False)

    assert "planned" in submit().stdout
    assert (
        "the run began with " + {"delta": "version=0", "iceberg": "snapshot_id="}[kind]
        in submit("fitted").stdout
    )
    assert "total 400" in submit().stdout


def test_lost_rows_are_made_again_from_their_snapshot(cluster, tmp_path, kind):
    program = cluster.start(HEAD + RECOMPUTED, tmp_path, kind)
    wait_for((tmp_path / "stored").exists, "the stored rows")
    cluster.wipe(*(node["id"] for node in cluster.status()["nodes"][:2]))
    (tmp_path / "go").touch()
    program.wait()
