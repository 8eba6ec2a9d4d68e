import subprocess
import sys
from pathlib import Path

SAMPLE = """
import os, subprocess

def test_plain(): pass
def test_wrong(): assert False
def test_command(tmp_path): subprocess.run(["true"])
def test_fork(): os.fork() or os._exit(0)
def test_fixture(cluster): pass
"""


def test_a_quick_run_skips_exactly_the_tests_that_start_a_process(tmp_path):
    (sample := tmp_path / "test_sample.py").write_text(SAMPLE)
    options = "-p", "tests.conftest", "--quick", f"--basetemp={tmp_path / 'inner'}"
    command = [sys.executable, "-m", "pytest", *options, sample]
    output = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True).stdout
    assert "1 failed, 1 passed, 3 skipped" in output
