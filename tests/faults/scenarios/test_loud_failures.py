"""What cannot be put right is an error that names its cause."""

import os
import time

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for

TRAINS_ON_FILES = """
    import os, random, sys, time
    import numpy as np
    import polars as pl
    import drumline as dl

    def add_noise(frame):
        return frame.with_columns(x=pl.col("x") + random.random())

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(4):
            for batch in epoch.batches(1000):
                if (gang.generation, gang.rank, epoch.index) == (0, 0, 1):
                    print("holding", flush=True)
                    time.sleep(600)
                total += gang.all_reduce(np.array([batch["x"].sum()], float))

    rows = dl.read_csv("in/*.csv")
    rows = rows.map_batches(add_noise) if "random" in sys.argv else rows
    rows = rows.repartition(6, by="id") if "shuffled" in sys.argv else rows
    dl.train(fit, rows, workers=3, shuffle="scattered" in sys.argv or "blocks")
"""


def settled_store_bytes(cluster, rows):
    """By node, once the heartbeats have told of all the rows of 16 bytes, and of nothing new."""
    readings = []
    for _ in range(2):
        time.sleep(0.5)
        readings.append({node["id"]: node["store_bytes"] for node in cluster.status()["nodes"]})
    return readings[0] == readings[1] and sum(readings[0].values()) >= rows * 16 and readings[0]


def lose_rows(cluster, options, meanwhile=lambda paths: None):
    """Train for an epoch, lose a machine with rows, and return the program's last line."""
    is_one_block = "one block" in options  # Any one machine may lack it, so all are lost.
    rows = 400_000 if "scattered" in options and not is_one_block else 20_000
    lines = "".join(f"{id},1000\n" for id in range(rows))
    paths = [cluster.write("id,x\n" + lines, f"in/day-{day}.csv") for day in range(6)]
    program = cluster.start(TRAINS_ON_FILES, *options).wait_for_output("holding")
    meanwhile(paths)
    stored = wait_for(lambda: settled_store_bytes(cluster, 6 * rows))
    if is_one_block:
        cluster.kill(*stored), cluster.up()  # The checkpoint stays.
    else:
        cluster.wipe(max(stored, key=stored.get))
    assert program.wait(check=False).returncode != 0
    return program.stderr.splitlines()[-1]


@pytest.mark.parametrize("shape", ["mapped", "shuffled", "scattered", "scattered, one block"])
def test_a_random_function_followed_by_a_loss(cluster, shape):
    error = lose_rows(cluster, [*shape.split(", "), "random"])
    assert "DataLostError" in error and "map_batches(add_noise)" in error


def append(path):
    path.write_text(path.read_text() + "0,0\n")


def edit_in_place(path):
    path.write_text(path.read_text().replace("7,1000", "7,2000"))


def edit_and_keep_the_time(path):
    before = path.stat()
    edit_in_place(path)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("change", [append, edit_in_place, edit_and_keep_the_time, os.unlink])
@pytest.mark.parametrize("shape", ["shuffled", "scattered", "scattered, one block"])
def test_a_changed_input_file_followed_by_a_loss(cluster, shape, change):
    error = lose_rows(cluster, shape.split(", "), lambda paths: list(map(change, paths)))
    assert "DataLostError" in error
    assert "input file" in error and "/in/day-" in error


MISTAKES = {
    "skips it": (lambda gang: None, "no collective call"),
    "another shape": (lambda gang: gang.all_reduce(np.zeros((2, 4))), r"shape \(2, 4\)"),
    "a far larger shape": (lambda gang: gang.all_reduce(np.zeros(2**21)), r"shape \(2097152,\)"),
    "another type": (lambda gang: gang.all_reduce(np.zeros(8, np.float32)), "float32"),
    "another operation": (lambda gang: gang.broadcast(1), "broadcast"),
    "returns early": (None, "returned"),
}


@pytest.mark.parametrize("culprit", [0, 3, 4])
@pytest.mark.parametrize(("mistake", "words"), MISTAKES.values(), ids=MISTAKES)
def test_one_rank_of_five_that_is_out_of_step_is_named(connected, culprit, mistake, words):
    def fit(gang):
        for epoch in gang.epochs(2):
            for _ in epoch.batches(10):
                if (gang.rank, gang.step) != (culprit, 3):
                    gang.all_reduce(np.zeros(8))
                elif mistake:
                    mistake(gang)
                else:
                    return

    with pytest.raises(dl.GangFailedError, match=rf"rank {culprit} [^,]*{words}"):
        dl.train(fit, dl.range(500), workers=5)
