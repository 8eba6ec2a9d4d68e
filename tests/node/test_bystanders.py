"""Neither a node nor the leader kills a process that the cluster did not start."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from drumline.protocol.neighbours import end_processes_of
from drumline.system import linux
from tests.support.processes import is_running
from tests.support.waiting import wait_for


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


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_a_node_spares_the_children_of_the_script_that_it_replaced(make_cluster, tmp_path, end):
    cluster = make_cluster(nodes=1, slots=1)
    node = f"{sys.executable} -m drumline node --id=x --slots=1 --memory=64MB --controllers={cluster.address}"
    command = ["sh", "-c", f"sleep 600 & echo $!; exec {node} --dir={tmp_path}/x"]
    environment = os.environ | {"DRUMLINE_TOKEN": cluster.token}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment, start_new_session=True) as script:
        agent = psutil.Process(int(script.stdout.readline()))
        try:
            cluster.run("import drumline as dl; dl.train(lambda gang: gang.barrier(), workers=2)")
            [daemon] = set(psutil.Process(script.pid).children()) - {agent}
            script.send_signal(end)
            assert script.wait(60) == (0 if end == signal.SIGTERM else -end)
            wait_for(lambda: not is_running(daemon.pid))
            assert is_running(agent.pid)
        finally:
            script.kill()
            agent.kill()
