"""What the set-up code of a member on trial may do to files. A filter stays, so each case has a process."""

import signal
import subprocess
import sys

import pytest

from tests.support.seccomp import skip_without_file_guard

PROGRAM = """
import contextlib, ctypes, os, pathlib, shutil, sys, tempfile
import polars as pl
from drumline.training.member.file_guard import FileGuard

guard = FileGuard()
with contextlib.suppress(PermissionError):
    exec(sys.argv[1])
print(guard.first_harm())
"""
HARMLESS = """
open("out/log").read(), open("out/log", "a"), open(os.devnull, "w"), os.makedirs("out", exist_ok=True)
pathlib.Path("absent").unlink(missing_ok=True)
with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile():
    for _ in range(2):
        pathlib.Path(folder, "own").write_text("x")
        pl.DataFrame({"a": [1]}).write_parquet(f"{folder}/rows")
import multiprocessing; multiprocessing.Semaphore()
guard.lift()
os.rename("out/log", "out/log")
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
        ("open('out/log', 'a').truncate(0)", "overwrite {}/out/log"),
        ("os.link('out/log', 'link'); open('link', 'w')", "overwrite {}/link"),
        ("pl.DataFrame({'a': [1]}).write_parquet('out/log')", "overwrite {}/out/log"),
        ("ctypes.PyDLL(None).fopen(b'out/log', b'w')", "overwrite {}/out/log"),  # With the GIL held.
        ("os.system('cd out; echo new > log')", None),  # Some kernels hide a child's paths.
        ("os.system('rm -rf out')", None),
        pytest.param(HARMLESS, "", id="harmless"),
    ],
)
def test_only_harm_to_an_earlier_file_is_refused(tmp_path, code, refusal):
    (tmp_path / "out").mkdir()
    (log := tmp_path / "out/log").write_text("kept")
    said = subprocess.check_output([sys.executable, "-c", PROGRAM, code], cwd=tmp_path, text=True)
    assert said.strip() if refusal is None else said.strip() == refusal.format(tmp_path.resolve())
    assert log.read_text() == "kept"


AFTER_THE_SWITCH = """
import concurrent.futures, gc, os, pathlib, subprocess
from drumline.training.member.file_guard import FileGuard

def write(name):
    pathlib.Path(f"{name}.new").write_text("x"), os.replace(f"{name}.new", f"{name}")

guard = FileGuard()
guard.lift()
supervisor = guard._supervisor.pid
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
    ended = subprocess.run([sys.executable, "-c", AFTER_THE_SWITCH], cwd=tmp_path, capture_output=True)
    assert (ended.returncode, ended.stdout) == (-signal.SIGKILL, b"")
    assert {path.name for path in tmp_path.iterdir()} == {"forked", "shell", *map(str, range(200))}
