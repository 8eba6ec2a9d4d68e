"""Being watched changes nothing that a call returns."""

import json
import os
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest

from drumline.system import libc_shim, seccomp
from tests.support.machines import EACH_NODE_A_MACHINE
from tests.training.restarting import PRELUDE


@pytest.fixture
def night(cluster):
    def submit(program):
        cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
        return json.loads((cluster.work / "answer").read_text())

    return submit


def test_an_alarm_fails_no_call_of_a_worker_but_ends_a_real_wait(night):
    program = """import ctypes, errno
def fit(gang):
    libc = ctypes.CDLL(None, use_errno=True)
    libc.fopen.restype = ctypes.c_void_p
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    for _ in range(300):
        name = ctypes.create_string_buffer(bytes(top / "XXXXXX"))
        os.close(libc.mkstemp(name)), os.rename(name.value, top / "a"), os.listdir(top)
        os.close(libc.open(bytes(top / "a"), 0))
        assert (stream := libc.fopen(bytes(top / "a"), b"r"))
        libc.fclose(ctypes.c_void_p(stream)), os.truncate(top / "a", 0), os.remove(top / "a")
    os.mkfifo(top / "pipe")
    was_ended = libc.open(bytes(top / "pipe"), 0) == -1 and ctypes.get_errno() == errno.EINTR
    signal.setitimer(signal.ITIMER_REAL, 0)
    return was_ended

answer(*dl.train(fit, workers=1).values)
"""
    assert night(program) == [True]


def test_nor_does_a_signal_in_a_shell_whose_environment_was_emptied(night):
    program = """import subprocess
(top / "a").touch()
script = f"cd {top}; trap : USR1; for i in $(seq 100); do kill -USR1 $$ & "
script += "for j in 1 2 3 4 5 6 7 8; do test -e a && echo opened < a 2> /dev/null; done; done"
count = lambda *words, **more: subprocess.run(words, capture_output=True, **more).stdout.count(b"opened")
fit = lambda gang: [count("sh", "-c", script, env={}), count("env", "-i", "sh", "-c", script)]
answer(*dl.train(fit, workers=1).values[0])
"""
    assert night(program) == [800, 800]


def build_static(source, path):
    subprocess.run(["cc", "-static", "-xc", "-", "-o", path], input=source.encode(), check=True)


def test_the_library_loads_from_a_folder_with_a_space(tmp_path, monkeypatch):
    (folder := tmp_path / "my code").mkdir()
    shutil.copy(libc_shim._path(), folder / "_libc_shim.abi3.so")
    monkeypatch.setattr(libc_shim, "__file__", str(folder / "libc_shim.py"))
    monkeypatch.setattr(libc_shim, "_path", libc_shim._path.__wrapped__)
    command = [sys.executable, "-c", "assert 'my code/_libc_shim' in open('/proc/self/maps').read()"]
    subprocess.run(command, env=libc_shim.added_to(dict(os.environ)), check=True)


def test_an_alarm_fails_no_open_of_a_static_child(cluster, night):
    source = """#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
void handle(int number) {}
int main() {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle}, 0), ualarm(1000, 1000);
    for (int i = 0; i < 1000; i++) if (close(open("/dev/null", 0))) return 1;
}"""
    build_static(source, cluster.work / "tool")
    assert night("answer(*dl.train(lambda gang: os.system(top / 'tool'), workers=1).values)") == [0]


def test_a_static_child_that_cannot_be_protected_is_ended_by_name(monkeypatch):
    def as_under_yama(pid, action):
        raise PermissionError

    monkeypatch.setattr(seccomp, "_make_handler_restart", as_under_yama)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as child:
        seccomp._protect_or_end(child.pid, 1)
        assert "/cat. It is statically linked" in child.communicate()[1] and child.returncode == -9


def test_an_alarm_fails_no_call_of_a_submitted_program_on_several_hosts(make_cluster):
    cluster = make_cluster(up=False)
    cluster.env |= {"PYTHONPATH": str(cluster.write(EACH_NODE_A_MACHINE, "hook/sitecustomize.py").parent)}
    program = """
    import os, signal
    assert "NoNewPrivs:\\t1" in open("/proc/self/status").read()
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    for _ in range(1000):
        os.setpgid(0, os.getpgrp())
    signal.setitimer(signal.ITIMER_REAL, 0)
    """
    cluster.up(nodes=2, slots=1).cli("submit", cluster.write(program))


def test_a_child_that_was_built_with_a_sanitizer_starts(tmp_path):
    build = ["cc", "-fsanitize=address", "-xc", "-", "-o", tool := tmp_path / "tool"]
    if subprocess.run(build, input=b"int main() {}", check=False).returncode or subprocess.call(tool):
        pytest.skip("this host has no AddressSanitizer")
    subprocess.run(tool, env=libc_shim.added_to({}), check=True)


NATIVE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Python's loads hold signals")
LOADS = [
    pytest.param("ctypes.CDLL(path)", id="ctypes"),
    pytest.param("util.module_from_spec(util.spec_from_file_location('missing', path))", id="import"),
    pytest.param("_ctypes.dlopen(str(path))", id="native", marks=NATIVE),
]


@pytest.mark.parametrize("load", LOADS)
def test_an_alarm_fails_no_open_inside_libc_or_its_loader(night, load):
    program = f"""import _ctypes, ctypes
from importlib import util
path = top / "missing.so"
def fit(gang):
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    for _ in range({100_000 if "_ctypes" in load else 5000}):  # The open bug must show.
        try:
            {load}
        except (OSError, ImportError) as error:
            if is_interrupted := "Interrupted" in str(error):
                break
    signal.setitimer(signal.ITIMER_REAL, 0)
    return is_interrupted

answer(*dl.train(fit, workers=1).values)
"""
    assert night(program) == [False]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is ended, since a signal could fail its opens"
)
def test_a_static_child_that_sets_a_handler_runs_under_yama(monkeypatch):
    monkeypatch.setattr(seccomp, "_make_handler_restart", Mock(side_effect=PermissionError))
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as child:
        seccomp._protect_or_end(child.pid, 1)
    assert child.returncode == 0


AS_YAMA = """
import os, select, socket, subprocess
from drumline.system import seccomp

ours, theirs = socket.socketpair()
if not (supervisor := os.fork()):
    listener, admitted, seen = socket.recv_fds(theirs, 1, 1)[1][0], {os.getppid()}, set()
    while listener in select.select([listener, theirs], [], [])[0]:
        try:
            question = seccomp.receive(listener)
        except OSError:
            continue
        if question.call == "openat" and not question.is_the_loaders:
            seen.add((question.pid, question.pid in admitted))
        elif question.arguments[:2] == [seccomp._PR_SET_PTRACER, os.getpid()]:
            admitted.add(question.pid)
        seccomp.answer(listener, question.id)
    print(sum(is_in for _, is_in in seen), sum(not is_in for _, is_in in seen), flush=True)
    os._exit(0)
calls = dict.fromkeys(["openat", "prctl"])
socket.send_fds(ours, [b"."], [seccomp.install(supervisor, calls, ours.fileno())])
subprocess.run(["cat", "/dev/null"], env={})
os.system("ls / >/dev/null")
os.waitpid(os.posix_spawnp("cat", ["cat", "/dev/null"], os.environ), 0)
if not (child := os.fork()):
    os._exit(open("/dev/null").fileno())
os.waitpid(child, 0)
ours.send(b".")
os.waitpid(supervisor, 0)
"""


def test_each_child_names_the_supervisor_as_yama_demands_before_its_first_open():
    environment = libc_shim.added_to(dict(os.environ))
    output = subprocess.check_output([sys.executable, "-c", AS_YAMA], env=environment, timeout=60)
    admitted, unseen = map(int, output.split())
    assert admitted >= 4 and not unseen
