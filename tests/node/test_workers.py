import asyncio
import os
import signal
from importlib import import_module

import psutil
import pytest

from drumline.node.warm_parent import AHEAD_MODULES
from drumline.protocol.control_messages import LeaseEnded
from drumline.protocol.node_messages import SignalWorker, StartWorker, StopWorker
from drumline.protocol.types import Caller
from drumline.rpc.frames import FencedError
from tests.node.harness import CALLER, is_gone, until, with_rig

START_CHILD = "result = subprocess.Popen(['sleep', '600'], start_new_session={}).pid"


@with_rig
async def test_output_arrives_whole_and_before_the_end(rig):
    node = await rig.start()
    worker = await node.new_worker()
    worker.begin("""
for i in range(20000): print(i)
os.write(2, b"caf\\xc3"); os.write(2, b"\\xa9 \\xff\\n")
os.write(1, b"no ending"); os._exit(3)""")
    ended = await worker.ended
    assert (ended.cause, ended.detail) == ("exited", "its process exited with code 3")
    assert worker.lines == {"stdout": [*map(str, range(20000)), "no ending"], "stderr": ["café \ufffd"]}
    await node.hears(LeaseEnded("l1"))


@with_rig
async def test_a_listener_that_stops_reading_slows_the_worker_and_loses_nothing(rig):
    node = await rig.start()
    worker = await node.new_worker()
    before = psutil.Process(node.process.pid).memory_info().rss
    worker.listener._transport.pause_reading()
    printing = worker.begin("for _ in range(80): os.write(1, b'x' * 2**20)\nos._exit(0)")
    await asyncio.sleep(1.5)
    assert not printing.done()
    assert psutil.Process(node.process.pid).memory_info().rss - before < 20e6
    worker.listener._transport.resume_reading()
    await worker.ended
    assert sum(map(len, worker.lines["stdout"])) == 80 * 2**20


@with_rig
async def test_a_start_waits_for_its_lease_and_can_be_repeated(rig):
    node = await rig.start()
    early = asyncio.ensure_future(node.call(StartWorker(CALLER, "l1")))
    await asyncio.sleep(0.1)
    await node.assign([node.lease("l1")])
    info = await early
    assert await node.call(StartWorker(CALLER, "l1")) == info
    assert os.getpgid(info.pid) == node.process.pid
    with pytest.raises(FencedError):
        await node.call(StartWorker(CALLER, "never granted"))
    with pytest.raises(FencedError):
        await node.call(StopWorker(Caller("another job", 0), "l1"))


@with_rig
async def test_a_stopped_lease_is_not_revived_by_a_late_assignment(rig):
    node = await rig.start()
    worker = await node.new_worker()
    await node.call(StopWorker(CALLER, "l1"))
    assert (await worker.ended).cause == "lease ended"
    await node.hears(LeaseEnded("l1"))
    node.heard.clear()
    await node.assign([worker.lease])
    await node.hears(LeaseEnded("l1"))
    with pytest.raises(FencedError):
        await node.call(StartWorker(CALLER, "l1"))


@with_rig
async def test_an_unused_lease_expires_and_a_used_one_does_not(rig):
    node = await rig.start()
    await node.assign([used := node.lease("used"), node.lease("unused")])
    worker = await node.start_worker(used)
    await node.hears(LeaseEnded("unused"))
    assert await worker.run("result = 1") == 1
    assert (await rig.change_leader(node, 2)).leases == [used]


@with_rig
async def test_a_withdrawn_lease_ends_its_worker_and_only_that_workers_children(rig):
    node = await rig.start()
    await node.assign([first := node.lease("l1"), second := node.lease("l2")])
    doomed, spared = await node.start_worker(first), await node.start_worker(second)
    child = await doomed.run(START_CHILD.format(True))
    orphan = await spared.run("result = int(subprocess.getoutput('sleep 600 >&- 2>&- & echo $!'))")
    await node.assign([second])
    assert (await doomed.ended).cause == "lease ended"
    await until(lambda: not psutil.pid_exists(child) and not psutil.pid_exists(doomed.pid))
    assert not is_gone(orphan)


@with_rig
async def test_killed_and_stopped_workers_are_reported(rig):
    node = await rig.start()
    await node.assign([first := node.lease("l1"), second := node.lease("l2")])
    killed, stopped = await node.start_worker(first), await node.start_worker(second)
    await node.call(SignalWorker(CALLER, "l1", signal.SIGKILL))
    os.kill(stopped.pid, signal.SIGSTOP)
    assert "signal 9" in (await killed.ended).detail
    assert (await stopped.ended).cause == "stopped"
    assert is_gone(stopped.pid)


@with_rig
async def test_a_worker_survives_a_pause_of_its_node_and_holding_the_interpreter_lock(rig):
    node = await rig.start()
    worker = await node.new_worker()
    node.signal_all(signal.SIGSTOP)
    await asyncio.sleep(2)
    node.signal_all(signal.SIGCONT)
    assert await worker.run("ctypes.PyDLL(None).sleep(3); result = 'alive'") == "alive"


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@with_rig
async def test_workers_outlive_the_warm_parent_and_new_ones_start(rig, number):
    node = await rig.start()
    worker = await node.new_worker()
    os.kill(parent := await worker.run("result = os.getppid()"), number)
    await until(lambda: is_gone(parent))
    await node.assign([worker.lease, second := node.lease("l2")])
    assert await (await node.start_worker(second)).run("result = os.getppid()") != parent
    worker.begin("os._exit(7)")
    assert "code 7" in (await worker.ended).detail


@with_rig
async def test_workers_draw_their_own_random_numbers(rig):
    node = await rig.start()
    await node.assign(leases := [node.lease("l1"), node.lease("l2")])
    source = "import numpy, polars, random; result = random.random(), numpy.random.rand(), "
    source += "polars.Series(range(99)).shuffle().to_list()"
    first, second = [await (await node.start_worker(lease)).run(source) for lease in leases]
    assert all(a != b for a, b in zip(first, second, strict=True))


@with_rig
async def test_a_small_node_keeps_no_warm_parent_while_idle(rig):
    node = await rig.start()
    children = psutil.Process(node.process.pid).children
    assert not children()
    await node.new_worker()
    await node.assign([])
    await until(lambda: not children())
    await node.assign([lease := node.lease("l2")])
    assert await (await node.start_worker(lease)).run("result = 1") == 1


@with_rig
async def test_a_small_node_imports_no_executor_for_a_plain_worker(rig):
    worker = await (await rig.start()).new_worker()
    assert await worker.run(f"result = sorted(sys.modules.keys() & set({AHEAD_MODULES}))") == []


def test_the_modules_that_are_loaded_ahead_exist():
    assert [import_module(name).__name__ for name in AHEAD_MODULES] == list(AHEAD_MODULES)


@pytest.mark.parametrize("ending", ["SIGKILL", "SIGTERM", "lifeline"])
@with_rig
async def test_nothing_outlives_the_node(rig, ending):
    theirs, ours = os.pipe()
    node = await rig.node(lifeline_fd=theirs).start(pass_fds=[theirs])
    worker = await node.new_worker()
    await worker.run(START_CHILD.format(ending != "SIGKILL"))
    descendants = psutil.Process(node.process.pid).children(recursive=True)
    assert len(descendants) == 3
    with open(theirs), open(ours) as lifeline:
        if ending == "lifeline":
            lifeline.close()
        else:
            node.process.send_signal(signal.Signals[ending])
        await until(lambda: all(is_gone(process.pid) for process in descendants))
        assert node.process.wait(30) == (-signal.SIGKILL if ending == "SIGKILL" else 0)


@with_rig
async def test_a_worker_that_ended_just_after_a_reset_keeps_its_last_lines(rig):
    node = await rig.start()
    worker = await node.new_worker()
    worker.listener.abort()
    worker.begin("print('last'); os._exit(3)")
    await node.hears(LeaseEnded("l1"))
    with pytest.raises(FencedError):
        await worker.start(node, worker.lease)
    assert worker.lines["stdout"] == ["last"]
