"""A dataset's function that ran twice on a block leaves the files of one whole run, and writes no later."""

import pytest

from tests.support.waiting import wait_for

# The first call opens the file only after its copy has written it, and gets no further.
PROGRAM = """
import os, pathlib, sys, time
import drumline as dl, polars as pl

HERE = pathlib.Path(sys.argv[1])

def save(frame):
    if frame["id"][0] != 7:
        return frame
    if not (first := HERE / "first").exists():
        first.write_text(f"{os.getpid()} {os.getsid(0)}")
        while not (HERE / "saved").exists():
            time.sleep(0.01)
        with open(HERE / "file", "w"):
            (HERE / "opened").touch()
            time.sleep(600)
    (HERE / "file").write_text("whole")
    (HERE / "saved").touch()
    while not (HERE / "go").exists():
        time.sleep(0.01)
    return frame

rows = dl.range(8, blocks=8)
if sys.argv[2] == "in an expression":
    rows = rows.select(pl.col("id").map_elements(lambda id: save({"id": [id]})["id"][0], pl.Int64))
else:
    rows = rows.map_batches(save, schema={"id": int})
assert rows.collect().height == 8
state = pathlib.Path("/proc", (HERE / "first").read_text().split()[0], "status")
try:
    is_killed = "zombie" in (text := state.read_text()) or int(text.split("ShdPnd:")[1].split()[0], 16) & 256
except OSError:
    is_killed = True
print(repr((HERE / "file").read_text()), bool(is_killed))
"""


@pytest.mark.parametrize("case", ["plain", "paused", "in an expression"])
def test_a_slow_copy_has_ended_and_has_spoilt_no_file_when_the_query_returns(make_cluster, case):
    cluster = make_cluster(nodes=2, slots=1)
    program = cluster.start(cluster.write(PROGRAM), cluster.work, case)
    wait_for((cluster.work / "opened").exists, "the first call to open the file")
    node = "n0" if cluster.pid("n0") == int((cluster.work / "first").read_text().split()[1]) else "n1"
    if case == "paused":
        cluster.pause(node, in_reach=True)
    (cluster.work / "go").touch()
    assert program.wait().stdout.split() == ["'whole'", "True"]


# Its block is slow wherever it runs: the first call outlasts the moment when its backup is late too.
ALWAYS_SLOW = """
import sys, time
import drumline as dl

def log(frame):
    if frame["id"][0] == 7:
        time.sleep(4)
        with open(sys.argv[1], "a") as file:
            assert file.write("x") and file.tell() <= 3, "it is repeated without end"
    return frame

assert dl.range(8, blocks=8).map_batches(log, schema={"id": int}).collect().height == 8
"""


def test_a_block_that_is_slow_everywhere_is_repeated_only_once(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    cluster.start(cluster.write(ALWAYS_SLOW), cluster.work / "calls").wait()
