"""Bytes change inside the spill files of live nodes, by each way that such a file is written and read."""

import contextlib
import inspect

from tests.faults.scenarios.watched_run import ROWS, SIZE, Run
from tests.faults.scenarios.wide_rows import BATCH_ROWS

PRELUDE = """
import contextlib, pathlib, sys
import numpy as np
import polars as pl
import drumline as dl

def damage_all():
    assert sum(damage(pathlib.Path(disk)) for disk in sys.argv[1:])

dl.connect()
"""


def damage(disk):
    """Change one byte in the middle of each spill file, and return how many there were."""
    count = 0
    for path in list(disk.glob("store/spill/*")):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            file.seek(middle := path.stat().st_size // 2)
            if old := file.read(1):
                file.seek(middle)
                count += file.write(bytes([(old[0] + 1) % 256]))
    return count


def run(make_cluster, program, nodes=2):
    cluster = make_cluster(nodes=nodes, slots=1, memory="16MB")
    cluster.run(
        PRELUDE + inspect.getsource(damage) + program, *(cluster.disk(f"n{index}") for index in range(nodes))
    )


def test_a_gang_gets_its_rows_unchanged(make_cluster):
    run = Run(make_cluster(**SIZE), 2)
    run.watch(until=lambda: run.gates.passes("step") > ROWS / (run.workers * BATCH_ROWS))
    assert damage(run.cluster.disk("n1"))
    assert "exact in" in run.watch().program.wait().stdout
    assert "its spill file is damaged" in run.cluster.log("n1")


def test_blocks_and_shuffles_are_made_again(make_cluster):
    program = """
rows = dl.range(5_000_000).with_columns(key=pl.col("id").hash()).materialize()
expected = rows.collect()
damage_all()
assert rows.collect().equals(expected)
damage_all()
batches = rows.sort("key").iter_batches()
first = next(batches)
damage_all()
assert pl.concat([first, *batches]).equals(expected.sort("key"))
"""
    run(make_cluster, program)


def test_a_tasks_value_is_made_again_and_one_that_was_put_is_lost_loudly(make_cluster):
    program = """
made, given = dl.remote(lambda: np.arange(3_000_000)).remote(), dl.put(np.arange(3_000_000))
held = dl.get(made)
damage_all()
assert np.array_equal(held, np.arange(3_000_000))
assert np.array_equal(dl.get(made), held)
try:
    dl.get(given)
except dl.DataLostError:
    sys.exit()
sys.exit("a damaged value was read")
"""
    run(make_cluster, program)
