"""A folder that hangs holds up only what needs it."""

import os
import re
import signal
import sys
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from drumline.control.config import ControllerConfig
from drumline.control.machine import effects
from drumline.control.server import ControllerServer
from drumline.protocol import neighbours
from drumline.protocol.control_messages import DriverEnded, Heartbeat
from drumline.protocol.health_messages import DiskError
from drumline.protocol.node_messages import HoldArtifact, ReadLog
from drumline.storage.artifact_client import store_artifact
from drumline.training.member.files import unwatched_files
from tests.node.harness import CALLER, artifact_of, until, with_rig
from tests.node.test_drivers import order_for

# A node for which FOLDER hangs once FOLDER.hangs exists, and gives errors once FOLDER.fails does.
HANGING = """
import os, runpy, sys, threading
from pathlib import Path
from drumline.node import main
from drumline.node.programs import drivers

def hanging(call):
    def wrapped(path, *more, **options):
        if isinstance(path, str | Path):
            if any(os.access(f"{each}.hangs", os.F_OK) for each in (path, *Path(path).parents)):
                threading.Event().wait()
            if any(os.access(f"{each}.fails", os.F_OK) for each in Path(path).parents):
                raise OSError(5, "Input/output error")
        return call(path, *more, **options)
    return wrapped

os.stat, os.lstat, os.open, os.utime = map(hanging, (os.stat, os.lstat, os.open, os.utime))
Path.open = hanging(Path.open)
main.DRAIN_S, drivers.BLOCKED_LOOKS, sys.argv = 1, 2, sys.argv[-2:]
runpy.run_module("drumline.node", run_name="__main__")
"""
PREFIX = sys.executable, "-c", HANGING


def hang(folder):
    folder.with_suffix(".hangs").touch()


@with_rig
async def test_a_node_says_that_a_programs_working_folder_hangs_and_serves_on(rig):
    node = await rig.node().start(prefix=PREFIX)
    order = await order_for(node, "pass")
    hang(share := rig.folder / "share")
    await node.assign(drivers=[replace(order, program=replace(order.program, working_dir=str(share)))])
    [end] = await until(lambda: [each for each in node.heard if isinstance(each, DriverEnded)])
    assert f"its working folder {share} does not answer" in end.problem
    assert await (await node.new_worker()).run("result = 1") == 1


def test_a_member_leaves_its_nodes_folder_unwatched_without_touching_it(tmp_path, monkeypatch):
    worker, touched = SimpleNamespace(scratch_dir=str(tmp_path / "node/scratch/j1")), []
    monkeypatch.setattr(unwatched_files, "current_worker", lambda: worker)
    for name in "stat", "lstat":
        call = getattr(os, name)
        monkeypatch.setattr(os, name, lambda path, call=call, **o: touched.append(path) or call(path, **o))
    assert re.match(unwatched_files.pattern_for([]), str(tmp_path / "node/vault/part"))
    assert touched and not [path for path in touched if str(path).startswith(str(tmp_path / "node"))]


@with_rig
async def test_a_node_whose_folder_hangs_obeys_sigterm(rig):
    node = await rig.node().start(prefix=PREFIX)
    hang(node.dir)
    node.process.send_signal(signal.SIGTERM)
    await until(lambda: node.process.poll() == 0)


@with_rig
async def test_a_node_reports_its_silent_disk_and_a_writer_goes_on_without_its_zone(rig):
    sound = [await rig.start(id, zone="a") for id in ("n0", "n1")]
    sick = await rig.node("n2", zone="b").start(prefix=PREFIX)
    hang(sick.dir / "vault")
    nodes, left_out = [each.info for each in (*sound, sick)], []
    holders = await store_artifact(rig.pool, nodes, CALLER, *artifact_of(b"root"), on_full=left_out.append)
    assert (sorted(holders), left_out) == (["n0", "n1"], ["n2"])
    with pytest.raises(DiskError):
        await sick.call(HoldArtifact(CALLER, *artifact_of(b"next", step=2)))
    await until(lambda: any(each.ailments.disk for each in sick.heard if isinstance(each, Heartbeat)))


@with_rig
async def test_a_leader_does_not_wait_for_a_dead_nodes_folder(rig, monkeypatch):
    def hung(*_):
        was_mended.append(mended.wait(60))
        raise OSError

    class Machine:
        def handle(self, _):
            return [effects.EndProcesses(str(rig.folder), os.getpid())]

    mended, was_mended = threading.Event(), []
    monkeypatch.setattr(neighbours, "_mark_of", hung)
    server = ControllerServer(ControllerConfig(id="c0", dir="", address=""), SimpleNamespace())
    server._decide(Machine(), effects.TimePassed(0))
    assert not was_mended
    mended.set()


@with_rig
async def test_a_program_that_cannot_print_for_its_hung_log_starts_again(rig):
    node = await rig.node().start(prefix=PREFIX)
    source = f"open({str(node.dir / 'logs.hangs')!r}, 'w')\nwhile True: print('x' * 1000)"
    await node.assign(drivers=[await order_for(node, source)])
    await node.hears(DriverEnded(CALLER, None))


@with_rig
async def test_a_program_that_fails_on_a_failed_disk_starts_again(rig):
    node = await rig.node().start(prefix=PREFIX)
    await node.assign(drivers=[await order_for(node, f"open('{node.dir}.fails', 'w')\nraise OSError")])
    ends = await until(lambda: [each for each in node.heard if isinstance(each, DriverEnded)])
    assert ends == [DriverEnded(CALLER, None)]


@with_rig
async def test_a_program_whose_files_are_on_a_failed_disk_starts_again(rig):
    node = await rig.node().start(prefix=PREFIX)
    await node.assign(drivers=[await order_for(node, f"open('{node.dir}.fails', 'w')")])
    ends = await until(lambda: [each for each in node.heard if isinstance(each, DriverEnded)])
    assert ends == [DriverEnded(CALLER, None)]
    with pytest.raises(DiskError):
        await node.call(ReadLog(replace(CALLER, attempt=0), 0))  # Of this one, nothing is in memory.
