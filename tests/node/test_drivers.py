import contextlib
import io
import os
import signal
import zipfile
from unittest.mock import ANY

import psutil
import pytest
from msgspec.structs import replace

from drumline.protocol.control_messages import DriverEnded
from drumline.protocol.node_messages import DriverOrder, HoldArtifact, ReadLog
from drumline.protocol.types import NONCE_VARIABLE, RELEASE, RELEASE_VARIABLE, Caller, Program
from tests.node.harness import CALLER, artifact_of, is_gone, until, with_rig

WAITING = "import subprocess; subprocess.run(['sleep', '600'])"


async def order_for(node, source, *arguments):
    with zipfile.ZipFile(archive := io.BytesIO(), "w") as files:
        files.writestr("main.py", source)
        files.writestr("helper.py", "WORD = 'hello'")
    artifact, parts = artifact_of(archive.getvalue(), owner="program")
    await node.call(HoldArtifact(None, artifact, parts))
    variables = {NONCE_VARIABLE: "nonce", RELEASE_VARIABLE: str(RELEASE)}
    program = Program(artifact, "main.py", list(arguments), str(node.rig.folder), variables)
    return DriverOrder(CALLER, program, [node.info])


async def driver_and_child(node):
    def find():
        for process in psutil.Process(node.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.name() == "sleep":
                    return process.ppid(), process.pid

    return await until(find)


@with_rig
async def test_a_program_runs_once_with_its_modules_arguments_and_log(rig):
    node = await rig.start()
    source = """import helper, os, sys
place = [os.environ["DRUMLINE_" + name] for name in ("JOB", "ATTEMPT", "NODE")]
print(helper.WORD, sys.argv[1:], os.getcwd(), *place)
open("runs", "a").write("x"); sys.exit("failed")"""
    order = await order_for(node, source, "a b", "$HOME")
    await node.assign(drivers=[order])
    await node.hears(DriverEnded(CALLER, 1))
    await node.assign(drivers=[order])
    assert (await rig.change_leader(node, 2)).drivers == []
    await node.assign(attempts={})
    log = (await node.call(ReadLog(CALLER, 0))).data
    assert log.decode() == f"hello ['a b', '$HOME'] {rig.folder} j1 1 n0\nfailed\n"
    for past_the_end in ReadLog(CALLER, len(log)), ReadLog(Caller("j9", 0), 0):
        assert (await node.call(past_the_end)).data == b""
    assert (rig.folder / "runs").read_text() == "x"


@with_rig
async def test_an_end_that_one_leader_missed_reaches_the_next(rig):
    node = await rig.start()
    node.deaf = True
    await node.assign(drivers=[await order_for(node, "pass")])
    await node.hears(DriverEnded(CALLER, 0))
    node.heard.clear()
    node.deaf = False
    assert (await rig.change_leader(node, 2)).drivers == [CALLER]
    await node.hears(DriverEnded(CALLER, 0))


@pytest.mark.parametrize(
    ("number", "code"), [(signal.SIGKILL, None), (signal.SIGSTOP, None), (signal.SIGSEGV, 139)]
)
@with_rig
async def test_a_program_is_restarted_unless_it_crashed_by_itself(rig, number, code):
    node = await rig.start()
    await node.assign(drivers=[await order_for(node, WAITING)])
    driver, child = await driver_and_child(node)
    os.kill(driver, number)
    await node.hears(DriverEnded(CALLER, code))
    await until(lambda: is_gone(driver) and is_gone(child))


@pytest.mark.parametrize("inside", ["", "inner"])
@with_rig
async def test_a_program_from_a_folder_that_the_node_may_not_enter_runs_in_its_own(rig, inside):
    (rig.folder / "private" / "inner").mkdir(parents=True)
    as_a_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    node = await rig.start()
    order = await order_for(node, "open('main.py')")
    node.kill()
    await node.start(prefix=as_a_user)
    program = replace(order.program, working_dir=str(rig.folder / "private" / inside))
    (rig.folder / "private").chmod(0)
    try:
        await node.assign(drivers=[DriverOrder(CALLER, program, [node.info])])
        await node.hears(DriverEnded(CALLER, 0))
    finally:
        (rig.folder / "private").chmod(0o700)


@with_rig
async def test_a_program_that_is_stopped_with_its_node_has_not_finished(rig):
    node = await rig.start()
    source = f"import os, signal; signal.signal(signal.SIGTERM, lambda *_: os._exit(0)); {WAITING}"
    await node.assign(drivers=[await order_for(node, source)])
    driver, _ = await driver_and_child(node)
    node.process.send_signal(signal.SIGSTOP)  # As if it were slow to get a core.
    node.signal_all(signal.SIGTERM)
    await until(lambda: psutil.Process(driver).status() == psutil.STATUS_ZOMBIE)
    node.process.send_signal(signal.SIGCONT)
    await until(lambda: node.link.closed)
    assert DriverEnded(CALLER, 0) not in node.heard


@with_rig
async def test_a_withdrawn_program_is_killed(rig):
    node = await rig.start()
    await node.assign(drivers=[await order_for(node, WAITING)])
    pids = await driver_and_child(node)
    await node.assign()
    await until(lambda: all(map(is_gone, pids)))


@with_rig
async def test_a_program_that_cannot_be_fetched_says_so_in_its_log(rig):
    node = await rig.start()
    order = await order_for(node, "pass")
    await node.assign(drivers=[DriverOrder(CALLER, order.program, [])])
    await node.hears(DriverEnded(CALLER, None, ANY))
    assert b"no holder is alive" in (await node.call(ReadLog(CALLER, 0))).data
