"""A resume never mixes the rows of two versions, and a run that nobody drives does not block one."""

import os
import signal

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.pinning import pin
from drumline.data.planner import record
from drumline.data.resuming import has_other_origin
from tests.support.waiting import wait_for

PROGRAM = """
import os, sys, time
import numpy as np, polars as pl, drumline as dl
import units

def interrupt_once_saved():
    while True:
        try:
            if dl.load_checkpoint("model", running=True).step >= 22:
                raise SystemError("interrupted")
        except dl.ResumeError:  # There is none yet.
            pass
        time.sleep(0.02)

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(100_000):
            if gang.step == 24 and not resume:
                interrupt_once_saved()
            total += batch["x"].sum()

resume = sys.argv[1] == "again"
if sys.argv[1] == "0.4.0":  # It noted no origin.
    import drumline.data.origins
    drumline.data.origins.origin_of = lambda _: None
days = dl.concat([dl.read_parquet(f"days/{day}.parquet") for day in range(25)])
rows = days.map_batches(lambda frame: frame.select(x=units.convert(pl.col("x"))))
options = dict(name="model", resume=resume, changed=["resume"])
dl.train(fit, rows, workers=1, **options, checkpoint_every=22, shuffle=False)
"""


@pytest.mark.parametrize("change", ["file", "package", "equal file"])
@pytest.mark.parametrize("release", ["this", "0.4.0"])
def test_a_change_to_rows_that_were_consumed_is_refused(cluster, release, change):
    def write(day, value):
        path = cluster.work / f"days/{day}.parquet"
        pl.DataFrame({"x": [value] * 100_000}).write_parquet(path, compression="uncompressed", mkdir=True)
        os.utime(path, (1e9, 1e9))

    def install(version, body):
        (site / f"units-{version}.dist-info").mkdir(parents=True)
        (site / "units.py").write_text(f"def convert(x):\n    return {body}")

    for day in range(25):
        write(day, float(day))
    site = cluster.work / "site"
    install(1, "x")
    cluster.down()
    cluster.env["PYTHONPATH"] = os.pathsep.join([str(site), *filter(None, [os.getenv("PYTHONPATH")])])
    assert "interrupted" in cluster.up().run(PROGRAM, release, check=False).stderr
    cluster.down()
    install(2, "x.replace(0.0, 7.0)") if change == "package" else write(0, 7.0 * (change == "file"))
    resumed = cluster.up().run(PROGRAM, "again", check=change == "equal file")
    assert change == "equal file" or "has changed its rows" in resumed.stderr


HELD = """
import concurrent.futures, multiprocessing, os, signal, time
import numpy as np, drumline as dl
signal.signal(signal.SIGINT, signal.default_int_handler)

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            while gang.step == 3 and not os.path.exists("go"):
                time.sleep(0.02)
            total += 1

def train(**options):
    return dl.train(fit, dl.range(6), workers=1, name="model", checkpoint_every=2, **options).steps

dl.connect()
"""


def until_saved(cluster):
    wait_for(lambda: cluster.json("checkpoints", "list"), "a checkpoint")


def until_ended(cluster):
    cluster.wait_for_status(lambda status: status["gangs"][0]["state"] in ("failed", "cancelled"), timeout=40)


def test_a_forked_child_does_not_keep_a_killed_programs_run_open(cluster):
    pool = "pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context('fork'))\n"
    program = cluster.start(f"{HELD}{pool}print(pool.submit(os.getpid).result(), flush=True)\ntrain()")
    until_saved(cluster)
    child = int(program.stdout.split()[0])
    try:
        os.kill(program.pid, signal.SIGKILL)
        until_ended(cluster)
    finally:
        os.kill(child, signal.SIGKILL)


def test_a_run_that_is_interrupted_with_no_leader_ends_once_there_is_one(cluster):
    program = cluster.start(
        f"{HELD}try: train()\nexcept KeyboardInterrupt: print('interrupted', flush=True)\ntime.sleep(600)"
    )
    until_saved(cluster)
    cluster.kill("c0")
    os.kill(program.pid, signal.SIGINT)
    program.wait_for_output("interrupted")
    cluster.up()
    until_ended(cluster)
    assert cluster.status()["jobs"][0]["state"] == "running"


def test_a_run_that_is_interrupted_as_it_opens_is_ended(cluster):
    program = """
from drumline.training.driver.recorder import Recorder
import asyncio

async def interrupted(*_):
    os.kill(os.getpid(), signal.SIGINT)
    await asyncio.sleep(600)

Recorder.load = interrupted
try:
    train()
except KeyboardInterrupt:
    print("interrupted", flush=True)
time.sleep(600)
"""
    cluster.start(HELD + program).wait_for_output("interrupted")
    until_ended(cluster)


def test_a_program_can_resume_the_run_of_a_task_that_was_lost(cluster):
    program = """
@dl.remote
def trial():
    if is_retry := os.path.exists("pid"):
        open("go", "w").close()
    with open("pid", "w") as file:
        file.write(str(os.getpid()))
    return train(resume=is_retry)

try:
    dl.get(trial.remote())
except dl.WorkerCrashedError:  # A task that has begun a run is never run again unasked.
    print(dl.get(trial.remote()))
"""
    running = cluster.start(HELD + program)
    until_saved(cluster)
    os.kill(int((cluster.work / "pid").read_text()), signal.SIGKILL)
    assert running.wait().stdout == "6\n"


def test_the_rows_of_an_older_run_are_checked_after_a_swap(tmp_path):
    pl.DataFrame({"id": [1]}).write_parquet(path := tmp_path / "rows.parquet")
    plan, was = dl.read_parquet(path).plan, path.stat()
    saved = record.encode_blob(4, [], record.QueryRecord(4, pins=list(pin(plan).pins.values())))
    pl.DataFrame({"id": [2]}).write_parquet(path), os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    assert has_other_origin(dl.read_parquet(path).plan, saved, is_resumed=True, has_other_inodes=False)
