"""Being watched changes nothing that a call returns, and native code's tests for files are seen."""

import ctypes
import os
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest
from drumline.runtime.reruns import file_watcher

from drumline import libc_shim, seccomp
from tests.support.machines import EACH_NODE_A_MACHINE
from tests.training.test_rerun_files import FILES
from tests.training.test_retry_edits import submit  # noqa: F401


@pytest.fixture
def night(submit):  # noqa: F811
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


LOOKERS = """import asyncio, multiprocessing, pyarrow.fs
async def child(*words):
    return await (await asyncio.create_subprocess_exec(*words, cwd=top / "in")).wait()
def fork():
    process = multiprocessing.get_context("fork").Process(target=lambda: os._exit((top / "in/w").exists()))
    return process.start() or process.join() or process.exitcode
"""
LOOKS = {
    "pyarrow": "pyarrow.fs.LocalFileSystem().get_file_info(f'{top}/in/w').is_file",
    "a fork": "fork()",
    "a library's child tests": "1 - asyncio.run(child('sh', '-c', 'test -e w'))",
    "a library's child lists": "asyncio.run(child('sh', '-c', 'exit $(ls | wc -l)'))",
}


@pytest.mark.parametrize("look", LOOKS.values(), ids=LOOKS)
def test_a_run_is_kept_until_what_other_code_looked_at_has_changed(cluster, night, look):
    (cluster.work / "in").mkdir()
    program = f"stage('m', 0, lambda: {look}), answer(weight('m'), dl.load_checkpoint('m').run)"
    program = FILES + LOOKERS + program
    assert [night(program), night(program)] == [[0, "r1"]] * 2
    (cluster.work / "in/w").touch()
    assert night(program) == [1, "r2"]


def build_static(source, path):
    subprocess.run(["cc", "-static", "-xc", "-", "-o", path], input=source.encode(), check=True)


def test_a_librarys_static_child_may_have_tested_for_anything(cluster, night):
    (cluster.work / "in").mkdir()
    source = "#include <fcntl.h>\n#include <unistd.h>\n"
    source += 'int main() { open("/dev/null", 0); return !access("w", 0); }'
    build_static(source, cluster.work / "tool")
    program = f"{FILES}{LOOKERS}stage('m', 0, lambda: asyncio.run(child(top / 'tool'))), answer(weight('m'))"
    assert night(program) == [0]
    (cluster.work / "in/w").touch()
    assert night(program) == [1]


def test_the_library_loads_from_a_folder_with_a_space(tmp_path, monkeypatch):
    (folder := tmp_path / "my code").mkdir()
    shutil.copy(libc_shim._path(), folder / "_libc_shim.abi3.so")
    monkeypatch.setattr(libc_shim, "__file__", str(folder / "libc_shim.py"))
    monkeypatch.setattr(libc_shim, "_path", libc_shim._path.__wrapped__)
    command = [sys.executable, "-c", "from drumline import libc_shim; assert libc_shim.is_loaded"]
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


def test_a_test_by_a_bare_system_call_is_seen(cluster, night):
    faccessat = {"x86_64": 269, "aarch64": 48}[os.uname().machine]
    look = f"1 + ctypes.CDLL(None).syscall({faccessat}, -100, bytes(top / 'w'), 0)"
    program = f"{FILES}import ctypes\nstage('m', 0, lambda: {look}), answer(weight('m'))"
    assert night(program) == [0]
    (cluster.work / "w").touch()
    assert night(program) == [1]


OWN_INSTRUCTION = rb"""
int is_there(const char *path) {
#ifdef __x86_64__
    long result = 21;
    __asm__ volatile("syscall" : "+a"(result) : "D"(path), "S"(0L) : "rcx", "r11", "memory");
#else
    register long result __asm__("x0") = -100, at __asm__("x1") = (long)path;
    register long mode __asm__("x2") = 0, number __asm__("x8") = 48;
    __asm__ volatile("svc 0" : "+r"(result) : "r"(at), "r"(mode), "r"(number) : "memory");
#endif
    return !result;
}
"""


def test_a_test_that_goes_past_libc_is_seen(cluster, night, tmp_path):
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library := tmp_path / "own.so"]
    subprocess.run(build, input=OWN_INSTRUCTION, check=True)
    look = f"ctypes.CDLL('{library}').is_there(bytes(top / 'w'))"
    program = f"{FILES}import ctypes\nstage('m', 0, lambda: {look}), answer(weight('m'))"
    assert night(program) == [0]
    (cluster.work / "w").touch()
    assert night(program) == [1]


def test_a_ring_may_test_anything_in_every_later_run():
    files = file_watcher.Files("/usr", {}, only_reads=False)
    files.on_question(seccomp.Question(0, os.getpid(), "io_uring_setup", [0] * 6))
    files.begin_again({})
    assert files.events == [(file_watcher.CHILD, "", None)] * 2


@pytest.mark.parametrize("has_ring", [False, True])
def test_so_may_one_from_before_the_watch(has_ring):
    if (ring := ctypes.CDLL(None).syscall(425, 1, ctypes.create_string_buffer(120))) < 0:
        pytest.skip("the kernel gives no io_uring here")
    program = """import marshal, subprocess
from drumline.runtime.reruns import file_watch
(link := file_watch._start_watcher(marshal.dumps(("/", {}, False)), subprocess.DEVNULL)).send(b"?")
print(marshal.loads(link.recv(1000)), flush=True)
"""
    with open(ring, "rb", buffering=0):
        told = subprocess.check_output([sys.executable, "-c", program], pass_fds=[ring] * has_ring, text=True)
    assert told.strip() == str((file_watcher.CHILD, "", None) if has_ring else None)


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
