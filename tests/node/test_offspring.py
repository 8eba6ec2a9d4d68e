"""A warden's search for the processes that its wards have started."""

import contextlib
import subprocess
import sys

import psutil
import pytest

from tests.support.processes import is_running
from tests.support.waiting import wait_for

# It guards the children of the pid in the file, and says when each search begins.
GUARD = """
import pathlib, resource, sys
from drumline.node import offspring

def wards():
    print(found := [int(pid) for pid in pathlib.Path(sys.argv[1]).read_text().split()], flush=True)
    return found

resource.setrlimit(resource.RLIMIT_NOFILE, (40, 40))
offspring.SEARCH_INTERVAL_S = 0.01
offspring.guard_forever(wards)
"""


@pytest.mark.parametrize("children, is_let_go, ended", [(3, False, 3), (3, True, 0), (30, False, 10)])
def test_only_those_that_it_guards_end_with_it(tmp_path, children, is_let_go, ended):
    ward = psutil.Popen(["sh", "-c", "sleep 600 & " * children + "wait"])
    (wards := tmp_path / "wards").write_text(str(ward.pid))
    wait_for(lambda: len(ward.children()) == children, "its children")
    started = ward.children()
    guard = subprocess.Popen([sys.executable, "-c", GUARD, wards], stdout=subprocess.PIPE, text=True)

    def wait_for_a_search_of(pids):
        assert f"{pids}\n" in guard.stdout and guard.stdout.readline()

    try:
        wait_for_a_search_of([ward.pid])
        if is_let_go:
            wards.write_text("")
            wait_for_a_search_of([])
        guard.kill(), guard.communicate()
        wait_for(lambda: sum(not is_running(each.pid) for each in started) == ended, "their ends")
    finally:
        for each in [guard, *filter(psutil.Process.is_running, started)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                each.kill()
        ward.wait()
