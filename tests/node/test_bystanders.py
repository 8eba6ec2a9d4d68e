"""Neither a node nor the leader kills a process that the cluster did not start."""

import subprocess
import sys

import psutil
import pytest

from drumline import linux
from drumline.protocol.neighbours import end_processes_of


@pytest.mark.parametrize("differs", [None, "reach", "pid", "start"])
def test_the_leader_kills_only_below_the_process_that_left_the_mark(tmp_path, differs):
    command = ["sh", "-c", "sleep 600 & echo $!; wait $!"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as node:
        child = psutil.Process(int(node.stdout.readline()))
        start = linux.stat_of(node.pid).started_ticks
        parts = {"reach": linux.signal_reach(), "pid": node.pid, "start": start, differs: 1}
        (tmp_path / "process-{reach}-{pid}-{start}".format_map(parts)).touch()
        end_processes_of(tmp_path, node.pid)
        if differs:
            child.terminate()
        assert node.wait(60) == (143 if differs else 137)


INHERITS_A_CHILD = """
import asyncio, subprocess
from drumline.node.processes import Processes

async def main():
    await Processes().start(["true"]).ended

earlier = subprocess.Popen(["sleep", "600"])
asyncio.run(main())
earlier.terminate()
print(earlier.wait())
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node takes any unknown child for a leftover")
def test_a_node_spares_a_child_of_the_script_that_it_replaced():
    assert int(subprocess.check_output([sys.executable, "-c", INHERITS_A_CHILD])) == -15
