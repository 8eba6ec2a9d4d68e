"""`--jobs`: each file has a process of its own, and no outcome is lost on the way to the leader."""

import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.support import order

OUTCOMES = """
import sys, warnings, pytest

def test_alone(): assert "test_second" not in sys.modules
def test_wrong(): assert 1 == 2
def test_skipped(): pytest.skip("for a reason")
def test_warning(): warnings.warn("mind this")
def test_left_out(): assert False
@pytest.mark.xfail(strict=True)
def test_known(): assert False
@pytest.fixture
def untidy():
    yield
    raise OSError
def test_untidy(untidy): pass
"""
PLAIN = "def test_plain(): pass"


def run(folder, first, *options):
    (folder / "test_first.py").write_text(first)
    (folder / "test_second.py").write_text(PLAIN)
    places = f"--rootdir={folder}", f"--basetemp={folder / 'inner'}", folder
    command = [sys.executable, "-m", "pytest", "-p", "tests.conftest", "--jobs=2", *options, *places]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)


def test_every_outcome_is_reported(tmp_path):
    ran = run(tmp_path, OUTCOMES, "-ra", "-k", "not left_out")
    assert "1 failed, 4 passed, 1 skipped, 1 deselected, 1 xfailed, 1 warning, 1 error" in ran.stdout
    assert all(words in ran.stdout for words in ("assert 1 == 2", "for a reason", "mind this"))
    assert ran.returncode == 1


def test_a_skip_fails_where_none_is_allowed(tmp_path):
    ran = run(tmp_path, OUTCOMES, "--no-skips", "-k", "skipped")
    assert ran.returncode == 1 and "1 failed" in ran.stdout


@pytest.mark.parametrize(
    ("source", "code", "summary"),
    [
        (PLAIN, 0, "2 passed"),
        (f"import os\ndef test_exit(): os._exit(0)\n{PLAIN}", 1, "2 failed, 1 passed"),
        ("import atexit, os\ndef test_late(): atexit.register(os._exit, 9)", 1, "1 failed, 2 passed"),
        ("import no_such_module", 2, "1 error"),
    ],
    ids=["sound", "ends early", "ends badly", "cannot be imported"],
)
def test_a_run_passes_only_if_each_process_ran_all_its_tests(tmp_path, source, code, summary):
    ran = run(tmp_path, source)
    assert ran.returncode == code and summary in ran.stdout


def test_what_is_made_once_is_made_by_one_process(tmp_path):
    source = "def test_it(made_once): made_once('thing', lambda folder: (folder / 'made').touch())"
    (tmp_path / "test_third.py").write_text(source)
    assert "3 passed" in run(tmp_path, source).stdout
    assert len(list(tmp_path.rglob("made"))) == 1


def test_a_wait_that_nearly_ran_out_is_shown(tmp_path):
    source = "from tests.support.waiting import note_wait\n"
    source += "def test_it(): note_wait('far', 1, 9), note_wait('near', 8, 9)"
    shown = run(tmp_path, source).stdout
    assert "8 of 9 s for near: test_first.py::test_it" in shown and "for far" not in shown


BUSY_HOST = """
from tests.support import apart
apart.IdleCores.take, apart.FEWEST_AT_WORK, apart.TURN_S = lambda self: False, 1, 0
"""
ALONE = """
import pathlib, pytest
@pytest.mark.parametrize("case", range(3))
def test_alone(case):
    (mark := pathlib.Path(__file__).with_name("at work")).touch(exist_ok=False)
    __import__("time").sleep(0.3)
    mark.unlink()
"""


def test_on_a_busy_host_half_of_the_processes_work_and_all_tests_run(tmp_path):
    (tmp_path / "conftest.py").write_text(BUSY_HOST)
    (tmp_path / "test_third.py").write_text(ALONE)
    assert "7 passed" in run(tmp_path, ALONE).stdout


def test_only_a_slow_file_is_divided(tmp_path, monkeypatch):
    monkeypatch.setattr(order, "DURATIONS", durations := tmp_path / "durations.json")
    durations.write_text(f'{{"slow": {order.LONGEST_PART_S + 1}, "quick": {order.LONGEST_PART_S}}}')
    tests = [SimpleNamespace(nodeid=f"{file}::{case}") for file in ("slow", "quick") for case in range(3)]
    assert list(order.SlowestFirst(saves=False).divide(tests)) == [tests[0:3:2], tests[1:2], tests[3:]]
