"""A task that fails is tried on another node, which shows whether the task or the node is bad."""

import pytest

from tests.data.engine.test_recovery import go, start

SICK = """
import errno
from drumline.runtime.context import current_worker

def work(frame):
    node = current_worker().node.id
    with open(HERE / "attempts", "a") as log:
        log.write(f"{{node}}\\n")
    if {where}:
        {harm}
    time.sleep(0.2)
    return frame

assert dl.range(4000, {blocks}).map_batches(work).collect()["id"].to_list() == list(range(4000))
wait_for_fault()
"""
HARMS = {
    "signal 9": "os.kill(os.getpid(), signal.SIGKILL)",
    "MemoryError": "raise MemoryError",
    "Input/output error": "raise OSError(errno.EIO, os.strerror(errno.EIO))",
}


def troubles(status):
    return {node["id"]: node["trouble"] for node in status["nodes"] if node["trouble"]}


@pytest.mark.parametrize("cause", HARMS)
def test_a_node_on_which_tasks_fail_is_shunned_and_named(cluster, cause):
    program = start(cluster, SICK.format(where="node == 'n1'", harm=HARMS[cause], blocks=200))
    shown = cluster.wait_for_status(troubles, "the node to be named")
    assert shown.keys() == {"n1"} and cause in shown["n1"]
    go(cluster)
    program.wait()
    assert {each["subject"] for each in cluster.json("events") if each["kind"] == "node shunned"} == {"n1"}
    assert not troubles(cluster.status())


@pytest.mark.parametrize(
    ("cause", "raised"), [("signal 9", "WorkerCrashedError"), ("MemoryError", "TaskError")]
)
def test_a_task_that_fails_everywhere_fails_the_query_and_no_node_is_blamed(cluster, cause, raised):
    ended = start(cluster, SICK.format(where=True, harm=HARMS[cause], blocks=1)).wait(check=False)
    assert f"{raised}: " in ended.stderr and cause in ended.stderr
    attempts = (cluster.work / "attempts").read_text().split()
    assert len(attempts) == 4 and set(attempts) == {"n0", "n1", "n2"}
    assert not [each for each in cluster.json("events") if each["kind"] == "node shunned"]


TASKS = """
from drumline.runtime.context import current_worker

@dl.remote
def work(number):
    if current_worker().node.id == "n1":
        os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(0.5)
    return number

assert dl.get([work.remote(number) for number in range(24)]) == list(range(24))
"""


def test_plain_tasks_leave_a_node_that_kills_them(cluster):
    start(cluster, TASKS).wait()
    assert {each["subject"] for each in cluster.json("events") if each["kind"] == "node shunned"} == {"n1"}
