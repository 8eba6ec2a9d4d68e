import json
import subprocess
import sys
from pathlib import Path

from tests.support import order

SAMPLE = """
import os, pytest

@pytest.mark.parametrize("case", range(8))
def test_case(case):
    with open(__file__ + ".workers", "a") as file:
        print(os.environ["PYTEST_XDIST_WORKER"], file=file)
"""
CONFTEST = """
from pathlib import Path
from tests.support import order

def pytest_configure(config):
    order.DURATIONS = Path(__file__).with_name("durations.json")
    config.pluginmanager.register(order.SlowestFirst(saves=False))
"""


def test_only_a_slow_file_is_shared_between_workers_and_each_test_runs_once(tmp_path):
    seconds = {"test_slow.py": order.LONGEST_PART_S + 1, "test_quick.py": order.LONGEST_PART_S}
    (tmp_path / "durations.json").write_text(json.dumps(seconds))
    (tmp_path / "conftest.py").write_text(CONFTEST)
    for name in seconds:
        (tmp_path / name).write_text(SAMPLE)
    options = "-n3", "--dist=loadfile", f"--rootdir={tmp_path}", f"--basetemp={tmp_path / 'inner'}"
    command = [sys.executable, "-m", "pytest", *options, tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[1], check=True)
    slow, quick = ((tmp_path / f"{name}.workers").read_text().split() for name in seconds)
    assert (len(slow), len(set(slow)), len(quick), len(set(quick))) == (8, 2, 8, 1)
