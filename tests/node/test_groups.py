"""On several hosts, each worker and program leads a process group, which ends with its node."""

import os
import signal

import pytest
from msgspec.structs import replace

from drumline.launch.processes import occupied_groups
from drumline.protocol.control_messages import Heard
from drumline.system import linux
from tests.node.harness import until, with_rig
from tests.node.test_drivers import order_for
from tests.support.machines import processes_of, signal_machines

# Only SIGKILL ends these, since the interpreter's lock is held too. Each leaves a folder named after its pid.
DEAF_PAIR = """
import ctypes, os, signal
for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
    ctypes.CDLL(None).signal(number, 1)
ctypes.PyDLL(None).fork()
os.mkdir(f"{folder}/{{os.getpid()}}")
ctypes.PyDLL(None).sleep(600)
os._exit(0)
"""


async def busy_node(rig):
    """Returns its pid, and those of a worker, a program and a fork of each."""
    node = rig.node()

    def hear(request, usual=node.hear):
        answer = usual(request)
        return replace(answer, has_other_hosts=True, ward_lease_s=90) if isinstance(answer, Heard) else answer

    node.hear = hear
    await node.start()
    (folder := rig.folder / "pids").mkdir()
    source, lease = DEAF_PAIR.format(folder=folder), node.lease("l1")
    await node.assign([lease], [await order_for(node, source)])
    (await node.start_worker(lease)).begin(source)
    await until(lambda: len(os.listdir(folder)) == 4)
    return node.process.pid, [int(name) for name in os.listdir(folder)]


def has_ended(node):
    return not occupied_groups(set(processes_of([node]).values()))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
@with_rig
async def test_a_signal_that_ends_the_nodes_group_leaves_no_process(rig, number):
    node, _ = await busy_node(rig)
    os.killpg(node, number)
    await until(lambda: has_ended(node))


@with_rig
async def test_a_paused_machine_is_still_and_ends_with_its_node(rig):
    node, pids = await busy_node(rig)
    assert len({node, *map(os.getpgid, pids)}) == 3
    signal_machines([node], signal.SIGSTOP)
    await until(lambda: all(linux.stat_of(pid).state == "T" for pid in [node, *pids]))
    os.kill(node, signal.SIGKILL)
    await until(lambda: has_ended(node))
