import subprocess
import sys
from pathlib import Path

SAMPLE = """
import pytest

def test_plain(): pass
def test_lacking(): pytest.skip("needs a tool")
@pytest.mark.skipif(True, reason="needs a tool")
def test_marked(): pass
@pytest.mark.xfail(strict=True)
def test_known(): assert False
"""


def test_a_skipped_test_or_file_fails_and_a_known_issue_does_not(tmp_path):
    (tmp_path / "test_sample.py").write_text(SAMPLE)
    (tmp_path / "test_library.py").write_text("import pytest\npytest.importorskip('no_such_library')")
    options = "-p", "tests.conftest", "--no-skips", "--continue-on-collection-errors"
    command = [sys.executable, "-m", "pytest", *options, f"--basetemp={tmp_path / 'inner'}", tmp_path]
    output = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True).stdout
    assert "1 failed, 1 passed, 1 xfailed, 2 errors" in output
