"""What the set-up code of a member on trial may do to files. A hook stays, so each case has a process."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, pathlib, shutil, sys, tempfile
from drumline.training.member.file_guard import FileGuard

guard = FileGuard(lambda why: (print(why, flush=True), os._exit(0)))
exec(sys.argv[1])
"""
HARMLESS = """
open("out/log").read(), open("out/log", "a"), open(os.devnull, "w"), os.makedirs("out", exist_ok=True)
pathlib.Path("absent").unlink(missing_ok=True)
with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile():
    for _ in range(2):
        pathlib.Path(folder, "own").write_text("x")
guard.lift()
os.rename("out/log", "out/log")
"""


@pytest.mark.parametrize(
    ("code", "refusal"),
    [
        ("open('out/log', 'w')", "overwrite {}/out/log"),
        ("os.truncate(b'out/log', 0)", "overwrite {}/out/log"),
        ("open('new', 'w'); os.replace('new', 'out/log')", "overwrite {}/out/log"),
        ("if os.path.exists('out/log'): os.remove('out/log')", "remove {}/out/log"),
        ("shutil.rmtree('out', ignore_errors=True)", "remove {}/out/log"),
        ("shutil.move('out', 'old')", "rename {}/out"),
        pytest.param(HARMLESS, "", id="harmless"),
    ],
)
def test_only_harm_to_an_earlier_file_is_refused(tmp_path, code, refusal):
    (tmp_path / "out").mkdir()
    (log := tmp_path / "out/log").write_text("kept")
    said = subprocess.check_output([sys.executable, "-c", PROGRAM, code], cwd=tmp_path, text=True)
    assert said.strip().removeprefix("its set-up code would ") == refusal.format(tmp_path.resolve())
    assert log.read_text() == "kept"
