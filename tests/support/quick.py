"""`pytest --quick` runs the tests that need no cluster.

No list or mark chooses them, since those go stale. A cluster is made of processes, so a test is skipped at
the moment when it, or one of its fixtures, tries to start one.
"""

import sys

import pytest

STARTS = {"subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"}  # Audit events.


class QuickRun:
    def __init__(self):
        self._is_testing = False  # Collection and pytest-xdist may start processes.
        sys.addaudithook(self._audit)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self):
        self._is_testing = True
        try:
            return (yield)
        finally:
            self._is_testing = False

    def _audit(self, event, _arguments):
        if event in STARTS and self._is_testing:
            pytest.skip("starts a process, so it is not a quick test")
