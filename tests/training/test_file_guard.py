"""What a new copy of a member may do to files. A filter stays, so each case has a process."""

import contextlib
import os
import signal
import socket
import subprocess
import sys

import pytest

from drumline.rpc.idle import is_readable
from drumline.system import libc_shim
from drumline.training.guard_orders import LET_APPEND, LIFT
from tests.support.seccomp import skip_without_file_guard

PROGRAM = """
import ctypes, os, pathlib, shutil, socket, sys, tempfile
import polars as pl
from drumline.system import linux
from drumline.runtime.watch import supervisor
from drumline.training.member.replicas.file_guard import FileGuard

guard = FileGuard(socket.socket(fileno=0))
supervisor.start([guard.post])
exec(sys.argv[1])
"""
SPILLS = """
from drumline.storage import spill_files
spill_files.before_writing.append(guard.allow_folder)
guard.keep_pace()
spill_files.write("spill/b", b"key", 0, [memoryview(b"x")])
"""
HARMLESS = """
open("out/log").read(), open(os.devnull, "w"), os.makedirs("out", exist_ok=True)
pathlib.Path("absent").unlink(missing_ok=True)
with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile():
    for _ in range(2):
        pathlib.Path(folder, "own").write_text("x")
        pl.DataFrame({"a": [1]}).write_parquet(f"{folder}/rows")
os.ftruncate(linux.memfd_create("memory"), 8)
import multiprocessing; multiprocessing.Semaphore()
"""


@pytest.fixture(autouse=True)
def _needs_seccomp():
    skip_without_file_guard()


@pytest.mark.parametrize(
    ("code", "refusal"),
    [
        ("open('out/log', 'w')", "overwrite {}/out/log"),
        ("os.truncate(b'out/log', 0)", "overwrite {}/out/log"),
        ("open('new', 'w'); os.replace('new', 'out/log')", "overwrite {}/out/log"),
        ("if os.path.exists('out/log'): os.remove('out/log')", "remove {}/out/log"),
        ("shutil.rmtree('out', ignore_errors=True)", "remove {}/out/log"),
        ("shutil.move('out', 'old')", "rename {}/out"),
        ("os.symlink('out/log', 'link'); open('link', 'r+')", "overwrite {}/out/log"),
        ("open('out/log', 'a')", "append to {}/out/log"),
        ("import logging; logging.basicConfig(filename='out/log')", "append to {}/out/log"),
        ("open('own', 'a'); guard.keep_pace(); open('own', 'a')", ""),
        ("own = open('own', 'a'); guard.keep_pace(); own.truncate(0)", "overwrite {}/own"),
        ("os.link('out/log', 'link'); open('link', 'w')", "overwrite {}/link"),
        ("pl.DataFrame({'a': [1]}).write_parquet('out/log')", "overwrite {}/out/log"),
        ("ctypes.PyDLL(None).fopen(b'out/log', b'w')", "overwrite {}/out/log"),  # With the GIL held.
        ("os.system('cd out; echo new > log')", None),  # Some kernels hide a child's paths.
        ("os.system('rm -rf out')", None),
        pytest.param(HARMLESS + "open('new', 'w')", "", id="harmless"),
        pytest.param("guard.keep_pace()" + HARMLESS, "", id="harmless in a step"),
        ("guard.keep_pace(); open('out/new', 'x')", "create {}/out/new"),
        pytest.param(SPILLS, "", id="a spill file"),
        ("guard.keep_pace(); os.mkdir('new')", "create {}/new"),
        ("open('new', 'w'); guard.keep_pace(); open('new', 'w')", "overwrite {}/new"),
    ],
)
def test_only_harm_to_an_earlier_file_is_held(tmp_path, code, refusal):
    (tmp_path / "out").mkdir()
    (log := tmp_path / "out/log").write_text("kept")
    with guarded(tmp_path, PROGRAM, code) as (overseer, _):
        said = overseer.recv(4096).decode()
    assert said if refusal is None else said == refusal.format(tmp_path.resolve())
    assert log.read_text() == "kept"


@pytest.mark.parametrize(
    ("code", "is_held"),
    [
        ("socket.create_connection(('127.0.0.1', {port}))", True),
        ("socket.socket(type=socket.SOCK_DGRAM).sendto(b'step 3', ('127.0.0.1', {port}))", True),
        ("socket.socket(socket.AF_UNIX).connect('server')", True),
        ("os.system('bash -c \"echo > /dev/tcp/127.0.0.1/{port}\"')", True),
        ("guard.await_lift('contact a task')", True),
        ("guard.allow(own := socket.socket()); own.connect(('127.0.0.1', {port}))", False),
        ("import multiprocessing; multiprocessing.Manager().dict().keys()", False),
        ("import getpass; getpass.getuser(), socket.gethostbyname('localhost')", False),
    ],
)
def test_a_call_that_would_reach_a_server_is_held(tmp_path, monkeypatch, code, is_held):
    monkeypatch.chdir(tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket(socket.AF_UNIX) as local:
        local.bind("server")
        with guarded(tmp_path, PROGRAM, code.format(port=server.getsockname()[1])) as (overseer, _):
            assert bool(overseer.recv(4096)) == is_held
            assert is_readable(server) == ("allow" in code)


def test_a_signal_is_held_unless_it_is_for_the_replica_or_its_child(tmp_path):
    code = f"""
import signal, subprocess
subprocess.Popen(["sleep", "9"]).kill(), os.kill(os.getpid(), signal.SIGCONT), os.kill({os.getpid()}, 0)
os.kill({os.getpid()}, signal.SIGCONT)
"""
    with guarded(tmp_path, PROGRAM, code) as (overseer, _):
        assert overseer.recv(4096).decode() == f"contact process {os.getpid()} with signal {signal.SIGCONT:d}"


@pytest.mark.parametrize(
    "send",
    [
        "ctypes.CDLL(None).sigqueue(pid, signal.SIGCONT, 0)",
        "ctypes.CDLL(None).tgkill(pid, pid, signal.SIGCONT)",
        "ctypes.CDLL(None).syscall(424, ctypes.CDLL(None).syscall(434, pid, 0), signal.SIGCONT, None, 0)",
    ],
    ids=["sigqueue", "tgkill", "pidfd"],
)
def test_so_is_one_that_another_call_sends(tmp_path, send):
    code = f"import signal\nfor pid in os.getpid(), {os.getpid()}: {send}"
    with guarded(tmp_path, PROGRAM, code) as (overseer, _):
        assert overseer.recv(4096).decode() == f"contact process {os.getpid()} with signal {signal.SIGCONT:d}"


SENDS = """
def send_two(address):
    name = bytes(ctypes.c_ushort(socket.AF_INET)) + address[1].to_bytes(2) + socket.inet_aton(address[0])
    heads = (ctypes.c_uint64 * 16)()
    heads[8:10] = ctypes.addressof(name := ctypes.create_string_buffer(name, 16)), 16
    ctypes.CDLL(None).sendmmsg(datagrams.fileno(), heads, 2, 0)

datagrams, (one, other) = socket.socket(type=socket.SOCK_DGRAM), socket.socketpair()
one.sendmsg([b"on a socket that is connected"])
"""


@pytest.mark.parametrize(
    "send",
    [
        "datagrams.sendmsg([b'step 3'], [], 0, {})",
        "socket.socket().sendmsg([b'step 3'], [], socket.MSG_FASTOPEN, {})",
        "send_two({})",
    ],
)
def test_a_sendmsg_to_an_address_is_held(tmp_path, send):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        with guarded(tmp_path, PROGRAM, SENDS + send.format(server.getsockname())) as (overseer, _):
            assert overseer.recv(4096) == b"contact port %d of 127.0.0.1" % server.getsockname()[1]
            assert not is_readable(server)


def test_an_append_needs_an_order_of_its_own(tmp_path):
    (log := tmp_path / "log").write_text("kept")
    with guarded(tmp_path, PROGRAM, "guard.await_lift(); open('log', 'a').write('!')") as (overseer, process):
        overseer.send(LIFT)
        assert overseer.recv(4096).startswith(b"append to") and log.read_text() == "kept"
        overseer.send(LET_APPEND)
        assert process.wait() == 0
    assert log.read_text() == "kept!"


def test_a_held_call_goes_on_once_the_guard_is_lifted(tmp_path):
    (log := tmp_path / "log").write_text("kept")
    with guarded(tmp_path, PROGRAM, "pathlib.Path('log').write_text('new'); guard.await_lift()") as (
        overseer,
        process,
    ):
        assert overseer.recv(4096).startswith(b"overwrite") and log.read_text() == "kept"
        overseer.send(b".")
        assert process.wait() == 0
    assert log.read_text() == "new"


@contextlib.contextmanager
def guarded(folder, *program):
    overseer, theirs = socket.socketpair()
    with theirs:
        command = [sys.executable, "-c", *program]
        process = subprocess.Popen(command, cwd=folder, stdin=theirs, stdout=subprocess.PIPE, process_group=0)
    with overseer, process:
        yield overseer, process
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


AFTER_THE_SWITCH = """
import concurrent.futures, gc, os, pathlib, socket, subprocess
from drumline.system import linux
from drumline.runtime.watch import supervisor
from drumline.training.member.replicas.file_guard import FileGuard

def write(name):
    pathlib.Path(f"{name}.new").write_text("x"), os.replace(f"{name}.new", f"{name}")

guard = FileGuard(socket.socket(fileno=0))
supervisor.start([guard.post])
guard.await_lift()
[supervisor] = linux.child_pids()
del guard
gc.collect()
if not (child := os.fork()):
    write("forked"), os._exit(0)
os.waitpid(child, 0)
list(concurrent.futures.ThreadPoolExecutor(8).map(write, range(200)))
subprocess.run("echo x > shell", shell=True, check=True)
os.kill(supervisor, 9)
os.waitpid(supervisor, 0)
try:
    write("unanswered")
finally:
    print("the function went on", flush=True)
"""


def test_threads_and_children_write_after_the_switch_and_a_lost_supervisor_is_a_lost_member(tmp_path):
    with guarded(tmp_path, AFTER_THE_SWITCH) as (overseer, process):
        overseer.send(b".")
        assert (process.stdout.read(), process.wait()) == (b"", -signal.SIGKILL)
    assert {path.name for path in tmp_path.iterdir()} == {"forked", "shell", *map(str, range(200))}


CONNECTS_UNDER_AN_ALARM = """
import ctypes, errno, os, signal, socket
from drumline.runtime.watch import supervisor
from drumline.training.member.replicas.file_guard import FileGuard

def connect_often(family, address, kind, waits):
    with socket.socket(family, kind) as server:
        server.bind(address)
        if is_stream := kind == socket.SOCK_STREAM:
            server.listen()
        for _ in range(500):
            with socket.socket(family, kind) as client:
                client.settimeout(None if waits else 60)
                client.connect(server.getsockname())
                assert client.getpeername() and os.get_blocking(client.fileno()) == waits
                if is_stream:
                    server.accept()[0].close()

def is_ended(family, address):
    with socket.socket(family) as server, socket.socket(family) as first, socket.socket(family) as late:
        server.bind(address), server.listen(0), first.connect(name := server.getsockname())
        if family == socket.AF_INET:
            name = name[1].to_bytes(2) + socket.inet_aton(name[0]) + bytes(8)
        name = bytes(ctypes.c_ushort(family)) + name
        failed = ctypes.CDLL(None, use_errno=True).connect(late.fileno(), name, len(name))
        return bool(failed) and ctypes.get_errno() == errno.EINTR

overseer, theirs = socket.socketpair()
guard = FileGuard(theirs)
supervisor.start([guard.post])
overseer.send(b".")  # A lifted guard is still asked.
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
for place in (socket.AF_INET, ("127.0.0.1", 0)), (socket.AF_UNIX, ""):
    for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
        connect_often(*place, kind, waits=True), connect_often(*place, kind, waits=False)
    assert is_ended(*place)
os._exit(0)
"""


def test_an_alarm_fails_no_connect_but_ends_a_real_wait():
    command = [sys.executable, "-c", CONNECTS_UNDER_AN_ALARM]
    assert subprocess.run(command, env=libc_shim.added_to(dict(os.environ)), timeout=180).returncode == 0
